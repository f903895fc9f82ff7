package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// withWayBack returns a store of a megabyte on twin, whose mirror on flat is attached.
func withWayBack(t *testing.T) *rig {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.migrate("twin")
	r.idle()
	return r
}

// leave has another program take all of the disk but some bytes.
func (r *rig) leave(bytes int64) { r.disk.SetCapacity(r.disk.Used() + bytes) }

// loseMirror has a shortage last until the mirror is gone, and then ends it.
func (r *rig) loseMirror() {
	r.t.Helper()
	r.leave(10_000)
	r.workFor(lasting + spaceInterval)
	r.wantMirror("")
	r.makeRoom()
}

func (r *rig) wantMirror(name string) {
	r.t.Helper()
	if r.Status().Mirror != name {
		r.t.Fatalf("want the mirror %q: %+v", name, r.Status())
	}
}

func TestBriefShortagesCostKeptLogAndNotTheMirror(t *testing.T) {
	r := withWayBack(t)
	mirror := r.current().Mirror
	for range 3 {
		r.leave(10_000)
		if r.workFor(lasting - 2*spaceInterval); r.Space().Pressure < 1 || r.Space().Full {
			t.Fatalf("want all kept log given up, and no write refused: %+v", r.Status())
		}
		r.makeRoom()
		r.workFor(spaceInterval)
	}
	if r.current().Mirror != mirror {
		t.Fatalf("the mirror was given up: %+v", r.Status())
	}
}

func TestAShortageDoesNotCountWhileASnapshotIsWritten(t *testing.T) {
	r := withWayBack(t)
	w, err := r.CreateSnapshot(1)
	r.must(err)
	r.leave(10_000)
	r.workFor(3 * lasting)
	r.wantMirror("flat")
	w.Release()
	r.workFor(lasting)
	r.wantMirror("")
}

// Otherwise the host could be left unable to compact, even without its mirror.
func TestWritesAreRefusedWhenTheMirrorsRoomWouldNotDoAndThenNoSnapshotPutsOffItsEnd(t *testing.T) {
	r := withWayBack(t)
	w, err := r.CreateSnapshot(1)
	r.must(err)
	defer w.Release()
	r.ExpectSnapshot(t, 5<<20)
	r.leave(3 << 20)
	if r.drain(); !r.Space().Full {
		t.Fatalf("%+v", r.Status())
	}
	r.wantMirror("flat")
	r.workFor(lasting)
	r.wantMirror("")
}

// refuseMirror has the mirror's writes find no space, for as long as the result is true.
func (r *rig) refuseMirror() *atomic.Bool {
	full, dir := &atomic.Bool{}, r.current().Mirror.Dir("/data")
	full.Store(true)
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.HasPrefix(op.Path, dir) && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	r.Run()
	r.write(r.extend(1, 10, 1000))
	if r.Status().MirrorAttached {
		r.t.Fatalf("a mirror that lacks a write is attached: %+v", r.Status())
	}
	return full
}

func TestAMirrorThatFindsNoSpaceWaitsAndIsAttachedAgain(t *testing.T) {
	r := withWayBack(t)
	mirror := r.current().Mirror
	r.refuseMirror().Store(false)
	r.workUntil("the mirror's return", func() bool { r.pass(tick); return r.Status().MirrorAttached })
	if r.current().Mirror != mirror {
		t.Fatalf("the mirror was made afresh: %+v", r.Status())
	}
	r.crash(false)
	r.options.AllowStale = false
	r.goBackAlone()
	r.check()
}

// The disk says that it has room, as it does under a quota.
func TestAMirrorThatKeepsFindingNoSpaceIsDeleted(t *testing.T) {
	t.Parallel()
	r := withWayBack(t)
	mirror := r.current().Mirror
	r.refuseMirror()
	r.workUntil("its eviction", func() bool {
		r.Store.mu.Lock()
		if r.space.refusedUntil == r.options.Now()+spaceInterval { // time passes between refusals
			r.pass(spaceInterval - tick)
		}
		r.Store.mu.Unlock()
		return r.Status().Evicted == "flat"
	})
	r.workUntil("its deletion", func() bool {
		r.pass(tick) // deletion is paced
		_, err := r.disk.List(mirror.Dir("/data"))
		return errors.Is(err, fs.ErrNotExist) && (r.Status().Stage == Idle || r.current().Mirror.Exists()) // or it is made afresh already
	})
}

