package powercut

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/bolt"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store"
)

// This file is the process whose power is cut. It is the test binary, run again.

const (
	groups          = 4
	dirVariable     = "POWERCUT_DIR"
	bugVariable     = "POWERCUT_SKIP_SYNC"
	backendVariable = "POWERCUT_BACKEND"
	staysVariable   = "POWERCUT_STAYS"  // on its first backend, with the rollback path open
	restsVariable   = "POWERCUT_RESTS"  // after some writes, for good
	formatVariable  = "POWERCUT_FORMAT" // of a new store
	mountName       = "mnt"
	lostWrite       = "an acknowledged write is lost"
)

var drivers = []backend.Driver{flat.Driver(flat.SegmentBytes(2 << 20)), pebble.Driver(pebble.WithMemory(12 << 20)), bolt.Driver()}

// progress is shared with the test, in memory that outlives the cuts.
type progress struct {
	// acknowledged has each group's end, as endOf gives it.
	acknowledged     [groups]atomic.Uint64
	switches, writes atomic.Uint64
	detaches         atomic.Uint64 // of the mirror, since this process began to write
	authority        atomic.Int64  // its place in drivers
	// lastGroup is the place of the group that had the last write, once the process rests.
	lastGroup atomic.Int64
	// writing is set once a start has checked the store.
	writing atomic.Bool
}

func mapProgress(dir string) *progress {
	f := must(os.OpenFile(filepath.Join(dir, "progress"), os.O_RDWR|os.O_CREATE, 0o600))
	defer f.Close()
	check(f.Truncate(pageBytes))
	page := must(syscall.Mmap(int(f.Fd()), 0, pageBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	return (*progress)(unsafe.Pointer(&page[0]))
}

// endOf packs a replica's term and last index into a number that every write raises.
func endOf(r *backend.Replica) uint64 { return r.Term<<32 | r.Last }

// payload is mostly small, and sometimes large enough to be written past the page cache.
func payload(g backend.GroupID, index, term uint64) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], term<<40|index<<8|uint64(g))
	source := rand.NewChaCha8(seed)
	b := make([]byte, source.Uint64()%[]uint64{300, 300, 9000, 400_000}[source.Uint64()%4])
	_, _ = source.Read(b)
	return b
}

type workload struct {
	store    *store.Store
	progress *progress
	switches uint64                  // of this process, as far as progress counts them
	replicas [groups]backend.Replica // group i+1 is at i
}

// work checks the store and moves it to the first backend. Then it writes, reads
// and, unless it stays, migrates at random until it is killed. It exits on any fault.
func work(dir, first string, skipSync, stays bool) {
	o := store.Options{
		Dir: filepath.Join(dir, mountName, "store"), Cluster: "c", Host: 1, Release: "r", Budget: disk.BudgetOptions{Off: true},
		Drivers: drivers, Upgraded: os.Getenv(formatVariable) == "2",
	}
	if skipSync {
		o.FS = lazyFS{disk.OS()}
	}
	if skipSync && !stays {
		o.Drivers = o.Drivers[:1]
	}
	// A rollback path that skips syncs may be found wanting here. Its control is after a write that is lost by going back.
	if _, err := store.VerifyOffline(o); !errors.Is(err, store.ErrNotStore) && !(skipSync && stays) {
		check(err)
	}
	w := &workload{store: must(store.Open(o)), progress: mapProgress(dir)}
	w.checkRecovered()
	w.store.Run()
	go w.readNewest()
	if skipSync && stays && w.store.Status().Authority == first { // so its rollback path is made afresh
		check(w.store.DropMirror())
		w.moveTo(drivers[0].Name)
	}
	w.moveTo(first)
	for status := w.store.Status(); stays && (!status.MirrorAttached || status.MirrorUnsynced); status = w.store.Status() {
		check(status.Err)
		time.Sleep(time.Millisecond)
	}
	detaches := w.store.Status().MirrorDetaches
	if os.Getenv(restsVariable) != "" {
		w.writeAndRest()
	}
	go func() {
		for ; !stays; time.Sleep(20 * time.Millisecond) {
			w.migrate(o.Drivers[rand.N(len(o.Drivers))].Name)
		}
	}()
	// A writer that never rests outruns the mirror, and then no cut comes near a switch.
	rest := rand.N[time.Duration](2) * 50 * time.Millisecond
	for w.progress.writing.Store(true); ; time.Sleep(rest) {
		w.write(rand.N(groups))
		w.progress.detaches.Store(w.store.Status().MirrorDetaches - detaches)
		w.progress.writes.Add(1)
	}
}

// writeAndRest ends with an entry that is long enough to be found in the logs. It never returns.
func (w *workload) writeAndRest() {
	for n := 0; ; n++ {
		i := rand.N(groups)
		w.write(i)
		if r := &w.replicas[i]; n > 10 && len(payload(r.Group, r.Last, r.Term)) >= 2*traceBytes {
			w.progress.lastGroup.Store(int64(i))
			w.progress.writing.Store(true)
			time.Sleep(time.Hour)
		}
	}
}

