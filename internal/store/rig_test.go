package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/backend/bolt"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

var long = os.Getenv("AFLOAT_LONG") != ""

// Most tests move between "flat" and "twin", which is flat under another name:
// it is quick and deterministic, and the store cannot tell.
func drivers(names ...string) (list []backend.Driver) {
	for _, name := range names {
		d := flat.Driver(flat.SegmentBytes(16 << 10))
		switch name {
		case "pebble":
			d = pebble.Driver(pebble.WithMemory(1 << 20))
		case "bolt":
			d = bolt.Driver()
		}
		d.Name, d.SharesBlobs, d.Previews = name, false, false // see shareBlobs and withFlag
		list = append(list, d)
	}
	return list
}

// rig drives a store, and a model of what it has acknowledged.
type rig struct {
	t             testing.TB
	disk, runtime *disk.Sim
	options       Options
	now           atomic.Int64
	ticking       atomic.Bool // see run
	*Store
	*history

	mu sync.Mutex
	// saved is the model's canonical form, and saving what it will be after the
	// write in flight. They are kept only while track is set.
	saved, saving []byte
	track         bool
}

func newRig(t testing.TB, seed uint64, backends ...string) *rig {
	if len(backends) == 0 {
		backends = []string{"flat", "twin"}
	}
	r := &rig{t: t, disk: disk.NewSim(seed), runtime: disk.NewSim(seed), history: newHistory(seed)}
	r.options = Options{
		Dir: "/data", RuntimeDir: "/run", FS: r.disk, RuntimeFS: r.runtime,
		ReserveBytes: 64 << 10, AllowStale: true, CopiedBytes: 1 << 10,
		Cluster: "test", Host: 1, Release: "new", Drivers: drivers(backends...),
		Supports: func(string) backend.Level { return backend.Level{Protocol: 2, App: 2} },
		Rand:     rand.New(rand.NewPCG(seed, 1)).Uint64,
	}
	made := time.Now()
	r.options.Now = func() time.Duration {
		if r.ticking.Load() {
			return time.Duration(r.now.Load()) + time.Since(made)
		}
		return time.Duration(r.now.Load())
	}
	t.Cleanup(func() {
		if r.Store != nil {
			_ = r.Close()
		}
	})
	return r
}

// started returns a rig whose store has some of everything in it.
func started(t testing.TB, backends ...string) *rig {
	r := newRig(t, 1, backends...)
	r.open()
	r.churn(40)
	return r
}

// shareBlobs has the backends link their snapshots. Otherwise they copy them, as between two disks.
func (r *rig) shareBlobs(shares bool) *rig {
	for i := range r.options.Drivers {
		r.options.Drivers[i].SharesBlobs = shares
	}
	return r
}

// upgraded has the store made in the second format. It comes before that is opened.
func (r *rig) upgraded() *rig {
	r.options.Upgraded = true
	return r
}

// bothWays runs a test with the general copy, and with shared snapshots.
func bothWays(t *testing.T, test func(t *testing.T, shares bool)) {
	for name, shares := range map[string]bool{"copying": false, "sharing": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, shares)
		})
	}
}

// oldRelease returns the options of a release that has only flat and the first level.
func (r *rig) oldRelease() Options {
	o := r.options
	o.Release, o.Drivers, o.Supports = "old", drivers("flat"), nil
	o.Drivers[0].Previews = r.options.Drivers[0].Previews
	return o
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) wantErr(err, want error) {
	r.t.Helper()
	if !errors.Is(err, want) {
		r.t.Fatalf("got error %v, want %v", err, want)
	}
}

func (r *rig) open() { r.t.Helper(); r.openAs(r.options) }

func (r *rig) openAs(o Options) {
	r.t.Helper()
	s, err := Open(o)
	r.must(err)
	r.Store = s
}

// run is Run, with a clock that from now on moves by itself too, as pacing needs.
func (r *rig) run() { r.ticking.Store(true); r.Run() }

func (r *rig) stopCleanly() { r.t.Helper(); r.must(r.Close()) }

// crash ends the process, and with power the unsynced writes too. The mark
// survives either way, so that a lost write shows as a stale replica as well.
func (r *rig) crash(power bool) {
	r.disk.SetFault(func(disk.Op) error { return disk.ErrCrashed })
	_ = r.Close() // only to end the backends' goroutines
	r.disk.SetFault(nil)
	r.runtime.Kill()
	if r.disk.Kill(); power {
		r.disk.PowerLoss()
	}
}

func (r *rig) pass(d time.Duration) { r.now.Add(int64(d)) }

