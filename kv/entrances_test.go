package kv

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// An entrance is where a test's clients connect: host 1's own server, or a door before the stage.
type entrance struct {
	*stage
	addr  string
	stats func() Stats
}

func (e entrance) connect() *terminal { return e.network.terminal(e.t, e.addr) }

// atServerAndDoor runs a test of limits at both entrances, since stock clients meet the door's limits and not the server's.
// It uses the fake clock, or a starved processor would use up the time limits of the test and of the entrance.
func atServerAndDoor(t *testing.T, o ServerOptions, test func(*testing.T, entrance)) {
	t.Parallel()
	t.Run("server", func(t *testing.T) {
		onFakeClockFromNow(t, o, func(t *testing.T, s *stage) { test(t, entrance{s, s.topology.Hosts[1], s.servers[1].Stats}) })
	})
	t.Run("door", func(t *testing.T) {
		onFakeClockFromNow(t, ServerOptions{}, func(t *testing.T, s *stage) { test(t, s.doorWith(o)) })
	})
}

// alsoOnRealSockets is atServerAndDoor for a test that depends on what the kernel does with a connection.
func alsoOnRealSockets(t *testing.T, o ServerOptions, test func(*testing.T, entrance)) {
	atServerAndDoor(t, o, test)
	t.Run("server on real sockets", func(t *testing.T) {
		s := newStage(t, o)
		test(t, entrance{s, s.topology.Hosts[1], s.servers[1].Stats})
	})
	t.Run("door on real sockets", func(t *testing.T) { test(t, newStage(t, ServerOptions{}).doorWith(o)) })
}

// onFakeClockFromNow first sets the fake clock to the real time, so that certificates that were issued outside it are valid.
func onFakeClockFromNow(t *testing.T, o ServerOptions, test func(*testing.T, *stage)) {
	now := time.Now().Round(0)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		test(t, newStageOn(t, inMemory, o))
	})
}

// withLateAnswers is like atServerAndDoor, but the server's replica answers after Submit has returned, as a real one does.
func withLateAnswers(t *testing.T, o ServerOptions, test func(*testing.T, entrance)) {
	t.Parallel()
	t.Run("server", func(t *testing.T) {
		onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) { test(t, s.serveWithLateAnswers(o)) })
	})
	t.Run("door", func(t *testing.T) {
		onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) { test(t, s.doorWith(o)) })
	})
}

// doorWith opens a door that has the given options towards its clients.
func (s *stage) doorWith(o ServerOptions) entrance {
	door, addr := openDoor(s.t, s.network, DoorOptions{
		Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}, TLS: o.TLS, Password: o.Password, Passwords: o.Passwords,
		AllowUnmarkedWrites: o.AllowUnmarkedWrites,
		MaxConnections:      o.MaxConnections, MaxBufferedBytes: o.MaxBufferedBytes, StallTimeout: o.StallTimeout,
	})
	return entrance{s, addr, door.Stats}
}

// That is what `redis-cli --pipe` sends of a text file.
func TestInlineCommandsRunAsTheyComeThoughThereAreMoreThanAConnectionCanHold(t *testing.T) {
	atServerAndDoor(t, ServerOptions{MaxBufferedBytes: 4 << 20}, func(_ *testing.T, s entrance) {
		const adds = 5000
		s.automatic.Store(true)
		c := s.connect()
		go func() { _, _ = io.WriteString(c, strings.Repeat("INcR b\r\n", adds)+"IN") }()
		_ = c.expect(slices.Repeat([]string{":"}, adds)...).Close()
	})
}

func TestAPipelineRunsThoughItsSenderClosesItsSideAtOnce(t *testing.T) {
	alsoOnRealSockets(t, ServerOptions{}, func(_ *testing.T, s entrance) {
		const adds = 2000
		s.automatic.Store(true)
		c := s.connect().sendSlowly([]string{strings.Repeat("*2\r\n$4\r\nINcR\r\n$1\r\nb\r\n", adds)})
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		for range adds {
			if _, isReal := c.expect(":").Conn.(*net.TCPConn); isReal { // the limit for all replies together is the fake clock's to check
				_ = c.SetDeadline(time.Now().Add(giveUpTime))
			}
		}
		c.expectEnd()
	})
}
