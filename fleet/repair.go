package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A repair is an ordinary membership change, which each group's own quorum commits. So it loses nothing, even if it
// wrongly treats a host as lost. Groups without a quorum need [Client.Recover].

// PlanRepair says how every group would get its full number of replicas again, and changes nothing. It moves the
// replicas of all hosts that neither answer nor are heard by their leaders. dead are hosts that are gone for good,
// and are also to be retired.
func (c *Client) PlanRepair(ctx context.Context, dead []afloat.HostID) (Relocation, error) {
	outset := c.datedOutset(ctx, nil, 0)
	s, err := c.surveySettled(ctx)
	if err != nil {
		return Relocation{}, err
	}
	if err := s.declaredDead(Recovery{}, dead); err != nil {
		return Relocation{}, err
	}
	dead = except(dead, s.dir.Retired...)
	if heard := except(dead, s.lost()...); len(heard) > 0 {
		return Relocation{}, fmt.Errorf("%w: leaders still hear from %s, so only its admin port is silent; mend that, or use `afloat host remove`",
			ErrRefused, listed("host", heard))
	}
	plan := s.planRepair(s.lost(), dead)
	plan.whole, plan.outset, plan.Blockers = true, outset, append(c.rivals(ctx), plan.Blockers...)
	if err := s.checkNoneLeftBehind(); err != nil {
		plan.Blockers = append(plan.Blockers, err.Error())
	}
	return plan, nil
}

// Repair carries out a plan, but leaves alone the hosts that have returned since it was made. It touches only the
// groups and hosts in the plan. It keeps the application's learners, except on a host that it retires, and retires no
// host while any group that still has a replica lacks a leader.
//
// If some groups cannot be repaired, it repairs the others, and then returns an error that says why. It also fails if a
// host that was declared dead could not be retired, or if another host with replicas was lost meanwhile or cannot read
// the committed feature levels.
func (c *Client) Repair(ctx context.Context, plan Relocation, onEvent func(Event)) error {
	err := c.driveSince(ctx, plan.outset, "repair", Goal{}, onEvent, func(ctx context.Context, d *driver) error {
		s, err := d.surveySettled(ctx)
		if err != nil {
			return err
		}
		returned := except(plan.Lost, s.lost()...)
		dead := slices.Concat(plan.Dead, plan.DeadInUse)
		now := s.planRepairWithin(&plan, except(plan.Lost, returned...), except(dead, returned...))
		d.planned, d.leaving = &plan, now.Dead
		if kept := except(dead, slices.Concat(now.Dead, s.dir.Retired)...); len(kept) > 0 {
			now.Blockers = append(now.Blockers, fmt.Sprintf("declared dead, but not retired: %s; a host that answers again takes `afloat host remove`, "+
				"and any other must first have a place for its replicas", listed("host", kept)))
		}
		if len(now.Dead) == 0 {
			return errors.Join(d.move(ctx, now.over(s.dir)), now.Blocked())
		}
		if err = d.moveToRetire(ctx, now.over(s.dir), now.Dead); err == nil {
			err = d.retire(ctx, now.Dead...)
		}
		return errors.Join(err, now.Blocked())
	})
	if err != nil || !plan.whole {
		return err
	}
	s, err := c.surveyAll(ctx)
	if err != nil {
		return err
	}
	if since := slices.DeleteFunc(s.lost(), func(id afloat.HostID) bool { return len(s.dir.HeldBy(id)) == 0 }); len(since) > 0 {
		return fmt.Errorf("the plan was carried out, but replicas are on %s, which went down meanwhile; run this again", listed("host", since))
	}
	return s.checkNoneLeftBehind()
}

// checkNoneLeftBehind returns an error if replicas are placed on a host that cannot read the feature levels that the
// fleet has committed to. Such a host answers, so no repair moves them.
func (s *survey) checkNoneLeftBehind() error {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return s.dir.Commit.admits(s.reports[id].Supports) || len(s.dir.HeldBy(id)) == 0
	})
	if len(hosts) == 0 {
		return nil
	}
	return fmt.Errorf("replicas cannot serve on a release that the commit left behind: %s; upgrade it as `afloat status` says, or stop it and repair again", listed("host", hosts))
}

// surveySettled surveys the fleet, and retries briefly so that the groups of a host that has just died can notice that
// and elect new leaders. The time allows for a second survey even if the first had to wait for a silent machine.
func (c *Client) surveySettled(ctx context.Context) (s *survey, err error) {
	unsettled := retry(ctx, callTimeout+c.reportTimeout()/2, func() error {
		if s, err = c.surveyCurrent(ctx); err == nil && (len(s.leaderless()) > 0 || len(s.lost()) < len(s.down)) {
			return errAgain
		}
		return nil
	})
	if ctx.Err() != nil {
		return nil, cmp.Or(unsettled, err, context.Cause(ctx))
	}
	return s, err
}

