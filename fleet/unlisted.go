package fleet

import (
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// An unlisted group is one that the directory does not list. An application may create such groups on a fleet's hosts,
// and a directory that was restored from a backup may have forgotten some. The fleet moves or recovers an unlisted
// group only when the operator names it. But it retires a host only after every unlisted group has shown that the host
// is not a member.

// unlistedGroups returns the groups that hosts hold and the fleet directory lacks, each with the hosts that report it.
func (s *survey) unlistedGroups() map[afloat.GroupID][]afloat.HostID {
	holders := map[afloat.GroupID][]afloat.HostID{}
	for _, host := range sortedKeys(s.reports) {
		r := s.reports[host]
		groups := slices.Clone(r.Unrouted) // according to the host's own copy of the directory
		for _, replica := range slices.Concat(r.Led, r.Adrift) {
			groups = append(groups, replica.Group)
		}
		for _, group := range groups {
			if s.dir.lacks(group) && !slices.Contains(holders[group], host) {
				holders[group] = append(holders[group], host)
			}
		}
	}
	return holders
}

// holdsUnlisted reports whether this host has a replica of a group that dir does not list. A store that no operator has
// confirmed may have replaced one that had such a replica, so it never withdraws an earlier announcement.
func (a *Agent) holdsUnlisted(dir *Directory, st *afloat.HostStatus) bool {
	if dir.Announced[a.self.ID].HoldsUnlisted && !st.Accepted {
		return true
	}
	if st.Replicas.Total == len(a.heldIn(dir)) && !dir.Announced[a.self.ID].HoldsUnlisted { // the usual case, which avoids listing every replica
		return false
	}
	groups, err := a.host.Groups(a.ctx)
	if err != nil { // the host is stopping
		return dir.Announced[a.self.ID].HoldsUnlisted
	}
	return slices.ContainsFunc(groups, func(g afloat.GroupStatus) bool { return dir.lacks(g.Group) })
}

// heldIn returns the groups that dir places on this host. It uses the cached list if dir is the host's current version.
func (a *Agent) heldIn(dir *Directory) []Placement {
	if e := a.edition.Load(); e.dir == dir {
		return e.held
	}
	return dir.HeldBy(a.self.ID)
}

// unlistedToAnnounce returns the groups outside the fleet directory that this host should tell its peers about: those
// that it holds or expects, and those that it has announced before and is not known to have left.
func (a *Agent) unlistedToAnnounce(dir *Directory, holdsAny bool) ([]afloat.GroupID, error) {
	var ids []afloat.GroupID
	if holdsAny {
		groups, err := a.host.Groups(a.ctx)
		if err != nil {
			return nil, err
		}
		for i := range groups {
			if groups[i].Commit > 1 { // skip unfinished bootstraps, since a failed one leaves no tombstone
				ids = append(ids, groups[i].Group)
			}
		}
	}
	ids = slices.DeleteFunc(a.expected.apply(ids, a.unlistedNotLeft(a.ctx, dir)), func(group afloat.GroupID) bool { return !dir.lacks(group) })
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// unlistedNotLeft returns the groups outside the fleet directory that this host has told its peers that it holds,
// except those that it has left according to its store or the group's leader.
func (a *Agent) unlistedNotLeft(ctx context.Context, dir *Directory) []afloat.GroupID {
	return slices.DeleteFunc(slices.Clone(dir.Announced[a.self.ID].Unlisted), func(group afloat.GroupID) bool {
		shown := a.shownLeft.Load()
		return !dir.lacks(group) || shown != nil && slices.Contains(*shown, group) || a.hasLeft(ctx, group)
	})
}

// unlistedMissing returns the groups outside the fleet directory that this host has announced and not left, but neither
// holds nor expects. Their replicas may have been lost.
func (a *Agent) unlistedMissing(ctx context.Context, dir *Directory) []afloat.GroupID {
	return slices.DeleteFunc(a.unlistedNotLeft(ctx, dir), func(group afloat.GroupID) bool {
		_, err := a.host.Group(group).Status(ctx)
		return err == nil || a.expected.has(group)
	})
}

func (a *Agent) hasLeft(ctx context.Context, group afloat.GroupID) bool {
	left, _ := a.host.HasLeft(ctx, group) // it fails only if the host is stopping
	return left
}

// unlistedMemberships returns the groups outside the fleet directory that this host should hold. A host that has lost
// its disk cannot know them, so it asks other hosts. The result has the groups in which they report it as a member, and
// those that it has announced and no host reports. It also records the groups that the host turns out to have left.
func (a *Agent) unlistedMemberships(ctx context.Context, dir *Directory) []afloat.GroupID {
	groups := slices.DeleteFunc(a.unlistedNotLeft(ctx, dir), a.expected.has)
	holders := slices.DeleteFunc(dir.hostIDs(), func(id afloat.HostID) bool { return !dir.Announced[id].HoldsUnlisted })
	if len(holders) == 0 {
		return groups
	}
	s := a.client.surveyOf(ctx, holders)
	names := func(view *Replica) bool { return view != nil && slices.Contains(view.members(), a.self.ID) }
	var left []afloat.GroupID
	for group, hosts := range s.unlistedGroups() {
		member := names(s.leads[group])
		if s.leads[group] == nil && slices.ContainsFunc(hosts, func(id afloat.HostID) bool { return names(s.adrift(id, group)) }) {
			member = !a.hasLeft(ctx, group) // a replica without a leader may have missed that this host has left
		}
		switch i := slices.Index(groups, group); {
		case member && i < 0:
			groups = append(groups, group)
		case !member && i >= 0 && s.leads[group] != nil:
			groups, left = slices.Delete(groups, i, i+1), append(left, group)
		}
	}
	if len(left) > 0 {
		a.shownLeft.Store(&left)
	}
	return groups
}

// doubtOfUnlisted explains why the host's store may lack groups outside the fleet directory that its previous store
// had, or returns "". It is possible that no other host knows of those groups.
func (a *Agent) doubtOfUnlisted(ctx context.Context, dir *Directory) string {
	if st, _ := a.host.Status(ctx); dir.Announced[a.self.ID].HoldsUnlisted && !st.Accepted {
		return "this host has held some of the application's own groups, and its store is not accepted, so it may lack them. " +
			"Mount its volume, or restore any group that is lost, and then run `afloat host accept`"
	}
	lost := a.unlistedMissing(ctx, dir)
	if len(lost) == 0 {
		return ""
	}
	return fmt.Sprintf("this host has held the application's own %s, and has no record of leaving. "+
		"Restore what is lost; or if it is gone on purpose, say so with `afloat group remove-replica --group %d --host %d`", listed("group", lost), lost[0], a.self.ID)
}

func (d *Directory) lacks(group afloat.GroupID) bool {
	return group > afloat.GroupID(len(d.Groups)+len(d.Pending)) && group != DirectoryGroup
}

// silentWithUnlisted returns the silent hosts that have announced that they hold groups which the fleet directory does
// not list.
func (s *survey) silentWithUnlisted() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.down), func(id afloat.HostID) bool { return !s.dir.Announced[id].HoldsUnlisted })
}

