package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Each forced recovery of a group begins a new history, with a new id (its incarnation) that contains a counter (its
// epoch). When a damaged backend is salvaged, the entries after a lost batch must not be joined to a state from before
// it, if that batch gave the group another incarnation. The file EPOCHS lets a salvage rule that out. A start lists in
// it the epoch of each group that was ever recovered by force, and the writer durably lists the new epoch before a
// replica changes its incarnation. The file names the id of the store's latest start, so it lapses at any start of a
// build that ignores it.
//
// An epoch identifies an incarnation only as long as the group's epochs rise, as they do with every recovery. After any
// other change of incarnation the group gets struckEpoch.

const epochsName, epochsMagic = "EPOCHS", "AFLOATE1"

// struckEpoch is listed in the file EPOCHS for a group whose current history cannot be identified by a recovery
// counter. It matches no real counter.
const struckEpoch = math.MaxUint64

func (s *Store) epochsPath() string { return filepath.Join(s.options.Dir, epochsName) }

// noteEpochs writes EPOCHS at the end of a start. A failure only logs a warning, since a host with a full disk must
// start.
func (s *Store) noteEpochs() {
	s.epochs = map[backend.GroupID]uint64{}
	for i := range s.opened {
		if r := &s.opened[i]; r.Incarnation.Epoch() != 0 {
			s.epochs[r.Group] = uint64(r.Incarnation.Epoch())
		}
	}
	if err := s.writeEpochs(); err != nil {
		s.epochs = nil
		s.log.Warn("could not record the groups' epochs, so a salvage may keep fewer entries", "err", err)
	}
}

func (s *Store) writeEpochs() error {
	b := field.AppendUint(field.AppendUint([]byte(epochsMagic), s.current().Boot), len(s.epochs))
	for _, g := range slices.Sorted(maps.Keys(s.epochs)) {
		b = field.AppendUint(field.AppendUint(b, g), s.epochs[g])
	}
	return disk.ReplaceFile(s.options.FS, s.epochsPath(), record.Seal(b))
}

// changingHistory returns, in order, the states in a batch that begin a new history (incarnation) of their group, and
// so would make the file EPOCHS untrue.
func (l *ledger) changingHistory(updates []backend.Update) (states []*backend.State) {
	for i := range updates {
		u := &updates[i]
		if u.State == nil {
			continue
		}
		changes := u.State.Incarnation.Epoch() != 0
		old := l.extentOf(u.Group).state
		for _, earlier := range states {
			if earlier.Group == u.Group {
				old = earlier
			}
		}
		if old != nil && old.Incarnation != 0 {
			changes = old.Incarnation != u.State.Incarnation
		}
		if changes {
			states = append(states, u.State)
		}
	}
	return states
}

// raiseEpochs records in the file EPOCHS that the given states begin a new history of their groups, before their batch
// is written. If the file cannot be written, as on a full disk, it is deleted.
func (s *Store) raiseEpochs(states []*backend.State) error {
	if s.epochs != nil {
		for _, state := range states {
			epoch := uint64(state.Incarnation.Epoch())
			if epoch <= s.epochs[state.Group] {
				epoch = struckEpoch
			}
			s.epochs[state.Group] = epoch
		}
		if s.writeEpochs() == nil {
			return nil
		}
	}
	s.epochs = nil
	return s.forgetEpochs()
}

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

// recallEpochs reads EPOCHS, and returns the function for [backend.Options.IsLastHistory]. It returns nil if the file
// is missing, is damaged or has lapsed.
func (s *Store) recallEpochs() (isLastHistory func(backend.GroupID, backend.Incarnation) bool, _ error) {
	boot, epochs := uint64(0), map[backend.GroupID]uint64{}
	err := s.readSealed(epochsName, epochsMagic, func(in *field.Reader) {
		boot = in.Uint()
		for range in.Count(2) {
			g := backend.GroupID(in.Uint())
			epochs[g] = in.Uint()
		}
	})
	if errors.Is(err, folder.ErrUnread) {
		return nil, err
	} else if err == nil && boot != 0 && boot == s.current().Boot {
		isLastHistory = func(g backend.GroupID, i backend.Incarnation) bool { return epochs[g] == uint64(i.Epoch()) }
	}
	return isLastHistory, nil
}
