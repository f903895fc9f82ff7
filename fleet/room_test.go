package fleet

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// lostHostOfFourGroups has hosts 1 to 3 hold four groups of 100 MiB. Host 3 is lost, and host 4 is in its zone.
func lostHostOfFourGroups(freeBytes int64) *survey {
	file := Cluster{Hosts: hostsIn(4, 3), Groups: 4, Replicas: 3}
	file.Hosts[3].Zone = file.Hosts[2].Zone
	file.Placement.Groups, file.Placement.Directory = slices.Repeat([][]afloat.HostID{{1, 2, 3}}, 4), []afloat.HostID{1, 2, 4}
	s := newSurvey(file.draft().next())
	for _, id := range []afloat.HostID{1, 2, 4} {
		r := new(Report)
		r.ID, r.Accepted, r.Storage.FreeBytes = id, true, freeBytes
		s.add(r)
	}
	for _, p := range s.dir.all() {
		s.leads[p.Group] = &Replica{Group: p.Group, Kind: "counter", Leader: 1, Voters: p.Hosts, SnapshotBytes: 100 << 20}
	}
	return s
}

// Host 4 has room for two of the groups, and for compacting one.
func TestARepairPlacesOnlyWhatFits(t *testing.T) {
	plan := lostHostOfFourGroups(300<<20+spareBytes).planRepair([]afloat.HostID{3}, nil)
	if mustFail(t, plan.Blocked(), nil, "room", "groups 3, 4"); plan.Copies != 2 {
		t.Fatalf("the plan is: %v", plan)
	}
}

func TestARepairCountsAStateMachinesOwnFiles(t *testing.T) {
	s := lostHostOfFourGroups(300<<20 + spareBytes)
	for _, lead := range s.leads {
		lead.SnapshotBytes, lead.FileBytes = 0, 100<<20
	}
	if plan := s.planRepair([]afloat.HostID{3}, nil); plan.Copies != 2 {
		t.Fatalf("the plan is: %v", plan)
	}
}

// The first run has copied group 1 to host 4, which had just room for it, and was then paused. That copy is on the disk already.
func TestARepairThatIsRunAgainAsksNoRoomForWhatItHasCopied(t *testing.T) {
	file := Cluster{Hosts: hostsIn(4, 3), Groups: 1, Replicas: 3}
	file.Placement.Groups, file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 4}
	for _, c := range []struct {
		adrift []Replica
		free   int64
		copies int
	}{
		{nil, 100 << 20, 1},
		{[]Replica{{Group: 1, Standing: standingStale, PulledBytes: 60 << 20}}, 140 << 20, 1},
		{[]Replica{{Group: 1, Standing: standingStale}}, 140 << 20, 0},
	} {
		s := newSurvey(file.draft().next())
		for _, id := range []afloat.HostID{1, 2, 4} {
			r := new(Report)
			r.ID, r.Accepted, r.Storage.FreeBytes = id, true, c.free+spareBytes
			s.add(r)
		}
		s.reports[4].Adrift = c.adrift
		s.reports[1].Claim = &Claim{Working: withJoining(nil, replicaSet{{4, 1}: true})}
		s.leads[DirectoryGroup] = &Replica{Group: DirectoryGroup, Leader: 1, Voters: s.dir.Own.Hosts}
		s.leads[1] = &Replica{Group: 1, Leader: 1, Voters: s.dir.Groups[0].Hosts, Learners: []afloat.HostID{4}, SnapshotBytes: 100 << 20}
		if plan := s.planRepair([]afloat.HostID{3}, nil); plan.Copies != c.copies {
			t.Errorf("with %+v the plan is: %v", c, plan)
		}
	}
}

// reportStorage has a client see what change makes of the store of host 4.
func (f *testFleet) reportStorage(c *Client, change func(*afloat.StorageStatus)) {
	amendReplies(c, "/v1/report", func(_ string, r *Report) {
		if r.ID == 4 {
			change(&r.Storage)
		}
	})
}

