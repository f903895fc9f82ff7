package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// vanish ends a connection as a kill of its process does, or a reset.
func (c *terminal) vanish() { _ = c.sendSlowly([]string{"IN"}).Close() }

// killBusyIORedis leaves more writes than a notice names, and returns them.
func (s *stage) killBusyIORedis() (adds []string) {
	s.automatic.Store(true)
	for i := range 2500 {
		adds = append(adds, fmt.Sprint("INCR k", i))
	}
	s.terminal(1).named("ioredis").send(adds...).expect(slices.Repeat([]string{":1"}, len(adds))...).vanish()
	return adds
}

func TestTheEndOfABusyIORedisRefusesNoOtherWritesOfItsMachine(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.killBusyIORedis()
		for _, writes := range []int{1, 3000} {
			s.terminal(1).named("ioredis").send(slices.Repeat([]string{"INCR own"}, writes)...).expect(slices.Repeat([]string{":"}, writes)...)
		}
		s.terminal(1).named("ioredis").sendSlowly(slices.Repeat([]string{"INCR own\r\n"}, 300)).expect(slices.Repeat([]string{":"}, 300)...)
		s.terminal(1).named("ioredis").send("INCR own", "QUIT").expect(":3302", "+OK")
	})
}

func TestTheSuccessorOfAKilledIORedisMayRepeatItsWritesAfterOneOfItsOwn(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for run := range 3 {
			s.atNewDoor().named("ioredis").send(fmt.Sprint("SET worker ", run)).expect("+OK").send("INCR done").expect(fmt.Sprint(":", run+1)).vanish()
		}
	})
}

func TestAResendOfAClusterClientIsRefusedThoughANewWriteHasOvertakenIt(t *testing.T) {
	t.Parallel()
	for _, refreshes := range []bool{false, true} {
		t.Run(fmt.Sprint("the doors hear its refresh: ", refreshes), func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.automatic.Store(true)
				_, door := s.door()
				if !refreshes {
					s.masterAt(door)
				}
				first := s.network.terminal(t, door).named("ioredis")
				time.Sleep(25 * time.Second)
				first.send("INCR a").expect(":1").vanish()
				again := s.atNewDoor().named("ioredis").send("INCR new").expect(":1")
				if time.Sleep(100 * time.Millisecond); refreshes {
					s.masterAt(door)
				}
				again.sendSlowly([]string{""}).send("INCR a").expect("-UNKNOWN")
			})
		})
	}
}

func TestAResendOfIORedisIsRefusedThoughItBeginsWithAWriteThatHadNotRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).named("ioredis").send("EXPIRE b 1", "INCR b", "INCR a").expect("-ERR", behindFailure, ":1").vanish()
		s.terminal(1).named("ioredis").send("INCR b").expect(":1").send("INCR a").expect("-UNKNOWN")
	})
}

func TestNothingRunsOfAResendThatBeginsAheadOfTheWritesThatItsNoticeNames(t *testing.T) {
	t.Parallel()
	for _, packetBytes := range []int{1 << 20, 100} {
		t.Run(fmt.Sprint(packetBytes), func(t *testing.T) { checkLongResend(t, packetBytes) })
	}
}

func checkLongResend(t *testing.T, packetBytes int) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		again := s.terminal(1).named("ioredis")
		for packet := range slices.Chunk([]byte(strings.Join(adds, "\r\n")+"\r\n"), packetBytes) {
			again.sendSlowly([]string{string(packet)})
		}
		again.expect(slices.Repeat([]string{"-UNKNOWN"}, len(adds))...)
	})
}

func TestTheResendsOfSixtyBusyIORedisConnectionsAreAllRefused(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		// Other doors have told the hosts of theirs.
		heads := strings.Repeat("2,", 900) + "2"
		for host := range s.servers {
			c := s.terminal(host)
			for i := range 60 {
				c.sendArrays(fmt.Sprintf(`CLUSTER NOTICES {"notices":[{"connection":%d,"version":1,"risk":3,"heads":[%s],"rest":4,"life_ns":20000000000}]}`, 2*i+1, heads)).bulk()
			}
		}
		var adds []string
		for i := range 900 {
			adds = append(adds, fmt.Sprint("INCR k", i))
		}
		s.atNewDoor().named("ioredis").send(adds...).expect(slices.Repeat([]string{":1"}, len(adds))...).vanish()
		s.atNewDoor().named("ioredis").send(adds[800:]...).expect(slices.Repeat([]string{"-UNKNOWN"}, 100)...)
		if kept := strings.Count(s.terminal(1).sendArrays("CLUSTER NOTICES {}").bulk(), `"risk":3`); kept != 61 {
			t.Errorf("a host has kept %d notices", kept)
		}
	})
}

