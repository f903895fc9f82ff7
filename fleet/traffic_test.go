package fleet

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// offer sends 40 writes and 20 reads a second to each of some groups, through one host, until the returned function is called.
func (f *testFleet) offer(through afloat.HostID, groups ...afloat.GroupID) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		// A ticker would drop requests whenever this goroutine is late, and the rates would then be lower.
		for i, due := 0, time.Now(); ctx.Err() == nil; i++ {
			due = due.Add(25 * time.Millisecond)
			time.Sleep(time.Until(due))
			for _, id := range groups {
				g := f.agent(through).Host().Group(id)
				if g.Submit(afloat.Request{Command: []byte("+")}, func(afloat.Result, error) {}); i%2 == 0 {
					g.SubmitRead(nil, func(afloat.Result, error) {})
				}
			}
		}
	})
	f.supervised.Go(sender.Wait)
	return func() { cancel(); sender.Wait() }
}

func near(got, want float64) bool { return math.Abs(got-want) <= want/20 }

func TestOneStatusShowsRatesThatFollowTheTraffic(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 3, 3, "v2")
		follower := f.awaitHealth().Directory.Groups[1].Hosts[1]
		stop := f.offer(follower, 2)
		isRight := func(st Status) bool {
			return near(st.Traffic.WritesPerSecond, 40) && near(st.Traffic.ReadsPerSecond, 20)
		}
		f.awaitStatus("the rates", func(st Status) bool { return isRight(st) && st.Traffic.WritesPerSecond > 39.5 })

		f.must(f.Transfer(f.ctx, 2, follower))
		st, err := f.Status(f.ctx)
		if f.must(err); !isRight(st) || len(st.Traffic.Hottest) != 1 || st.Traffic.ErrorsPerSecond != 0 || st.Traffic.Connections != nil {
			t.Errorf("just after a handover the traffic is %+v", st.Traffic)
		}
		loads, err := f.GroupLoads(f.ctx)
		if f.must(err); len(loads) != 3 || loads[0].Group != 2 || !near(loads[0].Rates.Total(), 60) || loads[1].Rates.Total() != 0 {
			t.Errorf("the groups are %+v", loads)
		}
		stop()
		f.awaitStatus("an idle fleet", func(st Status) bool { return st.Traffic.Total() == 0 && len(st.Traffic.Hottest) == 0 })
	})
}

func TestEachRequestThatFailsCountsOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		f.up("v2").awaitHealth()
		f.stop(5, 6)
		host := f.agent(4).Host()
		_, write := host.Group(1).Propose(f.ctx, []byte("+"))
		_, read := host.Group(1).Read(f.ctx, nil)
		_, astray := host.Group(2).Read(f.ctx, nil)
		if write == nil || read == nil || !errors.Is(astray, afloat.ErrNoReplica) {
			t.Fatal(write, read, astray)
		}
		r, err := f.Report(f.ctx, 4)
		if f.must(err); r.Requests.Errors["unavailable"] != 2 || r.Requests.Errors["stopped"] != 0 || r.Traffic.ErrorsPerSecond == 0 {
			t.Errorf("the host counts %+v", r.Requests)
		}
		f.awaitStatus("the errors to pass", func(st Status) bool { return st.Hosts[3].Traffic.ErrorsPerSecond == 0 })
	})
}

func TestAHostThatMeasuresNothingIsUnknownAndNotIdle(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(3, 3), Groups: 3, Replicas: 3}.draft().next()
	s := surveyUnderLoad(dir, []float64{0, 0, 9})
	old := dir.Groups[0].Hosts[0]
	s.reports[old].Traffic, s.reports[old].Active, s.reports[old].Build = nil, nil, "4e5f285d"
	st, loads := s.status(), s.loadsOf(dir.Groups, s.groupRates())
	if !slices.Equal(st.Traffic.Unknown, []afloat.HostID{old}) || st.Hosts[old-1].Traffic != nil {
		t.Errorf("the traffic is %+v", st.Traffic)
	}
	if loads[0].Group != 3 || loads[1].Rates == nil || loads[2].Group != 1 || loads[2].Rates != nil {
		t.Errorf("the groups are %+v", loads)
	}
	if notices := strings.Join(st.Notices, "\n"); !strings.Contains(notices, "2 builds of v1") || !strings.Contains(notices, "4e5f285d on host") {
		t.Errorf("the notices are %q", notices)
	}
}

func TestLeadersThatWereSpreadByLoadStaySoThroughARollout(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 9, 3, "v1")
		var hot []afloat.GroupID
		for _, p := range f.awaitHealth().Directory.Groups {
			if p.Hosts[0] == 1 {
				hot = append(hot, p.Group)
			}
		}
		expectSpread := func(when string) {
			loads, err := f.GroupLoads(f.ctx)
			f.must(err)
			leaders := map[afloat.HostID]bool{}
			for _, load := range loads {
				if slices.Contains(hot, load.Group) {
					leaders[load.Leader] = true
				}
			}
			plan, err := f.PlanRebalance(f.ctx, Rebalance{})
			if f.must(err); len(leaders) != 3 || len(plan.Placements) > 0 {
				t.Fatalf("%s, the hot groups are led by %v, and the plan is: %s", when, sortedKeys(leaders), plan)
			}
		}
		stop := f.offer(1, hot...)
		f.awaitStatus("the load", func(st Status) bool { return st.Traffic.Total() > 100 && st.Groups.Displaced == 0 })
		f.must(f.Rebalance(f.ctx, Rebalance{}))
		expectSpread("after the rebalance")
		stop()
		f.must(f.Forward(f.ctx, Rollout{}))
		f.awaitStatus("leaders to return", func(st Status) bool { return st.Healthy && st.Groups.Displaced == 0 })
		expectSpread("after the rollout")
	})
}
