package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// reportGap limits the rate at which a controller requests reports from hosts. The next batch of requests waits this
// long for each report in the previous batch.
const reportGap = time.Millisecond

// rounds batches the requests of concurrent polls of the fleet (surveys), so that they share reports. In a fleet of 600
// hosts, each of a wave's 120 jobs polls some 110 hosts. Without sharing, that is 13,000 reports for each poll, and
// healthy hosts then look down. With rounds it is 600, and at most 1,000 a second.
//
// Nothing is cached. A survey joins only a round that has not begun, so each report is made after it was requested. A
// slow host delays only the surveys that asked for it.
type rounds struct {
	mu        sync.Mutex
	next      map[afloat.HostID]*inquiry // nil unless a round is due
	notBefore time.Time
}

// inquiry is one request for a report. Those who share the report must not change it.
type inquiry struct {
	fetch  func() (*Report, error)
	done   chan struct{}
	asked  time.Time
	took   time.Duration
	report *Report
	err    error
}

// join adds hosts to the next batch of requests for reports, and returns the pending request for each. fetch must have
// its own timeout.
func (r *rounds) join(hosts []Host, fetch func(Host) (*Report, error)) []*inquiry {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = map[afloat.HostID]*inquiry{}
		time.AfterFunc(time.Until(r.notBefore), r.begin)
	}
	inquiries := make([]*inquiry, len(hosts))
	for i, h := range hosts {
		if r.next[h.ID] == nil {
			r.next[h.ID] = &inquiry{fetch: func() (*Report, error) { return fetch(h) }, done: make(chan struct{})}
		}
		inquiries[i] = r.next[h.ID]
	}
	return inquiries
}

func (r *rounds) begin() {
	r.mu.Lock()
	round := r.next
	r.next, r.notBefore = nil, time.Now().Add(time.Duration(len(round))*reportGap)
	r.mu.Unlock()
	ids := sortedKeys(round)
	fanOut(len(ids), func(i int) {
		q := round[ids[i]]
		q.asked = time.Now()
		q.report, q.err = q.fetch()
		q.took = time.Since(q.asked)
		close(q.done)
	})
}

// await returns the request's outcome. It prefers an answer that has come to the end of ctx.
func (q *inquiry) await(ctx context.Context) (*Report, error) {
	select {
	case <-q.done:
	case <-ctx.Done():
	}
	select {
	case <-q.done:
		return q.report, q.err
	default:
		return nil, ctx.Err()
	}
}
