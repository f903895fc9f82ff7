package kv

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

// Node writes more slowly than a door refuses, so its pipeline is mostly gaps.
func TestNothingRunsOfALongPipelineOfNodeBehindAFailure(t *testing.T) {
	t.Parallel()
	for library, refusal := range map[string]string{"node-redis": behindFailure, "ioredis": "-UNKNOWN"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				const pieces, each = 600, 125
				s.automatic.Store(true)
				s.terminal(1).named(library).send("INCR b").expect(":1").vanish()
				c := s.terminal(1).named(library).send("EXPIRE b 1").sendSlowly(slices.Repeat([]string{strings.Repeat("INCR b\r\n", each)}, pieces))
				c.expect("-ERR unknown").expect(slices.Repeat([]string{refusal}, pieces*each)...)
			})
		})
	}
}

func TestManyCallersThatEachWaitForTheirReplyDoNotKeepASlotClosed(t *testing.T) {
	t.Parallel()
	for _, callers := range []int{1, 600} {
		t.Run(fmt.Sprint(callers), func(t *testing.T) { checkWaitingCallers(t, callers) })
	}
}

func checkWaitingCallers(t *testing.T, callers int) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1).named("ioredis").send("EXPIRE b 1").expect("-ERR unknown")
		_ = c.SetDeadline(time.Now().Add(5 * time.Second))
		for line := ""; !strings.HasPrefix(line, ":"); {
			line, _ = c.send(slices.Repeat([]string{"INCR b"}, callers)...).expect(slices.Repeat([]string{""}, callers-1)...).in.ReadString('\n')
			if line == "" {
				t.Fatal("the slot is still closed")
			}
		}
	})
}

// The cluster client of redis-py 4 does that.
func TestAPipelineThatComesAgainCommandByCommandIsNotRun(t *testing.T) {
	t.Parallel()
	large := strings.Repeat("x", 600)
	for name, ahead := range map[string][]string{"small first": nil, "large first": {"SET c " + large}, "one ahead of a large one": {"INCR d", "SET c " + large}} {
		t.Run(name, func(t *testing.T) { checkResendOneByOne(t, 1000, ahead...) })
	}
}

func TestAPipelineThatBeginsWithALargeReadAndComesAgainCommandByCommandIsNotRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		read := "GET " + strings.Repeat("x", 600)
		s.breakUnanswered(s.atNewDoor().named("redis-py").sendArrays(read, "INCR a", "INCR b"))
		again := s.atNewDoor().named("redis-py").sendArrays(read).expect("$-1")
		again.sendArrays("INCR a").expect("-UNKNOWN").sendArrays("INCR b").expect("-UNKNOWN").sendArrays("INCR a").expect(":1")
	})
}

func TestAResendOfAFewCountersIsRefusedToItsEndThoughThatTakesHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := slices.Repeat([]string{"INCR a", "INCR b"}, 150)
		s.breakUnanswered(s.terminal(1).named("redis-py").sendArrays(adds...))
		again := s.terminal(1).named("redis-py")
		_ = again.SetDeadline(time.Now().Add(time.Minute))
		for _, add := range adds {
			again.sendArrays(add).expect("-UNKNOWN")
			time.Sleep(100 * time.Millisecond)
		}
		again.sendArrays("INCR a").expect(":1")
	})
}

func checkResendOneByOne(t *testing.T, writes int, ahead ...string) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := slices.Concat(ahead, []string{"INCR a", "INCR a", "SET b " + strings.Repeat("x", 600)})
		for i := range writes {
			adds = append(adds, fmt.Sprint("INCR k", i))
		}
		s.breakUnanswered(s.atNewDoor().sendArrays(adds...).sendSlowly([]string{"*2"}))
		again := s.atNewDoor()
		for _, add := range adds {
			again.sendArrays(add).expect("-UNKNOWN")
		}
		again.sendArrays("INCR a").expect(":1")
	})
}

// Node writes each command of a burst by itself.
func TestASlotDoesNotOpenWithinABurstWhoseHeadItHasRefused(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const burst = 100
		s.automatic.Store(true)
		c := s.terminal(1).named("ioredis").send("EXPIRE b 1").expect("-ERR unknown")
		time.Sleep(920 * time.Millisecond)
		for range burst {
			c.send("INCR b")
			time.Sleep(time.Millisecond)
		}
		c.expect(slices.Repeat([]string{behindFailure}, burst)...).sendSlowly([]string{""}).send("INCR b").expect(":1")
	})
}

func TestBatchesForAClosedSlotNeitherKeepItClosedNorHoldUpOtherCallers(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const batch = 1000
		s.automatic.Store(true)
		c := s.terminal(1).named("ioredis").send("EXPIRE b 1").expect("-ERR unknown")
		for range 4 {
			_ = c.SetDeadline(time.Now().Add(600 * time.Millisecond))
			c.send(slices.Repeat([]string{"INCR b"}, batch)...).sendSlowly(slices.Repeat([]string{"GET a\r\n"}, 100))
			c.expect(slices.Repeat([]string{""}, batch)...).expect(slices.Repeat([]string{"$-1"}, 100)...)
		}
		c.send("INCR b").expect(":")
	})
}

func TestTheWritesOfAKilledJobsPipelineAreNotRefusedToItsNeighbours(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		job := s.atNewDoor().named("redis-py").sendArrays("SET b "+strings.Repeat("x", 600), "INCR a").expect("+OK", ":1")
		s.automatic.Store(false)
		s.breakUnanswered(job.sendArrays("SET b 2", "INCR a"))
		s.atNewDoor().named("redis-py").sendArrays("INCR a").expect(":2")
	})
}

