package store

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// detach has the mirror miss the writes that follow, until the next background work.
func (r *rig) detach() {
	r.t.Helper()
	r.must(r.Pause())
	r.mirrorStep()
	r.must(r.Resume())
	r.wantAttached(false)
}

func (r *rig) wantAttached(want bool) {
	r.t.Helper()
	if status := r.Status(); status.MirrorAttached != want {
		r.t.Fatalf("attached should be %v: %+v", want, status)
	}
}

// awaitAttached moves the clock on while it waits, since a mirror that was slow or has failed is not tried again at once.
func (r *rig) awaitAttached() {
	r.t.Helper()
	r.workUntil("an attached mirror", func() bool {
		r.pass(lastSwitchRetry)
		return r.Status().MirrorAttached
	})
}

// bothModes runs a test on a store that is driven step by step, and on one that runs itself. It calls start after each Open.
func bothModes(t *testing.T, test func(t *testing.T, start func(*rig))) {
	for name, start := range map[string]func(*rig){"stepped": func(*rig) {}, "running": (*rig).run} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, start)
		})
	}
}

// after returns a rig on a copy of a wreck's disks.
func (r *rig) after(w wreck) *rig {
	again := &rig{t: r.t, runtime: w.runtime.Clone(), options: r.options, saved: w.saved, saving: w.saving}
	again.use(w.disk.Clone())
	again.options.RuntimeFS, again.options.AllowStale = again.runtime, false
	return again
}

// takeUpAlone has the old release go back without the flag, and cuts the power at once. It
// fails the test if the mirror is taken up without a saved write, or with a standing changed.
func (r *rig) takeUpAlone(step string, seed int) error {
	r.t.Helper()
	old := r.oldRelease()
	old.Drivers = r.options.Drivers[:1]
	if err := Rollback(old, old.Drivers[0].Name); err != nil {
		return err
	}
	r.disk.Reseed(uint64(seed))
	r.disk.PowerLoss()
	old.TrustDisk = true // so that only the rollback can have lowered a standing
	r.openAs(old)
	if got := export(r.t, r.authority); !bytes.Equal(got, r.saved) && !bytes.Equal(got, r.saving) {
		r.t.Fatalf("before %s: the mirror was taken up as complete, and holds neither what was saved nor what was being saved", step)
	}
	r.crash(false)
	return nil
}

// dualWriting returns a rig that has moved to its second backend, and tracks what it has saved.
func dualWriting(t *testing.T, seed uint64, shares bool, backends ...string) *rig {
	return newRig(t, seed, backends...).shareBlobs(shares).beginDualWriting()
}

func (r *rig) beginDualWriting() *rig {
	r.track, r.options.StepBytes = true, 1
	r.open()
	r.churn(20)
	r.migrate(r.options.Drivers[1].Name)
	return r
}

// withEachWitness runs a test both ways on a rig that is dual writing, once with the flag in STORE and once with the file and its notes.
func withEachWitness(t *testing.T, seed uint64, test func(t *testing.T, r *rig)) {
	bothWays(t, func(t *testing.T, shares bool) {
		t.Run("with notes", func(t *testing.T) { test(t, dualWriting(t, seed, shares)) })
		if !testing.Short() {
			t.Run("in STORE", func(t *testing.T) { test(t, newRig(t, seed).shareBlobs(shares).withFlag().beginDualWriting()) })
		}
		if long {
			t.Run("with notes and copies", func(t *testing.T) { test(t, newRig(t, seed).shareBlobs(shares).upgraded().beginDualWriting()) })
		}
	})
}

