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
)

// The tables of states and commit keys hold nothing that the instance does not have in memory, and only a start or a
// compaction reads them. Writing the keys again would leave a damaged one for the next compaction to fail on.
// So they are replaced by an ingestion with an excision, which drops them unread in one change of the manifest.

// stagedStates is the new table until Pebble has taken it. Pebble ignores a file of this name.
const stagedStates = "states.sst"

// mendStates reads those tables from the device, and replaces them all if one is damaged.
func (b *instance) mendStates() error {
	var levels [][]pebble.SSTableInfo
	err := b.use(func() (err error) {
		levels, err = b.db.SSTables(pebble.WithKeyRangeFilter(key(commitPrefix), key(entryPrefix)))
		return err
	})
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		switch err := b.checkTable(table.BackingSSTNum.String() + ".sst"); {
		case errors.Is(err, fs.ErrNotExist): // it has just been compacted
		case errors.Is(err, backend.ErrDamaged), errors.Is(err, syscall.EIO):
			b.options.Logger.Error("a table of states is damaged, and is written again from memory; check the disk", "err", err)
			return b.write(b.replaceStates)
		case err != nil:
			return err
		}
	}
	return nil
}

func (b *instance) checkTable(name string) error {
	path := filepath.Join(b.files.dir, name)
	if f, err := b.options.FS.Open(path); err == nil {
		_, _ = f.Evict(), f.Close() // failing that, the cache is read
	}
	content, err := disk.ReadFile(b.options.Bulk, path)
	if err != nil {
		return err
	}
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err == nil {
		err = errors.Join(table.ValidateBlockChecksums(), table.Close())
	}
	return classify(err)
}

// replaceStates holds mu throughout, so the new table is that of the last commit. That commit is durable before the table is:
// a memtable that holds a commit has its key, and Pebble flushes whatever overlaps an ingestion first.
func (b *instance) replaceStates() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	path := filepath.Join(b.files.dir, stagedStates)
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
