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
