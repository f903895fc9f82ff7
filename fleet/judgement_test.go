package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// These tests hold a driver's judgements to one trouble at a time, in fleets that are only described.

var levelTwo = afloat.Level{Protocol: 2, App: 2}

// soundFleet is three hosts on v2 and pebble, with one group and the directory, both of which host 1 leads.
func soundFleet() *survey {
	s := surveyWithout(Cluster{Hosts: hostsIn(3, 3), Groups: 1}.draft().next())
	for id, r := range s.reports {
		r.ID, r.Release, r.Storage.Authority, r.Supports = id, "v2", "pebble", map[string]afloat.Level{"kv": levelTwo}
	}
	for _, lead := range s.leads {
		lead.Leader, lead.Kind = 1, "kv"
	}
	return s
}

func TestEachTroubleOfAVoterKeepsItFromBeingCountedOn(t *testing.T) {
	adrift := func(r Replica) func(*survey) {
		r.Group = 1
		return func(s *survey) { s.reports[3].Adrift = []Replica{r} }
	}
	for name, trouble := range map[string]func(*survey){
		"":           func(*survey) {},
		"silent":     func(s *survey) { delete(s.reports, 3) },
		"restarting": func(s *survey) { s.reports[3].Restarting = "v2" },
		"stopped":    adrift(Replica{Standing: standingProven, Stopped: "it panicked"}),
		"stale":      adrift(Replica{Standing: standingStale}),
		"unproven":   adrift(Replica{Standing: standingUnproven}),
		"cut off":    adrift(Replica{Standing: standingProven}),
		"behind":     func(s *survey) { s.leads[DirectoryGroup].Unhealthy = []afloat.HostID{3} },
		"leaderless": func(s *survey) { delete(s.leads, DirectoryGroup) },
	} {
		s := soundFleet()
		trouble(s)
		groups := s.groups()
		for judgement, err := range map[string]error{"spare": s.spare(2, groups), "whole": s.whole(groups), "caught up": s.caughtUp(3, groups)} {
			if (err == nil) != (name == "") {
				t.Errorf("with host 3 %q, %s gives %v", name, judgement, err)
			}
		}
	}
	s := soundFleet()
	if s.reports[3].Replicas.ApplyLag = 10; s.caughtUp(3, nil) != nil {
		t.Error("a host that votes in no group is held up by a few entries of its read-only replicas")
	}
	if s.reports[3].Replicas.ApplyLag = appliedSlack + 1; s.caughtUp(3, nil) == nil {
		t.Error("a host whose read-only replicas are far behind has caught up")
	}
	if s.reports[3].Replicas.ApplyLag = 2*appliedSlack + 1; s.caughtUp(3, s.groups()) == nil {
		t.Error("a host that has much to apply has caught up")
	}
}

func TestOfTwoHostsThatSayTheyLeadTheLaterTermIsBelieved(t *testing.T) {
	for _, terms := range [][]uint64{{1, 2}, {2, 1}} {
		s := newSurvey(nil)
		for _, term := range terms {
			s.add(&Report{Led: []Replica{{Group: 1, Term: term}}})
		}
		if s.leads[1].Term != 2 {
			t.Errorf("of the terms %v it believes %d", terms, s.leads[1].Term)
		}
	}
}

func TestEachTroubleOfOneHostBlocksACommit(t *testing.T) {
	for name, trouble := range map[string]func(*survey){
		"":            func(*survey) {},
		"silent":      func(s *survey) { delete(s.reports, 3) },
		"old release": func(s *survey) { s.reports[3].Release = "v1" },
		"old backend": func(s *survey) { s.reports[3].Storage.Authority = "flat" },
		"mismatch":    func(s *survey) { s.reports[3].Storage.Mismatch = "group 1" },
	} {
		s := soundFleet()
		trouble(s)
		if reasons := s.unready(Goal{"v2", "pebble"}); (len(reasons) == 0) != (name == "") {
			t.Errorf("with host 3 %q, the reasons are %q", name, reasons)
		}
	}
}

func TestACommitRaisesEachPartOfALevelOnlyAsFarAsEveryHostCanRead(t *testing.T) {
	s := soundFleet()
	s.reports[1].Supports["kv"], s.reports[2].Supports["kv"] = afloat.Level{Protocol: 3, App: 1}, afloat.Level{Protocol: 1, App: 3}
	s.reports[3].Storage.Mirror = "bolt"
	s.dir.Commit = &Commit{LeftBackends: []string{"pebble", "tape"}}
	c := s.newCommit(Goal{"v2", "pebble"}, &Ends{From: Goal{"v1", "flat"}})
	if c.Levels["kv"] != (afloat.Level{Protocol: 1, App: 1}) || !slices.Equal(c.LeftBackends, []string{"bolt", "flat", "tape"}) {
		t.Fatalf("the commit is %+v", c)
	}
}

