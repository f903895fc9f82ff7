// Package sim is the deterministic simulator: a whole cluster on one goroutine, with a clock, a network and disks that
// a seed decides.
//
// It runs the production protocol, replicas, store, flat backend, dialects and failure detector, and stands in only for
// the event loop and the rest of the transport. A run has these phases:
//
//	storm     random faults strike, while clients and an operator work
//	calm      the faults end, and everything must heal
//	ordeal    in some runs, one host has a lasting impairment, and pauses are bounded
//	disaster  in some runs, a group needs a forced recovery or loses every volume
//
// The observer is the checking code of this package. It sees every message, every sync and every applied command, and
// checks the promises at each step. A history is one incarnation of a group, and to found a group is to bootstrap it.
//
// The package assumes that the code under test has no clock or randomness of its own. It guarantees that a seed replays
// exactly. docs/internals/simulator.md has the faults, the checks, and what is left out.
package sim

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// Options say what to simulate.
type Options struct {
	// Release is the newer of the two releases that hosts move between; the older
	// is afloat.V1. Its backends are ignored: the simulator brings its own.
	Release afloat.Release
	// Trace, unless nil, receives a line for each notable event. With Messages, that includes every message.
	Trace    io.Writer
	Messages bool
	// Anchored gives each machine an anchor, on a disk that is never restored.
	Anchored bool
}

// Counts says how often each situation was reached.
type Counts map[string]int

// Result is the outcome of one seed.
type Result struct {
	// Hash covers every event of the run, so two runs with the same hash were the same run.
	Hash    uint64
	Reached Counts
	// Err is a *Failure, or nil.
	Err error
}

// Failure is a broken promise.
type Failure struct {
	Seed   uint64
	Reason string
}

func (f *Failure) Error() string { return fmt.Sprintf("seed %d: %s", f.Seed, f.Reason) }

// Run simulates one seed.
func Run(seed uint64, o Options) Result {
	w := newWorld(seed, o)
	return w.judge(func() {
		w.populate(w.drawPlan())
		w.storm()
		w.calm()
		w.probeAll()
		w.maybeImpair()
		w.maybeDisaster()
		w.checkAtRest()
	})
}

// judge runs a script until it ends or a promise is broken. A panic counts as a broken promise.
func (w *world) judge(script func()) (result Result) {
	defer w.cancelStreams()
	defer func() {
		result = Result{Hash: w.hash, Reached: w.reached}
		switch cause := recover(); {
		case w.failure != nil:
			result.Err = w.failure
		case cause != nil:
			result.Err = &Failure{w.seed, fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())}
		case w.charged != "":
			result.Err = &Failure{w.seed, w.charged}
		}
	}()
	script()
	return result
}

// cancelStreams ends the goroutines of the streams that a crash, or the end of the run, has cut short.
func (w *world) cancelStreams() {
	for _, h := range w.hosts {
		for _, p := range h.processes {
			p.shard.CancelStreams()
		}
	}
}

// Sweep runs count seeds, starting at first, on workers goroutines. It calls report with each result, one at a time,
// and stops early if report returns an error.
func Sweep(ctx context.Context, first, count uint64, workers int, o Options, report func(Result) error) error {
	var taken atomic.Uint64
	var reporting sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for range workers {
		group.Go(func() (err error) {
			for n := taken.Add(1); n <= count && err == nil; n = taken.Add(1) {
				result := Run(first+n-1, o)
				reporting.Lock()
				if err = report(result); err == nil {
					err = ctx.Err()
				}
				reporting.Unlock()
			}
			return err
		})
	}
	return group.Wait()
}

// Add adds other to c.
func (c Counts) Add(other Counts) {
	for situation, n := range other {
		c[situation] += n
	}
}
