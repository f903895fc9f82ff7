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
)

// rereader reads what a start would, after a Flush has left it no log to replay: INSTANCE, the tables, the manifest and the options.
// It also opens each value file, which Pebble may have done long ago. It reads all of one that a compaction
// has written, since whoever compared those entries may have read the originals.
type rereader struct {
	b *instance
	// sound has the tables and value files that have been read, and appended how much has been of each other file.
	sound    map[string]bool
	appended map[string]int
}

// Reread implements [backend.Rereader].
func (b *instance) Reread() func(int) (int, bool, error) {
	return (&rereader{b, map[string]bool{}, map[string]int{}}).next
}

func (r *rereader) next(maxBytes int) (bytes int, done bool, err error) {
	paths, err := r.b.filesInUse()
	if err != nil {
		return 0, false, err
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
			paths = append(paths, filepath.Join(b.files.dir, table.BackingSSTNum.String()+".sst"))
			for _, id := range table.GetBlobReferenceFiles() {
				paths = append(paths, filepath.Join(b.files.dir, valueFileName(uint64(id))))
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
	if sum, copied := b.files.copiedValues.Load(path); copied {
		content, err := disk.ReadFile(b.options.Bulk, path)
		if err == nil && sum != crc32.ChecksumIEEE(content) {
			err = notAsWritten(path)
		}
		return len(content), err
	}
	if _, err := b.files.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return 0, nil // stock Pebble may have rewritten it under another number: see countValueFiles
	}
	return disk.PageBytes, b.files.tryValueFile(path)
}

// checkCopies holds the manifest and the options to what was written. Each opening writes them anew, so only the next would read them.
func (r *rereader) checkCopies() (read int, err error) {
	copies := r.b.files.copies.all()
	for path, want := range copies {
		from := r.appended[path]
		if from == len(want) {
			continue
		}
		from -= from % disk.PageBytes // the last page has been written again
		found := make([]byte, len(want)-from)
		f, err := r.b.options.FS.Open(path)
		if err == nil {
			_, err = f.ReadAt(found, int64(from))
			_ = f.Close() // nothing was written
		}
		if errors.Is(err, io.EOF) || err == nil && !bytes.Equal(found, want[from:]) {
			err = notAsWritten(path)
		}
		if err != nil && r.b.files.copies.all()[path] != nil { // or else it has just been replaced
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
