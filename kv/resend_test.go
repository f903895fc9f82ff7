package kv

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// goRedis greets as that version does. Version 8 gives no name.
func (c *terminal) goRedis(version string) *terminal {
	c.t.Helper()
	if strings.HasPrefix(version, "8.") {
		return c
	}
	return c.send("CLIENT SETINFO LIB-NAME go-redis(,go1.24)", "CLIENT SETINFO LIB-VER "+version).expect("+OK", "+OK")
}

// sendArrays sends commands as libraries do.
func (c *terminal) sendArrays(lines ...string) *terminal {
	return c.sendSlowly([]string{asArrays(lines...)})
}

func asArrays(lines ...string) string {
	var out []byte
	for _, line := range lines {
		words := strings.Fields(line)
		out = resp.AppendStrings(redcon.AppendArray(out, len(words)), words...)
	}
	return string(out)
}

var timeoutOfGoRedis = map[string]time.Duration{"8.11.5": 3 * time.Second, "9.21.0": 3 * time.Second, "9.22.0": 5 * time.Second}

func withEachGoRedis(t *testing.T, test func(t *testing.T, s *stage, version string)) {
	t.Parallel()
	for version := range timeoutOfGoRedis {
		t.Run(version, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
				test(t, s, version)
			})
		})
	}
}

// atNewDoor connects to a door of its own.
func (s *stage) atNewDoor() *terminal {
	_, addr := s.door()
	return s.network.terminal(s.t, addr)
}

func TestEachGoRedisIsAnsweredWellBeforeItsOwnTimeout(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		c, began := s.terminal(1).goRedis(version).sendArrays("incr a"), time.Now()
		defer s.next().answer(":1\r\n")
		c.expect("-UNKNOWN")
		if took, timeout := time.Since(began), timeoutOfGoRedis[version]; took > timeout-500*time.Millisecond || took < timeout*3/4 {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAPipelineThatHasTimedOutIsNotRunByAnotherDoor(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		pipeline := append([]string{"incr a"}, slices.Repeat([]string{"get b"}, 12)...) // The sockets cannot hold its replies.
		pooled := s.atNewDoor().goRedis(version).sendArrays("incr c").expect(":1")
		first := s.atNewDoor().goRedis(version).sendArrays(pipeline...).expect(":1")
		defer first.Close() // Its close has not arrived.
		time.Sleep(timeoutOfGoRedis[version])
		pooled.sendArrays(pipeline...).expect("-UNKNOWN", "-UNKNOWN")
		s.atNewDoor().goRedis(version).sendArrays(pipeline...).expect("-UNKNOWN")
		s.terminal(1).send("GET a").expect("$1", "1")
	})
}

func TestAPipelineThatTimesOutAfterItsConnectionWasHandedOverIsNotRunAgain(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), 8<<10))
		d := s.doors(DoorOptions{})
		first, timeout := d.terminal().goRedis(version).sendArrays("incr a", "get b"), time.After(timeoutOfGoRedis[version])
		d.handOver()
		<-timeout
		_ = first.Close()
		d.terminal().goRedis(version).sendArrays("incr a", "get b").expect("-UNKNOWN")
	})
}

// A door cannot tell go-redis 8 from a bulk load, so it does not cut its pipeline short.
func TestALongPipelineOfANamelessClientThatTimesOutIsNotRunAgain(t *testing.T) {
	for _, add := range []string{"incr a", "INCR a"} {
		t.Run(add, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				s.slowDown()
				adds := slices.Repeat([]string{add}, 2000)
				first, second := s.atNewDoor().sendArrays(adds...), s.atNewDoor()
				_ = first.SetReadDeadline(time.Now().Add(3 * time.Second))
				_, _ = io.Copy(io.Discard, first)
				_ = first.Close()
				second.sendArrays(adds...).expect(slices.Repeat([]string{"-UNKNOWN"}, len(adds))...)
			})
		})
	}
}

func TestAWriteWhoseConnectionBreaksIsRefusedOnceThoughAHostIsDown(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		first, second := s.atNewDoor().goRedis(version).sendArrays("incr a"), s.atNewDoor().goRedis(version)
		slow := s.next()
		if err := s.servers[2].Shutdown(t.Context()); err != nil {
			t.Fatal(err)
		}
		s.automatic.Store(true)
		_ = first.Close()
		time.Sleep(8 * time.Millisecond) // the least that go-redis waits
		second.sendArrays("incr a").expect("-UNKNOWN").sendArrays("incr a").expect(":")
		slow.fail(afloat.ErrDiskFull)
	})
}

func TestAJobThatHadItsRepliesMayRunAgainWheneverItEnds(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		_, addr := s.door()
		var sets []string
		for i := range 1000 {
			sets = append(sets, fmt.Sprint("set price:", i, " 1"))
		}
		for rest := range 9 {
			c := s.network.terminal(t, addr).goRedis(version).sendArrays(sets...).expect(slices.Repeat([]string{"+OK"}, len(sets))...)
			time.Sleep(time.Duration(rest) * time.Second)
			_ = c.Close()
		}
	})
}

func TestAPipelineIsNotRefusedForSharingItsFirstWriteWithOneThatTimedOut(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		door, addr := s.door()
		timeOut(t, door, s.network.terminal(t, addr).goRedis(version).sendArrays("incr a", "get b"))
		s.network.terminal(t, addr).goRedis(version).sendArrays("incr a", "incr c").expect(":2", ":1")
		s.network.terminal(t, addr).goRedis(version).sendArrays("incr a", "get b").expect("-UNKNOWN")
	})
}

