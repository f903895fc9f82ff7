package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/status"
)

var (
	v1Flat   = fleet.Goal{Release: "v1", Backend: "flat"}
	v2Pebble = fleet.Goal{Release: "v2", Backend: "pebble"}
)

// synthetic is a fleet that is only a description, with a clock that only the test moves.
type synthetic struct {
	asked, elapsed atomic.Int64

	mu     sync.Mutex
	status fleet.Status
	err    error
}

// midRollout is a fleet in five zones, in the third of five waves. Host 5 is down.
func midRollout(hosts int) *synthetic {
	claim := &fleet.Claim{Epoch: 1, Driver: "ada@bastion", Held: true, Action: "forward", Goal: v2Pebble, Wave: 3, Waves: 5}
	st := fleet.Status{
		Cluster: "payments", Reversible: true, Rollout: claim, DirectoryLeader: 1, Elections: map[string]uint64{"handover": 3301},
		WayBack:  fleet.WayBack{State: fleet.WayBackOpen},
		Next:     "forward to v2 on pebble is at wave 3 of 5; if that has died, run `afloat rollout forward` again",
		Problems: []string{"down: host 5; start or replace"},
		Groups:   fleet.GroupSummary{Total: 4000, Degraded: 33, MinProtocolLevel: 1, MaxProtocolLevel: 1, MinAppLevel: 1, MaxAppLevel: 1},
	}
	st.Traffic.WritesPerSecond, st.Traffic.Unknown = 150_000, []afloat.HostID{5}
	st.Traffic.Hottest = []fleet.GroupLoad{{Group: 7, Leader: 2, Rates: &status.Rates{WritesPerSecond: 9000}}}
	for i := range hosts {
		h := fleet.HostStatus{ID: afloat.HostID(i + 1), Zone: string(rune('a' + i%5)), Up: true, Accepted: true, Release: "v1", Authority: "flat"}
		zone, place := i%5, i/5
		if zone == 2 {
			claim.Hosts = append(claim.Hosts, h.ID)
		}
		switch {
		case h.ID == 5:
			h = fleet.HostStatus{ID: h.ID, Zone: h.Zone}
		case zone < 2 || zone == 2 && place >= 16 && place < 64:
			h.Release, h.Authority, h.Mirror = "v2", "pebble", "flat"
		case zone == 2 && place < 12:
			h.Release, h.Mirror, h.Phase = "v2", "pebble", fleet.PhaseCopying
			h.Storage = afloat.StorageStatus{Target: "pebble", Stage: afloat.StorageCopying, DoneBytes: int64(40 + 5*place), TotalBytes: 100}
		case zone == 2 && place < 16:
			h = fleet.HostStatus{ID: h.ID, Zone: h.Zone, Phase: fleet.PhaseRestarting}
		}
		st.Hosts = append(st.Hosts, h)
	}
	return &synthetic{status: st}
}

func (s *synthetic) now() time.Time { return time.Unix(1e9, s.elapsed.Load()) }

// after changes the fleet, and lets time pass.
func (s *synthetic) after(d time.Duration, change func(*fleet.Status)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status.Hosts = slices.Clone(s.status.Hosts)
	s.status.Rollout = new(*s.status.Rollout)
	change(&s.status)
	s.elapsed.Add(int64(d))
}

func (s *synthetic) fail(err error) { s.after(time.Minute, func(*fleet.Status) { s.err = err }) }

func (s *synthetic) Status(context.Context) (fleet.Status, error) {
	s.asked.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status, s.err
}

func (s *synthetic) Report(_ context.Context, id afloat.HostID) (fleet.Report, error) {
	if s.asked.Add(1); id == 5 {
		return fleet.Report{}, errors.New("host 5: connection refused")
	}
	return fleet.Report{HostStatus: afloat.HostStatus{
		ID: id, Release: "v2", Build: "f88932a", Replicas: afloat.ReplicaCounts{Total: 4000},
		Peers:   []afloat.PeerStatus{{Host: 1, Connected: true, Dialect: 2}, {Host: 5}},
		Storage: afloat.StorageStatus{Authority: "flat", Mirror: "pebble", Stage: afloat.StorageCopying, DoneBytes: 40, TotalBytes: 100},
	}}, nil
}

// Groups has 4,000, of which the last knows no leader.
func (s *synthetic) Groups(context.Context, afloat.HostID) ([]afloat.GroupStatus, error) {
	groups := make([]afloat.GroupStatus, 4000)
	for i := range groups {
		groups[i] = view(afloat.GroupID(i+1), 2, 7)
	}
	groups[len(groups)-1].Leader = 0
	return groups, nil
}

// Replicas has host 1 believe that it still leads, though host 2 has taken over.
func (s *synthetic) Replicas(_ context.Context, group afloat.GroupID) (map[afloat.HostID]afloat.GroupStatus, error) {
	if s.asked.Add(1); group > 4000 {
		return nil, fmt.Errorf("the fleet has no group %d", group)
	}
	leader := view(group, 2, 7)
	for i := range leader.Members {
		leader.Members[i].Standing, leader.Members[i].Healthy = "proven", i >= 1 && i <= 3
	}
	return map[afloat.HostID]afloat.GroupStatus{1: view(group, 1, 6), 2: leader, 3: view(group, 2, 7), 4: view(group, 2, 7)}, nil
}

func view(group afloat.GroupID, leader afloat.HostID, term uint64) (g afloat.GroupStatus) {
	g.Group, g.Kind, g.Leader, g.Term, g.Standing = group, "kv", leader, term, "proven"
	g.First, g.Last, g.Commit, g.Applied = 1, 9000, 9000, 9000
	g.Level = afloat.Level{Protocol: 1, App: 1}
	g.Pending = g.Level
	for id := range afloat.HostID(5) {
		g.Members = append(g.Members, afloat.MemberStatus{Host: id + 1, Role: "voter"})
	}
	return g
}