// try submits a write and returns its outcome. The model gets it if it is saved.
func (r *rig) try(w Write) error {
	next := r.model
	if r.track {
		next = r.model.Clone()
		r.must(next.Apply(backend.Batch{Updates: w.Updates}))
		r.note(r.saved, export(r.t, next))
	}
	done := make(chan error, 1)
	w.Done = func(err error) { done <- err }
	r.Submit(w)
	if !r.running && !r.Flush() && r.starved.Load() {
		return syscall.ENOSPC // it would wait
	}
	if err := <-done; err != nil {
		return err
	}
	if r.model = next; r.track {
		r.note(r.saving, r.saving)
	} else {
		r.must(r.model.Apply(backend.Batch{Updates: w.Updates}))
	}
	return nil
}

func (r *rig) note(saved, saving []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved, r.saving = saved, saving
}

func (r *rig) write(updates ...backend.Update) { r.t.Helper(); r.must(r.try(Write{Updates: updates})) }

// churn makes n random writes, with background work between them unless the store runs its own.
func (r *rig) churn(n int) {
	r.t.Helper()
	for range n {
		r.writeSomething()
		if !r.running && r.rng.IntN(2) == 0 {
			r.Work()
		}
	}
}

func (r *rig) writeSomething() {
	var updates []backend.Update
	var writers []*SnapshotWriter
	for _, i := range r.rng.Perm(r.groups)[:1+r.rng.IntN(3)] {
		g := backend.GroupID(i + 1)
		u := r.randomUpdate(g, func(h *backend.Snapshot) bool {
			w := r.storeSnapshot(g, h, r.rng.IntN(r.snapshotBytes))
			if w != nil {
				writers = append(writers, w)
			}
			return w != nil
		})
		updates = append(updates, u)
	}
	r.write(updates...)
	for _, w := range writers {
		w.Release()
	}
}

// storeSnapshot writes a blob to the store and the model. It returns nil if the store is busy,
// or if it has switched meanwhile and closed the backend that the blob was begun in.
func (r *rig) storeSnapshot(g backend.GroupID, h *backend.Snapshot, size int) *SnapshotWriter {
	switches := r.Status().Switches
	w, err := r.CreateSnapshot(g)
	if errors.Is(err, ErrBusy) {
		return nil
	}
	r.must(err)
	data := r.bytes(size)
	_, err = w.Write(data)
	if err = errors.Join(err, w.Finish(h)); errors.Is(err, errLeftBehind) && r.Status().Switches > switches && r.hasLostItsHome(w) {
		w.Release()
		return nil
	}
	r.must(err)
	for n := range h.Chunks() {
		chunk := data[n*backend.ChunkBytes : min(size, (n+1)*backend.ChunkBytes)]
		r.must(r.model.AppendChunk(backend.BlobID{Group: g, Number: h.Blob}, n, chunk))
	}
	return w
}

func (r *rig) hasLostItsHome(w *SnapshotWriter) bool {
	r.Store.mu.Lock()
	defer r.Store.mu.Unlock()
	return r.blobs.held[w.id].home == nil
}

// snapshot replaces a group's snapshot with one at its last entry, and returns its header.
func (r *rig) snapshot(g backend.GroupID, size int) backend.Snapshot {
	state := r.replica(g).State
	state.Snapshot.Position = backend.Position{Index: r.replica(g).Last, Term: state.Term}
	w := r.storeSnapshot(g, &state.Snapshot, size)
	if w == nil {
		r.t.Fatal("the store refused a snapshot")
	}
	r.write(backend.Update{Group: g, State: &state})
	w.Release()
	return state.Snapshot
}

// workUntil works until done, which must come before the work runs out.
func (r *rig) workUntil(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); {
		if r.running {
			time.Sleep(time.Millisecond)
		}
		if !r.running && !r.Work() && !done() || time.Now().After(deadline) {
			r.t.Fatalf("never came to %s: %+v", what, r.Status())
		}
	}
}

func (r *rig) reach(stage Stage) {
	r.t.Helper()
	r.workUntil(string(stage), func() bool { return r.Status().Stage == stage })
}

func (r *rig) drain() {
	for r.Work() {
	}
}

func (r *rig) migrate(to string) {
	r.t.Helper()
	r.must(r.Migrate(to, ""))
	r.workUntil("the switch", func() bool { return r.Status().Authority == to })
}

// migrateUnderLoad writes all through a migration.
func (r *rig) migrateUnderLoad(to string) {
	r.t.Helper()
	r.must(r.Migrate(to, ""))
	for deadline := time.Now().Add(time.Minute); r.Status().Authority != to; r.churn(1) {
		if status := r.Status(); status.Err != nil || time.Now().After(deadline) {
			r.t.Fatalf("no switch to %s: %+v", to, status)
		}
	}
}

