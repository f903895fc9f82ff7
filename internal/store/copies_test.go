package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// loss is the end of a log that is about to be zeroed.
type loss struct {
	batches int
	// large makes the last of them too large to be copied.
	large bool
}

func (l loss) isMended() bool { return l.batches <= 2 && !l.large }

func eachLoss(t *testing.T, test func(*testing.T, loss)) {
	for _, l := range []loss{{1, false}, {2, false}, {3, false}, {1, true}, {2, true}} {
		t.Run(fmt.Sprintf("%+v", l), func(t *testing.T) { test(t, l) })
	}
}

// writeLast writes those batches to group 1, and reboots. It returns the data of the first.
func (r *rig) writeLast(l loss) (first []byte) {
	for n := 1; n <= l.batches; n++ {
		u := r.extend(1, 1, 64)
		if n == l.batches && l.large {
			u = r.extend(1, 30, 64)
		}
		if r.write(u); n == 1 {
			first = u.Entries[0].Data
		}
	}
	r.reboot()
	return first
}

// zeroFrom clears an instance's log from some data to its end, and undoes any stamp that was not synced for the last batch.
func (r *rig) zeroFrom(p record.Place, data []byte) {
	r.t.Helper()
	found := false
	for path, content := range files(r.t, r.disk, p.Dir("/data")) {
		if b, at := []byte(content), strings.Index(content, string(data)); at >= 0 && filepath.Ext(path) == ".log" {
			clear(b[at:])
			r.must(disk.ReplaceFile(r.disk, path, b))
			found = true
		} else if filepath.Base(path) == "SYNCED" && p.Backend == "pebble" {
			r.must(disk.ReplaceFile(r.disk, path, nil))
		}
	}
	if !found {
		r.t.Fatal("no log has the data")
	}
}

func TestAZeroedEndOfTheLogIsPutBackFromItsCopiesOrNoticed(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			eachLoss(t, func(t *testing.T, l loss) {
				r := newRig(t, 1, name).upgraded()
				r.options.TrustDisk = true
				r.open()
				r.write(r.create(1, 5, 10))
				r.zeroFrom(r.current().Authority, r.writeLast(l))

				var backup bytes.Buffer
				switch err := Export(r.options, &backup); {
				case !l.isMended():
					r.wantErr(err, ErrPartialBackup)
				case err != nil || !bytes.Equal(r.canonical(backup.Bytes()), export(t, r.model)):
					t.Errorf("the export lacks a write: %v", err)
				}
				if r.open(); l.isMended() {
					r.wantStanding(backend.Proven)
					r.check()
					return
				}
				r.wantStanding(backend.Stale)
				if aside, err := r.setAsideFiles(); err != nil || len(aside) != 1 {
					t.Errorf("the damaged files were not kept: %v, %v", aside, err)
				}
			})
		})
	}
}

// This backend cuts its torn tail whatever it is told.
func TestTheStoreItselfRefusesABackendThatEndsBeforeTheCopies(t *testing.T) {
	r := newRig(t, 1, "flat").upgraded()
	open := r.options.Drivers[0].Open
	r.options.Drivers[0].Salvage = nil
	r.options.Drivers[0].Open = func(o backend.Options) (backend.Backend, error) {
		o.MinSequence = 0
		return open(o)
	}
	r.open()
	r.write(r.create(1, 5, 10))
	r.zeroFrom(r.current().Authority, r.writeLast(loss{batches: 3}))
	_, err := Open(r.options)
	r.wantErr(err, backend.ErrDamaged)
}

// Each pair of batches is taken out of the log in turn, so the copies have every kind of update.
func TestAReaderSeesTheBatchesThatOnlyTheCopiesHave(t *testing.T) {
	r := newRig(t, 1, "flat").upgraded()
	r.options.CopiedBytes, r.groups = 0, 3
	r.open()
	dir := r.current().Authority.Dir("/data")
	for n := range 150 {
		old := r.copyOf()
		r.writeSomething()
		r.writeSomething()
		again := r.after(r.wreckNow())
		for path, content := range files(t, old, dir) {
			if !strings.Contains(path, "blobs") {
				r.must(disk.ReplaceFile(again.disk, path, []byte(content)))
			}
		}
		for path := range files(t, again.disk, dir) {
			if filepath.Ext(path) == ".log" && disk.Lost(old, path, nil) {
				r.must(again.disk.Remove(path))
			}
		}
		r.must(view(again.options, func(s *Store) error {
			if _, shown := s.authority.Backend.(*mended); !shown || !bytes.Equal(export(t, s.authority), export(t, r.model)) {
				t.Fatalf("after %d pairs the reader differs; it has used the copies: %v", n, shown)
			}
			return nil
		}))
	}
}

