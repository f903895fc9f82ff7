package fleet

import (
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// healingWork is the automatic repair that is due. Its plan touches only the affected groups, so a group that an
// operator has left short of replicas stays that way.
type healingWork struct {
	// dead lists the hosts that have been unreachable for [Options.RepairAfter].
	dead []afloat.HostID
	// unfinished means that an earlier automatic repair was interrupted, and may have left moves half done.
	unfinished bool
	// wishing lists the empty hosts that have waited long enough for their share of replicas. owed lists those that got
	// only part of their share.
	wishing, owed []afloat.HostID
	// narrow means that some group has long been spread over fewer zones than it could be.
	narrow bool
}

// healingPlan has the replica moves that automatic repair can make now.
type healingPlan struct {
	moves   []Placement
	sharing []afloat.HostID // the hosts that are given a share
	blocked error           // why a dead host's replica cannot be replaced, or a group cannot be spread; or nil
}

// planHealing plans the moves for some work. It returns an error if too many hosts are down for any repair. secure
// means that the fleet uses certificates.
func (s *survey) planHealing(work healingWork, secure bool) (plan healingPlan, err error) {
	holders := cellsOf(s.dir.all())
	down := slices.DeleteFunc(sortedKeys(s.down), func(id afloat.HostID) bool { return holders[id] == 0 })
	if err := holdBack(down, len(holders)); err != nil {
		return plan, err
	}
	// A host of version 0.0.6 (4e5f285d) accepts no orders under another host's certificate.
	deaf := func(id afloat.HostID) bool { return secure && s.reports[id] != nil && !s.reports[id].Compares }
	takers := s.takers()
	takes := func(id afloat.HostID) bool {
		return takers(id) && !deaf(id) && !s.reports[id].Replicas.Draining && !s.reports[id].OnProbation
	}
	plan.sharing = slices.DeleteFunc(append(except(work.wishing, work.owed...), work.owed...), func(id afloat.HostID) bool {
		return !takes(id) || !s.dir.allowsShare(s.reports[id]) || !s.reports[id].WantsShare && !slices.Contains(work.owed, id)
	})
	groups, doubts := s.dir.all(), s.doubts()
	plan.blocked = s.replaceDead(groups, doubts, work.dead, takes, deaf)
	s.giveShares(groups, doubts, plan.sharing, deaf)
	if work.narrow {
		plan.blocked = s.widen(groups, doubts, func(id afloat.HostID) bool { // An empty host that asks for no share may be a spare.
			r := s.reports[id]
			return takes(id) && r.Accepted && (holders[id] != 0 || r.WantsShare && s.dir.allowsShare(r))
		}, deaf)
	}
	s.dir.evenLeadersOfChanged(groups)
	for i, placed := range s.dir.all() {
		if doubts[placed.Group] == "" && (!groups[i].equal(placed) || work.unfinished && s.misplaced(placed)) {
			plan.moves = append(plan.moves, groups[i])
		}
	}
	return plan, nil
}

// allowsShare reports whether an empty host's program may be given replicas unasked. Only a rollout brings the build
// that it tries out to more groups, although a host that joins on it is admitted once the canary has passed.
func (d *Directory) allowsShare(r *Report) bool { return !d.isLate(r) && !d.triesOut(r) }

// doubts returns the groups whose leader may have the wrong state or history. Each has a reason, as a format string
// with one %s for the groups. A move would copy that state, and delete a replica that may be right, and only an
// operator can tell which is which.
func (s *survey) doubts() map[afloat.GroupID]string {
	doubts := map[afloat.GroupID]string{}
	for group := range s.diverged() {
		doubts[group] = "the replicas' states differ in %s; see `afloat group checksum`, and then run `afloat repair`"
	}
	for _, p := range s.dir.all() {
		if s.isForked(p) {
			doubts[p.Group] = "two sets of voters run %s"
		}
	}
	return doubts
}

// replaceDead replaces the dead hosts in groups, in place. Its error explains the placements that it could not change.
func (s *survey) replaceDead(groups []Placement, doubts map[afloat.GroupID]string, dead []afloat.HostID, takes, deaf func(afloat.HostID) bool) error {
	dead = except(dead, sortedKeys(s.reports)...)
	heard := except(dead, s.lost()...)
	dead = except(dead, heard...)
	heirs, accept, left := s.successionAmong(takes, dead), map[afloat.HostID]bool{}, map[string][]afloat.GroupID{}
	for i, p := range groups {
		leave := func(why string) { left[why] = append(left[why], p.Group) }
		switch {
		case !slices.ContainsFunc(dead, p.Has):
		case s.leads[p.Group] == nil:
			leave("there is no leader in %s")
		case doubts[p.Group] != "":
			leave(doubts[p.Group])
		case slices.ContainsFunc(p.Hosts, deaf):
			leave("hosts of 4e5f285d obey only an operator, so run `afloat repair` for %s")
		default:
			next := heirs.replace(p)
			if unaccepted := s.toAcceptForMoves(next); len(unaccepted) > 0 {
				mark(accept, unaccepted)
			} else if groups[i] = next; slices.ContainsFunc(dead, next.Has) {
				leave("no host has the disk and memory for another replica of %s; start one with --join")
			}
		}
	}
	errs := []error{notAccepted(sortedKeys(accept))}
	if len(heard) > 0 {
		errs = append(errs, fmt.Errorf("leaders still hear from %s, so only its admin port is silent", listed("host", heard)))
	}
	for _, why := range sortedKeys(left) {
		errs = append(errs, fmt.Errorf(why, listed("group", left[why])))
	}
	return errors.Join(errs...)
}

// giveShares changes groups, in place, to give the hosts their share of replicas. It skips a group that is unhealthy,
// or for which the new host has no room.
func (s *survey) giveShares(groups []Placement, doubts map[afloat.GroupID]string, hosts []afloat.HostID, deaf func(afloat.HostID) bool) {
	room, learners := s.room(), s.applicationLearners()
	for _, next := range s.dir.shares(hosts) {
		p := groups[next.Group-1]
		newcomers := except(next.Hosts, p.Hosts...)
		unfit := func(id afloat.HostID) bool { return learners[replicaID{id, p.Group}] || !room.fits(id, p.Group) }
		if doubts[p.Group] != "" || s.whole([]Placement{p}) != nil || s.misplaced(p) || slices.ContainsFunc(p.Hosts, deaf) || slices.ContainsFunc(newcomers, unfit) {
			continue
		}
		groups[next.Group-1] = next
		for _, id := range newcomers {
			room.take(id, p.Group)
		}
	}
}

// shares returns the placements that change if each of hosts gets its share of the replicas of one copyset, as in
// [Client.AddHost].
func (d *Directory) shares(hosts []afloat.HostID) []Placement {
	groups := slices.Clone(d.Groups)
	for _, id := range hosts {
		if _, ok := d.Host(id); ok {
			newLayout(d.Hosts, groups).fill(groups, id, cellsOf(groups))
		}
	}
	return slices.DeleteFunc(groups, func(p Placement) bool { return p.equal(d.Groups[p.Group-1]) })
}
