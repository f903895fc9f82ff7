package freshness

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const lastStoreMagic = "AFLOATA2"

// LastStorePath names the file in an anchor's folder that says which store of a host, in one cluster, an operator has
// accepted last.
//
// The anchor itself compares only the copies of one store. But a host that has had several stores, as after a new disk
// or an import, can also be restored onto an earlier store, which its own anchor still shows to be current.
func LastStorePath(dir string, r *record.Record) string {
	return filepath.Join(dir, fmt.Sprintf("host-%d-%016x.store", r.Host, r.ClusterID))
}

// NameLastStore durably writes the store's id to the file at [LastStorePath], if r is accepted, anchored and in a
// cluster. The store calls it before it writes any record that may be the first to be all three.
func (a *Anchor) NameLastStore(r *record.Record) error {
	if !r.Accepted || r.AnchorDir == "" || r.ClusterID == 0 {
		return nil
	}
	path, content := LastStorePath(r.AnchorDir, r), record.AppendNumbers(nil, lastStoreMagic, r.ID)
	if b, err := disk.ReadFile(a.FS, path); err == nil && bytes.Equal(b, content) { // So an ordinary start needs no free space there.
		return a.FS.SyncDir(r.AnchorDir) // A killed process may have left the name unsynced.
	}
	if err := disk.ReplaceFile(a.FS, path, content); err != nil {
		return fmt.Errorf("name the accepted store beside the anchor: %w", err)
	}
	return nil
}

// forgetLastStore deletes the file at [LastStorePath] when the anchor (the durable copy of the sync watermark) is given
// up, since nothing would keep it true from then on.
func (a *Anchor) forgetLastStore(r *record.Record) error {
	if err := cmp.Or(ignoreAbsent(a.FS.Remove(LastStorePath(r.AnchorDir, r))), a.FS.SyncDir(r.AnchorDir)); err != nil {
		return fmt.Errorf("give up the anchor: %w", err)
	}
	return nil
}

// WasReplaced reports whether another store has been accepted after this one. Like Read, it looks in the folder that
// STORE names and in dir.
//
// A store that is not accepted never counts as replaced, unless its boot is 0. A start that has found the store
// replaced clears its acceptance and its boot together, and if that start was interrupted, the next must reach the same
// verdict.
func (a *Anchor) WasReplaced(dir string) (bool, error) {
	r := a.owner.Record()
	for _, dir := range []string{r.AnchorDir, dir} {
		if dir == "" || r.ClusterID == 0 || !r.Accepted && r.Boot != 0 {
			continue
		}
		b, err := disk.ReadFile(a.FS, LastStorePath(dir, r))
		if ignoreAbsent(err) != nil {
			return false, fmt.Errorf("read the anchor: %v", err) // Not wrapped, or an EIO would pass for damage to the authority.
		}
		if id, ok := record.DecodeNumbers(b, lastStoreMagic, 1); ok && id[0] != r.ID {
			a.owner.Log.Warn("this host has since run on another accepted store, so this one is old", "says", LastStorePath(dir, r))
			return true, nil
		}
	}
	return false, nil
}
