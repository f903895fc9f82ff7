package fleet

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startTaught returns a fleet in which only host 3 has the right count of 1. Host 1 has passed on a faulty build, and host 2 has taken its snapshot.
func startTaught(t *testing.T) *testFleet {
	f := newFleet(t, 3, 1, 3)
	f.amendRelease = map[string]func(*afloat.Kind){"v2": withFlaw(wrongAmount)}
	f.up("v1").must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1}}))
	_, err := f.add(1, afloat.RequestID{})
	f.must(err)
	f.snapshotAll(1)
	f.must(f.Refill(f.ctx, 1, 2, 1))
	return f
}

// snapshotAll has a host's replica of group 1 take a snapshot with every write.
func (f *testFleet) snapshotAll(id afloat.HostID) {
	_, err := f.agent(id).Host().Group(1).Read(f.ctx, nil)
	f.must(errors.Join(err, f.agent(id).Host().Group(1).Snapshot(f.ctx)))
}

func (f *testFleet) expectCountOfOne() {
	f.t.Helper()
	f.expectEqualReplicas()
	if n, err := f.count(1); err != nil || n != 1 {
		f.t.Fatalf("the count is %d, %v", n, err)
	}
}

func TestAnOldReplicaThatHasTakenTheNewBuildsStateDoesNotOutvoteOneThatHasNot(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string][]afloat.HostID{"at once": nil, "after its restart": {2}, "after restarts of both": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startTaught(t)
				if st := f.awaitHealth(); !mentions(st.Notices, "fewer than two replicas of the old build") {
					t.Fatalf("the notices are %q", st.Notices)
				}
				for _, id := range restarted {
					f.stop(id)
					f.must(f.start(id, "v1"))
					f.awaitHealth()
				}
				f.mustFail(f.Back(f.ctx, Rollout{}), ErrDiffers, "--from 3")
				f.must(errors.Join(f.Refill(f.ctx, 1, 1, 3), f.Refill(f.ctx, 1, 2, 3)))
				f.must(f.Back(f.ctx, Rollout{}))
				f.expectCountOfOne()
			})
		})
	}
}

func TestStatusKnowsAfterARestartThatAnOldReplicaHasTheNewBuildsState(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startTaught(t)
		f.awaitStatus("host 2 has noted its teacher", func(Status) bool {
			data, _ := f.agent(2).Host().Storage().Note(taughtNote)
			return len(data) > 0
		})
		f.reboot(2, "v1")
		if st := f.awaitHealth(); !mentions(st.Notices, "fewer than two replicas of the old build") {
			t.Fatalf("the notices are %q", st.Notices)
		}
	})
}

func TestTheLastRightStateIsNotSetAsideWhenTheNewBuildComesToItsHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startTaught(t)
		f.snapshotAll(3)
		f.reboot(3, "v2") // A rollout would compare the host first.
		f.mustFail(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{3}}), ErrDiffers, "than host 3", "no reference")
		f.must(f.EndProbation(f.ctx, 3))
		f.must(errors.Join(f.Refill(f.ctx, 1, 1, 3), f.Refill(f.ctx, 1, 2, 3)))
		f.must(f.Back(f.ctx, Rollout{}))
		f.expectCountOfOne()
	})
}

func TestABackupInARolloutTakesAStateThatTheOldBuildHasComputed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startTaught(t)
		f.must(f.Transfer(f.ctx, 1, 1))
		saved, err := f.BackupFleet(f.ctx, t.TempDir(), nil)
		if f.must(err); saved.Groups[0].Host != 3 {
			t.Fatalf("the group was saved from host %d", saved.Groups[0].Host)
		}
	})
}

func TestAnOldReplicaThatRotsInARolloutIsSetAsideByOriginalOnes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		rots := false
		f.amendRelease = map[string]func(*afloat.Kind){"v1": func(k *afloat.Kind) {
			if rots {
				withFlaw(wrongAmount)(k)
			}
		}}
		f.up("v1").awaitStatus("host 3 knows that its replica is original", func(Status) bool { return f.agent(3).lineage.settled.Load() != nil })
		f.must(f.Forward(f.ctx, Rollout{To: Goal{"v2", "flat"}, Hosts: []afloat.HostID{1}}))
		f.stop(2)
		rots = true
		f.must(f.start(2, "v1"))
		rots = false
		f.awaitHealth()
		_, err := f.add(1, afloat.RequestID{})
		f.must(err)
		c, err := f.comparerFor(1).compare(f.ctx, Placement{Group: 1, Hosts: []afloat.HostID{1, 2, 3}}, nil)
		if f.must(err); c.state.agreement != diverged || len(c.state.dissenters) != 1 || c.state.dissenters[0] != 2 {
			t.Fatalf("the verdict is %+v", c.state)
		}
	})
}

func TestAnExportOfAHostOnProbationIsPartial(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.leaveCanaryOnProbation()
		f.stop(1)
		f.mustFail(CheckExport(f.config(1, "v2")), afloat.ErrPartialBackup, "on probation")
		named := f.config(1, "v2")
		named.Cluster = f.file.Name
		f.mustFail(CheckKeptExport(named), afloat.ErrPartialBackup, "on probation")
		f.must(f.start(1, "v2"))
		f.awaitHealth()
		f.must(f.Forward(f.ctx, Rollout{Hosts: []afloat.HostID{1}}))
		f.stop(1)
		f.must(CheckExport(f.config(1, "v2")))
	})
}

// The host has no peer to be compared with.
func TestOutsideARolloutAProbationDoesNotMakeTheExportOfAKeptBackendPartial(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.stop(1, 2, 3)
		f.must(f.start(1, "v2"))
		f.stop(1)
		c := f.config(1, "v2")
		c.Cluster = f.file.Name
		f.mustFail(CheckExport(c), afloat.ErrPartialBackup, "on probation")
		f.must(CheckKeptExport(c))
	})
}
