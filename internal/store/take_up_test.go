package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// holds reports whether any file of the store has these bytes in it.
func (r *rig) holds(data []byte) bool {
	for _, content := range files(r.t, r.disk, "/data") {
		if strings.Contains(content, string(data)) {
			return true
		}
	}
	return false
}

// aheadOfTheMirror returns a crashed store whose authority has a snapshot, a vote, a whole group and a last write that the mirror lacks.
func aheadOfTheMirror(t *testing.T) (*rig, backend.Entry) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 5, 10), r.create(2, 5, 10), r.create(3, 5, 10))
	r.migrate("twin")
	r.write(r.extend(1, 5, 10))
	r.idle()
	r.detach()
	r.snapshot(2, 3000)
	u := r.extend(1, 1, 64)
	r.write(u, r.replace(3, 4, 1, 10), r.create(4, 5, 10))
	r.crash(false)
	return r, u.Entries[0]
}

// takenUpStale returns a stopped store whose last acknowledged write is only in the former authority.
func takenUpStale(t *testing.T) (*rig, backend.Entry) {
	r, acknowledged := aheadOfTheMirror(t)
	r.must(Rollback(r.oldRelease(), "flat"))
	if !r.holds(acknowledged.Data) {
		t.Fatal("the rollback itself has lost the write")
	}
	return r, acknowledged
}

// catchUp has a leader refill and prove some groups, which then make a new promise and take a new write.
func (r *rig) catchUp(groups ...backend.GroupID) {
	for _, g := range groups {
		was := r.replica(g)
		u := r.create(g, int(was.Last)+1, 10)
		u.State.Incarnation, u.State.Since = was.Incarnation, was.Since
		r.write(u)
	}
}

func (r *rig) wantKept(want bool) {
	r.t.Helper()
	r.drain()
	if status := r.Status(); (len(status.Kept) > 0) != want {
		r.t.Fatalf("kept should be %v: %+v", want, status)
	}
}

// on returns a rig with the same model on the disks of a wreck, which has lost its power.
func (r *rig) on(w wreck) *rig {
	again := &rig{t: r.t, runtime: w.runtime, options: r.options, history: r.history}
	again.use(w.disk)
	again.options.RuntimeFS = w.runtime
	w.disk.PowerLoss()
	return again
}

func TestARollbackThatWouldGoStaleIsRefusedWithoutTheFlag(t *testing.T) {
	r, _ := aheadOfTheMirror(t)
	r.options.AllowStale = false
	before, marks := files(t, r.disk, "/"), files(t, r.runtime, "/")
	r.wantErr(Rollback(r.oldRelease(), "flat"), ErrStale)
	if !maps.Equal(before, files(t, r.disk, "/")) || !maps.Equal(marks, files(t, r.runtime, "/")) {
		t.Fatal("the refusal changed a file")
	}
	r.must(Rollback(r.tool(), "flat")) // as the refusal advises
	r.openAs(r.oldRelease())
	r.check()
}

// If every host of a group was taken up stale, the former authorities hold the only copies of its
// newest acknowledged writes. They must last until the replicas have caught up from somewhere.
func TestAStartKeepsTheFormerAuthorityWhileTheReplicasAreStale(t *testing.T) {
	r, acknowledged := takenUpStale(t)
	r.open()
	for range 5 {
		r.drain()
		r.pass(time.Minute)
	}
	if !r.holds(acknowledged.Data) {
		t.Fatal("no replica has caught up, and the start has deleted the only copy of an acknowledged write")
	}
}

// Nothing has run on the stale replicas, so the former authority is as good as it was.
func TestAStaleTakeUpCanBeUndoneBeforeTheHostHasRun(t *testing.T) {
	r, acknowledged := takenUpStale(t)
	if err := Rollback(r.tool(), "twin"); err != nil {
		t.Errorf("going to the former authority again: %v", err)
	}
	r.open()
	entries, err := r.Entries(1, acknowledged.Index, acknowledged.Index, 1)
	if err != nil || !bytes.Equal(entries[0].Data, acknowledged.Data) {
		t.Fatalf("the acknowledged write is not served: %v; it is still on the disk: %v", err, r.holds(acknowledged.Data))
	}
	r.check()
	r.wantKept(false)
	r.wantFolders("flat", "twin")
}

