package kv

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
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

func TestASlotIsClosedBehindAFailureUntilTheClientHasHadAllReplies(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.failPipeline(s.terminal(1)).expect("-DISKFULL", behindFailure)
		for _, stall := range []time.Duration{0, time.Second, time.Second, time.Minute, time.Hour} {
			time.Sleep(stall)
			_ = c.SetDeadline(time.Now().Add(giveUpTime))
			c.sendOn("SET b 3", "GET b", "SET a 1").expect(behindFailure, behindFailure, "+OK")
		}
		s.terminal(1).send("GET b").expect("$-1")
		c.send("SET b 4").expect("+OK")
	})
}

// A client's own timeout may end its wait for a reply.
func TestALeadingMarkOpensNothingWhileAReplyIsOwed(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).send("SET a 1", "INCRBY b x")
		slow := s.next()
		s.automatic.Store(true)
		c.sendSlowly([]string{"InCR b\r\n"})
		slow.answer("+OK\r\n")
		c.expect("+OK", "-ERR value", behindFailure)
	})
}

func TestAClientThatMarksNothingLosesItsConnectionAndNeverHasItsSlotOpened(t *testing.T) {
	atServerAndDoor(t, ServerOptions{}, func(_ *testing.T, s entrance) {
		s.automatic.Store(true)
		c := s.connect().sendUnmarked("ONCE 1 1 0 0 INCRBY b x").expect("-ERR value")
		time.Sleep(900 * time.Millisecond)
		c.sendUnmarked("ONCE 1 2 0 0 INCR b", "GET b", "GET a").expect(perhapsEarlier+behindFailure[1:], behindFailure, "$-1").expectEnd()
		s.connect().sendUnmarked("GET b", "ONCE 1 2 0 0 INCR b").expect("$-1", ":1")
	})
}

func TestAMistakeThatCameAloneIsAnsweredAtOnce(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1)
		_ = c.SetDeadline(time.Now().Add(100 * time.Millisecond))
		c.send("SETEX b 60 1").expect("-ERR unknown")
	})
}

func TestASlotStaysClosedHoweverLongItsFailureWaitsToBeTold(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).send("SET c 1 EX 1", "SET a 1").expect("-ERR syntax")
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
func TestTheNextPipelineRunsAfterAFailure(t *testing.T) {
	for _, library := range []string{"go-redis", "redis-py"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				c := s.failPipeline(s.terminal(1).named(library)).expect("-DISKFULL", behindFailure)
				pipeline := append(slices.Repeat([]string{"INCR b"}, 200), "SET a 1")
				c.send(pipeline...).expect(":1\r")
			})
		})
	}
}

// A lost packet, or a busy thread of the client's, holds up the rest of a pipeline.
func TestASlotStaysClosedThroughAStallBehindAFullPacket(t *testing.T) {
	t.Parallel()
	large := "SEt b " + strings.Repeat("x", 8000)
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
		"a large failure":        {"SETEX b 60 " + large, "INcR b\r\n"},
		"a large second command": {"SETEX b 60 1", "SEt b " + large + "\r\n"},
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
		c.sendSlowly([]string{"SEt b"})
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

func TestTheNextPipelineRunsAfterAFailureInALargeOne(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		adds, refusals := slices.Repeat([]string{"INCR b"}, 200), slices.Repeat([]string{behindFailure}, 200)
		c := s.terminal(1).send(append([]string{"INCRBY b x"}, adds...)...).expect("-ERR value").expect(refusals...)
		c.send(adds...).expect(":1\r")
	})
}

func TestASlotStaysClosedToAPipelineThatComesOneCommandAtATime(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"redis-py", "any"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				const pieces = 400
				c := s.failPipeline(s.terminal(1).named(library)).sendSlowly(slices.Repeat([]string{"SEt b 2\r\n"}, pieces))
				c.expect("-DISKFULL").expect(slices.Repeat([]string{behindFailure}, pieces+1)...)
				s.terminal(1).send("GET b").expect("$-1")
			})
		})
	}
}

func TestNothingRunsBehindASmallFailureWhoseClientWritesEachCommandByItself(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).sendSlowly([]string{"INcRBY b x\r\n", "SEt b 1\r\n"}).expect("-ERR value", behindFailure)
	})
}

func TestACallerMayGoOnWithALargeWriteAfterASmallMistakeThatCameAlone(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).send("SETEX b 60 1").expect("-ERR unknown").send("SET b " + strings.Repeat("x", 6000)).expect("+OK")
	})
}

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
		c.sendOn("SET b 1").expect(behindFailure).send("GET b").expect("$-1")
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
			c.sendSlowly(slices.Repeat([]string{"INcR b\r\nEXpIRE b 1\r\n"}, mistakes))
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
