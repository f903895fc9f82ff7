package replica

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// A state machine that fails or panics is closed, and after a back-off another is opened
// and brought up to date, just as after a restart. The snapshot and the log after it are
// always in the store, so that needs no peer.
//
// The replica's log is not in doubt, so it goes on voting and acknowledging meanwhile, and
// the group keeps its quorum. But it refuses requests, and gives leadership away, until
// the new machine has come past the entry at which the old one failed.

// reopening is a replica's part in that.
type reopening struct {
	// broken, unless nil, is the last failure, and brokenAt the index that must be applied to end it.
	broken   error
	brokenAt uint64
	// mustClose means that the machine that failed is still open.
	mustClose bool
	// No machine is opened before reopenAt, which was set backOff after the last failure.
	reopenAt time.Duration
	backOff  raft.Ticks
}

// machineError is the failure of a call into the application, as against a fault in the log.
type machineError struct {
	call  string
	cause error
	stack []byte // nil unless the call panicked
}

func (e *machineError) Error() string {
	if e.stack != nil {
		return fmt.Sprintf("the state machine panicked in %s: %v", e.call, e.cause)
	}
	return fmt.Sprintf("the state machine failed in %s: %v", e.call, e.cause)
}

func (e *machineError) Unwrap() error { return e.cause }

// guard makes a call into the application, and turns its error or its panic into a machineError.
func guard(call string, f func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			cause, isError := value.(error)
			if !isError {
				cause = fmt.Errorf("%v", value)
			}
			err = &machineError{call: call, cause: cause, stack: debug.Stack()}
		}
	}()
	if err := f(); err != nil {
		return &machineError{call: call, cause: err}
	}
	return nil
}

// stackOf returns the stack of the panic that an error came from, or nil.
func stackOf(err error) []byte {
	if failure, ok := errors.AsType[*machineError](err); ok {
		return failure.stack
	}
	return nil
}

// failsMachine reports whether an error in writing a snapshot is more than a reason to take another.
func failsMachine(err error) bool { return stackOf(err) != nil || spoilsFiles(err) }

// machineFailed stops the replica's service after an error in a job that was to apply up to an index.
// If the error is not the application's, another machine would fare no better, so it stops for good.
func (r *replica) machineFailed(err error, index uint64) {
	if _, ok := errors.AsType[*machineError](err); !ok {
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
	if stack := stackOf(err); stack != nil {
		attrs = append(attrs, "stack", string(stack))
	}
	r.shard.config.Logger.Error("the replica has stopped", attrs...)
	r.endRequests(r.refusal())
	r.cancelSnapshot()
	r.shard.touch(r)
}

// awaitsReopening closes a machine that has failed, once nothing uses it. It reports whether it is too early for the next.
func (r *replica) awaitsReopening() bool {
	if r.mustClose && r.taking == nil && len(r.queries) == 0 {
		r.busy, r.loaded = true, nil
		err, broken := error(nil), r.broken
		r.background(func() {
			if spoilsFiles(broken) {
				err = r.machine.setFilesAside(broken)
			} else {
				err = r.machine.close(false)
			}
		}, func() {
			r.logClose(err)
			r.resetMachine()
			r.busy, r.mustClose = false, false
		})
	}
	return r.mustClose || r.shard.host.Now < r.reopenAt
}

// resetMachine makes the replica as one that has applied nothing.
func (r *replica) resetMachine() {
	r.machine = r.shard.newMachine(r.kind, r.group, r.node.Incarnation())
	if r.node.Withdrawn() {
		r.machine.firstTentative = r.recovery.firstTentative
	}
	r.applied, r.kept, r.keptQuestion = 0, stamp{}, 0
	r.node.Applied(0)
}

// checkReopened resumes service once the new machine has come far enough.
func (r *replica) checkReopened() {
	if r.broken != nil && r.applied >= r.brokenAt {
		r.shard.config.Logger.Info("the state machine was reopened, and the replica serves again", "group", r.group)
		r.broken = nil
	}
}

func (r *replica) logClose(err error) {
	if err != nil {
		r.shard.config.Logger.Error("the state machine could not be closed", "group", r.group, "err", err, "stack", string(stackOf(err)))
	}
}