func TestNoCommandAndNoFullDiskTouchesAKeptBackend(t *testing.T) {
	r, _ := takenUpStale(t)
	r.openAs(r.oldRelease())
	dir := r.Status().Kept[0].Dir
	before := files(t, r.disk, dir)
	r.must(errors.Join(r.Abort(), r.DropMirror()))
	r.fill()
	r.wantKept(true)
	r.makeRoom()
	r.stopCleanly()

	r.open()
	r.migrate("twin")
	r.migrate("flat")
	r.must(errors.Join(r.Abort(), r.DropMirror()))
	r.fill()
	r.wantKept(true)
	if len(before) == 0 || !maps.Equal(before, files(t, r.disk, dir)) {
		t.Fatal("the kept backend has changed")
	}
}

func TestAKeptBackendIsLetGoOnceEveryReplicaHasCaughtUpOrWasRemoved(t *testing.T) {
	r, _ := takenUpStale(t)
	r.open()
	r.catchUp(1, 2)
	r.write(backend.Update{Group: 3, Erase: true, State: &backend.State{Group: 3, Removed: 9}})
	r.wantKept(true) // for group 4, of which the mirror had nothing
	r.catchUp(4)
	r.wantKept(false)
	r.checkMirror()
}

func TestAForcedRecoveryKeepsTheFormerAuthorityUntilItIsDiscarded(t *testing.T) {
	r, acknowledged := takenUpStale(t)
	former := export(t, r.model)
	r.open()
	r.catchUp(2, 3, 4)
	recovered := r.create(1, 3, 10)
	recovered.State.Incarnation = r.replica(1).Incarnation.Recovered(1)
	r.write(recovered)
	r.wantKept(true)
	r.stopCleanly()

	r.must(Rollback(r.tool(), "twin"))
	r.open()
	r.check()
	r.wantKept(true)
	r.stopCleanly()
	var b bytes.Buffer
	if r.must(ExportKept(r.tool(), &b)); !bytes.Equal(r.canonical(b.Bytes()), former) {
		t.Fatal("the export is not what the former authority held")
	}
	if report, err := Inspect(r.tool()); err != nil || len(report.Kept) != 1 || !strings.Contains(report.Kept[0].Why, "group 1") {
		t.Fatalf("%+v, %v", report.Kept, err)
	}
	if r.must(DiscardKept(r.oldRelease())); r.holds(acknowledged.Data) {
		t.Fatal("the discarded backend is still there")
	}
	r.open()
	r.check()
	r.wantKept(false)
}

// ranStale returns a store that has run on a stale take-up. Group 3 has caught up, and group 5 is new.
func ranStale(t *testing.T) *rig {
	r, _ := takenUpStale(t)
	r.openAs(r.oldRelease())
	r.wantStanding(backend.Stale)
	r.catchUp(3)
	r.write(r.create(5, 2, 10))
	r.crash(false)
	return r
}

func TestAnUndoBringsBackTheStaleReplicasAndForgetsNothingNewerWhereverItCrashes(t *testing.T) {
	r := ranStale(t)
	r.options.AllowStale = false
	w := wreckAt(r, 1, 0)
	r.must(Rollback(r.tool(), "twin"))
	for _, w := range append(w.stop(), wreck{disk: r.disk, runtime: r.runtime}) {
		again := r.on(w)
		again.open()
		for _, replica := range again.Replicas() {
			if replica.Standing != backend.Stale && compareRecords([]backend.Replica{replica}, []backend.Replica{r.replica(replica.Group)}) != nil {
				t.Fatalf("before %s: a replica counts that is not the newest: %+v", w.step, replica)
			}
		}
		again.crash(false)
		again.must(Rollback(again.tool(), "twin"))
		again.open()
		again.check()
		again.wantKept(false)
		again.stopCleanly()
	}
}

func TestAStaleTakeUpAndItsFirstStartCanBeUndoneWhereverTheyCrash(t *testing.T) {
	r, _ := aheadOfTheMirror(t)
	w := wreckAt(r, 1, 0)
	r.must(Rollback(r.oldRelease(), "flat"))
	r.openAs(r.oldRelease())
	r.stopCleanly()
	for _, w := range w.stop() {
		again := r.on(w)
		again.must(Rollback(again.tool(), "twin"))
		again.open()
		again.check()
		again.stopCleanly()
	}
}

func TestAKeptBackendIsLetGoOnlyAfterTheLastReplicaIsDurableWhereverThatCrashes(t *testing.T) {
	for _, mirrored := range []bool{false, true} { // it is deleted if there is a mirror, and otherwise becomes that
		r, _ := takenUpStale(t)
		if r.open(); mirrored {
			r.mirrorOnly("twin")
		}
		r.catchUp(1, 2, 3)
		before := export(t, r.model)
		w := wreckAt(r, 1, 0)
		r.catchUp(4)
		r.wantKept(false)
		for _, w := range w.stop() {
			again := r.on(w)
			again.must(Rollback(again.tool(), "twin"))
			again.open()
			if !bytes.Equal(export(t, again.authority), before) {
				again.check()
			}
			again.wantKept(false)
			again.wantFolders("flat", "twin")
			again.stopCleanly()
		}
	}
}

