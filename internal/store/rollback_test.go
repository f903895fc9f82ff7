package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// switched returns a rig that has moved to twin, and been written since.
func switched(t *testing.T) *rig {
	r := started(t)
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.write(r.extend(1, 5, 10))
	return r
}

// lagging is switched, with a mirror that lacks the last write.
func lagging(t *testing.T) *rig {
	r := switched(t)
	r.idle()
	r.detach()
	r.write(r.extend(1, 5, 10))
	return r
}

// idle lets the mirror catch up and be verified, as it is soon after the last write.
func (r *rig) idle() {
	r.drain()
	r.pass(verifyInterval)
	r.drain()
}

// goBackAlone has the old release take up its files, and start on them.
func (r *rig) goBackAlone() {
	r.t.Helper()
	_, err := Open(r.oldRelease())
	r.wantErr(err, ErrUnknownBackend) // never by itself
	r.must(Rollback(r.oldRelease(), "flat"))
	o := r.oldRelease()
	o.TrustDisk = true // so that only the rollback can have lowered a standing
	r.openAs(o)
}

func TestTheOldReleaseTakesUpAMirrorAsItIsOnlyIfThatIsProvablyComplete(t *testing.T) {
	for _, tc := range []struct {
		name     string
		complete bool
		end      func(*rig)
	}{
		{"a clean stop", true, (*rig).stopCleanly},
		{"a clean stop and a reboot", true, func(r *rig) { r.stopCleanly(); r.reboot() }},
		{"a kill when idle", true, func(r *rig) { r.idle(); r.crash(false) }},
		{"a kill after a write", true, func(r *rig) { r.idle(); r.write(r.extend(1, 1, 1)); r.crash(false) }},
		{"a kill after a vote", true, func(r *rig) { r.idle(); r.write(r.replace(1, 11, 0, 0)); r.crash(false) }},
		{"a kill before anything was verified", true, func(r *rig) { r.crash(false) }},
		{"a kill after a write while detached", false, func(r *rig) { r.idle(); r.detach(); r.write(r.extend(1, 1, 1)); r.crash(false) }},
		{"a kill after a vote while detached", false, func(r *rig) { r.idle(); r.detach(); r.write(r.replace(1, 11, 0, 0)); r.crash(false) }},
		{"a clean stop while detached", true, func(r *rig) { r.detach(); r.write(r.extend(1, 1, 1)); r.stopCleanly(); r.reboot() }},
		{"a power loss when idle", true, func(r *rig) { r.idle(); r.reboot() }},
		{"a power loss without a witness", false, func(r *rig) { r.idle(); r.reboot(); r.loseWitness() }},
		{"a power loss after a write while detached", false, func(r *rig) { r.idle(); r.detach(); r.write(r.extend(1, 1, 1)); r.reboot() }},
		{"a clean stop, a run and a power loss", true, func(r *rig) { r.stopCleanly(); r.open(); r.write(r.extend(1, 1, 1)); r.reboot() }},
		{"a clean stop, a run while detached and a power loss", false, func(r *rig) {
			r.stopCleanly()
			r.open()
			r.detach()
			r.write(r.extend(1, 1, 1))
			r.reboot()
		}},
		{"a clean stop while paused", false, func(r *rig) { r.must(r.Pause()); r.Work(); r.write(r.extend(1, 1, 1)); r.stopCleanly() }},
		{"a mirror that has the last write's sync number, and not the write", false, func(r *rig) {
			r.idle()
			r.detach()
			r.write(r.extend(1, 1, 1))
			r.crash(false)
			p := r.current().Mirror
			b, err := r.options.Drivers[0].Open(backend.Options{Dir: p.Dir("/data"), Instance: p.Instance, FS: r.disk})
			r.must(err)
			r.must(b.Apply(backend.Batch{Sequence: r.sequence}))
			r.must(b.Sync())
		}},
		{"a vote changed in the mirror", false, func(r *rig) {
			r.stopCleanly()
			p := r.current().Mirror
			b, err := r.options.Drivers[0].Open(backend.Options{Dir: p.Dir("/data"), Instance: p.Instance, FS: r.disk})
			r.must(err)
			r.must(b.Apply(backend.Batch{Sequence: b.Sequence(), Updates: []backend.Update{r.replace(1, 11, 0, 0)}}))
			r.must(b.Sync())
		}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			r := switched(t)
			tc.end(r)
			twin := r.current().Authority.Dir("/data")
			before := files(t, r.disk, twin)
			if r.goBackAlone(); tc.complete {
				r.check()
			} else {
				r.wantStanding(backend.Stale)
			}
			if !maps.Equal(before, files(t, r.disk, twin)) {
				t.Error("the files of the new backend were changed")
			}
		})
	}
}

