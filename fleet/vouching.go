package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

func (a *Agent) vouch(ctx context.Context, o order) error {
	if len(o.Groups) > 0 {
		return a.host.VouchFor(ctx, o.Groups...)
	}
	return a.host.Vouch(ctx)
}

// To vouch for a host is to declare that its disk is current. Doing so wrongly can lose writes, so status advises it
// only if it knows of no evidence against it, and of no safer way.

// lacksOnlyProof returns a group's voters whose disks might be old (unproven), if the group lacks a quorum now, but
// would have one if their disks were known to be current. Such a group may still have a leader, which is kept in office
// by a voter that answers but writes nothing to its disk.
func (s *survey) lacksOnlyProof(p Placement) []afloat.HostID {
	lead := s.leads[p.Group]
	view := cmp.Or(lead, s.anyView(p))
	if view == nil {
		return nil
	}
	if view.Leader == 0 {
		view = s.latestView(p, view) // a candidate with other voters would be refused
	}
	var proven, unproven []afloat.HostID
	for _, id := range view.Voters {
		switch standing := s.standing(p, id); {
		case lead != nil && !slices.Contains(lead.Unhealthy, id), lead == nil && standing == standingProven:
			proven = append(proven, id)
		case standing == standingUnproven:
			unproven = append(unproven, id)
		}
	}
	present, voters := slices.Concat(proven, unproven), len(view.Voters)
	waits := slices.ContainsFunc(unproven, func(id afloat.HostID) bool { return s.reports[id].AwaitsAnswers })
	if hasQuorum := view.isMajority(proven) || len(present) == voters && voters > 2 && !waits; hasQuorum || !view.isMajority(present) {
		return nil
	}
	return unproven
}

// wantsVouching returns the hosts whose disks an operator should declare current (vouch for), so that a group regains
// its quorum. It returns nil if there is reason to think that one of those disks was restored.
func (s *survey) wantsVouching(p Placement) []afloat.HostID {
	if unproven := s.lacksOnlyProof(p); !slices.ContainsFunc(unproven, s.isSuspect) {
		return unproven
	}
	return nil
}

// isSuspect reports whether a host's disk is not known to be current in a group in which another disk is known to be an
// old copy. Disks are often restored together, and only some of them are detected. Declaring a disk current (vouching)
// applies to all of a host's groups, so it is not advised for such a host.
func (s *survey) isSuspect(host afloat.HostID) bool {
	isOld := func(id afloat.HostID) bool { return s.reports[id] != nil && s.reports[id].OldDisk }
	return slices.ContainsFunc(s.reports[host].Adrift, func(r Replica) bool {
		p, _ := s.dir.placement(r.Group)
		return r.Standing == standingUnproven && (slices.ContainsFunc(r.Voters, isOld) || slices.ContainsFunc(p.Hosts, isOld))
	})
}

