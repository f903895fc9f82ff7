package freshness

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// RunsName is the file of the [History], in the store's folder.
const RunsName, runsMagic = "RUNS", "AFLOATH1"

// Past is the content of RUNS. One that has been saved is never changed.
type Past struct {
	runs.History
	// OldID, unless 0, is the id that the store had when a peer showed it to be old. An operator's acceptance clears it.
	OldID uint64
}

// History keeps the list of a store's runs, which are its starts, and compares it with the notes that peers have taken of the store.
// Package runs has the argument. Only one call that saves may run at a time. The others are safe at any time, and never block.
type History struct {
	owner *Owner
	past  atomic.Pointer[Past]
	// hasCounted means that this run has had a proven replica, which may have voted or counted towards a quorum.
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
	err = record.ReadSealed(h.owner.RetryingFS, filepath.Join(h.owner.Dir, RunsName), runsMagic, func(in *field.Reader) {
		past = Past{runs.ReadHistory(in), in.Uint()}
	})
	return past, err
}

// Recover is like Read, for a start. If the file is damaged, it returns a history that lists no runs, and covers every
// point up to now, the disk's present point.
func (h *History) Recover(now runs.Point) Past {
	past, err := h.Read()
	if err != nil {
		h.owner.Log.Error("the history of this store's runs is lost, so its peers cannot tell whether it was an old copy before this start; check the disk", "file", RunsName, "err", err)
		past = Past{History: runs.Forgotten(now)}
	}
	if r := h.owner.Record(); r.Accepted && past.OldID != r.ID { // The store was accepted under a build that does not know RUNS.
		past.OldID = 0
	}
	return past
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

// NoteStanding must be given each state of a replica before that replica can act on it. state may be nil.
func (h *History) NoteStanding(state *backend.State) {
	if state != nil && state.Standing == backend.Proven {
		h.hasCounted.Store(true)
	}
}

// HasCounted reports whether NoteStanding has seen a proven replica.
func (h *History) HasCounted() bool { return h.hasCounted.Load() }

// IsBehind reports whether a peer's notes show the store to be an old copy: one of them names a point that this disk
// has never passed.
//
// A host may have been rolled back to a build that reports no points, been restored there, and have caught up. So a
// note from before such a rollback is ignored if this start's verdict says that the disk has just been upgraded from
// that build (CameForward).
func (h *History) IsBehind(notes []runs.Point, atStart Verdict) bool {
	id, past := h.owner.Record().ID, h.Past()
	return slices.ContainsFunc(notes, func(p runs.Point) bool {
		return p.Store == id && !past.Covers(p) && (!p.WentBack || !atStart.CameForward)
	})
}

// FollowsForks reports whether the given run of this disk began after the disk diverged from each newer copy that the
// notes show.
func (h *History) FollowsForks(run uint64, notes []runs.Point) bool {
	id, past := h.owner.Record().ID, h.Past()
	return !slices.ContainsFunc(notes, func(p runs.Point) bool { return p.Store == id && !past.Covers(p) && !past.FollowsFork(run, p) })
}
