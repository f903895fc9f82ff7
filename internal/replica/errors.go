package replica

import (
	"errors"
	"fmt"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/machine"
)

// The errors are documented where package afloat exports them.
var (
	ErrRefused          = errors.New("this attempt had no effect")
	ErrNotApplied error = &outcome{"not applied", []error{ErrRefused}}
	ErrUnknown          = errors.New("outcome unknown: retry only with the same request id")
	ErrResultLost       = errors.New("the command ran earlier, and its result, which may have been a refusal, was not kept")

	ErrBusy        = refusal("overloaded, try again shortly")
	ErrUnavailable = refusal("no leader with a quorum answered in time, try again")
	ErrDiskFull    = refusal("the disk is full: delete data or free some space, and try again")
	ErrNoReplica   = refusal("this host holds no replica of the group")
	ErrLevel       = refusal("the request needs a feature level that the group has not activated")
	ErrIDReused    = refusal("the request id was used before, for another command")
	ErrInvalid     = refusal("invalid request")
	ErrExists      = refusal("it has already been founded")
	ErrNoCluster   = refusal("this host belongs to no cluster yet: found one with Host.Init, or wait for a leader to connect")
	ErrStopped     = refusal("the replica has stopped, try another host")

	ErrTooOld error = &outcome{
		"the group no longer remembers whether it ran this request id, and did not run it now (outcome unknown)",
		[]error{ErrRefused, ErrUnknown},
	}
)

// An ErrStopped may wrap one of these errors as its cause.
var (
	ErrProbation = errors.New("the replica is on probation, and its leader cannot run this read in its place")
	ErrDiverged  = errors.New("its state has diverged")
)

var errAfterAhead = fmt.Errorf("the After of the request id is an index that the group has not reached: %w", ErrInvalid)

// refusals has the error for each reason why a committed entry can have no result.
var refusals = [...]error{
	machine.NotRefused: nil, machine.Dissolved: ErrNoReplica, machine.Malformed: ErrInvalid, machine.AfterAhead: errAfterAhead,
	machine.TooOld: ErrTooOld, machine.IDReused: ErrIDReused, machine.ResultLost: ErrResultLost,
}

func stoppedBy(cause error) error { return fmt.Errorf("%w: %w", ErrStopped, cause) }

// outcome is an error with its own text, which errors.Is matches with each error in matches.
type outcome struct {
	text    string
	matches []error
}

func (e *outcome) Error() string   { return e.text }
func (e *outcome) Unwrap() []error { return e.matches }

func refusal(why string) error { return fmt.Errorf("%s (%w)", why, ErrNotApplied) }

// unknown returns an ErrUnknown with the text of cause, without any claim in that text that the request was not
// applied.
func unknown(cause error) error {
	return fmt.Errorf("%s (%w)", reason(cause), ErrUnknown)
}

func reason(err error) string {
	return strings.NewReplacer(" (not applied)", "", ": not applied", "", " (outcome unknown)", "").Replace(err.Error())
}

// refusedAttempt is the refusal of a request that carries its caller's own request id. errors.Is matches it with
// ErrUnknown, and with all that the refusal matches except ErrNotApplied, since an earlier attempt may have succeeded.
type refusedAttempt struct{ refusal error }

func (e refusedAttempt) Error() string {
	return reason(e.refusal) + " (this attempt had no effect, but an earlier one with the same request id may have)"
}

func (e refusedAttempt) Is(target error) bool {
	return target == ErrUnknown || (target != ErrNotApplied && errors.Is(e.refusal, target))
}

// OfOneAttempt weakens an error that says "not applied", so that it says so only of this attempt, and not of earlier
// attempts with the same request id. It leaves ErrIDReused unchanged, since every attempt at the same command must have
// met that error.
func OfOneAttempt(err error) error {
	if errors.Is(err, ErrNotApplied) && !errors.Is(err, ErrIDReused) {
		return refusedAttempt{err}
	}
	return err
}

// OfAllAttempts undoes OfOneAttempt, for a caller that knows that every attempt was refused.
func OfAllAttempts(err error) error {
	if attempt := (refusedAttempt{}); errors.As(err, &attempt) {
		return attempt.refusal
	}
	return err
}

// afterDoubt is the refusal of the last of several attempts, of which an earlier one may have taken effect.
type afterDoubt struct{ refusal error }

func (e afterDoubt) Error() string { return e.refusal.Error() }

func (e afterDoubt) Is(target error) bool {
	return target == ErrUnknown || (target != ErrRefused && target != ErrNotApplied && errors.Is(e.refusal, target))
}

// AfterDoubt turns a refusal into an unknown outcome with the same text, for a call in which an earlier attempt may
// have taken effect. Like OfOneAttempt, it leaves ErrIDReused unchanged.
func AfterDoubt(err error) error {
	if errors.Is(err, ErrRefused) && !errors.Is(err, ErrIDReused) {
		return afterDoubt{err}
	}
	return err
}

// NotLeaderError is returned when a replica that does not lead is asked for something that only the leader can do.
type NotLeaderError struct {
	// Leader is 0 if none is known.
	Leader backend.HostID
}

func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "this host is not the leader, and knows of none; try again (not applied)"
	}
	return fmt.Sprintf("this host is not the leader; ask host %d (not applied)", e.Leader)
}

// Unwrap returns ErrNotApplied.
func (e *NotLeaderError) Unwrap() error { return ErrNotApplied }
