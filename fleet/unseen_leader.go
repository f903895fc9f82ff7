package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A host that only the controller cannot reach may still be leading groups, and only a leader's report says which
// voters are healthy. So when a rollback continues without such a host, the controller infers the voters' health from
// the followers. It counts only on the followers, as if the leader were dead.

// followTime is how long a follower gets to apply the entries that the most advanced follower had.
const followTime = 250 * time.Millisecond

// replicaViews has the status of each replica, as its own host reports it.
type replicaViews map[replicaID]*afloat.GroupStatus

// inferLeads adds an inferred report to s.leads for each leader whose host counts as dead, but whose followers still
// hear it.
func (c *Client) inferLeads(ctx context.Context, s *survey, groups []Placement) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool {
		return len(s.dead) == 0 || s.leaderOf(p.Group) != nil || s.hasNoLeader(p) // after an interrupted move, the leader may not be in the group's placement
	})
	if len(groups) == 0 {
		return
	}
	asked := map[afloat.HostID]bool{}
	for _, p := range groups {
		mark(asked, p.Hosts)
	}
	hosts := except(sortedKeys(asked), sortedKeys(s.down)...)
	earlier := c.viewsOf(ctx, hosts)
	_ = sleep(ctx, followTime)
	later := c.viewsOf(ctx, hosts)
	for _, p := range groups {
		if lead := inferLead(p, earlier, later); lead != nil && slices.Contains(s.dead, lead.Leader) {
			s.leads[p.Group] = lead
		}
	}
}

func (c *Client) viewsOf(ctx context.Context, hosts []afloat.HostID) replicaViews {
	answers := make([][]afloat.GroupStatus, len(hosts))
	fanOut(len(hosts), func(i int) { answers[i], _ = c.Groups(ctx, hosts[i]) }) // a host that does not answer counts as unhealthy
	views := replicaViews{}
	for i, groups := range answers {
		for g := range groups {
			views[replicaID{hosts[i], groups[g].Group}] = &groups[g]
		}
	}
	return views
}

// inferLead returns what a group's leader would report, or nil, from two successive readings of its followers. Every
// committed entry is in the log of some voter in any majority. So if a majority has since applied the longest of the
// earlier logs, it has caught up, although none of its members leads.
func inferLead(p Placement, earlier, later replicaViews) *Replica {
	var furthest *afloat.GroupStatus
	for _, id := range p.Hosts {
		if v := earlier[replicaID{id, p.Group}]; v != nil && v.Leader != 0 &&
			(furthest == nil || v.Term > furthest.Term || v.Term == furthest.Term && v.Last > furthest.Last) {
			furthest = v
		}
	}
	if furthest == nil {
		return nil
	}
	lead := briefly(furthest)
	for _, id := range except(lead.Voters, lead.Leader) {
		v := later[replicaID{id, p.Group}]
		follows := v != nil && v.Incarnation == lead.Incarnation && v.Term == lead.Term && v.Leader == lead.Leader &&
			v.Standing == standingProven && v.Commit >= furthest.Last
		if follows && v.Stopped == "" && v.Applied >= furthest.Last {
			continue
		}
		if lead.Unhealthy = append(lead.Unhealthy, id); follows {
			lead.Acknowledging = append(lead.Acknowledging, id)
		}
	}
	return &lead
}
