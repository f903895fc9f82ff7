package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// After a forced recovery the hosts that it gave up may return, and lead the old history until they hear of the new.
// A survey must neither take their leader for the group's, nor pass over it.

// outranks reports whether a leader's view is to be taken in place of another, which may be nil. Terms can be compared only within one history.
func (r *Replica) outranks(other *Replica) bool {
	switch {
	case other == nil, r.Incarnation.Replaces(other.Incarnation):
		return true
	case other.Incarnation.Replaces(r.Incarnation):
		return false
	}
	return r.Term > other.Term
}

// dropOutcasts judges by the survey's directory the reports that came before it: it leaves out retired hosts, and the leaders of what was given up.
func (s *survey) dropOutcasts() {
	for _, id := range s.dir.Retired {
		if r := s.reports[id]; r != nil && len(r.Led) > 0 {
			s.retired = append(s.retired, id)
		}
		delete(s.reports, id)
		delete(s.down, id)
	}
	clear(s.leads)
	clear(s.stoppedLeads)
	for _, id := range sortedKeys(s.reports) {
		s.add(s.reports[id])
	}
}

// splits returns a problem for each kind of sign that some group has two histories.
func (s *survey) splits() (problems []string) {
	seen := map[afloat.GroupID]afloat.Incarnation{}
	for group, lead := range s.leads {
		seen[group] = lead.Incarnation
	}
	groups, hosts := map[afloat.GroupID]bool{}, map[afloat.HostID]bool{}
	for _, id := range sortedKeys(s.reports) {
		report := s.reports[id]
		for _, r := range slices.Concat(report.Led, report.Adrift) { //nolint:gocritic // one copy each does no harm
			if r.Incarnation == 0 || (r.Leader == 0 && r.Last.Index <= 1) { // it holds nothing
				continue
			}
			// A stale replica may be the backup that the group is about to be recovered from.
			givenUp := s.dir.gaveUp(r.Group, r.Incarnation) && r.Standing != standingStale
			if seen[r.Group] == 0 && !givenUp {
				seen[r.Group] = r.Incarnation
			}
			if givenUp || seen[r.Group] != r.Incarnation {
				groups[r.Group], hosts[id] = true, true
			}
		}
		for group, others := range report.OtherHistory {
			groups[group] = true
			mark(hosts, others)
		}
	}
	if len(groups) > 0 {
		problems = append(problems, fmt.Sprintf("two histories of %s: look at %s. If a recovery gave those replicas up, add their hosts again with `afloat group add-replica`, "+
			"or retire them; otherwise stop the hosts that hold the wrong history, move their folders away, and start them again",
			listed("group", sortedKeys(groups)), listed("host", sortedKeys(hosts))))
	}
	for _, p := range s.dir.all() {
		if s.isUnrecorded(p.Group) && !groups[p.Group] {
			problems = append(problems, fmt.Sprintf("the last recovery of %s is not on record; run `afloat group recover` on it again, which loses nothing", groupName(p.Group)))
		}
	}
	if len(s.retired) > 0 {
		problems = append(problems, fmt.Sprintf("retired, but still leading groups: %s; stop them, since the fleet never sees what they acknowledge", listed("host", s.retired)))
	}
	return problems
}

// isUnrecorded reports whether a group is led by the survivor of a recovery that was cut off.
func (s *survey) isUnrecorded(group afloat.GroupID) bool {
	lead := s.leaderOf(group)
	return lead != nil && len(lead.Voters) == 1 && s.dir.lacksRecovery(group, lead.Incarnation)
}
