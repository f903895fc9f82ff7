package fleet

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// A host is restarted only while all other voters of its groups are healthy. But a faulty release can break replicas in
// a way that only a restart repairs, and those would wait for each other forever. So a replica that has been unhealthy
// for half of [ClientOptions.Patience], on a host that answers, is called ailing, and is not waited for. A group that
// serves must still keep a majority, and one healthy voter.
//
// In a rollback, this relaxed rule applies to every host. Otherwise it applies only to a host whose own replica is
// ailing, in a group that was already unhealthy when the run began. If the run changes releases, the host must also not
// be on the goal's release yet. So a release that breaks replicas still halts its own rollout.

// replicaID names one host's replica of one group.
type replicaID struct {
	host  afloat.HostID
	group afloat.GroupID
}

// ailment records since when a replica has been unhealthy in every poll of the hosts.
type ailment struct {
	since time.Time
	// The time starts over if the host restarts (boot), or if a leaderless replica's log grows (last), which shows that
	// it had a leader between two surveys.
	boot uint64
	last backend.Position
}

// ailments is the controller's record of which replicas are unhealthy, and since when.
type ailments struct {
	mu   sync.Mutex
	seen map[replicaID]ailment
	// found has the unhealthy replicas that the controller intends to repair by restarting their hosts, until they are
	// seen healthy. A fault may still be spreading when the controller begins, so other replicas of the same groups are
	// added later, if mends allows it.
	found map[replicaID]bool
	mends func(*Directory, *Report) bool
}

// observe updates the record from the hosts' reports in s, which must cover all hosts of the groups. It sets s.ailing
// to the replicas that have been unhealthy for at least long.
func (a *ailments) observe(s *survey, groups []Placement, now time.Time, long time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.ailing = map[replicaID]bool{}
	for _, p := range groups {
		troubled := slices.ContainsFunc(p.Hosts, func(host afloat.HostID) bool { return a.found[replicaID{host, p.Group}] })
		for _, host := range p.Hosts {
			id, r := replicaID{host, p.Group}, s.reports[host]
			if !s.unfit(id) {
				if delete(a.seen, id); r != nil && s.leaderOf(p.Group) != nil {
					delete(a.found, id)
				}
				continue
			}
			if troubled && a.mends(s.dir, r) {
				a.found[id] = true
			}
			is := ailment{since: a.seen[id].since, boot: r.Boot}
			if own := s.adrift(host, p.Group); own != nil && own.Stopped == "" {
				is.last = own.Last
			}
			if is.since.IsZero() || is != a.seen[id] {
				is.since = now
			}
			if a.seen[id] = is; now.Sub(is.since) >= long || r.Findings.Differences[p.Group] != "" { // a diverged replica never recovers by itself
				s.ailing[id] = s.goingBack || a.found[id]
			}
		}
	}
}

// undecided reports whether the controller is still waiting to see if some initially unhealthy replica recovers. The
// wait ends when the replica is healthy, or has been unhealthy for so long that it is in s.ailing.
func (a *ailments) undecided(s *survey) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id := range a.found {
		if !s.ailing[id] && s.reports[id.host] != nil {
			return true
		}
	}
	return false
}

// ailingFirst splits the waves so that hosts with long-unhealthy (ailing) replicas go first. Until those replicas are
// repaired, their groups may be unable to do without any other host.
func (s *survey) ailingFirst(waves [][]afloat.HostID) [][]afloat.HostID {
	ailing := map[afloat.HostID]bool{}
	for id, mendable := range s.ailing {
		ailing[id.host] = ailing[id.host] || mendable
	}
	var first, rest [][]afloat.HostID
	for _, wave := range waves {
		sound := slices.DeleteFunc(slices.Clone(wave), func(id afloat.HostID) bool { return ailing[id] })
		first, rest = append(first, except(wave, sound...)), append(rest, sound)
	}
	return slices.DeleteFunc(append(first, rest...), func(wave []afloat.HostID) bool { return len(wave) == 0 })
}

// mends reports whether the controller may repair a long-unhealthy replica on this host by restarting the host. That is
// so in a rollback, in a rolling restart, and while the host does not run the release that is being rolled out yet.
func (c course) mends(dir *Directory, r *Report) bool {
	return c.action == actionBack || c.action == actionRestart || !r.runs(c.goalOf(dir, r.ID, r))
}

// unfitReplicas returns the unhealthy replicas of groups that the operation c (a rollout, rollback or rolling restart)
// may repair by a restart.
func (s *survey) unfitReplicas(c course, groups []Placement) map[replicaID]bool {
	unfit := map[replicaID]bool{}
	for _, p := range groups {
		for _, host := range p.Hosts {
			if id := (replicaID{host, p.Group}); s.unfit(id) && c.mends(s.dir, s.reports[host]) {
				unfit[id] = true
			}
		}
	}
	return unfit
}

// presume adjusts the hosts' reports for a dry run of the operation c. It assumes that every problem which a replica
// reports about itself will persist, and in a rollback also that every silent host is dead.
func (s *survey) presume(c course) {
	if s.goingBack = c.action == actionBack; s.goingBack {
		s.dead = sortedKeys(s.down)
	}
	s.ailing = s.unfitReplicas(c, s.guarded())
	for id := range s.ailing {
		if !s.goingBack && s.adrift(id.host, id.group) == nil {
			delete(s.ailing, id)
		}
	}
}

// stoppedOn returns the hosts that have a stopped replica. A replica that was removed from its group, and only waits to
// be quarantined, does not count, since it says nothing about a release.
func (s *survey) stoppedOn() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return s.reports[id].Replicas.Stopped == s.reports[id].Replicas.Removed
	})
}

