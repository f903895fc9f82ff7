package pebble

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// With Pebble's value separation, a flush writes entries to value files (Pebble calls them blob files), and compactions
// move only keys. So no compaction reads an entry that has been dropped, and a damaged entry can be replaced by a
// snapshot. Inside a table, a damaged entry would fail every compaction of that table, and so lose the whole instance.
//
// Pebble v2.1.7 has two panics here, both on its own goroutines. Its job for rewriting a value file panics on a failed
// read, so that job is disabled, and sweeps do its work. Pebble also panics on opening a damaged value file, so each
// file is checked before Pebble gets it.

const (
	valuesSuffix = ".blob"
	// valuesDepth is how many value files a range of keys may be spread over before a compaction copies its values.
	valuesDepth = 4096
	// checkedBlockBytes is the smallest read that checkBlock verifies. It is larger than a footer, and small enough
	// that Pebble quickly gives up on a shorter damaged block.
	checkedBlockBytes = 1 << 10
	// lostValueFile is the value with which Pebble panics, holding no lock, when it reads from a value file that was
	// missing at Open.
	lostValueFile = "unknown metadata type: <nil>"
)

// valuePolicy tells each compaction, as it begins, whether to copy values to new blob files. The backend's own full
// compaction (sweep.go) copies them only into the bottom level, since values higher up are young and writes wait for
// those compactions. If a compaction gets the answer that was meant for another, only time is lost. An ordinary
// compaction copies too once there are thousands of blob files, unless a copy has failed since the last full
// compaction.
func (b *instance) valuePolicy() pebble.ValueSeparationPolicy {
	s, depth := &b.sweeper, math.MaxInt32
	if s.copying.Load() && s.toBottom.Load() {
		depth = 1
	} else if s.manyFiles.Load() && !s.shunCopies.Load() {
		depth = valuesDepth
	}
	if depth <= valuesDepth {
		s.excused.Store(maxCompactions) // each running compaction may have been told to copy
	}
	return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 32, MaxBlobReferenceDepth: depth, TargetGarbageRatio: 1}
}

func valueFileName(id uint64) string { return fmt.Sprintf("%06d%s", id, valuesSuffix) }

// checkValueFiles checks that every value file in use exists. Pebble makes that check only for tables, and would panic
// on reading from a value file that was missing when it opened.
func (b *instance) checkValueFiles() error {
	present, _, err := b.listValueFiles()
	if err != nil {
		return err
	}
	levels, err := b.db.SSTables()
	b.renumbered = map[string]bool{}
	absent := ""
	for _, table := range slices.Concat(levels...) {
		for _, id := range table.GetBlobReferenceFiles() {
			if name := valueFileName(uint64(id)); !present[name] {
				absent, b.renumbered[name] = name, true
			}
		}
	}
	if absent != "" {
		return b.countValueFiles(absent)
	}
	return pebbledb.Classify(err)
}

// countValueFiles decides whether an absent value file is lost, or was rewritten under another number by another
// program's Pebble. Pebble reports only the number and total size of the files in use, so those are compared with the
// folder. An obsolete file could hide a lost one, so this waits until Pebble has deleted the obsolete files. A
// read-only Pebble deletes none, and a loss may then go unnoticed until a read fails.
func (b *instance) countValueFiles(absent string) error {
	for ; ; time.Sleep(time.Millisecond) {
		before := b.db.Metrics().BlobFiles
		present, bytes, err := b.listValueFiles()
		switch after := b.db.Metrics().BlobFiles; {
		case err != nil:
			return err
		case uint64(len(present)) < after.LiveCount || bytes < after.LiveSize:
			return fmt.Errorf("%w: %s is missing", backend.ErrDamaged, absent)
		case after == before && after.ObsoleteCount+after.ZombieCount == 0:
			return nil
		}
	}
}

func (b *instance) listValueFiles() (names map[string]bool, bytes uint64, err error) {
	list, err := b.options.FS.List(b.files.Dir)
	names = map[string]bool{}
	for _, info := range list {
		if filepath.Ext(info.Name) == valuesSuffix {
			names[info.Name] = true
			bytes += uint64(info.Size)
		}
	}
	return names, bytes, err
}

// valueOf reads a value that may be in a value file. It turns Pebble's panic about a missing file into an error, since
// Open can overlook such a loss (see countValueFiles).
func valueOf(it *pebble.Iterator) (value []byte, err error) {
	defer func() {
		if r := recover(); r == lostValueFile {
			err = errors.New("its value file is missing")
		} else if r != nil {
			panic(r)
		}
	}()
	return it.ValueAndErr()
}

// checkBlock verifies what Pebble has read from a value file, which is either a short footer or one block with its
// checksum. If Pebble itself finds a bad checksum, it recomputes it with each bit of the first 40 KiB flipped, which
// takes a minute for an entry of 1 MB. So such damage is reported here first, as a failed read.
func (f *file) checkBlock(b []byte, offset int64) error {
	end := len(b) - crc32.Size
	if !f.readsValues.Load() || len(b) < checkedBlockBytes || unmask(b[end:]) == crc32.Checksum(b[:end], castagnoli) {
		return nil
	}
	return pebbledb.ReadError{Err: fmt.Errorf("%w: the block at byte %d of %s fails its checksum", backend.ErrDamaged, offset, f.Name)}
}

// tryValueFile opens a value file with Pebble's own reader. It reports damage as a
// failed read, which Pebble passes on without a panic.
func (fsys *files) tryValueFile(name string) error {
	f, err := fsys.open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return pebbledb.ReadError{Err: pebbledb.Classify(err)}
	} else if err != nil {
		return err
	}
	defer f.Close()
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if err != nil {
		return pebbledb.ReadError{Err: pebbledb.Classify(err)}
	}
	return nil
}