func TestAnUndoTrustsTheKeptBackendNoMoreThanAStartWould(t *testing.T) {
	blind := func(o Options) Options { o.RuntimeDir = "/elsewhere"; return o }
	run := func(r *rig) { r.openAs(r.oldRelease()); r.stopCleanly() }
	// oldCopy restores a disk from earlier in the new release's last run.
	oldCopy := func(r *rig) {
		r.open()
		r.write(r.extend(1, 1, 10))
		old := r.copyOf()
		r.write(r.extend(1, 1, 10))
		r.crash(false)
		r.use(old)
	}
	for _, tc := range []struct {
		name          string
		want          backend.Standing
		before, after func(*rig) // the take-up
	}{
		{"no start", backend.Proven, nil, nil},
		{"two starts", backend.Proven, nil, func(r *rig) { run(r); run(r) }},
		{"a reboot and a start", backend.Unproven, nil, func(r *rig) { r.reboot(); run(r) }},
		{"an old copy", backend.Stale, oldCopy, nil},
		{"an old copy that stays kept", backend.Stale, func(r *rig) {
			r.open()
			waiting := r.create(6, 1, 10)
			waiting.State.Standing = backend.Stale
			r.write(waiting)
			r.crash(false)
			oldCopy(r)
		}, nil},
		{"an old copy and a start", backend.Stale, oldCopy, run},
		{"a copy from before a replica caught up", backend.Stale, nil, func(r *rig) {
			r.openAs(r.oldRelease())
			old := r.copyOf()
			r.catchUp(1)
			r.crash(false)
			r.use(old)
			run(r)
		}},
	} {
		for _, seesMark := range []bool{true, false} {
			r, _ := aheadOfTheMirror(t)
			tool := blind
			if seesMark {
				tool = func(o Options) Options { return o }
			}
			if tc.before != nil {
				tc.before(r)
			}
			if r.must(Rollback(tool(r.oldRelease()), "flat")); tc.after != nil {
				tc.after(r)
			}
			err := Rollback(tool(r.tool()), "twin")
			r.open()
			if err != nil && tc.want != backend.Stale || slices.ContainsFunc(r.Replicas(), func(p backend.Replica) bool { return p.Standing != tc.want }) {
				t.Errorf("%s, with tools that see the mark (%v): want %v, got %v and %+v", tc.name, seesMark, tc.want, err, r.Replicas())
			}
		}
	}
}

func TestASecondStaleTakeUpKeepsBothBackendsAndTheLaterOneComesBack(t *testing.T) {
	r := newRig(t, 1, "flat", "twin", "triplet")
	r.open()
	r.write(r.create(1, 5, 10), r.create(2, 5, 10))
	for _, name := range []string{"twin", "triplet"} {
		r.migrate(name)
		r.idle()
		r.detach()
		r.catchUp(1)
		r.crash(false)
		r.must(Rollback(r.oldRelease(), "flat"))
		r.open()
	}
	r.stopCleanly()
	r.wantFolders("flat", "triplet", "twin")
	r.must(Rollback(r.tool(), "twin"))
	r.open()
	r.wantStanding(backend.Proven)
	r.check() // so group 1 is not the one on twin, which has made promises since
}

// keepingTwo returns a stopped store with two former authorities, their folders, and a write that only each of them has.
func keepingTwo(t *testing.T) (r *rig, dirs []string, writes [][]byte) {
	r = newRig(t, 1, "flat", "twin", "triplet")
	r.open()
	r.write(r.create(1, 5, 10))
	for _, name := range []string{"twin", "triplet"} {
		r.migrate(name)
		r.idle()
		r.detach()
		r.catchUp(1)
		u := r.extend(1, 1, 64)
		r.write(u)
		dirs, writes = append(dirs, r.current().Authority.Dir("/data")), append(writes, u.Entries[0].Data)
		r.crash(false)
		r.must(Rollback(r.oldRelease(), "flat"))
		r.open()
	}
	r.stopCleanly()
	return r, dirs, writes
}

