package fleet

import (
	"context"
	"slices"

	"github.com/afloat-raft/afloat"
)

// The first host to go back from a faulty release leads the groups that the release has broken. If it now runs a build from before
// [Replica.Acknowledging], its report does not say that the ailing voters still count, and none of them could follow it back.
// So the driver asks that leader twice how far they are. In a group without writes, one that has fallen silent is as far as any, so the
// leader must also have had a message from its host in between.

// answerTime is long enough for a follower to answer a heartbeat, at the default election timeout. With a longer one, several looks may be needed.
const answerTime = 2 * followTime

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
	leaders := sortedKeys(hosts)
	earlier, heardEarlier := c.viewsOf(ctx, leaders), c.messagesTo(ctx, leaders)
	_ = sleep(ctx, answerTime)
	heardLater, later := c.messagesTo(ctx, leaders), c.viewsOf(ctx, leaders)
	for _, lead := range leads {
		id, filled := replicaID{lead.Leader, lead.Group}, *lead // other surveys share the report
		filled.Acknowledging = slices.DeleteFunc(keepingUp(lead, earlier[id], later[id]), func(voter afloat.HostID) bool {
			before, known := heardEarlier[link{voter, lead.Leader}]
			return !known || heardLater[link{voter, lead.Leader}] <= before
		})
		s.leads[lead.Group] = &filled
	}
}

// link is one direction between two hosts.
type link struct{ from, to afloat.HostID }

// messagesTo returns how many messages some hosts have had from each of their peers.
func (c *Client) messagesTo(ctx context.Context, hosts []afloat.HostID) map[link]uint64 {
	reports := make([]Report, len(hosts))
	fanOut(len(hosts), func(i int) { reports[i], _ = c.Report(ctx, hosts[i]) }) // one that does not answer has heard nobody
	counts := map[link]uint64{}
	for i, id := range hosts {
		for _, p := range reports[i].Peers {
			counts[link{p.Host, id}] = p.MessagesReceived
		}
	}
	return counts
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
