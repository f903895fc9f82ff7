package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// rereader verifies what Open would read: INSTANCE, the tables, the logs (reread_logs.go), the manifest, the markers
// and the options file. It also opens each value file, which Pebble may have done long ago. It reads all of a value
// file that a compaction has written, since an earlier comparison by the store may have read only the originals of
// those entries.
type rereader struct {
	b *instance
	// sound has the tables and value files that need no further reading. appended has how many bytes of each metadata
	// file have been verified.
	sound    map[string]bool
	appended map[string]int
	logs     map[string]logReading
}

// Reread implements [backend.Rereader]. From here on, an entry that a restart could not read fails its reads too.
func (b *instance) Reread() func(int) (int, bool, error) {
	b.files.outdateValueFiles()
	return (&rereader{b, map[string]bool{}, map[string]int{}, map[string]logReading{}}).next
}

func (r *rereader) next(maxBytes int) (bytes int, done bool, err error) {
	// The logs are read first, so that anything flushed from them meanwhile is then read in its table.
	if bytes, done, err = r.checkLogs(maxBytes); !done {
		return bytes, false, err
	}
	paths, err := r.b.filesInUse()
	if err != nil {
		return bytes, false, err
	}
	for _, path := range paths {
		if r.sound[path] {
			continue
		} else if bytes > 0 && bytes >= maxBytes {
			return bytes, false, nil
		}
		n, failure := r.check(path)
		if bytes += n; failure == nil {
			r.sound[path] = true
			continue
		}
		// A file that has been compacted meanwhile may have been read while it was being deleted.
		if paths, err = r.b.filesInUse(); err == nil && slices.Contains(paths, path) {
			err = failure
			_, r.sound[path] = errors.AsType[*backend.EntryError](failure) // so that the next call goes on
		}
		return bytes, false, err
	}
	n, err := r.checkCopies()
	if err == nil {
		err = r.b.folder.Reread()
	}
	return bytes + n, err == nil, err
}

// filesInUse returns the paths of the tables, and of the value files that they point into, some of them more than once.
func (b *instance) filesInUse() (paths []string, err error) {
	err = b.use(func() error {
		levels, err := b.db.SSTables()
		for _, table := range slices.Concat(levels...) {
			paths = append(paths, filepath.Join(b.files.Dir, table.BackingSSTNum.String()+".sst"))
			for _, id := range table.GetBlobReferenceFiles() {
				paths = append(paths, filepath.Join(b.files.Dir, valueFileName(uint64(id))))
			}
		}
		return err
	})
	return paths, err
}

// check reads a table or a value file, and returns about how many bytes that took.
func (r *rereader) check(path string) (int, error) {
	b := r.b
	if filepath.Ext(path) != valuesSuffix {
		content, err := b.readTable(path)
		return len(content), err
	}
	if _, err := b.files.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if b.renumbered[filepath.Base(path)] {
			return 0, nil
		}
		return 0, pebbledb.Classify(err)
	}
	read, err := r.checkValues(path)
	if err != nil { // Open needs only a value file's name, so the damage affects only entries
		err = &backend.EntryError{Err: err}
	}
	return read, err
}

func (r *rereader) checkValues(path string) (int, error) {
	sum, copied := r.b.files.copiedValues.Load(path)
	if !copied {
		return disk.PageBytes, r.b.files.tryValueFile(path)
	}
	content, err := disk.ReadFile(r.b.options.Bulk, path)
	if err == nil && sum != crc32.ChecksumIEEE(content) {
		err = notAsWritten(path)
	}
	return len(content), err
}

// checkCopies compares the manifest and the options file with their copies in memory, and checks that the marker files
// exist. Otherwise only the next Open would read them.
func (r *rereader) checkCopies() (read int, err error) {
	copies := r.b.files.copies.all()
	for path, want := range copies {
		from := r.appended[path]
		if from == len(want) && from > 0 {
			continue
		}
		from -= from % disk.PageBytes // the last page has been written again
		found := make([]byte, len(want)-from)
		f, err := r.b.options.FS.Open(path)
		if err == nil {
			if len(found) > 0 {
				_, err = f.ReadAt(found, int64(from))
			}
			_ = f.Close() // nothing was written
		}
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(found, want[from:]) {
			err = notAsWritten(path)
		}
		if err != nil && r.b.files.copies.all()[path] != nil { // otherwise Pebble has just replaced the file
			return read, err
		}
		r.appended[path], read = len(want), read+len(found)
	}
	return read, nil
}

// all returns what has been written so far. Those bytes never change.
func (c *copies) all() map[string][]byte {
	c.Lock()
	defer c.Unlock()
	return maps.Clone(c.of)
}

func notAsWritten(path string) error {
	return fmt.Errorf("%w: %s is not what was written", backend.ErrDamaged, path)
}