// redis-py 4 gives no name, and has no timeout.
func TestEqualSlowPipelinesOfAClientThatWaitsAllRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.slowDown()
		adds, sums := slices.Repeat([]string{"INCR a"}, 1000), slices.Repeat([]string{":"}, 1000)
		first := s.atNewDoor().sendArrays(adds...)
		time.Sleep(3 * time.Second)
		_ = s.atNewDoor().sendArrays(adds...).expect(sums...).Close()
		_ = first.expect(sums...).Close()
		s.atNewDoor().sendArrays(adds...).expect(sums...)
	})
}

// A proxy passes the close on only behind the rest of the pipeline. Some of its packets end between two commands.
func TestAPipelineThatIsStillTricklingInIsNotRunAgain(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		s.level.Store(LevelBatch)
		const packetBytes = 1000
		adds := strings.Repeat("*2\r\n$4\r\nincr\r\n$1\r\na\r\n", 3000)
		first := s.atNewDoor().goRedis(version)
		for rest, began := adds, time.Now(); time.Since(began) < timeoutOfGoRedis[version]; rest = rest[packetBytes:] {
			first.sendSlowly([]string{rest[:packetBytes]})
			time.Sleep(95 * time.Millisecond)
		}
		defer first.Close()
		_ = s.atNewDoor().goRedis(version).sendSlowly([]string{adds[:packetBytes]}).expect("-UNKNOWN").Close()
	})
}

func TestCommandIsAnsweredInTheFormThatGoRedis8Reads(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.terminal(1).send("COMMAND").expect("*", "*7", "$4", "auth", ":-2", "*0", ":0", ":0", ":0", "*0", "*7")
	})
}

func TestTheGreetingOfIORedisIsNoPipelineThatMayComeAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		_ = s.terminal(1).named("ioredis").send("INCR a").expect(":1").sendSlowly([]string{"IN"}).Close()
		s.terminal(1).named("ioredis").send("INCR b").expect(":1")
	})
}

func TestAResendIsKnownThoughItsFirstWriteIsBehindAFailure(t *testing.T) {
	withEachGoRedis(t, func(t *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		door, addr := s.door()
		pipeline := []string{"exists a", "incr a", "incr c", "get b"}
		timeOut(t, door, s.network.terminal(t, addr).goRedis(version).sendArrays(pipeline...))
		s.network.terminal(t, addr).goRedis(version).sendArrays(pipeline...).expect("-ERR unknown", "-", "-UNKNOWN")
	})
}

func TestLargeWritesThatGoRedisSendsOneByOneAreNoOnePipeline(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		set := string(resp.AppendStrings(redcon.AppendArray(nil, 3), "set", "a", strings.Repeat("x", 2000)))
		for range 2 {
			c := s.terminal(1).goRedis(version)
			for range 80 {
				c.sendSlowly([]string{set[:1000]})
				time.Sleep(100 * time.Millisecond)
				c.sendSlowly([]string{set[1000:]}).expect("+OK")
			}
			_ = c.Close()
		}
	})
}

func TestDoorsPassOverThreeHostsThatKeepNoNotices(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		f := s.changingFleet(5)
		first := s.network.terminal(t, f.doorOf(4, nil)).send("CLUSTER ID").expect("$", "")
		second := s.network.terminal(t, f.doorOf(5, nil)).send("CLUSTER ID").expect("$", "")
		for id := range afloat.HostID(3) {
			_ = f.hosts[id+1].Shutdown(t.Context())
		}
		s.leader.Store(5)
		adds := slices.Repeat([]string{"INCR a"}, 100)
		_ = first.send(adds...).sendSlowly([]string{"IN"}).Close()
		time.Sleep(time.Second)
		second.send(adds...).expect("-UNKNOWN")
	})
}

func TestMoreNoticesThanABoardHoldsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.terminal(1).sendArrays(`CLUSTER NOTICES {"notices":[` + strings.Repeat("{},", 300_000) + "{}]}").expect("-ERR")
	})
}

func TestATricklingPipelineIsKnownThoughItsFirstPacketEndedWithACommand(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		s.automatic.Store(true)
		head := []string{"incr a", "set c " + strings.Repeat("x", 1000)}
		first := s.terminal(1).goRedis(version).sendArrays(head...).expect(":1", "+OK").sendSlowly([]string{"*2"})
		defer first.Close()
		time.Sleep(timeoutOfGoRedis[version])
		s.terminal(1).goRedis(version).sendArrays(head...).expect("-UNKNOWN")
	})
}

func TestPipelinesThatFillALinkMayBeRunAgainByTheNextJob(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		adds := strings.Repeat("INCR a\r\n", 200)
		for range 2 {
			c := s.terminal(1).goRedis("9.24.0")
			for range 80 {
				c.sendSlowly([]string{adds[:801]})
				time.Sleep(100 * time.Millisecond)
				c.sendSlowly([]string{adds[801:]}).expect(slices.Repeat([]string{":"}, 200)...)
			}
			_ = c.Close()
		}
	})
}

// Each look costs a system call for every connection that is writing.
func TestWritesThatCameTogetherShareOneLookAtAServersConnections(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		came := time.Now()
		for range 100 {
			time.Sleep(time.Microsecond)
			serverBackend{s.servers[1]}.ShareNotices(came)
		}
		if next, _ := s.servers[1].front.Claim(); next.Round != 2 {
			t.Errorf("it has looked %d times", next.Round-1)
		}
	})
}
