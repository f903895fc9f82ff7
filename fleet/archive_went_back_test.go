package fleet

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// snapshotDisks stops hosts to copy their disks, starts them again, and returns a function that reboots them on
// those copies.
func (f *testFleet) snapshotDisks(hosts ...afloat.HostID) (putBack func()) {
	saved := map[afloat.HostID]string{}
	f.stop(hosts...)
	for _, id := range hosts {
		saved[id] = f.t.TempDir()
		f.must(os.CopyFS(saved[id], os.DirFS(f.config(id, "v2").Dir)))
		f.must(f.start(id, "v2"))
	}
	return func() {
		f.stop(hosts...)
		for _, id := range hosts {
			config := f.config(id, "v2")
			entries, err := os.ReadDir(config.Dir)
			f.must(err)
			for _, e := range entries {
				f.must(os.RemoveAll(config.Dir + "/" + e.Name()))
			}
			f.must(os.CopyFS(config.Dir, os.DirFS(saved[id])))
			f.must(os.RemoveAll(config.RuntimeDir))
		}
		for _, id := range hosts {
			f.must(f.start(id, "v2"))
		}
	}
}

func (f *testFleet) addTimes(group afloat.GroupID, client uint64, times int) {
	for seq := range uint64(times) {
		_, err := f.add(group, afloat.RequestID{Client: client, Seq: seq + 1})
		f.must(err)
	}
}

func TestAnArchiverFencesAFleetWhoseDisksWereAllPutBack(t *testing.T) {
	t.Parallel()
	for name, writesSince := range map[string]int{"a shorter log": 0, "another log": 40, "after a cut without a quorum": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				live := startFleet(t, 3, 1, 3, "v2")
				live.addTimes(1, 7, 1)
				store := live.newArchive()
				putBack := live.snapshotDisks(1, 2, 3)
				for turn := range 9 { // So the two histories do not reach the same term.
					live.must(live.Transfer(live.ctx, 1, afloat.HostID(1+turn%3)))
				}
				live.addTimes(1, 8, 5)
				a := live.archiveTo(store, 0)
				a.awaitCut()
				live.mustFail(a.stop(), context.Canceled)
				putBack()
				live.addTimes(1, 10, writesSince)
				if writesSince == 1 { // as when the archiver has met the hosts before their election
					last, err := timeline.Last(live.ctx, store)
					live.must(err)
					uneven := *last
					uneven.Time, uneven.Behind, uneven.Log, uneven.Snapshots = time.Now(), []afloat.GroupID{1}, nil, nil
					live.must(timeline.Append(live.ctx, store, last, &uneven))
				}

				a = live.archiveTo(store, 0)
				for said := a.trouble.Load(); said == nil || !strings.Contains((*said).Error(), "is fenced"); said = a.trouble.Load() {
					if a.last.Load() != nil {
						t.Fatalf("the archiver has gone on with %s", a.last.Load())
					}
					live.must(sleep(live.ctx, 10*time.Millisecond))
				}
				live.awaitStatus("it names the loss", func(st Status) bool {
					return slices.ContainsFunc(st.Problems, func(p string) bool { return strings.Contains(p, "lacks writes that its archive has") })
				})
				newest, err := timeline.Newest(live.ctx, store, nil)
				live.must(err)
				if _, counts := live.backupAt(live.newCopy(), store, newest); counts[0] != 6 {
					t.Errorf("the newest cut has %d writes of 6", counts[0])
				}

				live.must(live.Unfence(live.ctx))
				live.addTimes(1, 11, 1)
				if _, counts := live.backupAt(live.newCopy(), store, a.awaitCut()); counts[0] != uint64(2+writesSince) {
					t.Errorf("after the writes were given up, the archive has %d", counts[0])
				}
			})
		})
	}
}

// An attempt that fails for one host has told the others. The script fixes2/3 follows the advice on real hosts.
func TestAnArchiverThatHasFencedSomeHostsSaysHowToUndoThat(t *testing.T) {
	t.Parallel()
	cause := errors.New("the build of host 3 cannot be fenced")
	err := wentBackError("group 1 lacks writes", final(cause))
	if said := err.Error(); !errors.Is(err, cause) || strings.Contains(said, "not fenced") || !strings.Contains(said, "afloat fence --undo") {
		t.Errorf("the archiver says: %s", said)
	}
}

// Such a cut is what a drill on copies of the machines leaves, if its archiver writes to the same place.
func TestACutOfAnotherHistoryDoesNotFenceHostsThatHaveRunAllAlong(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 1, 1, "v2")
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		a.awaitCut()
		live.mustFail(a.stop(), context.Canceled)
		last, err := timeline.Last(live.ctx, store)
		live.must(err)
		ahead := *last
		ahead.Groups, ahead.Log, ahead.Snapshots = slices.Clone(last.Groups), nil, nil
		ahead.Groups[0].Index += 100
		live.must(timeline.Append(live.ctx, store, last, &ahead))
		live.archiveTo(store, 0).awaitCut()
		live.addTimes(1, 7, 1)
	})
}
