package front

import (
	"bytes"
	"maps"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/command"
	"github.com/afloat-raft/afloat/kv/internal/resp"
)

// When a command fails, its client may already have sent the next one for the same slot, which must not run: the
// caller may retry the first, and the second may depend on it. The protocol does not show where a pipeline ends, but
// there are two signs of it: input that stops short of a full packet, and a second of silence between two commands.
// Either can also come in the middle of a pipeline. So a failure closes its slot until the client has been told, and has
// given a sign and then a silence. No single stall behind a full packet opens it, unless the client has long timed out.

const (
	// closedFor is that second, less the error of measuring it in ticks.
	closedFor, tick = time.Second - 2*tick, 25 * time.Millisecond
	// A client whose callers share the connection may never be silent, so its pauses add up to that second. One behind a full
	// packet may be the link's. It is divided by linkDoubt; or by sharedDoubt, if it is short and the library is known to share.
	// Only its first second counts, except with go-redis, which gives up on a pipeline that stalls.
	linkDoubt, sharedDoubt = 30, 4
	// prolongFor is how long each use of a closed slot begins that sum again. A client that goes on for longer must be sharing.
	prolongFor = 10 * time.Second
	// Node writes a long pipeline with gaps that would add up, but with denseBytes in a tick at least. Once so much is refused, up to maxCallers
	// replies are kept back for a moment. Callers that wait for them fall silent. If more come, they are a pipeline, and its gaps are no pauses.
	denseBytes, maxCallers = 500 * requestBytes, 4096
	// burstGap is longer than Node takes between two writes. No slot opens between commands that come closer together.
	burstGap = 4 * time.Millisecond
	// maxClosedSlots is how many slots a connection closes one by one, before it closes all.
	maxClosedSlots = 1024
)

var replyBehind = resp.Error("ERR an earlier command for this slot failed, so this attempt was not run")

// closure is the refusal of a slot's commands, or under command.AnySlot of all.
type closure struct {
	reply     []byte
	failures  int
	untold    int           // the failures whose replies the writer has not taken
	toldAt    time.Time     // when the last was taken
	paused    time.Duration // since then
	signed    bool          // there has been one sign that the pipeline has ended
	refusedAt time.Time     // when the last command came that it has refused
}

// opensAt reports whether the pauses have added up, and a command that comes then follows none that was refused.
func (c *closure) opensAt(then time.Time) bool {
	return c.isDue() && (then.Sub(c.refusedAt) >= burstGap || then.Sub(c.toldAt) >= prolongFor)
}

func (c *closure) isDue() bool { return c.untold == 0 && c.paused >= closedFor }

// closures are a connection's.
type closures struct {
	bySlot   map[int]*closure
	ticker   *time.Timer // set while it runs
	lastTick time.Time
	// holdUntil is the latest time until which the connection's last reply is kept back: see withholds.
	holdUntil    time.Time
	silence      time.Duration // the present pause, as far as it has come since a failure was last told
	refusedBytes int           // in this tick
	// holdAllUntil is as holdUntil, for all replies.
	holdAllUntil time.Time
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
		if c := cs.bySlot[slot]; c != nil && c.opensAt(r.arrived) {
			delete(cs.bySlot, slot)
		} else if c != nil {
			cs.refusedBytes, c.refusedAt = cs.refusedBytes+requestBytes+len(r.Entry), r.arrived
			switch {
			case c.untold > 0 || time.Since(c.toldAt) >= prolongFor:
			case !r.mayShare:
				c.paused = 0
			case cs.refusedBytes >= denseBytes:
				cs.holdAllUntil = time.Now().Add(closeTime)
			}
			if c.untold == 0 {
				cs.hold(r, 2*closedFor)
			}
			return c.reply
		}
	}
	return nil
}

// unlessInDoubt returns a reply which says that a command has not run, unless the connection is refusing a resend, whose first attempt may have.
func (cs *closures) unlessInDoubt(notRun []byte) []byte {
	if c := cs.bySlot[command.AnySlot]; c != nil && bytes.Equal(c.reply, replyRepeated) {
		return replyRepeated
	}
	return notRun
}

// hold keeps the connection's last reply back, for so long after r's arrival at most.
func (cs *closures) hold(r *request, longest time.Duration) {
	if until := r.arrived.Add(longest); !r.library.shared() && until.After(cs.holdUntil) {
		cs.holdUntil = until
	}
}

// withholds reports whether r's reply must wait. A client that has sent its whole pipeline is
// silent while it lacks its last reply, which is a sign. So only one more of its pipelines fails.
func (q *queue) withholds(r *request) bool {
	cs := &q.closures
	if cs.ticker == nil || q.ended || cs.silence >= closedFor {
		return false
	}
	return r == q.last && time.Now().Before(cs.holdUntil) || q.untaken <= maxCallers && !q.full() && time.Now().Before(cs.holdAllUntil)
}