// beginMirror orders a migration, and calls off its switch.
func (r *rig) beginMirror(name string) {
	r.t.Helper()
	if r.running {
		r.t.Fatal("a running store could switch between the two commands")
	}
	r.must(r.Migrate(name, ""))
	r.must(r.Migrate(r.Status().Authority, ""))
}

// mirrorOnly leaves a verified mirror on the named backend, without switching to it.
func (r *rig) mirrorOnly(name string) {
	r.beginMirror(name)
	r.reach(Following)
}

func (r *rig) backup() []byte {
	r.t.Helper()
	var b bytes.Buffer
	r.must(r.Backup(&b))
	return b.Bytes()
}

// canonical returns a backup without its header.
func (r *rig) canonical(backup []byte) []byte {
	r.t.Helper()
	b := bytes.NewBuffer(backup)
	_, err := ReadBackupHeader(b)
	r.must(err)
	return b.Bytes()
}

// check holds the store to the model, by its canonical bytes.
func (r *rig) check() {
	r.t.Helper()
	want := export(r.t, r.model)
	if !bytes.Equal(r.canonical(r.backup()), want) || !bytes.Equal(export(r.t, r.authority), want) {
		r.t.Fatalf("the store differs from what it acknowledged: %+v", r.Status())
	}
}

func (r *rig) checkMirror() {
	r.t.Helper()
	r.drain()
	if !bytes.Equal(export(r.t, r.follower), export(r.t, r.model)) {
		r.t.Fatalf("the mirror differs from what was acknowledged: %+v", r.Status())
	}
}

func (r *rig) wantStanding(want backend.Standing) {
	r.t.Helper()
	live := 0
	for _, replica := range r.Replicas() {
		stored, err := r.authority.Replica(replica.Group)
		r.must(err)
		if replica.Removed == 0 {
			live++
			if replica.Standing != want || stored.Standing != want {
				r.t.Fatalf("group %d is %v, and stored as %v; want %v", replica.Group, replica.Standing, stored.Standing, want)
			}
		}
	}
	if live == 0 {
		r.t.Fatal("there is no replica to judge by")
	}
}

// use puts another disk in the rig's place, as a restore does.
func (r *rig) use(d *disk.Sim) { r.disk, r.options.FS = d, d }

