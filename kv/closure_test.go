package kv

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

const behindFailure = "-ERR an earlier"

// failPipeline has the first of two writes of keyOne fail, and lets all later commands run.
func (s *stage) failPipeline(c *terminal) *terminal {
	c.send("SET b 1", "SET b 2")
	first := s.next()
	s.automatic.Store(true)
	first.fail(afloat.ErrDiskFull)
	return c
}

func TestASlotIsClosedBehindAFailureUntilTheClientHasPausedForASecond(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.failPipeline(s.terminal(1)).expect("-DISKFULL", behindFailure)
		time.Sleep(500 * time.Millisecond)
		c.send("SET b 3", "SET a 1").expect(behindFailure, "+OK")
		s.terminal(1).send("GET b").expect("$-1")
		time.Sleep(time.Second)
		c.send("SET b 4").expect("+OK")
	})
}

func TestASlotStaysClosedHoweverLongItsFailureWaitsToBeTold(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).send("SET c 1 EX 1", "SET a 1").expect("-ERR syntax") // The pauses are being counted.
		slow := s.next()
		s.failPipeline(c)
		time.Sleep(2 * time.Second)
		c.send("SET b 3")
		time.Sleep(100 * time.Millisecond)
		slow.answer("+OK\r\n")
		c.expect("+OK", "-DISKFULL", behindFailure, behindFailure)
	})
}

func TestASlotStaysClosedToTheEndOfASlowPipelineHoweverItIsCutUp(t *testing.T) {
	t.Parallel()
	const pieces = 400
	for name, c := range map[string]struct {
		library, first, piece, last string
		replies                     int
	}{
		"full packets of whole commands":               {"redis-py", "", strings.Repeat("PING\r\n", 200), "PING", 200},
		"full packets of whole commands, from ioredis": {"ioredis", "", strings.Repeat("PING\r\n", 200), "PING", 200},
		"short packets within commands":                {"redis-py", "PI", "NG\r\nPI", "NG", 1},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				client := s.failPipeline(s.terminal(1).named(c.library))
				client.sendSlowly([]string{c.first}).sendSlowly(slices.Repeat([]string{c.piece}, pieces)).send(c.last, "SET b 3")
				client.expect("-DISKFULL", behindFailure).expect(slices.Repeat([]string{"+PONG"}, pieces*c.replies+1)...).expect(behindFailure)
				s.terminal(1).send("GET b").expect("$-1")
			})
		})
	}
}

// TLS yields nothing until a record is whole. These take longer than a pause would, though a packet comes every 150 ms.
func TestTheWaitForTheRestOfATLSRecordIsNoPause(t *testing.T) {
	t.Parallel()
	const pings = 2500
	host, guest, _ := credentials(t, "")
	s, client := newStage(t, ServerOptions{TLS: host.ServerConfig(certs.Client)}), guest.ClientConfig()
	link := &narrowLink{Conn: s.terminal(1).Conn}
	client.DynamicRecordSizingDisabled = true
	secure := tls.Client(link, client)
	c := s.failPipeline(&terminal{t, secure, bufio.NewReader(secure)})
	link.pause = 150 * time.Millisecond
	c.send(append(slices.Repeat([]string{"PING"}, pings), "SET b 3")...)
	c.expect("-DISKFULL", behindFailure).expect(slices.Repeat([]string{"+PONG"}, pings)...).expect(behindFailure)
}

// narrowLink pauses behind each packet.
type narrowLink struct {
	net.Conn
	pause time.Duration
}

func (c *narrowLink) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[sent:min(sent+1448, len(p))])
		sent += n
		time.Sleep(c.pause)
	}
	return sent, err
}

// Many libraries send all their callers' commands on one connection, which is never silent.
func TestASlotOpensAgainForAClientThatKeepsSending(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				c := s.failPipeline(s.terminal(1)).expect("-DISKFULL", behindFailure)
				c.named("ioredis") // No reply is withheld from it.
				for began, line := time.Now(), ""; line != "+OK\r\n"; time.Sleep(20 * time.Millisecond) {
					if line, _ = c.send("SET b "+strings.Repeat("x", size), "PING").in.ReadString('\n'); time.Since(began) > 6*time.Second {
						t.Fatalf("it still gets %q", line)
					}
					c.expect("+PONG")
				}
			})
		})
	}
}

