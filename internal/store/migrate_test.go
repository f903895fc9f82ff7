package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// live returns a rig on real files, with the real clock, whose store runs itself.
func live(t *testing.T, backends ...string) *rig {
	r := newRig(t, 1, backends...)
	r.options.FS, r.options.Dir, r.options.Now = nil, t.TempDir(), nil
	t.Cleanup(func() { _ = r.Close() }) // before the folder is removed
	return r
}

func TestAnyBackendMirrorsAnyOtherUnderLoadAndBack(t *testing.T) {
	t.Parallel()
	bothWays(t, anyBackendMirrorsAnyOtherUnderLoadAndBack)
}

func anyBackendMirrorsAnyOtherUnderLoadAndBack(t *testing.T, shares bool) {
	names := []string{"flat", "pebble", "bolt"}
	for _, from := range names {
		for _, to := range names {
			if from == to {
				continue
			}
			t.Run(from+" to "+to, func(t *testing.T) {
				t.Parallel()
				r := live(t, from, to).shareBlobs(shares)
				r.open()
				r.Run()
				r.churn(30)
				stop := readAllTheTime(r)
				r.migrateUnderLoad(to)
				r.churn(10)
				r.check()
				stop()
				r.stopCleanly()
				r.open()
				r.Run()
				stop = readAllTheTime(r)
				r.migrateUnderLoad(from)
				stop()
				r.check()
				r.stopCleanly()
				v, err := VerifyOffline(r.options)
				if err != nil || v.Authority != from || v.Mirror != to {
					t.Fatalf("%+v, %v", v, err)
				}
			})
		}
	}
}

