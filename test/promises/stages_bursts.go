package main

// This stage offers far more small writes than the processors can do.

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const pBurst promise = 477

// leastBurstShare is how much of its peak a fleet must do in a burst. The clients share its cores, and their retries take some.
const leastBurstShare = 0.75

func init() {
	stages = append(stages, stage{name: "burst", run: burst, gib: 6})
}

// crowdCounts says how the writes of a crowd have ended.
type crowdCounts struct {
	done, refused, other atomic.Int64
	cause                atomic.Value // of one of the others
}

// crowd opens so many connections to each group's leader, and keeps depth writes in flight on each. It sends a refused
// write again at once. Each connection adds to a counter of its own, which must end at the number of its writes that
// were done. It returns the writes done a second.
func (r *run) crowd(connections, depth int, lasting float64, sum *crowdCounts) (perSecond float64) {
	var over atomic.Bool
	var clients sync.WaitGroup
	for _, g := range r.load.groups {
		leader := r.leader(g.id)
		for i := range connections {
			clients.Go(func() { r.keepAdding(leader, fmt.Sprint(g.tag, "crowd", i), depth, &over, sum) })
		}
	}
	sleep(1)
	before := sum.done.Load()
	sleep(lasting)
	perSecond = float64(sum.done.Load()-before) / lasting
	over.Store(true)
	clients.Wait()
	return perSecond
}

func (r *run) keepAdding(h *host, key string, depth int, over *atomic.Bool, sum *crowdCounts) {
	line := r.lineTo(h)
	defer line.close()
	first, err := line.do("GET", key)
	must(err)
	conn, add := line.conn, fmt.Sprintf("*4\r\n$3\r\nTAG\r\n$1\r\n1\r\n$4\r\nInCR\r\n$%d\r\n%s\r\n", len(key), key)
	must(conn.SetDeadline(time.Now().Add(time.Minute)))
	owed := make(chan int, depth)
	go func() {
		for n := range owed {
			conn.Write([]byte(strings.Repeat(add, n))) // The reader sees a failure too.
		}
	}()
	defer close(owed)
	owed <- depth
	var done, unknown int64
	for open, again := depth, 0; open+again > 0; {
		if again > 0 && (line.in.Buffered() == 0 || again >= 256) {
			owed <- again
			open, again = open+again, 0
		}
		got, err := line.receive()
		if err != nil || len(got.items) != 4 {
			sum.other.Add(int64(open))
			return
		}
		open--
		switch answer := got.items[3]; {
		case !answer.failed:
			done++
			sum.done.Add(1)
		case strings.Contains(answer.text, "overloaded"):
			sum.refused.Add(1)
		default:
			unknown++
			sum.cause.Store(answer.text)
			sum.other.Add(1)
		}
		if !over.Load() {
			again++
		}
	}
	got, err := line.do("GET", key)
	for deadline := now() + readBackLimit; (err != nil || got.failed) && now() < deadline; sleep(0.1) {
		got, err = line.do("GET", key)
	}
	n := number(got.text) - number(first.text)
	r.expect(pLinearizable, done <= n && n <= done+unknown, "%s grew by %d, after %d additions were done, and %d ended unknown", key, n, done, unknown)
}

// burst compares the peak of clients that wait their turn with what gets done when 128 times as many writes are in flight.
func burst(r *run) {
	r.found(shape{groups: 8, start: "committed"})
	l := r.connect()
	r.settle()
	sleep(2)
	r.mark("the peak", 0)
	var calm, crowded crowdCounts
	peak := r.crowd(16, 32, 4, &calm)
	before := r.status().Elections
	s := r.mark("a burst", 0, pBurst)
	r.count("burst")
	var payments sync.WaitGroup
	payments.Go(func() {
		l.pay(9, 5, l.groups, r.hosts[:1])
		r.mark("the burst ends", 0)
	})
	rate := r.crowd(16, 4096, 8, &crowded)
	payments.Wait()
	after := r.status().Elections
	r.note("the elections went from %s to %s", show(before), show(after))
	r.judges = append(r.judges, func(history []*attempt) {
		counts, _ := outcomes(history, s.interval, offered)
		p50, p99, _ := latencies(history, s.interval)
		text := fmt.Sprintf("%.0f writes a second at the peak, and %.0f in the burst, which had %d refusals and %d other failures (%v); single writes: %s, p50 %v, p99 %v",
			peak, rate, crowded.refused.Load(), crowded.other.Load(), crowded.cause.Load(), show(counts), p50, p99)
		r.note("%s", text)
		r.expectInTime(pBurst, s.interval, rate >= leastBurstShare*peak && crowded.other.Load() == 0, "%s", text)
	})
}
