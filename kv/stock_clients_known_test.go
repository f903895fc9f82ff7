//go:build known_failures

package kv

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPipelineThatOnlyBeginsLikeABrokenOneRuns(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		_, door := s.door()
		head := slices.Repeat([]string{"INCR a"}, 100)
		_ = s.network.terminal(t, door).send(head...).sendSlowly([]string{"IN"}).Close()
		time.Sleep(10 * time.Second)
		s.network.terminal(t, door).send(append(head, "SET b 1")...).expect(":")
	})
}

func TestOneCallersMistakeDoesNotRefuseAnotherCallerOfItsSlot(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.atNewDoor().named("ioredis").send("EXPIRE b 5").expect("-ERR unknown").send("GET b").expect("$-1")
	})
}

func TestALongPipelineOfGoRedisGetsNoError(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const adds = 1000
		s.slowDown()
		s.atNewDoor().goRedis("9.24.0").send(slices.Repeat([]string{"INCR b"}, adds)...).expect(slices.Repeat([]string{":"}, adds)...)
	})
}

// Only the client has seen the break. To the door these are two callers with the same write.
func TestAWriteRunsOnceThoughItsDoorDoesNotSeeTheBreak(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		s.atNewDoor().goRedis("9.24.0").sendArrays("incr a")
		s.atNewDoor().goRedis("9.24.0").sendArrays("incr a").expect("")
		s.terminal(1).send("GET a").expect("$1", "1")
	})
}

func TestNothingRunsOfAnUnfinishedPipelineWhoseFirstPacketEndsWithACommand(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1).named("go-redis").send(slices.Repeat([]string{"INCR b"}, 1448/len("INCR b\r\n"))...)
		time.Sleep(100 * time.Millisecond) // the link's time for a packet
		_ = c.sendSlowly([]string{"INCR b\r\nIN"}).Close()
		s.terminal(1).send("GET b").expect("$-1")
	})
}

// A process that is killed leaves its connection as a break does.
func TestTheSuccessorOfAKilledIORedisMayRepeatItsWrites(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		_ = s.terminal(1).named("ioredis").send("INCR a").expect(":1").sendSlowly([]string{"IN"}).Close()
		time.Sleep(time.Second)
		s.terminal(1).named("ioredis").send("INCR a").expect(":2")
	})
}

// Its pauses between two commands add up to a second, which opens its slots.
func TestNothingRunsOfAResendOfIORedisThatTricklesIn(t *testing.T) { checkLongResend(t, 11) }

// Such a check is the very program that must not stop: see TestTheReadyCheckOfIORedisPassesWhileOneGroupIsDownThoughNobodyIsToldOK.
func TestAHealthCheckThatIsWrittenLikeTheReadyCheckOfIORedisFindsAFailure(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.infoBesideAClusterClient().expect("$", "cluster_state:fail\r")
	})
}

// To the second door the first may as well have lost its machine, and this be the resend.
func TestANewConnectionIsServedThoughADoorIsFrozenForLongWithAnEqualWrite(t *testing.T) {
	checkFrozenRival(t, 3*time.Second)
}

func TestAVeryLongPipelineThatComesAgainCommandByCommandIsNotRun(t *testing.T) {
	checkResendOneByOne(t, 9000)
}

// At its defaults it tries for over a minute.
func TestAWriteOfIORedisRunsOnceThoughItComesAgainAfterHalfAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		adds := s.killBusyIORedis()
		time.Sleep(30 * time.Second)
		s.terminal(1).named("ioredis").send(adds[len(adds)-1]).expect("-UNKNOWN")
	})
}

func TestAPipelineThatOutlastsAStopHasNoEffectThoughItsPacketsEndWithCommands(t *testing.T) {
	checkPipelineThatOutlastsAStop(t, "", strings.Repeat("INCR b\r\n", 100))
}