func TestAKeptAuthorityKeepsItsCopiesForAnUndo(t *testing.T) {
	r := newRig(t, 1).withFlag()
	r.options.TrustDisk = true
	r.beginDualWriting().write(r.create(1, 5, 10))
	r.must(r.Pause())
	r.drain()
	r.zeroFrom(r.current().Authority, r.writeLast(loss{batches: 1}))
	r.must(Rollback(r.oldRelease(), "flat"))
	r.openAs(r.oldRelease())
	r.wantStanding(backend.Stale)
	r.stopCleanly()
	r.must(Rollback(r.options, "twin"))
	r.open()
	r.check()
}

// The mirror was not given that batch, and lacks the snapshot that it names.
func TestACopyIsNotPutIntoAWayBackThatWasNotToHaveIt(t *testing.T) {
	r := newRig(t, 1).withFlag().beginDualWriting()
	r.options.TrustDisk = true
	r.write(r.create(1, 5, 10))
	state := r.replica(1).State
	state.Snapshot.Position = backend.Position{Index: 5, Term: state.Term}
	defer r.storeSnapshot(1, &state.Snapshot, 100).Release()
	id := extent{state: &state}.blob()
	r.must(r.follower.DeleteBlob(id))
	delete(r.follower.blobs, id)
	delete(r.follower.arrivals, id)
	w := wreckAt(r, 1, 0)
	r.write(backend.Update{Group: 1, State: &state})
	r.wantAttached(false)
	for n, w := range w.stop() {
		again := r.withoutPower(w, n)
		if err := again.takeUpAlone(w.step, n); err != nil {
			r.wantErr(err, ErrStale)
		}
	}
}

func TestAFailedSyncOfTheCopyIsNeitherAcknowledgedNorRetried(t *testing.T) {
	r := newRig(t, 1).upgraded()
	r.open()
	r.run()
	r.write(r.create(1, 5, 10))
	syncs := 0
	r.disk.SetFault(func(op disk.Op) error {
		if op.Kind != disk.OpSync || !strings.Contains(op.Path, "COPY") {
			return nil
		}
		syncs++
		return syscall.EIO
	})
	for range 2 {
		r.wantErr(r.try(Write{Updates: []backend.Update{r.extend(1, 1, 10)}}), syscall.EIO)
	}
	if syncs != 1 {
		t.Errorf("the copy was synced %d times", syncs)
	}
}

// syncsInSeries writes a batch to a running store, and returns what was synced in each round. No sync ends before all that are
// expected in its round have begun, so one that waited for another would hang. Other files are not looked at.
func (r *rig) syncsInSeries(u backend.Update, rounds ...int) (synced [][]string) {
	var mu sync.Mutex
	full := make(chan struct{})
	synced = [][]string{nil}
	watch := func(op disk.Op) error {
		name, _, _ := strings.Cut(strings.TrimPrefix(op.Path, "/data/"), "-")
		if filepath.Base(op.Path) == "SYNCED" {
			name += " stamp"
		} else if strings.HasPrefix(name, record.WitnessName) {
			name = "note"
		} else if filepath.Ext(op.Path) != ".log" && name != "COPY" && !strings.HasSuffix(op.Path, ".anchor") {
			return nil
		}
		if op.Kind != disk.OpSync {
			return nil
		}
		mu.Lock()
		round, ends := len(synced)-1, full
		if synced[round] = append(synced[round], name); round >= len(rounds) || len(synced[round]) == rounds[round] {
			slices.Sort(synced[round])
			close(full)
			synced, full = append(synced, nil), make(chan struct{})
		}
		mu.Unlock()
		<-ends
		return nil
	}
	disks := []*disk.Sim{r.disk}
	if anchor, anchored := r.options.AnchorFS.(*disk.Sim); anchored {
		disks = append(disks, anchor)
	}
	for _, d := range disks {
		d.SetFault(watch)
		defer d.SetFault(nil)
	}
	r.write(u)
	mu.Lock()
	defer mu.Unlock()
	return synced[:len(synced)-1]
}

