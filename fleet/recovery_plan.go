package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// PlanRecovery is the dry run of [Client.Recover]. dead are the hosts that the operator knows to be gone for good. A
// silent admin port does not prove that, so PlanRecovery refuses unless each of the group's hosts, learners included,
// either answers or is in dead. It also refuses if any of them hears a leader, or if the group could resume without a
// recovery. It sees only one moment, so the survivor checks both again, for a whole election timeout, before it
// changes anything.
//
// After an interrupted recovery it makes the same checks. It ranks the earlier survivor only by the log from which
// that was rebuilt.
func (c *Client) PlanRecovery(ctx context.Context, group afloat.GroupID, dead []afloat.HostID) (Recovery, error) {
	var outset *Claim
	if group != DirectoryGroup {
		outset = c.datedOutset(ctx, nil, 0)
	}
	r, err := c.planRecoveryNow(ctx, group, dead)
	if err == nil && r.survey.leads[DirectoryGroup] != nil {
		r.outset = outset
	}
	return r, err
}

func (c *Client) planRecoveryNow(ctx context.Context, group afloat.GroupID, dead []afloat.HostID) (Recovery, error) {
	s, err := c.surveyPatiently(ctx)
	if err != nil {
		return Recovery{}, err
	}
	p, isListed := s.dir.placement(group)
	holders := s.holders(p)
	if !isListed { // only its survivor's log says who its members are
		p, holders = Placement{Group: group}, s.unlistedGroups()[group]
	}
	switch {
	case s.dir.Version == 0 && group != DirectoryGroup: // the draft only says where to look for the directory
		return Recovery{}, fmt.Errorf("%w: no host that answers has the directory; recover that first, as group %d", ErrRefused, DirectoryGroup)
	case !isListed && len(holders) == 0:
		return Recovery{}, fmt.Errorf("%w: the fleet has no group %d", ErrRefused, group)
	}
	views, err := c.survivorsAndMembers(ctx, s, group, holders)
	if err != nil {
		return Recovery{}, err
	}
	knowers := slices.Concat(s.dir.Own.Hosts, sortedKeys(views))
	if s.leads[DirectoryGroup] == nil { // ask every host, since the directory's hosts may have missed a record
		knowers = sortedKeys(s.reports)
	}
	s.dir = c.gatherRecord(ctx, s.dir, except(knowers, sortedKeys(s.down)...))
	ranked, err := s.rank(p, views)
	if err != nil {
		return Recovery{}, err
	}
	r := Recovery{Group: group, survey: s, views: views}
	best := firstOf(ranked, func(c *candidate) bool { return maySurvive(c.status) })
	if best != nil {
		r.keep(best)
		r.longer = slices.DeleteFunc(slices.Clone(ranked), func(c *candidate) bool { return !c.goesBeyond(best) })
	} else if group == DirectoryGroup && len(ranked) == 0 && s.dir.Version > 0 {
		r.keepCopy()
	}
	r.sortHosts(p, best)
	return r, cmp.Or(r.needless(s, views), r.checkNoRivals(ranked), s.declaredDead(r, dead), r.checkUnheard(best), r.checkNewest(ranked, best), r.checkNoMajority(ranked, best), s.checkClock(r.Survivor))
}

func (r *Recovery) keep(c *candidate) {
	r.Survivor, r.Standing, r.Rebuilt = c.host, c.status.Standing, r.survey.dir.isCutOff(c.host, c.status)
	r.OnProbation, r.Differed = c.status.OnProbation, len(r.survey.diverged()[r.Group]) > 0
	r.Last, r.Commit = cmp.Or(c.status.Files.Index, c.status.Last), max(c.status.Files.Index, c.status.Commit)
	if r.Rebuilt && !c.offRecord {
		r.Last = presumedOrigin(c.status).Last.Index
	} else if c.offRecord && (r.Rebuilt || c.origin.From != 0) {
		r.Last = c.origin.Last.Index
	}
	r.Commit = min(r.Commit, r.Last)
	r.Undoes = r.survey.dir.gaveUp(r.Group, c.history())
}

// keepCopy chooses the host on which the fleet directory's group is recreated from the newest cached copy. It prefers a
// host with a store that an operator has confirmed, and then one of the directory's own hosts. A host on an empty
// folder cannot be used, since it joins its cluster only once the directory has a quorum.
func (r *Recovery) keepCopy() {
	s := r.survey
	hosts := slices.DeleteFunc(slices.Concat(s.dir.Own.Hosts, s.dir.hostIDs()), func(id afloat.HostID) bool {
		return s.reports[id] == nil || s.reports[id].Cluster == 0
	})
	if len(hosts) > 0 {
		r.FromCopy, r.Survivor = true, hosts[max(0, slices.IndexFunc(hosts, s.accepted))]
	}
}

