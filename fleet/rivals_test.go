package fleet

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Hosts 1 and 2 are each restored from a backup while the other is down, and each recovers both groups alone.
// Host 2 does so last, and takes two writes. The operator keeps its history.
func TestRivalRecoveriesBothStopUntilTheOperatorKeepsOne(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for name, lag := range map[string]time.Duration{"the later one's clock lags": time.Hour, "the clocks are right": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := newFleet(t, 2, 1, 2)
				f.allowTwoMinutes()
				f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2}}, []afloat.HostID{1, 2}
				cluster := f.up("v1").awaitHealth().ClusterID
				f.countTo(1)
				backups := f.backUp(1, 2)
				f.stop(1, 2)
				recoverOn := func(id afloat.HostID, now time.Time) {
					f.clock = func() time.Time { return now }
					f.accept(id)
					for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
						f.must(f.Recover(f.ctx, f.planRecovery(group, 3-id)))
					}
				}
				f.restoreInto(cluster, backups, 1)
				recoverOn(1, start)
				f.stop(1)
				f.restoreInto(cluster, backups, 2)
				recoverOn(2, start.Add(-lag))
				f.countTo(2)
				f.countTo(3)

				f.must(f.start(1, "v1"))
				f.expectRivalry("one is on host")
				for _, id := range []afloat.HostID{1, 2} {
					f.expectStopped(id)
					if aside, _ := filepath.Glob(filepath.Join(f.config(id, "v1").Dir, "set-aside", "*")); len(aside) > 0 {
						t.Fatalf("host %d has set aside %v", id, aside)
					}
				}
				f.stop(1)
				f.Client = f.newClient(ClientOptions{})
				recoverOn(2, start.Add(-lag))
				f.expectCount(3)

				f.must(errors.Join(f.start(1, "v1"), f.AddReplica(f.ctx, DirectoryGroup, 1), f.AddReplica(f.ctx, 1, 1)))
				f.awaitHealth()
				f.expectCount(3)
			})
		})
	}
}

// allowTwoMinutes is for a test with several recoveries, each of which waits for seconds.
func (f *testFleet) allowTwoMinutes() {
	ctx, cancel := testenv.WithLimit(context.Background(), f.t, 2*time.Minute)
	f.t.Cleanup(cancel)
	f.ctx = ctx
}

// expectRivalry waits until status tells the operator to choose a history of group 1, and checks that no plan chooses one.
func (f *testFleet) expectRivalry(detail string) {
	f.t.Helper()
	f.awaitStatus("status names the rivals", func(st Status) bool {
		return slices.ContainsFunc(st.Problems, func(p string) bool {
			return strings.Contains(p, "two recoveries of group 1 knew nothing") && strings.Contains(p, detail)
		})
	})
	_, err := f.PlanRecovery(f.ctx, 1, nil)
	f.mustFail(err, ErrRefused, detail)
}

// Host 1's backup is restored twice, under a clock that stands still. Host 2 joins the first history, and is down during the second restore.
func TestTwoRecoveriesThatMadeOneIncarnationBothStop(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 2, 1, 1)
		f.allowTwoMinutes()
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1}}, []afloat.HostID{1}
		cluster := f.up("v1").awaitHealth().ClusterID
		backups := f.backUp(1)
		recoverAt := func(now time.Time, dead ...afloat.HostID) {
			f.clock = func() time.Time { return now }
			f.accept(1)
			f.must(f.Recover(f.ctx, f.planRecovery(1, dead...)))
		}
		restore := func(later time.Duration) {
			f.stop(1)
			f.restoreInto(cluster, backups, 1)
			f.clock = func() time.Time { return time.Now().Add(later) }
			f.accept(1)
			f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup)))
			recoverAt(time.Unix(1_800_000_000, 0))
		}
		restore(0)
		f.must(f.AddReplica(f.ctx, 1, 2))
		f.stop(2)
		restore(time.Hour)
		f.countTo(1)

		f.must(f.start(2, "v1"))
		f.expectRivalry("made the same incarnation")
		f.expectStopped(1)
		f.expectStopped(2)
		f.stop(2)
		recoverAt(time.Now())
		f.expectCount(1)
	})
}

func TestARecoveryIsNoRivalOfThoseThatItsParentsKnew(t *testing.T) {
	const founding = afloat.Incarnation(7)
	first, second, rival, last := founding.Recovered(10), founding.Recovered(20), founding.Recovered(15), founding.Recovered(30)
	record := func(d *Directory, made afloat.Incarnation, shown ...afloat.Incarnation) *Directory {
		d = d.withAncestryOf(1, made, shown)
		d.noteRecovery(1, made)
		return d
	}
	// The record of the first was lost, but the second has seen its survivor.
	dir := record(new(Directory), second, first).withRecordOf(record(new(Directory), first))
	if contenders := dir.contenders(1); len(contenders) > 0 {
		t.Fatalf("the contenders are %v", contenders)
	}
	dir = dir.withRecordOf(record(new(Directory), rival, first))
	if contenders := dir.contenders(1); !slices.Equal(contenders, []afloat.Incarnation{rival}) {
		t.Fatalf("the contenders are %v", contenders)
	}
	if contenders := record(dir, last).contenders(1); len(contenders) > 0 {
		t.Fatalf("after a recovery that knew of all, the contenders are %v", contenders)
	}
}
