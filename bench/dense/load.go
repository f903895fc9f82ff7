package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// busy offers a group a write each millisecond for three seconds, and counts latency from when each was due.
func busy(g *afloat.Group, result figures) {
	took := make([]time.Duration, 3000)
	var failed atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for i := range took {
		due := began.Add(time.Duration(i) * time.Millisecond)
		time.Sleep(time.Until(due))
		all.Add(1)
		g.Submit(afloat.Request{Command: make([]byte, 100)}, func(_ afloat.Result, err error) {
			if took[i] = time.Since(due); err != nil {
				failed.Add(1)
			}
			all.Done()
		})
	}
	all.Wait()
	slices.Sort(took)
	result["p50_ms"], result["p99_ms"] = milliseconds(took[len(took)/2]), milliseconds(took[len(took)*99/100])
	result["failed"] = float64(failed.Load())
	result["acknowledged"] = float64(len(took)) - result["failed"]
}

// scatter writes as fast as it can for five seconds. Half of the writes go to a hundred groups, and the rest to any.
func scatter(h *afloat.Host, groups int, result figures) {
	const writers, length = 256, 5 * time.Second
	w := &watcher{result: figures{}}
	for i := range writers {
		w.writers.Go(func() {
			for turn := i; !w.ended.Load(); turn++ {
				among := [...]int{min(100, groups), groups}[turn%2]
				w.write(h.Group(afloat.GroupID(1+rand.IntN(among))), "pause")
			}
		})
	}
	time.Sleep(length)
	w.end(result)
	delete(result, "pause")
	result["writes_a_s"] = result["acknowledged"] / length.Seconds()
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

const (
	// While pauses are measured, busyGroups groups each get a write every busyGap. Some other group gets one every idleGap.
	busyGroups       = 60
	busyGap, idleGap = 50 * time.Millisecond, 4 * time.Millisecond
)

// watcher measures pauses. A pause is the time that one write took, with its retries.
type watcher struct {
	ended   atomic.Bool
	writers sync.WaitGroup

	mu     sync.Mutex
	result figures
}

func watch(h *afloat.Host, groups int) *watcher {
	w := &watcher{result: figures{}}
	anyGroup := func() *afloat.Group { return h.Group(afloat.GroupID(1 + rand.IntN(groups))) }
	for range busyGroups {
		w.writers.Go(func() {
			g := anyGroup()
			for time.Sleep(rand.N(busyGap)); !w.ended.Load(); time.Sleep(busyGap) {
				w.write(g, "busy_pause_ms")
			}
		})
	}
	w.writers.Go(func() {
		for ; !w.ended.Load(); time.Sleep(idleGap) {
			w.writers.Go(func() { w.write(anyGroup(), "idle_pause_ms") })
		}
	})
	return w
}

func (w *watcher) write(g *afloat.Group, figure string) {
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		_, err := g.Propose(context.Background(), []byte("+1"))
		w.mu.Lock()
		if w.result[figure] = max(w.result[figure], milliseconds(time.Since(began))); err == nil {
			w.result["acknowledged"]++
		} else {
			w.result["failed"]++
		}
		w.mu.Unlock()
		if err == nil || w.ended.Load() {
			return
		}
	}
}

func (w *watcher) end(result figures) {
	w.ended.Store(true)
	w.writers.Wait()
	for name, value := range w.result {
		result[name] += value
	}
}
