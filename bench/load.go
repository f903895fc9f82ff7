package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// load is what one process is asked to write.
type load struct {
	Groups []int // those that it leads
	Zipf   bool
	Reads  bool // in place of writes
	Bytes  int  // of each write: a multiple of 8, from 16 up
	For    time.Duration
	// Rate, unless 0, is the writes a second, each of which is sent when it is due, however many are in flight. If Rate
	// is 0, Window writes are kept in flight, and Window may be 0 too.
	Rate   float64
	Window int
}

// outcome is what came of a load.
type outcome struct {
	// Done counts the writes acknowledged in time.
	Done, Failed uint64
	// Latency is in microseconds from when a write was due, for a load with a Rate or a Window of 1.
	Latency *hdr.Snapshot
	// Starved counts the groups that were written to and acknowledged nothing.
	Starved int
	// StaleReads counts wrong answers, so it must be 0.
	StaleReads uint64
	// FailedBy breaks Failed down by error.
	FailedBy map[string]uint64
}

// weight is a group's share of the writes.
func weight(group int, zipf bool) float64 {
	if zipf {
		return math.Pow(float64(group), -0.99)
	}
	return 1
}

// account is what this process has written to a group, ever.
type account struct{ sent, count, sum, failed atomic.Uint64 }

// generator makes the writes of one process.
type generator struct {
	system
	accounts []account // by group

	// readsDone and readsFailed count over all groups. staleReads counts the answers that lacked an acknowledged write.
	readsDone, readsFailed, staleReads atomic.Uint64

	inFlight atomic.Int64
	refused  atomic.Bool // a write has failed since the sender last paused
	room     chan struct{}
	mu       sync.Mutex
	failedBy map[string]uint64
	latency  *hdr.Histogram
}

func newLatency() *hdr.Histogram { return hdr.New(1, 60e6, 2) }

func (g *generator) run(l load) outcome {
	g.latency, g.room = newLatency(), make(chan struct{}, 1)
	g.failedBy = map[string]uint64{}
	before := g.counts()
	g.readsDone.Store(0)
	if len(l.Groups) > 0 && (l.Rate > 0 || l.Window > 0) {
		g.send(l)
	} else {
		time.Sleep(l.For)
	}
	after, readsDone := g.counts(), g.readsDone.Load()
	for g.inFlight.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	o := outcome{Done: readsDone, Failed: g.readsFailed.Swap(0), StaleReads: g.staleReads.Load(), Latency: g.latency.Export(), FailedBy: g.failedBy}
	for group, last := range g.counts() {
		o.Done += after[group].count - before[group].count
		o.Failed += last.failed - before[group].failed
		if last.sent > before[group].sent && last.count == before[group].count {
			o.Starved++
		}
	}
	return o
}

type counts struct{ sent, count, failed uint64 }

func (g *generator) counts() []counts {
	all := make([]counts, len(g.accounts))
	for i := range g.accounts {
		a := &g.accounts[i]
		all[i] = counts{a.sent.Load(), a.count.Load(), a.failed.Load()}
	}
	return all
}

// send writes until the time is up. Arrivals at a rate are Poisson.
func (g *generator) send(l load) {
	rng := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	pick := picker(l, rng)
	request := func(due time.Time) {
		if g.inFlight.Add(1); l.Reads {
			g.query(pick(), due)
		} else {
			g.write(pick(), l.Bytes, rng, due)
		}
	}
	start := time.Now()
	var due time.Duration
	for now := time.Duration(0); now < l.For; now = time.Since(start) {
		if l.Window == 1 {
			request(time.Now())
			<-g.room
			continue
		}
		if l.Rate == 0 {
			if g.inFlight.Load() > int64(l.Window)-64 {
				<-g.room
				continue
			}
			for range 64 {
				request(time.Time{})
				if g.refused.Load() { // spinning on a full queue would be charged to the library
					g.refused.Store(false)
					sleepUntil(time.Now().Add(100 * time.Microsecond))
				}
			}
			continue
		}
		for n := 0; due <= now && n < 1024; n++ {
			request(start.Add(due))
			due += time.Duration(rng.ExpFloat64() / l.Rate * float64(time.Second))
		}
		sleepUntil(start.Add(due))
	}
}

func picker(l load, rng *rand.Rand) func() int {
	if !l.Zipf {
		return func() int { return l.Groups[rng.IntN(len(l.Groups))] }
	}
	var bounds []float64
	total := 0.0
	for _, group := range l.Groups {
		total += weight(group, true)
		bounds = append(bounds, total)
	}
	return func() int {
		i, _ := slices.BinarySearch(bounds, rng.Float64()*total)
		return l.Groups[i]
	}
}

func (g *generator) write(group, bytes int, rng *rand.Rand, due time.Time) {
	payload := make([]byte, bytes)
	for i := 0; i < bytes; i += 8 {
		binary.LittleEndian.PutUint64(payload[i:], rng.Uint64())
	}
	a, sum := &g.accounts[group], digest(payload)
	a.sent.Add(1)
	g.system.submit(group, payload, func(err error) {
		if err == nil {
			a.sum.Add(sum)
			a.count.Add(1)
		} else {
			a.failed.Add(1)
		}
		g.finish(due, err)
	})
}

// query reads a group. The answer must count every write that was acknowledged to this process before.
func (g *generator) query(group int, due time.Time) {
	least := g.accounts[group].count.Load()
	g.system.submitRead(group, func(state checksum, err error) {
		switch {
		case err != nil:
			g.readsFailed.Add(1)
		case state.Count < least:
			g.staleReads.Add(1)
		default:
			g.readsDone.Add(1)
		}
		g.finish(due, err)
	})
}

func (g *generator) finish(due time.Time, err error) {
	if err != nil {
		g.noteFailure(err)
	} else if !due.IsZero() {
		g.mu.Lock()
		_ = g.latency.RecordValue(time.Since(due).Microseconds())
		g.mu.Unlock()
	}
	if g.inFlight.Add(-1)%64 == 0 {
		select {
		case g.room <- struct{}{}:
		default:
		}
	}
}

func (g *generator) noteFailure(err error) {
	g.refused.Store(true)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.failedBy[err.Error()]++
}

// ledger is what was written to a group through one process, or through all.
type ledger struct {
	checksum
	Failed uint64
}

func (g *generator) ledgers() []ledger {
	all := make([]ledger, len(g.accounts))
	for i := range g.accounts {
		a := &g.accounts[i]
		all[i] = ledger{checksum{a.count.Load(), a.sum.Load()}, a.failed.Load()}
	}
	return all
}

// check compares a group's state with its ledger. It allows for failed writes, which may have been applied.
func (l ledger) check(group int, state checksum) error {
	if state == l.checksum || (state.Count > l.Count && state.Count <= l.Count+l.Failed) {
		return nil
	}
	return fmt.Errorf("WRONG ANSWER: group %d holds %+v after %+v", group, state, l)
}
