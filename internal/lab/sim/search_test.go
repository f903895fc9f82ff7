package sim

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// These are the ordeal of the random sweep, with its bound, aimed at one impairment. Some pauses need one seed in thousands.

func TestNoImpairmentPausesAGroupForTwoElectionTimeoutsUnderSmallLimits(t *testing.T) {
	for _, i := range impairments {
		seeds := uint64(3000)
		if i.name == "flapping partial cuts" || i.name == "slow state machine" {
			seeds = 60_000
		}
		t.Run(i.name, func(t *testing.T) { impairUnderSmallLimits(t, i, seeds) })
	}
}

func impairUnderSmallLimits(t *testing.T, i impairment, seeds uint64) {
	searchSeeds(t, seeds, func(seed uint64) error {
		w := newWorld(seed, options)
		return w.judge(func() {
			p := quietPlan(max(3, 2*i.hosts+1))
			p.voters, p.groupCount, p.hasOrdeal = p.hostCount, 3, true
			p.keepLogBytes, p.latency, p.syncTime = pick[int64](w, 1, 100, 600, 4000), pick(w, ms/5, 2*ms), pick(w, ms/5, 3*ms, 10*ms)
			w.drawLimits(&p)
			w.drawTimeouts(&p)
			w.populate(p)
			w.awaitWithHelp(w.amiss)
			w.probeAll()
			o := w.newOrdeal(i)
			o.judge(o.undergo(6*w.electionTimeout, w.electionTimeout/10))
		}).Err
	})
}

// With the limits of production. Such a leader commits now and then, and is never silent for long.
func TestAFlappingLeaderPausesNoGroupForTwoElectionTimeouts(t *testing.T) {
	searchSeeds(t, 20_000, func(seed uint64) error { return explore(t, seed, impairmentNamed("flapping partial cuts"), true).err })
}

func impairmentNamed(name string) impairment {
	return impairments[slices.IndexFunc(impairments, func(i impairment) bool { return i.name == name })]
}

// searchReaching is searchSeeds for a script, and fails if no seed reaches the situation that it is for.
func searchReaching(t *testing.T, last uint64, situation string, script func(*world)) {
	var reached atomic.Int64
	searchSeeds(t, last, func(seed uint64) error {
		w := newWorld(seed, options)
		r := w.judge(func() { script(w) })
		reached.Add(int64(r.Reached[situation]))
		return r.Err
	})
	if !t.Failed() && reached.Load() == 0 {
		t.Errorf("no seed reached %q", situation)
	}
}

// searchSeeds runs the seeds from 0 to last on all cores, or without AFLOAT_LONG a hundredth of them, of which -short takes a tenth.
// It stops at the first that fails.
func searchSeeds(t *testing.T, last uint64, run func(seed uint64) error) {
	if !long() {
		last = testenv.Sample(last / 100)
	}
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
