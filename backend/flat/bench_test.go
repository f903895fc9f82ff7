package flat

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const payloadBytes = 256

// load writes entries to its groups in turn on the real disk. Unless keep is
// 0, a group drops all its entries whenever it has that many.
type load struct {
	*testing.B
	backend.Backend
	options backend.Options
	written atomic.Int64

	keep    uint64
	last    []uint64 // by group
	turn    int
	batch   backend.Batch
	entries []backend.Entry
}

type meteredFS struct {
	disk.FS
	written *atomic.Int64
}

type meteredFile struct {
	disk.File
	written *atomic.Int64
}

func (m meteredFS) Create(path string) (disk.File, error) {
	f, err := m.FS.Create(path)
	return meteredFile{f, m.written}, err
}

func (m meteredFS) Edit(path string) (disk.File, error) {
	f, err := m.FS.Edit(path)
	return meteredFile{f, m.written}, err
}

func (m meteredFile) WriteAt(b []byte, offset int64) (int, error) {
	m.written.Add(int64(len(b)))
	return m.File.WriteAt(b, offset)
}

func newLoad(b *testing.B, groups, batchEntries int, keep uint64) *load {
	l := &load{B: b, keep: keep, last: make([]uint64, groups), entries: make([]backend.Entry, batchEntries)}
	l.options = backend.Options{Dir: b.TempDir(), Create: true, FS: meteredFS{disk.OS(), &l.written}}
	l.open()
	b.Cleanup(func() { l.Close() })
	l.options.Create = false
	data := make([]byte, payloadBytes)
	for i := range l.entries {
		l.entries[i] = backend.Entry{Term: 3, Level: backend.FirstLevel, Data: data}
	}
	return l
}

func (l *load) must(err error) {
	if err != nil {
		l.Fatal(err)
	}
}

func (l *load) open() {
	var err error
	l.Backend, err = Driver().Open(l.options)
	l.must(err)
}

func (l *load) apply() {
	l.batch.Sequence++
	l.batch.Updates = l.batch.Updates[:0]
	for entries := range slices.Chunk(l.entries, max(1, len(l.entries)/len(l.last))) {
		l.turn = (l.turn + 1) % len(l.last)
		u, last := backend.Update{Group: backend.GroupID(l.turn), Entries: entries}, &l.last[l.turn]
		// The groups drop their entries out of step with each other.
		if *last == 0 || l.keep > 0 && (*last+l.keep*uint64(l.turn)/uint64(len(l.last)))%l.keep < uint64(len(entries)) {
			u.State = &backend.State{Group: u.Group, Kind: "kv", Base: backend.Position{Index: *last}}
		}
		for i := range entries {
			*last++
			entries[i].Index = *last
		}
		l.batch.Updates = append(l.batch.Updates, u)
	}
	l.must(l.Apply(l.batch))
}

// reclaimInBackground does as a store does, until stop is called.
func (l *load) reclaimInBackground() (stop func()) {
	var done atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !done.Load() {
			if more, err := l.Reclaim(); err != nil {
				l.Error(err)
			} else if !more {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	return func() { done.Store(true); group.Wait() }
}

// BenchmarkCommit is one batch and its sync, with about 256 MiB between compactions.
func BenchmarkCommit(b *testing.B) {
	for _, shape := range []struct{ groups, entries int }{{1, 1}, {32, 32}, {1, 1024}, {4000, 1024}} {
		b.Run(fmt.Sprintf("groups=%d/entries=%d", shape.groups, shape.entries), func(b *testing.B) {
			l := newLoad(b, shape.groups, shape.entries, uint64(1<<20/shape.groups))
			defer l.reclaimInBackground()()
			b.SetBytes(int64(shape.entries * payloadBytes))
			b.ReportAllocs()
			var times []time.Duration
			for b.Loop() {
				start := time.Now()
				l.apply()
				l.must(l.Sync())
				times = append(times, time.Since(start))
			}
			slices.Sort(times)
			for unit, rank := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
				b.ReportMetric(float64(times[int(rank*float64(len(times)-1))].Microseconds()), unit)
			}
			b.ReportMetric(float64(l.written.Load())/float64(b.N*shape.entries*payloadBytes), "written/payload")
		})
	}
}

// BenchmarkOpen starts a host of 4,000 groups, with a million entries or, in a long run, ten.
func BenchmarkOpen(b *testing.B) {
	l, batches := newLoad(b, 4000, 1000, 0), 1000
	if long {
		batches *= 10
	}
	stop := l.reclaimInBackground()
	for range batches {
		l.apply()
		l.must(l.Sync())
	}
	stop()
	for b.Loop() {
		l.must(l.Close())
		l.open()
	}
	b.ReportMetric(float64(l.DiskBytes()>>20), "MiB")
}

// BenchmarkEntries reads 1,000 entries that lie side by side, or scattered among other groups'.
func BenchmarkEntries(b *testing.B) {
	for _, groups := range []int{1, 100} {
		b.Run(fmt.Sprintf("groups=%d", groups), func(b *testing.B) {
			l := newLoad(b, groups, 100, 0)
			for l.last[0] < 1000 {
				l.apply()
			}
			b.SetBytes(1000 * payloadBytes)
			for b.Loop() {
				_, err := l.Entries(0, 1, 1000, math.MaxInt)
				l.must(err)
			}
		})
	}
}
