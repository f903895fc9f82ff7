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