func (f *testFleet) expectNothingOn(id afloat.HostID) {
	f.t.Helper()
	st, err := f.leaderOf(f.ctx, 1, []afloat.HostID{1, 2, 3})
	if f.must(err); slices.ContainsFunc(st.Members, func(m afloat.MemberStatus) bool { return m.Host == id }) {
		f.t.Fatalf("group 1 has the members %+v", st.Members)
	}
}

func TestAMoveOntoAHostWithoutRoomIsRefused(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		c := f.newClient(ClientOptions{})
		f.reportStorage(c, func(st *afloat.StorageStatus) { st.FreeBytes = 1 })
		f.mustFail(c.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil), ErrRefused, "host 4", "no room")
		f.expectNothingOn(4)
	})
}

func TestAMoveTakesItsLearnersBackFromAHostThatFills(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithUnreachableSpare(t, false) // so that the learner is still one when its disk is full
		c := f.newClient(ClientOptions{Patience: 3 * time.Second})
		var copying atomic.Bool
		amendReplies(c, "/v1/groups/1", func(_ string, st *afloat.GroupStatus) { copying.CompareAndSwap(false, len(st.Members) == 4) })
		f.reportStorage(c, func(st *afloat.StorageStatus) { st.DiskFull = copying.Load() })
		f.awaitStatus("every group has a leader", func(st Status) bool { return st.Groups.Leaderless == 0 })
		f.mustFail(c.AddReplica(f.bounded(), 1, 4), nil, "host 4", "no room")
		f.expectNothingOn(4)
	})
}

// fillable is a disk that can be made to say that it has no room.
type fillable struct {
	disk.FS
	full *atomic.Bool
}

func (d fillable) Free(dir string) (int64, error) {
	if d.full.Load() {
		return 0, nil
	}
	return d.FS.Free(dir)
}

func TestTheDirectorysCommandsPassAFullDisk(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		var full atomic.Bool
		for _, h := range f.file.Hosts {
			config := f.config(h.ID, "v1")
			config.FS = fillable{disk.OS(), &full}
			a, err := Start(config, Options{Cluster: f.file})
			f.must(err)
			f.agents[h.ID] = a
		}
		f.Client = f.newClient(ClientOptions{})
		_, err := f.found(f.ctx, f.Client)
		f.must(err)
		f.join(4, "c", "v1")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
		f.accept(4)
		full.Store(true)
		f.awaitStatus("the directory refuses data", func(Status) bool {
			_, err := f.agent(1).Host().Group(DirectoryGroup).Propose(f.ctx, []byte("{}"))
			return errors.Is(err, afloat.ErrDiskFull)
		})
		f.must(f.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil))
	})
}

// Host 4 has room on its disk for all four groups, and memory for one.
func TestARepairPlacesOnlyWhatFitsInMemory(t *testing.T) {
	for copies, kinds := range map[int][]string{1: {"counter"}, 4: nil} {
		s := lostHostOfFourGroups(1 << 40)
		s.reports[4].Memory = Memory{LiveBytes: 50 << 20, MostBytes: 200 << 20, Kinds: kinds}
		if plan := s.planRepair([]afloat.HostID{3}, nil); plan.Copies != copies {
			t.Errorf("with %q in memory, the plan is: %v", kinds, plan)
		}
	}
}

// Each group's log only overwrites, and is as large as its snapshot.
func TestARepairFitsADeadHostsReplicasIntoTheMemoryOfAnEqualSpare(t *testing.T) {
	s := lostHostOfFourGroups(1 << 40)
	for _, lead := range s.leads {
		lead.LogBytes = lead.SnapshotBytes
	}
	s.reports[1].Replicas.Total, s.reports[1].Memory = 5, Memory{LiveBytes: 420 << 20, MostBytes: 500 << 20}
	s.reports[4].Memory = Memory{LiveBytes: 20 << 20, MostBytes: 500 << 20, Kinds: []string{"counter"}}
	if plan := s.planRepair([]afloat.HostID{3}, nil); plan.Copies != 4 {
		t.Errorf("the plan is: %v", plan)
	}
}

