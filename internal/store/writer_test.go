package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func TestQueuedWritesShareOneSyncAndCompleteInOrderAfterTheMark(t *testing.T) {
	r := newRig(t, 1)
	authority, mirror := r.spyOn("flat"), r.spyOn("twin")
	r.open()
	r.mirrorOnly("twin")
	r.write(r.create(8, 1, 1)) // these open the files for the notes
	r.write(r.create(9, 1, 1))
	var events []string
	authority.before = func(call string) error { events = append(events, call); return nil }
	mirror.before = func(call string) error { events = append(events, "mirror "+call); return nil }
	r.runtime.SetFault(func(op disk.Op) error {
		// Only the note of the batch, and the mark, may be written once the batch is on its way.
		if strings.HasSuffix(op.Path, ".batch") {
			events = append(events, "note")
		} else if strings.HasSuffix(op.Path, ".mark") || len(events) > 0 {
			events = append(events, "mark")
		}
		return nil
	})
	for g, name := range []string{"a", "b", "c"} {
		r.Submit(Write{
			Updates: []backend.Update{r.create(backend.GroupID(g+1), 1, 1)},
			Done:    func(err error) { r.must(err); events = append(events, name) },
		})
	}
	if !r.Flush() || r.Flush() {
		t.Fatal("one flush should have taken all")
	}
	readBack := slices.Repeat([]string{"mirror Entries"}, 3)
	if want := slices.Concat([]string{"Apply", "Sync", "note", "mirror Apply"}, readBack, []string{"mark", "a", "b", "c"}); !slices.Equal(events, want) {
		t.Fatalf("got %v, want %v", events, want)
	}
	if found, err := r.readMarks(); err != nil || found.Mark.Sequence != r.authority.Sequence() {
		t.Fatalf("the mark is %+v, and does not cover the batch: %v", found.Mark, err)
	}
}

func TestAFailedSyncIsNeitherAcknowledgedNorRetried(t *testing.T) {
	for name, faulty := range map[string]func(*rig) (*disk.Sim, disk.OpKind){
		"the log":  func(r *rig) (*disk.Sim, disk.OpKind) { return r.disk, disk.OpSync },
		"the mark": func(r *rig) (*disk.Sim, disk.OpKind) { return r.runtime, disk.OpWrite },
	} {
		r := started(t)
		d, kind := faulty(r)
		failed := false
		d.SetFault(func(op disk.Op) error {
			if failed && op.Kind.Changes() {
				t.Errorf("%s: %v of %s after the failure", name, op.Kind, op.Path)
			}
			if op.Kind == kind && !failed {
				failed = true
				return syscall.EIO
			}
			return nil
		})
		for range 2 {
			r.wantErr(r.try(Write{Updates: []backend.Update{r.create(1, 1, 1)}}), syscall.EIO)
		}
		<-r.Failed()
		r.drain()
		r.wantErr(r.Migrate("twin", ""), syscall.EIO)
		_ = r.Close()
	}
}

func TestARecordThatCannotBeWrittenStopsTheStoreOnlyOnceItMayHaveBeenReplaced(t *testing.T) {
	for kind, stops := range map[disk.OpKind]bool{disk.OpWrite: false, disk.OpSync: false, disk.OpRename: true, disk.OpSyncDir: true} {
		r := started(t)
		r.disk.SetFault(func(op disk.Op) error {
			if op.Kind == kind && (op.Path == "/data" || strings.HasPrefix(op.Path, "/data/STORE")) {
				return syscall.ENOSPC
			}
			return nil
		})
		r.wantErr(r.Migrate("twin", ""), syscall.ENOSPC)
		if err := r.try(Write{Updates: []backend.Update{r.create(1, 1, 1)}}); (err != nil) != stops {
			t.Errorf("after a failed %v, a write got %v", kind, err)
		}
	}
}

func TestAFloorIsDurableBeforeTheUpdatesThatNeedIt(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	level := backend.Level{Protocol: 2, App: 2}
	w := wreckAt(r, 1, 0)
	r.must(r.try(Write{Pins: []Pin{{"kv", level}}, Updates: []backend.Update{r.create(1, 1, 1)}}))
	wrecks := w.stop()
	generation := r.current().Generation
	r.must(r.try(Write{Pins: []Pin{{"kv", level}, {"directory", backend.FirstLevel}}}))
	if r.current().Generation != generation || r.Floor("directory") != (backend.Level{Protocol: 2, App: 1}) {
		t.Fatalf("a pin that raises nothing must write nothing: %+v", r.Status())
	}
	for _, w := range wrecks {
		w.disk.PowerLoss()
		r.use(w.disk)
		if r.open(); len(r.Replicas()) > 0 && r.Floor("kv") != level {
			t.Fatalf("a crash before %s left the update without its floor", w.step)
		}
	}
}

func TestEveryPinOfABatchRaisesItsFloor(t *testing.T) {
	r := started(t)
	level := backend.Level{Protocol: 2, App: 2}
	r.Submit(Write{Pins: []Pin{{"kv", level}}})
	r.must(r.try(Write{Pins: []Pin{{"directory", backend.FirstLevel}}}))
	if floor := r.Floor("kv"); floor != level {
		t.Fatalf("the floor is %v after a batch whose last pin raises nothing", floor)
	}
}

