package freshness

import (
	"bytes"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const lastStoreMagic = "AFLOATA2"

// LastStorePath names a file in the anchor's folder, which is never restored from a backup. The file says which store
// of a host, in one cluster, an operator has last confirmed as the real one. The other files there compare only the
// copies of one store. But a host that has had several stores, as after a new disk or an import, can also be restored
// onto an earlier store, which those files still show to be current.
func LastStorePath(dir string, r *record.Record) string {
	return filepath.Join(dir, fmt.Sprintf("host-%d-%016x.store", r.Host, r.ClusterID))
}

// NameLastStore durably writes the store's id to the file at [LastStorePath], if an operator has confirmed the store,
// and it has both an anchor folder and a cluster. The store calls it before it writes any record in which all three may
// hold for the first time.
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

// forgetLastStore deletes the file at [LastStorePath] when the store stops using its anchor folder, since nothing would
// keep the file true from then on.
func (a *Anchor) forgetLastStore(r *record.Record) error {
	if err := disk.RemoveFile(a.FS, LastStorePath(r.AnchorDir, r)); err != nil {
		return fmt.Errorf("give up the anchor: %w", err)
	}
	return nil
}

// WasReplaced reports whether an operator has confirmed another store of this host after this one. Like Read, it looks
// in the folder that the STORE file names and in dir. An unconfirmed store never counts as replaced, unless its Boot
// field is 0. A start that has found the store replaced clears Accepted and Boot together, and if that start was
// interrupted, the next must reach the same verdict.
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
