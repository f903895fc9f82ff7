package fleet

import (
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// The directory places group 1 on hosts 4 to 6. Old copies on hosts 1 to 3 lead it in a higher term.
func TestNoRepairOrRestartRestsOnALeaderThatOldCopiesHaveElected(t *testing.T) {
	t.Parallel()
	sound := Replica{Group: 1, Incarnation: 7, Term: 5, Standing: standingProven, Voters: []afloat.HostID{4, 5, 6}}
	for name, theirs := range map[string]Report{"beside a leader": {Led: []Replica{sound}}, "beside an election": {Adrift: []Replica{sound}}} {
		dir := Cluster{Hosts: hostsIn(6, 3), Groups: 1, Replicas: 3}.draft().next()
		dir.Groups[0].Hosts = sound.Voters
		s := newSurvey(dir)
		for id := range afloat.HostID(5) {
			r := map[afloat.HostID]Report{0: {Led: []Replica{{Group: 1, Incarnation: 7, Leader: 1, Term: 99, Voters: []afloat.HostID{1, 2, 3}}}}, 3: theirs}[id]
			r.ID, r.Accepted = id+1, true
			s.add(&r)
		}
		const words = "two sets of voters run group 1"
		if problems := s.splits(); !strings.Contains(strings.Join(problems, "\n"), words) {
			t.Errorf("%s, status says %q", name, problems)
		}
		if s.spare(5, dir.Groups) == nil {
			t.Errorf("%s, host 5 can be spared while host 6 is down", name)
		}
		plan := s.planRepair([]afloat.HostID{6}, nil)
		if !strings.Contains(plan.String(), words) || slices.ContainsFunc(plan.Placements, func(p Placement) bool { return p.Group == 1 }) {
			t.Errorf("%s, the plan is\n%s", name, plan)
		}
	}
}

func TestStatusNamesTwoSetsOfVotersThatShareOne(t *testing.T) {
	t.Parallel()
	type ids = []afloat.HostID
	for name, c := range map[string]struct {
		old, sound Replica
		adrift     bool
		forked     bool
	}{
		"two were replaced":          {old: Replica{Voters: ids{1, 2, 3}}, sound: Replica{Voters: ids{3, 4, 5}}, forked: true},
		"and the others elect":       {old: Replica{Voters: ids{1, 2, 3}}, sound: Replica{Voters: ids{3, 4, 5}}, adrift: true, forked: true},
		"the group has grown":        {old: Replica{Voters: ids{1, 2, 3}, Unhealthy: ids{3}}, sound: Replica{Voters: ids{1, 2, 3, 4, 5}, Unhealthy: ids{1, 2}}, forked: true},
		"a replaced leader wakes":    {old: Replica{Voters: ids{1, 2, 3}}, sound: Replica{Voters: ids{2, 3, 4}}},
		"and finds that it is alone": {old: Replica{Voters: ids{1, 2, 3}, Unhealthy: ids{2, 3}}, sound: Replica{Voters: ids{2, 3, 4}}},
	} {
		dir := Cluster{Hosts: hostsIn(5, 3), Groups: 1, Replicas: 3}.draft().next()
		dir.Groups[0].Hosts, c.old.Group, c.sound.Group, c.sound.Standing = c.sound.Voters, 1, 1, standingProven
		s, old, sound := newSurvey(dir), Report{Led: []Replica{c.old}}, Report{Led: []Replica{c.sound}}
		if old.ID, sound.ID = 1, 4; c.adrift {
			sound.Led, sound.Adrift = nil, sound.Led
		}
		s.add(&old)
		s.add(&sound)
		if problems := s.splits(); strings.Contains(strings.Join(problems, "\n"), "two sets of voters run group 1") != c.forked {
			t.Errorf("%s: status says %q", name, problems)
		}
	}
}
