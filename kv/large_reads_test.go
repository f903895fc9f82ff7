package kv

import (
	"slices"
	"testing"
	"time"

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
