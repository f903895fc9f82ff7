package store

import (
	"io"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

func TestAMirrorThatHangsUnderTheHoldLetsWritesGoOn(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		hangIn   string
		attaches bool
	}{{"Apply", false}, {"Sync", false}, {"Entries", false}, {"Apply", true}, {"Entries", true}} {
		hung, release := make(chan struct{}), make(chan struct{})
		hang := sync.OnceFunc(func() { close(hung); <-release })
		r := toTheHold(t, tc.attaches, func(_ *rig, call string) error {
			if call == tc.hangIn {
				hang()
			}
			return nil
		})
		var worker sync.WaitGroup
		worker.Go(func() {
			for r.mirrorStep() != rested && !r.ticking.Load() {
			}
		})
		<-hung
		if r.Status().MirrorAttached {
			r.run() // only then can the writer leave it behind
		}
		r.write(r.replace(1, 3, 9, 10))
		r.snapshot(1, 10)
		r.must(r.Pause())
		r.must(r.Resume())
		close(release)
		worker.Wait()
		if status := r.Status(); !tc.attaches && (status.Authority != "flat" || status.Stage != Switching) {
			t.Fatalf("hanging in %s: a switch that had given up went on: %+v", tc.hangIn, status)
		}
		r.workUntil("the switch", func() bool { r.pass(lastSwitchRetry); return r.Status().Stage == Following })
		r.check()
	}
}

// On a starved processor, Pebble's flush takes as long as this mirror's last reading. A write comes during each hold.
func TestASwitchEndsThoughItsLastStepAlwaysOutlastsAShortHold(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	mirror := r.spyOn("twin")
	r.open()
	r.write(r.create(1, 1, 1))
	var writer sync.WaitGroup
	var last *hold
	mirror.before = func(call string) error {
		r.mu.Lock()
		h := r.hold
		r.mu.Unlock()
		if h != nil && h != last && call == "Entries" {
			if last = h; h.patience > 2*lastPatience && !r.Copying() {
				t.Errorf("the writer may be held for %v, and the host keeps its leaderships", h.patience)
			}
			writer.Go(func() { r.write(r.extend(1, 1, 10)) })
			time.Sleep(lastPatience * 3 / 2)
		}
		return nil
	}
	r.must(r.Migrate("twin", ""))
	for r.Status().Authority != "twin" {
		if r.mirror.session != nil && r.mirror.approach.tries > 10 {
			t.Fatalf("no switch: %+v", r.Status())
		}
		r.write(r.extend(1, 1, 10))
		r.pass(lastSwitchRetry)
		r.mirrorStep()
		writer.Wait()
	}
	r.check()
}

func TestASwitchIsNotDecidedAfterTheWriterHasStoppedWaiting(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.must(r.Migrate("twin", ""))
	r.disk.SetFault(func(op disk.Op) error {
		if r.hold != nil && op.Kind == disk.OpSync && op.Path == "/data/"+record.StagedName { // the last step before
			r.disk.SetFault(nil)
			r.write(r.create(1, 1, 1))
		}
		return nil
	})
	if r.drain(); r.Status().Authority != "flat" {
		t.Fatal("switched to a mirror that lacks a write")
	}
	r.pass(lastSwitchRetry)
	r.reach(Following)
	r.check()
}

func TestASwitchGetsItsTurnAlthoughSnapshotsOverlap(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.must(r.Migrate("twin", ""))
	open, _ := r.CreateSnapshot(1)
	for step := 0; r.Status().Authority != "twin"; step++ {
		next, err := r.CreateSnapshot(1) // before the last is released
		if err != nil {
			r.wantErr(err, ErrBusy)
		}
		if open != nil {
			open.Release()
		}
		if open = next; step > 100 {
			t.Fatalf("%+v", r.Status())
		}
		r.Work()
	}
	r.write(r.create(1, 1, 1))
	r.snapshot(1, 10)
}

// A mirror's steps are few while its flushes are slow. Were it to delete one dead snapshot in each, it would soon be given no new ones.
func TestASwitchEndsThoughManySnapshotsComeBetweenTwoOfTheMirrorsSteps(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.write(r.create(1, 1, 1))
	r.must(r.Migrate("twin", ""))
	for step := 0; r.Status().Authority != "twin"; step++ {
		for range spareSnapshots / 3 {
			r.snapshot(1, 10)
		}
		if r.Work(); step > 40 {
			t.Fatalf("%+v", r.Status())
		}
	}
	r.check()
}

