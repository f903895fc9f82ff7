package kv

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resend"
)

// Doors tell each other which pipelines may come again, through the memory of the keepers: the three hosts with
// the lowest ids that answer. A door waits for two of them, so the door that posts a notice and the door that looks for it have one in common.
// No group takes part, so this needs no quorum, no disk and no level.

const (
	keepers = 3
	// maxAsked bounds the hosts that one round tries, in place of those that are down or too old.
	maxAsked = 16
	// askAgainAfter is how long a host is left alone that does not know the command, or is down.
	askAgainAfter = 2 * time.Second
	// maxDistance bounds how much longer a host is waited for because its last answer was slow.
	maxDistance = 500 * time.Millisecond
)

// keeper is what a door knows of one host's board.
type keeper struct {
	heard     resend.Position // on the host's board
	told      resend.Position // on the door's
	silent    bool            // it has not answered in time, nor since
	refusedAt time.Time
	lostAt    time.Time     // when a connection last failed with an exchange on it
	took      time.Duration // its last answer
}

// round is one exchange with the keepers.
type round struct {
	began          time.Time
	claim          resend.Claim
	rivals         []uint64
	told           resend.Position // how far the door's board has been sent
	owing, answers int
	partial        bool    // some news did not fit, so it counts only together with the next
	asked, next    []*link // the hosts that have been asked, and those that have not
	over           chan struct{}
}

// noticeExchange runs one round at a time, which all callers share.
type noticeExchange struct {
	mu       sync.Mutex
	byLink   map[*link]*keeper
	current  *round
	lastDone time.Time // when the last round that is over began
}

func (d doorBackend) ShareNotices(since time.Time) {
	x := &d.notices
	if !d.isConnected() { // The write would wait for this too.
		ctx, cancel := context.WithTimeout(d.client.life, d.client.options.Patience)
		defer cancel()
		if d.Ready(ctx) != nil {
			return
		}
	}
	for {
		x.mu.Lock()
		if x.lastDone.After(since) {
			x.mu.Unlock()
			return
		}
		r, own := x.current, x.current == nil
		if own {
			r = d.beginRound()
		}
		x.mu.Unlock()
		if <-r.over; own && !r.partial {
			return
		}
	}
}

// SendNotices leaves it to the next round to hear the hosts, and to repeat what they have missed.
func (d doorBackend) SendNotices() {
	x := &d.notices
	x.mu.Lock()
	defer x.mu.Unlock()
	r := x.current
	if r == nil {
		return
	}
	own := d.front.Notices.Since(r.told)
	if r.told = own.Position; len(own.Notices) == 0 {
		return
	}
	for _, host := range r.asked {
		_ = host.Send(noticesOp(resend.News{Notices: own.Notices, Deaf: true}), afloat.RequestID{}, waiterFunc(func(answer) {}))
	}
}

func noticesOp(news resend.News) *Op {
	text, _ := json.Marshal(news) // Its fields cannot fail.
	return &Op{words: []string{"CLUSTER", "NOTICES", string(text)}}
}

// beginRound is called with the mutex locked.
func (d *Door) beginRound() *round {
	x, t := &d.notices, d.client.Topology()
	r := &round{began: time.Now(), over: make(chan struct{})}
	x.current = r
	r.claim, r.rivals = d.front.Claim()
	r.told = d.front.Notices.Position()
	for _, id := range slices.Sorted(maps.Keys(t.Hosts)) {
		host := d.client.linkTo(t.Hosts[id])
		if x.byLink[host] == nil {
			x.byLink[host] = new(keeper)
		}
		// A host that has restarted is suspect until it is next asked, and has what the other doors have posted since.
		if k := x.byLink[host]; !k.silent && time.Since(k.refusedAt) > askAgainAfter && (host.Usable() || time.Since(k.lostAt) > askAgainAfter) {
			r.next = append(r.next, host)
		}
		if len(r.next) == maxAsked {
			break
		}
	}
	for range keepers {
		d.askNext(r)
	}
	if r.owing == 0 {
		x.finish(r)
	}
	return r
}

// askNext has one more host take part in a round, if one is left.
func (d *Door) askNext(r *round) {
	for owing := r.owing; r.owing == owing && len(r.next) > 0; r.next = r.next[1:] {
		d.exchangeWith(r.next[0], d.notices.byLink[r.next[0]], r)
	}
}

// exchangeWith sends a host the door's news. A host that is slow ends its part in the round, and is still heard.
func (d *Door) exchangeWith(host *link, k *keeper, r *round) {
	x, board := &d.notices, d.front.Notices
	own := board.Since(k.told)
	op := noticesOp(resend.News{Position: k.heard, Notices: own.Notices, Claims: []resend.Claim{r.claim}, Rivals: r.rivals})
	toldTo, counted := k.heard.Board, false
	count := func() {
		if !counted {
			counted, r.owing = true, r.owing-1
		}
		if r.owing == 0 || r.answers > keepers/2 {
			x.finish(r)
		}
	}
	sent := time.Now()
	slow := time.AfterFunc(d.client.options.Patience+min(k.took, maxDistance), func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		if !counted {
			k.silent = true
			count()
		}
	})
	err := host.Send(op, afloat.RequestID{}, waiterFunc(func(a answer) {
		slow.Stop()
		var news resend.News
		answered := a.err() == nil && json.Unmarshal(a.Reply.Value, &news) == nil
		x.mu.Lock()
		defer x.mu.Unlock()
		if k.silent && answered && len(board.Since(own.Position).Notices) > 0 { // It has missed a round.
			d.client.spawn(func() { doorBackend{d}.ShareNotices(time.Now()) })
		}
		switch k.silent = false; {
		case answered:
			if board.Hear(news); x.current == r && (news.More || own.More) {
				r.partial = true
			}
			r.answers, k.took = r.answers+1, time.Since(sent)
			if k.heard, k.told = news.Position, own.Position; toldTo != 0 && toldTo != news.Board { // The host has restarted.
				k.told = resend.Position{}
			}
		case a.Lost == nil:
			k.refusedAt = time.Now()
		default:
			k.lostAt = time.Now()
		}
		if !answered && !counted {
			d.askNext(r)
		}
		count()
	}))
	if counted = err != nil; !counted {
		r.owing, r.asked = r.owing+1, append(r.asked, host)
	}
}

func (x *noticeExchange) finish(r *round) {
	if x.current == r {
		if x.current = nil; !r.partial {
			x.lastDone = r.began
		}
		close(r.over)
	}
}
