package scenario

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// distant returns a connection that carries bytes to and from conn in 190 ms, and in order.
func distant(conn net.Conn) net.Conn {
	near, far := net.Pipe()
	carry := func(to, from net.Conn) {
		type packet struct {
			data []byte
			due  time.Time
		}
		queue := make(chan packet, 1<<14)
		go func() {
			defer to.Close()
			for p := range queue {
				time.Sleep(time.Until(p.due))
				_, _ = to.Write(p.data)
			}
		}()
		defer close(queue)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{slices.Clone(buffer[:n]), time.Now().Add(190 * time.Millisecond)}
		}
	}
	go carry(conn, far)
	go carry(far, conn)
	return near
}

// With round trips of 380 ms, nothing fails and leaders stay. Handing them over should cause no other election either.
func TestHandoversOverSlowLinksCauseNoOtherElection(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		const groups, rounds = 20, 3
		c := startCluster(t, 5, afloattest.Build{Release: afloat.V2(flat.Driver()), Kinds: kindOf(2, tally{}), Configure: func(c *afloat.Config) {
			dial := c.Dial
			c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := dial(ctx, addr)
				if err != nil {
					return nil, err
				}
				return distant(conn), nil
			}
		}})
		each := func(f func(afloat.GroupID)) {
			var all sync.WaitGroup
			for id := afloat.GroupID(1); id <= groups; id++ {
				all.Go(func() { f(id) })
			}
			all.Wait()
		}
		each(func(id afloat.GroupID) {
			if _, err := c.Host(1).Create(c.Context(), id, "tally", c.IDs()...); err != nil {
				t.Error(err)
			}
		})
		ctx, stop := context.WithCancel(t.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer stop()
		load.Go(func() {
			each(func(id afloat.GroupID) {
				for ; ctx.Err() == nil; time.Sleep(rand.N(100 * time.Millisecond)) {
					leader := max(1, c.Host(1).Group(id).Leader())
					c.Host(leader).Group(id).Submit(afloat.Request{Command: []byte("x")}, func(afloat.Result, error) {})
				}
			})
		})
		unplanned := func() (n map[string]uint64) {
			n = map[string]uint64{}
			for _, id := range c.IDs() {
				st, err := c.Host(id).Status(t.Context())
				check(t, err)
				for cause, count := range st.Replicas.Elections {
					if cause != "handover" && cause != "start" && count > 0 {
						n[cause] += count
					}
				}
			}
			return n
		}
		time.Sleep(10 * time.Second)
		if n := unplanned(); len(n) > 0 {
			t.Fatalf("elections before any handover: %v", n)
		}
		for round := range rounds {
			each(func(id afloat.GroupID) {
				_ = c.Host(1).Group(id).Transfer(c.Context(), afloat.HostID(1+(round+1)%5))
			})
			time.Sleep(2 * time.Second)
		}
		if n := unplanned(); len(n) > 0 {
			t.Fatalf("%d handovers caused these other elections: %v", groups*rounds, n)
		}
	})
}