// checkUnseen refuses to retire a silent host that may share a group outside the fleet directory with other silent
// hosts, since no report would show that group. It relies on the hosts' announcements. Hosts in leaving do not count,
// since the operator has given them up together.
func (s *survey) checkUnseen(host afloat.HostID, leaving []afloat.HostID) error {
	unseen := s.silentWithUnlisted()
	if others := except(unseen, leaving...); len(others) > 0 && slices.Contains(unseen, host) {
		return fmt.Errorf("host %d is not retired, since it may share a group which the directory does not list with %s, and none of them answers. "+
			"Start one of them. If all are gone for good, name them together in `afloat repair --dead`", host, listed("host", others))
	}
	return nil
}

// unlistedWithLeaders returns the voters of each group that has a leader, and that the fleet directory does not list.
func (s *survey) unlistedWithLeaders() (groups []Placement) {
	for _, group := range sortedKeys(s.unlistedGroups()) {
		if lead := s.leaderOf(group); lead != nil {
			groups = append(groups, Placement{Group: group, Hosts: lead.Voters})
		}
	}
	return groups
}

func (r *Replica) members() []afloat.HostID { return slices.Concat(r.Voters, r.Learners) }

// mayCountOn reports whether a host may be a member of a leaderless group that the fleet directory does not list. It is
// not if it holds no replica of the group, and every member that any replica names has answered.
func (s *survey) mayCountOn(host afloat.HostID, group afloat.GroupID, holders []afloat.HostID) bool {
	return slices.ContainsFunc(holders, func(holder afloat.HostID) bool {
		view := s.adrift(holder, group)
		return holder == host || view == nil || len(except(view.members(), holders...)) > 0
	})
}

// unlistedOn returns the groups outside the fleet directory of which a host is, or may be, a member. leads has the
// status of their leaders.
func (s *survey) unlistedOn(host afloat.HostID, leads map[afloat.GroupID]*Replica) (groups []afloat.GroupID) {
	holders := s.unlistedGroups()
	for _, group := range sortedKeys(holders) {
		if lead := leads[group]; lead != nil && slices.Contains(lead.members(), host) || lead == nil && s.mayCountOn(host, group, holders[group]) {
			groups = append(groups, group)
		}
	}
	return groups
}