// readAllTheTime takes backups until stopped. Each must be a whole, valid stream.
func readAllTheTime(r *rig) (stop func()) {
	var stopped atomic.Bool
	var reader sync.WaitGroup
	s := r.Store
	reader.Go(func() {
		for !stopped.Load() {
			var b bytes.Buffer
			err := s.Backup(&b)
			_, headerErr := ReadBackupHeader(&b)
			if err := errors.Join(err, headerErr, backend.Import(&b, newHistory(0).model)); err != nil {
				r.t.Errorf("backup during a migration: %v", err)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	return func() { stopped.Store(true); reader.Wait() }
}

// Here the writer and the mirror race for real, on a disk so fast that they meet often.
func TestSwitchingToAndFroWhileLogsAreRewrittenLosesAndRevivesNothing(t *testing.T) {
	t.Parallel()
	bothWays(t, switchingToAndFroWhileLogsAreRewrittenLosesAndRevivesNothing)
}

func switchingToAndFroWhileLogsAreRewrittenLosesAndRevivesNothing(t *testing.T, shares bool) {
	r := newRig(t, 5).shareBlobs(shares)
	r.options.Now = nil
	r.open()
	r.Run()
	rounds := 10
	if long {
		rounds = 2000
	}
	for i := range rounds {
		r.migrateUnderLoad(r.options.Drivers[(i+1)%2].Name)
		r.churn(r.rng.IntN(20))
		r.check()
	}
}

func TestWritesAfterARollbackSurviveTheNextMigration(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.migrate("twin")
	r.churn(30)
	r.migrate("flat")
	r.stopCleanly()

	// The old release cannot keep the mirror, and rewrites logs behind its back.
	r.openAs(r.oldRelease())
	r.check()
	r.churn(100)
	if status := r.Status(); status.Stage != Idle || status.Mirror != "twin" {
		t.Fatalf("%+v", status)
	}
	r.stopCleanly()

	r.open()
	r.migrate("twin")
	r.check()
}

func TestAMirrorThatMissedWritesIsReconciledBeforeItCounts(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.write(r.create(1, 20, 10))
	r.migrate("twin")
	r.detach()
	r.write(r.replace(1, 8, 2, 10)) // the mirror's log is now the longer, and wrong
	r.write(r.replace(1, 10, 0, 0)) // and its term and vote are old
	r.crash(true)
	r.open()
	if got := r.Status().Stage; got == Following {
		t.Fatal("the mirror counts as verified straight after a crash")
	}
	r.migrate("flat")
	r.check()
}

func TestTheMirrorFollowsEveryKindOfUpdate(t *testing.T) {
	t.Parallel()
	bothWays(t, theMirrorFollowsEveryKindOfUpdate)
}

func theMirrorFollowsEveryKindOfUpdate(t *testing.T, shares bool) {
	for i := range uint64(8) {
		r := newRig(t, i/2).shareBlobs(shares)
		r.open()
		r.mirrorOnly("twin")
		for range 20 {
			if i%2 == 1 { // so that it follows by copying
				r.detach()
			}
			r.churn(10)
			r.checkMirror()
		}
		ours, _ := r.authority.Blobs()
		theirs, _ := r.follower.Blobs()
		if !slices.Equal(ours, theirs) {
			t.Fatalf("the authority has blobs %v, the mirror %v", ours, theirs)
		}
	}
}

func TestAReadThatMeetsAnUnsyncedRewriteIsNotCopied(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	authority := r.spyOn("flat")
	r.options.Drivers[1] = bigFlat("twin")
	r.open()
	r.write(r.create(1, 24, 64<<10))
	r.must(r.Migrate("twin", ""))
	r.workUntil("a part of the log", func() bool { return r.Status().CopiedBytes > 0 })

	// The new entries are visible, but the mirror has not been told. If it took
	// them, its log would end in the right term and begin in the wrong one.
	authority.before = func(call string) error {
		if call == "Sync" {
			authority.before = nil
			r.mirrorStep()
			r.must(r.follower.Sync())
		}
		return nil
	}
	r.write(r.replace(1, 2, 23, 64<<10))
	r.crash(true)
	r.open()
	r.workUntil("the switch", func() bool { return r.Status().Authority == "twin" })
	r.check()
}

func TestWhatAPausedMirrorMissesIsCopiedFromTheAuthority(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.options.Drivers = []backend.Driver{bigFlat("flat"), bigFlat("twin")}
	r.open()
	r.write(r.create(1, 1, 1))
	r.mirrorOnly("twin")
	r.must(r.Pause())
	for range 5 {
		r.Work()
		r.write(r.extend(1, 4, 1<<20))
	}
	r.write(r.extend(1, 1, 1))
	r.must(r.Resume())
	r.drain()
	if last, _ := r.follower.Replica(1); last.Last != 22 || r.Status().CopiedBytes < 20<<20 || !r.Status().MirrorAttached {
		t.Fatalf("the mirror ends at %d: %+v", last.Last, r.Status())
	}
}

func TestPauseLastsAcrossARestartAndWritesNothingToTheMirror(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.wantErr(r.Pause(), ErrNoMirror)
	r.must(r.Migrate("twin", ""))
	r.Work()
	r.must(r.Pause())
	dir := r.current().Mirror.Dir("/data")
	before := files(t, r.disk, dir)
	r.churn(10)
	r.crash(false)
	r.open()
	r.churn(10)
	if r.drain(); r.Status().Stage != Paused || !maps.Equal(before, files(t, r.disk, dir)) {
		t.Fatalf("%+v", r.Status())
	}
	r.must(r.Resume())
	r.workUntil("the switch", func() bool { return r.Status().Authority == "twin" })
	r.check()
}

func (r *rig) wantFolders(want ...string) {
	r.t.Helper()
	r.drain()
	var got []string
	list, _ := r.disk.List("/data")
	for _, info := range list {
		if name, _, _ := strings.Cut(info.Name, "-"); info.IsDir {
			got = append(got, name)
		}
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the store has the folders %v, want %v", got, want)
	}
}

func TestAbortDropsANewMirrorButKeepsTheWayBack(t *testing.T) {
	t.Parallel()
	r := started(t, "flat", "twin", "third")
	r.must(r.Migrate("twin", ""))
	r.Work()
	r.must(r.Abort())
	r.wantFolders("flat")

	r.migrate("twin")
	r.must(r.Migrate("flat", ""))
	r.must(r.Abort())
	r.wantFolders("flat", "twin")
	if status := r.Status(); status.Authority != "twin" || status.Stage != Following {
		t.Fatalf("%+v", status)
	}

	r.migrate("third")
	r.wantFolders("third", "twin")
	r.must(r.DropMirror())
	r.wantFolders("third")
	r.check()
}

func TestTheMirrorMayBeOnAnotherMount(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRename && strings.Count(op.Path, "/") <= 2 && op.Path != "/data/STORE" && op.Path != "/data/VERIFIED" && !strings.HasPrefix(op.Path, "/mnt/WITNESS-") {
			t.Errorf("a backend's folder was renamed to %s", op.Path)
		}
		return nil
	})
	r.must(r.Migrate("twin", "/mnt"))
	r.reach(Following)
	r.churn(10)
	r.crash(true)
	r.open()
	r.check()
	r.must(r.DropMirror())
	r.wantFolders()
	r.migrate("flat")
	r.must(r.DropMirror())
	r.wantFolders("flat")
	if left := files(t, r.disk, "/mnt"); len(left) > 0 {
		t.Fatalf("left behind: %v", slices.Collect(maps.Keys(left)))
	}
}

func TestTooLittleSpaceIsRefusedBeforeTheCopy(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.disk.SetCapacity(r.disk.Used() + reserveBytes(0))
	before := files(t, r.disk, "/data")
	r.wantErr(r.Migrate("twin", ""), ErrNoSpace)
	if !maps.Equal(before, files(t, r.disk, "/data")) {
		t.Fatal("the refusal changed the store")
	}
}

// Each kind of failure is made to strike the mirror at each of its steps in turn.
func TestAFailingMirrorNeverStopsTheAuthorityAndIsMadeAfresh(t *testing.T) {
	t.Parallel()
	bothWays(t, aFailingMirrorNeverStopsTheAuthorityAndIsMadeAfresh)
}

func aFailingMirrorNeverStopsTheAuthorityAndIsMadeAfresh(t *testing.T, shares bool) {
	for _, tc := range []struct {
		backend string
		stride  int
	}{{"twin", 3}, {"pebble", 23}} {
		if long {
			tc.stride = 1
		}
		t.Run(tc.backend, func(t *testing.T) {
			t.Parallel()
			for step, struck := 0, true; struck; step += tc.stride {
				struck = failMirrorAt(t, tc.backend, step, []error{syscall.EIO, syscall.ENOSPC}[step%2], shares)
			}
		})
	}
}

func failMirrorAt(t *testing.T, name string, step int, cause error, shares bool) (struck bool) {
	r := newRig(t, 1, "flat", name).shareBlobs(shares)
	r.open()
	r.churn(15)
	var steps atomic.Int64
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && strings.Contains(op.Path, name+"-") && steps.Add(1) > int64(step) {
			return cause
		}
		return nil
	})
	r.must(r.Migrate(name, ""))
	r.must(r.Migrate("flat", ""))
	r.churn(20)
	r.check()
	r.disk.SetFault(nil)

	// A sync that failed has abandoned pages which still read back well. Only a
	// power cut shows whether the store went on to trust them.
	r.must(r.Migrate(name, ""))
	for try := 0; r.Status().Authority != name; try++ {
		if r.pass(lastRetry); try == 3 {
			t.Fatalf("failing at step %d with %v: %+v", step, cause, r.Status())
		}
		r.drain()
	}
	r.crash(true)
	r.open()
	r.check()
	r.stopCleanly()
	return steps.Load() > int64(step)
}

