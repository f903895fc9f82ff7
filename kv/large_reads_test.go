package kv

import (
	"slices"
	"strings"

	"testing"
	"time"

	"github.com/afloat-raft/afloat"

	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// The group would copy the value for each, and apply no write meanwhile.
func TestReadsOfALargeValueThatHaveNoRoomForTheirRepliesDoNotReachTheGroup(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		c := s.terminal(1).send("TAG 1 GET b")
		s.next().answer(string(resp.Bulk(make([]byte, MaxValueBytes))))
		c.expect("*4", ":1", ":", ":").bulk()
		c.send(slices.Repeat([]string{"TAG 2 GET b"}, 5000)...)
		if time.Sleep(time.Second); len(s.asked) == 0 || len(s.asked) > 32 {
			t.Errorf("%d reads were started, and a connection has room for 32 replies", len(s.asked))
		}
		for len(s.asked) > 0 {
			s.next().answer("$-1\r\n")
		}
	})
}

func TestAGroupThatAnswersNothingLeavesRoomForOthersOnItsConnection(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const writes = 40
		c := s.terminal(1).sendArrays(slices.Repeat([]string{"TAG 1 SET " + keyOne + " " + strings.Repeat("x", MaxValueBytes)}, writes)...)
		for range writes - len(s.asked) {
			c.expect("*4", ":1", ":", ":", "-TRYAGAIN")
		}
		defer func() {
			for _ = c.Close(); len(s.asked) > 0; {
				s.next().fail(afloat.ErrDiskFull)
			}
		}()
		s.automatic.Store(true)
		c.send("TAG 2 INCR "+keyTwo).expect("*4", ":2", ":", ":", ":1")
	})
}