func TestADiscardDeletesNothingThatTheSameExportHasNotSaved(t *testing.T) {
	r, dirs, writes := keepingTwo(t)
	var saved bytes.Buffer
	for _, which := range []string{"", "no-such-folder", dirs[1], dirs[1], dirs[0]} {
		o := r.tool()
		o.Kept = which
		_, _ = ExportKept(o, &saved), DiscardKept(o) // either may refuse
		for _, data := range writes {
			if !r.holds(data) && !bytes.Contains(saved.Bytes(), data) {
				t.Fatalf("a write is gone after an export and a discard of %q", which)
			}
		}
	}
	r.open()
	r.wantKept(false)
}

func TestAnOlderKeptBackendDoesNotCountAgainOnceALaterOneIsDiscarded(t *testing.T) {
	r, dirs, _ := keepingTwo(t)
	o := r.tool()
	o.Kept = dirs[1]
	r.must(DiscardKept(o))
	if err := Rollback(r.tool(), "twin"); err == nil {
		t.Error("the undo has succeeded")
	}
	r.open()
	r.wantStanding(backend.Stale)
}

// The older one may be discarded to make room for the undo.
func TestATakeUpCanBeUndoneAfterAnOlderKeptBackendIsDiscarded(t *testing.T) {
	r, dirs, _ := keepingTwo(t)
	r.open()
	r.migrate("twin")
	r.idle()
	r.detach()
	r.catchUp(1)
	r.write(r.extend(1, 1, 64))
	r.crash(false)
	r.must(Rollback(r.oldRelease(), "flat"))
	o := r.tool()
	o.Kept = dirs[0]
	r.must(DiscardKept(o))
	r.must(Rollback(r.tool(), "twin"))
	r.open()
	r.wantStanding(backend.Proven)
	r.check()
}

func TestAKeptBackendThatCannotBeReadIsNotLetGo(t *testing.T) {
	r, _ := takenUpStale(t)
	r.openAs(r.oldRelease())
	r.catchUp(1, 2, 3)
	r.wantKept(true) // the old release cannot know of group 4
	r.stopCleanly()
	r.must(disk.RemoveAll(r.disk, r.Status().Kept[0].Dir)) // as if its volume were not mounted
	r.open()
	r.wantKept(true)
}

// What the first authority wrote was compared from the page cache, so going back must read it from the device.
func TestTheWayBackReadsTheFirstAuthorityFromTheDevice(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 5, 10))
	u := r.extend(1, 50, 64)
	r.write(u)
	r.churnOthers()
	r.loseSector(r.current().Authority, u.Entries[9].Data) // before anything is verified, so it is not later decay
	r.migrate("twin")
	r.idle()
	r.wantErr(r.Migrate("flat", ""), ErrMismatch) // it was read straight after the switch
	r.drain()
	if s := r.Status(); s.Authority == "flat" {
		r.stopCleanly()
		_, err := VerifyOffline(r.tool())
		t.Fatalf("switched, with checksum %.8s, to a log that was never read from the device. Read from there: %v", s.Checksum, err)
	}
}

// A shared snapshot is damaged in both backends or in neither, so it is no reason to distrust the
// mirror's votes and log, least of all those of other groups. Its replica repairs it, as after any start.
func TestOneRottenSharedSnapshotDoesNotMakeEveryReplicaStale(t *testing.T) {
	r := newRig(t, 1).shareBlobs(true)
	r.open()
	r.write(r.create(1, 5, 10), r.create(2, 5, 10))
	r.snapshot(2, 4<<10)
	r.migrate("twin")
	r.write(r.extend(1, 5, 10))
	r.stopCleanly()
	for path := range files(t, r.disk, r.current().Authority.Dir("/data")) {
		if strings.HasSuffix(path, ".blob") {
			r.must(r.disk.FlipBit(path, 100))
		}
	}
	r.must(Rollback(r.toolWithClock(), "flat"))
	r.openAs(r.oldRelease())
	if got := r.Replicas()[0]; got.Standing == backend.Stale {
		t.Fatalf("after a clean stop, group %d is stale because of a bit in the snapshot of group 2", got.Group)
	}
}

// The mirror is given a batch while the authority saves it, so a crash can leave it ahead by one.
func TestATakeUpCanBeUndoneThoughTheMirrorHadABatchThatTheAuthorityNeverSaved(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 5, 10))
	r.migrate("twin")
	r.idle()
	r.must(applyAndSync(r.follower, backend.Batch{Sequence: r.sequence + 1}))
	r.crash(false)
	r.reboot()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.must(Rollback(r.tool(), "twin"))
	r.open()
	r.wantStanding(backend.Unproven) // as after any reboot
}