// The second kill comes at each step of the next start, as it may for a release that crashes soon after each.
func TestAfterAKillAtAnyStepTheOldReleaseAloneTakesUpAnAttachedMirror(t *testing.T) {
	t.Parallel()
	withEachWitness(t, 3, func(t *testing.T, r *rig) {
		w := wreckAt(r, 1, 0)
		for i := range 40 {
			if r.churn(1); i%16 == 15 {
				r.idle()
			}
			r.wantAttached(true)
		}
		leads := map[int64]int{}
		for i, first := range w.stop() {
			restarted := r.after(first)
			if leads[restarted.mirrorsLead()]++; testing.Short() && i%10 != 0 {
				continue
			}
			starting := wreckAt(restarted, 1, 0)
			restarted.open()
			restarted.wantAttached(true)
			got := export(t, restarted.authority)
			wrecks := append(starting.stop(), first, wreck{restarted.disk, restarted.runtime, "a write", got, got})
			restarted.crash(false)
			for n, w := range wrecks {
				step := w.step + ", in the start after a kill before " + first.step
				if err := r.after(w).takeUpAlone(step, i+n); err != nil {
					t.Fatalf("before %s: %v", step, err)
				}
			}
		}
		if leads[-1] == 0 || leads[0] == 0 || leads[1] == 0 {
			t.Fatalf("each backend should have been ahead at some kill: %v", leads)
		}
	})
}

// mirrorsLead returns by how many batches a stopped store's mirror is ahead of its authority.
func (r *rig) mirrorsLead() (lead int64) {
	r.must(view(r.tool(), func(s *Store) (err error) {
		if s.follower, _, err = s.openInstance(s.current().Mirror, readOnly); err == nil {
			lead = int64(s.follower.Sequence() - s.authority.Sequence())
		}
		return err
	}))
	return lead
}

// No background work ever runs, and the kill comes within the first few writes of each life.
func TestAReleaseThatCrashesAfterEachStartLeavesTheWayBackComplete(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		r := dualWriting(t, 4, shares, "flat", "pebble")
		for life := range 20 {
			r.crash(false)
			r.must(r.after(wreck{r.disk, r.runtime, "", r.saved, r.saving}).takeUpAlone("a start", life))
			r.open()
			for range life % 3 {
				r.writeSomething()
			}
			r.wantAttached(true)
		}
	})
}

func TestARunningStoreCanBeTakenBackWheneverItSaysThatItsMirrorIsAttached(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		r := dualWriting(t, 5, shares, "flat", "pebble")
		for life := range 10 {
			r.run()
			r.awaitAttached()
			r.churn(10)
			attached := r.Status().MirrorAttached // a busy machine can make any mirror slow
			r.crash(false)
			if err := r.after(wreck{r.disk, r.runtime, "", r.saved, r.saving}).takeUpAlone("a start", life); attached {
				r.must(err)
			}
			r.open()
		}
	})
}

// takeUpAlone does the checking. The way back may be on Pebble, which loses its unsynced tail even in a kill.
func TestAMirrorThatLacksASavedWriteIsNeverTakenUpAsComplete(t *testing.T) {
	t.Parallel()
	for name, oneIn := range map[string]int{"flat": 3, "flat with the flag": 3, "pebble": 12} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			name, flagged := strings.CutSuffix(name, " with the flag")
			r := newRig(t, 6, name, "twin").shareBlobs(true)
			if flagged {
				r.withFlag()
			}
			r.beginDualWriting()
			r.options.StepBytes = 0
			w := wreckAt(r, oneIn, 0)
			for _, trouble := range []func(){
				func() {},
				r.detach,
				func() { r.must(r.Pause()); r.churn(4); r.must(r.Resume()) },
				func() { r.must(r.Verify()) },
				func() { r.must(r.DropMirror()); r.mirrorOnly(name) },
			} {
				trouble()
				r.churn(8)
				r.awaitAttached()
				r.churn(4)
			}
			refused := map[bool]int{}
			for i, w := range w.stop() {
				for _, end := range []string{"a kill", "a power loss", "a reboot"} {
					again := r.after(w)
					if again.disk.Reseed(uint64(i)); end != "a kill" {
						again.disk.PowerLoss()
					}
					if end == "a reboot" {
						again.options.RuntimeFS = disk.NewSim(0)
					}
					_, unwitnessed := disk.ReadFile(again.disk, r.witnessPath())
					flagged := again.storedRecord().InStep
					err := again.takeUpAlone(w.step+", by "+end, i)
					if refused[err != nil]++; err == nil && end == "a reboot" && unwitnessed != nil && !flagged {
						t.Fatalf("before %s: it was taken up with no mark, witness or clean stop", w.step)
					}
				}
			}
			if refused[true] == 0 || refused[false] == 0 {
				t.Fatalf("refused or not: %v", refused)
			}
		})
	}
}