func TestAStopDuringAShortageKeepsTheMirror(t *testing.T) {
	r := withWayBack(t)
	mirror := r.current().Mirror
	full := r.refuseMirror()
	r.stopCleanly()
	full.Store(false)
	if r.open(); r.current().Mirror != mirror {
		t.Fatalf("the mirror was given up: %+v", r.Status())
	}
	r.checkMirror()
}

func TestTheWayBackIsMadeAgainOnceThereIsLastingRoom(t *testing.T) {
	r := withWayBack(t)
	r.loseMirror()
	r.crash(true)
	r.open()
	r.leave(10 << 20) // it would fit, but leave too little
	r.workFor(3 * lasting)
	r.makeRoom()
	r.workFor(lasting - 2*spaceInterval)
	r.wantMirror("")
	r.workFor(2 * spaceInterval)
	if status := r.Status(); status.Authority != "twin" || !status.MirrorAttached || status.Evicted != "" {
		t.Fatalf("%+v", status)
	}
	r.write(r.extend(1, 1, 10))
	r.crash(false)
	r.options.AllowStale = false
	r.goBackAlone()
	r.check()
}

func TestAMirrorThatIsLostAgainWaitsTwiceAsLong(t *testing.T) {
	r := withWayBack(t)
	for wait := lasting; wait <= 4*lasting; wait *= 2 {
		r.loseMirror()
		r.workFor(wait - 2*spaceInterval)
		r.wantMirror("")
		r.workFor(2 * spaceInterval)
		r.wantMirror("flat")
	}
}

func TestNoMirrorIsMadeAgainThatTheOperatorDoesNotWant(t *testing.T) {
	for name, lose := range map[string]func(r *rig){
		"dropped since": func(r *rig) { r.loseMirror(); r.must(r.DropMirror()) },
		"paused":        func(r *rig) { r.must(r.Pause()); r.loseMirror() },
		"never the authority": func(r *rig) {
			r.must(r.DropMirror())
			r.mirrorOnly("flat")
			r.loseMirror()
			r.must(r.Abort())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := withWayBack(t)
			lose(r)
			r.workFor(3 * lasting)
			r.wantMirror("")
		})
	}
}

func TestALargeSnapshotIsUrgedOnWhileThereIsStillRoomForTheLogToGrow(t *testing.T) {
	r := withWayBack(t)
	r.ExpectSnapshot(t, 100<<20)
	r.leave(150 << 20)
	if r.drain(); r.Space().Pressure < 0.5 {
		t.Fatalf("%+v", r.Space())
	}
}

// The replicas compact before the copy, in room that the host keeps for that anyway.
func TestAMirrorOfOneLargeGroupNeedsRoomOnlyForTheLogThatItCopies(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.options.Compacts = true
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.snapshot(1, 1<<20)
	r.leave(reserveBytes(0) + 1<<20/tightParts - 1)
	if err := r.Migrate("twin", ""); !errors.Is(err, ErrNoSpace) {
		t.Fatal(err)
	}
	r.leave(reserveBytes(0) + 1<<20/tightParts)
	r.must(r.Migrate("twin", ""))
}

func TestALongerLogIsCopiedOnlyIfThereIsRoomForIt(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 100, 10_000))
	r.snapshot(1, 4<<20)
	r.workFor(spaceInterval)
	used := r.Status().DiskBytes
	for _, c := range []struct{ free, parts int64 }{{used / 8, tightParts}, {used / 2, roomyParts}} {
		r.leave(reserveBytes(used) + c.free)
		if r.workFor(spaceInterval); r.LogWorthCopying() != c.parts {
			t.Errorf("with %d bytes to spare, a log of 1/%d of its snapshot is copied; want 1/%d", c.free, r.LogWorthCopying(), c.parts)
		}
	}
}

// The mirror is paused, so that no failed write of its own ends it first.
func TestAShortageThatEntriesWouldNotOutlastCostsTheMirrorAtOnce(t *testing.T) {
	r := withWayBack(t)
	r.must(r.Pause())
	r.drain()
	r.leave(20_000)
	for range 100 {
		r.write(r.extend(1, 1, 1000))
		if r.drain(); r.Space().Full {
			t.Fatalf("writes are refused although the mirror's room would do: %+v", r.Status())
		}
	}
	r.wantMirror("")
}

