//go:build known_failures

package kv

import (
	"strings"
	"testing"
	"time"
)

func TestNothingRunsBehindAFailureThoughItsPipelineStallsForAMinute(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		s.automatic.Store(true)
		c := s.terminal(1).send("INCRBY b x", "SET b "+strings.Repeat("x", 8000))
		time.Sleep(time.Minute)
		_ = c.SetDeadline(time.Now().Add(giveUpTime))
		c.send("SET b 1").expect("-ERR value", behindFailure, behindFailure)
	})
}
