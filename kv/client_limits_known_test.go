//go:build known_failures

package kv

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// The write goes to a host that has just fallen silent. Before the client reaches another, the group has forgotten it.
// It cannot succeed, since it may have run: see TestAForgottenWriteAtASilentHostSoonEndsAsUnknown.
func TestAWriteOfAClientThatIsForgottenMeanwhileDoesNotWaitForASilentHost(t *testing.T) {
	t.Parallel()
	s := newService(t, ServerOptions{})
	g := s.topology.Groups[s.topology.IndexOf(Slot("k"))]
	victim := s.hosts[g.Members[0]].Group(g.ID).Leader()
	var gone atomic.Bool
	forgotten := make(chan struct{})
	c := dial(t, ClientOptions{Addrs: []string{s.topology.Hosts[victim]}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != s.topology.Hosts[victim] {
			<-forgotten
			return dialTCP(ctx, addr)
		}
		socket, err := dialTCP(ctx, addr)
		return vanishingConn{socket, &gone}, err
	}})
	s.must(c.Set(s.context(), "k", []byte("0")))
	gone.Store(true)
	call := background(s.context(), c, IncrBy("k", 1))
	s.must(s.hosts[victim].Drain(s.context()))
	s.passClients(g, 4200)
	close(forgotten)
	began := time.Now()
	if o := <-call; o.err != nil || time.Since(began) > 5*time.Second {
		t.Fatalf("the write took %v more, and ended with %v", time.Since(began).Round(time.Millisecond), o.err)
	}
}
