package fleet

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// A restart waits until all the other voters of a host's groups are fit. But a faulty release can leave replicas that only a restart will
// mend, and those would wait for each other for ever. So a replica that has been unfit for half the patience, on a host that answers, is
// called ailing, and is not waited for. What is left of the rule is that a group which serves keeps a majority, and a voter that is fit.
//
// Going back, that holds for every host. Otherwise it holds only for a host whose own replica ails in a group that was troubled when the run began, and, where the
// run changes releases, on another release than the goal's. So a release that breaks replicas still halts the rollout that brings it.

// replicaID names one host's replica of one group.
type replicaID struct {
	host  afloat.HostID
	group afloat.GroupID
}

// ailment is a replica's trouble, as every look since some time has shown it.
type ailment struct {
	since time.Time
	// A host that has restarted starts afresh. So does a replica without a leader whose log has grown: it had one between two looks.
	boot uint64
	last backend.Position
}

// ailments is what a run remembers of the replicas that are unfit.
type ailments struct {
	mu   sync.Mutex
	seen map[replicaID]ailment
	// found has those that the run sets out to mend, until they are seen to be fit. A trouble may
	// still be spreading when the run begins, so others of their groups are added, if mends allows it.
	found map[replicaID]bool
	mends func(*Directory, *Report) bool
}

// observe takes a look at some groups, all of whose hosts the survey has asked, and tells it which replicas are ailing.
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
			if a.seen[id] = is; now.Sub(is.since) >= long || r.Findings.Differences[p.Group] != "" { // a diverged replica does not mend by itself
				s.ailing[id] = s.goingBack || a.found[id]
			}
		}
	}
}

// undecided reports whether a replica that the run has found unfit is neither fit again nor known to be ailing.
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

// ailingFirst splits the waves so that the hosts with ailing replicas go before all others, which their groups may be unable to spare until then.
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

// mends reports whether a course may get past an ailing replica that it finds on a host.
func (c course) mends(dir *Directory, r *Report) bool {
	return c.action == actionBack || c.action == actionRestart || !r.runs(c.goalOf(dir, r.ID, r))
}

// unfitReplicas returns those of some groups that are unfit, and that a course may get past.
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

// presume is for a survey that only foretells a course. It takes every silence that going back would meet, and every
// trouble that a replica reports of itself, for one that lasts.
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

// stoppedOn returns the hosts that have a replica which has stopped. One that was removed, and only waits to be set aside, says nothing of a release.
func (s *survey) stoppedOn() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return s.reports[id].Replicas.Stopped == s.reports[id].Replicas.Removed
	})
}

// leaderOf returns the view of a group's leader, even if that replica has stopped serving, or nil.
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

// givenUp reports whether a replica is not waited for, since it is ailing or its host is taken for dead.
func (s *survey) givenUp(host afloat.HostID, group afloat.GroupID) bool {
	_, ailing := s.ailing[replicaID{host, group}]
	return ailing || slices.Contains(s.dead, host)
}

// excused reports whether a replica's trouble is no reason to halt a copy or a soak.
func (s *survey) excused(host afloat.HostID, group afloat.GroupID) bool {
	return s.ailing[replicaID{host, group}] || slices.Contains(s.dead, host)
}

// acknowledges reports whether a voter counts in quorums now, by the leader's word and by its own. A replica whose state machine has failed does.
func (s *survey) acknowledges(lead *Replica, host afloat.HostID) bool {
	r, own := s.reports[host], s.adrift(host, lead.Group)
	return r != nil && r.Restarting == "" && r.DiskError == "" && (own == nil || own.Standing == standingProven && own.Leader != 0) &&
		(!slices.Contains(lead.Unhealthy, host) || slices.Contains(lead.Acknowledging, host))
}

// spareAmongAiling judges a group that cannot spare a host by the full rule, which gave strict. It returns that too, unless all
// that the group lacks is given up.
func (s *survey) spareAmongAiling(host afloat.HostID, p Placement, strict error) error {
	if !s.goingBack && !s.ailing[replicaID{host, p.Group}] {
		return strict
	}
	lead := s.leaderOf(p.Group)
	if lead == nil {
		if s.hasNoLeader(p) && !slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return !s.givenUp(id, p.Group) }) {
			return nil // it does not serve, or does so without any of the hosts that answer
		}
		return strict
	}
	var lacking []afloat.HostID
	fit, serves := 0, false
	for _, id := range lead.Voters {
		r, own := s.reports[id], s.adrift(id, p.Group)
		sound, counts := s.unreliable(lead, id) == "", s.acknowledges(lead, id)
		// A replica that merely lags may be answering its clients, and so may one that only the driver cannot reach.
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
	case lead.isMajority(s.withRoom(lead.Voters)): // otherwise it takes no writes with that host either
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

// stillToRejoin returns the groups that a host has to catch up with after its restart. before is the last look ahead of that.
//
// A replica that ails as it did before is no fault of the release. Nor, going back, is one without a leader,
// if its group has none or the host works with another group: that is a broken link, or the loss of its peers.
func (s *survey) stillToRejoin(host afloat.HostID, groups []Placement, before *survey) []Placement {
	works := slices.ContainsFunc(groups, func(p Placement) bool { return !s.unfit(replicaID{host, p.Group}) })
	return slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool {
		own := s.adrift(host, p.Group)
		cutOff := s.goingBack && own != nil && own.Leader == 0 && own.Stopped == "" && (works || s.hasNoLeader(p))
		_, ailing := s.ailing[replicaID{host, p.Group}]
		return ailing && (cutOff || before.ailing[replicaID{host, p.Group}])
	})
}