// The mirror once had another batch with the same sync number, and must not be taken for complete if it falls back to that.
func TestABatchThatOnlyTheMirrorGotIsNotMistakenForTheNext(t *testing.T) {
	t.Parallel()
	for seed := range 16 {
		r := dualWriting(t, 7, true)
		r.write(r.create(1, 5, 10))
		r.crash(false)
		p := r.current().Mirror
		b, err := r.options.Drivers[0].Open(backend.Options{Dir: p.Dir("/data"), Instance: p.Instance, FS: r.disk})
		r.must(err)
		r.must(b.Apply(backend.Batch{Sequence: r.sequence + 1, Updates: []backend.Update{r.extend(1, 1, 10)}}))
		r.must(b.Sync())
		r.must(b.Close())
		r.open()
		r.write(r.replace(1, 6, 2, 10))
		r.disk.Reseed(uint64(seed))
		r.crash(true)
		_ = r.after(wreck{r.disk, r.runtime, "", r.saved, r.saving}).takeUpAlone("a start", seed)
	}
}

// wayBackSpied returns a rig that has moved to twin, and the hooks of flat.
func wayBackSpied(t *testing.T, before func(call string) error) (*rig, *hooks) {
	return newRig(t, 1).spyOnWayBack(before)
}

// flaggedWayBackSpied is wayBackSpied, with a way back that previews.
func flaggedWayBackSpied(t *testing.T, before func(call string) error) (*rig, *hooks) {
	return newRig(t, 1).withFlag().spyOnWayBack(before)
}

func (r *rig) spyOnWayBack(before func(call string) error) (*rig, *hooks) {
	mirror := r.spyOn("flat")
	mirror.before = before
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.drain()
	return r, mirror
}

func (r *rig) wantCompleteWayBack() {
	r.t.Helper()
	r.awaitAttached()
	r.crash(false)
	r.options.AllowStale = false
	r.goBackAlone()
	r.check()
}

// The hooks that delay a mirror leave the authority alone: it is flat only until the switch, when they are off.
func TestAWayBackThatHangsIsDetachedWhileWritesGoOnAndIsAttachedAgain(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		call  string
		delay time.Duration
	}{{"Apply", time.Hour}, {"Entries", time.Hour}, {"Sync", time.Hour}} {
		t.Run(fmt.Sprint(tc.call, " takes ", tc.delay), func(t *testing.T) {
			t.Parallel()
			var slow atomic.Bool
			release := make(chan struct{})
			r := newRig(t, 1)
			r.spyOnWayBack(func(call string) error {
				if call == tc.call && slow.Load() {
					select {
					case <-release:
					case <-time.After(tc.delay):
					}
				}
				return nil
			})
			r.run()
			slow.Store(true)
			r.writeUntilDetached()
			r.churn(20)
			r.check()
			close(release)
			r.wantCompleteWayBack()
		})
	}
}

func TestAMirrorThatFailsIsDetachedWhileWritesGoOnAndIsMadeAfresh(t *testing.T) {
	t.Parallel()
	bothModes(t, func(t *testing.T, start func(*rig)) {
		var failing atomic.Bool
		r, _ := wayBackSpied(t, func(call string) error {
			if call == "Apply" && failing.Swap(false) {
				return syscall.EIO
			}
			return nil
		})
		start(r)
		spoiled := r.current().Mirror.Instance
		failing.Store(true)
		r.write(r.extend(1, 1, 10))
		r.wantAttached(false)
		r.churn(20)
		if r.wantCompleteWayBack(); r.current().Authority.Instance == spoiled {
			t.Fatal("the instance that failed a write is in use again")
		}
	})
}

