package front

import (
	"bytes"
	"maps"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// When a command fails, its client may already have sent the next one for the same slot, which must not run: the
// caller may retry the first, and the second may depend on it. The protocol does not show where a pipeline ends.
// So a failure closes its slot until the client has been told, and has then paused between commands for a second in all.

const (
	// closedFor is that second, less the error of measuring it in ticks.
	closedFor, tick = time.Second - 2*tick, 25 * time.Millisecond
	// linkDoubt divides a short wait behind a full packet, which may be the link's and not the client's.
	linkDoubt = 4
	// maxClosedSlots is how many slots a connection closes one by one, before it closes all.
	maxClosedSlots = 1024
)

var replyBehind = resp.Error("ERR an earlier command for this slot failed, so this attempt was not run")

// closure is the refusal of a slot's commands, or under command.AnySlot of all.
type closure struct {
	reply    []byte
	failures int
	untold   int           // the failures whose replies the writer has not taken
	paused   time.Duration // since the last was taken
}

// closures are a connection's.
type closures struct {
	bySlot   map[int]*closure
	ticker   *time.Timer // set while it runs
	lastTick time.Time
	// holdUntil is the latest time until which the connection's last reply is kept back: see withholds.
	holdUntil time.Time
	silence   time.Duration // the present pause, as far as it has come since a failure was last told
}

// behind returns the reply to the commands behind a failure.
func behind(failure []byte) []byte {
	// Clients keep the order of redirected commands only if all go to the same host.
	if bytes.HasPrefix(failure, []byte("-MOVED ")) || bytes.Equal(failure, replyRepeated) {
		return failure
	}
	return replyBehind
}

// refusal returns the reply to a command for a closed slot, or nil.
func (cs *closures) refusal(r *request) []byte {
	if len(cs.bySlot) == 0 {
		return nil
	}
	for _, slot := range [...]int{command.AnySlot, r.Slot} {
		if c := cs.bySlot[slot]; c != nil {
			if c.untold == 0 && !r.library.shared() {
				cs.holdUntil = r.arrived.Add(2 * closedFor)
			}
			return c.reply
		}
	}
	return nil
}

// withholds reports whether r's reply must wait. A command that is refused after the failure was told may be of the client's next
// pipeline. Such a client is silent while it lacks its last reply, which opens the slot. So only one more of its pipelines fails.
func (q *queue) withholds(r *request) bool {
	cs := &q.closures
	return cs.ticker != nil && r == q.last && !q.ended && time.Now().Before(cs.holdUntil)
}

// close notes that r has failed.
func (cs *closures) close(r *request) {
	if cs.bySlot == nil {
		cs.bySlot = map[int]*closure{}
	}
	reply := behind(r.reply)
	if cs.bySlot[r.Slot] == nil && len(cs.bySlot) >= maxClosedSlots {
		r.Slot, reply = command.AnySlot, replyBehind
	}
	c := cs.bySlot[r.Slot]
	if c == nil {
		c = &closure{reply: reply}
		cs.bySlot[r.Slot] = c
	}
	c.failures++
	c.untold++
}

// told is called when the writer takes the reply of a request that has closed its slot.
func (q *queue) told(r *request) {
	cs := &q.closures
	c := cs.bySlot[r.Slot]
	c.untold, c.paused, cs.silence = c.untold-1, 0, 0
	switch {
	case r.alone && c.failures == 1: // Its caller sees the error before it sends more.
		delete(cs.bySlot, r.Slot)
	case cs.ticker == nil:
		cs.ticker, cs.lastTick = time.AfterFunc(tick, q.countPause), time.Now()
	}
}

// countPause samples whether the client is pausing. Of a longer gap it counts only a few
// ticks, since input that waits in the socket of a frozen process is no pause of the client's.
func (q *queue) countPause() {
	q.mu.Lock()
	defer q.mu.Unlock()
	cs := &q.closures
	passed := min(time.Since(cs.lastTick), 8*tick)
	if !q.resting || q.midRecord {
		passed = 0
	}
	if cs.silence += passed; q.bulk {
		passed /= linkDoubt
	}
	maps.DeleteFunc(cs.bySlot, func(_ int, c *closure) bool {
		c.paused += passed
		return c.untold == 0 && max(c.paused, cs.silence) >= closedFor
	})
	q.work.Signal() // A reply may have been withheld.
	if cs.lastTick = time.Now(); len(cs.bySlot) == 0 || q.ended {
		cs.ticker = nil
		return
	}
	cs.ticker.Reset(tick)
}