// The groups ask in the order that is worst for the oldest, and each is due again as soon as it is done.
func TestOnAShortDiskTheGroupWithTheOldestLogTakesItsSnapshotFirst(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	oldestFirst := []backend.GroupID{3, 2, 4, 1}
	for _, g := range oldestFirst {
		r.write(r.create(g, 1, 1))
		r.snapshot(g, 1000)
	}
	r.ExpectSnapshot(t, 1<<20)
	r.leave(3 << 19)
	r.drain()
	admitted := func(groups ...backend.GroupID) backend.GroupID {
		for _, g := range groups {
			if w, err := r.CreateSnapshot(g); err == nil {
				w.Release()
				return g
			}
		}
		return 0
	}
	r.snapshot(1, 1000)
	for _, want := range slices.Repeat(oldestFirst, 2) {
		if g := admitted(1, 2, 3, 4); g != 0 {
			t.Fatalf("group %d began before the last snapshot's room was free", g)
		}
		r.drain()
		for g := backend.GroupID(1); g <= 4; g++ {
			if g != want && admitted(g) != 0 {
				t.Fatalf("group %d took the turn of group %d", g, want)
			}
		}
		r.write(r.extend(want, 1, 1))
		r.snapshot(want, 1000)
	}
	admitted(3)
	r.workFor(spaceInterval) // group 3 has stopped asking
	r.snapshot(1, 1000)
}

func TestOnAShortDiskSmallSnapshotsAreWrittenBesideALargeOneAsFarAsTheyFit(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.ExpectSnapshot(t, 1<<20)
	r.leave(3 << 19)
	r.drain()
	for i, bytes := range []int64{1 << 20, 150_000, 150_000} {
		w, err := r.CreateSnapshotOf(backend.GroupID(1+i), bytes)
		r.must(err)
		defer w.Release()
	}
	_, err := r.CreateSnapshotOf(4, 150_000)
	r.wantErr(err, ErrBusy)
}

func TestTheFasterTheLogGrowsTheSoonerItIsGivenUp(t *testing.T) {
	var r *rig
	pressure := func(between time.Duration, free int64) float64 {
		r = withWayBack(t)
		for range 20 {
			r.pass(between)
			r.write(r.extend(1, 1, 10_000))
		}
		r.leave(free)
		r.watchSpace()
		return r.Space().Pressure
	}
	const quick = 100 * time.Millisecond
	slow, roomy, fast := pressure(100*quick, 1<<20), pressure(quick, 4<<20), pressure(quick, 1<<20)
	if slow > 0 || fast < 0.4 || roomy > 0 {
		t.Fatalf("the pressure is %v for a slow log, %v for a fast one, and %v with room for the whole store again", slow, fast, roomy)
	}
	r.pass(2 * time.Second)
	if r.watchSpace(); r.Space().Pressure > 0 {
		t.Fatalf("the pressure outlasts the writes: %+v", r.Space())
	}
}

func TestVerificationMakesWayForSnapshotsOnlyOnAShortDisk(t *testing.T) {
	const rounds, entryBytes = 50, 4 * trickleBytes
	verified := func(freeBytes int64) int64 {
		r := withWayBack(t)
		for range 4 * rounds {
			r.write(r.extend(1, 8, trickleBytes/2))
		}
		w, err := r.CreateSnapshot(1)
		r.must(err)
		defer w.Release()
		r.ExpectSnapshot(t, 16<<20)
		r.leave(freeBytes)
		r.pass(verifyInterval)
		r.watchSpace()
		began := r.Status().VerifiedBytes
		for range rounds {
			r.write(r.extend(1, 1, entryBytes))
			r.mirrorStep()
		}
		return r.Status().VerifiedBytes - began
	}
	if short, roomy := verified(24<<20), verified(1<<30); short > rounds*entryBytes/2 || roomy < rounds*entryBytes {
		t.Fatalf("%d bytes were verified on a short disk, and %d on a roomy one, while %d were written", short, roomy, rounds*entryBytes)
	}
}

