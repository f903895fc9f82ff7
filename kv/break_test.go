package kv

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

func TestAWriteOfIORedisWhoseConnectionBreaksRunsOnce(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		_, door := s.door()
		_ = s.network.terminal(t, door).named("ioredis").send("INCR a").Close()
		time.Sleep(50 * time.Millisecond)
		s.network.terminal(t, door).named("ioredis").send("INCR a").expect("")
		s.terminal(1).send("GET a").expect("$1", "1")
	})
}

// A break gives no warning, as a timeout does.
func TestAResendThatReachesAnotherDoorAheadOfTheNewsOfItsBreakDoesNotRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		adds := slices.Repeat([]string{"incr a"}, 100)
		first := s.atNewDoor().goRedis("9.24.0").sendArrays(adds...).sendSlowly([]string{"*2"})
		defer first.Close()
		s.atNewDoor().goRedis("9.24.0").sendArrays(adds...).expect("-UNKNOWN")
	})
}

// laggingConn holds each write up for as long as it is told.
type laggingConn struct {
	net.Conn
	lag *atomic.Int64
}

func (c laggingConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.lag.Load()))
	return c.Conn.Write(p)
}

// doorThrough opens a door whose connections to the hosts are wrapped.
func (s *stage) doorThrough(wrap func(net.Conn) net.Conn) string {
	_, addr := openDoor(s.t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}, Patience: time.Minute, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		socket, err := s.network.dial(ctx, addr)
		return wrap(socket), err
	}}})
	return addr
}

func TestAResendOnAPooledConnectionWaitsForTheNewsOfASlowDoor(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		var lag atomic.Int64
		slow := s.doorThrough(func(c net.Conn) net.Conn { return laggingConn{c, &lag} })
		first := s.network.terminal(t, slow).goRedis(version).sendArrays("incr a")
		defer s.next().fail(afloat.ErrDiskFull)
		s.automatic.Store(true)
		pooled := s.atNewDoor().goRedis(version).sendArrays("incr c").expect(":1")
		lag.Store(int64(100 * time.Millisecond))
		_ = first.Close()
		pooled.sendArrays("incr a").expect("-UNKNOWN")
		lag.Store(0)
		time.Sleep(time.Second)
	})
}

func TestAWriteWhoseDoorHasVanishedIsRefusedOnceAtAnother(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		var gone atomic.Bool
		s.network.terminal(t, s.doorThrough(func(c net.Conn) net.Conn { return vanishingConn{c, &gone} })).goRedis(version).sendArrays("incr a")
		defer s.next().fail(afloat.ErrDiskFull)
		s.automatic.Store(true)
		gone.Store(true)
		defer gone.Store(false)
		s.atNewDoor().goRedis(version).sendArrays("incr c").expect(":1").sendArrays("incr a").expect(":") // It was writing there already.
		s.atNewDoor().goRedis(version).sendArrays("incr a").expect("-UNKNOWN")
		s.atNewDoor().goRedis(version).sendArrays("incr a").expect(":")
		for _, server := range s.servers {
			cut(server)
		}
	})
}

func TestEqualWritesThatAreUnderWayAtTwoDoorsBothRun(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		first, second := s.atNewDoor().goRedis(version).sendArrays("incr a"), s.atNewDoor().goRedis(version).sendArrays("incr a")
		for _, a := range []asked{s.next(), s.next()} {
			a.answer(":1\r\n")
		}
		first.expect(":1")
		second.expect(":1")
	})
}

// In cluster mode a new command can overtake those that are sent again.
func TestIORedisIsRefusedFromWhicheverWriteItSendsAgain(t *testing.T) {
	for name, c := range map[string]struct{ writes, from, ahead int }{
		"the first": {10, 0, 0}, "a later one": {10, 7, 0}, "behind a new one": {10, 7, 1}, "an early one of many": {1000, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				s.automatic.Store(true)
				var adds []string
				for i := range c.writes {
					adds = append(adds, fmt.Sprint("INCR k", i))
				}
				_ = s.atNewDoor().named("ioredis").send(adds...).expect(slices.Repeat([]string{":1"}, c.writes)...).sendSlowly([]string{"IN"}).Close()
				again := s.atNewDoor().named("ioredis").send(append(slices.Repeat([]string{"INCR new"}, c.ahead), adds[c.from:]...)...)
				again.expect(slices.Repeat([]string{":1"}, c.ahead)...).expect(slices.Repeat([]string{"-UNKNOWN"}, c.writes-c.from)...)
				s.atNewDoor().named("ioredis").send("INCR other").expect(":1")
				again.send("PING").expect("+PONG")
				time.Sleep(2 * time.Second)
				again.send(adds[c.from]).expect(":2")
			})
		})
	}
}

