package pebble

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
)

// An sstable is the only record of many groups' votes, or of which entries their logs have, and no replica can replace
// it. But it holds little more than keys, and never changes. So each table is written twice, and a lost or damaged
// table is restored from its duplicate.
//
// A duplicate must never be mistaken for that of a later table with the same number. So each Open removes the
// duplicates whose table is gone, before Pebble can reuse their numbers. Duplicates are named like the temporary files
// of old Pebble versions, so any other program that opens the database removes them all.

const (
	duplicatePrefix, duplicateSuffix = "CURRENT.", ".dbtmp"
	// duplicateSlackBytes is the space that must stay free after an sstable's spare copy is written, so that such
	// copies never take space that a write may need.
	duplicateSlackBytes = 32 << 20
)

func duplicateOf(table string) string {
	return filepath.Join(filepath.Dir(table), duplicatePrefix+strings.TrimSuffix(filepath.Base(table), ".sst")+duplicateSuffix)
}

// tableOf returns the name of the sstable that a file is the spare copy of, if it is one.
func tableOf(name string) (table string, ok bool) {
	number, ok := strings.CutPrefix(name, duplicatePrefix)
	return strings.TrimSuffix(number, duplicateSuffix) + ".sst", ok
}

// stampOf returns the trailer of an sstable's spare copy. It has the backend's id, and a checksum of the sstable's name
// and contents.
func (fsys *files) stampOf(table string, content []byte) []byte {
	sum := crc32.Update(crc32.ChecksumIEEE([]byte(filepath.Base(table))), crc32.IEEETable, content)
	return syncguard.AppendStamp(nil, fsys.instance, uint64(sum))
}

// duplicate writes a spare copy of an sstable if it can, and does not sync it. A torn copy counts as missing, and the
// background scan for damage writes it again.
func (fsys *files) duplicate(through disk.FS, table string, content []byte) {
	if !fsys.hasRoomForDuplicate(len(content)) {
		return
	}
	if f, err := through.Create(duplicateOf(table)); err == nil {
		_, _ = f.WriteAt(append(content, fsys.stampOf(table, content)...), 0)
		_ = f.Close()
		fsys.unduplicated.Store(false)
	}
}

func (fsys *files) hasRoomForDuplicate(bytes int) bool {
	free, err := fsys.FS.Free(fsys.Dir)
	return err == nil && free >= int64(bytes)+duplicateSlackBytes && !fsys.Scarce() && fsys.Fuse.Cause() == nil
}

// dropDuplicates deletes the spare copies of the sstables and the manifest, to free space on a nearly full disk. An
// sstable's copy is deleted only after the sstable has been read from the device and found intact.
func (b *instance) dropDuplicates(ctx context.Context) {
	if b.files.unduplicated.Swap(true) {
		return
	}
	b.files.dropDuplicateOfManifest()
	paths, _ := b.tables() // there are none once the fuse has blown
	for _, path := range paths {
		if f, err := b.options.FS.Open(duplicateOf(path)); err == nil {
			if _ = f.Close(); ctx.Err() == nil && b.checkTable(path) == nil && b.isDurable(path) {
				_ = b.options.FS.Remove(duplicateOf(path)) // if this fails, the duplicate is removed with its table
			}
		}
	}
}

// isDurable syncs an sstable, reads it back from the device, and reports whether it is intact and matches its spare
// copy. If a sync has failed, an earlier repair may have reached only the page cache.
func (b *instance) isDurable(table string) bool {
	f, err := b.options.FS.Edit(table)
	if err != nil {
		return false
	}
	if errors.Join(f.Sync(), f.Evict(), f.Close(), b.options.FS.SyncDir(b.files.Dir)) != nil { // even after a failure
		return false
	}
	_, err = b.readTable(table) // a duplicate that cannot be read shows no loss
	return err == nil && b.files.lostContent(table) == nil
}

// readDuplicate returns the contents of an sstable as its spare copy has them, or nil if that copy is missing or fails
// its checksum.
func (fsys *files) readDuplicate(through disk.FS, table string) []byte {
	b, _ := disk.ReadFile(through, duplicateOf(table)) // An unread duplicate repairs nothing, and forbids nothing.
	if end := len(b) - syncguard.StampBytes; end > 0 && bytes.Equal(b[end:], fsys.stampOf(table, b[:end])) {
		return b[:end]
	}
	return nil
}

// lostContent returns an sstable's correct contents if the sstable differs from an intact spare copy, and nil
// otherwise.
func (fsys *files) lostContent(table string) []byte {
	content := fsys.readDuplicate(fsys.FS, table)
	if found, _ := disk.ReadFile(fsys.FS, table); bytes.Equal(found, content) { // An unread table is written again from its duplicate.
		return nil
	}
	return content
}

// rewrite overwrites a table in place with its original contents. No intact byte changes, so it may overlap with reads,
// and a crash during it does no harm.
func (b *instance) rewrite(table string, content []byte) error {
	b.options.Logger.Error("a table is damaged or lost, and is written again from its duplicate; check the disk", "path", table)
	f, err := b.options.FS.Edit(table)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = b.options.FS.Create(table)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	if err := disk.Overwrite(f, content); err != nil {
		return err
	}
	if err := f.Truncate(int64(len(content))); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	return b.options.FS.SyncDir(b.files.Dir)
}

// prepareDuplicates runs before Pebble is opened, with the list of the folder's files. With Options.Mend it restores
// lost and damaged sstables from their spare copies; a read-only backend does so by reading the copy in the sstable's
// place.
//
// A writable backend also removes the copies whose sstable is gone. It has already been opened once read-only
// (trial.go), so it needs none of those sstables.
func (b *instance) prepareDuplicates(list []disk.Info) error {
	o, present := b.options, map[string]bool{}
	for _, info := range list {
		present[info.Name] = true
	}
	for _, info := range list {
		name, ok := tableOf(info.Name)
		if !ok {
			continue
		}
		table, content, err := filepath.Join(b.files.Dir, name), []byte(nil), error(nil)
		if o.Mend {
			content = b.files.lostContent(table)
		}
		switch {
		case content != nil && o.ReadOnly:
			b.files.replaced[table] = true
		case content != nil:
			err = b.rewrite(table, content)
		case !present[name] && !o.ReadOnly:
			err = o.FS.Remove(duplicateOf(table)) // the folder is synced before the manifest names any new table
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreTable repairs an sstable from its spare copy while the backend runs. It reports no failure, since the next
// read of the sstable will.
func (b *instance) restoreTable(table string) {
	if filepath.Ext(table) != ".sst" || b.options.ReadOnly || b.fuse.Cause() != nil {
		return
	}
	if content := b.files.lostContent(table); content != nil {
		_ = b.rewrite(table, content)
	}
}