// sortHosts divides the hosts that hold a replica, or may hold one, into Others, Lost and LeftOut, and fills in Accept.
// best is the survivor, or nil. After an interrupted move, the survivor's log has other members than the fleet
// directory places, and the fencing lock's state may record a learner that the log lacks.
func (r *Recovery) sortHosts(p Placement, best *candidate) {
	s, origin := r.survey, Origin{}
	if best != nil {
		origin = best.origin
	}
	if s.dir.Version == 0 && len(origin.Voters) > 0 && (best.offRecord || !r.Rebuilt) { // the draft knows of no move since the bootstrap
		p.Hosts = slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return !slices.Contains(origin.Voters, id) })
	}
	wanted := p.wanted()
	for _, id := range except(origin.Voters, s.dir.Retired...) {
		p = p.with(id)
	}
	members := p
	for _, id := range origin.Learners {
		members = members.with(id)
	}
	answering := sortedKeys(s.reports)
	r.Others = except(p.Hosts, append(except(p.Hosts, answering...), r.Survivor)...)
	joining := s.claim().joining().byHost()
	for _, id := range sortedKeys(joining) {
		if !slices.Contains(joining[id], r.Group) || p.Has(id) || id == r.Survivor {
			continue
		}
		members = members.with(id)
		if _, holds := r.views[id]; holds && len(r.Others)+1 < wanted { // the application's learners get no vote
			r.Others = append(r.Others, id)
		}
	}
	for _, id := range except(sortedKeys(r.views), append(slices.Clone(r.Others), r.Survivor)...) {
		if st := r.views[id]; best != nil && len(r.Others)+1 < wanted && awaitsRefill(id, &st, best.history()) {
			r.Others = append(r.Others, id)
		}
	}
	r.Lost = except(members.Hosts, slices.Concat(answering, s.dir.Retired)...)
	r.lostReadOnly = slices.DeleteFunc(slices.Clone(r.Lost), func(id afloat.HostID) bool { return !s.dir.isReadOnly(id, r.Group) })
	r.LeftOut = except(sortedKeys(r.views), append(slices.Clone(r.Others), r.Survivor)...)
	r.Accept = s.toAccept(append(slices.Clone(r.Others), r.Survivor), []afloat.HostID{r.Survivor})
	if r.Survivor != 0 && !r.Rebuilt && !s.accepted(r.Survivor) {
		r.Accept = append(r.Accept, r.Survivor)
	}
}

// awaitsRefill reports whether a host holds a voter's restored backup from before the forced recovery that began
// history, because that recovery was interrupted before it sent the host the new state. A learner counts only in the
// fleet directory's group, where it was about to become a voter. In another group it may be the application's.
func awaitsRefill(id afloat.HostID, st *afloat.GroupStatus, history afloat.Incarnation) bool {
	return st.Standing == standingStale && (st.Group == DirectoryGroup || history.Replaces(st.Incarnation) && slices.Contains(briefly(st).Voters, id))
}

// checkUnheard refuses if the replica that an interrupted forced recovery has already rebuilt has recently heard from
// hosts of another history that have sent no report. It replaces the survivor's own check for a leader, since a rebuilt
// survivor has no peers to ask.
func (r *Recovery) checkUnheard(best *candidate) error {
	if best == nil || !best.offRecord {
		return nil
	}
	if heard := except(best.status.OtherHistory, sortedKeys(r.survey.reports)...); len(heard) > 0 {
		return fmt.Errorf("%w: host %d has lately heard from %s in %s, which may be serving there; mend the route to their admin ports, or stop them",
			ErrRefused, best.host, listed("host", heard), groupName(r.Group))
	}
	return nil
}

