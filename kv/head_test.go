package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// redis-py writes a large value apart from what is ahead of it, and with hiredis the whole command. A door may read its writes apart or together.
func TestAResendOfRedisPyIsKnownHoweverEitherAttemptIsRead(t *testing.T) {
	t.Parallel()
	large := "SET c " + strings.Repeat("x", 10_000)
	for ahead, replies := range map[string][]string{"INCR a": {"-UNKNOWN"}, "GET d": {"$-1"}, "GET d,INCR a,INCR e": {"$-1", "-UNKNOWN", "-UNKNOWN"}} {
		lead := asArrays(strings.Split(ahead, ",")...)
		all := lead + asArrays(large, "INCR b")
		cuts := []int{0, len(lead), len(lead) + 2, strings.Index(all, "xxx"), 600}
		for _, firstCut := range cuts {
			for _, secondCut := range cuts {
				t.Run(fmt.Sprint(ahead, " ", firstCut, " ", secondCut), func(t *testing.T) {
					onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
						first := s.terminal(1).named("redis-py").sendSlowly([]string{all[:firstCut], all[firstCut:]})
						s.breakUnanswered(first)
						s.terminal(1).named("redis-py").sendSlowly([]string{all[:secondCut], all[secondCut:]}).expect(replies...).expect("-UNKNOWN", "-UNKNOWN")
						s.terminal(1).named("redis-py").sendArrays("INCR a", large+"y").expect(":1", "+OK")
					})
				})
			}
		}
	}
}

// breakUnanswered closes a connection whose commands are with their groups, and lets all later commands run.
func (s *stage) breakUnanswered(c *terminal) {
	time.Sleep(time.Second)
	_ = c.Close()
	time.Sleep(time.Second)
	for s.automatic.Store(true); len(s.asked) > 0; {
		s.next().fail(afloat.ErrDiskFull)
	}
}

func TestALargeWriteThatOnlyBeginsLikeABrokenOneRuns(t *testing.T) {
	withEachGoRedis(t, func(_ *testing.T, s *stage, version string) {
		set := "set a " + strings.Repeat("x", 600)
		s.breakUnanswered(s.terminal(1).goRedis(version).sendArrays(set + "1"))
		s.terminal(1).goRedis(version).sendArrays(set + "2").expect("+OK").sendArrays(set + "1").expect("-UNKNOWN")
	})
}

// redis-py sends the header of a large command together with the small ones ahead of it.
func TestAWriteAheadOfALargeOneThatStallsIsNotRunAgain(t *testing.T) {
	pipeline := []string{"INCR a", "SET b " + strings.Repeat("x", 7000), "INCR c"}
	check := func(name string, resend func(*terminal)) {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
				first, bytes := s.terminal(1).named("redis-py"), asArrays(pipeline...)
				first.sendSlowly([]string{bytes[:50]})
				time.Sleep(time.Second)
				s.breakUnanswered(first.sendSlowly([]string{bytes[50:]}))
				resend(s.terminal(1).named("redis-py"))
			})
		})
	}
	t.Parallel()
	check("whole", func(c *terminal) { c.sendArrays(pipeline...).expect("-UNKNOWN", "-UNKNOWN", "-UNKNOWN") })
	check("one by one", func(c *terminal) {
		for _, write := range pipeline {
			c.sendArrays(write).expect("-UNKNOWN")
		}
	})
}
