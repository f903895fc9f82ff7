//go:build known_failures

package sim

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

// These tests fail, and docs/known-failures.md says why.

func TestKnownFailureSingleSeedsKeepThePromises(t *testing.T) {
	for _, seed := range []uint64{28820} {
		if err := Run(seed, options).Err; err != nil {
			t.Error(err)
		}
	}
}

// Each of the next two is the ordeal of the random sweep, with its bound, aimed at
// one impairment, since a single seed would mean another run after any change.

func TestKnownFailureFlappingPartialCutsPauseNoGroupForTwoElectionTimeouts(t *testing.T) {
	impairUnderSmallLimits(t, "flapping partial cuts")
}

func TestKnownFailureASlowStateMachinePausesNoGroupForTwoElectionTimeouts(t *testing.T) {
	impairUnderSmallLimits(t, "slow state machine")
}

// impairUnderSmallLimits stops at the first seed that fails.
func impairUnderSmallLimits(t *testing.T, name string) {
	const seeds = 60_000
	impairment := impairments[slices.IndexFunc(impairments, func(i impairment) bool { return i.name == name })]
	var taken atomic.Uint64
	workers, ctx := errgroup.WithContext(t.Context())
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() (err error) {
			for seed := taken.Add(1); seed <= seeds && err == nil; seed = taken.Add(1) {
				w := newWorld(seed, options)
				err = w.judge(func() {
					p := quietPlan(3)
					p.voters, p.groupCount, p.hasOrdeal = 3, 3, true
					p.keepLogBytes, p.latency, p.syncTime = pick[int64](w, 1, 100, 600, 4000), pick(w, ms/5, 2*ms), pick(w, ms/5, 3*ms, 10*ms)
					w.drawLimits(&p)
					w.drawTimeouts(&p)
					w.populate(p)
					w.awaitWithHelp(w.amiss)
					w.probeAll()
					o := w.newOrdeal(impairment)
					o.judge(o.undergo(6*w.electionTimeout, w.electionTimeout/10))
				}).Err
				if err == nil {
					err = context.Cause(ctx)
				}
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
}
