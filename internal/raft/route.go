package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// route is what an event loop's leaders know of one host, which may be their own: how quickly it answers, and which of
// them are holding entries back from it for batching. See prompt.go.
type route struct {
	host   backend.HostID
	timers [demands]stopwatch
	// sentAt is when the host was last sent entries.
	sentAt time.Duration
	// debtors are the leaders that are holding entries back from this host, about owedBytes in all. They must send
	// those entries by dueAt.
	debtors   []*Node
	owedBytes int
	dueAt     time.Duration
}

// stopwatch times a host's answers, one at a time.
type stopwatch struct {
	// goal is what the host was asked for at startedAt. reliedOn means that some other follower was not asked, so the
	// leader depends on this answer.
	goal      goal
	startedAt time.Duration
	reliedOn  bool
	// usual is the moving average of the response time, or 0 before the first answer.
	usual time.Duration
}

func (w *stopwatch) running(h *Host) bool { return w.goal.stands() && !h.Elapsed(Timeout, w.startedAt) }

// expected returns how long the next answer will probably take. It grows while the host is stalled.
func (w *stopwatch) expected(h *Host) time.Duration {
	if waited := h.Now - w.startedAt; waited > w.usual && w.running(h) {
		return waited
	}
	return w.usual
}

// stop ends a measurement, and adds it to the moving average. One long stall moves the average only a little.
func (w *stopwatch) stop(took time.Duration) {
	if w.goal = (goal{}); w.usual == 0 {
		w.usual = took
	} else {
		w.usual += (min(took, 4*w.usual) - w.usual) / 8
	}
}

func (n *Node) route(p *peer) *route {
	if p.route != nil {
		return p.route
	}
	routes := n.host.late.routes
	if routes[p.host] == nil {
		routes[p.host] = &route{host: p.host}
	}
	p.route = routes[p.host]
	return p.route
}

// startTiming starts the stopwatch for a request that was just sent to a peer, unless one is already running for the
// peer's host.
func (n *Node) startTiming(p *peer, g goal, reliedOn bool) {
	if w := &n.route(p).timers[g.demand]; !w.running(n.host) {
		w.goal, w.startedAt, w.reliedOn = g, n.host.Now, reliedOn
	}
}

// timeAnswers stops the stopwatches whose requests this leader's peers have answered. It must be called before those
// answers are counted in a quorum. If an answer was slow, and a quorum was reached without it, then asking every
// follower at once would have been quicker. The event loop then does so for [Limits.CalmBatches] batches, so that such
// cases stay too rare to move the 99th percentile.
func (n *Node) timeAnswers() {
	for i := range n.peers {
		p := &n.peers[i]
		for d := range demands {
			w := &n.route(p).timers[d]
			if w.goal.node != n || !w.goal.stands() || p.reached(d) < w.goal.mark {
				continue
			}
			took := n.host.Now - w.startedAt
			if w.reliedOn && took > 4*w.usual && w.goal.met() {
				n.host.late.calm[d] = 0
			}
			w.stop(took)
		}
	}
}

// owe records that leader n is holding a further number of bytes back from its peer on this route.
func (r *route) owe(n *Node, p *peer, bytes int) {
	if r.owedBytes += bytes; p.owed {
		return
	}
	if h := n.host; len(r.debtors) == 0 {
		h.late.owing, r.dueAt = append(h.late.owing, r), h.In(LateTime)
	}
	p.owed, r.debtors = true, append(r.debtors, n)
}

// pay sends this host all the entries that the leaders have held back from it for batching.
func (r *route) pay() {
	for _, n := range r.debtors {
		if p := n.peer(r.host); p != nil && n.sendsEntries() {
			p.owed, p.late = false, false
			n.replicate(p)
		}
	}
	clear(r.debtors)
	r.debtors, r.owedBytes = r.debtors[:0], 0
}
