package store

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
)

// fill does what another program might: it leaves the disk not one byte.
func (r *rig) fill() {
	for used := int64(-1); used != r.disk.Used(); r.disk.SetCapacity(used) { // a running store may grow its reserve meanwhile
		used = r.disk.Used()
	}
}

func (r *rig) makeRoom() { r.disk.SetCapacity(1 << 40) }

// workFor lets time pass, with all the work that there is done at each second.
func (r *rig) workFor(d time.Duration) {
	for r.drain(); d > 0; d -= spaceInterval {
		r.pass(spaceInterval)
		r.drain()
	}
}

// eachBackend runs a test on flat and on Pebble, with a reserve that is to
// Pebble's memory here as it is in production.
func eachBackend(t *testing.T, test func(r *rig)) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, name)
			r.options.ReserveBytes = 2 << 20
			test(r)
		})
	}
}

// A mirror can be made again; a stopped majority cannot serve.
func TestAFullDiskCostsTheMirrorBeforeItCostsTheAuthority(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.mirrorOnly("twin")
	r.disk.SetCapacity(r.disk.Used() + 100_000)
	for range 50 { // half of what the mirror takes
		if err := r.try(Write{Updates: []backend.Update{r.extend(1, 1, 10_000)}}); err != nil {
			t.Fatalf("the store stopped while its mirror held half of the disk: %v", err)
		}
		if r.drain(); r.Space().Full {
			t.Fatalf("writes are refused although the mirror's room would do: %+v", r.Status())
		}
	}
	r.wantFolders("flat")
	r.check()
}

func TestAFillingDiskCostsKeptLogThenTheMirrorThenWrites(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.mirrorOnly("twin")
	r.ExpectSnapshot(t, 200_000)
	var free int64
	for free = 1 << 20; r.Status().Mirror != ""; free -= 1000 {
		before := r.Space()
		r.disk.SetCapacity(r.disk.Used() + free)
		if r.workFor(lasting); r.Space().Full || r.Status().Mirror == "" && before.Pressure < 0.99 {
			t.Fatalf("with %d bytes free, %+v came after %+v", free, r.Status(), before)
		}
	}
	for r.drain(); !r.Space().Full; free -= 1000 {
		r.disk.SetCapacity(r.disk.Used() + free)
		r.Work()
	}
	if space := r.Space(); space.Exhausted || free < 200_000 {
		t.Fatalf("no room was kept for the snapshot: %d bytes are free, and %+v", free, space)
	}
	r.makeRoom()
	if r.Work(); r.Space().Full || r.Space().Pressure > 0 {
		t.Fatalf("with room again: %+v", r.Space())
	}
}

func TestAMirrorThatWasDroppedForRoomIsRememberedAndCanBeMadeAgain(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	r.fill()
	r.workFor(lasting)
	r.wantFolders("twin")
	r.crash(true)
	r.open()
	if status := r.Status(); status.Evicted != "flat" || status.Mirror != "" || status.Err != nil {
		t.Fatalf("%+v", status)
	}
	r.makeRoom()
	r.migrate("flat")
	if r.checkMirror(); r.Status().Evicted != "" {
		t.Fatalf("%+v", r.Status())
	}
}

func TestAMigrationThatRunsOutOfRoomFailsUntilTheNextCommand(t *testing.T) {
	r := started(t)
	r.must(r.Migrate("twin", ""))
	r.Work()
	r.fill()
	r.wantFolders("flat")
	r.wantErr(r.Status().Err, ErrNoSpace)
	r.must(r.Abort())
	r.must(r.Status().Err)
}

// Whatever filled the disk, only a running host can delete a dead snapshot or drop a mirror.
func TestAStoreStartsOnADiskThatItsOwnGarbageFills(t *testing.T) {
	for _, reserveHasGrown := range []bool{false, true} {
		eachBackend(t, func(r *rig) {
			r.open()
			r.write(r.create(1, 10, 1000))
			w, err := r.CreateSnapshot(1) // never finished, so it is garbage to the next start
			r.must(err)
			_, err = w.Write(r.bytes(4 * backend.ChunkBytes))
			r.must(err)
			if reserveHasGrown {
				r.pass(spaceInterval)
				r.Work()
			}
			r.fill()
			for r.try(Write{Updates: []backend.Update{r.extend(1, 1, 1000)}}) == nil {
			}
			r.crash(false)
			if r.fill(); reserveHasGrown {
				r.disk.SetCapacity(r.disk.Used() - 64<<10) // so that it gains nothing by what it trims
			}
			r.open()
			if r.drain(); r.Space().Full {
				r.t.Fatalf("the garbage was not deleted: %+v", r.Status())
			}
		})
	}
}

