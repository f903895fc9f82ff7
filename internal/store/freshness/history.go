package freshness

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// RunsName is the file, in the store's folder, that lists the store's starts: see [History].
const RunsName, runsMagic = "RUNS", "AFLOATH1"

// Past is the content of the file RUNS, which lists the store's starts. A value that has been saved is never changed.
type Past struct {
	runs.History
	// OldID, unless 0, is the id that the store had when a peer showed it to be an old copy. It is cleared when an
	// operator confirms the store.
	OldID uint64
}

// History keeps the list of a store's runs, which are its starts, and compares it with the notes that peers have taken of the store.
// Package runs has the argument. Only one call that saves may run at a time. The others are safe at any time, and never block.
type History struct {
	owner *Owner
	past  atomic.Pointer[Past]
	// hasCounted means that since this start, the store has had a replica that is known to be up to date, and so may
	// have voted or counted towards a quorum.
	hasCounted atomic.Bool
}

// NewHistory returns a History that is empty until the first Save.
func NewHistory(owner *Owner) *History {
	h := &History{owner: owner}
	h.past.Store(&Past{})
	return h
}

// Past returns what this process has last saved.
func (h *History) Past() *Past { return h.past.Load() }

// Read returns what RUNS holds, which is nothing if there is no such file.
func (h *History) Read() (past Past, err error) {
	err = h.owner.ReadSealed(RunsName, runsMagic, func(in *field.Reader) {
		past = Past{runs.ReadHistory(in), in.Uint()}
	})
	return past, err
}

// Recover is like Read, for a start. If the file is damaged, it returns a history that lists no starts, and counts as
// having passed every position up to now, the disk's present one.
func (h *History) Recover(now runs.Point) (Past, error) {
	past, err := h.Read()
	if errors.Is(err, folder.ErrUnread) {
		return past, err
	} else if err != nil {
		h.owner.Log.Error("the history of this store's runs is lost, so its peers cannot tell whether it was an old copy before this start; check the disk", "file", RunsName, "err", err)
		past = Past{History: runs.Forgotten(now)}
	}
	if r := h.owner.Record(); r.Accepted && past.OldID != r.ID { // The store was accepted under a build that does not know RUNS.
		past.OldID = 0
	}
	return past, nil
}

// Save durably replaces RUNS.
func (h *History) Save(past Past) error {
	content := record.Seal(field.AppendUint(past.Append([]byte(runsMagic)), past.OldID))
	if err := disk.ReplaceFile(h.owner.FS, filepath.Join(h.owner.Dir, RunsName), content); err != nil {
		return fmt.Errorf("write %s: %w", RunsName, err)
	}
	h.past.Store(&past)
	return nil
}

// SetOldID durably changes [Past.OldID].
func (h *History) SetOldID(id uint64) error {
	if past := h.Past(); past.OldID != id {
		return h.Save(Past{past.History, id})
	}
	return nil
}

// AwaitsRenewal reports whether a peer has shown the store to be old, and the store has yet to take a new id.
func (h *History) AwaitsRenewal() bool { return h.Past().OldID == h.owner.Record().ID }

// NoteStanding records whether the store has a replica that is known to be up to date, and so may vote. It must be
// given each state of a replica before that replica can act on it. state may be nil.
func (h *History) NoteStanding(state *backend.State) {
	if state != nil && state.Standing == backend.Proven {
		h.hasCounted.Store(true)
	}
}

// HasCounted reports whether the store has had, since this start, a replica that may have voted or counted towards a
// quorum.
func (h *History) HasCounted() bool { return h.hasCounted.Load() }

// IsBehind reports whether notes, a peer's records of how far this store has come, show it to be an old copy: one of
// them names a position that this disk has never passed.
//
// A host may have been rolled back to a build that reports no positions, been restored there, and have caught up. So a
// record from before such a rollback is ignored if atStart says that the disk has just been upgraded from that build
// (CameForward).
func (h *History) IsBehind(notes []runs.Point, atStart Verdict) bool {
	id, past := h.owner.Record().ID, h.Past()
	return slices.ContainsFunc(notes, func(p runs.Point) bool {
		return p.Store == id && !past.Covers(p) && (!p.WentBack || !atStart.CameForward)
	})
}

// FollowsForks reports whether the store's start with the id run came after this disk diverged from each newer copy of
// itself. notes are the peers' records of those copies.
func (h *History) FollowsForks(run uint64, notes []runs.Point) bool {
	id, past := h.owner.Record().ID, h.Past()
	return !slices.ContainsFunc(notes, func(p runs.Point) bool { return p.Store == id && !past.Covers(p) && !past.FollowsFork(run, p) })
}
