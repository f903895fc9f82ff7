package sim

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// outcome is how one seed fared under one impairment.
type outcome struct {
	seed uint64
	// pause is the longest, in election timeouts.
	pause     float64
	elections uint64
	err       error
}

func (o outcome) String() string {
	return fmt.Sprintf("seed %d: %.2f election timeouts, %d elections", o.seed, o.pause, o.elections)
}

// explore puts a quiet cluster with one or two groups through an ordeal.
func explore(t *testing.T, seed uint64, i impairment, judged bool) (out outcome) {
	w := newWorld(seed, options)
	if os.Getenv("AFLOAT_SEED") != "" {
		w.Trace, w.Messages = t.Output(), os.Getenv("AFLOAT_MESSAGES") != ""
	}
	out.seed = seed
	out.err = w.judge(func() {
		p := quietPlan(max(pick(w, 3, 5), 2*i.hosts+1))
		p.voters, p.groupCount = p.hostCount, pick(w, 1, 1, 2)
		p.keepLogBytes, p.latency = pick[int64](w, 4000, 1<<20), pick(w, ms/5, ms, 10*ms)
		w.drawTimeouts(&p)
		w.populate(p)
		w.await(healingTime, w.amiss)
		w.probeAll()
		o := w.newOrdeal(i)
		all := o.undergo(12*w.electionTimeout, w.electionTimeout/pick[time.Duration](w, 10, 10, 50))
		for _, p := range all {
			out.pause = max(out.pause, float64(p.longest)/float64(w.electionTimeout))
			out.elections = max(out.elections, p.elections())
		}
		if judged {
			o.judge(all)
		}
		o.end()
		w.finish()
	}).Err
	return out
}

// exploreSeeds runs the first seeds, or only the one that AFLOAT_SEED names, with its trace.
func exploreSeeds(t *testing.T, seeds uint64, i impairment, judged bool) (all []outcome) {
	first := uint64(0)
	if seed, err := strconv.ParseUint(os.Getenv("AFLOAT_SEED"), 10, 64); err == nil {
		first, seeds = seed, 1
	}
	for n := range testenv.Sample(seeds) {
		out := explore(t, first+n, i, judged)
		if all = append(all, out); out.err != nil {
			t.Errorf("%v\nTo see it, run this test with AFLOAT_SEED=%d and -v; AFLOAT_MESSAGES=1 shows more.", out.err, out.seed)
		}
	}
	return all
}

func TestNoImpairmentOfOneReplicaPausesItsGroupForTwoElectionTimeouts(t *testing.T) {
	t.Parallel()
	seeds := uint64(20)
	if long() {
		seeds = 500
	}
	for _, i := range impairments {
		t.Run(i.name, func(t *testing.T) {
			t.Parallel()
			exploreSeeds(t, seeds, i, true)
		})
	}
}

// aroundAHub cuts links all over the cluster, but none of one host. That is more than one
// impaired replica, so no bound is promised.
var aroundAHub = impairment{"cuts around a hub", 1, nil, func(o *ordeal) {
	hub, share := o.bad, pick(o.world, 0.3, 0.6, 1)
	for _, from := range o.hosts {
		for _, to := range o.hosts {
			if from != hub && to != hub && o.chance(share) {
				o.cut(from, to, o.left())
			}
		}
	}
	if o.chance(0.5) {
		hub.running.enqueue(func() { hub.running.shard.Drain() })
	}
}}

// TestExplore reports the longest pauses under each impairment: run it with -v.
// It holds the runs to every promise but the bound on pauses.
func TestExplore(t *testing.T) {
	if !long() {
		t.Skip("it is a measurement; set AFLOAT_LONG=1")
	}
	for _, i := range append(slices.Clone(impairments), aroundAHub) {
		t.Run(i.name, func(t *testing.T) {
			t.Parallel()
			all := exploreSeeds(t, 200, i, false)
			slices.SortStableFunc(all, func(a, b outcome) int { return cmp.Compare(b.pause, a.pause) })
			over := 0
			for _, out := range all {
				over += count(out.pause > 2)
			}
			t.Logf("%s: median %.2f election timeouts; %d of %d above two; the worst is %v", i.name, all[len(all)/2].pause, over, len(all), all[0])
		})
	}
}
