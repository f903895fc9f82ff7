package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A state machine that fails or panics is closed, and after a back-off another is opened
// and brought up to date, just as after a restart. The snapshot and the log after it are
// always in the store, so that needs no peer.
//
// The replica's log is not in doubt, so it goes on voting and acknowledging meanwhile, and
// the group keeps its quorum. But it refuses requests, and gives leadership away, until
// the new machine has come past the entry at which the old one failed.
//
// If an entry fails on every replica, only another build can go on. That build starts from the
// stored state, and might compute other results for the entries after it, which clients have
// been given already. So the failing build stores the state just before the failing entry:
// it finds that entry by applying the failed batch one entry at a time, and the next machine
// waits there for a snapshot. The fix then starts at an entry that nobody has answered.

// reopening is a replica's state while it replaces a state machine that has failed.
type reopening struct {
	// broken, unless nil, is the state machine's last failure. The replica serves again once it has applied up to
	// brokenAt.
	broken   error
	brokenAt uint64
	// mustClose means that the machine that failed is still open.
	mustClose bool
	// reopenAt is the earliest time to open a new machine. It is backOff after the last failure.
	reopenAt time.Duration
	backOff  raft.Ticks
	// appliedWell is the highest index that a machine had applied when it failed. failsAt, unless 0, is the later entry that
	// has failed when it was applied alone.
	appliedWell, failsAt uint64
	// waitsUntil, unless 0, is when this machine stops waiting for a snapshot before failsAt.
	waitsUntil time.Duration
}

// machineFailed stops the replica's service after an error in a job that was to apply up to index, and schedules the
// reopening of the state machine. If the error is not the application's, a new machine would fare no better, so the
// replica stops permanently.
func (r *replica) machineFailed(err error, index uint64) {
	if !machine.IsFault(err) {
		r.fail(err)
		return
	}
	if !r.alive() || r.mustClose {
		return
	}
	h := &r.shard.host
	if h.Elapsed(raft.LongestBackOff, r.reopenAt) {
		r.backOff = 0
	}
	r.backOff = min(max(2*r.backOff, raft.Beat), raft.LongestBackOff)
	r.reopenAt = h.In(r.backOff)
	r.broken, r.brokenAt = err, max(r.brokenAt, index)
	r.appliedWell, r.waitsUntil = max(r.appliedWell, r.applied), 0
	r.mustClose = true

	attrs := []any{"group", r.group, "err", err, "reopens_in", h.Span(r.backOff)}
	if stack := machine.StackOf(err); stack != nil {
		attrs = append(attrs, "stack", string(stack))
	}
	r.shard.config.Logger.Error("the replica has stopped", attrs...)
	r.endRequests(r.refusal())
	r.cancelSnapshot()
	r.shard.touch(r)
}

// awaitsReopening closes a machine that has failed, once nothing uses it. It reports whether it is still too early to
// open a new one.
func (r *replica) awaitsReopening() bool {
	if r.mustClose && r.taking == nil && len(r.queries) == 0 {
		r.busy, r.loaded = true, nil
		err, broken := error(nil), r.broken
		r.background(func() {
			if machine.SpoilsFiles(broken) {
				err = r.machine.SetFilesAside(broken)
			} else {
				err = r.machine.Close(false)
			}
		}, func() {
			r.shard.logClose(r.group, err)
			r.resetMachine()
			r.busy, r.mustClose = false, false
		})
	}
	return r.mustClose || r.shard.host.Now < r.reopenAt
}

// resetMachine gives the replica a new, closed machine that has applied nothing.
func (r *replica) resetMachine() {
	r.machine = r.shard.newMachine(r.kind, r.group, r.node.Incarnation())
	if r.node.Withdrawn() {
		r.machine.BeginRecovery(r.recovery.firstTentative)
	}
	r.applied, r.kept, r.keptQuestion = 0, machine.Stamp{}, 0
	r.node.Applied(0)
}

// checkReopened resumes service once the new machine has applied the entry at which the old one failed.
func (r *replica) checkReopened() {
	if r.broken != nil && r.applied >= r.brokenAt {
		r.shard.config.Logger.Info("the state machine was reopened, and the replica serves again", "group", r.group)
		r.broken, r.appliedWell, r.failsAt = nil, 0, 0
	}
}

// applySingly applies the job's entries, and those from index j.singlyFrom on one at a time. It records in j.failedAt
// which of the latter has failed.
func (j *applyJob) applySingly(m *machine.Machine) error {
	known := before(j.entries, j.singlyFrom)
	if err := m.Apply(known, nil); err != nil {
		return err
	}
	for i := len(known); i < len(j.entries); i++ {
		if err := m.Apply(j.entries[i:i+1], nil); err != nil {
			j.failedAt = j.entries[i].Index
			return err
		}
	}
	return nil
}

// before returns those of some consecutive entries that come before an index.
func before(entries []backend.Entry, index uint64) []backend.Entry {
	if len(entries) == 0 || index <= entries[0].Index {
		return nil
	}
	return entries[:min(uint64(len(entries)), index-entries[0].Index)]
}

// storedBeforeFailure reports whether the snapshot covers all entries before the one that keeps failing.
func (r *replica) storedBeforeFailure() bool {
	return r.failsAt != 0 && r.node.Snapshot().Index+1 >= r.failsAt
}

// stopsBeforeFailure reports whether the machine must not be given the entry r.failsAt yet, and asks for a snapshot
// before that entry. The wait is bounded, since the failure may pass while a snapshot stays impossible.
//
// A replica on probation has answered nothing. Its state may be wrong, and a rollback must be able to compute it again
// from the log, so it stores none.
func (r *replica) stopsBeforeFailure() bool {
	if r.applied >= r.failsAt || r.storedBeforeFailure() || r.onProbation {
		return false
	}
	if r.applied+1 == r.failsAt {
		if r.waitsUntil == 0 {
			r.waitsUntil = r.shard.host.In(raft.Memory)
		} else if r.shard.host.Now >= r.waitsUntil && r.taking == nil {
			return false
		}
		r.requestSnapshot(need{index: r.applied})
	}
	return true
}
