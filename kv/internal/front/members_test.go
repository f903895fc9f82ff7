package front

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

func TestStreamsWithoutAnEndShareOneBoundOnTheWritesThatAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := New(Options{Limits: NewLimits(1, 1<<20), Passwords: func() []string { return []string{"sesame"} }})
		var open []*queue
		// stream opens a connection with one pipeline of so many writes, and returns how many of them it keeps.
		stream := func(writes int) int {
			socket, _ := net.Pipe()
			q, write := &newConn(f, nil, socket, session{}).queue, new(request)
			open = append(open, q)
			q.mu.Lock()
			defer q.mu.Unlock()
			q.guard.begin(time.Now(), false)
			for range writes {
				q.noteMember(write)
			}
			return len(q.guard.members)
		}
		endAll := func() {
			for _, q := range open {
				q.endGuard(stillOpen)
			}
			time.Sleep(2 * resend.Life)
		}
		defer endAll()

		const streams = maxLostWeight/maxKept + 1
		kept := 0
		for range streams {
			kept += stream(maxKept)
		}
		if most := maxLostWeight + streams*(maxMembers+1); kept > most { // A write is charged when the next one comes.
			t.Errorf("the front keeps %d writes, and may keep %d", kept, most)
		}
		if kept := stream(2 * maxMembers); kept != maxMembers {
			t.Errorf("beside those, a connection keeps %d writes; want its own %d", kept, maxMembers)
		}
		endAll()
		if kept := stream(2 * maxMembers); kept != 2*maxMembers {
			t.Errorf("once those have ended, a connection keeps %d writes of %d", kept, 2*maxMembers)
		}
	})
}
