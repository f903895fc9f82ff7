package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

// Replicas' states can be compared only at the same index, and in a busy group no replica pauses at any index. So the
// leader appends a marker, which is a no-op entry with the data checksumMarker. Each replica ends a batch there,
// captures its state machine as for a snapshot, and hashes the capture while it goes on applying.
//
// Under load, some replica of the group is writing a snapshot at almost any index. So a snapshot that nobody has asked
// for is cancelled in favour of a marker. Waiting for the cancellation holds up writes, so the replica skips the marker
// if it takes more than a moment.
const checksumMarker = "checksum"

// maxYields is how many snapshots in a row may be cancelled for checksums, so that checksums cannot keep a log growing.
const maxYields = 3

// exactResults returns how many of its newest entries a new state machine keeps individual result checksums for. Those
// take up to about 20 KiB, so only an event loop's first replicas get the full number. The others compare just as many
// results, but locate a difference less precisely.
func (s *Shard) exactResults() uint32 {
	if len(s.ordered) < 512 {
		return 64
	}
	return 2
}

// cutAtMarker returns the entries up to and including the first checksum marker that this replica hashes its state for,
// and whether there is one.
func (r *replica) cutAtMarker(entries []backend.Entry) ([]backend.Entry, bool) {
	for i := range entries {
		switch e := &entries[i]; {
		case e.Kind != backend.EntryNoop || r.hadAtStart(e):
		case string(e.Data) != checksumMarker:
			r.notePlan(e)
		case r.sumsAt(e.Index) != 0:
			return entries[:i+1], true
		}
	}
	return entries, false
}

// hadAtStart reports whether an entry was in the log when the replica started. A marker among those belongs to a comparison
// that the restart has cut short, if it was not over. Whoever still asks for it is told to start another.
func (r *replica) hadAtStart(e *backend.Entry) bool {
	return e.Index <= r.endAtStart.Index && e.Term <= r.endAtStart.Term // An entry that has replaced another is of a later term.
}

// holdsMarker reports whether the entry at index, which asks for a checksum of the state (a marker), must wait for a
// snapshot in progress to end. It cancels that snapshot if nobody has asked for it.
func (r *replica) holdsMarker(index uint64) bool {
	t, h := r.taking, &r.shard.host
	if t == nil {
		return false
	}
	asked := r.pendingNeed().index != 0 || r.wrongForm() || r.repairDue(index)
	if !t.cancelled.Load() && (t.purpose == captureToWeigh || t.purpose == captureToStore) && !asked && r.yields < maxYields && r.shard.space.Pressure == 0 {
		r.cancelSnapshot()
		r.yields, r.heldUntil = r.yields+1, h.In(raft.MarkerTime)
		r.freed = r.freed || t.afterDeletes // The cancelled measurement of the state must be repeated.
	}
	return h.Now < r.heldUntil
}

// beginChecksum reports whether the job that applies up to the checksum marker at index should then capture the state.
func (r *replica) beginChecksum(index uint64) bool {
	if r.heldUntil = 0; r.taking != nil || index < r.kept.Index || r.level.App < r.machine.Kind().MinLevel {
		return false
	}
	place := r.enter(background.Hash, true)
	if place == nil {
		return false
	}
	r.taking = &taking{purpose: captureToHash, place: place, header: r.node.HeaderAt(index), hash: newStateHash(r.sumsAt(index), index)}
	return true
}

// hashState hashes a captured state in the background, while the group goes on. write is nil if the capture has failed.
func (r *replica) hashState(write func(io.Writer) error) {
	t, err := r.taking, errCancelled
	sum := &status.Checksum{Index: t.header.Index, ByKind: r.machine.Kind().Checksum != nil, Results: r.machine.Results(), Replies: r.machine.Replies()}
	r.background(func() {
		if write != nil {
			err = write(r.stream(nil, t, t.place))
		}
	}, func() {
		r.taking = nil
		t.place.Leave()
		if err == nil {
			t.hash.finish(sum)
			r.checksum = sum
		} else if machine.NeedsReopening(err) {
			r.machineFailed(err, r.applied)
		}
	})
}

// StartChecksum appends an entry at which every replica hashes its state (a marker), and stores its index once it is
// committed. A marker that waited for the leader's own snapshot would hold up the answers to writes. So a snapshot in
// progress is first given some time to finish.
func StartChecksum(index *atomic.Uint64) Task { return startChecksum(nil, index) }

// StartPlannedChecksum is StartChecksum, but the replicas hash as a plan says.
func StartPlannedChecksum(plan status.ChecksumPlan, index *atomic.Uint64) Task {
	return startChecksum(encodePlan(plan), index)
}

func startChecksum(plan []byte, index *atomic.Uint64) Task {
	var marker backend.Position
	var waitsUntil time.Duration
	return Task{step: func(r *replica, started bool) (raft.Progress, error) {
		h := &r.shard.host
		waitsUntil = cmp.Or(waitsUntil, h.In(raft.QuietTime))
		switch {
		case !r.node.Leads() || (started && r.node.Term() != marker.Term):
			return raft.Waiting, r.notLeader()
		case started && r.node.Commit() >= marker.Index:
			index.Store(marker.Index)
			return raft.Done, nil
		case started || !r.node.Accepting() || r.taking != nil && h.Now < waitsUntil:
			return raft.Waiting, nil
		case r.taking == nil:
			r.heldUntil = h.In(raft.MarkerTime) // No snapshot begins before the marker is applied.
		}
		for _, data := range r.machine.SampledQueries() {
			r.node.Propose(backend.EntryNoop, backend.FirstLevel, data)
		}
		if plan != nil {
			r.node.Propose(backend.EntryNoop, backend.FirstLevel, plan)
		}
		marker = r.node.Propose(backend.EntryNoop, backend.FirstLevel, []byte(checksumMarker))
		return raft.Appended, nil
	}}
}

// AwaitChecksum waits for the checksum of the replica's state at index, which StartChecksum has returned, and stores it
// in result. A replica keeps only its latest checksum.
func AwaitChecksum(index uint64, result *atomic.Pointer[status.Checksum]) Task {
	var question uint64
	return Task{step: func(r *replica, _ bool) (raft.Progress, error) {
		if question == 0 && r.node.Commit() < index {
			question = r.node.AskRead() // The followers of an idle group would otherwise hear of the commit only with the next heartbeat.
		}
		switch {
		case r.applied < index && r.job.replica != nil && r.shard.host.Now-r.job.startedAt >= r.shard.config.RequestTimeout:
			return raft.Waiting, stoppedBy(errors.New("its state machine hangs"))
		case r.checksum != nil && r.checksum.Index == index:
			checksum := *r.checksum
			checksum.Results, checksum.Replies = slices.Clone(checksum.Results), slices.Clone(checksum.Replies)
			result.Store(&checksum)
			return raft.Done, nil
		case r.applied < index || (r.taking != nil && r.taking.purpose == captureToHash && r.taking.header.Index == index):
			return raft.Waiting, nil
		}
		return raft.Waiting, fmt.Errorf("this replica has no checksum at entry %d, as when it was taking or installing a snapshot then, or has restarted since; start another: %w",
			index, ErrBusy)
	}}
}
