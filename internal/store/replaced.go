package store

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// An anchor judges the copies of one store. A host that has had several stores, as after a new disk or an import, can also be put back
// onto an earlier one. So a file beside the anchor names the last store of the host and its cluster that an operator has accepted.

const lastStoreMagic = "AFLOATA2"

func lastStorePath(dir string, r *record.Record) string {
	return filepath.Join(dir, fmt.Sprintf("host-%d-%016x.store", r.Host, r.ClusterID))
}

// nameLastStore precedes the writing of a record that may be the first to be both accepted and anchored.
func (s *Store) nameLastStore(r *record.Record) error {
	if !r.Accepted || r.AnchorDir == "" || r.ClusterID == 0 {
		return nil
	}
	path, content := lastStorePath(r.AnchorDir, r), record.AppendNumbers(nil, lastStoreMagic, r.ID)
	if b, err := disk.ReadFile(s.anchorFS(), path); err == nil && bytes.Equal(b, content) { // so a start needs no room there
		return s.anchorFS().SyncDir(r.AnchorDir) // a killed process may have left the name unsynced
	}
	if err := disk.ReplaceFile(s.anchorFS(), path, content); err != nil {
		return fmt.Errorf("name the accepted store beside the anchor: %w", err)
	}
	return nil
}

// forgetLastStore is part of giving an anchor up. Nothing keeps the file true from then on.
func (s *Store) forgetLastStore(r *record.Record) error {
	if err := cmp.Or(ignoreAbsent(s.anchorFS().Remove(lastStorePath(r.AnchorDir, r))), s.anchorFS().SyncDir(r.AnchorDir)); err != nil {
		return fmt.Errorf("give up the anchor: %w", err)
	}
	return nil
}

// wasReplaced reports whether another store has been accepted after this one.
// A start that has found so, and was cut off, has left a record with neither an acceptance nor a boot.
func (s *Store) wasReplaced() (bool, error) {
	r := s.current()
	for _, dir := range []string{r.AnchorDir, s.options.AnchorDir} {
		if dir == "" || r.ClusterID == 0 || !r.Accepted && r.Boot != 0 {
			continue
		}
		b, err := disk.ReadFile(s.anchorFS(), lastStorePath(dir, r))
		if ignoreAbsent(err) != nil {
			return false, fmt.Errorf("read the anchor: %v", err) // an EIO here must not pass for damage to the authority
		}
		if id, ok := record.DecodeNumbers(b, lastStoreMagic, 1); ok && id[0] != r.ID {
			s.log.Warn("this host has since run on another accepted store, so this one is old", "says", lastStorePath(dir, r))
			return true, nil
		}
	}
	return false, nil
}
