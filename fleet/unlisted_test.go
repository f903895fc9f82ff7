package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

const unlistedGroup afloat.GroupID = 5000

// startWithUnlisted returns a fleet on hosts 1 to 3, with the spare 4, in which the application has founded a group of its own.
func startWithUnlisted(t *testing.T) *testFleet {
	t.Helper()
	f := startFleet(t, 3, 1, 3, "v1")
	f.enrol(4, "c")
	_, err := f.agent(1).Host().Create(f.ctx, unlistedGroup, "counter", 1, 2, 3)
	f.must(err)
	_, err = f.add(unlistedGroup, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
	f.must(err)
	return f
}

func (f *testFleet) expectRetired(hosts string) {
	f.t.Helper()
	if dir, err := f.Directory(f.ctx); err != nil || commaList(dir.Retired) != hosts {
		f.t.Fatalf("the directory is %+v (%v); want the retired hosts %q", dir, err, hosts)
	}
}

func TestNoHostIsRetiredWhileAGroupCountsOnIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithUnlisted(t)
		f.mustFail(f.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil), ErrRefused, "group 5000", "does not list")
		f.mustFail(f.RemoveHost(f.ctx, 3, nil), ErrRefused, "group 5000", "does not list")
		f.expectMembers(1, "1,2,3", "")

		f.stop(3)
		plan, err := f.repairAsPlanned(3)
		if f.mustFail(err, nil, "group 5000"); len(plan.Dead) > 0 || !strings.Contains(plan.String(), "blocked: host 3 is not retired") {
			t.Errorf("the plan is\n%s", plan)
		}
		f.expectMembers(1, "1,2,4", "")
		f.expectRetired("")

		f.must(f.AddReplica(f.ctx, unlistedGroup, 4))
		f.must(f.RemoveReplica(f.ctx, unlistedGroup, 3))
		f.expectMembers(unlistedGroup, "1,2,4", "")
		_, err = f.repairAsPlanned(3)
		f.must(err)
		f.expectRetired("3")
		if n, err := f.count(unlistedGroup); err != nil || n != 1 {
			t.Fatalf("the counter is %d (%v)", n, err)
		}
	})
}

// The unlisted group is on hosts 4 to 6, of which only host 4 is up. It has no leader, and hosts 5 and 6 hold nothing else.
func TestNoHostIsRetiredThatAnUnlistedGroupWithoutALeaderMayNeed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		f.stop(5, 6)
		hasty := f.newClient(ClientOptions{Patience: 3 * time.Second})
		f.mustFail(hasty.RemoveHost(f.ctx, 5, nil), nil, "group 5000")
		dead := []afloat.HostID{5, 6}
		f.mustFail(hasty.Repair(f.ctx, Relocation{Lost: dead, Dead: dead}, nil), nil, "group 5000")
		f.expectRetired("")
	})
}

// startWithUnlistedLost returns a fleet whose unlisted group has counted to 1 on hosts 2 to 6, of which only hosts 2 and 3 are still up.
func startWithUnlistedLost(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 6, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
	f.up("v1")
	_, err := f.agent(2).Host().Create(f.ctx, unlistedGroup, "counter", 2, 3, 4, 5, 6)
	f.must(err)
	_, err = f.add(unlistedGroup, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
	f.must(err)
	_, err = f.agent(2).Host().Group(unlistedGroup).Read(f.ctx, nil) // so host 2 has the write
	f.must(err)
	f.stop(4, 5, 6)
	return f
}

func (f *testFleet) expectUnlistedCountsOn() {
	f.t.Helper()
	if n, err := f.add(unlistedGroup, afloat.RequestID{Client: 1, Seq: 2, Done: 2}); err != nil || n != 2 {
		f.t.Fatalf("the counter is %d (%v)", n, err)
	}
}

func TestAnUnlistedGroupIsRecoveredLikeAnyOther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithUnlistedLost(t)
		plan := f.planRecovery(unlistedGroup, 4, 5, 6)
		_, err := f.PlanRecovery(f.ctx, unlistedGroup, []afloat.HostID{4, 5})
		f.mustFail(err, ErrRefused, "no answer from host 6")
		_, err = f.PlanRecovery(f.ctx, unlistedGroup+1, nil)
		f.mustFail(err, ErrRefused, "no group 5001")

		f.must(f.Recover(f.ctx, plan))
		f.expectUnlistedCountsOn()
		if sums, err := f.Checksum(f.ctx, unlistedGroup); err != nil || !sums.Equal || len(sums.Replicas) != 2 {
			t.Fatalf("the voters' checksums are %+v (%v)", sums, err)
		}
		f.must(f.start(4, "v1"))
		if st, err := f.agent(4).Host().Group(unlistedGroup).Status(f.ctx); err != nil || !strings.Contains(st.Stopped, givenUp) {
			t.Fatalf("host 4 has %+v (%v)", st, err)
		}
	})
}

