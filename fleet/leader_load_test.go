package fleet

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// surveyUnderLoad is that of a fleet at rest, in which group i+1 takes loads[i] writes a second.
func surveyUnderLoad(dir *Directory, loads []float64) *survey {
	s := newSurvey(dir)
	for _, r := range restingReports(dir) {
		r.Traffic = new(Traffic)
		s.add(r)
	}
	for i, load := range loads {
		r := s.reports[dir.Groups[i].Hosts[0]]
		r.Active = append(r.Active, ReplicaRates{dir.Groups[i].Group, status.Rates{WritesPerSecond: load}})
	}
	return s
}

func spreadBy(s *survey) (*Directory, *LeaderLoads) {
	next := s.dir.next()
	return next, s.spreadLoad(next.Groups)
}

func busiestLeader(dir *Directory, loads []float64) float64 {
	led := map[afloat.HostID]float64{}
	for i, load := range loads {
		led[dir.Groups[i].Hosts[0]] += load
	}
	return slices.Max(slices.Collect(maps.Values(led)))
}

// loadOnHost1 gives the groups that host 1 leads one load, and the others another.
func loadOnHost1(dir *Directory, hot, cold float64) (loads []float64) {
	for _, p := range dir.Groups {
		if p.Hosts[0] == 1 {
			loads = append(loads, hot)
		} else {
			loads = append(loads, cold)
		}
	}
	return loads
}

// measured returns loads as they might be counted in five seconds of requests that come at random.
func measured(random *rand.Rand, loads []float64) (seen []float64) {
	for _, load := range loads {
		seen = append(seen, max(0, load+random.NormFloat64()*math.Sqrt(load/5)))
	}
	return seen
}

func TestSpreadingByLoadGainsWhatItSaysAndNoLaterRebalanceMovesAnything(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]Cluster{
		"one cell":  {Hosts: hostsIn(5, 5), Groups: 64},
		"wide cell": {Hosts: hostsIn(8, 5), Groups: 64},
		"six cells": {Hosts: hostsIn(30, 5), Groups: 200},
		"scattered": {Hosts: hostsIn(30, 5), Groups: 200, Placement: scattered},
	} {
		dir, _ := balanced(c.draft(), c.Placement.Policy)
		const seeds = 50
		var before, after float64
		for seed := range uint64(seeds) {
			random, loads, total := rand.New(rand.NewPCG(seed, 0)), make([]float64, c.Groups), 0.0
			for rank, i := range random.Perm(c.Groups) {
				loads[i] = 1000 / math.Pow(float64(rank+1), 0.6)
				total += loads[i]
			}
			seen := measured(random, loads)
			next, plan := spreadBy(surveyUnderLoad(dir, seen))
			if len(c.Hosts) < 10 && len(plan.Cells) > 0 && math.Abs(plan.Cells[0].After-busiestLeader(next, seen)) > 0.01 {
				t.Errorf("%s, seed %d: the busiest host leads %v after the plan\n%s", name, seed, busiestLeader(next, seen), plan)
			}
			if _, again := spreadBy(surveyUnderLoad(next, measured(random, loads))); slices.ContainsFunc(again.Cells, func(later CellGain) bool {
				return slices.ContainsFunc(plan.Cells, func(first CellGain) bool { return slices.Equal(first.Hosts, later.Hosts) })
			}) {
				t.Errorf("%s, seed %d: a cell is spread twice:\n%s%s", name, seed, plan, again)
			}
			if _, byNumbers := balanced(next, c.Placement.Policy); len(byNumbers.Placements) > 0 {
				t.Errorf("%s, seed %d: a rebalance at rest undoes it: %s", name, seed, byNumbers)
			}
			floor := max(slices.Max(loads), total/float64(len(c.Hosts)))
			before, after = before+busiestLeader(dir, loads)/floor/seeds, after+busiestLeader(next, loads)/floor/seeds
		}
		if t.Logf("%s: the busiest host goes from %.2f times the floor to %.2f", name, before, after); after > 0.9*before {
			t.Errorf("%s: that is too little", name)
		}
	}
}

func TestNoLeaderMovesForALoadThatIsSlightIndivisibleOrUnknown(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(5, 5), Groups: 20}.draft()
	oneHot := loadOnHost1(dir, 15, 15)
	oneHot[6] = 2700
	mixed := surveyUnderLoad(dir, loadOnHost1(dir, 500, 0))
	mixed.reports[2].Traffic = nil
	for words, s := range map[string]*survey{
		"the fleet is idle":      surveyUnderLoad(dir, nil),
		"no swap of leaders":     surveyUnderLoad(dir, loadOnHost1(dir, 0.4, 0)),
		"group 7 is the hottest": surveyUnderLoad(dir, oneHot),
		"unknown on host 2":      mixed,
	} {
		if next, plan := spreadBy(s); !slices.EqualFunc(next.Groups, dir.Groups, Placement.equal) || !strings.Contains(plan.String(), words) {
			t.Errorf("want no change and %q, got\n%s", words, plan)
		}
	}
}

func TestADrainedHostIsGivenNoLoad(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(5, 5), Groups: 25}.draft()
	s := surveyUnderLoad(dir, loadOnHost1(dir, 500, 0))
	for _, lead := range s.leads {
		if lead.Leader == 2 {
			lead.Leader = 3
		}
	}
	next, plan := spreadBy(s)
	for i, p := range next.Groups {
		if (p.Hosts[0] == 2) != (dir.Groups[i].Hosts[0] == 2) || len(plan.Cells) != 1 {
			t.Fatalf("%v becomes %v, by the plan\n%s", dir.Groups[i], p, plan)
		}
	}
}

func BenchmarkSpreadingTheLoadOfAHundredThousandGroups(b *testing.B) {
	dir := Cluster{Hosts: hostsIn(3, 3), Groups: 100_000, Replicas: 3}.draft()
	s := surveyUnderLoad(dir, measured(rand.New(rand.NewPCG(1, 0)), loadOnHost1(dir, 3, 1)))
	for b.Loop() {
		_, plan := spreadBy(s)
		b.ReportMetric(float64(len(plan.Cells[0].Groups)), "moves")
	}
}
