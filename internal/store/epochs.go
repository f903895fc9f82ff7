package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
)

// A salvage must not join the entries behind a lost batch to a state from before it, if that batch gave the group another history.
// The file EPOCHS rules that out. A start lists in it the epoch of each group that was ever recovered by force, and the writer durably
// removes it before any replica changes its history. It names the boot, so it lapses with any start of an earlier build, which ignores it.

const epochsName, epochsMagic = "EPOCHS", "AFLOATE1"

func (s *Store) epochsPath() string { return filepath.Join(s.options.Dir, epochsName) }

// noteEpochs ends a start. It only warns, since a host with a full disk must start.
func (s *Store) noteEpochs() {
	recovered := slices.DeleteFunc(slices.Clone(s.opened), func(r backend.Replica) bool { return r.Incarnation.Epoch() == 0 })
	b := field.AppendUint(field.AppendUint([]byte(epochsMagic), s.current().boot), len(recovered))
	for _, r := range recovered {
		b = field.AppendUint(field.AppendUint(b, r.Group), r.Incarnation.Epoch())
	}
	if err := disk.ReplaceFile(s.options.FS, s.epochsPath(), seal(b)); err != nil {
		s.log.Warn("could not record the groups' epochs, so a salvage may keep fewer entries", "err", err)
	}
}

// changesHistory reports whether a batch makes EPOCHS untrue.
func (l *ledger) changesHistory(updates []backend.Update) bool {
	return slices.ContainsFunc(updates, func(u backend.Update) bool {
		if u.State == nil {
			return false
		} else if old := l.extentOf(u.Group).state; old != nil && old.Incarnation != 0 {
			return old.Incarnation != u.State.Incarnation
		}
		return u.State.Incarnation.Epoch() != 0
	})
}

// forgetEpochs comes before such a batch.
func (s *Store) forgetEpochs() error {
	err := s.fs.Remove(s.epochsPath())
	if err == nil {
		err = s.fs.SyncDir(s.options.Dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", epochsName, err)
	}
	return nil
}

// recallEpochs returns [backend.Options.IsLastHistory].
func (s *Store) recallEpochs() func(backend.GroupID, backend.Incarnation) bool {
	boot, epochs := uint64(0), map[backend.GroupID]uint64{}
	err := s.readSealed(epochsName, epochsMagic, func(in *field.Reader) {
		boot = in.Uint()
		for range in.Count(2) {
			g := backend.GroupID(in.Uint())
			epochs[g] = in.Uint()
		}
	})
	if err != nil || boot == 0 || boot != s.current().boot {
		return nil
	}
	return func(g backend.GroupID, i backend.Incarnation) bool { return epochs[g] == uint64(i.Epoch()) }
}
