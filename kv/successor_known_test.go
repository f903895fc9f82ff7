//go:build known_failures

package kv

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheSuccessorOfABusyIORedisIsServedThoughAFewOfItsValuesAreLarge(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const sets = 12
		s.killBusyIORedis()
		c := s.terminal(1).named("ioredis")
		for range sets {
			c.sendArrays("SET own " + strings.Repeat("x", 150_000))
			time.Sleep(400 * time.Millisecond)
		}
		c.expect(slices.Repeat([]string{"+OK"}, sets)...)
	})
}

// To refuse it, that door would have to refuse every successor: see TestTheEndOfABusyIORedisRefusesNoOtherWritesOfItsMachine.
func TestNothingRunsOfALongResendOfIORedisThatStallsAtAnotherDoor(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		c := s.atNewDoor().named("ioredis").send(adds[0])
		time.Sleep(time.Second)
		c.send(adds[1:]...).expect("-UNKNOWN")
	})
}

func TestAWriteOfIORedisRunsOnceThoughItComesToAnotherDoorAfterHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		time.Sleep(30 * time.Second)
		s.atNewDoor().named("ioredis").send(adds[len(adds)-1]).expect("-UNKNOWN")
	})
}

// These are also the bytes of a counter that goes on: see TestIORedisIsRefusedFromWhicheverWriteItSendsAgain.
func TestNothingRunsOfAResendOfEqualWritesThatStallsForSeconds(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.terminal(1).named("ioredis").send("INCR a", "INCR a").expect(":1", ":2").vanish()
		c := s.terminal(1).named("ioredis").send("INCR a")
		time.Sleep(2 * time.Second)
		c.send("INCR a").expect("-UNKNOWN", "-UNKNOWN")
	})
}

// Its bursts look like a long resend: see TestNothingRunsOfALongPipelineOfNodeBehindAFailure.
func TestABusyIORedisIsServedTwoSecondsAfterAReset(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const bursts, each = 10, 600
		s.automatic.Store(true)
		s.terminal(1).named("ioredis").send("INCR a").expect(":1").vanish()
		c := s.terminal(1).named("ioredis")
		for range bursts {
			c.send(slices.Repeat([]string{"INCR a"}, each)...)
			time.Sleep(200 * time.Millisecond)
		}
		c.send("INCR a").expect(slices.Repeat([]string{""}, bursts*each)...).expect(":")
	})
}

// It would lose its order: see TestIORedisIsToldOfOnlyOneDoorToFallBackOn.
func TestIORedis5IsToldOfThreeDoors(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.network.terminal(t, s.changingFleet(3).doorOf(1, nil)).named("ioredis").send("CLUSTER SLOTS").expect("*1", "*5")
	})
}