func (w *workload) moveTo(name string) {
	for w.migrate(name) != name {
		time.Sleep(20 * time.Millisecond)
	}
}

func (w *workload) checkRecovered() {
	for _, r := range w.store.Replicas() {
		w.replicas[r.Group-1] = r
	}
	for i, r := range w.replicas {
		if want := w.progress.acknowledged[i].Load(); endOf(&r) < want {
			log.Fatalf("%s: group %d on %s ends at %x, not %x", lostWrite, i+1, w.store.Status().Authority, endOf(&r), want)
		}
		if r.Last > r.Base.Index {
			check(w.read(r.Group, r.Base.Index+1, r.Last))
		}
		w.progress.acknowledged[i].Store(endOf(&r))
	}
}

func (w *workload) read(g backend.GroupID, first, last uint64) error {
	entries, err := w.store.Entries(g, first, last, 1<<30)
	for i, e := range entries {
		if !bytes.Equal(e.Data, payload(g, e.Index, e.Term)) || i > 0 && e.Term < entries[i-1].Term {
			log.Fatalf("group %d: entry %d is wrong, or was cut and has come back", g, e.Index)
		}
	}
	return err
}

// readNewest makes reads through the page cache race with the direct writes.
func (w *workload) readNewest() {
	for ; ; time.Sleep(time.Millisecond) {
		i := rand.N(groups)
		if last := w.progress.acknowledged[i].Load() & (1<<32 - 1); last > 0 {
			if err := w.read(backend.GroupID(i+1), last, last); !errors.Is(err, backend.ErrNotFound) {
				check(err)
			}
		}
	}
}

// migrate begins to move to a backend, unless a move is under way. It returns the authority.
func (w *workload) migrate(to string) string {
	status := w.store.Status()
	if !errors.Is(status.Err, store.ErrNoSpace) {
		check(status.Err)
	}
	w.progress.switches.Add(status.Switches - w.switches)
	w.switches = status.Switches
	w.progress.authority.Store(int64(slices.IndexFunc(drivers, func(d backend.Driver) bool { return d.Name == status.Authority })))
	if status.Target == "" && to != status.Authority {
		_ = w.store.Migrate(to, "") // it may be refused for want of room while a former mirror is being deleted
	}
	return status.Authority
}

// write appends to a group, at times with a snapshot or after cutting the log's end, and waits until that is durable.
func (w *workload) write(i int) {
	r, g := &w.replicas[i], backend.GroupID(i+1)
	u, next := backend.Update{Group: g}, r.State
	switch length := r.Last - r.Base.Index; {
	case r.Group == 0:
		next = backend.State{Group: g, Kind: "k", Term: 1, Standing: backend.Unproven} // WITNESS does not vouch for replicas that are all stale
		u.State = &next
	case length > 60:
		blob, err := w.store.CreateSnapshot(g)
		if err != nil { // a switch is near
			break
		}
		defer blob.Release()
		next.Base = backend.Position{Index: r.Last - 20, Term: 1}
		next.Snapshot.Position, u.State = next.Base, &next
		must(blob.Write(make([]byte, rand.N(3<<19)+1)))
		check(blob.Finish(&next.Snapshot))
	case length > 10 && rand.N(15) == 0: // a new leader replaces the end
		r.Last -= 1 + rand.Uint64N(6)
		next.Term++
		u.Cut, u.State = r.Last+1, &next
	}
	for range 1 + rand.N(3) {
		r.Last++
		u.Entries = append(u.Entries, backend.Entry{Index: r.Last, Term: next.Term, Level: backend.FirstLevel, Data: payload(g, r.Last, next.Term)})
	}
	done := make(chan error)
	w.store.Submit(store.Write{Updates: []backend.Update{u}, Done: func(err error) { done <- err }})
	check(<-done)
	r.State = next
	w.progress.acknowledged[i].Store(endOf(r))
}

// lazyFS has the control's bug: it takes a direct write to flat's log for a durable one.
type lazyFS struct{ disk.FS }

type lazyFile struct {
	disk.File
	direct bool // the last write was large enough to go past the page cache
}

func (l lazyFS) Edit(path string) (disk.File, error) {
	f, err := l.FS.Edit(path)
	if err == nil && filepath.Ext(path) == ".log" && strings.HasPrefix(filepath.Base(filepath.Dir(path)), "flat-") {
		f = &lazyFile{File: f}
	}
	return f, err
}

func (f *lazyFile) WriteAt(b []byte, offset int64) (int, error) {
	f.direct = len(b) >= 128<<10
	return f.File.WriteAt(b, offset)
}

func (f *lazyFile) Sync() error {
	if f.direct {
		return nil
	}
	return f.File.Sync()
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