func export(t testing.TB, src backend.Source) []byte {
	t.Helper()
	var b bytes.Buffer
	if err := backend.Export(&b, src); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

// files returns the content of every file under dir, and "" for each folder.
func files(t testing.TB, fsys disk.FS, dir string) map[string]string {
	t.Helper()
	all := map[string]string{}
	var walk func(dir string)
	walk = func(dir string) {
		list, err := fsys.List(dir)
		for _, info := range list {
			path := filepath.Join(dir, info.Name)
			if all[path] = ""; info.IsDir {
				walk(path)
			} else if err == nil {
				var b []byte
				b, err = disk.ReadFile(fsys, path)
				if all[path] = string(b); errors.Is(err, fs.ErrNotExist) { // a running Pebble deletes files in the background
					delete(all, path)
					err = nil
				}
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	walk(dir)
	return all
}

// history makes the updates that Raft would: it keeps to Log Matching.
type history struct {
	rng                   *rand.Rand
	model                 *backendtest.Memory
	groups, snapshotBytes int
	term                  uint64 // the last used by any group
}

func newHistory(seed uint64) *history {
	return &history{rng: rand.New(rand.NewPCG(seed, 2)), model: backendtest.NewMemory(), groups: 6, snapshotBytes: 2000}
}

func (h *history) bytes(n int) []byte {
	b := make([]byte, n)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(h.rng.Uint64()))
	_, _ = rand.NewChaCha8(seed).Read(b)
	return b
}

func (h *history) replica(g backend.GroupID) backend.Replica {
	r, _ := h.model.Replica(g)
	return r
}

func (h *history) entries(after, term uint64, count, size int) []backend.Entry {
	entries := make([]backend.Entry, count)
	data := h.bytes(count * size)
	for i := range entries {
		entries[i] = backend.Entry{Index: after + uint64(i) + 1, Term: term, Level: backend.FirstLevel, Data: data[i*size:][:size]}
	}
	return entries
}

// create makes a group afresh, in the place of anything that it was.
func (h *history) create(g backend.GroupID, count, size int) backend.Update {
	h.term++
	state := &backend.State{Group: g, Kind: "kv", Since: h.term % 2, Standing: backend.Proven, Term: h.term, Vote: 1}
	state.Snapshot.Members = backend.Membership{{Host: 1, Role: backend.Voter}, {Host: 2, Role: backend.Learner}}
	return backend.Update{Group: g, Erase: true, State: state, Entries: h.entries(0, h.term, count, size)}
}

func (h *history) extend(g backend.GroupID, count, size int) backend.Update {
	r := h.replica(g)
	return backend.Update{Group: g, Entries: h.entries(r.Last, r.Term, count, size)}
}

// replace is a new leader overwriting the log from an index on.
func (h *history) replace(g backend.GroupID, from uint64, count, size int) backend.Update {
	h.term++
	state := h.replica(g).State
	state.Term, state.Vote = h.term, backend.HostID(1+h.term%3)
	return backend.Update{Group: g, Cut: from, State: &state, Entries: h.entries(from-1, h.term, count, size)}
}

func (h *history) randomUpdate(g backend.GroupID, storeSnapshot func(*backend.Snapshot) bool) backend.Update {
	r, dice, count, size := h.replica(g), h.rng.IntN(100), 1+h.rng.IntN(5), h.rng.IntN(200)
	state := r.State
	switch {
	case r.Kind == "" || dice < 1:
		return h.create(g, count, size)
	case dice < 3:
		return backend.Update{Group: g, Erase: true, State: &backend.State{Group: g, Removed: r.Last + 1}}
	case dice < 4:
		return backend.Update{Group: g, Erase: true}
	case dice < 18:
		return h.replace(g, r.Snapshot.Index+1+h.rng.Uint64N(r.Last-r.Snapshot.Index+1), count-1, size)
	case dice < 28: // a snapshot of its own, and compaction
		state.Snapshot.Index += h.rng.Uint64N(r.Last - r.Snapshot.Index + 1)
		state.Base.Index += h.rng.Uint64N(state.Snapshot.Index - r.Base.Index + 1)
		if storeSnapshot(&state.Snapshot) {
			return backend.Update{Group: g, State: &state}
		}
	case dice < 32: // a snapshot from the leader
		state.Snapshot.Position = backend.Position{Index: r.Last + uint64(count), Term: r.Term}
		state.Base = state.Snapshot.Position
		if storeSnapshot(&state.Snapshot) {
			return backend.Update{Group: g, Erase: dice%2 == 0, State: &state, Entries: h.entries(state.Base.Index, r.Term, count-1, size)}
		}
	}
	return h.extend(g, count, size)
}

// spy stands between the store and one of its backends. Any hook may be nil.
type spy struct {
	backend.Backend
	*hooks
}

type hooks struct {
	// apply may change a batch, whose updates are a copy.
	apply func(*backend.Batch)
	chunk func([]byte) []byte
	// read may change the entries that were read, which are a copy.
	read func(backend.GroupID, []backend.Entry)
	// before is called ahead of Apply, Sync and Entries, and may fail them.
	before func(call string) error
	opens  atomic.Int32
}

// spyOn must be called before the store is opened.
func (r *rig) spyOn(name string) *hooks {
	h := &hooks{}
	for i, d := range r.options.Drivers {
		if d.Name == name {
			r.options.Drivers[i].Open = func(o backend.Options) (backend.Backend, error) {
				h.opens.Add(1)
				b, err := d.Open(o)
				return spy{b, h}, err
			}
		}
	}
	return h
}

func (s spy) call(name string) error {
	if s.before == nil {
		return nil
	}
	return s.before(name)
}

func (s spy) Apply(b backend.Batch) error {
	if err := s.call("Apply"); err != nil {
		return err
	}
	if s.apply != nil {
		b.Updates = append([]backend.Update(nil), b.Updates...)
		s.apply(&b)
	}
	return s.Backend.Apply(b)
}

func (s spy) Flush() error {
	if flusher, ok := s.Backend.(backend.Flusher); ok {
		return flusher.Flush()
	}
	return nil
}

// Attest is left to the tests that use a backend itself.
func (spy) Attest() error { return nil }

func (s spy) Sync() error {
	if err := s.call("Sync"); err != nil {
		return err
	}
	return s.Backend.Sync()
}

func (s spy) Entries(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	if err := s.call("Entries"); err != nil {
		return nil, err
	}
	entries, err := s.Backend.Entries(g, first, last, maxBytes)
	if s.read != nil {
		entries = slices.Clone(entries)
		s.read(g, entries)
	}
	return entries, err
}

func (s spy) AppendChunk(id backend.BlobID, n int, chunk []byte) error {
	if s.chunk != nil {
		chunk = s.chunk(bytes.Clone(chunk))
	}
	return s.Backend.AppendChunk(id, n, chunk)
}

// bigFlat is flat as it ships, for tests that store megabytes.
func bigFlat(name string) backend.Driver {
	d := flat.Driver()
	d.Name, d.SharesBlobs = name, false
	return d
}