// lost returns the hosts that do not answer, and that no leader considers healthy. A silent admin port alone does not
// prove that a host is down.
func (s *survey) lost() []afloat.HostID {
	heard := map[afloat.HostID]bool{}
	for _, lead := range s.leads {
		mark(heard, except(lead.Voters, lead.Unhealthy...))
	}
	return slices.DeleteFunc(s.dir.hostIDs(), func(id afloat.HostID) bool { return s.reports[id] != nil || heard[id] })
}

// fit reports whether a host can take more replicas.
func (s *survey) fit(id afloat.HostID) bool {
	r := s.reports[id]
	return r != nil && !r.Storage.DiskFull && s.dir.refuseNewReplica(r) == nil
}

func (s *survey) planRepair(lost, dead []afloat.HostID) Relocation {
	return s.planRepairWithin(nil, lost, dead)
}

// planRepairWithin plans a repair. Unless shown is nil, the repair changes only the groups and hosts that the earlier
// plan shown covers.
func (s *survey) planRepairWithin(shown *Relocation, lost, dead []afloat.HostID) Relocation {
	takes := s.takers()
	heirs, groups := s.successionAmong(func(id afloat.HostID) bool { return takes(id) && shown.gives(id) }, lost), s.dir.all()
	var afresh Relocation // an unrestricted plan, which explains why a group outside shown lacks replicas
	if shown != nil {
		afresh = s.planRepair(lost, dead)
	}
	var leaderless, short, unplanned []afloat.GroupID
	held, accept := map[afloat.HostID]bool{}, map[afloat.HostID]bool{}
	for i, p := range groups {
		covered := shown.covers(p)
		if s.leads[p.Group] != nil && covered && !s.isForked(p) {
			groups[i] = heirs.topUp(heirs.replace(p))
		}
		unaccepted := s.toAcceptForMoves(groups[i])
		switch lacking := len(groups[i].without(lost...).Hosts) < p.wanted(); {
		case s.isForked(p): // s.relocation adds a blocker for it
		case len(unaccepted) > 0:
			groups[i] = p
			mark(accept, unaccepted)
		case s.leads[p.Group] == nil:
			leaderless = append(leaderless, p.Group)
		case lacking && !covered && afresh.covers(p):
			unplanned = append(unplanned, p.Group)
		case lacking && !covered && len(afresh.Accept) > 0:
			mark(accept, afresh.Accept)
		case lacking:
			short = append(short, p.Group)
		}
		mark(held, groups[i].Hosts)
	}
	s.dir.evenLeadersOfChanged(groups)
	var blockers []string
	for _, id := range dead {
		if unlisted := s.unlistedOn(id, s.leads); len(unlisted) > 0 {
			held[id], blockers = true, append(blockers, unlistedError(id, unlisted).Error())
		} else if err := s.checkUnseen(id, dead); err != nil {
			held[id], blockers = true, append(blockers, err.Error())
		}
	}
	r := s.relocation(groups, except(dead, sortedKeys(held)...))
	r.Blockers = append(r.Blockers, blockers...)
	r.Lost = slices.DeleteFunc(slices.Clone(lost), func(id afloat.HostID) bool { return len(s.dir.HeldBy(id)) == 0 && !slices.Contains(dead, id) })
	r.Dead, r.Accept = except(dead, sortedKeys(held)...), sortedKeys(accept)
	r.DeadInUse = except(dead, r.Dead...)
	if len(unplanned) > 0 {
		r.Blockers = append(r.Blockers, unplannedChange(unplanned))
	}
	if len(short) > 0 {
		r.Blockers = append(r.Blockers, fmt.Sprintf("no running host is left that has room for a replica of %s, on its disk and in its memory; start one with --join, and repair again",
			listed("group", short)))
	}
	if len(leaderless) > 0 {
		r.Blockers = append(r.Blockers, fmt.Sprintf("nothing can be repaired in %s without a leader; `afloat status` says how to get one",
			listed("group", leaderless)))
	}
	return r
}

// underReplicated reports whether a group has fewer voters up than it should. A voter with an empty or old disk does
// not count if its release is too old to receive the group's state.
func (s *survey) underReplicated(p Placement) bool {
	voters := p.Hosts
	if lead := s.leads[p.Group]; lead != nil {
		voters = lead.Voters
	}
	up := 0
	for _, id := range voters {
		r, view := s.reports[id], s.adrift(id, p.Group)
		if r != nil && (view == nil || view.Standing != standingStale || s.dir.Commit.admits(r.Supports)) {
			up++
		}
	}
	return up < p.wanted()
}