func TestAMirrorThatLacksASnapshotIsDetachedUntilItHasIt(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		r := dualWriting(t, 1, shares)
		r.write(r.create(1, 5, 10))
		state := r.replica(1).State
		r.must(r.Pause())
		w := r.storeSnapshot(1, &state.Snapshot, 100)
		r.must(r.Resume())
		r.wantAttached(true)
		r.write(backend.Update{Group: 1, State: &state})
		w.Release()
		if r.wantAttached(false); r.Work() && r.Status().MirrorDetaches != 1 {
			t.Fatalf("%+v", r.Status())
		}
		r.wantCompleteWayBack()
	})
}

func TestABatchThatTheMirrorStoresWronglyIsCaughtBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	bothModes(t, func(t *testing.T, start func(*rig)) {
		for want, plant := range map[string]func(*hooks){
			"entries 5 to 6":      changeEntry(6, flipByte),
			"term and vote":       changeState(1, func(s *backend.State) { s.Vote++ }),
			"first or last index": changeUpdate(1, func(u *backend.Update) { u.Entries = u.Entries[:1] }),
		} {
			r, mirror := wayBackSpied(t, nil)
			plant(mirror)
			start(r)
			var found *record.Mark
			var attached bool
			r.Submit(Write{Updates: []backend.Update{r.replace(1, 5, 2, 10)}, Done: func(error) {
				evidence, _ := r.readMarks()
				found = evidence.Mark
				attached = r.Status().MirrorAttached
			}})
			if r.Flush(); attached || found.Mirrored != 0 {
				t.Fatalf("%s: at the acknowledgement, attached is %v and the mark %+v", want, attached, found)
			}
			if r.reach(Failed); !strings.Contains(r.Status().Mismatch, want) {
				t.Fatalf("want a mismatch in %q, got %+v", want, r.Status())
			}
		}
	})
}

func TestAMirrorWithoutAWitnessIsSyncedByBytesAndByTimeAndNotForEachBatch(t *testing.T) {
	t.Parallel()
	syncs := 0
	r := newRig(t, 1)
	mirror := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 5, 10))
	r.must(r.Migrate("twin", "/second"))
	r.refuseNotes()
	r.drain()
	r.wantAttached(true)
	mirror.before = func(call string) error { syncs += map[string]int{"Sync": 1}[call]; return nil }
	wantSyncs := func(want int) {
		t.Helper()
		if r.drain(); syncs != want {
			t.Fatalf("the mirror was synced %d times, want %d", syncs, want)
		}
	}
	for range 50 {
		r.write(r.extend(1, 1, 10))
		wantSyncs(0)
	}
	r.write(r.extend(1, 1, lazySyncBytes))
	wantSyncs(1)
	r.write(r.extend(1, 1, 10))
	r.pass(lazySyncTime)
	wantSyncs(2)
}

// countReads counts the bytes that are read from the files whose paths hold a string.
func (r *rig) countReads(part string) *atomic.Int64 {
	var bytes atomic.Int64
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind == disk.OpRead && strings.Contains(op.Path, part) {
			bytes.Add(int64(op.Bytes))
		}
		return nil
	})
	return &bytes
}

func TestASharedSnapshotIsReadOnceByEachSwitchAndByVerify(t *testing.T) {
	t.Parallel()
	bothModes(t, func(t *testing.T, start func(*rig)) {
		r := sharing(t)
		read := r.countReads(".blob")
		start(r)
		switchTo := func(to string) {
			r.migrate(to)
			if bytes := read.Swap(0); bytes < bigSnapshot || bytes >= bigSnapshot+backend.ChunkBytes {
				t.Fatalf("%d bytes of the snapshot were read on the way to %s", bytes, to)
			}
		}
		switchTo("pebble")
		r.snapshot(1, bigSnapshot)
		switchTo("flat")
		switchTo("pebble")
		for _, to := range []string{"flat", "pebble"} {
			r.reboot()
			read = r.countReads(".blob")
			r.open()
			start(r)
			switchTo(to)
		}
		passes := r.Status().VerifyPasses
		r.must(r.Verify())
		if r.workUntil("a pass", func() bool { return r.Status().VerifyPasses > passes }); read.Load() < bigSnapshot {
			t.Fatalf("Verify read %d bytes of the snapshot", read.Load())
		}
	})
}

