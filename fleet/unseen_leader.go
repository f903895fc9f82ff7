package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A host that only the driver cannot reach may go on leading, and only a leader's report says which voters are fit. So going
// back past such a host, the driver finds that out from the followers. It counts only on those, as if the leader were dead.

// followTime is how long a follower has to apply what the furthest of them had.
const followTime = 250 * time.Millisecond

// replicaViews has what each host says of each of its replicas.
type replicaViews map[replicaID]*afloat.GroupStatus

// inferLeads fills in the views of the leaders that are taken for dead, and that their followers still hear.
func (c *Client) inferLeads(ctx context.Context, s *survey, groups []Placement) {
	groups = slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool {
		return len(s.dead) == 0 || s.leaderOf(p.Group) != nil || s.hasNoLeader(p) // after a move that was cut off, the leader need not be placed in the group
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
	fanOut(len(hosts), func(i int) { answers[i], _ = c.Groups(ctx, hosts[i]) }) // one that does not answer is unfit
	views := replicaViews{}
	for i, groups := range answers {
		for g := range groups {
			views[replicaID{hosts[i], groups[g].Group}] = &groups[g]
		}
	}
	return views
}

// inferLead returns what a group's leader would report, or nil. A majority of the voters has every committed entry in
// one of its logs. So if a majority has since reached the furthest log, it has caught up, though none of it leads.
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
