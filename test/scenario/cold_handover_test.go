package scenario

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// dials controls the connections among the followers of host 1.
type dials struct {
	mu sync.Mutex
	// allowed is how many more may be made between each pair, or -1 for any number. Other dials wait.
	allowed int
	made    map[pairOfHosts]int
	waiting int
	delay   time.Duration
	conns   []net.Conn
}

type pairOfHosts struct{ low, high afloat.HostID }

func (d *dials) locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

func (d *dials) allow(perPair int) {
	d.locked(func() { d.allowed, d.made = perPair, map[pairOfHosts]int{} })
}

func (d *dials) closeAll() {
	d.locked(func() {
		for _, conn := range d.conns {
			conn.Close()
		}
		d.conns = nil
	})
}

// allHaveTwo reports whether each pair of the four followers has dialled twice since allow, which is once for each lane.
func (d *dials) allHaveTwo() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	pairs := 0
	for _, made := range d.made {
		if made >= 2 {
			pairs++
		}
	}
	return pairs == 6
}

func (d *dials) configure(c *afloat.Config) {
	dial, from := c.Dial, c.ID
	hosts := map[string]afloat.HostID{}
	for id, addr := range c.Peers {
		hosts[addr] = id
	}
	c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		pair := pairOfHosts{min(from, hosts[addr]), max(from, hosts[addr])}
		if pair.low == 1 {
			return dial(ctx, addr)
		}
		if err := d.awaitTurn(ctx, pair); err != nil {
			return nil, err
		}
		conn, err := dial(ctx, addr)
		if err == nil {
			d.locked(func() { d.conns = append(d.conns, conn) })
		}
		return conn, err
	}
}

func (d *dials) awaitTurn(ctx context.Context, pair pairOfHosts) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting++
	defer func() { d.waiting-- }()
	for wait := d.delay; ctx.Err() == nil; wait = time.Millisecond {
		d.mu.Unlock()
		time.Sleep(wait)
		d.mu.Lock()
		if d.allowed < 0 || d.made[pair] < d.allowed {
			d.made[pair]++
			return nil
		}
	}
	return ctx.Err()
}

// onSimulatedDisks keeps a real disk's stall from moving the leader, which these tests need on host 1. No host may restart.
var onSimulatedDisks = with(oldBuild, func(c *afloat.Config) { c.FS = disk.NewSim(uint64(c.ID)) })

// startWithDials starts five hosts, of which the first leads group 1.
func startWithDials(t testing.TB, b afloattest.Build) (*afloattest.Cluster, *dials) {
	d := &dials{}
	d.allow(-1)
	c := startCluster(t, 5, with(b, d.configure))
	c.Create(1, "tally")
	if err := transfer(c, 1); err != nil {
		t.Fatal(err)
	}
	c.WaitHealthy(1, c.IDs()...)
	return c, d
}

// A successor once dialled only after the old leader had stopped taking writes: first to be elected,
// and then again to commit. Here connecting never ends, at first for both connections and then for one.
func TestAHandoverDoesNotWaitForConnecting(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, d := startWithDials(t, onSimulatedDisks)
		g := c.Host(1).Group(1)
		term := statusOf(t, g).Term
		for connections := range 2 {
			d.allow(0)
			d.closeAll()
			c.Eventually("the followers dial each other", func() (dialling bool) {
				d.locked(func() { dialling = d.waiting > 0 })
				return dialling
			})
			d.allow(connections)
			transferred := make(chan error, 1)
			go func() { transferred <- g.Transfer(c.Context(), 2) }()
			for len(transferred) == 0 {
				write(t, g, 1)
			}
			if err := <-transferred; err == nil || statusOf(t, g).Term != term {
				t.Fatalf("with %d of 2 connections to each voter, the successor campaigned; Transfer returned %v", connections, err)
			}
		}
		d.allow(-1)
		check(t, transfer(c, 2))
		write(t, g, 1)
	})
}

func TestAFailoverDoesNotWaitForConnecting(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c, d := startWithDials(t, onSimulatedDisks)
		d.allow(-1)
		d.closeAll() // as if nothing had ever made the followers talk to each other
		// A host looks after its connections once in each election timeout. Meanwhile the leader sends it three heartbeats and ten keepalives.
		const fourTimeouts = 4 * 13
		for heard := 0; !d.allHaveTwo(); heard++ {
			if heard == fourTimeouts {
				t.Fatal("after four election timeouts, the followers have not all connected to each other")
			}
			before := messagesReceived(t, c.Host(2))
			c.Eventually("host 2 hears the leader", func() bool { return messagesReceived(t, c.Host(2)) > before })
		}
		c.Eventually("no dial is under way", func() (done bool) {
			d.locked(func() { done = d.waiting == 0 })
			return done
		})
		d.allow(0)
		c.Isolate(1)
		wantWriteWithin(t, c, 2, 15*time.Second, nil)
	})
}

func messagesReceived(t *testing.T, h *afloat.Host) uint64 {
	st, err := h.Status(t.Context())
	check(t, err)
	return st.Peers[0].MessagesReceived
}

// BenchmarkHandoverWhenConnectingTakesASecond reports the longest write during a handover that begins with
// no connection among the followers, and for comparison the longest in as much time without a handover.
func BenchmarkHandoverWhenConnectingTakesASecond(b *testing.B) {
	c, d := startWithDials(b, oldBuild)
	g := c.Host(1).Group(1)
	longestWrite := func(during func()) (longest time.Duration) {
		done := make(chan struct{}, 1)
		go func() { during(); done <- struct{}{} }()
		for ; len(done) == 0; time.Sleep(time.Millisecond) {
			began := time.Now()
			if _, err := g.Propose(b.Context(), nil); err != nil {
				b.Error(err)
			}
			longest = max(longest, time.Since(began))
		}
		return longest
	}
	d.locked(func() { d.delay = time.Second })
	var pause, calm time.Duration
	for b.Loop() {
		calm = max(calm, longestWrite(func() { time.Sleep(1200 * time.Millisecond) }))
		d.closeAll()
		pause = max(pause, longestWrite(func() {
			if err := g.Transfer(b.Context(), 2); err != nil {
				b.Error(err)
			}
			time.Sleep(200 * time.Millisecond)
		}))
		if err := transfer(c, 1); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(pause.Seconds()*1e3, "pause-ms")
	b.ReportMetric(calm.Seconds()*1e3, "calm-ms")
}