// The survivor waits for a record that only the fleet can write.
func TestTheApplicationsOwnRecoveryOfAnUnlistedGroupCanBeFinished(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithUnlistedLost(t)
		survivor := f.planRecovery(unlistedGroup, 4, 5, 6).Survivor
		f.must(f.agent(survivor).Host().Group(unlistedGroup).Recover(f.ctx))
		plan, err := f.PlanRecovery(f.ctx, unlistedGroup, nil)
		f.must(err)
		f.must(f.Recover(f.ctx, plan))
		f.expectUnlistedCountsOn()
		f.must(f.AddReplica(f.ctx, unlistedGroup, 1))
	})
}

// The unlisted group is on hosts 4 to 6, so no host that answers knows of it.
func TestNoHostIsRetiredWhileAllHostsOfItsUnlistedGroupAreSilent(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 7)
		f.awaitStatus("the hosts have announced the group", func(Status) bool { return len(f.agent(1).Directory().Announced) == 3 })
		f.stop(4, 5, 6, 7)
		hasty := f.newClient(ClientOptions{Patience: 3 * time.Second})
		f.mustFail(hasty.RemoveHost(f.ctx, 5, nil), nil, "with hosts 4, 6")
		_, err := f.repairAsPlanned(5, 6)
		f.mustFail(err, nil, "with host 4")
		f.must(f.RemoveHost(f.ctx, 7, nil))
		f.expectRetired("7")
		f.must(f.repair(4, 5, 6))
		f.expectRetired("7,4,5,6")
	})
}

// withUnlistedOn456 starts a fleet whose hosts 4 to 6 hold only a group that the directory does not list.
func withUnlistedOn456(t *testing.T, hosts int) *testFleet {
	f := newFleet(t, hosts, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
	f.up("v1")
	_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup, "counter", 4, 5, 6)
	f.must(err)
	return f
}

func TestNoHostIsRetiredThoughItsUnlistedGroupWasNeverAnnounced(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		f.stop(4, 5, 6)
		f.mustFail(f.RemoveHost(f.ctx, 5, nil), nil, "not retired")
	})
}

func TestNoHostIsRetiredThatHasJustBecomeAVoterOfAnUnlistedGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 7)
		f.must(f.agent(4).Host().Group(unlistedGroup).AddVoter(f.ctx, 7, f.agent(7).Self().Raft))
		f.stop(7, 4, 5, 6)
		f.mustFail(f.newClient(ClientOptions{Patience: 3 * time.Second}).RemoveHost(f.ctx, 7, nil), nil, "not retired")
	})
}

func TestAFoundingThatFailsSpoilsNoBackupAndIsForgotten(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		_, err := f.agent(1).Host().Create(f.ctx, unlistedGroup, "no such kind", 1, 2, 3)
		f.mustFail(err, afloat.ErrInvalid)
		f.backUp(1, 2)
		expected := &f.agent(2).expected
		expected.mu.Lock()
		expected.until[unlistedGroup] = time.Now()
		expected.mu.Unlock()
		f.must(sleep(f.ctx, 3*announceGap))
		if said := f.agent(1).Directory().Announced[2]; said.HoldsUnlisted || len(said.Unlisted) > 0 {
			t.Errorf("host 2 still announces %+v", said)
		}
		f.backUp(1, 2)
	})
}

// Each host is refilled before the next loses its disk, and so the directory outlasts every note of the founding.
func TestAFleetRefusesASecondFoundingThoughEveryDiskIsNew(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		_, err := f.agent(1).Host().Create(f.ctx, unlistedGroup, "counter", 1)
		f.must(err)
		for id := range afloat.HostID(3) {
			f.renew(id + 1)
			f.awaitStatus("it has the directory", func(Status) bool { return f.agent(id+1).Directory() != nil })
			f.accept(id + 1)
			f.awaitHealth()
		}
		_, err = f.agent(1).Host().Create(f.ctx, unlistedGroup, "counter", 1)
		f.mustFail(err, afloat.ErrExists, "NeverServed")
		_, err = f.agent(1).Host().Create(f.ctx, unlistedGroup+1, "counter", 1)
		f.must(err)
	})
}

// The first call got as far as the announcement, which outlasts the restart.
func TestAFoundingIsRepeatedThoughItsFounderRestartedJustAfterAnnouncingIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		_, err := f.agent(1).enlist(f.ctx, unlistedGroup, []afloat.HostID{1, 2, 3})
		f.must(err)
		f.stop(1)
		f.must(f.start(1, "v1"))
		_, err = f.agent(1).Host().Create(f.ctx, unlistedGroup, "counter", 1, 2, 3)
		f.must(err)
	})
}