func TestAJobOfIORedisThatHadItsRepliesMayRunAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for run := range 3 {
			_ = s.atNewDoor().named("ioredis").send("INCR a").expect(fmt.Sprint(":", run+1)).Close()
		}
	})
}

func TestNothingRunsOfAPipelineThatItsClientCouldNotSendWhole(t *testing.T) {
	for _, library := range []string{"go-redis", "redis-py", ""} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				s.automatic.Store(true)
				const add = "*2\r\n$4\r\nINCR\r\n$1\r\nb\r\n"
				pieces := []string{add + add + add[:2], add[2:] + add[:2], add[2:]}
				first, again := s.atNewDoor(), s.atNewDoor()
				if library != "" {
					first.named(library)
					again.named(library)
				}
				_ = first.sendSlowly(pieces[:2]).Close()
				again.sendSlowly(pieces).expect(":1", ":2", ":3", ":4")
			})
		})
	}
}

func TestAClaimWhoseEndOneHostHasMissedRefusesNobody(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		var gone atomic.Bool
		var lag atomic.Int64
		lag.Store(int64(time.Millisecond))
		wrap := func(gone *atomic.Bool) func(net.Conn) net.Conn {
			return func(c net.Conn) net.Conn {
				if c != nil && c.RemoteAddr().String() == s.topology.Hosts[1] {
					return vanishingConn{c, gone}
				}
				return laggingConn{c, &lag}
			}
		}
		s.network.terminal(t, s.doorThrough(wrap(&gone))).sendArrays("incr a").expect(":1")
		gone.Store(true)
		time.Sleep(2 * time.Second)
		s.network.terminal(t, s.doorThrough(wrap(new(atomic.Bool)))).sendArrays("incr a").expect(":2")
		time.Sleep(time.Second)
		for _, host := range []afloat.HostID{2, 3} { // Now nobody knows of its end.
			_ = s.servers[host].Shutdown(t.Context())
		}
		s.atNewDoor().sendArrays("incr a").expect(":3")
		lag.Store(0)
		time.Sleep(time.Second)
	})
}

// redis-py writes a large value apart from the beginning of its command.
func TestAResendIsKnownHoweverItsFirstWriteIsCutIntoPackets(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		pieces := []string{"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$8000\r\n", strings.Repeat("x", 8000) + "\r\n"}
		first := s.atNewDoor().named("redis-py").sendSlowly(pieces)
		defer s.next().fail(afloat.ErrDiskFull)
		s.automatic.Store(true)
		_ = first.Close()
		s.atNewDoor().named("redis-py").sendSlowly([]string{strings.Join(pieces, "")}).expect("-UNKNOWN")
	})
}

func TestAnotherIORedisDoesNotUseUpTheNoticeOfMoreWritesThanItCanName(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		var adds []string
		for i := range 1100 {
			adds = append(adds, fmt.Sprint("INCR k", i))
		}
		_ = s.atNewDoor().named("ioredis").send(adds...).expect(slices.Repeat([]string{":1"}, len(adds))...).sendSlowly([]string{"IN"}).Close()
		s.atNewDoor().named("ioredis").send("INCR other").expect("")
		s.atNewDoor().named("ioredis").send(adds[0]).expect("-UNKNOWN")
	})
}

func TestAnIORedisThatIsHandedOverDoesNotPassForANewOne(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		c := d.terminal().named("ioredis").send("INCR a").expect(":1")
		_ = d.terminal().named("ioredis").send("INCR a").expect(":2").sendSlowly([]string{"IN"}).Close()
		d.handOver()
		c.send("INCR a").expect(":3")
	})
}

func TestTwoSlowPipelinesThatBeginAlikeBothRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		piece := "CR b\r\n" + strings.Repeat("INCR b\r\n", 69) + "IN"
		var jobs sync.WaitGroup
		for range 2 {
			c := s.atNewDoor().goRedis("9.24.0")
			jobs.Go(func() {
				c.sendSlowly([]string{"IN" + piece}).sendSlowly(slices.Repeat([]string{"CR b\r\nIN"}, 300)).send("CR b")
				c.expect(slices.Repeat([]string{":"}, 371)...)
			})
			time.Sleep(800 * time.Millisecond)
		}
		jobs.Wait()
	})
}