func TestAfterFailuresInMoreSlotsThanAreTrackedEverySlotIsClosedUntilTheLastIsTold(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		mistakes := map[int]string{}
		for i := 0; len(mistakes) < 1030; i++ {
			if key := fmt.Sprint(i); Slot(key) != Slot(keyOne) && Slot(key) != Slot(keyTwo) {
				mistakes[Slot(key)] = "INCRBY " + key + " x"
			}
		}
		c := s.terminal(1).send(slices.Concat([]string{"SET b 1 EX 1", "SET a 1"}, slices.Collect(maps.Values(mistakes)))...)
		slow := s.next()
		s.automatic.Store(true)
		time.Sleep(2 * time.Second)
		c.send("INCR b")
		time.Sleep(100 * time.Millisecond)
		slow.answer("+OK\r\n")
		c.expect("-ERR syntax", "+OK").expect(slices.Repeat([]string{"-ERR value"}, len(mistakes))...).expect(behindFailure)
		time.Sleep(2 * time.Second)
		c.send("INCR b").expect(":1")
	})
}

// The client sends each pipeline as soon as it has the last one's replies.
func TestOnlyOneMorePipelineFailsBehindAFailure(t *testing.T) {
	for _, library := range []string{"go-redis", "redis-py"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				c := s.failPipeline(s.terminal(1).named(library)).expect("-DISKFULL", behindFailure)
				pipeline := append(slices.Repeat([]string{"INCR b"}, 200), "SET a 1")
				c.send(pipeline...).expect(slices.Repeat([]string{behindFailure}, 200)...).expect("+OK")
				c.send(pipeline...).expect(":1\r")
			})
		})
	}
}

// A lost packet, or a busy thread of the client's, holds up the rest of a pipeline.
func TestASlotStaysClosedThroughAStallBehindAFullPacket(t *testing.T) {
	t.Parallel()
	large := "SET b " + strings.Repeat("x", 8000)
	for _, library := range []string{"any", "redis-py", "go-redis", "ioredis"} {
		for _, packets := range []int{0, 3} {
			for _, stall := range []time.Duration{1500 * time.Millisecond, 20 * time.Second} {
				t.Run(fmt.Sprint(library, ", ", packets, " more packets, ", stall), func(t *testing.T) {
					onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
						s.automatic.Store(true)
						c := s.terminal(1).named(library).send("INCRBY b x", large).sendSlowly([]string{""})
						c.sendSlowly(slices.Repeat([]string{large + "\r\n"}, packets))
						time.Sleep(stall)
						c.send("SET b 1").expect("-ERR value").expect(slices.Repeat([]string{behindFailure}, packets+2)...)
						time.Sleep(time.Second)
						c.send("GET b").expect("$-1")
					})
				})
			}
		}
	}
}

// redis-py ends a write to its socket behind a large command, and with hiredis ahead of one too.
func TestNothingRunsBehindAFailedFirstCommandThatArrivedByItself(t *testing.T) {
	t.Parallel()
	large := strings.Repeat("x", 6000)
	for name, c := range map[string][2]string{
		"a large failure":        {"SETEX b 60 " + large, "INCR b\r\n"},
		"a large second command": {"SETEX b 60 1", "SET b " + large + "\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				s.automatic.Store(true)
				client := s.terminal(1).send(c[0])
				time.Sleep(500 * time.Millisecond)
				client.sendSlowly(c[1:]).expect("-ERR unknown", behindFailure)
			})
		})
	}
}

func TestASlotDoesNotOpenWhileTheCommandBehindItsFailureIsArriving(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).send("SET b 1")
		first := s.next()
		s.automatic.Store(true)
		c.sendSlowly([]string{"SET b"})
		first.fail(afloat.ErrDiskFull)
		c.expect("-DISKFULL").send(" 2").expect(behindFailure)
	})
}

func TestACallerMayGoOnAfterALargeMistakeThatCameAlone(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		large := strings.Repeat("x", 6000)
		s.terminal(1).send("SETEX b 60 " + large).expect("-ERR unknown").send("SET b " + large).expect("+OK")
	})
}

func TestOnlyOneMorePipelineFailsBehindAFailureInALargeOne(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		adds, refusals := slices.Repeat([]string{"INCR b"}, 200), slices.Repeat([]string{behindFailure}, 200)
		c := s.terminal(1).send(append([]string{"INCRBY b x"}, adds...)...).expect("-ERR value").expect(refusals...)
		c.send(adds...).expect(refusals...).send(adds...).expect(":1\r")
	})
}