func TestAStoreStartsAgainAndAgainOnADiskThatIsKeptFull(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.open()
		r.write(r.create(1, 100, 5000))
		// Pebble flushes that in the background. If the disk filled first, the flush would have to wait for room, which takes a running store.
		r.stopCleanly()
		r.open()
		for r.Work(); !r.Space().Exhausted; r.Work() {
			r.fill()
			r.write(r.extend(1, 1, 1000))
		}
		for i := range 6 {
			r.crash(i%2 == 0)
			r.fill()
			r.open()
			r.check()
		}
		r.stopCleanly()
		r.fill()
		_, err := Inspect(r.options)
		r.must(err)
		_, err = VerifyOffline(r.options)
		r.must(errors.Join(err, Export(r.options, io.Discard)))
	})
}

// takeInodes has another program take every free inode. A new file then needs one that has been removed since.
func (r *rig) takeInodes() {
	var free atomic.Int64
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRemove && strings.Contains(op.Path, spareName) {
			free.Add(1)
		}
		if op.Kind == disk.OpCreate && free.Add(-1) < 0 {
			free.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestAStoreStartsAndGoesBackWithNoFreeInode(t *testing.T) {
	r := newRig(t, 1, "flat", "pebble")
	r.options.ReserveBytes, r.options.AllowStale = defaultReserveBytes, false
	r.open()
	r.write(r.create(1, 100, 5000))
	r.migrate("pebble")
	r.idle()
	for range 10 { // which takes more spare files than there are, unless they are made again
		r.crash(false)
		r.takeInodes()
		r.open()
		r.disk.SetFault(nil)
		r.idle()
	}
	r.crash(false)
	r.takeInodes()
	r.goBackAlone()
	r.check()
}

func TestAWriteThatFindsNoRoomWaitsForSome(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.open()
		r.write(r.create(1, 100, 5000))
		r.Work()
		r.Run()
		r.fill()
		done := make(chan error, 1)
		update := r.extend(1, 200, 10_000) // more than the whole reserve
		r.Submit(Write{Updates: []backend.Update{update}, Done: func(err error) { done <- err }})
		r.workUntil("the end of the reserve", func() bool { return r.Space().Exhausted || len(done) > 0 })
		if _, err := r.Entries(1, 1, 100, 1); err != nil || len(done) > 0 {
			r.t.Fatalf("a read got %v, and the store is %+v", err, r.Status())
		}
		r.makeRoom()
		r.must(<-done)
		r.must(r.model.Apply(backend.Batch{Updates: []backend.Update{update}}))
		r.workUntil("room", func() bool { return !r.Space().Full })
		r.crash(true)
		r.open()
		r.check()
	})
}

// The disk says that it has room, so the store learns the truth only from the backend's own write.
func TestAWriteThatIsRefusedInsideTheBackendIsRepeated(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.open()
		r.Run()
		var refusals atomic.Int32
		r.disk.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpWrite && refusals.Add(1) <= int32(folder.LogAllowance)+3 { // so it must wait too
				return syscall.ENOSPC
			}
			return nil
		})
		r.write(r.create(1, 10, 1000))
		r.crash(true)
		r.open()
		r.check()
	})
}

func TestCloseEndsAWaitForRoom(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.open()
		r.write(r.create(1, 100, 5000))
		r.Run()
		r.fill()
		done := make(chan error, 1)
		r.Submit(Write{Updates: []backend.Update{r.extend(1, 200, 10_000)}, Done: func(err error) { done <- err }})
		r.workUntil("the end of the reserve", func() bool { return r.Space().Exhausted })
		r.stopCleanly()
		r.wantErr(<-done, ErrClosed)
	})
}

// The kernel may have dropped the pages, whatever the reason.
func TestASyncThatFindsNoRoomIsAFailedSync(t *testing.T) {
	r := started(t)
	failed := false
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpSync && !failed {
			failed = true
			return syscall.ENOSPC
		}
		return nil
	})
	r.wantErr(r.try(Write{Updates: []backend.Update{r.create(1, 1, 1)}}), syscall.ENOSPC)
	<-r.Failed()
}

func TestGoingBackToACompleteMirrorNeedsNoReserve(t *testing.T) {
	for _, free := range []int64{100 << 20, 0} {
		r := newRig(t, 1, "flat", "pebble")
		r.options.ReserveBytes = defaultReserveBytes
		r.open()
		r.churn(40)
		r.migrate("pebble")
		r.stopCleanly()
		r.disk.SetCapacity(r.disk.Used() + free)
		r.must(Rollback(r.options, "flat"))
		r.fill()
		r.openAs(r.oldRelease())
		r.check()
	}
}