func TestTheSyncsThatAWriteWaitsFor(t *testing.T) {
	for _, c := range []struct {
		name                                          string
		upgraded, switched, anchored, large, compacts bool
		want                                          [][]string
	}{
		{name: "format 1", want: [][]string{{"flat"}, {"flat stamp"}}},
		{name: "format 2", upgraded: true, want: [][]string{{"COPY", "flat"}}},
		{name: "with an anchor", upgraded: true, anchored: true, want: [][]string{{"COPY", "flat"}, {"/anchor/host"}}},
		{name: "a large batch", upgraded: true, large: true, want: [][]string{{"flat"}, {"COPY"}}},
		{name: "after the switch", upgraded: true, switched: true, want: [][]string{{"COPY", "flat", "twin"}}},
		{name: "a compaction after the switch", upgraded: true, switched: true, compacts: true, want: [][]string{{"COPY", "flat", "twin"}}},
		{name: "a large batch after the switch", upgraded: true, switched: true, large: true, want: [][]string{{"flat", "twin"}, {"COPY"}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, 1)
			r.options.Drivers[0].Previews, r.options.Upgraded = true, c.upgraded
			if c.anchored {
				r.options.AnchorDir, r.options.AnchorFS = "/anchor", disk.NewSim(1)
				r.must(r.options.AnchorFS.MkdirAll("/anchor"))
			}
			r.open()
			if r.write(r.create(1, 5, 10)); c.switched {
				r.migrate("twin")
			}
			r.write(r.extend(1, 1, 10))
			r.idle()
			r.running, r.wayBackWake = true, make(chan struct{}, 1) // only the writer runs, so every sync is the write's
			r.writer.Go(func() { r.repeat(r.flushWhenDue, r.writerWake, nil) })
			u := r.extend(1, 1, 10)
			if c.large {
				u = r.extend(1, 1, 2000)
			}
			if c.compacts {
				u.State = r.compacted(1)
			}
			var rounds []int
			for _, round := range c.want {
				rounds = append(rounds, len(round))
			}
			if got := r.syncsInSeries(u, rounds...); !slices.EqualFunc(got, c.want, slices.Equal) {
				t.Errorf("the write has waited for %v, want %v", got, c.want)
			}
		})
	}
}

// compacted returns a group's state with a new vote and a new snapshot, and without the log that this covers.
func (r *rig) compacted(g backend.GroupID) *backend.State {
	replica := r.replica(g)
	state := replica.State
	state.Snapshot.Position = backend.Position{Index: replica.Last - 1, Term: state.Term}
	state.Base, state.Vote = state.Snapshot.Position, state.Vote+1
	r.t.Cleanup(r.storeSnapshot(g, &state.Snapshot, 100).Release)
	return &state
}

func TestAStartTakesBackACompactionThatOnlyTheWayBackHas(t *testing.T) {
	r := newRig(t, 3).shareBlobs(true).withFlag().beginDualWriting()
	r.options.TrustDisk = true
	r.write(r.create(1, 5, 10))
	r.snapshot(1, 100)
	for r.write(r.extend(1, 5, 10)); r.sequence%2 == 0; { // the mirror goes first for even numbers
		r.write(r.extend(1, 1, 10))
	}
	r.idle()
	u := r.extend(1, 1, 10)
	u.State = r.compacted(1)
	w := wreckAt(r, 1, 0)
	r.write(u)
	ahead := 0
	for i, first := range w.stop() {
		r.must(r.withoutPower(first, i).takeUpAlone(first.step, i))
		restarted := r.withoutPower(first, i)
		if restarted.mirrorsLead() != 1 {
			continue
		}
		ahead++
		_, err := VerifyOffline(restarted.options)
		r.must(err)
		starting := wreckAt(restarted, 1, 0)
		restarted.open()
		restarted.wantAttached(true)
		wrecks := append(starting.stop(), wreck{restarted.disk, restarted.runtime, "a write", first.saved, first.saved})
		for n, w := range wrecks {
			r.must(r.withoutPower(w, n).takeUpAlone(w.step, n))
		}
		if restarted.drain(); !bytes.Equal(export(t, restarted.follower), first.saved) {
			t.Errorf("before %s: the way back differs: %+v", first.step, restarted.Status())
		}
		restarted.crash(false)
	}
	if ahead == 0 {
		t.Fatal("the mirror was never ahead")
	}
}