func TestOneFloorAboveTheCommitClosesTheWayBack(t *testing.T) {
	s := soundFleet()
	s.reports[2].Storage.Floors = map[string]afloat.Level{"kv": {Protocol: 1, App: 1}}
	if !s.reversible() {
		t.Fatal("the first level closes the way back")
	}
	s.reports[3].Storage.Floors = map[string]afloat.Level{"other": {Protocol: 1, App: 1}, "kv": {Protocol: 1, App: 2}}
	if s.reversible() || !slices.Equal(s.pinned(), []afloat.HostID{3}) {
		t.Fatalf("the hosts %v are pinned, and the way back is open: %v", s.pinned(), s.reversible())
	}
}

func TestARepairUsesNoUnfitHostAndLeavesAGroupWithoutALeaderAlone(t *testing.T) {
	for name, trouble := range map[string]func(*survey, *Report){
		"":           func(*survey, *Report) {},
		"full":       func(_ *survey, heir *Report) { heir.Storage.DiskFull = true },
		"too old":    func(_ *survey, heir *Report) { heir.Supports = map[string]afloat.Level{"kv": {Protocol: 1, App: 1}} },
		"leaderless": func(s *survey, _ *Report) { clear(s.leads) },
	} {
		dir := Cluster{Hosts: hostsIn(4, 3), Groups: 1, Replicas: 3}.draft()
		dir.Own.Hosts, dir.Commit = dir.Groups[0].Hosts, &Commit{Levels: map[string]afloat.Level{"kv": levelTwo}}
		lost := dir.Own.Hosts[:1]
		s := surveyWithout(dir, lost...)
		trouble(s, s.reports[except(dir.hostIDs(), dir.Own.Hosts...)[0]])
		plan := s.planRepair(lost, lost)
		if possible := name == ""; (len(plan.Placements) > 0) != possible || (len(plan.Dead) > 0) != possible || (plan.Blocked() == nil) != possible {
			t.Errorf("with the trouble %q, the plan is\n%s", name, plan)
		}
	}
}

// orderBook stands for the hosts of soundFleet and one more. It answers for their reports, and notes their orders.
type orderBook struct {
	supports afloat.Level
	orders   []string
}

func (b *orderBook) RoundTrip(r *http.Request) (*http.Response, error) {
	var answer any = "ok"
	if strings.HasPrefix(r.URL.Path, "/v1/groups/") {
		answer = afloat.GroupStatus{Leader: 1}
	} else if r.Method == http.MethodGet {
		report := Report{Self: Host{ID: 1}}
		err := json.Unmarshal([]byte(r.Header.Get(hostHeader)), &report.ID)
		if report.Supports = map[string]afloat.Level{"kv": b.supports}; err != nil {
			return nil, err
		}
		answer = report
	} else {
		var o order
		if err := json.NewDecoder(r.Body).Decode(&o); err != nil || o.Epoch != 7 {
			return nil, final(fmt.Errorf("an order names the claim %+v: %w", o.holder, err))
		}
		b.orders = append(b.orders, fmt.Sprint("add ", o.Add, " promote ", o.Promote, " remove ", o.Remove, " to ", o.To))
	}
	body, err := json.Marshal(answer)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, err
}