// checkNewest refuses unless there is a replica to recover from, and no replica that answers may have a newer log.
func (r *Recovery) checkNewest(ranked []*candidate, best *candidate) error {
	dir, name := r.survey.dir, groupName(r.Group)
	for _, rebuilt := range ranked {
		other := firstOf(ranked, func(other *candidate) bool { return rebuilt.mayLack(dir, other) })
		if other != nil && other.origin.Last.Term < rebuilt.origin.Last.Term {
			return fmt.Errorf("%w: host %d has rebuilt %s after entry %d, when it had seen term %d, in a recovery that is not on record. Host %d has a longer log, up to entry %d, of the earlier term %d. "+
				"Either may have acknowledged writes that the other lacks: host %[2]d if it had followed a later leader, as is usual, and otherwise host %[6]d. "+
				"Start more of the group's hosts if you can. If not, stop the one that you give up, and name it with --dead",
				ErrRefused, rebuilt.host, name, rebuilt.origin.Last.Index, rebuilt.origin.Last.Term, other.host, other.origin.Last.Index, other.origin.Last.Term)
		} else if other != nil {
			return fmt.Errorf("%w: host %d has rebuilt %s after entry %d, in a recovery that is not on record, and host %d may have later writes, up to entry %d. "+
				"To keep those, stop host %[2]d, and restart any host whose replica has stopped; if the group then finds no leader, run this again, and name host %[2]d with --dead. "+
				"If you would give them up, stop host %[5]d instead",
				ErrRefused, rebuilt.host, name, rebuilt.origin.Last.Index, other.host, other.origin.Last.Index)
		}
	}
	if r.FromCopy {
		return nil
	} else if len(ranked) == 0 {
		return fmt.Errorf("%w: no replica of %s is left; restore one of its hosts from a backup first", ErrRefused, name)
	}
	switch newest := ranked[0]; {
	case best != nil && dir.compareLogs(newest, best) <= 0:
	case newest.status.Recovery == status.GivenUp:
		return fmt.Errorf("%w: host %d has the newest log of %s, but an earlier recovery gave that replica up, and its build cannot recover from such a one. "+
			"Restart it on this build, or see \"When a group has no quorum\" in docs/operating/recovery.md. If you would give up its writes, stop the host and name it with --dead",
			ErrRefused, newest.host, name)
	default:
		return fmt.Errorf("%w: host %d has the newest log of %s, but its replica has stopped (%s). Restart that host. "+
			"If the replica stops again, and you would give up its writes, stop the host and name it with --dead",
			ErrRefused, newest.host, name, newest.status.Stopped)
	}
	return nil
}

// checkNoMajority refuses if the history that would be replaced can still elect a leader. An already rebuilt survivor
// has left that history, so the voters are then taken from the next best replica.
func (r *Recovery) checkNoMajority(ranked []*candidate, best *candidate) error {
	judge := firstOf(ranked, func(c *candidate) bool { return c.usable() && !c.offRecord })
	if judge == nil || judge == best && r.Rebuilt || best.origin.From.Replaces(judge.status.Incarnation) && judge != best {
		return nil
	}
	view, seats := briefly(judge.status), seatsOf(judge.status)
	sound := slices.DeleteFunc(slices.Clone(view.Voters), func(id afloat.HostID) bool {
		st, ok := r.views[id]
		return !ok || st.Stopped != "" || st.Standing == standingStale || st.Incarnation != view.Incarnation || st.Seat != seats[id]
	})
	if view.isMajority(sound) {
		return fmt.Errorf("%w: a majority of %s is up, so nothing need be lost; mend the network, or vouch for its hosts", ErrRefused, groupName(r.Group))
	}
	return nil
}

// holders returns the hosts that answer, and that the fleet directory places a group on or that report a replica of it.
func (s *survey) holders(p Placement) []afloat.HostID {
	lead := s.leads[p.Group]
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return !p.Has(id) && s.adrift(id, p.Group) == nil && (lead == nil || lead.Leader != id)
	})
}

// isCutOff reports whether a host's replica was kept by an unfinished forced recovery that no later recovery has
// replaced.
func (d *Directory) isCutOff(id afloat.HostID, st *afloat.GroupStatus) bool {
	p, _ := d.placement(st.Group)
	unfinished := len(except(p.Hosts, id)) > 0 || d.lacksRecovery(st.Group, st.Incarnation) || st.Group == DirectoryGroup && st.Incarnation != d.Incarnation
	return leadsAlone(id, st) && unfinished && !d.gaveUp(st.Group, st.Incarnation)
}

// leadsAlone reports whether a host's replica is its group's only member, and leads it or is about to, as just after it was rebuilt.
func leadsAlone(id afloat.HostID, st *afloat.GroupStatus) bool {
	return len(st.Members) == 1 && (st.Leader == id || st.Members[0].Host == id && st.Standing == standingProven && isUsable(st))
}

// survivors returns the status of each replica that hosts hold of a group. Every host must answer, since a silent one
// might have the longest log.
func (c *Client) survivors(ctx context.Context, group afloat.GroupID, hosts []afloat.HostID) (map[afloat.HostID]afloat.GroupStatus, error) {
	views := map[afloat.HostID]afloat.GroupStatus{}
	for _, id := range hosts {
		all, err := c.Groups(ctx, id)
		if err != nil {
			return nil, fmt.Errorf("%w; run this again", err)
		}
		if i := slices.IndexFunc(all, func(st afloat.GroupStatus) bool { return st.Group == group }); i >= 0 {
			views[id] = all[i]
		}
	}
	return views, nil
}