func TestTheCopiesGoWithTheirInstancesRole(t *testing.T) {
	r := newRig(t, 1).withFlag().beginDualWriting()
	wantOnlyTheAuthoritys := func() {
		t.Helper()
		r.churn(2)
		r.idle()
		var found []string
		for path := range files(t, r.disk, "/data") {
			if strings.Contains(path, "COPY") {
				found = append(found, path)
			}
		}
		want := copyPathsOf(r.current().Authority, "/data")
		if slices.Sort(found); !slices.Equal(found, want[:]) {
			t.Fatalf("the store has the copies %v, want %v", found, want)
		}
	}
	wantOnlyTheAuthoritys()
	r.stopCleanly()
	r.must(Rollback(r.oldRelease(), "flat"))
	r.open()
	r.must(r.DropMirror())
	wantOnlyTheAuthoritys()
}

func TestAStoreIsUpgradedOnlyOnceNoRolloutCanLeadItToTheEarlierBuild(t *testing.T) {
	pin := func(level uint16) func(*rig) error {
		return func(r *rig) error { return r.try(Write{Pins: []Pin{{"kv", backend.Level{Protocol: level, App: 1}}}}) }
	}
	join := func(upgraded bool) func(*rig) error {
		return func(r *rig) error {
			return r.SetClusterID(record.NewClusterID(record.UpgradedClusterBits, upgraded), false)
		}
	}
	for name, c := range map[string]struct {
		step   func(*rig) error
		format int
	}{
		"it joins a cluster that has had that build": {join(false), 1},
		"it joins any other":                         {join(true), 2},
		"its floor is level 2":                       {pin(2), 1},
		"its floor is level 3":                       {pin(3), 2},
		"the operator says so":                       {func(r *rig) error { return r.Upgrade() }, 2},
	} {
		r := newRig(t, 1)
		r.options.Supports = func(string) backend.Level { return backend.Level{Protocol: 3, App: 1} }
		r.open()
		r.must(c.step(r))
		r.write(r.create(1, 5, 10))
		r.reboot()
		r.open()
		_, refusal := record.Unseal(r.storedRecord().Encode(), record.FirstMagic)
		if got := r.Status().Format; got != c.format || errors.Is(refusal, ErrFloor) != (c.format == 2) {
			t.Errorf("%s: the store has format %d, and the earlier build says %v", name, got, refusal)
		}
	}
}

func TestTheWayBackStaysOpenThroughAnUpgrade(t *testing.T) {
	t.Run("from notes to the flag", func(t *testing.T) { keepTheWayBackThroughAnUpgrade(t, true) })
	t.Run("with notes throughout", func(t *testing.T) { keepTheWayBackThroughAnUpgrade(t, false) })
}

func keepTheWayBackThroughAnUpgrade(t *testing.T, previews bool) {
	r := newRig(t, 1).shareBlobs(true)
	r.options.Drivers[0].Previews, r.options.AllowStale, r.options.TrustDisk = previews, false, true
	r.beginDualWriting().idle()
	w := wreckAt(r, 1, 0)
	r.must(r.Upgrade())
	for n := range 24 {
		if r.writeSomething(); n == 3 {
			r.idle()
		}
	}
	if r.current().InStep != previews {
		t.Error("the witness has the wrong form")
	}
	for n, w := range w.stop() {
		if err := r.withoutPower(w, n).takeUpAlone(w.step, n); err != nil {
			t.Fatalf("before %s: %v", w.step, err)
		}
	}
}

func FuzzCopy(f *testing.F) {
	h := newHistory(1)
	f.Add((&batchCopy{Batch: backend.Batch{Sequence: 2, Updates: []backend.Update{h.create(1, 2, 10)}}}).encode(nil, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, whole := decodeCopy(b, 1); whole && !bytes.HasPrefix(b, c.encode(nil, 1)) {
			t.Errorf("%x was decoded as %+v", b, c)
		}
	})
}
