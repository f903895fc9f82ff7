package replica

import (
	"time"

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
		r.broken = nil
	}
}
