package front

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/kv/internal/resend"
)

const (
	// renewEvery is how often a front that has claims begins a round, if no write does.
	renewEvery = 10 * time.Millisecond
	// goneAfter is how long a door may leave a claim without renewing it, before its connections count as lost.
	goneAfter = 2 * closeTime
)

// claimants are the connections whose writes a front has claimed. See [resend.Claim].
type claimants struct {
	mu       sync.Mutex // taken after a queue's
	queues   map[*queue]struct{}
	renewing bool
}

// claim has the connection's heads named in every round that begins from now on, until its replies are out.
func (q *queue) claim() {
	f, g := q.conn.front, &q.guard
	if g.claimed || g.stopped {
		return
	}
	g.claimed = true
	cs := &f.claimants
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.queues[q] = struct{}{}; !cs.renewing {
		cs.renewing = true
		time.AfterFunc(renewEvery, f.renewClaims)
	}
}

// renewClaims goes on until a round has told the hosts that no claim is left.
func (f *Front) renewClaims() {
	f.Backend.ShareNotices(time.Now())
	cs := &f.claimants
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.renewing = len(cs.queues) > 0; cs.renewing {
		time.AfterFunc(renewEvery, f.renewClaims)
	}
}

func (q *queue) dropClaim() {
	q.guard.claimed = false
	cs := &q.conn.front.claimants
	cs.mu.Lock()
	defer cs.mu.Unlock()
	delete(cs.queues, q)
}

// Claim is how a backend must begin each round. It posts the notices of claimants whose sockets have ended, and returns what [resend.Board.Claim] does.
func (f *Front) Claim() (own resend.Claim, rivals []uint64) {
	cs := &f.claimants
	cs.mu.Lock()
	queues := slices.Collect(maps.Keys(cs.queues))
	cs.mu.Unlock()
	var heads []resend.Head
	for _, q := range queues {
		heads = append(heads, q.claimed()...)
	}
	return f.Notices.Claim(heads)
}

// claimed asks the kernel whether the connection has ended, since its reader may be busy, or may not have run yet.
func (q *queue) claimed() []resend.Head {
	q.mu.Lock()
	defer q.mu.Unlock()
	g := &q.guard
	if !g.stopped && !q.ended {
		end := q.conn.socketEnding()
		if (end >= broken || end == halfClosed && g.library.closesWhole()) && (g.judging || q.gathering.holds) {
			q.abandoned = true // Its resend may have run already.
		}
		q.announce(end)
	}
	switch {
	case g.stopped, !g.judging && q.owed == 0 && !g.midCommand() && time.Since(g.LastReply) > tick:
		q.dropClaim()
		return nil
	case q.recent.judged:
		return append(g.heads(), q.conn.anyIORedis())
	case !g.claims():
		return nil
	}
	return g.heads()
}

// awaitRivals claims some heads, and waits until the other doors that claim one have reported on their connections. It returns the notices of those that are silent for so long.
func (f *Front) awaitRivals(silence time.Duration, heads ...resend.Head) []resend.Notice {
	began := time.Now()
	f.Backend.ShareNotices(began)
	rivals := f.Notices.Rivals(heads, began)
	// One host may have missed the end of a claim. The others tell of that only once they are asked about its door.
	for asked := false; ; asked = true {
		if settled, unsaid := rivals.Settle(silence); settled && (asked || len(unsaid) == 0) {
			return unsaid
		}
		time.Sleep(min(renewEvery, time.Microsecond+time.Since(began)/4))
		f.Backend.ShareNotices(time.Now())
	}
}
