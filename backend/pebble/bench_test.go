package pebble

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Each benchmark is one long run on real files: use -benchtime 1x.

// countingFS counts the bytes written through it.
type countingFS struct {
	disk.FS
	written *atomic.Int64
}

type countingFile struct {
	disk.File
	written *atomic.Int64
}

func (c countingFS) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{f, c.written}, nil
}

func (c countingFS) Create(path string) (disk.File, error) { return c.wrap(c.FS.Create(path)) }
func (c countingFS) Edit(path string) (disk.File, error)   { return c.wrap(c.FS.Edit(path)) }

func (f countingFile) WriteAt(p []byte, offset int64) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

var noise = func() []byte {
	b := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// logs writes to an instance as a store would, and keeps the accounts.
type logs struct {
	backend.Backend
	tb      testing.TB
	options backend.Options
	// keep is how many entries a compaction leaves, or 0 for no compaction.
	keep       uint64
	base, last map[backend.GroupID]uint64
	batch      backend.Batch

	payload            int64
	direct, paced      atomic.Int64
	peakDisk, peakHeap int64
}

func newLogs(tb testing.TB, driver backend.Driver, fsys disk.FS, dir string) *logs {
	l := &logs{tb: tb, base: map[backend.GroupID]uint64{}, last: map[backend.GroupID]uint64{}}
	l.options = backend.Options{Dir: dir, Instance: 1, FS: countingFS{fsys, &l.direct}, Bulk: countingFS{fsys, &l.paced}}
	create := l.options
	create.Create = true
	l.Backend = must(driver.Open(create))
	tb.Cleanup(func() { _ = l.Close() })
	return l
}

func benchLogs(b *testing.B) *logs {
	runtime.GC()
	return newLogs(b, Driver(), disk.OS(), b.TempDir())
}

// add puts entries for a group in the next batch.
func (l *logs) add(group backend.GroupID, count, size int) {
	u := backend.Update{Group: group, Entries: make([]backend.Entry, count)}
	last, stored := l.last[group]
	if compact := l.keep > 0 && last-l.base[group] >= 2*l.keep; compact || !stored {
		l.base[group] = last - min(last, l.keep)
		u.State = &backend.State{Group: group, Base: backend.Position{Index: l.base[group], Term: 1}}
	}
	for i := range u.Entries {
		last++
		at := int(l.payload) % (len(noise) - size)
		u.Entries[i] = backend.Entry{Index: last, Term: 1, Level: backend.FirstLevel, Data: noise[at : at+size]}
		l.payload += int64(size)
	}
	l.last[group], l.batch.Updates = last, append(l.batch.Updates, u)
}

func (l *logs) apply() error {
	l.batch.Sequence++
	err := l.Apply(l.batch)
	l.batch.Updates = l.batch.Updates[:0]
	return err
}

func (l *logs) commit() error {
	if err := l.apply(); err != nil {
		return err
	}
	return l.Sync()
}

func (l *logs) amplification() float64 {
	return float64(l.direct.Load()+l.paced.Load()) / float64(l.payload)
}

// measure runs f while reclaiming and sampling, and reports the accounts.
func (l *logs) measure(b *testing.B, f func()) time.Duration {
	done, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		for tick := time.Tick(100 * time.Millisecond); ; {
			select {
			case <-done:
				return
			case <-tick:
			}
			for must(l.Reclaim()) {
			}
			metrics.Read(heap)
			l.peakHeap, l.peakDisk = max(l.peakHeap, int64(heap[0].Value.Uint64())), max(l.peakDisk, l.DiskBytes())
		}
	}()
	began := time.Now()
	f()
	took := time.Since(began)
	close(done)
	<-stopped
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(l.amplification(), "written/payload")
	b.ReportMetric(float64(l.peakHeap>>20), "heap-MiB")
	b.ReportMetric(float64(l.peakDisk>>20), "disk-MiB")
	return took
}

func reportLatency(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "worst": 1} {
		b.ReportMetric(float64(took[int(q*float64(len(took)-1))].Microseconds()), name+"-µs")
	}
}

