//go:build known_failures

package kv

import (
	"strings"
	"testing"
	"time"
)

func TestNothingRunsBehindAFailureThoughItsPipelineStallsTwice(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c, large := s.terminal(1).send("INCRBY b x"), "SET b "+strings.Repeat("x", 8000)
		for range 2 {
			c.send(large)
			time.Sleep(2 * time.Second)
		}
		c.send("SET b 1").expect("-ERR value", behindFailure, behindFailure, behindFailure)
	})
}

// This client's bytes are those of TestNothingRunsBehindAFailureThoughItsPipelineStallsForAMinute, so only one of the two can pass.
func TestASlotIsOpenAMinuteAfterAFailureInALargePipeline(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1).send("INCRBY b x", "SET b "+strings.Repeat("x", 8000)).expect("-ERR value", behindFailure)
		time.Sleep(time.Minute)
		_ = c.SetDeadline(time.Now().Add(giveUpTime))
		c.send("SET b 1").expect("+OK")
	})
}

// Until the error comes, its bytes are those of TestNothingRunsBehindAFailedFirstCommandThatArrivedByItself.
func TestAMistakeThatCameAloneIsAnsweredAtOnce(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1)
		_ = c.SetDeadline(time.Now().Add(100 * time.Millisecond))
		c.send("SETEX b 60 1").expect("-ERR unknown")
	})
}

// Its bytes are those of TestNoReadRunsBehindAFailureThoughItsPipelineStalls.
func TestASlotMayBeReadAfterAPauseBehindAFailureInALargePipeline(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"any", "redis-py", "go-redis", "ioredis"} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				s.automatic.Store(true)
				c := s.terminal(1).named(library).send("INCRBY b x", "SET a "+strings.Repeat("x", 8000)).expect("-ERR value", "+OK")
				time.Sleep(time.Second)
				c.send("GET b").expect("$-1").send("SET b 1", "GET b").expect(behindFailure, behindFailure)
			})
		})
	}
}