func TestEveryWriteIsAnsweredOnceAroundClose(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.Run()
	var answers sync.WaitGroup
	submit := func(g backend.GroupID, allowed error) {
		answers.Add(1)
		r.Submit(Write{Updates: []backend.Update{{Group: g, State: &backend.State{Group: g}}}, Done: func(err error) {
			if err != nil && !errors.Is(err, allowed) {
				t.Errorf("write %d: %v", g, err)
			}
			answers.Done()
		}})
	}
	for g := range backend.GroupID(50) {
		submit(g+1, nil)
	}
	answers.Go(func() { r.must(r.Close()) })
	for g := range backend.GroupID(50) {
		submit(g+100, ErrClosed)
	}
	answers.Wait()
	r.wantErr(r.try(Write{Updates: []backend.Update{r.create(1, 1, 1)}}), ErrClosed)
	_, err := r.Entries(1, 1, 1, 1)
	r.wantErr(err, ErrClosed)
}

func (r *rig) wantBlobs(want ...uint64) {
	r.t.Helper()
	r.drain()
	blobs, err := r.authority.Blobs()
	r.must(err)
	if !slices.EqualFunc(blobs, want, func(b backend.Blob, number uint64) bool { return b.Number == number }) {
		r.t.Fatalf("the blobs are %v, want %v", blobs, want)
	}
}

func TestABlobLivesWhileItIsNamedOrHeld(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 1))
	first := r.snapshot(1, 10)
	reader, err := r.OpenSnapshot(1, first)
	r.must(err)
	second := r.snapshot(1, 10)
	var abandoned, orphan backend.Snapshot
	w := r.storeSnapshot(1, &abandoned, 10)
	r.wantBlobs(first.Blob, second.Blob, abandoned.Blob)

	reader.Release()
	w.Release()
	r.wantBlobs(second.Blob)
	_, err = r.OpenSnapshot(1, first)
	r.wantErr(err, backend.ErrNotFound)

	r.storeSnapshot(1, &orphan, 10)
	r.crash(false)
	r.open()
	r.wantBlobs(second.Blob)
	r.write(backend.Update{Group: 1, Erase: true})
	r.wantBlobs()
}

func TestTwoSnapshotsThatArriveTogetherBothInstall(t *testing.T) {
	r := newRig(t, 1)
	r.open()
	r.write(r.create(1, 1, 1))
	r.mirrorOnly("twin")
	var states [2]backend.State
	var writers [2]*SnapshotWriter
	for i := range states {
		states[i] = r.replica(1).State
		states[i].Base.Index, states[i].Snapshot.Index = 10, 10 // one index, different bytes
		writers[i] = r.storeSnapshot(1, &states[i].Snapshot, 100)
	}
	r.write(backend.Update{Group: 1, State: &states[1]})
	restoring, err := r.OpenSnapshot(1, states[1].Snapshot)
	r.must(err)
	writers[1].Release()
	r.checkMirror()
	r.write(backend.Update{Group: 1, State: &states[0]})
	writers[0].Release()
	r.checkMirror()
	_, err = io.ReadAll(restoring)
	r.must(err)
	r.crash(true)
	r.open()
	r.check()
}

func TestASnapshotReadsBackWholeOrNotAtAll(t *testing.T) {
	for _, size := range []int{0, 1, backend.ChunkBytes, backend.ChunkBytes + 1} {
		r := newRig(t, 1)
		r.open()
		r.write(r.create(1, 1, 1))
		h := r.snapshot(1, size)
		reader, err := r.OpenSnapshot(1, h)
		r.must(err)
		all, err := io.ReadAll(reader)
		r.must(err)
		var chunks []byte
		for n := range h.Chunks() {
			chunk, err := reader.Chunk(n)
			r.must(err)
			chunks = append(chunks, chunk...)
		}
		if len(all) != size || !bytes.Equal(all, chunks) {
			t.Fatalf("read %d and %d bytes of %d", len(all), len(chunks), size)
		}
		if h.Sum[0]++; size > 0 {
			reader, _ = r.OpenSnapshot(1, h)
			_, err = io.ReadFull(reader, all)
			r.wantErr(err, backend.ErrDamaged)
		}
	}
}

func TestDelayedWritesShareTheSyncOfTheFirstThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, syncs := newRig(t, 1), make(chan time.Time, 100)
		r.options.OnSync = func(time.Duration, int) { syncs <- time.Now() }
		r.open()
		r.run()
		defer r.stopCleanly()
		for len(syncs) > 0 {
			<-syncs
		}
		began := time.Now()
		for g, delay := range []time.Duration{9 * time.Millisecond, 3 * time.Millisecond, time.Hour} {
			r.Submit(Write{Updates: []backend.Update{r.create(backend.GroupID(g+1), 1, 1)}, Delay: delay})
			synctest.Wait()
		}
		waited := (<-syncs).Sub(began)
		if time.Sleep(10 * time.Millisecond); waited != 3*time.Millisecond || len(syncs) > 0 {
			t.Errorf("the first sync came after %v, and %d followed", waited, len(syncs))
		}
	})
}