// closeSlots notes that r has failed.
func (q *queue) closeSlots(r *request) {
	cs := &q.closures
	if cs.bySlot == nil {
		cs.bySlot = map[int]*closure{}
	}
	reply := behind(r.reply)
	if (cs.bySlot[r.Slot] == nil || len(r.moreSlots) > 0) && len(cs.bySlot)+len(r.moreSlots) >= maxClosedSlots {
		r.Slot, r.moreSlots, reply = command.AnySlot, nil, replyBehind
	}
	for _, slot := range r.slots() {
		c := cs.bySlot[slot]
		if c == nil {
			c = &closure{reply: reply}
			cs.bySlot[slot] = c
		}
		if bytes.Equal(reply, replyRepeated) {
			c.reply = reply
		}
		c.failures, c.untold, c.signed = c.failures+1, c.untold+1, false
	}
	switch {
	case q.bulk, r.alone && r.library != goRedis && !q.invitesRetry(r): // Some libraries write each command of a pipeline by itself.
		cs.hold(r, 2*closedFor)
		q.watchPauses()
	case r.alone:
		cs.hold(r, tick)
		q.watchPauses()
	}
}

// invitesRetry reports whether a failure tells its client to send the command again at once.
func (q *queue) invitesRetry(r *request) bool {
	word := resp.ErrorWord(r.reply)
	return q.conn.front.InvitesRetries && (word == "MOVED" || word == "TRYAGAIN" || word == "CLUSTERDOWN")
}

func (r *request) slots() []int { return append([]int{r.Slot}, r.moreSlots...) }

// told is called when the writer takes the reply of a request that has closed its slots.
func (q *queue) told(r *request) {
	cs := &q.closures
	signed := cs.silence >= closedFor && r == q.last
	cs.silence = 0
	for _, slot := range r.slots() {
		c := cs.bySlot[slot]
		c.untold, c.paused, c.toldAt, c.signed = c.untold-1, 0, time.Now(), signed
		if r.alone && c.failures == 1 && (!q.bulk || signed || time.Since(r.arrived) >= closedFor) { // Its caller sees the error before it sends more.
			delete(cs.bySlot, slot)
		} else {
			q.watchPauses()
		}
	}
}

// endPause is called when input comes, before the queue has taken note of it.
func (q *queue) endPause() {
	cs := &q.closures
	if q.resting && (!q.bulk || cs.silence >= closedFor) {
		for _, c := range cs.bySlot {
			c.signed = c.signed || c.untold == 0
		}
	}
	if cs.silence = 0; len(cs.bySlot) > 0 {
		q.watchPauses()
	}
}

func (q *queue) watchPauses() {
	if cs := &q.closures; cs.ticker == nil {
		cs.ticker, cs.lastTick, cs.silence = time.AfterFunc(tick, q.countPause), time.Now(), 0
	}
}

// countPause samples whether the client is pausing. Of a longer gap it counts only a few
// ticks, since input that waits in the socket of a frozen process is no pause of the client's.
func (q *queue) countPause() {
	q.mu.Lock()
	defer q.mu.Unlock()
	cs := &q.closures
	passed := min(time.Since(cs.lastTick), 8*tick)
	if cs.refusedBytes = 0; !q.resting || q.midRecord || q.untaken >= maxCallers && time.Now().Before(cs.holdAllUntil) {
		passed = 0
	}
	stalled := false // Only input can change anything more.
	switch cs.silence += passed; {
	case q.bulk && q.shared && cs.silence < closedFor/sharedDoubt:
		passed /= sharedDoubt
	case q.bulk && (q.guard.library == goRedis || cs.silence < closedFor):
		passed /= linkDoubt
	case q.bulk:
		passed, stalled = 0, true
	}
	maps.DeleteFunc(cs.bySlot, func(_ int, c *closure) bool {
		c.paused += passed
		now := time.Now()
		if c.isDue() && !c.opensAt(now) { // A caller in a loop pauses only if it lacks its reply.
			cs.holdAllUntil = now.Add(tick)
		}
		return c.opensAt(now) || c.untold == 0 && c.signed && cs.silence >= closedFor
	})
	q.work.Signal() // A reply may have been withheld.
	if cs.lastTick = time.Now(); len(cs.bySlot) == 0 || q.ended || stalled {
		cs.ticker = nil
		return
	}
	cs.ticker.Reset(tick)
}

// closedSlots returns what the next door must know of the closures.
func (q *queue) closedSlots() (slots []int, inDoubt bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for slot, c := range q.closures.bySlot {
		slots, inDoubt = append(slots, slot), inDoubt || bytes.Equal(c.reply, replyRepeated)
	}
	return slots, inDoubt
}

// resumeClosures takes over from the door that had the connection, which had seen it fall silent behind a full packet.
func (q *queue) resumeClosures() {
	q.mu.Lock()
	defer q.mu.Unlock()
	c, reply := q.conn, replyBehind
	if len(c.Closed) == 0 {
		return
	}
	if c.ClosedInDoubt {
		reply = replyRepeated
	}
	q.bulk, q.closures = true, closures{bySlot: map[int]*closure{}, silence: closedFor}
	for _, slot := range c.Closed {
		q.closures.bySlot[slot] = &closure{reply: reply, failures: 1}
	}
	c.Closed, c.ClosedInDoubt = nil, false
}