// suspicions returns one problem that names the groups for which status does not advise declaring the disks current,
// because one of them may have been restored, or nil.
func (s *survey) suspicions() []string {
	var groups []afloat.GroupID
	for _, p := range s.dir.all() {
		if slices.ContainsFunc(s.lacksOnlyProof(p), s.isSuspect) {
			groups = append(groups, p.Group)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("no quorum: %s; do not vouch, since the disk of %s is an old copy, and others may have been restored with it. "+
		"Start the hosts on their newest disks, and bring back those that are down. If those are gone for good, see `afloat group recover --dry-run`",
		listed("group", groups), listed("host", s.oldDisks()))}
}

// toAcceptInstead returns the hosts whose new stores an operator should confirm with `afloat host accept`. That is
// safer than vouching, which declares a disk current although it may be an old copy. It is enough only if each group
// with such a disk has all of its voters, and waits only for answers from those hosts. Otherwise the result is
// empty.
func (s *survey) toAcceptInstead() []afloat.HostID {
	if len(s.down) > 1 {
		return nil
	}
	fresh := except(s.unaccepted(sortedKeys(s.reports)), s.oldDisks()...)
	for _, p := range s.dir.all() {
		isMissing := func(id afloat.HostID) bool { return s.standing(p, id) == standingStale || slices.Contains(fresh, id) }
		if len(s.wantsVouching(p)) > 0 && (len(p.Hosts) < 3 || slices.ContainsFunc(p.Hosts, isMissing)) {
			return nil
		}
	}
	return fresh
}

// vouchingAdvice gives the single command that restores the quorum of every group, including the fleet directory, that
// lacks it only because some disks are not known to be current.
func (s *survey) vouchingAdvice(sum GroupSummary) string {
	if fresh := s.toAcceptInstead(); len(fresh) > 0 {
		return "let the new stores answer, which needs no vouching: " + acceptAdvice(fresh)
	}
	hosts := sum.VouchFor
	return fmt.Sprintf("if the disks of %s were not restored from a backup since they last ran, and no copy of them has run, run `afloat host vouch --host %s%s`",
		listed("host", hosts), commaList(hosts), s.vouchingScope(sum))
}

// vouchingScope returns the --group flag that limits `afloat host vouch` to the groups that it would revive. It returns
// "" if the hosts' disks are in doubt in no other group.
func (s *survey) vouchingScope(sum GroupSummary) string {
	groups := slices.Clone(sum.NeedVouching)
	if len(s.wantsVouching(s.dir.Own)) > 0 {
		groups = append(groups, DirectoryGroup)
	}
	slices.Sort(groups)
	isOutside := func(r Replica) bool {
		_, covered := slices.BinarySearch(groups, r.Group)
		_, isListed := s.dir.placement(r.Group)
		return r.Standing == standingUnproven && isListed && !covered
	}
	narrows := false
	for _, id := range sum.VouchFor {
		if s.reports[id].Answers.Asked == 0 { // Its build may not know the flag.
			return ""
		}
		narrows = narrows || slices.ContainsFunc(s.reports[id].Adrift, isOutside)
	}
	if !narrows {
		return ""
	}
	return " --group " + commaList(groups)
}

// keepersNotices says how well other hosts have confirmed the disks that status advises declaring current. Those other
// hosts, the keepers, remember how far each store had come.
func (s *survey) keepersNotices(sum GroupSummary) []string {
	if len(sum.VouchFor) == 0 {
		return nil
	}
	fewest := slices.MinFunc(sum.VouchFor, func(a, b afloat.HostID) int {
		return cmp.Compare(s.reports[a].Answers.KeepersAnswered, s.reports[b].Answers.KeepersAnswered)
	})
	a := s.reports[fewest].Answers
	if a.KeepersAnswered == 0 {
		return []string{fmt.Sprintf("no keeper is known to have confirmed the disk of host %d, so a vouching would rest on your word alone", fewest)}
	}
	return []string{fmt.Sprintf("no keeper that has answered knows of a later disk of %s; host %d has heard the fewest, %d of its %d. "+
		"So those disks are no copies from more than a few seconds before their hosts stopped, unless those keepers were restored too, or were cut off",
		listed("host", sum.VouchFor), fewest, a.KeepersAnswered, a.Keepers)}
}

// vouchingCaveat explains why status advises declaring a host's disk current although its replicas are out of date in
// some groups. Each group replaces a member's store independently, and some groups have not done so.
func (s *survey) vouchingCaveat(sum GroupSummary) string {
	old := map[afloat.HostID]bool{}
	for _, id := range sum.NeedVouching {
		p, _ := s.dir.placement(id)
		for _, host := range sum.VouchFor {
			if p.Has(host) && s.standing(p, host) == standingStale {
				old[host] = true
			}
		}
	}
	if len(old) == 0 {
		return ""
	}
	return fmt.Sprintf(". Only some of those groups need %s; in the others those replicas are stale or replaced, and stay so when you vouch",
		listed("host", sortedKeys(old)))
}