// BenchmarkSteady times Apply and Sync at 1,250 appends of 256 bytes a second over 33 groups,
// with what falls due meanwhile sharing the next commit. The control is a plain file.
func BenchmarkSteady(b *testing.B) {
	const entryBytes, appends, gap = 256, 40 * 1250, time.Second / 1250
	pace := func(b *testing.B, write func(n int)) {
		var took []time.Duration
		for began := time.Now(); len(took) < appends; {
			time.Sleep(time.Until(began.Add(time.Duration(len(took)) * gap)))
			woke := time.Now()
			due := int(woke.Sub(began)/gap) + 1 - len(took)
			write(due)
			for range due {
				took = append(took, time.Since(woke))
			}
		}
		reportLatency(b, took)
	}
	b.Run("pebble", func(b *testing.B) {
		l := benchLogs(b)
		l.keep = 200
		l.measure(b, func() {
			pace(b, func(n int) {
				for range n {
					l.add(backend.GroupID(rand.IntN(33)), 1, entryBytes)
				}
				check(b, l.commit())
			})
		})
	})
	b.Run("control", func(b *testing.B) {
		f, offset := must(disk.OS().Create(b.TempDir()+"/log")), 0
		defer f.Close()
		pace(b, func(n int) {
			offset += must(f.WriteAt(noise[:min(n*entryBytes, len(noise))], int64(offset)))
			check(b, f.Sync())
		})
	})
}

// slowFS lets each write take as long as it would at 4 MiB a second, as a budget near its floor does.
type slowFS struct{ disk.FS }

type slowFile struct{ disk.File }

func (s slowFS) Edit(path string) (disk.File, error) {
	f, err := s.FS.Edit(path)
	return slowFile{f}, err
}

func (f slowFile) WriteAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / (4 << 20))
	return f.File.WriteAt(p, offset)
}

// BenchmarkMirror times Apply alone, while another goroutine syncs ten times a second and bulk
// writes are slow. There are 1,250 batches a second over 33 groups, of 1 or 100 entries of 256 bytes.
func BenchmarkMirror(b *testing.B) {
	const batches, gap = 30 * 1250, time.Second / 1250
	for _, entries := range []int{1, 100} {
		b.Run(fmt.Sprint("rate=", entries*1250), func(b *testing.B) {
			l := benchLogs(b)
			check(b, l.Close())
			l.options.Bulk = slowFS{l.options.Bulk}
			l.Backend, l.keep = must(Driver().Open(l.options)), uint64(200*entries)
			var took []time.Duration
			l.measure(b, func() {
				var done atomic.Bool
				var syncer sync.WaitGroup
				syncer.Go(func() {
					for ; !done.Load(); time.Sleep(100 * time.Millisecond) {
						must(0, l.Sync())
					}
				})
				for began := time.Now(); len(took) < batches; {
					time.Sleep(time.Until(began.Add(time.Duration(len(took)) * gap)))
					for range min(entries, 20) {
						l.add(backend.GroupID(rand.IntN(33)), max(1, entries/20), 256)
					}
					woke := time.Now()
					check(b, l.apply())
					took = append(took, time.Since(woke))
				}
				done.Store(true)
				syncer.Wait()
			})
			reportLatency(b, took)
		})
	}
}

// BenchmarkReadBack times the read of each entry just after its Apply, as a mirror's, while 33 groups drop their logs
// in steps. The first read after a drop costs in proportion to the drops in the memtable. A host's own step is about
// 7,000 entries of this size, and 110 on a disk that is nearly full. With 4,000 groups it is 60, and 1.
func BenchmarkReadBack(b *testing.B) {
	for _, step := range []uint64{7000, 110, 60, 1} {
		b.Run(fmt.Sprint("step=", step), func(b *testing.B) {
			l := benchLogs(b)
			l.keep = step
			var took []time.Duration
			for range min(600_000, 50_000*step) {
				group := backend.GroupID(rand.IntN(33))
				l.add(group, 1, 256)
				check(b, l.apply())
				began := time.Now()
				must(l.Entries(group, l.last[group], l.last[group], 0))
				took = append(took, time.Since(began))
			}
			reportLatency(b, took)
		})
	}
}

// BenchmarkFlush times what a switch to this backend adds to its hold of writes: a Flush of the few entries that came last.
func BenchmarkFlush(b *testing.B) {
	l := benchLogs(b)
	var took []time.Duration
	for range 100 {
		for range 20 {
			l.add(backend.GroupID(rand.IntN(33)), 1, 256)
		}
		check(b, l.commit())
		began := time.Now()
		check(b, l.Backend.(backend.Flusher).Flush())
		took = append(took, time.Since(began))
	}
	reportLatency(b, took)
}

// BenchmarkChurn writes 3 GiB in entries of 512 KiB to 30 groups, which keep about 100 MiB, and a trickle
// to 3 that keep all. It reports the space that is taken half a minute after the last write.
func BenchmarkChurn(b *testing.B) {
	l := benchLogs(b)
	l.measure(b, func() {
		for i := range 6000 {
			l.keep = 0
			l.add(backend.GroupID(i%3), 1, 256)
			l.keep = 5
			l.add(backend.GroupID(3+rand.IntN(30)), 1, 512<<10)
			check(b, l.commit())
		}
		time.Sleep(30 * time.Second)
	})
	var live uint64
	for group := range backend.GroupID(30) {
		live += l.last[3+group] - l.base[3+group]
	}
	b.ReportMetric(float64(live/2), "live-MiB")
	b.ReportMetric(float64(l.DiskBytes()>>20), "left-MiB")
}

