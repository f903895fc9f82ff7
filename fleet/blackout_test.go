package fleet

import (
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

// cellsWithout returns a survey of 80 hosts at the level of fences, of which some are down. Groups 1 and 2 are in the first two cells.
func cellsWithout(down ...afloat.HostID) *survey {
	dir := Cluster{Hosts: hostsIn(80, 5), Groups: 2}.draft().next()
	dir.Groups[0].Hosts, dir.Groups[1].Hosts = []afloat.HostID{1, 2, 3, 4, 5}, []afloat.HostID{6, 7, 8, 9, 10}
	dir.Own.Hosts = dir.Groups[0].Hosts
	s := newSurvey(dir)
	for _, id := range except(dir.hostIDs(), down...) {
		s.reports[id] = &Report{HostStatus: afloat.HostStatus{ID: id, Accepted: true}}
	}
	for _, p := range dir.all() {
		s.leads[p.Group] = &Replica{Group: p.Group, Voters: p.Hosts, Level: afloat.Level{Protocol: protocolOfFences}}
	}
	return s
}

func TestStatusWarnsOfEachStateInWhichABlackoutWouldNeedAnOperator(t *testing.T) {
	type hosts = []afloat.HostID
	anchor := func(s *survey) {
		for _, id := range (hosts{6, 7, 8}) {
			s.reports[id].Anchored = true
		}
	}
	for name, test := range map[string]struct {
		down   hosts
		change func(*survey)
		want   string
	}{
		"four other hosts are down": {down: hosts{20, 30, 40, 50}},
		"five are":                  {down: hosts{20, 30, 40, 50, 60}, want: "groups 1, 2, directory would wait for a vouching, since hosts 20, 30, 40, 50, 60 would not answer"},
		"one of those five is only not accepted": {
			down: hosts{20, 30, 40, 50}, change: func(s *survey) { s.reports[60].Accepted = false }, want: "accept their stores",
		},
		"a voter is":                {down: hosts{10}, want: "group 2 would wait for a vouching, since a voter is down"},
		"and most have anchors":     {down: hosts{10}, change: anchor},
		"one is down below level 3": {down: hosts{20}, change: func(s *survey) { s.leads[2].Level.Protocol = 2 }},
		"two are":                   {down: hosts{20, 30}, change: func(s *survey) { s.leads[2].Level.Protocol = 2 }, want: "group 2 would wait for a vouching, since hosts 20, 30 would not answer; start or retire those, or reach protocol level 3"},
		"a group has two voters":    {change: func(s *survey) { s.leads[2].Voters = hosts{6, 7} }, want: "group 2 would wait for a vouching, which takes three voters"},
		"a learner is down":         {down: hosts{20, 30}, change: func(s *survey) { s.leads[2].Learners = hosts{20} }, want: "group 2 would wait for a vouching, since a learner"},
		"it is on standby":          {down: hosts{20, 30}, change: func(s *survey) { s.leads[2].Learners, s.leads[2].Standbys = hosts{20}, hosts{20} }},
		"two such learners are":     {down: hosts{20, 30}, change: func(s *survey) { s.leads[2].Learners, s.leads[2].Standbys = hosts{20, 30}, hosts{20, 30} }, want: "group 2 would wait"},
	} {
		s := cellsWithout(test.down...)
		if test.change != nil {
			test.change(s)
		}
		if said := s.blackoutNotices(); len(said) != min(len(test.want), 1) || !strings.Contains(strings.Join(said, ""), test.want) {
			t.Errorf("if %s, status says %q", name, said)
		}
	}
}

// Host 10 has not returned. Hosts 6 and 7 also hold group 1, whose other voters have not returned either.
func TestAfterABlackoutStatusVouchesOnlyForTheGroupsThatThisWouldRevive(t *testing.T) {
	s := cellsWithout(10, 20, 30, 40)
	s.dir.Groups[0].Hosts = []afloat.HostID{6, 7, 20, 30, 40}
	for _, p := range s.dir.Groups {
		delete(s.leads, p.Group)
		for _, id := range except(p.Hosts, 10, 20, 30, 40) {
			r := s.reports[id]
			r.Answers = afloat.Answers{Asked: 79, Answered: 75, Keepers: 16, KeepersAnswered: 16 - int(id)%7/6}
			r.Adrift = append(r.Adrift, Replica{Group: p.Group, Standing: standingUnproven, Voters: p.Hosts})
		}
	}
	sum := s.summary()
	if advice := s.vouchingAdvice(sum); !strings.Contains(advice, "`afloat host vouch --host 6,7,8,9 --group 2`") {
		t.Errorf("status says: %s", advice)
	}
	if said := s.keepersNotices(sum); !slices.ContainsFunc(said, func(text string) bool { return strings.Contains(text, "host 6 has heard the fewest, 15 of its 16") }) {
		t.Errorf("status says: %q", said)
	}
}
