package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// After a forced recovery, the hosts that it excluded may return, and lead the old history (incarnation) until they
// learn of the new one. Code that reads the hosts' reports must not mistake their leader for the group's, but must
// still report it.

// outranks reports whether the leader r should be preferred to other, which may be nil. A leader from after a later
// forced recovery (a newer incarnation) wins. Terms are compared only within one incarnation.
func (r *Replica) outranks(other *Replica) bool {
	switch {
	case other == nil, r.Incarnation.Replaces(other.Incarnation):
		return true
	case other.Incarnation.Replaces(r.Incarnation):
		return false
	}
	return r.Term > other.Term
}

// dropOutcasts checks the reports again once the fleet directory is known. It drops retired hosts, and leaders of group
// histories that a forced recovery has replaced.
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
	clear(s.twoLeaders)
	for _, id := range sortedKeys(s.reports) {
		s.add(s.reports[id])
	}
}

// givenUpReplicas returns the replicas, on hosts that answer, whose history of their group a forced recovery has
// replaced.
func (s *survey) givenUpReplicas() replicaSet {
	all := replicaSet{}
	for id, report := range s.reports {
		for i := range report.Adrift {
			if r := &report.Adrift[i]; s.dir.gaveUp(r.Group, r.Incarnation) {
				all[replicaID{id, r.Group}] = true
			}
		}
	}
	return all
}

// splits returns a problem for each kind of evidence that some group has two histories.
func (s *survey) splits() (problems []string) {
	problems = s.rivalries()
	seen := map[afloat.GroupID]afloat.Incarnation{}
	for group, lead := range s.leads {
		seen[group] = lead.Incarnation
	}
	groups, hosts := map[afloat.GroupID]bool{}, map[afloat.HostID]bool{}
	var cutOff []string
	for _, id := range sortedKeys(s.reports) {
		report := s.reports[id]
		for _, r := range slices.Concat(report.Led, report.Adrift) { //nolint:gocritic // one copy each does no harm
			if r.Incarnation == 0 || (r.Leader == 0 && r.Last.Index <= 1) { // it holds nothing
				continue
			}
			if s.dir.awaitsRecord(&r) {
				if r.Standing != standingStale || s.leads[r.Group] != nil { // a stale replica of a leaderless group is just a backup
					cutOff = append(cutOff, s.cutOffAdvice(id, r.Group))
				}
				continue
			}
			if s.isRemnant(&r) {
				continue
			}
			// A replica that is known to be out of date may be the backup that the group is about to be recovered from.
			givenUp := s.dir.gaveUp(r.Group, r.Incarnation) && r.Standing != standingStale
			if seen[r.Group] == 0 && !givenUp {
				seen[r.Group] = r.Incarnation
			}
			if givenUp || seen[r.Group] != r.Incarnation {
				groups[r.Group], hosts[id] = true, true
			}
		}
		for group, others := range report.OtherHistory {
			differs := func(host afloat.HostID) bool { return !s.isInOneHistory(host, group) }
			if !s.dir.awaitsRecord(s.adrift(id, group)) && (differs(id) || slices.ContainsFunc(others, differs)) {
				groups[group] = true
				mark(hosts, others)
			}
		}
	}
	if lead := s.leads[DirectoryGroup]; lead != nil && lead.Incarnation.Replaces(s.dir.Incarnation) && !s.dir.awaitsRecord(lead) {
		problems = append(problems, fmt.Sprintf("the recovery of the directory is unfinished; run `afloat group recover --group %d`", DirectoryGroup))
	}
	if len(groups) > 0 {
		problems = append(problems, fmt.Sprintf("two histories of %s: look at %s. If a recovery gave those replicas up, add their hosts again with `afloat group add-replica`, "+
			"or retire them; otherwise stop the hosts that hold the wrong history, move their folders away, and start them again",
			listed("group", sortedKeys(groups)), listed("host", sortedKeys(hosts))))
	}
	if err := s.checkNotForked(); err != nil {
		problems = append(problems, err.Error())
	}
	problems = append(problems, cutOff...)
	if len(s.retired) > 0 {
		problems = append(problems, fmt.Sprintf("retired, but still leading groups: %s; stop them, since the fleet never sees what they acknowledge", listed("host", s.retired)))
	}
	return problems
}

// isRemnant reports whether r, which may be nil, is a harmless leftover: an out-of-date, leaderless replica of a
// history that a forced recovery has replaced, in a group that has a leader. A restored backup is such a replica until
// a repair rebuilds it from a peer.
func (s *survey) isRemnant(r *Replica) bool {
	return r != nil && r.Standing == standingStale && r.Leader == 0 && s.dir.gaveUp(r.Group, r.Incarnation) && s.leads[r.Group] != nil
}

// isInOneHistory reports whether a host's current report shows no history (incarnation) of a group other than the
// leader's. The check is needed because hosts keep reporting an encounter with another incarnation for a while.
func (s *survey) isInOneHistory(host afloat.HostID, group afloat.GroupID) bool {
	lead, own := s.leads[group], s.adrift(host, group)
	switch {
	case lead == nil || s.reports[host] == nil:
		return false
	case own != nil:
		return own.Incarnation == lead.Incarnation || s.isRemnant(own)
	}
	return slices.Contains(lead.Voters, host) && !slices.Contains(lead.Unhealthy, host)
}

// remnantNotices names the hosts that keep out-of-date replicas of a history that a forced recovery has replaced (see
// isRemnant).
func (s *survey) remnantNotices() []string {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return !slices.ContainsFunc(s.reports[id].Adrift, func(r Replica) bool { return s.isRemnant(&r) })
	})
	if len(hosts) == 0 {
		return nil
	}
	return []string{"stale replicas that a recovery has given up remain on " + listed("host", hosts) + "; `afloat repair` or `afloat group add-replica` refills them"}
}

// awaitsRecord reports whether r, which may be nil, is the survivor of a forced recovery that the fleet directory has
// neither recorded nor replaced.
func (d *Directory) awaitsRecord(r *Replica) bool {
	return r != nil && len(r.Voters) == 1 && d.lacksRecovery(r.Group, r.Incarnation)
}

// cutOffAdvice says how to finish or abandon a forced recovery that was interrupted before it was recorded.
func (s *survey) cutOffAdvice(survivor afloat.HostID, group afloat.GroupID) string {
	if lead := s.leads[group]; lead != nil && lead.Leader != survivor {
		return fmt.Sprintf("%s has gone on without a recovery on host %d that is not on record; that host sets its replica aside once the leader turns to it, "+
			"so if it is no member, add it with `afloat group add-replica`", groupName(group), survivor)
	}
	return fmt.Sprintf("the last recovery of %s is not on record, and waits on host %d; if a majority of its hosts can be started, it goes on without that recovery. "+
		"Otherwise run `afloat group recover` on it again, which says what may be lost", groupName(group), survivor)
}

// isUnrecorded reports whether a group is led by the survivor of a forced recovery that was interrupted before it was
// recorded.
func (s *survey) isUnrecorded(group afloat.GroupID) bool {
	return s.dir.awaitsRecord(s.leaderOf(group))
}
