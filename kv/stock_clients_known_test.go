//go:build known_failures

package kv

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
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

func TestAnMSetBelowItsLevelIsRefusedThoughItsHostRestarts(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.atNewDoor().send("MSET b 1")
		s.next().fail(afloat.ErrUnknown)
		s.next().fail(afloat.ErrLevel)
		c.expect("-FEATURE")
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

func TestAHealthCheckOfIORedisBesideAClusterClientHearsThatAGroupIsDown(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.loseSecondGroup()
		_, door := s.door()
		s.masterAt(door)
		s.network.terminal(t, door).named("ioredis").send("CLUSTER INFO").expect("$", "cluster_state:fail")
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
