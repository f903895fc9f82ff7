package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat"
)

// Polling the hosts cannot prove that a group's members match the fleet directory. A poll may have missed the leader,
// and a leader that it found may be deposed, or show a membership change that is never committed. So a quorum of the
// group has to confirm the members.

// confirmTime is how long to wait for a leader of a group that has no data to copy. It allows for several elections, or
// for two polls of the fleet that wait for a silent host.
const confirmTime = 10 * time.Second

// confirmMembers returns the groups whose committed members differ from their placements. The error names the groups
// for which no leader could confirm the members. It starts with the leaders in s, and surveys again while some are
// missing.
func (d *driver) confirmMembers(ctx context.Context, s *survey, groups []Placement) (misplaced []Placement, err error) {
	var unplanned []afloat.GroupID
	err = d.insist(ctx, min(d.patience, confirmTime), func() (err error) {
		if s == nil {
			if s, err = d.surveyPatiently(ctx); err != nil {
				return err
			}
		}
		var asked []afloat.GroupID
		for _, p := range groups {
			asked = append(asked, p.Group)
		}
		shown := d.confirmedLeads(ctx, s, asked)
		var silent []Placement
		var ids []afloat.GroupID
		for _, p := range groups {
			if lead := shown[p.Group]; lead == nil {
				silent, ids = append(silent, p), append(ids, p.Group)
			} else if !s.isAt(lead, p, d.leaving) {
				if !d.planned.finishes(p, s.surplus(lead, p, d.leaving)) {
					unplanned = append(unplanned, p.Group)
					continue
				}
				misplaced = append(misplaced, p)
			}
		}
		if s, groups = nil, silent; len(silent) > 0 {
			return fmt.Errorf("no leader has confirmed the members of %s, so a change there may be unfinished, and no host was retired; "+
				"`afloat status` says how to get a leader; then run this again. "+
				"If no replica and no backup is left, start the group's hosts on empty folders, and accept those. "+
				"Any host that does not answer may have one: start it, or name it in `afloat repair --dead`", listed("group", ids))
		}
		return nil
	})
	if len(unplanned) > 0 {
		err = errors.Join(err, errors.New(unplannedChange(unplanned)))
	}
	return misplaced, err
}

// confirmedLeads returns the status of each group's leader, if a quorum has confirmed that it is current, and otherwise
// nil for that group.
func (c *Client) confirmedLeads(ctx context.Context, s *survey, groups []afloat.GroupID) map[afloat.GroupID]*Replica {
	shown := make([]*Replica, len(groups))
	fanOut(len(groups), func(i int) {
		if lead := s.leads[groups[i]]; lead != nil {
			if st, err := c.confirmedStatus(ctx, lead.Group, lead.Leader); err == nil {
				shown[i] = new(briefly(&st))
			}
		}
	})
	leads := map[afloat.GroupID]*Replica{}
	for i, group := range groups {
		leads[group] = shown[i]
	}
	return leads
}

// nothingLeftOf reports whether only hosts in dead could still have a replica of a group. No quorum will ever confirm
// such a group's members, and it depends on no host.
//
// An empty folder may just be an unmounted volume, so the group's own hosts must be on stores that an operator has
// confirmed. A silent host outside the group's placement may still be a voter, or have been one, so it must be declared
// dead. It is not enough that it is being removed.
func (d *driver) nothingLeftOf(ctx context.Context, s *survey, p Placement, dead []afloat.HostID) bool {
	if !p.Founded || s.leads[p.Group] != nil || len(s.unaccepted(p.Hosts)) > 0 || len(except(sortedKeys(s.down), dead...)) > 0 {
		return false
	}
	for _, id := range p.Hosts {
		if r := s.adrift(id, p.Group); r == nil || r.Kind != "" {
			return false
		}
	}
	held, err := d.survivors(ctx, p.Group, sortedKeys(s.reports)) // a report leaves out a follower that hears a leader
	return err == nil && len(held) == 0
}

// isAt reports whether a group is at its placement: according to its leader, every placed host is a voter, and there is
// no other member that a move would remove.
func (s *survey) isAt(lead *Replica, p Placement, leaving []afloat.HostID) bool {
	return len(except(p.Hosts, lead.Voters...)) == 0 && len(s.surplus(lead, p, leaving)) == 0
}
