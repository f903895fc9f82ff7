package kv

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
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

func TestADoorThatIsFarFromTheHostsServesAndHearsTheirNotices(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		far := s.network.terminal(t, s.distantDoor(280*time.Millisecond)).named("redis-py").sendArrays("INCR c").expect(":1")
		time.Sleep(2 * time.Second)
		s.automatic.Store(false)
		s.breakUnanswered(s.atNewDoor().named("redis-py").sendArrays("INCR b"))
		far.sendArrays("INCR b").expect("-UNKNOWN")
	})
}

func TestAWriteBehindManyPipelinesOfReadsIsAnsweredInTime(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		c := s.network.terminal(t, s.distantDoor(30*time.Millisecond)).goRedis(version)
		for i := range 130 {
			c.sendArrays(slices.Repeat([]string{fmt.Sprint("get key", i)}, 30)...).expect(slices.Repeat([]string{"$-1"}, 30)...)
		}
		_ = c.SetDeadline(time.Now().Add(time.Second))
		c.sendArrays("incr a").expect(":1")
	})
}

func TestTheWaitForAFrozenDoorCountsTowardsAWritesTime(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		defer s.freezeDoorWithWrite(version, time.Second)()
		s.automatic.Store(false)
		c := s.atNewDoor().goRedis(version)
		_ = c.SetDeadline(time.Now().Add(timeoutOfGoRedis[version]))
		c.sendArrays("incr a")
		defer s.next().answer(":1\r\n")
		s.automatic.Store(true)
		c.expect("-UNKNOWN the write")
	})
}

func TestAnIdleDoorHearsNoticesThoughItHasLostItsConnectionsToTheHosts(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		f := s.changingFleet(5)
		s.leader.Store(5)
		idle := f.doorOf(5, nil)
		s.network.terminal(t, idle).send("INCR c").expect(":1")
		time.Sleep(time.Second)
		for id := range afloat.HostID(3) {
			cut(f.hosts[id+1])
		}
		time.Sleep(12 * time.Second)
		s.network.terminal(t, f.doorOf(4, nil)).named("ioredis").send("INCR a").expect(":1").vanish()
		s.network.terminal(t, idle).named("ioredis").send("INCR a").expect("-UNKNOWN")
	})
}

func TestTheNoticeOfABreakDoesNotWaitForTheRoundThatIsUnderWay(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		busy, other := s.distantDoor(60*time.Millisecond), s.distantDoor(60*time.Millisecond)
		client := func(door string) *terminal { return s.network.terminal(t, door).goRedis("9.24.0") }
		pooled, bystander := client(other).sendArrays("incr c").expect(":1"), client(busy)
		adds := slices.Repeat([]string{"incr a"}, 30)
		first := client(busy).sendArrays(adds...).expect(slices.Repeat([]string{":"}, len(adds))...)
		time.Sleep(time.Second)
		bystander.sendArrays("incr d")
		first.vanish()
		time.Sleep(8 * time.Millisecond)
		pooled.sendArrays(adds...).expect("-UNKNOWN")
	})
}

// After a second ioredis says "Failed to refresh slots cache".
func TestTheSlotsAreNamedWithinASecondThoughTheKeepersAreSlow(t *testing.T) {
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