func TestTheWayBackNeedsNoFreeSpace(t *testing.T) {
	for name, tool := range map[string]func(*rig) Options{"old": (*rig).oldRelease, "new": (*rig).tool} {
		for _, behindBytes := range []int{0, 6 << 20} {
			t.Run(fmt.Sprint(name, " release, behind by ", behindBytes), func(t *testing.T) {
				r := newRig(t, 1)
				r.options.ReserveBytes = 4 << 20
				r.open()
				r.write(r.create(1, 20, 64<<10))
				r.migrate("twin")
				r.idle()
				r.write(r.extend(1, 1, 64<<10)) // which the mirror has, but has not synced
				r.detach()
				for range behindBytes >> 20 {
					r.write(r.extend(1, 16, 64<<10))
				}
				r.crash(false)
				r.disk.SetCapacity(r.disk.Used())
				r.must(Rollback(tool(r), "flat"))
				if r.openAs(r.oldRelease()); behindBytes == 0 {
					r.check()
				} else {
					r.wantStanding(backend.Stale)
				}
			})
		}
	}
}

func TestAStaleTakeUpKeepsNoEntryThatWasNotVerified(t *testing.T) {
	r := newRig(t, 1)
	flat := r.spyOn("flat")
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.idle()
	changeEntry(7, flipByte)(flat)
	u := r.extend(1, 5, 10)
	state := r.replica(1).State
	state.Terms = []backend.Position{{Index: 1, Term: 1}, {Index: 8, Term: 2}}
	state.Changes = []backend.Entry{{Index: 2}, {Index: 9}}
	u.State = &state
	r.write(u)
	r.drain()
	r.crash(false)
	r.goBackAlone()
	if got := r.Replicas()[0]; got.Last != 5 || len(got.Terms) != 1 || len(got.Changes) != 1 {
		t.Fatalf("%+v", got)
	}
}

func TestTheNewReleaseFallsBackOnTheMirrorWhenItsBackendIsLost(t *testing.T) {
	r := lagging(t)
	r.crash(false)
	r.must(disk.RemoveAll(r.disk, r.current().Authority.Dir("/data")))
	r.must(Rollback(r.tool(), ""))
	r.openAs(r.oldRelease())
	r.wantStanding(backend.Stale)
}

func TestAMirrorThatDiffersIsNotDeletedForAnAuthorityThatCannotReplaceIt(t *testing.T) {
	r := switched(t)
	r.drain()
	u := r.extend(1, 1, 64)
	r.write(u)
	r.churnOthers()
	r.drain()
	r.must(r.mirror.sync())
	r.rot(r.current().Mirror, u.Entries[0].Data)
	r.pass(verifyInterval)
	r.wantMismatch("twin", "group 1")
	r.rot(r.current().Authority, u.Entries[0].Data)
	r.stopCleanly()
	mirror := r.current().Mirror
	_ = Rollback(r.tool(), "flat") // which may find flat damaged too
	if len(files(t, r.disk, mirror.Dir("/data"))) == 0 {
		t.Fatal("the mirror is gone")
	}
}

func TestTheOldReleaseDoesNotTakeUpAStoreThatItCouldNotStartOn(t *testing.T) {
	r := switched(t)
	r.must(r.try(Write{Pins: []Pin{{"kv", backend.Level{Protocol: 2, App: 1}}}}))
	r.crash(false)
	before := files(t, r.disk, "/")
	r.wantErr(Rollback(r.oldRelease(), "flat"), ErrFloor)
	if !maps.Equal(before, files(t, r.disk, "/")) {
		t.Fatal("the refusal changed a file")
	}
}

// The store is written, snapshotted and rewritten, while the mirror lags by a random amount.
func TestTheMirrorIsAWholeReplicaAtEveryStep(t *testing.T) {
	t.Parallel()
	bothWays(t, theMirrorIsAWholeReplicaAtEveryStep)
}