// A shared snapshot is freed only when both backends have deleted it, and here only the authority does.
func TestOnAShortDiskSnapshotsWaitForTheMirror(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 1, 1), r.create(2, 1, 1))
	r.snapshot(1, 20_000)
	r.snapshot(2, 20_000)
	r.mirrorOnly("twin")
	r.ExpectSnapshot(t, 20_000)
	r.disk.SetCapacity(r.disk.Used() + 130_000)
	r.drain()
	for g := backend.GroupID(1); ; g = 3 - g {
		w, err := r.CreateSnapshot(g)
		if err != nil {
			r.wantErr(err, ErrBusy)
			break
		}
		w.Release()
		r.snapshot(g, 20_000)
		for r.upkeep() {
		}
		if r.watchSpace(); r.Space().Full || r.reserve.Left(folder.MirrorAllowance) < 0 {
			t.Fatalf("snapshots have outrun the mirror: %+v", r.Status())
		}
	}
	r.drain()
	r.snapshot(2, 20_000)
	r.checkMirror()
}

// Only an operator deletes that file, so what it took from the reserve would never come back.
func TestAReplicaThatIsSetAsideTakesNothingFromTheReserve(t *testing.T) {
	r := newRig(t, 1)
	r.options.ReserveBytes = 2 << 20
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.drain()
	reserve := r.reserve.HeldBytes()
	r.disk.SetCapacity(r.disk.Used() + 500_000)
	_, err := r.SetAside(1)
	if left := r.reserve.HeldBytes(); left < reserve {
		t.Fatalf("the reserve has shrunk from %d bytes to %d (%v)", reserve, left, err)
	}
	r.wantErr(err, syscall.ENOSPC)
	r.makeRoom()
	_, err = r.SetAside(1)
	r.must(err)
}

func TestACopyThatCannotFitIsNotBegun(t *testing.T) {
	r := started(t)
	r.write(r.create(1, 100, 10_000))
	r.drain()
	r.disk.SetCapacity(r.disk.Used() + 500_000)
	r.disk.SetFault(func(op disk.Op) error {
		if strings.HasSuffix(op.Path, "next.tmp") {
			t.Error("it writes the copy")
		}
		return nil
	})
	_, err := r.SetAside(1)
	r.wantErr(err, syscall.ENOSPC)
}

// The mirror's own write finds the disk full before the watcher does.
func TestAMirrorThatRunsIntoAFullDiskIsReportedAsEvicted(t *testing.T) {
	r := started(t)
	r.write(r.create(1, 100, 10_000))
	r.migrate("twin")
	r.write(r.extend(1, 10, 10_000))
	r.fill()
	for r.mirrorStep() != rested {
	}
	if r.drain(); r.Status().Evicted != "flat" {
		t.Fatalf("the way back is gone, and the status does not say so: %+v", r.Status())
	}
}

func TestAPausedMirrorHoldsUpNoSnapshot(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 1, 1), r.create(2, 1, 1))
	r.snapshot(1, 20_000)
	r.snapshot(2, 20_000)
	r.mirrorOnly("twin")
	r.must(r.Pause())
	r.ExpectSnapshot(t, 20_000)
	r.disk.SetCapacity(r.disk.Used() + 130_000)
	r.drain()
	r.snapshot(1, 20_000)
	r.drain()
	r.snapshot(2, 20_000)
}

func TestTheWayBackNeedsNoQuota(t *testing.T) {
	r := switched(t)
	r.idle()
	r.detach()
	r.write(r.extend(1, 10, 10_000))
	r.crash(false)
	flat := r.current().Mirror.Dir("/data")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.HasPrefix(op.Path, flat) && op.Bytes > 50_000 {
			return syscall.EDQUOT
		}
		return nil
	})
	r.must(Rollback(r.tool(), "flat"))
	r.openAs(r.oldRelease())
	r.wantStanding(backend.Stale)
}

// Until the host calls Run, a write that finds no room cannot wait for some.
func TestNothingIsWrittenBetweenOpenAndRun(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.open()
		r.write(r.create(1, 1, 10))
		for range 12 { // each start leaves Pebble another table to compact
			r.crash(false)
			r.open()
			r.disk.SetFault(func(op disk.Op) error {
				if op.Kind == disk.OpWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			time.Sleep(10 * time.Millisecond) // the host connects, and restarts its replicas
			r.disk.SetFault(nil)
			r.write(r.extend(1, 1, 10))
		}
		r.check()
	})
}

// Otherwise it would be handed leaderships, and take writes, until the garbage is gone.
func TestAStoreThatStartsOnAFullDiskSaysSoAlthoughItHasGarbage(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.drain()
	r.storeSnapshot(1, &backend.Snapshot{}, 100) // which no state names
	r.crash(false)
	r.disk.SetCapacity(r.disk.Used() + 4000)
	if r.open(); !r.Space().Full {
		t.Fatalf("%+v", r.Status())
	}
}
