package store

import (
	"flag"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

var (
	storeMiB  = flag.Int("store-mib", 512, "the size of the store that BenchmarkMigration moves")
	restFor   = flag.Duration("rest", 5*time.Second, "how long BenchmarkMigration watches each steady state")
	benchRate = flag.Int("writes", 1250, "the writes a second that BenchmarkMigration offers, of 1 KiB each")
	benchSize = flag.Int("groups", 33, "the groups in BenchmarkMigration's store")
)

// BenchmarkMigration moves a store from flat to pebble and back under an open-loop
// load, and times each write from when it was due. Run it with -benchtime 1x.
//
// The files are real, in $TMPDIR. The capped disks are models in front of them,
// which share 100 MiB/s among reads and writes, and have no cache.
func BenchmarkMigration(b *testing.B) {
	for _, kind := range []string{"quota", "queue", "real"} {
		for _, pacing := range []string{"paced", "unpaced"} {
			b.Run(kind+"/"+pacing, func(b *testing.B) { benchmarkMigration(b, kind, pacing == "unpaced") })
		}
	}
}

func benchmarkMigration(b *testing.B, kind string, unpaced bool) {
	capped := &cappedDisk{FS: disk.OS(), quota: kind == "quota"}
	s, err := Open(Options{
		Dir: b.TempDir(), RuntimeDir: "/run", FS: capped, RuntimeFS: disk.NewSim(0), Host: 1,
		Drivers: []backend.Driver{flat.Driver(), pebble.Driver()}, Budget: disk.BudgetOptions{Off: unpaced},
	})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	l := fill(b, s, *benchSize, *storeMiB<<20)
	capped.on.Store(kind != "real")
	s.Run()
	defer l.offer(*benchRate)()

	rest := func() { time.Sleep(*restFor) }
	moveTo := func(name string) func() {
		return func() {
			if err := s.Migrate(name, ""); err != nil {
				b.Fatal(err)
			}
			for status := s.Status(); status.Authority != name; status = s.Status() {
				if time.Sleep(10 * time.Millisecond); status.Err != nil {
					b.Fatal(status.Err)
				}
			}
		}
	}
	l.watch(b, "flat", rest)
	b.ReportMetric(l.watch(b, "move", moveTo("pebble")).Seconds(), "move-s")
	b.ReportMetric(s.Status().SwitchHold.Seconds()*1e3, "hold-ms")
	_ = s.Pause()
	l.watch(b, "pebble", rest)
	_ = s.Resume()
	l.watch(b, "pebble+flat", rest)
	b.ReportMetric(l.watch(b, "back", moveTo("flat")).Seconds(), "back-s")
	b.ReportMetric(s.Status().SwitchHold.Seconds()*1e3, "back-hold-ms")
	l.watch(b, "flat+pebble", rest)
	b.ReportMetric(0, "ns/op")
}

// load appends to the groups in turn.
type load struct {
	s    *Store
	h    *history
	last []uint64

	mu        sync.Mutex
	latencies []time.Duration
}

// fill stores half of the bytes as interleaved logs, and half as snapshots.
func fill(b *testing.B, s *Store, groups, bytes int) *load {
	l := &load{s: s, h: newHistory(1), last: make([]uint64, groups)}
	for g := range backend.GroupID(groups) {
		u := l.h.create(g+1, 0, 0)
		w, _ := s.CreateSnapshot(g + 1)
		_, _ = w.Write(l.h.bytes(bytes / 2 / groups))
		if err := w.Finish(&u.State.Snapshot); err != nil {
			b.Fatal(err)
		}
		s.Submit(Write{Updates: []backend.Update{u}})
		s.Flush()
		w.Release()
	}
	for i := range bytes / 2 >> 10 {
		if s.Submit(l.next(i)); i%4096 == 0 {
			s.Flush()
			s.Work()
		}
	}
	for s.Flush() || s.Work() {
	}
	return l
}

func (l *load) next(i int) Write {
	i %= len(l.last)
	l.last[i]++
	return Write{Updates: []backend.Update{{Group: backend.GroupID(i + 1), Entries: l.h.entries(l.last[i]-1, 1, 1, 1<<10)}}}
}

func (l *load) offer(perSecond int) (stop func()) {
	var stopped atomic.Bool
	var offering sync.WaitGroup
	offering.Go(func() {
		for i, began := 0, time.Now(); !stopped.Load(); i++ {
			w, due := l.next(i), began.Add(time.Duration(i)*time.Second/time.Duration(perSecond))
			time.Sleep(time.Until(due))
			w.Done = func(error) {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.latencies = append(l.latencies, time.Since(due))
			}
			l.s.Submit(w)
		}
	})
	return func() { stopped.Store(true); offering.Wait() }
}

// watch reports the latencies, and the largest live heap, while a stage runs.
func (l *load) watch(b *testing.B, name string, stage func()) time.Duration {
	take := func() (taken []time.Duration) {
		l.mu.Lock()
		defer l.mu.Unlock()
		taken, l.latencies = l.latencies, nil
		return taken
	}
	runtime.GC()
	take()
	var peak uint64
	var sampling sync.WaitGroup
	began, ended := time.Now(), make(chan struct{})
	sampling.Go(func() {
		for stats := (runtime.MemStats{}); ; {
			if status := l.s.Status(); testing.Verbose() {
				b.Logf("%s %3.0fs: %s, %d of %d MiB, budget %d MiB/s", name, time.Since(began).Seconds(),
					status.Stage, status.DoneBytes>>20, status.TotalBytes>>20, status.BudgetBytesPerSecond>>20)
			}
			runtime.ReadMemStats(&stats)
			peak = max(peak, stats.HeapInuse)
			select {
			case <-ended:
				return
			case <-time.After(time.Second):
			}
		}
	})
	stage()
	took := time.Since(began)
	close(ended)
	sampling.Wait()
	time.Sleep(50 * time.Millisecond) // for the writes that a switch has held
	latencies := take()
	slices.Sort(latencies)
	for quantile, permille := range map[string]int{"p50": 500, "p99": 990, "max": 1000} {
		b.ReportMetric(latencies[(len(latencies)-1)*permille/1000].Seconds()*1e3, name+"-"+quantile+"-ms")
	}
	b.ReportMetric(float64(peak>>20), name+"-heap-MiB")
	return took
}

const (
	capBytesPerSecond = 100 << 20
	quotaPeriod       = 100 * time.Millisecond
)

// cappedDisk models a slow disk. Reads reach it at once, and writes when they
// are synced. As a queue it serves them in turn, like a slow device. As a quota
// it is instant until a period's bytes are used up, like a cgroup's limit.
type cappedDisk struct {
	disk.FS
	quota bool
	on    atomic.Bool

	mu        sync.Mutex
	busyUntil time.Time
}

func (d *cappedDisk) transfer(bytes int64) {
	if !d.on.Load() {
		return
	}
	d.mu.Lock()
	now := time.Now()
	idleSince := now.Add(-time.Millisecond) // short waits are saved up, since a sleep takes this long
	if d.quota {
		idleSince = now.Truncate(quotaPeriod)
	}
	if d.busyUntil.Before(idleSince) {
		d.busyUntil = idleSince
	}
	d.busyUntil = d.busyUntil.Add(time.Duration(bytes) * time.Second / capBytesPerSecond)
	done := d.busyUntil
	d.mu.Unlock()
	if d.quota {
		done = done.Truncate(quotaPeriod)
	}
	time.Sleep(time.Until(done))
}

func (d *cappedDisk) Create(path string) (disk.File, error) { return d.wrap(d.FS.Create(path)) }
func (d *cappedDisk) Open(path string) (disk.File, error)   { return d.wrap(d.FS.Open(path)) }
func (d *cappedDisk) Edit(path string) (disk.File, error)   { return d.wrap(d.FS.Edit(path)) }

func (d *cappedDisk) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return &cappedFile{File: f, disk: d}, nil
}

type cappedFile struct {
	disk.File
	disk  *cappedDisk
	dirty atomic.Int64
}

func (f *cappedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.transfer(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func (f *cappedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.dirty.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f *cappedFile) Sync() error {
	f.disk.transfer(max(f.dirty.Swap(0), 4<<10))
	return f.File.Sync()
}