func TestAMirrorWhoseSyncFailedIsNeverUsedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	mirror := r.spyOn("twin")
	r.open()
	r.churn(10)
	r.must(r.Migrate("twin", ""))
	spoiled := r.current().Mirror.Instance
	mirror.before = func(call string) error { return map[string]error{"Sync": syscall.EIO}[call] }
	r.reach(Failed)
	mirror.before = nil
	r.crash(false)
	r.open()
	if r.reach(Following); r.current().Authority.Instance == spoiled {
		t.Fatal("it reads back well, but nobody knows what is on the disk")
	}
	r.wantFolders("flat", "twin")
}

func TestCopyingIsTrueFromTheBulkCopyToTheSwitch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 1))
	r.snapshot(1, bulkBytes*3/4)
	r.must(r.Migrate("twin", ""))
	for done := int64(0); r.Work() && r.Status().Authority != "twin"; {
		status := r.Status()
		if !r.Copying() || status.DoneBytes < done-1000 || status.DoneBytes > status.TotalBytes {
			t.Fatalf("copying is %v at %+v", r.Copying(), status)
		}
		done = status.DoneBytes
	}
	for more := true; more; more = r.Work() { // while the former authority is read again
		if status := r.Status(); r.Copying() || status.Stage != Following {
			t.Fatalf("copying is %v at %+v", r.Copying(), status)
		}
	}
	if status := r.Status(); status.DoneBytes != status.TotalBytes {
		t.Fatalf("%+v", status)
	}
}

func TestAMigrationIntoAFolderSucceedsOnlyIfTheAuthorityEndsUpThere(t *testing.T) {
	r := started(t)
	r.must(r.Migrate("flat", "/data"))
	r.must(r.Migrate("twin", "/first"))
	r.reach(Following)
	r.must(r.Migrate("twin", "/first/"))
	if err := r.Migrate("twin", "/second"); err == nil {
		t.Fatalf("the move has succeeded, and the authority is in %s", r.current().Authority.Parent)
	}
	r.migrate("flat") // as the refusal advises
	r.must(r.Migrate("twin", "/second"))
	r.reach(Following)
	if got := r.current().Authority.Parent; got != "/second" {
		t.Fatalf("the authority is in %q", got)
	}
	r.check()
}
