package front

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// cutOff returns a connection whose client has long acknowledged nothing.
func cutOff(t *testing.T) *conn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = socket.Close(), l.Close() })
	for written := 0; written < 512<<10; { // That is more than a socket takes in for a reader that has never read.
		_ = socket.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		n, _ := socket.Write(make([]byte, 1<<20))
		if written += n; n == 0 && written > 0 {
			break
		}
	}
	c := newConn(New(Options{Limits: NewLimits(1, 1<<20), Passwords: func() []string { return []string{"sesame"} }}), nil, socket, session{})
	c.arrived = time.Now().Add(-time.Minute)
	c.queue.lastInput = c.arrived
	return c
}

func TestWritesWhoseRepliesAreNotAcknowledgedAreNotForgotten(t *testing.T) {
	q := &cutOff(t).queue
	if q.noteWrite(2); !slices.Contains(q.resentHeads(broken), 2) {
		t.Error("the write is not expected again")
	}
}

func TestAResetCountsForAnyClientIfItsRepliesHaveLongGoneUnacknowledged(t *testing.T) {
	q := &cutOff(t).queue
	q.guard.Timeout, q.guard.LastReply = time.Hour, q.lastInput
	q.guard.Pieces = []piece{{Head: 1, Began: q.lastInput, Judged: true}}
	if risk := q.risk(broken); risk != resend.Lost {
		t.Errorf("the risk is %d", risk)
	}
}