func TestAResendOfIORedisIsRefusedThoughWritesWithARequestIDLeadIt(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, want := range []string{":1", "-UNKNOWN"} {
			s.terminal(1).named("ioredis").send("ONCE 1 1 0 0 SET b 1").expect("+OK").send("INCR a").expect(want).vanish()
		}
	})
}

func TestTheSuccessorOfABusyIORedisIsServedThoughItsRequestsComeRegardlessOfReplies(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const pieces, each = 1000, 25
		s.killBusyIORedis()
		c := s.terminal(1).named("ioredis").sendSlowly(slices.Repeat([]string{strings.Repeat("SET own "+strings.Repeat("x", 40)+"\r\n", each)}, pieces))
		c.expect(slices.Repeat([]string{"+OK"}, pieces*each)...)
	})
}

func TestNothingRunsOfAResendThatBeginsWithAWriteWhichWasTooOldToBeNamed(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		first := s.terminal(1).named("ioredis").send("INCR a").expect(":1")
		time.Sleep(17 * time.Second)
		first.send("INCR b").expect(":1").vanish()
		s.terminal(1).named("ioredis").sendArrays("INCR a").send("INCR b").expect("-UNKNOWN", "-UNKNOWN")
	})
}

func TestNothingRunsOfALongResendAtADoorThatKnowsOnlyItsNotice(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		s.atNewDoor().named("ioredis").sendSlowly([]string{adds[0] + "\r\n"}).send(adds[1:]...).expect(slices.Repeat([]string{"-UNKNOWN"}, len(adds))...)
	})
}

func TestNothingRunsOfAResendWhoseUnnamedWritesAreFewButLarge(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const sets = 150
		adds := s.killBusyIORedis()
		c := s.terminal(1).named("ioredis").sendSlowly(slices.Repeat([]string{asArrays("SET b " + strings.Repeat("x", 50_000))}, sets))
		c.send(adds[len(adds)-1]).expect(slices.Repeat([]string{"-UNKNOWN"}, sets+1)...)
	})
}

func TestAResendThatHasPassedForANewClientIsStoppedSoonAfterItsFirstNamedWrite(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		c := s.atNewDoor().named("ioredis").send(adds[0]).expect(":").send(adds[len(adds)-100:]...)
		c.expect(slices.Repeat([]string{""}, 20)...).expect(slices.Repeat([]string{"-UNKNOWN"}, 80)...)
	})
}

func TestNothingRunsOfAResendOfLargeValuesThatComesInBursts(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		c := s.terminal(1).named("ioredis").send(adds[0])
		for range 15 {
			c.sendSlowly([]string{strings.Repeat(asArrays("SET b "+strings.Repeat("x", 50_000)), 20)})
			time.Sleep(95 * time.Millisecond)
		}
		c.send(adds[len(adds)-1]).expect("-UNKNOWN")
	})
}

// Its pauses between two commands add up to a second, which opens its slots.
func TestNothingRunsOfAResendOfIORedisThatTricklesIn(t *testing.T) { checkLongResend(t, 11) }

// At its defaults it tries for over a minute.
func TestAWriteOfIORedisRunsOnceThoughItComesAgainAfterHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		time.Sleep(30 * time.Second)
		s.terminal(1).named("ioredis").send(adds[len(adds)-1]).expect("-UNKNOWN")
	})
}

func TestNothingRunsOfALongResendOfIORedisThatStallsAheadOfItsNamedWrites(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		c := s.terminal(1).named("ioredis").send(adds[0])
		time.Sleep(time.Second)
		c.send(adds[1:]...).expect("-UNKNOWN")
	})
}

func TestALateSuccessorOfIORedisThatCrashesAtEachRefusalIsNotRefusedForMinutes(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		for _, want := range []string{":1", "-UNKNOWN", ":2"} {
			s.terminal(1).named("ioredis").send("INCR a").expect(want).vanish()
			time.Sleep(21 * time.Second)
		}
	})
}
