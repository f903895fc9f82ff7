package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostIsSparedOnlyIfTheRemainingVotersCanCommit(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		full   []afloat.HostID
		cuts   []link // as the first of each pair reports them
		// These are the refusals to spare host 1, going forward and going back.
		forward, back string
	}{
		"one of three is full":         {3, []afloat.HostID{3}, nil, "needs host 3, whose disk is full", "needs host 3, whose disk is full"},
		"it is full itself":            {3, []afloat.HostID{1}, nil, "", ""},
		"all are full":                 {3, []afloat.HostID{1, 2, 3}, nil, "whose disk is full", ""},
		"one of five is full":          {5, []afloat.HostID{3}, nil, "", ""},
		"two of five are full":         {5, []afloat.HostID{3, 4}, nil, "needs hosts 3, 4", "needs hosts 3, 4"},
		"the other two are cut":        {3, nil, []link{{3, 2}}, "needs host 2 to reach host 3", "needs host 2 to reach host 3"},
		"its own link is cut":          {3, nil, []link{{1, 2}}, "", ""},
		"one link of five hosts":       {5, nil, []link{{2, 3}}, "", ""},
		"it joins two halves":          {5, nil, []link{{2, 4}, {2, 5}, {3, 4}, {3, 5}}, "to reach hosts 4, 5", "to reach hosts 4, 5"},
		"a cut link, and a full disk":  {5, []afloat.HostID{5}, []link{{2, 3}}, "to reach host 3", "to reach host 3"},
		"a cut link of the full disk":  {5, []afloat.HostID{3}, []link{{2, 3}}, "", ""},
		"three reach each other":       {5, nil, []link{{2, 3}, {2, 4}, {2, 5}}, "", ""},
		"a ring of four":               {5, nil, []link{{2, 4}, {3, 5}}, "", ""},
		"a chain of four":              {5, nil, []link{{2, 4}, {2, 5}, {3, 5}}, "to reach hosts 4, 5", "to reach hosts 4, 5"},
		"a host outside is not needed": {3, nil, []link{{2, 9}}, "", ""},
	} {
		dir := Cluster{Hosts: hostsIn(c.voters, c.voters), Groups: 1}.draft().next()
		all, s := restingReports(dir), newSurvey(dir)
		for _, id := range c.full {
			all[id].Storage.DiskFull = true
		}
		for _, l := range c.cuts {
			all[l[0]].Unreachable = append(all[l[0]].Unreachable, l[1])
		}
		for _, r := range all {
			s.add(r)
		}
		for _, want := range []string{c.forward, c.back} {
			if err := s.spare(1, s.groups()); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s, going back %v: got %v, want %q", name, s.goingBack, err, want)
			}
			s.goingBack = true
		}
	}
}

// Hosts 2 and 3 cannot connect to each other, so only host 1 can hold a group together.
func TestACutLinkIsAProblemAndTheHostThatBridgesItIsNotSafeToStop(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		f.up("v1")
		f.stop(2, 3)
		for id, other := range map[afloat.HostID]afloat.HostID{2: 3, 3: 2} {
			config := f.config(id, "v1")
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if h, _ := f.file.Host(other); address == h.Raft {
					return nil, errors.New("no route")
				}
				return testenv.Dial(ctx, address)
			}
			a, err := Start(config, Options{Cluster: f.file})
			f.must(err)
			f.agents[id] = a
		}
		f.awaitStatus("the cut link is the only problem", func(st Status) bool {
			return len(st.Problems) == 1 && strings.Contains(st.Problems[0], "not connected to each other: hosts 2 and 3")
		})
		f.mustFail(f.SafeToStop(f.ctx, 1), nil, "host 1 cannot be spared")

		f.stop(3)
		f.must(f.start(3, "v1"))
		f.awaitHealth()
		f.must(retry(f.ctx, forever, func() error { return f.SafeToStop(f.ctx, 1) }))
	})
}

// Hosts 4 to 6 hold only a group that the directory does not list.
func TestSafeToStopCountsTheApplicationsOwnGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		f.must(retry(f.ctx, forever, func() error { return f.SafeToStop(f.ctx, 5) }))
		f.stop(6)
		f.mustFail(f.SafeToStop(f.ctx, 5), nil, "group 5000")
	})
}

func TestARolloutKeepsTheApplicationsOwnGroupsServing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		f.up("v1")
		_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup, "counter", 4, 1, 6) // hosts 1 and 4 are in one zone
		f.must(err)
		f.must(retry(f.ctx, forever, func() error { return f.SafeToStop(f.ctx, 4) }))
		plan, err := f.PlanForward(f.ctx, Rollout{})
		f.must(err)
		for _, wave := range plan.Waves {
			if len(wave)-len(except(wave, 1, 4, 6)) > 1 {
				t.Errorf("two of its voters are restarted together:\n%s", plan)
			}
		}
		f.stop(6)
		plan, err = f.PlanForward(f.ctx, Rollout{Hosts: []afloat.HostID{1}})
		f.must(err)
		f.mustFail(plan.Blocked(), ErrRefused, "group 5000")
		f.must(f.start(6, "v1"))
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Back(f.ctx, Rollout{}))
		f.must(f.Forward(f.ctx, Rollout{}))
		f.must(f.Commit(f.ctx, Rollout{}))
	})
}

func TestAHostThatHasYetToJoinIsNotCalledCutOff(t *testing.T) {
	dir := Cluster{Hosts: hostsIn(3, 3), Groups: 1}.draft().next()
	all, s := restingReports(dir), newSurvey(dir)
	all[1].Cluster, all[2].Cluster, all[3].Cluster = 7, 7, 0
	all[1].Unreachable = []afloat.HostID{2, 3}
	for _, r := range all {
		s.add(r)
	}
	if cuts := s.cutLinks(); len(cuts) != 1 || cuts[0] != (link{1, 2}) {
		t.Errorf("the cut links are %v", cuts)
	}
}