func TestGoingBackAfterARestartReadsEverythingOnce(t *testing.T) {
	t.Parallel()
	const logBytes = 2 << 20
	for name, goBack := range map[string]func(*rig){
		"online":  func(r *rig) { r.open(); r.migrateInSmallSteps("flat", 2) },
		"offline": func(r *rig) { r.must(Rollback(r.oldRelease(), "flat")) },
	} {
		r := newRig(t, 1)
		r.options.AllowStale = false
		r.open()
		for g := range backend.GroupID(32) {
			r.write(r.create(g+1, 32, logBytes/32/32))
		}
		r.snapshot(1, logBytes)
		r.migrate("twin")
		r.idle()
		r.write(r.extend(2, 3, 100))
		r.crash(false)
		read := r.countReads("/data/")
		if goBack(r); read.Load() < 2*logBytes || read.Load() > 2*logBytes+logBytes/4 {
			t.Errorf("going back %s read %d bytes, from a store of %d", name, read.Load(), 2*logBytes)
		}
	}
}

func TestATakeUpReadsFromTheDeviceWhatWasNotVerified(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*rig) []byte{
		"an entry": func(r *rig) []byte {
			u := r.extend(1, 50, 64)
			r.write(u)
			return u.Entries[25].Data
		},
		"a snapshot that is not shared": func(r *rig) []byte {
			chunk, _ := r.model.Chunk(backend.BlobID{Group: 1, Number: r.snapshot(1, 5000).Blob}, 0)
			return chunk[2000:2100]
		},
	} {
		r := newRig(t, 1)
		r.options.AllowStale = false
		r.open()
		r.write(r.create(1, 5, 10))
		lost := lose(r)
		r.churnOthers()
		r.migrate("twin")
		r.crash(false)
		r.loseSector(r.current().Mirror, lost)
		if err := Rollback(r.oldRelease(), "flat"); err == nil {
			t.Errorf("the device has lost %s, and the mirror was taken up as complete", name)
		}
	}
}

func TestASnapshotThatWasBegunBeforeASwitchEndsWellAfterIt(t *testing.T) {
	t.Parallel()
	bothWays(t, func(t *testing.T, shares bool) {
		bothModes(t, func(t *testing.T, start func(*rig)) {
			for _, finishFirst := range []bool{false, true} {
				r := newRig(t, 1, "flat", "pebble").shareBlobs(shares)
				r.open()
				r.beginMirror("pebble")
				start(r)
				r.write(r.create(1, 5, 10))
				r.reach(Following)
				state, data := r.replica(1).State, r.bytes(backend.ChunkBytes+100)
				w, err := r.CreateSnapshot(1)
				r.must(err)
				_, err = w.Write(data)
				r.must(err)
				finish := sync.OnceFunc(func() { r.must(w.Finish(&state.Snapshot)) })
				if finishFirst {
					finish()
				}
				r.migrate("pebble")
				finish()
				for n, chunk := range slices.Collect(slices.Chunk(data, backend.ChunkBytes)) {
					r.must(r.model.AppendChunk(extent{state: &state}.blob(), n, chunk))
				}
				r.write(backend.Update{Group: 1, State: &state})
				w.Release()
				reader, err := r.OpenSnapshot(1, state.Snapshot)
				r.must(err)
				if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, data) {
					t.Fatalf("read %d bytes, %v", len(got), err)
				}
				reader.Release()
				r.check()
				if !r.running {
					r.wantAttached(true)
				}
				r.wantCompleteWayBack()
			}
		})
	})
}