func TestASwitchNeitherRefusesASnapshotNorWaitsForOneThatIsUnfinished(t *testing.T) {
	t.Parallel()
	r := started(t)
	stuck, _ := r.CreateSnapshot(1)
	defer stuck.Release()
	r.write(r.create(2, 1, 1))
	r.must(r.Migrate("twin", ""))
	for step := 0; r.Status().Authority != "twin"; step++ {
		if r.snapshot(2, 10); step > 100 {
			t.Fatalf("%+v", r.Status())
		}
		r.Work()
	}
	r.check()
}

func TestASupersededSnapshotStaysReadableAcrossASwitchAndADrop(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.write(r.create(1, 1, 1))
	old, _ := r.OpenSnapshot(1, r.snapshot(1, 1000))
	current, _ := r.OpenSnapshot(1, r.snapshot(1, 2000))
	r.migrate("twin")
	r.must(r.DropMirror())
	r.wantFolders("flat", "twin")
	if b, err := io.ReadAll(old); err != nil || len(b) != 1000 {
		t.Fatalf("read %d bytes, %v", len(b), err)
	}
	old.Release()
	r.wantFolders("twin")
	if b, err := io.ReadAll(current); err != nil || len(b) != 2000 {
		t.Fatalf("read %d bytes, %v", len(b), err)
	}
}

// migrateInSmallSteps makes a write after each step of a migration.
// It fails if a step reads much, or if a mirror that was attached does not stay so.
func (r *rig) migrateInSmallSteps(to string, g backend.GroupID) {
	r.t.Helper()
	r.must(r.Migrate(to, ""))
	for before, steps := r.Status(), 0; ; steps++ {
		r.mirrorStep()
		now := r.Status()
		switch {
		case now.Err != nil, steps > 1000, before.MirrorAttached && !now.MirrorAttached, now.VerifiedBytes-before.VerifiedBytes > stepBytes+mergedBytes:
			r.t.Fatalf("before a step: %+v\nafter it: %+v", before, now)
		case now.Authority == to:
			return
		}
		r.write(r.extend(g, 1, 10))
		before = now
	}
}

// storedBytes is the size of all entries and snapshots.
func (r *rig) storedBytes() (bytes int64) {
	replicas, err := r.model.Replicas()
	r.must(err)
	for _, replica := range replicas {
		entries, _ := r.model.Entries(replica.Group, replica.Base.Index+1, replica.Last, math.MaxInt)
		bytes += int64(entryBytes(entries)) + replica.Snapshot.Size
	}
	return bytes
}

func TestTheWayBackReadsEverythingOnceAndCopiesNothing(t *testing.T) {
	t.Parallel()
	r := started(t)
	r.write(r.create(1, 500, 100))
	r.migrate("twin")
	r.write(r.extend(1, 500, 100))
	r.pass(verifyInterval)
	r.drain()
	before := r.Status()
	r.write(r.extend(1, 3, 100))
	r.migrateInSmallSteps("flat", 1)
	after := r.Status()
	if after.VerifiedBytes-before.VerifiedBytes != r.storedBytes() || after.CopiedBytes != before.CopiedBytes {
		t.Fatalf("%d bytes are stored\nbefore: %+v\nafter: %+v", r.storedBytes(), before, after)
	}
}

// Its bytes would stay with the old authority, and the new one would name them.
func TestAFinishedSnapshotThatTheMirrorLacksPutsTheSwitchOff(t *testing.T) {
	r := started(t)
	r.write(r.create(1, 1, 1))
	r.mirrorOnly("twin")
	r.must(r.Pause())
	state := r.replica(1).State
	w := r.storeSnapshot(1, &state.Snapshot, 100)
	r.must(r.Migrate("twin", ""))
	if r.wantErr(r.mirror.trySwitch(), errGaveUp); r.Status().Authority != "flat" {
		t.Fatal("it switched")
	}
	r.write(backend.Update{Group: 1, State: &state})
	w.Release()
	r.reach(Following)
	r.check()
}

// A write to the old authority would be lost once STORE names the new one.
func TestTheWriterOutwaitsASwitchThatIsDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(Options{FS: disk.NewSim(1)})
		h := s.beginHold(firstPatience)
		h.replacing = &record.Record{}
		var released atomic.Bool
		go func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.awaitSwitch()
			released.Store(true)
		}()
		if time.Sleep(time.Hour); released.Load() {
			t.Error("the writer went on")
		}
		s.endHold(h)
	})
}