// soundOnlyInTheMirror returns a store whose authority is known to have lost its entry 50, and that entry's data.
func soundOnlyInTheMirror(t *testing.T) (*rig, []byte) {
	r := withWayBack(t)
	entries, err := r.Entries(1, 50, 50, 1)
	r.must(err)
	r.rot(r.current().Authority, entries[0].Data)
	r.scrubFully()
	if len(r.Damage()) == 0 {
		t.Fatal("the damage was not found")
	}
	return r, entries[0].Data
}

func TestAFailedWriteDoesNotCostTheMirrorWhileItHasTheOnlySoundCopyOfAnEntry(t *testing.T) {
	r, data := soundOnlyInTheMirror(t)
	dir := r.current().Mirror.Dir("/data")
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpWrite && strings.HasPrefix(op.Path, dir) {
			return syscall.EIO
		}
		return nil
	})
	r.write(r.extend(1, 1, 100))
	r.workFor(firstRetry)
	r.disk.SetFault(nil)
	r.workFor(lastRetry)
	if r.Status().Err == nil || !strings.Contains(strings.Join(slices.Collect(maps.Values(files(t, r.disk, "/data"))), ""), string(data)) {
		t.Fatalf("the entry is gone, or nobody is told: %+v", r.Status())
	}
}

// A repair needs room, so it may be late just then.
func TestAShortageDoesNotCostTheMirrorWhileItHasTheOnlySoundCopyOfAnEntry(t *testing.T) {
	r, _ := soundOnlyInTheMirror(t)
	r.leave(1000)
	r.workFor(2 * lasting)
	r.wantMirror("flat")
	if !r.Space().Full {
		t.Fatal("new data may use up the room for the repair, as if the mirror's were to be had")
	}

	r.snapshot(1, 100)
	state := r.replica(1).State
	state.Base = backend.Position{Index: 50, Term: state.Term}
	r.write(backend.Update{Group: 1, State: &state})
	for range 2 * lasting / spaceInterval {
		r.leave(1000)
		r.workFor(spaceInterval)
	}
	r.wantMirror("")
}

func TestNoCommandDeletesTheMirrorWhileItHasTheOnlySoundCopyOfAnEntry(t *testing.T) {
	commands := map[string]func(*rig) error{
		"drop":              func(r *rig) error { return r.DropMirror() },
		"migrate elsewhere": func(r *rig) error { return r.Migrate("flat", "/elsewhere") },
		"abort": func(r *rig) error {
			r.must(r.mirror.leaveToOperator("one entry differs"))
			return r.Abort()
		},
	}
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			r, _ := soundOnlyInTheMirror(t)
			r.must(r.disk.MkdirAll("/elsewhere"))
			mirror := r.current().Mirror
			r.wantErr(command(r), backend.ErrDamaged)
			if r.workFor(lastRetry); r.current().Mirror != mirror {
				t.Fatalf("the mirror is %+v", r.current().Mirror)
			}

			r.snapshot(1, 100)
			state := r.replica(1).State
			state.Base = backend.Position{Index: 50, Term: state.Term}
			r.write(backend.Update{Group: 1, State: &state})
			r.must(command(r))
		})
	}
}

// A mirror that has failed a write is never used again, so a verification would begin with a new one.
func TestAVerificationDoesNotCostASpoiledMirrorThatHasTheOnlySoundCopyOfAnEntry(t *testing.T) {
	r, _ := soundOnlyInTheMirror(t)
	mirror := r.current().Mirror
	r.mirror.fail(writeFailure{syscall.EIO})
	r.must(r.Verify())
	if r.workFor(lastRetry); r.current().Mirror != mirror || r.Status().Err == nil {
		t.Fatalf("the mirror is gone, or nobody is told: %+v", r.Status())
	}
}

// That is what the refusal advises.
func TestARollbackBringsBackAnEntryThatOnlyTheMirrorHas(t *testing.T) {
	r, data := soundOnlyInTheMirror(t)
	r.must(r.Close())
	r.options.AllowStale = false
	r.must(Rollback(r.options, "flat"))
	r.open()
	entries, err := r.Entries(1, 50, 50, 1)
	if r.must(err); !slices.Equal(entries[0].Data, data) {
		t.Fatal("the entry differs")
	}
}