func TestTheWritesOfIORedisAreHandedOverWithItsConnection(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		c := d.terminal().named("ioredis").send("INCR a").expect(":1")
		d.handOver()
		_ = c.sendSlowly([]string{"IN"}).Close()
		d.terminal().named("ioredis").sendSlowly([]string{""}).send("INCR a").expect("-UNKNOWN")
	})
}

func TestAnIORedisThatCrashesAtEachRefusalIsNotRefusedForEver(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for run, want := range []string{":1", "-UNKNOWN", ":2"} {
			_ = s.terminal(1).named("ioredis").send(fmt.Sprint("INCR c", run), "INCR a").expect(":1", want).sendSlowly([]string{"IN"}).Close()
			time.Sleep(11 * time.Second)
		}
	})
}

func TestAnIORedisThatHasSaidQuitIsNotExpectedBack(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		_ = s.terminal(1).named("ioredis").send("INCR a", "QUIT").Close()
		s.next().answer(":1\r\n")
		s.automatic.Store(true)
		time.Sleep(time.Second)
		s.terminal(1).named("ioredis").send("INCR a").expect(":")
	})
}

// The door's writer has taken the reply, and does not get to run until the client has gone.
func TestAWriteWhoseConnectionClosesWhileItsReplyIsBeingWrittenIsNotRunAgain(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		door, _ := s.door()
		l := s.network.mustListen(t, "127.0.0.1:0")
		defer l.Close()
		first := s.network.terminal(t, l.Addr().String())
		socket, _ := l.Accept()
		var lag atomic.Int64
		door.ServeConn(laggingConn{socket, &lag})
		first.goRedis(version)
		pooled := s.atNewDoor().goRedis(version).sendArrays("incr c").expect(":1")
		lag.Store(int64(100 * time.Millisecond))
		first.sendArrays("incr a")
		time.Sleep(50 * time.Millisecond)
		_ = first.Close()
		pooled.sendArrays("incr a").expect("-UNKNOWN")
	})
}

// go-redis opens more connections while its calls are held up.
func TestANewConnectionWaitsForADoorThatIsFrozenForASecondWithAnEqualWrite(t *testing.T) {
	checkFrozenRival(t, time.Second)
}

func checkFrozenRival(t *testing.T, freeze time.Duration) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		defer s.freezeDoorWithWrite(version, freeze)()
		s.atNewDoor().goRedis(version).sendArrays("incr a").expect(":1")
	})
}

// freezeDoorWithWrite has a door fall silent while "incr a" is under way there, and lets all later commands run.
func (s *stage) freezeDoorWithWrite(version string, freeze time.Duration) (end func()) {
	var lag atomic.Int64
	s.network.terminal(s.t, s.doorThrough(func(c net.Conn) net.Conn { return laggingConn{c, &lag} })).goRedis(version).sendArrays("incr a")
	write := s.next()
	s.automatic.Store(true)
	lag.Store(int64(freeze))
	time.Sleep(50 * time.Millisecond)
	lag.Store(0)
	return func() {
		time.Sleep(freeze)
		write.fail(afloat.ErrDiskFull)
	}
}

func TestNothingRunsOfAPipelineThatGoRedisCouldNotSendWhole(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, adds := range []int{1, 100} {
			_ = s.terminal(1).named("go-redis").sendSlowly([]string{strings.Repeat("INCR b\r\n", adds) + "INCR a\r\nIN", "CR b\r\nIN", "CR b\r\nIN"}).Close()
		}
		eventually(t, "the connections have ended", func() bool { return s.servers[1].Stats().Connections == 0 })
		s.terminal(1).send("GET b", "GET a").expect("$-1", "$-1")
	})
}

func TestAResendIsRefusedThoughThousandsOfConnectionsWereLostBefore(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		for host := range s.servers {
			c := s.terminal(host)
			for i := range 5000 {
				news := fmt.Sprintf(`{"deaf":true,"notices":[{"connection":%d,"version":1,"risk":3,"heads":[2],"life_ns":20000000000}]}`, 2*i+1)
				c.send(asArrays("CLUSTER NOTICES " + news)).bulk()
			}
		}
		_, door := s.door()
		adds := slices.Repeat([]string{"incr a"}, 100)
		s.breakUnanswered(s.network.terminal(t, door).goRedis("9.24.0").sendArrays(adds...))
		s.atNewDoor().goRedis("9.24.0").sendArrays(adds...).expect("-UNKNOWN")
		s.network.terminal(t, door).goRedis("9.24.0").sendArrays(adds...).expect("-UNKNOWN")
	})
}

