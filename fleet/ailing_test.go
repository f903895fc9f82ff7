package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// voterState is what is true of a voter, and what is reported of it.
type voterState struct {
	name          string
	votes, serves bool
	silent        bool
	own           *Replica // if its host reports it as adrift; Leader is 1 if it knows the leader
}

var voterStates = []voterState{
	{name: "fit", votes: true, serves: true},
	{name: "slow", votes: true, serves: true},
	{name: "hidden", votes: true, serves: true, silent: true},
	{name: "dead", silent: true},
	{name: "behind"},
	{name: "stopped", votes: true, own: &Replica{Leader: 1, Standing: standingProven, Stopped: "a bug"}},
	{name: "failed", own: &Replica{Standing: standingProven, Stopped: "for good"}},
	{name: "cut off", own: &Replica{Standing: standingProven}},
	{name: "rebooted", own: &Replica{Leader: 1, Standing: standingUnproven}},
	{name: "stale", own: &Replica{Leader: 1, Standing: standingStale}},
}

// surveyOfVoters describes a group that host 1 leads, as a driver that goes back sees it once every trouble has lasted.
func surveyOfVoters(states []voterState) (*survey, Placement) {
	dir := Cluster{Hosts: hostsIn(len(states), len(states)), Groups: 1, Replicas: len(states)}.draft().next()
	s, p := newSurvey(dir), dir.Groups[0]
	lead := Replica{Group: 1, Leader: 1, Standing: standingProven, Voters: p.Hosts}
	for i, state := range states {
		if id := afloat.HostID(i + 1); state.name != "fit" && state.name != "hidden" {
			if lead.Unhealthy = append(lead.Unhealthy, id); state.votes {
				lead.Acknowledging = append(lead.Acknowledging, id)
			}
		}
	}
	for i, state := range states {
		r := &Report{Directory: 1, HostStatus: afloat.HostStatus{ID: afloat.HostID(i + 1)}}
		switch {
		case state.silent:
			s.down[r.ID] = ErrRefused
			continue
		case i == 0 && state.own == nil:
			r.Led = []Replica{lead}
		case i == 0:
			lead.Stopped = state.own.Stopped
			r.Adrift = []Replica{lead}
		case state.own != nil:
			r.Adrift = []Replica{*state.own}
			r.Adrift[0].Group = 1
		}
		s.add(r)
	}
	s.presume(course{action: actionBack})
	return s, p
}

func TestNoMixOfTroublesLetsARestartTakeTheMajorityOfAGroupThatServes(t *testing.T) {
	var each func(states []voterState, size int)
	each = func(states []voterState, size int) {
		if len(states) < size {
			for _, state := range voterStates {
				if len(states) > 0 || state.votes {
					each(append(states, state), size)
				}
			}
			return
		}
		votes := len(slices.DeleteFunc(slices.Clone(states), func(s voterState) bool { return !s.votes }))
		serves := votes > size/2 && slices.ContainsFunc(states, func(s voterState) bool { return s.serves })
		s, p := surveyOfVoters(states)
		for i, state := range states[:2] { // the followers are alike
			err := s.spare(afloat.HostID(i+1), []Placement{p})
			needed := state.votes && votes-1 <= size/2
			onlyFit := state.name == "fit" && !slices.ContainsFunc(slices.Delete(slices.Clone(states), i, i+1), func(s voterState) bool { return s.serves })
			if err == nil && !state.silent && serves && (needed || onlyFit) {
				t.Fatalf("host %d can be spared among %+v", i+1, states)
			}
			seen := !slices.ContainsFunc(states, func(s voterState) bool { return s.name == "hidden" })
			if err != nil && seen && state.name == "stopped" && (votes-1 > size/2 || votes > size/2 && !serves) {
				t.Fatalf("among %+v: %v", states, err)
			}
		}
	}
	each(nil, 3)
	each(nil, 5)
}

func TestAReplicaAilsOnlyIfTheSameTroubleHasLasted(t *testing.T) {
	const long = 15 * time.Second
	for name, between := range map[string]func(*Report){
		"":                       func(*Report) {},
		"it was fit":             func(r *Report) { r.Adrift = nil },
		"its host has restarted": func(r *Report) { r.Boot++ },
		"it has had a leader":    func(r *Report) { r.Adrift[0].Last = backend.Position{Index: 9, Term: 3} },
	} {
		a, start := ailments{seen: map[replicaID]ailment{}}, time.Now()
		look := func(after time.Duration, change func(*Report)) bool {
			s := soundFleet()
			s.goingBack, s.reports[3].Adrift = true, []Replica{{Group: 1, Standing: standingProven}}
			change(s.reports[3])
			a.observe(s, s.groups(), start.Add(after), long)
			return s.givenUp(3, 1)
		}
		if look(0, func(*Report) {}) || look(long/2, between) || look(long, func(*Report) {}) != (name == "") {
			t.Errorf("the replica is misjudged where, between two looks, %q", name)
		}
	}
}

func TestAFollowerOfAnUnseenLeaderIsFitOnlyOnceItHasWhatTheFurthestHad(t *testing.T) {
	p := Placement{Group: 1, Hosts: []afloat.HostID{1, 2, 3, 4, 5}}
	view := func(last, commit, applied uint64) *afloat.GroupStatus {
		g := &afloat.GroupStatus{Group: 1, Leader: 5, Term: 2, Standing: standingProven, Last: last, Commit: commit, Applied: applied}
		for _, id := range p.Hosts {
			g.Members = append(g.Members, afloat.MemberStatus{Host: id, Role: roleVoter})
		}
		return g
	}
	earlier := replicaViews{{1, 1}: view(10, 10, 10), {2, 1}: view(90, 80, 80), {3, 1}: view(80, 80, 80), {4, 1}: view(80, 80, 80)}
	later := replicaViews{{1, 1}: view(20, 20, 20), {2, 1}: view(99, 95, 95), {3, 1}: view(99, 95, 80)}
	lead := inferLead(p, earlier, later)
	if !slices.Equal(lead.Unhealthy, []afloat.HostID{1, 3, 4}) || !slices.Equal(lead.Acknowledging, []afloat.HostID{3}) {
		t.Errorf("the leader's view is taken to be %+v", lead)
	}
}
