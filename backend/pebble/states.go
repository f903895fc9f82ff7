package pebble

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// The tables of states and commit keys hold nothing that the backend instance lacks in memory, and only Open and
// compactions read them. Merely writing the keys again would leave a damaged table for the next compaction to fail on.
// So those tables are replaced with Pebble's IngestAndExcise, which drops them unread in one change of the manifest.

// stagedStates is the name of the new table until Pebble has ingested it. Pebble ignores a file of this name.
const stagedStates = "states.sst"

// checkTables reads every table from the device, and repairs what it can from duplicates and parity. If a table of
// states is still damaged, it replaces all tables of states from memory.
func (b *instance) checkTables() error {
	paths, err := b.tables()
	if err != nil {
		return err
	}
	defer b.forgetCompacted(paths)
	damaged := map[string]error{}
	for _, path := range paths {
		switch err := b.checkTable(path); {
		case errors.Is(err, backend.ErrDamaged), errors.Is(err, syscall.EIO), errors.Is(err, fs.ErrNotExist):
			damaged[path] = err
		case err != nil:
			return err
		}
	}
	// A table that has been compacted meanwhile may have been read while it was being deleted.
	paths, err = b.tables(pebble.WithKeyRangeFilter(key(commitPrefix), key(entryPrefix)))
	for _, path := range paths {
		if damaged[path] != nil {
			b.options.Logger.Error("a table of states is damaged, and is written again from memory; check the disk", "err", damaged[path])
			return b.write(b.replaceStates)
		}
	}
	return err
}

// forgetCompacted removes the spare copies of checked sstables that a compaction has replaced meanwhile, since the
// check may have written those copies again. The copy of an sstable that is still in use will be removed together with
// it.
func (b *instance) forgetCompacted(checked []string) {
	live, err := b.tables()
	slices.Sort(live)
	for _, path := range checked {
		if _, inUse := slices.BinarySearch(live, path); err == nil && !inUse {
			_ = b.options.FS.Remove(duplicateOf(path)) // if this fails, the next Open removes the file
		}
	}
}

// tables returns the paths of the tables that are in use.
func (b *instance) tables(filter ...pebble.SSTablesOption) (paths []string, err error) {
	err = b.use(func() error {
		levels, err := b.db.SSTables(filter...)
		for _, table := range slices.Concat(levels...) {
			paths = append(paths, filepath.Join(b.files.Dir, table.BackingSSTNum.String()+".sst"))
		}
		return err
	})
	return paths, err
}

// checkTable reads a table from the device, and tries to repair it if it is damaged. For an intact table it computes
// the parity, which is unknown if an earlier process wrote the table, and writes the duplicate if that is missing.
func (b *instance) checkTable(path string) error {
	for _, name := range [...]string{path, duplicateOf(path)} {
		if f, err := b.options.FS.Open(name); err == nil {
			_, _ = f.Evict(), f.Close() // if this fails, the page cache is read instead
		}
	}
	duplicated := b.files.readDuplicate(b.options.Bulk, path) != nil // checked first, or a table that is deleted meanwhile would get a new duplicate
	content, err := b.readTable(path)
	if err != nil {
		b.mendTable(path)
		content, err = b.readTable(path)
	}
	if err == nil {
		p := new(parity)
		p.add(content)
		b.files.parities.LoadOrStore(path, p)
	}
	if err == nil && !duplicated {
		b.files.duplicate(b.options.Bulk, path, content)
	}
	return err
}

// readTable returns a table's contents, and fails unless every block passes its checksum.
func (b *instance) readTable(path string) ([]byte, error) {
	content, err := disk.ReadFile(b.options.Bulk, path)
	if err != nil {
		return nil, err
	}
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err == nil {
		err = errors.Join(table.ValidateBlockChecksums(), table.Close())
	}
	return content, pebbledb.Classify(err)
}

// replaceStates replaces the tables of states and commit keys with one that is built from memory. It holds mu
// throughout, so the new table matches the last commit. That commit is durable before the table is: a memtable that
// holds a commit has the commit's key, and Pebble flushes whatever overlaps an ingestion first.
func (b *instance) replaceStates() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	path := filepath.Join(b.files.Dir, stagedStates)
	f, _ := b.files.Create(path, vfs.WriteCategoryUnspecified) // a failure blows the fuse
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
		TableFormat: b.db.TableFormat(), Compression: sstable.NoCompression,
	})
	// The writer repeats its first error when it is closed.
	_ = table.Set(commitKey(0), make([]byte, 8))
	_ = table.Set(commitKey(b.commits), binary.BigEndian.AppendUint64(nil, b.sequence))
	for _, r := range b.groups.Replicas() {
		_ = table.Set(stateKey(r.Group), backend.AppendState(nil, &r.State))
	}
	if err := table.Close(); err != nil {
		return err
	}
	_, err := b.db.IngestAndExcise(context.Background(), []string{path}, nil, nil, pebble.KeyRange{Start: key(commitPrefix), End: key(entryPrefix)})
	return err
}
