package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// maxRows is how many of a host's replicas its page lists.
const maxRows = 200

type hostPage struct {
	afloat.HostStatus
	Installed []string         `json:"installed"`
	Store     fleet.StorePlace `json:"store"`
	// Traffic is nil if the host's build does not measure traffic.
	Traffic *fleet.Traffic `json:"traffic"`
	// The quantiles cover the whole time since the host started.
	CommitP50 time.Duration `json:"commit_p50_ns"`
	CommitP99 time.Duration `json:"commit_p99_ns"`
	SyncP99   time.Duration `json:"sync_p99_ns"`
	// Groups lists the replicas with problems first, and then the busiest.
	Groups []replicaRow `json:"groups"`
}

type replicaRow struct {
	afloat.GroupStatus
	Trouble string `json:"trouble,omitempty"`
}

func (c *console) host(ctx context.Context, id uint64) (any, error) {
	r, err := c.source.Report(ctx, afloat.HostID(id))
	if err != nil {
		return nil, err
	}
	groups, err := c.source.Groups(ctx, afloat.HostID(id))
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(groups, func(a, b afloat.GroupStatus) int { return cmp.Compare(b.Rates.Total(), a.Rates.Total()) })
	var ailing, sound []replicaRow
	for _, g := range groups {
		if row := rowOf(g); row.Trouble != "" {
			ailing = append(ailing, row)
		} else {
			sound = append(sound, row)
		}
	}
	return hostPage{
		HostStatus: r.HostStatus, Installed: r.Installed, Store: r.Store, Traffic: r.Traffic, Groups: slices.Concat(ailing, sound)[:min(len(groups), maxRows)],
		CommitP50: r.Latency.Commit.Quantile(0.5), CommitP99: r.Latency.Commit.Quantile(0.99), SyncP99: r.Latency.Sync.Quantile(0.99),
	}, nil
}

func rowOf(g afloat.GroupStatus) replicaRow {
	// Only a leader fills in whether its members' disks are known to be current.
	unreliable := func(m afloat.MemberStatus) bool { return m.Standing != "" && !m.Healthy }
	row := replicaRow{GroupStatus: g}
	switch {
	case g.Stopped != "":
		row.Trouble = "stopped: " + g.Stopped
	case len(g.AwaitsAcceptance) > 0:
		row.Trouble = "waits for other hosts' stores to be accepted"
	case len(g.OtherHistory) > 0:
		row.Trouble = "has met another history"
	case g.Leader == 0:
		row.Trouble = "knows no leader"
	case g.Standing != "proven":
		row.Trouble = "catching up"
	case slices.ContainsFunc(g.Members, unreliable):
		row.Trouble = "a member is down or behind"
	}
	return row
}

type groupPage struct {
	// Best is the status from the replica with the highest term, preferring a leader. It is nil if no replica answers.
	Best *afloat.GroupStatus `json:"best"`
	// Views has the status that each answering host reports for its own replica.
	Views map[afloat.HostID]replicaRow `json:"views"`
}

func (c *console) group(ctx context.Context, id uint64) (any, error) {
	views, err := c.source.Replicas(ctx, afloat.GroupID(id))
	if err != nil {
		return nil, err
	}
	page, bestRank := groupPage{Views: map[afloat.HostID]replicaRow{}}, []uint64(nil)
	for host, view := range views {
		page.Views[host] = rowOf(view)
		rank := []uint64{view.Term, 0, view.Commit, uint64(host)}
		if view.Leader == host {
			rank[1] = 1
		}
		if slices.Compare(rank, bestRank) > 0 {
			page.Best, bestRank = &view, rank
		}
	}
	return page, nil
}