func TestASnapshotWhoseBackendWasDroppedBeforeItEndedIsRefused(t *testing.T) {
	t.Parallel()
	r := started(t)
	w, err := r.CreateSnapshot(1)
	r.must(err)
	defer w.Release()
	_, err = w.Write(r.bytes(100))
	r.must(err)
	r.migrate("twin")
	r.must(r.DropMirror())
	r.wantFolders("twin")
	r.wantErr(w.Finish(&backend.Snapshot{}), ErrBusy)
}

// Each round stands for one trickleInterval.
func TestVerificationWhileAttachedGoesInSmallStepsAndKeepsUp(t *testing.T) {
	t.Parallel()
	const groups, rounds = 20, int(2 * verifyInterval / trickleInterval)
	for _, entryBytes := range []int{100, 2 * trickleBytes} {
		r := newRig(t, 1)
		r.options.Drivers = []backend.Driver{bigFlat("flat"), bigFlat("twin")}
		r.open()
		for g := range backend.GroupID(groups) {
			r.write(r.create(g+1, 1, 1))
		}
		r.migrate("twin")
		r.drain()
		began := r.Status().VerifiedBytes
		for round := range rounds {
			before := r.Status().VerifiedBytes
			r.write(r.extend(backend.GroupID(1+round%groups), 1, entryBytes))
			r.pass(trickleInterval)
			did := r.mirrorStep()
			if read := int(r.Status().VerifiedBytes - before); read > trickleBytes+(trickleFactor+1)*entryBytes || read > 0 && did != trickled {
				t.Fatalf("after a write of %d bytes, a step verified %d, and gave %v", entryBytes, read, did)
			}
		}
		// The pass that began halfway through has had ample time for the first half.
		if got := r.Status().VerifiedBytes - began; got < int64(rounds/2*entryBytes) {
			t.Fatalf("%d bytes were verified while %d were written", got, rounds*entryBytes)
		}
	}
}

func TestAMirrorKeepsAGroupAsItWasUntilItHasTheNewSnapshot(t *testing.T) {
	r := dualWriting(t, 1, false)
	r.write(r.create(1, 5, 10))
	state := r.replica(1).State
	r.must(r.Pause())
	w := r.storeSnapshot(1, &state.Snapshot, 3*backend.ChunkBytes)
	r.write(backend.Update{Group: 1, State: &state})
	w.Release()
	r.must(r.Resume())
	for r.Work() {
		held, err := r.follower.Replica(1)
		r.must(err)
		if _, err := r.follower.Chunk(backend.BlobID{Group: 1, Number: state.Snapshot.Blob}, 2); err != nil && held.Snapshot.Blob == state.Snapshot.Blob {
			t.Fatalf("the mirror names a snapshot that it lacks: %v", err)
		}
	}
	r.wantCompleteWayBack()
}

// The drop holds from the rename of STORE on, which is before the store goes by the new record.
func TestAMirrorThatIsBeingDroppedIsShownAsAttachedOnlyWhileItCanBeTakenUp(t *testing.T) {
	t.Parallel()
	r := dualWriting(t, 1, true)
	r.wantAttached(true)
	var wrecks []wreck
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind.Changes() && r.Status().MirrorAttached {
			wrecks = append(wrecks, wreck{r.disk.Clone(), r.runtime.Clone(), fmt.Sprint(op.Kind, " ", op.Path), r.saved, r.saving})
		}
		return nil
	})
	r.must(r.DropMirror())
	r.disk.SetFault(nil)
	for i, w := range wrecks {
		if err := r.after(w).takeUpAlone(w.step, i); err != nil {
			t.Errorf("status says attached, but after a kill before %s: %v", w.step, err)
		}
	}
}

func (r *rig) writeUntilDetached() {
	r.t.Helper()
	for n := 0; r.Status().MirrorAttached; n++ {
		if r.write(r.extend(1, 1, lazySyncBytes/8)); n == 100 {
			r.t.Fatalf("writes still wait for the mirror: %+v", r.Status())
		}
	}
}