// fullCells has two cells of five in five zones, whose hosts hold 32 groups of 100 MiB each. Host 1 is lost, and host 11
// is a spare in another zone.
func fullCells(memory Memory) *survey {
	file := Cluster{Hosts: hostsIn(11, 5), Groups: 64, Replicas: 5}
	file.Hosts[10].Zone = file.Hosts[1].Zone
	file.Placement.Groups = slices.Repeat([][]afloat.HostID{{2, 1, 3, 4, 5}, {6, 7, 8, 9, 10}}, 32)
	file.Placement.Directory = []afloat.HostID{6, 7, 8, 9, 10}
	s := newSurvey(file.draft().next())
	for _, h := range file.Hosts[1:] {
		r := new(Report)
		if r.ID, r.Accepted, r.Memory, r.Replicas.Total = h.ID, true, memory, 33; h.ID == 11 {
			r.Memory.LiveBytes = 0
		}
		s.add(r)
	}
	for _, p := range s.dir.Groups {
		s.leads[p.Group] = &Replica{Group: p.Group, Kind: "counter", Leader: p.Hosts[0], Voters: p.Hosts, SnapshotBytes: 100 << 20}
	}
	s.leads[DirectoryGroup] = &Replica{Group: DirectoryGroup, Leader: 6, Voters: s.dir.Own.Hosts}
	return s
}

func replicasGiven(plan Relocation, id afloat.HostID) int {
	return len(slices.DeleteFunc(slices.Clone(plan.Placements), func(p Placement) bool { return !p.Has(id) }))
}

// Host 6 is the only other host in the lost one's zone.
func TestARepairGivesAHostThatReportsNoMemoryLittleMoreThanTheFullestHas(t *testing.T) {
	plan := fullCells(Memory{}).planRepair([]afloat.HostID{1}, nil)
	if given := replicasGiven(plan, 6); given > 8 || given == 0 || plan.Copies != 32 {
		t.Fatalf("host 6 gets %d of them: %v", given, plan)
	}
}

func TestARepairUsesASpareInAnotherZoneBeforeTheLastOfAHostsMemory(t *testing.T) {
	for mostMiB, want := range map[int64]int{4400: 6, 16000: 32} {
		plan := fullCells(Memory{LiveBytes: 3200 << 20, MostBytes: mostMiB << 20, Kinds: []string{"counter"}}).planRepair([]afloat.HostID{1}, nil)
		if given := replicasGiven(plan, 6); given != want || replicasGiven(plan, 11) != 32-want {
			t.Errorf("with %d MiB, host 6 gets %d of them, and the spare %d", mostMiB, given, replicasGiven(plan, 11))
		}
	}
}

func TestAMoveOntoAHostWithoutMemoryIsRefused(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		c := f.newClient(ClientOptions{})
		amendReplies(c, "/v1/report", func(_ string, r *Report) {
			r.Memory = Memory{LiveBytes: 1 << 20, MostBytes: 2 << 20, LimitBytes: 4 << 20, Kinds: []string{f.known.Load().Kind}}
			for i := range r.Led {
				r.Led[i].SnapshotBytes = 4 << 20
			}
		})
		f.mustFail(c.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil), ErrRefused, "host 4", "memory has no room")
		f.expectNothingOn(4)
	})
}

func TestARepairGivesAHostNoMoreReplicasThanItsLimit(t *testing.T) {
	s := lostHostOfFourGroups(1 << 40)
	s.reports[4].Replicas.Load, s.reports[4].Replicas.Limit = 4, 13
	if plan := s.planRepair([]afloat.HostID{3}, nil); plan.Copies != 2 {
		t.Fatalf("the plan is: %v", plan)
	}
}

func TestAMoveOntoAHostAtItsLimitOfReplicasIsRefused(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		c := f.newClient(ClientOptions{})
		if r, err := c.Report(f.ctx, 1); err != nil || r.Replicas.Load < r.Replicas.Total || r.Replicas.Limit != 240_000 {
			t.Fatalf("host 1 reports %+v, %v", r.Replicas, err)
		}
		amendReplies(c, "/v1/report", func(_ string, r *Report) { r.Replicas.Load = r.Replicas.Limit })
		f.mustFail(c.AddReplica(f.bounded(), 1, 4), ErrRefused, "host 4", "MaxReplicas")
		f.expectNothingOn(4)
	})
}
