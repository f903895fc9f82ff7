package fleet

import (
	"cmp"
	"context"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// hottestListed is how many of the busiest groups a [Status] lists.
const hottestListed = 5

// Traffic is what clients have asked of a host, or of the fleet, in the last five to ten seconds. The rates leave the directory out.
type Traffic struct {
	status.Rates
	// ErrorsPerSecond is the rate of failed requests, as defined in [status.Requests].
	ErrorsPerSecond float64 `json:"errors_per_s"`
	// Connections are those that are open now. It is nil unless the application counts them: see [Options.Connections].
	Connections *int `json:"connections"`
}

// TotalTraffic is the sum of the [Traffic] of the hosts that report theirs.
type TotalTraffic struct {
	Traffic
	// Unknown are the hosts that the sums leave out, because they are down, or run a build that measures no traffic.
	Unknown []afloat.HostID `json:"unknown_hosts,omitempty"`
	// Hottest are the five busiest groups, or as many as are not idle.
	Hottest []GroupLoad `json:"hottest"`
}

// ReplicaRates are one host's part of a group's requests.
type ReplicaRates struct {
	Group afloat.GroupID `json:"group"`
	status.Rates
}

// GroupLoad says where a group is, and how busy.
type GroupLoad struct {
	Group afloat.GroupID `json:"group"`
	Kind  string         `json:"kind"`
	// Leader is 0 if none has reported. Hosts has the preferred leader first.
	Leader afloat.HostID   `json:"leader"`
	Hosts  []afloat.HostID `json:"hosts"`
	// Rates is the sum over the group's replicas, so a change of leader loses nothing. It is nil if that is unknown,
	// since no leader has reported, or the leader's build measures no traffic.
	Rates *status.Rates `json:"rates"`
	// StoredBytes is the size of the leader's snapshot, and of its log since that.
	StoredBytes int64 `json:"stored_bytes"`
}

// measureTraffic fills in a report's Traffic and Active.
func (a *Agent) measureTraffic(r *Report, groups []afloat.GroupStatus) {
	r.Traffic = &Traffic{ErrorsPerSecond: r.Requests.ErrorsPerSecond}
	if count := a.options.Connections; count != nil {
		r.Traffic.Connections = new(count())
	}
	for i := range groups {
		if g := &groups[i]; g.Rates.Total() > 0 && g.Group != DirectoryGroup {
			r.Traffic.Rates = r.Traffic.Plus(g.Rates)
			r.Active = append(r.Active, ReplicaRates{g.Group, g.Rates})
		}
	}
	slices.SortFunc(r.Active, func(a, b ReplicaRates) int { return cmp.Compare(b.Total(), a.Total()) })
}

// GroupLoads lists the application's groups: the busiest first, and those whose load is unknown last. Like [Client.Status], it asks every host once.
func (c *Client) GroupLoads(ctx context.Context) ([]GroupLoad, error) {
	s, err := c.surveyToShow(ctx)
	if err != nil {
		return nil, err
	}
	return s.loadsOf(s.dir.Groups, s.groupRates()), nil
}

// groupRates returns the request rates of each group that is not idle, summed over its replicas.
func (s *survey) groupRates() map[afloat.GroupID]status.Rates {
	rates := map[afloat.GroupID]status.Rates{}
	for _, r := range s.reports {
		for _, active := range r.Active {
			rates[active.Group] = rates[active.Group].Plus(active.Rates)
		}
	}
	return rates
}

func (s *survey) measuresTraffic(host afloat.HostID) bool {
	return s.reports[host] != nil && s.reports[host].Traffic != nil
}

func (s *survey) loadsOf(groups []Placement, rates map[afloat.GroupID]status.Rates) []GroupLoad {
	loads := make([]GroupLoad, len(groups))
	for i, p := range groups {
		load := GroupLoad{Group: p.Group, Kind: s.dir.KindOf(p.Group), Hosts: p.Hosts}
		if lead := s.leads[p.Group]; lead != nil {
			load.Leader, load.StoredBytes = lead.Leader, lead.SnapshotBytes+lead.LogBytes
		}
		if s.measuresTraffic(load.Leader) {
			load.Rates = new(rates[p.Group])
		}
		loads[i] = load
	}
	rank := func(load GroupLoad) float64 {
		if load.Rates == nil {
			return -1
		}
		return load.Rates.Total()
	}
	slices.SortFunc(loads, func(a, b GroupLoad) int { return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(a.Group, b.Group)) })
	return loads
}

func (s *survey) traffic() TotalTraffic {
	var total TotalTraffic
	for _, h := range s.dir.Hosts {
		if !s.measuresTraffic(h.ID) {
			total.Unknown = append(total.Unknown, h.ID)
			continue
		}
		t := s.reports[h.ID].Traffic
		total.Rates = total.Plus(t.Rates)
		total.ErrorsPerSecond += t.ErrorsPerSecond
		if t.Connections != nil {
			total.Connections = cmp.Or(total.Connections, new(0))
			*total.Connections += *t.Connections
		}
	}
	var active []Placement
	rates := s.groupRates()
	for group := range rates {
		if p, isListed := s.dir.placement(group); isListed {
			active = append(active, p)
		}
	}
	known := slices.DeleteFunc(s.loadsOf(active, rates), func(load GroupLoad) bool { return load.Rates == nil })
	total.Hottest = slices.Clone(known[:min(len(known), hottestListed)])
	return total
}
