package fleet

import (
	"context"
	"slices"

	"github.com/afloat-raft/afloat"
)

// The first host to go back from a faulty release leads the groups that the release has broken. If it now runs a build from before
// [Replica.Acknowledging], its report does not say that the ailing voters still count, and none of them could follow it back.
// So the driver asks that leader twice how far they are.

// askEarlierLeaders fills in [Replica.Acknowledging] for the leaders of such builds, in the groups that have ailing voters.
func (c *Client) askEarlierLeaders(ctx context.Context, s *survey, groups []Placement) {
	var leads []*Replica
	hosts := map[afloat.HostID]bool{}
	for _, p := range groups {
		lead := s.leads[p.Group]
		if lead == nil || s.reports[lead.Leader] == nil || s.reports[lead.Leader].Clock != 0 {
			continue
		}
		if slices.ContainsFunc(lead.Unhealthy, func(id afloat.HostID) bool { return s.ailing[replicaID{id, p.Group}] }) {
			leads, hosts[lead.Leader] = append(leads, lead), true
		}
	}
	if len(leads) == 0 {
		return
	}
	earlier := c.viewsOf(ctx, sortedKeys(hosts))
	_ = sleep(ctx, followTime)
	later := c.viewsOf(ctx, sortedKeys(hosts))
	for _, lead := range leads {
		id, filled := replicaID{lead.Leader, lead.Group}, *lead // other surveys share the report
		filled.Acknowledging = keepingUp(lead, earlier[id], later[id])
		s.leads[lead.Group] = &filled
	}
}

// keepingUp returns the unhealthy voters that a leader holds to be proven, and that have since synced all that it had earlier.
func keepingUp(lead *Replica, earlier, later *afloat.GroupStatus) (hosts []afloat.HostID) {
	if earlier == nil || later == nil || later.Leader != lead.Leader || later.Term != lead.Term {
		return nil
	}
	for _, m := range later.Members {
		if slices.Contains(lead.Unhealthy, m.Host) && m.Standing == standingProven && !m.Parked && m.Match >= earlier.Last {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}