func TestASlotOpensAgainForANamelessClientThatKeepsUsingIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		c := s.failPipeline(s.terminal(1)).expect("-DISKFULL", behindFailure)
		const sets = 600
		c.sendSlowly([]string{""})
		for range sets {
			c.send("SET b 3")
			time.Sleep(20 * time.Millisecond)
		}
		c.expect(slices.Repeat([]string{""}, sets-1)...).expect("+OK")
	})
}

func TestASlotStaysClosedToAPipelineThatComesOneCommandAtATime(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"redis-py", "any"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				const pieces = 400
				c := s.failPipeline(s.terminal(1).named(library)).sendSlowly(slices.Repeat([]string{"SET b 2\r\n"}, pieces))
				c.expect("-DISKFULL").expect(slices.Repeat([]string{behindFailure}, pieces+1)...)
				s.terminal(1).send("GET b").expect("$-1")
			})
		})
	}
}

func TestNothingRunsBehindASmallFailureWhoseClientWritesEachCommandByItself(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).sendSlowly([]string{"INCRBY b x\r\n", "SET b 1\r\n"}).expect("-ERR value", behindFailure)
	})
}

func TestTheCallersOfAnOldIORedisDoNotKeepASlotClosed(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).sendArrays("info")
		c.bulk()
		s.failPipeline(c).expect("-DISKFULL", behindFailure).sendSlowly(slices.Repeat([]string{"SET b 3\r\n"}, 300))
		c.expect(slices.Repeat([]string{""}, 299)...).expect("+OK")
	})
}

func TestACallerMayGoOnWithALargeWriteAfterASmallMistakeThatCameAlone(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).send("SETEX b 60 1").expect("-ERR unknown").send("SET b " + strings.Repeat("x", 6000)).expect("+OK")
	})
}

// The second mistake comes between two ticks of the clock that the first has started.
func TestACallerMayGoOnAfterSeveralMistakesThatEachCameAlone(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1)
		for pause := range 40 {
			for _, size := range []int{1, 6000, 6000, 100_000} {
				time.Sleep(time.Duration(pause) * time.Millisecond)
				c.sendArrays("SETEX b 60 " + strings.Repeat("x", size)).expect("-ERR unknown")
			}
			c.send("SET b 1").expect("+OK")
			_ = c.SetDeadline(time.Now().Add(giveUpTime))
		}
	})
}

func TestNothingRunsBehindAFailureThoughItsPipelineStallsForAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1).send("INCRBY b x", "SET b "+strings.Repeat("x", 8000))
		time.Sleep(time.Minute)
		_ = c.SetDeadline(time.Now().Add(giveUpTime))
		c.send("SET b 1").expect("-ERR value", behindFailure, behindFailure)
	})
}

func TestASlotStaysClosedThroughAStallInWhichItsDoorIsReplaced(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		c := d.terminal().send("INCRBY b x", "SET b "+strings.Repeat("x", 8000)).expect("-ERR value", behindFailure)
		d.handOver()
		d.handOver()
		c.send("SET b 1").expect(behindFailure).send("GET b").expect("$-1")
	})
}

// The old process would go on with its old password.
func TestAConnectionThatKeepsFailingIsHandedOverWithItsClosedSlots(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const mistakes = 2000
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		c, sent := d.terminal().named("ioredis").send("EXPIRE b 1").expect("-ERR"), make(chan struct{})
		go func() {
			defer close(sent)
			c.sendSlowly(slices.Repeat([]string{"INCR b\r\nEXPIRE b 1\r\n"}, mistakes))
		}()
		defer func() { <-sent }()
		d.handOver()
		c.expect(slices.Repeat([]string{behindFailure, "-ERR unknown"}, mistakes)...)
		if d.current.Stats().Errors["ERR"] == 0 {
			t.Error("it was handed over only when it had stopped")
		}
	})
}

func TestNoReadRunsBehindAFailureThoughItsPipelineStalls(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"any", "redis-py", "go-redis", "ioredis"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				s.automatic.Store(true)
				c := s.terminal(1).named(library).send("INCRBY b x", "SET a "+strings.Repeat("x", 8000))
				time.Sleep(4 * time.Second)
				c.send("GET b").expect("-ERR value", "+OK", behindFailure)
			})
		})
	}
}