func unlistedError(host afloat.HostID, groups []afloat.GroupID) error {
	return fmt.Errorf("host %d is not retired, since it may be a member of %s, which the directory does not list. "+
		"See that each has a leader, move it with `afloat group add-replica` and `afloat group remove-replica`, and run this again", host, listed("group", groups))
}

// confirmUnlisted returns nil once every group outside the fleet directory has shown that none of hosts is a member. A
// leader's answer counts only if a quorum confirms it.
func (d *driver) confirmUnlisted(ctx context.Context, hosts []afloat.HostID) error {
	return d.insist(ctx, min(d.patience, confirmTime), func() error {
		s, err := d.surveyPatiently(ctx)
		if err != nil {
			return err
		}
		confirmed := d.confirmedLeads(ctx, s, sortedKeys(s.unlistedGroups()))
		for _, host := range hosts {
			groups := s.unlistedOn(host, confirmed)
			if slices.ContainsFunc(groups, func(group afloat.GroupID) bool { return confirmed[group] != nil }) {
				return final(unlistedError(host, groups))
			} else if len(groups) > 0 {
				return unlistedError(host, groups)
			}
			if err := s.checkUnseen(host, hosts); err != nil {
				return err
			}
		}
		return nil
	})
}

var errNoGroup = fmt.Errorf("%w: the fleet has no group", ErrRefused)

// giveUpUnlisted orders a host to withdraw its announcement of a group that no host reports. It returns the error
// unknown if there is no such announcement.
func (d *driver) giveUpUnlisted(ctx context.Context, group afloat.GroupID, host afloat.HostID, unknown error) error {
	s, err := d.surveyPatiently(ctx)
	switch {
	case err != nil:
		return err
	case !slices.Contains(s.dir.Announced[host].Unlisted, group):
		return unknown
	case s.unlistedGroups()[group] != nil:
		return fmt.Errorf("a host has just come back with group %d; run this again", group)
	}
	if unseen := s.silentWithUnlisted(); len(unseen) > 0 {
		return fmt.Errorf("%w: no answer from %s, where group %d may live on; start or retire them", ErrRefused, listed("host", unseen), group)
	}
	standIns := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Accepted || !s.dir.Announced[id].HoldsUnlisted })
	if len(standIns) > 0 {
		return fmt.Errorf("%w: group %d may live on the volumes of %s, whose stores are not accepted; mount those, or run `afloat host accept`", ErrRefused, group, listed("host", standIns))
	}
	return d.order(ctx, host, "group/forget", order{holder: d.holder, Group: group})
}

// forgetUnlisted returns once this host no longer announces a group that it has lost.
func (a *Agent) forgetUnlisted(ctx context.Context, o order) error {
	return retry(ctx, forever, func() error {
		if !slices.Contains(a.newest().Announced[a.self.ID].Unlisted, o.Group) {
			return nil
		}
		a.shownLeft.Store(&[]afloat.GroupID{o.Group})
		return fmt.Errorf("it still announces group %d", o.Group)
	})
}

// unlistedPlacement returns the voters of a group that the fleet directory lacks.
func (d *driver) unlistedPlacement(ctx context.Context, group afloat.GroupID) (p Placement, err error) {
	err = d.insist(ctx, d.patience, func() error {
		s, err := d.surveyPatiently(ctx)
		switch {
		case err != nil:
			return err
		case s.unlistedGroups()[group] == nil:
			return fmt.Errorf("%w %d", errNoGroup, group)
		case s.leads[group] == nil:
			return fmt.Errorf("group %d has no leader", group)
		}
		p = Placement{Group: group, Hosts: s.leads[group].Voters}
		return nil
	})
	return p, err
}

// moveUnlisted changes the members of a group that the fleet directory does not list. It works like [driver.moveBatch],
// but records no placement.
func (d *driver) moveUnlisted(ctx context.Context, from, to Placement) error {
	way := newHeadway()
	for _, step := range []func(context.Context, Placement, afloat.GroupStatus) error{
		d.prepareLearners,
		func(ctx context.Context, p Placement, st afloat.GroupStatus) error {
			if err := d.paused(); err != nil {
				return err
			}
			return d.grow(ctx, p, st, way)
		},
		func(ctx context.Context, p Placement, st afloat.GroupStatus) error { return d.shrink(ctx, p, st, nil) },
	} {
		if err := d.converge(ctx, to, slices.Concat(from.Hosts, to.Hosts), step); err != nil {
			return err
		}
	}
	d.forgetLearners([]Placement{to})
	return nil
}