// leaderOf returns the report of a group's leader, even if that replica has stopped serving. It returns nil if there is
// none.
func (s *survey) leaderOf(group afloat.GroupID) *Replica {
	lead := s.leads[group]
	if lead != nil {
		return lead
	}
	for _, r := range s.stoppedLeads[group] {
		if r.outranks(lead) {
			lead = r
		}
	}
	return lead
}

// unfit reports whether a host answers, and its group cannot rely on its replica.
func (s *survey) unfit(id replicaID) bool {
	if s.reports[id.host] == nil {
		return false
	}
	if lead := s.leaderOf(id.group); lead != nil {
		return slices.Contains(lead.Voters, id.host) && s.unreliable(lead, id.host) != ""
	}
	return s.adrift(id.host, id.group) != nil
}

// givenUp reports whether the controller no longer waits for a replica, because it has long been unhealthy or its host
// counts as dead.
func (s *survey) givenUp(host afloat.HostID, group afloat.GroupID) bool {
	_, ailing := s.ailing[replicaID{host, group}]
	return ailing || slices.Contains(s.dead, host)
}

// excused reports whether a replica's bad health should not halt a backend migration or the observation period after a
// wave. That is so if the controller expects to repair the replica, or its host counts as dead.
func (s *survey) excused(host afloat.HostID, group afloat.GroupID) bool {
	return s.ailing[replicaID{host, group}] || slices.Contains(s.dead, host)
}

// acknowledges reports whether a voter currently counts toward quorums, according to both the leader's report and its
// own. A replica whose state machine has failed still counts.
func (s *survey) acknowledges(lead *Replica, host afloat.HostID) bool {
	r, own := s.reports[host], s.adrift(host, lead.Group)
	return r != nil && r.Restarting == "" && r.DiskError == "" && (own == nil || own.Standing == standingProven && own.Leader != 0) &&
		(!slices.Contains(lead.Unhealthy, host) || slices.Contains(lead.Acknowledging, host))
}

// spareAmongAiling decides whether a host may be stopped although the normal rule, that all other voters are healthy,
// has refused with the error strict. It returns an error, usually strict, unless the group's only problems are
// long-unhealthy replicas and dead hosts. The top of this file has the whole rule.
func (s *survey) spareAmongAiling(host afloat.HostID, p Placement, strict error) error {
	if !s.goingBack && !s.ailing[replicaID{host, p.Group}] {
		return strict
	}
	lead := s.leaderOf(p.Group)
	if lead == nil {
		if s.hasNoLeader(p) && !slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return !s.givenUp(id, p.Group) }) {
			return nil // the group does not serve, or serves without any of the hosts that answer
		}
		return strict
	}
	var lacking []afloat.HostID
	fit, serves := 0, false
	for _, id := range lead.Voters {
		r, own := s.reports[id], s.adrift(id, p.Group)
		sound, counts := s.unreliable(lead, id) == "", s.acknowledges(lead, id)
		// A replica that merely lags may still be answering clients, and so may a replica that only the controller
		// cannot reach.
		serves = serves || !slices.Contains(lead.Unhealthy, id) || counts && (own == nil || own.Stopped == "")
		switch {
		case id == host:
		case !sound && !s.givenUp(id, p.Group), r != nil && r.Restarting != "", counts && (r.Busy || r.Replicas.Draining):
			return strict
		case sound:
			fit++
		case !counts:
			lacking = append(lacking, id)
		}
	}
	switch left := except(lead.Voters, append(lacking, host)...); {
	case !serves && s.leads[p.Group] == nil && s.givenUp(host, p.Group):
		return nil // its leader has stopped, and so has every replica that follows it
	case len(lacking) == 0 && len(left) <= len(lead.Voters)/2:
		return strict
	case len(left) <= len(lead.Voters)/2 && !isFinal(strict):
		return fmt.Errorf("%w, and %w", strict, errLastMajority)
	case len(left) <= len(lead.Voters)/2, fit == 0 && !s.givenUp(host, p.Group):
		return strict
	case s.keepsTrusted(host, p.Group, lead.Voters) != nil && !s.givenUp(host, p.Group):
		return strict
	case lead.isMajority(s.withRoom(lead.Voters)): // otherwise the group cannot take writes even with this host
		return s.commitsWithout(host, lead, left)
	}
	return nil
}

// hasNoLeader reports whether every host of a group that answers says that it knows no leader.
func (s *survey) hasNoLeader(p Placement) bool {
	return !slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool {
		own := s.adrift(id, p.Group)
		return s.reports[id] != nil && (own == nil || own.Leader != 0)
	})
}

// stillToRejoin returns the groups that a host must catch up with after its restart. before is the hosts' last reports
// before the restart.
//
// A replica that was already long unhealthy then is left out, since that is not the release's fault. In a rollback, a
// long-unhealthy replica without a leader is left out too, if its group has no leader or the host is healthy in another
// group. The cause is then a broken link or the loss of its peers.
func (s *survey) stillToRejoin(host afloat.HostID, groups []Placement, before *survey) []Placement {
	works := slices.ContainsFunc(groups, func(p Placement) bool { return !s.unfit(replicaID{host, p.Group}) })
	return slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool {
		own := s.adrift(host, p.Group)
		cutOff := s.goingBack && own != nil && own.Leader == 0 && own.Stopped == "" && (works || s.hasNoLeader(p))
		_, ailing := s.ailing[replicaID{host, p.Group}]
		return ailing && (cutOff || before.ailing[replicaID{host, p.Group}])
	})
}
