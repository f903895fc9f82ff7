package kv

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
)

// distantConn delivers each write late, and in order, without holding the writer up.
type distantConn struct {
	net.Conn
	delay time.Duration
	last  *sync.WaitGroup
}

func (c *distantConn) Write(p []byte) (int, error) {
	p, previous := slices.Clone(p), c.last
	c.last = new(sync.WaitGroup)
	c.last.Go(func() {
		time.Sleep(c.delay)
		previous.Wait()
		_, _ = c.Conn.Write(p)
	})
	return len(p), nil
}

func (s *stage) distantDoor(roundTrip time.Duration) string {
	s.t.Cleanup(func() { time.Sleep(roundTrip) })
	_, addr := openDoor(s.t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		socket, err := s.network.dial(ctx, addr)
		return &distantConn{socket, roundTrip, new(sync.WaitGroup)}, err
	}}})
	return addr
}

func TestADoorThatIsFarFromTheHostsServes(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		s.network.terminal(t, s.distantDoor(280*time.Millisecond)).named("redis-py").sendArrays("INCR c").expect(":1")
	})
}

func TestAWriteBehindManyPipelinesOfReadsIsAnsweredInTime(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.network.terminal(t, s.distantDoor(30*time.Millisecond))
		for i := range 130 {
			c.sendArrays(slices.Repeat([]string{fmt.Sprint("get key", i)}, 30)...).expect(slices.Repeat([]string{"$-1"}, 30)...)
		}
		_ = c.SetDeadline(time.Now().Add(time.Second))
		c.sendArrays("INCR a").expect(":1")
	})
}

// After a second ioredis says "Failed to refresh slots cache".
func TestTheSlotsAreNamedWithinASecondThoughTheHostsAreFar(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		door := s.distantDoor(700 * time.Millisecond)
		for range 3 {
			time.Sleep(10 * time.Second)
			s.network.terminal(t, door).sendArrays("CLUSTER SLOTS")
			c := s.network.terminal(t, door)
			_ = c.SetDeadline(time.Now().Add(time.Second))
			c.send("CLUSTER SLOTS").expect("*1")
		}
	})
}