// Hosts 1 to 3 vote, host 1 leads, and host 4 is to take one's place. A capital letter is a member that is healthy. Only the admin port of host 3 is silent.
func TestAMoveTakesOnlyTheStepThatLeavesAHealthyMajority(t *testing.T) {
	for _, c := range []struct {
		grows    bool
		protocol uint16
		members  string
		leaver   afloat.HostID
		want     string
	}{
		{true, 1, "VVV", 3, "add [4] promote [] remove [] to 0"},
		{true, 1, "VVVl", 3, "waits"},
		{true, 1, "VVVL", 3, "done"},
		{true, 1, "VVVL", 0, "add [] promote [4] remove [] to 0"},
		{false, 1, "VVVL", 3, "add [] promote [4] remove [] to 0"},
		{false, 1, "VVVl", 3, "refused"},
		{false, 1, "VVvL", 3, "add [] promote [] remove [3] to 0"},
		{false, 1, "VVvl", 3, "refused"},
		{false, 1, "VvVL", 3, "add [] promote [4] remove [] to 0"},
		{false, 1, "VvVL", 2, "add [] promote [4] remove [] to 0"},
		{false, 2, "VVvL", 3, "add [] promote [4] remove [3] to 0"},
		{true, 2, "VVVl", 3, "waits"},
		{true, 2, "VVVL", 3, "done"},
		{true, 3, "VVV", 3, "refused"},
		{false, 1, "VVVV", 3, "add [] promote [] remove [3] to 0"},
		{false, 1, "VvVv", 3, "refused"},
		{false, 1, "VvVV", 1, "add [] promote [] remove [] to 3"},
		{false, 2, "VVVL", 3, "add [] promote [4] remove [3] to 0"},
		{false, 2, "VvVl", 3, "refused"},
	} {
		book := &orderBook{supports: levelTwo}
		d := &driver{Client: newClient(Cluster{}, nil, ClientOptions{}), holder: holder{Epoch: 7}}
		d.http.Transport = book
		d.known.Store(Cluster{Hosts: hostsIn(4, 3), Groups: 1, Replicas: 3}.draft().next())
		level := afloat.Level{Protocol: c.protocol, App: 1}
		st := afloat.GroupStatus{Kind: "kv", Leader: 1, Level: level, Pending: level}
		for i, letter := range c.members {
			role := map[bool]afloat.Role{true: roleVoter, false: roleLearner}[letter|' ' == 'v']
			st.Members = append(st.Members, afloat.MemberStatus{Host: afloat.HostID(i + 1), Role: role, Healthy: letter < 'a', Accepted: true})
		}
		step := func(ctx context.Context, p Placement, st afloat.GroupStatus) error {
			if c.grows {
				return d.grow(ctx, p, st, newHeadway())
			}
			return d.shrink(ctx, p, st, []afloat.HostID{3})
		}
		got := "refused"
		switch err := step(t.Context(), Placement{Group: 1, Hosts: except([]afloat.HostID{1, 2, 3, 4}, c.leaver)}, st); {
		case len(book.orders) > 0:
			got = strings.Join(book.orders, "; ")
		case err == nil:
			got = "done"
		case errors.Is(err, errAgain):
			got = "waits"
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestACommandThatTheDirectoryRefusesOrHasOutlivedChangesNothing(t *testing.T) {
	m := newRegistry()
	present := holder{Epoch: 1, Driver: "b"}
	ends := &Ends{From: Goal{"v1", "flat"}, To: Goal{"v2", "pebble"}}
	for _, cmd := range []command{
		{Op: opFound, Directory: Cluster{Hosts: hostsIn(4, 3), Groups: 1, Replicas: 3}.draft().next()},
		{Op: opTake, Claim: Claim{Driver: "b", Held: true}},
		{Op: opBeat, holder: present, Claim: Claim{Beat: 5, Held: true, Hosts: []afloat.HostID{1}}},
		{Op: opCommit, holder: present, Commit: &Commit{Goal: ends.To, Levels: map[string]afloat.Level{"kv": levelTwo}}},
	} {
		if err := m.apply(cmd); err != nil {
			t.Fatal(err)
		}
	}
	before, placed := snapshotOf(t, m), m.Directory.Groups[0]
	moved := Placement{Group: 1, Hosts: []afloat.HostID{4, 3, 2, 1}}
	for name, cmd := range map[string]command{
		"a second founding":         {Op: opFound, Directory: Cluster{Hosts: hostsIn(3, 3), Groups: 2}.draft().next()},
		"a recovery of no history":  {Op: opRecover},
		"a takeover before a beat":  {Op: opTake, holder: holder{Epoch: 1}, Claim: Claim{Driver: "c", Beat: 4}},
		"a takeover of an old one":  {Op: opTake, Claim: Claim{Driver: "c", Beat: 5}},
		"a late beat":               {Op: opBeat, holder: present, Claim: Claim{Beat: 4}},
		"an earlier epoch":          {Op: opPlace, holder: holder{Driver: "b"}, Placements: []Placement{moved}},
		"another driver":            {Op: opPlace, holder: holder{Epoch: 1, Driver: "a"}, Placements: []Placement{moved}},
		"a batch with a bad group":  {Op: opPlace, holder: present, Placements: []Placement{moved, {Group: 9, Hosts: placed.Hosts}}},
		"a batch with a bad host":   {Op: opPlace, holder: present, Placements: []Placement{moved, {Group: DirectoryGroup, Hosts: []afloat.HostID{9}}}},
		"founding with a bad group": {Op: opFounded, Groups: []afloat.GroupID{1, 9}},
		"retiring a holder":         {Op: opRetire, holder: present, Host: Host{ID: placed.Hosts[0]}},
		"a host without addresses":  {Op: opEnrol, Host: Host{ID: 9, Admin: "a:1"}},
		"a late rollout":            {Op: opRoll, holder: present, Rollout: ends, Version: m.Directory.Version - 1},
		"half a rollout":            {Op: opRoll, holder: present, Rollout: &Ends{To: ends.To}, Version: m.Directory.Version},
		"a late restart":            {Op: opRestart, holder: present, Restart: &RollingRestart{}, Version: m.Directory.Version - 1},
		"a lower commit":            {Op: opCommit, holder: present, Commit: &Commit{Goal: ends.From, Levels: map[string]afloat.Level{"kv": {Protocol: 2, App: 1}}}},
		"an empty commit":           {Op: opCommit, holder: present},
	} {
		if err := m.apply(cmd); snapshotOf(t, m) != before {
			t.Fatalf("%s gave %v, and left %s", name, err, snapshotOf(t, m))
		}
	}
}