func theMirrorIsAWholeReplicaAtEveryStep(t *testing.T, shares bool) {
	r := newRig(t, 3).shareBlobs(shares)
	r.track, r.options.StepBytes = true, 1
	r.open()
	r.churn(20)
	r.migrate("twin")
	w := wreckAt(r, 1, 0)
	for i := range 40 {
		if i%3 == 0 {
			r.detach()
		}
		r.churn(1 + i%4)
		if i%8 == 0 {
			r.idle()
		}
	}
	// A snapshot that takes several steps to copy replaces one that the mirror names.
	r.write(r.create(9, 5, 10))
	r.snapshot(9, 10)
	r.idle()
	r.must(r.Pause()) // or the mirror would be given each chunk as it is written
	r.Work()
	r.snapshot(9, backend.ChunkBytes+1)
	r.must(r.Resume())
	r.idle()
	outcomes := map[bool]int{}
	for i, wreck := range w.stop() {
		again := &rig{t: t, disk: wreck.disk, runtime: wreck.runtime, options: r.options}
		again.options.FS, again.options.RuntimeFS = wreck.disk, wreck.runtime
		if wreck.disk.Reseed(uint64(i)); i%2 == 0 {
			wreck.disk.PowerLoss()
		}
		again.goBackAlone()
		stale := slices.ContainsFunc(again.Replicas(), func(r backend.Replica) bool { return r.Removed == 0 && r.Standing == backend.Stale })
		if outcomes[stale]++; stale {
			again.wantStanding(backend.Stale)
		} else if got := export(t, again.authority); !bytes.Equal(got, wreck.saved) && !bytes.Equal(got, wreck.saving) {
			t.Fatalf("before %s: replicas that count lack a saved write", wreck.step)
		}
		for _, replica := range again.Replicas() {
			if replica.Base.Index > replica.Snapshot.Index || replica.Snapshot.Index > replica.Last {
				t.Fatalf("before %s: the log does not meet the snapshot: %+v", wreck.step, replica)
			}
		}
		again.stopCleanly()
		if _, err := VerifyOffline(again.oldRelease()); err != nil {
			t.Fatalf("before %s: %v", wreck.step, err)
		}
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Fatalf("stale or not: %v", outcomes)
	}
}

func TestATakeUpThatCrashesAtAnyStepCanBeRunAgain(t *testing.T) {
	for name, end := range map[string]func(*rig){"complete": (*rig).stopCleanly, "stale": (*rig).reboot} {
		r := switched(t)
		end(r)
		w := wreckAt(r, 1, 0)
		r.must(Rollback(r.oldRelease(), "flat"))
		for _, w := range w.stop() {
			w.disk.PowerLoss()
			// The operator may as well go forward again.
			forward := r.options
			forward.FS, forward.RuntimeFS, forward.TrustDisk = w.disk.Clone(), w.runtime.Clone(), true
			r.openAs(forward)
			if r.drain(); r.Status().Authority == "twin" {
				r.check()
				r.checkMirror()
			}
			r.stopCleanly()

			r.use(w.disk)
			r.options.RuntimeFS = w.runtime
			r.must(Rollback(r.oldRelease(), "flat"))
			if r.openAs(r.oldRelease()); name == "complete" {
				r.check()
			} else {
				r.wantStanding(backend.Stale)
			}
			r.stopCleanly()
		}
	}
}

func TestAStaleTakeUpDescribesExactlyTheEntriesThatItKeeps(t *testing.T) {
	r := backend.Replica{Last: 9}
	r.Terms = []backend.Position{{Index: 1, Term: 1}, {Index: 5, Term: 2}, {Index: 6, Term: 3}}
	r.Changes = []backend.Entry{{Index: 5}, {Index: 6}}
	for _, snapshot := range []uint64{0, 5} {
		r.Snapshot.Index = snapshot
		if u := staleUpTo(r, 5); u.Cut != 6 || u.State.Base.Index != 0 || len(u.State.Terms) != 2 || len(u.State.Changes) != 1 {
			t.Errorf("it cuts at %d, and leaves %+v", u.Cut, *u.State)
		}
	}
	r.Snapshot.Position = backend.Position{Index: 7, Term: 3}
	if u := staleUpTo(r, 5); u.State.Base != r.Snapshot.Position || len(u.State.Terms) != 0 {
		t.Errorf("a log that ends before its snapshot leaves %+v", *u.State)
	}
}

func TestAMirrorThatIsKnownToDifferIsNeverTakenUpAsComplete(t *testing.T) {
	r := switched(t)
	r.stopCleanly()
	stored := *r.current()
	stored.Mismatch = "group 1"
	r.must(disk.ReplaceFile(r.disk, "/data/STORE", stored.Encode()))
	r.goBackAlone()
	r.wantStanding(backend.Stale)
}

// The switch brings the new authority level with STORE, which would hide the loss from the next start.
func TestARollbackFromAnAuthorityThatIsOlderThanItsRecordLeavesItsReplicasStale(t *testing.T) {
	r := switched(t)
	old := r.copyOf()
	r.write(r.extend(1, 1, 10))
	r.stopCleanly()
	r.must(disk.ReplaceFile(old, "/data/STORE", []byte(files(t, r.disk, "/data")["/data/STORE"])))
	r.reboot()
	r.use(old)
	r.must(Rollback(r.tool(), "flat"))
	r.open()
	r.wantStanding(backend.Stale)
}
