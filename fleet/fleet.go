// Package fleet turns hosts into a cluster that one operator can run. It places groups on hosts, repairs them, serves
// an admin API, takes backups, and rolls every host forward to a new release and backend, or back. It works for any
// state machine.
//
// Each host process calls [Start], and gets an [Agent]. Operators use a [Client], first of all to bootstrap the
// cluster with [Client.Init]. The afloat command is built on that client.
//
// # Terms
//
//   - The [Directory] records the fleet's hosts, the placement of its groups, and the open rollout. It is the state
//     of one ordinary Raft group, and every host keeps a copy in its store.
//   - A cell is a copyset: a few hosts, from different zones, that hold their groups together.
//   - A controller is the process that runs a rollout, a repair or another change, by sending orders to hosts.
//     Identifiers and messages call it the driver. Its fencing lock is the [Claim].
//   - A supervisor is the process that starts a host, and restarts it on another release.
//   - A rollout is open until it is committed ([Client.Commit]), and can be rolled back until then.
//
// Package afloat defines authority, mirror, level, probation, and accepted and unproven stores.
//
// # Guarantees
//
// Nothing here is on the data path. While the directory is down, hosts restart and serve, and only changes to the
// fleet wait.
//
// A controller first takes the directory's one [Claim], by compare-and-swap. Hosts check each order against the
// claim, so a superseded controller cannot act, whatever the clocks do. A controller keeps no state of its own: it
// reads the fleet and does what is missing, so it can be killed at any point and run again.
//
// A store is accepted only by an operator's call: [Client.Accept], or [Client.Init] or [Client.Restore] in a new
// cluster.
//
// A host is restarted only while every other voter of each of its groups is healthy. There are two exceptions, and in
// both a serving group keeps its majority. A rollback goes on without dead hosts. And a host whose replica is already
// broken may be restarted while others are broken too.
//
// No host accepts a command line or a binary. An order can only name a release that was installed beforehand.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// Reasons for which an operation is refused. Each comes wrapped with its remedy.
var (
	// ErrClaimed means that another controller is at work.
	ErrClaimed = errors.New("another driver is changing the fleet")
	// ErrSuperseded means that another controller has taken over from this one.
	ErrSuperseded = errors.New("another driver has taken over")
	// ErrPaused means that the operator paused the rollout.
	ErrPaused = errors.New("the rollout is paused")
	// ErrCommitted means that the rollout is committed, and can no longer be rolled back.
	ErrCommitted = errors.New("the fleet is committed")
	// ErrRetired means that the host was removed from the fleet.
	ErrRetired = errors.New("the host is retired")
	// ErrDenied means that the credential is missing, or does not allow the request.
	ErrDenied = errors.New("access denied")
	// ErrRefused means that the request is not valid in the fleet's current state.
	ErrRefused = errors.New("refused")
)

// refusals are the errors that a retry will not fix, keyed by their codes in the admin API.
var refusals = map[string]error{
	"claimed": ErrClaimed, "superseded": ErrSuperseded, "paused": ErrPaused, "committed": ErrCommitted,
	"retired": ErrRetired, "denied": ErrDenied, "refused": ErrRefused,
}

// errSlow means that an order was still being carried out when its time ran out.
var errSlow = errors.New("still under way")

// setbacks are the retryable errors that callers need to tell apart, keyed by their codes in the admin API.
var setbacks = map[string]error{
	"slow": errSlow, "missed": errMissed, "other_cluster": errOtherCluster, "partial_backup": afloat.ErrPartialBackup,
	"other_name":   errOtherName,
	"not_accepted": afloat.ErrNotAccepted, // a seat is accepted a moment after its store
}

// fault is the JSON form of an error in the admin API.
type fault struct {
	// Code is a key of refusals or of setbacks, or "" for any other error.
	Code    string `json:"code,omitempty"`
	Message string `json:"error"`

	by afloat.HostID // the host that answered with it, if that is known
}

func (f *fault) Error() string { return f.Message }

func (f *fault) Unwrap() error { return cmp.Or(refusals[f.Code], setbacks[f.Code]) }

func faultOf(err error) *fault {
	for _, known := range []map[string]error{refusals, setbacks} {
		for _, code := range sortedKeys(known) {
			if errors.Is(err, known[code]) {
				return &fault{Code: code, Message: err.Error()}
			}
		}
	}
	return &fault{Message: err.Error()}
}

// final wraps err so that it matches [ErrRefused] and is not retried. The error's text is unchanged.
func final(err error) error { return refusal{err} }

type refusal struct{ error }

func (r refusal) Unwrap() []error { return []error{r.error, ErrRefused} }

func isFinal(err error) bool { return err != nil && refusals[faultOf(err).Code] != nil }

// forever is the timeout for a wait that should end only with its context.
const forever = time.Duration(1<<63 - 1)

// retry calls try until it succeeds, returns a refusal (see isFinal), or has kept failing for the timeout, patience.
// The pause between tries grows with the time spent waiting.
func retry(ctx context.Context, patience time.Duration, try func() error) error {
	var last error
	for start := time.Now(); ctx.Err() == nil; _ = sleep(ctx, pollGap(start)) {
		switch err := try(); {
		case err == nil:
			return nil
		case ctx.Err() != nil: // err only says so
		case isFinal(err) || time.Since(start) >= patience:
			return err
		default:
			last = err
		}
	}
	if last == nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w: %w", context.Cause(ctx), last)
}

func pollGap(since time.Time) time.Duration {
	return min(max(time.Since(since)/8, 10*time.Millisecond), time.Second)
}

func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// nudge wakes the goroutine that waits on a channel of capacity 1. It never blocks.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }
