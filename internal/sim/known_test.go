//go:build known_failures

package sim

import (
	"cmp"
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

func impairUnderSmallLimits(t *testing.T, name string) {
	searchSeeds(t, 60_000, func(seed uint64) error {
		w := newWorld(seed, options)
		return w.judge(func() {
			p := quietPlan(3)
			p.voters, p.groupCount, p.hasOrdeal = 3, 3, true
			p.keepLogBytes, p.latency, p.syncTime = pick[int64](w, 1, 100, 600, 4000), pick(w, ms/5, 2*ms), pick(w, ms/5, 3*ms, 10*ms)
			w.drawLimits(&p)
			w.drawTimeouts(&p)
			w.populate(p)
			w.awaitWithHelp(w.amiss)
			w.probeAll()
			o := w.newOrdeal(impairmentNamed(name))
			o.judge(o.undergo(6*w.electionTimeout, w.electionTimeout/10))
		}).Err
	})
}

// With the limits of production. A commit that no client hears of restarts the followers' patience,
// and with it the time that their complaints must last, although their own writes are still waiting.
func TestAFlappingLeaderPausesNoGroupForTwoElectionTimeouts(t *testing.T) {
	searchSeeds(t, 20_000, func(seed uint64) error { return explore(t, seed, impairmentNamed("flapping partial cuts"), true).err })
}

func TestOneSlowReplicaDoesNotSetItsGroupsPace(t *testing.T) {
	for _, i := range slowdowns {
		t.Run(i.name, func(t *testing.T) {
			t.Parallel()
			exploreSeeds(t, 100, i, true)
		})
	}
}

// This is the random sweep, with the slowdowns among its ordeals.
func TestEverySeedKeepsItsGoodput(t *testing.T) {
	searchSeeds(t, 20_000, func(seed uint64) error { return Run(seed, Options{Release: options.Release, Goodput: true}).Err })
}

func impairmentNamed(name string) impairment {
	return impairments[slices.IndexFunc(impairments, func(i impairment) bool { return i.name == name })]
}

// searchSeeds runs the seeds from 0 to last on all cores. It stops at the first that fails.
func searchSeeds(t *testing.T, last uint64, run func(seed uint64) error) {
	var taken atomic.Uint64
	workers, ctx := errgroup.WithContext(t.Context())
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() (err error) {
			for n := taken.Add(1); n <= last+1 && err == nil; n = taken.Add(1) {
				err = cmp.Or(run(n-1), context.Cause(ctx))
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
}