// BenchmarkPeak appends 4 million entries of 256 bytes in synced batches of 4,000.
func BenchmarkPeak(b *testing.B) {
	b.Run("entries", func(b *testing.B) { benchmarkPeak(b, Driver()) })
	b.Run("runs", func(b *testing.B) { benchmarkPeak(b, withRuns(Driver())) })
}

func benchmarkPeak(b *testing.B, driver backend.Driver) {
	const batchEntries, batches = 4000, 1000
	for _, groups := range []int{1, 33, 4000} {
		for _, keep := range []int{0, 400_000} {
			b.Run(fmt.Sprintf("groups=%d/keep=%d", groups, keep), func(b *testing.B) {
				runtime.GC()
				l := newLogs(b, driver, disk.OS(), b.TempDir())
				l.keep = uint64(keep / groups)
				took := l.measure(b, func() {
					for range batches {
						for group := range groups {
							l.add(backend.GroupID(group), batchEntries/groups, 256)
						}
						check(b, l.commit())
					}
				})
				b.ReportMetric(float64(l.payload/256)/took.Seconds(), "entries/s")
				check(b, l.Close())
				began := time.Now()
				l.Backend = must(Driver().Open(l.options))
				b.ReportMetric(float64(time.Since(began).Milliseconds()), "open-ms")
				b.ReportMetric(l.readAll(), "read-MiB/s")
			})
		}
	}
}

// BenchmarkMixed writes 5.7 GiB as fast as it can to 30 busy groups, of which
// 1.4 GiB stays live, and a trickle to 3 slow ones, which pin the value files.
func BenchmarkMixed(b *testing.B) {
	l := benchLogs(b)
	l.keep = 30_000
	var commits []time.Duration
	took := l.measure(b, func() {
		for i := range 10_000 {
			for group := range backend.GroupID(33) {
				if group >= 3 {
					l.add(group, 20, 1024)
				} else if i%50 == 0 {
					l.add(group, 1, 1024)
				}
			}
			began := time.Now()
			check(b, l.commit())
			commits = append(commits, time.Since(began))
		}
	})
	b.ReportMetric(float64(l.payload>>20)/took.Seconds(), "MiB/s")
	reportLatency(b, commits)
}

func (l *logs) readAll() (mibPerSecond float64) {
	began, size := time.Now(), 0
	for _, r := range must(l.Replicas()) {
		for next := r.Base.Index + 1; next <= r.Last; {
			for _, e := range must(l.Entries(r.Group, next, r.Last, 1<<20)) {
				next, size = next+1, size+len(e.Data)
			}
		}
	}
	return float64(size) / (1 << 20) / time.Since(began).Seconds()
}

// BenchmarkCopy fills a mirror with 33 groups of 30 MiB, one after the other.
func BenchmarkCopy(b *testing.B) {
	l := benchLogs(b)
	took := l.measure(b, func() {
		for group := range backend.GroupID(33) {
			for range 30 {
				l.add(group, 4096, 256)
				check(b, l.apply())
			}
			check(b, l.Sync())
		}
	})
	b.ReportMetric(float64(l.payload>>20)/took.Seconds(), "MiB/s")
}

// BenchmarkSnapshots writes 16 snapshots of 64 MiB, each replacing the one four
// before, while it times small commits.
func BenchmarkSnapshots(b *testing.B) {
	const snapshots, chunks = 16, 64
	l := benchLogs(b)
	var done atomic.Bool
	var commits []time.Duration
	took := l.measure(b, func() {
		go func() {
			defer done.Store(true)
			for number := range uint64(snapshots) {
				for n := range chunks {
					must(0, l.AppendChunk(backend.BlobID{Group: 1, Number: number + 4}, n, noise[n:][:backend.ChunkBytes]))
				}
				must(0, l.DeleteBlob(backend.BlobID{Group: 1, Number: number}))
			}
		}()
		for !done.Load() {
			began := time.Now()
			l.add(backend.GroupID(rand.IntN(33)), 1, 256)
			check(b, l.commit())
			commits = append(commits, time.Since(began))
			time.Sleep(time.Second / 1250)
		}
		l.payload += snapshots * chunks * backend.ChunkBytes
	})
	b.ReportMetric(snapshots*chunks/took.Seconds(), "MiB/s")
	reportLatency(b, commits)
}
