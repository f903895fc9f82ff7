//go:build known_failures

package kv

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// vanishingConn carries nothing once its host has lost its power, and reports no error.
type vanishingConn struct {
	net.Conn
	gone *atomic.Bool
}

func (c vanishingConn) Write(p []byte) (int, error) {
	if c.gone.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// passClients has so many clients write to a group, once each.
func (s *service) passClients(g Group, n int) {
	var running sync.WaitGroup
	for range 50 {
		running.Go(func() {
			for range n / 50 {
				_, err := s.hosts[g.Members[1]].Group(g.ID).NewSession().Propose(s.t.Context(), appendCommand(nil, opDel, []byte("nothing")))
				if err != nil {
					s.t.Error(err)
					return
				}
			}
		})
	}
	running.Wait()
}

// One host of three is silent, and the group has a leader. The client's write must not wait for that host,
// whether or not more clients have come and gone, over the group's whole life, than it remembers.
func TestAClientsFirstWriteDoesNotWaitForASilentHost(t *testing.T) {
	for _, earlier := range []int{100, 4200} {
		for _, connected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d earlier clients, connected %t", earlier, connected), func(t *testing.T) {
				s := newService(t, ServerOptions{})
				g := s.topology.Groups[s.topology.IndexOf(Slot("k"))]
				s.passClients(g, earlier)
				var gone atomic.Bool
				var silent atomic.Pointer[string]
				c := dial(t, ClientOptions{Addrs: []string{s.topology.Hosts[g.Members[2]%4+1]}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if victim := silent.Load(); victim == nil || addr != *victim {
						return dialTCP(ctx, addr)
					} else if gone.Load() {
						<-ctx.Done() // nothing answers the SYN
						return nil, ctx.Err()
					}
					socket, err := dialTCP(ctx, addr)
					return vanishingConn{socket, &gone}, err
				}})
				known := c.Topology()
				victim := known.leaderFirst(known.Groups[known.IndexOf(Slot("k"))])[0]
				silent.Store(new(known.Hosts[victim]))
				if connected { // as for another group on that host
					answered := make(chan answer, 1)
					s.must(c.linkTo(known.Hosts[victim]).send(&ping, afloat.RequestID{}, waiterFunc(func(a answer) { answered <- a })))
					receive(t, answered)
				}
				s.must(s.hosts[victim].Drain(s.context())) // so there is not even an election to wait for
				gone.Store(true)

				began := time.Now()
				sum, err := c.IncrBy(s.context(), "k", 1)
				if took := time.Since(began); err != nil || sum != 1 || took > 5*time.Second {
					t.Fatalf("the write took %v, and gave %d, %v", took.Round(time.Millisecond), sum, err)
				}
			})
		}
	}
}