// A cut has held the first attempt up. Its close comes a round trip behind it.
func TestAFirstAttemptThatArrivesAfterItsResendDoesNotRun(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		for _, pipeline := range [][]string{{"set a pending"}, {"get d", "set a pending"}} {
			first := s.atNewDoor().goRedis(version)
			time.Sleep(6 * time.Second)
			again := s.atNewDoor().goRedis(version).sendArrays(pipeline...).expect(slices.Repeat([]string{""}, len(pipeline))...)
			again.sendArrays("set a paid").expect("+OK")
			_ = first.sendArrays(pipeline...).Close()
			time.Sleep(6 * time.Second)
			again.sendArrays("get a", "set c 1").expect("$4", "paid", "+OK")
		}
	})
}

func TestAFirstAttemptThatWasCutWithinItsWriteDoesNotRunBehindItsResend(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		set := "set a pending" + strings.Repeat(".", 2000)
		first := s.atNewDoor().goRedis(version).sendSlowly([]string{asArrays(set)[:1448]})
		time.Sleep(6 * time.Second)
		again := s.atNewDoor().goRedis(version).sendArrays(set).expect("+OK").sendArrays("set a paid").expect("+OK")
		_ = first.sendSlowly([]string{asArrays(set)[1448:]}).Close()
		time.Sleep(6 * time.Second)
		again.sendArrays("get a").expect("$4", "paid")
	})
}

func TestALongFirstAttemptThatTricklesInAfterItsResendDoesNotRun(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		first := s.atNewDoor().goRedis(version)
		time.Sleep(6 * time.Second)
		other := s.atNewDoor().goRedis(version).sendArrays("set a paid").expect("+OK")
		packets := slices.Repeat([]string{strings.Repeat(asArrays("incr b"), 30)}, 200)
		_ = first.sendSlowly([]string{asArrays("set a pending") + packets[0]}).sendSlowly(packets).Close()
		time.Sleep(6 * time.Second)
		other.sendArrays("get a").expect("$4", "paid")
	})
}

func TestASlowPipelineOfGoRedisRunsThoughItsConnectionWasIdle(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const packets, each = 700, 30
		s.automatic.Store(true)
		c := s.terminal(1).goRedis("9.24.0")
		time.Sleep(6 * time.Second)
		c.sendSlowly(slices.Repeat([]string{strings.Repeat(asArrays("incr b"), each)}, packets)).expect(slices.Repeat([]string{":"}, packets*each)...)
	})
}

// Its process was paused, and meets its deadline before it reads the reply.
func TestAWriteOfGoRedisIsNotRunAgainHoweverLateItsConnectionBreaks(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		first := s.resettingTerminal(s.servers[1].ServeConn).goRedis(version).sendArrays("incr a").expect(":1")
		time.Sleep(time.Minute)
		_ = first.Close()
		s.terminal(1).sendSlowly([]string{""}).goRedis(version).sendArrays("incr a").expect("-UNKNOWN")
	})
}

// resettingConn ends with a reset.
type resettingConn struct{ net.Conn }

func (c resettingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, io.EOF) {
		err = syscall.ECONNRESET
	}
	return n, err
}

// go-redis has timed out with its reply unread. It closes TLS in good order, and then its kernel resets.
func TestAResetCountsThoughItComesBehindTheEndOfTLS(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		host, client, _ := credentials(t, certs.Operator)
		door, _ := openDoor(t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}, TLS: host.ServerConfig(certs.Client)})
		stream := tls.Client(s.resettingTerminal(door.ServeConn).Conn, client.ClientConfig())
		_ = (&terminal{t, stream, bufio.NewReader(stream)}).goRedis(version).sendArrays("incr a").expect(":1").Close()
		s.atNewDoor().goRedis(version).sendArrays("incr a").expect("-UNKNOWN")
	})
}

func (s *stage) resettingTerminal(serve func(net.Conn)) *terminal {
	l := s.network.mustListen(s.t, "127.0.0.1:0")
	defer l.Close()
	c := s.network.terminal(s.t, l.Addr().String())
	socket, _ := l.Accept()
	serve(resettingConn{socket})
	return c
}

func TestAPeriodicWriteOfGoRedisRunsThoughAProxyResetsItsIdleConnections(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		for _, run := range []struct {
			after time.Duration
			want  string
		}{{0, ":1"}, {2 * time.Second, ":2"}, {time.Millisecond, "-UNKNOWN"}, {time.Millisecond, ":3"}} {
			time.Sleep(run.after)
			c := s.resettingTerminal(s.servers[1].ServeConn).goRedis(version).sendArrays("incr a").expect(run.want)
			time.Sleep(8 * time.Second)
			_ = c.Close()
		}
	})
}
