package replica

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

// library is a state machine whose query "large" has a result of 1 MiB, and whose query "slow" has none. Each takes some time.
type library struct {
	blank
	value []byte
	spend func()
}

func (l *library) Query(_ context.Context, query []byte) ([]byte, error) {
	if string(query) == "small" {
		return nil, nil
	}
	if l.spend(); string(query) == "slow" {
		return nil, nil
	}
	return l.value, nil
}

// busyReader is a host whose state machine's jobs are run by the test, so that time can pass within a query.
type busyReader struct {
	*slowHost
	jobs []Job
}

func (b *busyReader) Apply(jobs []Job) { b.jobs = append(b.jobs, jobs...) }

// readTally counts how some reads have ended.
type readTally struct {
	sent, done, refused, refusedLate int
	longest                          time.Duration
}

func (c *readTally) send(g *strained, through int, query string) {
	began := g.now
	c.sent++
	g.hosts[through-1].shard.Read(Read{Group: 1, Query: []byte(query), Done: func(_ Result, err error) {
		switch c.longest = max(c.longest, g.now-began); {
		case err == nil:
			c.done++
		case !errors.Is(err, ErrBusy):
			g.t.Fatalf("a read ended with: %v", err)
		case g.now == began:
			c.refused++
		default:
			c.refusedLate++
		}
	}})
}

func TestAFloodOfCostlyReadsIsRefusedAtOnceAndDelaysNoWrite(t *testing.T) {
	floodWithCostlyReads(t, "large", "slow")
}

// Each costly query takes 3 ms, and one comes in each millisecond.
func floodWithCostlyReads(t *testing.T, queries ...string) {
	for _, query := range queries {
		for through := 1; through <= 2; through++ {
			t.Run(fmt.Sprint(query, " through host ", through), func(t *testing.T) {
				g := newLoaded(t, load{groups: 1, leaders: 1})
				host, began := &busyReader{slowHost: g.hosts[through-1]}, g.now
				host.shard.env = host
				var flood, small readTally
				w := &writer{group: 1, through: through, bytes: 100}
				clients := func() {
					if g.now > began+10*timeout {
						return
					}
					flood.send(g, through, query)
					if w.run(g)(); query == "large" {
						small.send(g, through, "small")
					}
				}
				install(t, host.shard.replicas[1], &library{value: make([]byte, 1<<20), spend: func() { g.pass(3*time.Millisecond, clients) }})
				for g.now < began+12*timeout {
					if len(host.jobs) > 0 {
						job := host.jobs[0]
						host.jobs = nil
						host.inline.Background(job)
					}
					g.pass(time.Millisecond, clients)
				}
				if flood.done < 2800 || flood.refusedLate > flood.refused/5 || flood.done+flood.refused+flood.refusedLate != flood.sent {
					t.Errorf("the flood ended thus: %+v", flood)
				}
				if w.failed > 0 || w.longest > timeout/2 || small.done != small.sent || small.longest > timeout/10 {
					t.Errorf("the writes ended thus: %+v; and the small reads: %+v", *w, small)
				}
				g.wantLeader(1, 1)
			})
		}
	}
}

// A hundred queries of 20 ms arrive together, and one more every 10 ms. Nobody writes.
func TestAFloodOfSlowQueriesIsRefusedThoughNoWriteWaits(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	host, began := &busyReader{slowHost: g.hosts[0]}, g.now
	host.shard.env = host
	var flood readTally
	clients := g.every(timeout/100, func() { flood.send(g, 1, "slow") })
	install(t, host.shard.replicas[1], &library{spend: func() { g.pass(20*time.Millisecond, clients) }})
	for range 100 {
		flood.send(g, 1, "slow")
	}
	for g.now < began+20*timeout {
		if len(host.jobs) > 0 {
			job := host.jobs[0]
			host.jobs = nil
			host.inline.Background(job)
		}
		g.pass(time.Millisecond, clients)
	}
	if flood.done < 900 || flood.refused == 0 || flood.longest >= 5*timeout {
		t.Errorf("the flood ended thus: %+v", flood)
	}
}

func TestALeaderWhoseQueryHangsGivesWayThoughNobodyWrites(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[0].jobTime = forever
	g.read(1)
	g.pass(4 * timeout)
	g.wantLeader(1, 1) // The query may only be slow.
	g.pass(2 * timeout)
	g.wantLeader(0, 2)
}