func TestNothingRunsOfALongPipelineOfNodeWithLargeValuesBehindAFailure(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const pieces, each = 1600, 20
		s.automatic.Store(true)
		piece := strings.Repeat(asArrays("SET b "+strings.Repeat("x", 2000)), each)
		c := s.terminal(1).named("node-redis").send("EXPIRE b 1").sendSlowly(slices.Repeat([]string{piece}, pieces))
		c.expect("-ERR unknown").expect(slices.Repeat([]string{behindFailure}, pieces*each)...)
	})
}

// breakSlowPipeline has each packet end with a command, and be answered before the next comes.
func (s *stage) breakSlowPipeline(door string, packets int) (adds []string) {
	const each = 50
	s.automatic.Store(true)
	for i := range packets * each {
		adds = append(adds, fmt.Sprint("INCR k", i))
	}
	c := s.network.terminal(s.t, door).named("redis-py")
	for packet := range slices.Chunk(adds, each) {
		c.sendArrays(packet...)
		time.Sleep(100 * time.Millisecond)
	}
	c.vanish()
	return adds
}

func TestAPipelineThatArrivedInPiecesAndComesAgainCommandByCommandIsNotRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, door := s.door()
		adds := s.breakSlowPipeline(door, 20)
		again := s.network.terminal(t, door).named("redis-py")
		_ = again.SetDeadline(time.Now().Add(2 * time.Minute))
		for _, add := range adds { // This outlasts a notice.
			again.sendArrays(add).expect("-UNKNOWN")
			time.Sleep(30 * time.Millisecond)
		}
		again.sendArrays(adds[0]).expect(":2")
	})
}

func TestAPipelineOfRedisPyThatHadBeenArrivingForLongIsNotRunAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		_, door := s.door()
		adds := s.breakSlowPipeline(door, 200)
		s.atNewDoor().named("redis-py").sendArrays(adds...).expect(slices.Repeat([]string{"-UNKNOWN"}, len(adds))...)
	})
}

func TestVeryLongPipelinesThatComeAgainToTheirDoorCommandByCommandAreNotRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		var adds []string
		for i := range 9000 {
			adds = append(adds, fmt.Sprint("INCR k", i))
		}
		first, second := s.terminal(1).named("redis-py"), s.terminal(1).named("redis-py")
		for i, c := range []*terminal{first, second} {
			c.sendArrays(adds...).expect(slices.Repeat([]string{fmt.Sprint(":", i+1)}, len(adds))...)
		}
		first.vanish()
		second.vanish()
		again := s.terminal(1).named("redis-py")
		for _, add := range adds {
			_ = again.SetDeadline(time.Now().Add(giveUpTime))
			again.sendArrays(add).expect("-UNKNOWN").sendArrays(add).expect("-UNKNOWN")
		}
		again.sendArrays(adds[0]).expect(":3")
	})
}

func TestACounterDoesNotProlongItsRefusalAfterAJobWasKilled(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).named("redis-py").sendArrays(slices.Repeat([]string{"INCR a"}, 100)...).expect(slices.Repeat([]string{":"}, 100)...).vanish()
		for _, want := range []string{"-UNKNOWN", ":101"} {
			time.Sleep(10 * time.Second)
			s.terminal(1).named("redis-py").sendArrays("INCR a").expect(want)
		}
	})
}

func TestABusyCounterIsServedAMinuteAfterAJobWasKilled(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).named("redis-py").sendArrays(slices.Repeat([]string{"INCR a"}, 1000)...).expect(slices.Repeat([]string{":"}, 1000)...).vanish()
		c := s.terminal(1).named("redis-py")
		_ = c.SetDeadline(time.Now().Add(2 * time.Minute))
		for began := time.Now(); time.Since(began) < 65*time.Second; time.Sleep(200 * time.Millisecond) {
			c.sendArrays("INCR a").expect("")
		}
		c.sendArrays("INCR a").expect(":")
	})
}

func TestTheWritesOfAPipelineOfRedisPyAreHandedOverWithItsConnection(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		d := s.doors(DoorOptions{})
		first := d.terminal().named("redis-py").sendArrays("INCR a", "INCR b").expect(":1", ":1")
		next, _ := s.door()
		d.handOverThrough(next, func(c net.Conn) net.Conn { return resettingConn{c} })
		_ = first.Close()
		time.Sleep(time.Second)
		s.atNewDoor().named("redis-py").sendArrays("INCR a").expect("-UNKNOWN").sendArrays("INCR b").expect("-UNKNOWN")
	})
}

func TestNoWriteOfAResendThatOutgrowsItsConnectionsMemoryIsCalledNotRun(t *testing.T) {
	onFakeClock(t, ServerOptions{MaxBufferedBytes: 1 << 20}, func(_ *testing.T, s *stage) {
		const pieces, each = 150, 1000 // The replies are more than the network holds.
		s.breakUnanswered(s.terminal(1).named("redis-py").sendArrays(slices.Repeat([]string{"INCR a"}, 100)...))
		again := s.terminal(1).named("redis-py").sendSlowly(slices.Repeat([]string{strings.Repeat(asArrays("INCR a"), each)}, pieces))
		time.Sleep(5 * time.Second)
		again.expect(slices.Repeat([]string{"-UNKNOWN"}, pieces*each)...)
	})
}