// survivorsAndMembers is like survivors, but also asks the members that those replicas name. That finds a learner which
// still believes in a dead leader, and so appears in no report.
func (c *Client) survivorsAndMembers(ctx context.Context, s *survey, group afloat.GroupID, hosts []afloat.HostID) (map[afloat.HostID]afloat.GroupStatus, error) {
	views, err := c.survivors(ctx, group, hosts)
	if err != nil {
		return nil, err
	}
	named := map[afloat.HostID]bool{}
	for _, st := range views { //nolint:gocritic // one copy each does no harm
		for _, m := range st.Members {
			if s.reports[m.Host] != nil {
				named[m.Host] = true
			}
		}
	}
	more, err := c.survivors(ctx, group, except(sortedKeys(named), hosts...))
	maps.Copy(views, more)
	return views, err
}

// needless refuses to recover a group that has a leader, even one that the operator cannot reach, or that is about to
// have one.
func (r *Recovery) needless(s *survey, views map[afloat.HostID]afloat.GroupStatus) error {
	other := func(leader afloat.HostID) bool { return leader != 0 && (!r.Rebuilt || leader != r.Survivor) }
	if lead := s.leads[r.Group]; lead != nil && other(lead.Leader) {
		if p, _ := s.dir.placement(r.Group); len(lead.Voters) < p.wanted() {
			return fmt.Errorf("%w: %s has a leader, host %d, so it needs no recovery. But it has only %d of its %d voters, as when a recovery was cut off; run `afloat repair`",
				ErrRefused, groupName(r.Group), lead.Leader, len(lead.Voters), p.wanted())
		}
		return fmt.Errorf("%w: %s has a leader, host %d, so it needs no recovery", ErrRefused, groupName(r.Group), lead.Leader)
	}
	for _, id := range sortedKeys(views) {
		if st := views[id]; st.Recovery == status.Rebuilding { // to choose another meanwhile would give the group two histories
			return fmt.Errorf("%w: host %d is still rebuilding %s for an earlier run; run this again once it has done so. If it never does, see its log, and restart it",
				ErrRefused, id, groupName(r.Group))
		}
		if st := views[id]; st.Stopped == "" && other(st.Leader) {
			return fmt.Errorf("%w: host %d hears a leader of %s, host %d, so it needs no recovery; "+
				"if that does not answer you, mend the route to its admin port", ErrRefused, id, groupName(r.Group), st.Leader)
		}
	}
	return nil
}

// declaredDead checks that dead includes every host that the recovery excludes, and no host that answers.
func (s *survey) declaredDead(r Recovery, dead []afloat.HostID) error {
	for _, id := range dead {
		if _, err := s.dir.member(id); err != nil && !errors.Is(err, ErrRetired) && !slices.Contains(r.Lost, id) {
			return err
		}
		if s.reports[id] != nil {
			return fmt.Errorf("%w: host %d answers, so it is not dead; leave it out of --dead", ErrRefused, id)
		}
	}
	unnamed := except(r.Lost, dead...)
	if _, isListed := s.dir.placement(r.Group); r.Undoes && !isListed && len(unnamed) == 0 {
		if silent := except(sortedKeys(s.down), dead...); len(silent) > 0 {
			return fmt.Errorf("%w: no answer from %s, where an earlier recovery of %s may have gone on. Start them if you can. If you know that they are gone for good, name them with --dead",
				ErrRefused, listed("host", silent), groupName(r.Group))
		}
	}
	if unasked := except(unnamed, sortedKeys(s.down)...); len(unasked) > 0 {
		return fmt.Errorf("%w: %s. It is a member of %s; if you know that it is gone for good, name it with --dead", ErrRefused, unlisted(unasked[0]), groupName(r.Group))
	}
	if len(unnamed) > 0 && !slices.ContainsFunc(unnamed, func(id afloat.HostID) bool { return !slices.Contains(s.dir.ReadOnly[id], r.Group) }) {
		return fmt.Errorf("%w: no answer from %s of %s. A read-only replica may have writes that the others lack, so start it if you can. "+
			"To go on without those, name its host with --dead; that retires no host, and it may be given the replica again", ErrRefused, listed("host", unnamed), groupName(r.Group))
	}
	if len(unnamed) > 0 {
		return fmt.Errorf("%w: no answer from %s of %s. Start them if you can. If you know that they are gone for good, name them with --dead",
			ErrRefused, listed("host", unnamed), groupName(r.Group))
	}
	return nil
}

// isUsable reports whether a replica is running, or is stopped only until its recovery is recorded.
func isUsable(st *afloat.GroupStatus) bool {
	return st.Stopped == "" || st.Recovery == status.Unrecorded
}

// maySurvive reports whether a group can be recovered from a replica.
func maySurvive(st *afloat.GroupStatus) bool { return isUsable(st) || st.Recovery == status.GivenUp }
