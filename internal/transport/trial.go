package transport

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// The link between two followers carries no entries, so nothing shows whether it would work if one of them were
// elected. A trial tests that. It sends a probe, a padded message, on each of the link's three connections (lanes), and
// the peer returns it on the same connection. Either end may have dialled each connection, so each must be tested by
// itself.
//
// After a trial has failed, the peer counts as unreachable, and the watchdog repeats each probe until it comes back.

// trial is the state of the test of the link to one peer. The peer's lock guards it.
type trial struct {
	// returned is nil unless a trial is under way. It is closed when every probe has come back.
	returned chan struct{}
	awaited  laneSet
	passed   laneSet
	sentAt   int64 // a tick
	failed   bool
	// A test that CheckLinks has begun fails at the watchdog tick failsAt, provided that control is still the current
	// control connection. excused means that its probes may be queued behind a snapshot, so that only TryLinks can fail
	// it.
	failsAt int64
	control *conn
	excused bool
}

type laneSet uint8

const everyLane laneSet = 1<<laneCount - 1

func (s laneSet) has(id laneID) bool { return s&(1<<id) != 0 }

// due returns the connections to probe now. A lost probe stalls its connection until that is closed, so the control and
// data connections are probed only once the bulk connection has passed.
func (t *trial) due() laneSet {
	if t.awaited.has(bulkLane) {
		return 1 << bulkLane
	}
	return t.awaited
}

// triedLane returns the connection that a link probe tests: control, data or bulk.
func triedLane(m *raft.Message) laneID { return bulkLane - laneID(raft.LinkTrial-m.PathProbe().Timing) }

// TryLinks tests the links to the given hosts, and waits for the results. It skips hosts that KeepConnected has not
// named. A trial fails if ctx ends first.
func (t *Transport) TryLinks(ctx context.Context, hosts []backend.HostID) {
	begun := map[*peer]chan struct{}{}
	for _, host := range hosts {
		if p := t.peer(host); p != nil && !p.status().Unreachable {
			if returned := p.beginTrial(everyLane); returned != nil {
				begun[p] = returned
			}
		}
	}
	for p, returned := range begun {
		p.awaitTrial(ctx, returned, func() bool { return true })
	}
}

// CheckLinks returns those of the hosts whose three connections have not all returned a probe within the given time. It
// first probes those hosts, and waits until ctx ends. A test that takes longer goes on in the background, and fails
// once even a repeated probe should have come back.
func (t *Transport) CheckLinks(ctx context.Context, within time.Duration, hosts []backend.HostID) (unknown []backend.HostID) {
	since := time.Now().Add(-within)
	passed := func(host backend.HostID) bool {
		p := t.peer(host)
		return p != nil && p.passedSince(since)
	}
	var begun []chan struct{}
	for _, host := range hosts {
		if p := t.peer(host); p != nil && !passed(host) {
			if returned := p.beginCheck(); returned != nil {
				begun = append(begun, returned)
			}
		}
	}
	for _, returned := range begun {
		select {
		case <-returned:
		case <-t.ctx.Done():
		case <-ctx.Done():
		}
	}
	return slices.DeleteFunc(slices.Clone(hosts), passed)
}

func (p *peer) passedSince(since time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.trial.failed && p.triedAt.After(since)
}

// beginCheck begins to probe all of the peer's connections, with a deadline of its own. It returns the channel to wait
// on, or nil if there is nothing to wait for.
func (p *peer) beginCheck() chan struct{} {
	p.mu.Lock()
	excused, under := !p.isFitForVerdict(), p.trial
	p.mu.Unlock()
	if under.failsAt != 0 {
		return under.returned
	}
	returned := p.beginTrial(everyLane)
	p.mu.Lock()
	defer p.mu.Unlock()
	if returned != nil && p.trial.returned == returned {
		p.trial.failsAt = p.t.ticks.Load() + 2*(p.t.limits.silenceTicks+p.t.limits.keepaliveTicks)
		p.trial.control, p.trial.excused = p.lanes[controlLane].current, excused
	}
	return returned
}

// isFitForVerdict reports whether a probe that did not come back would show a fault of the link, and not just a closed
// control connection or a bulk connection that is busy with a snapshot. The caller holds p.mu.
func (p *peer) isFitForVerdict() bool {
	bulk := p.lanes[bulkLane].current
	quiet := bulk == nil || p.t.ticks.Load()-bulk.activeAt.Load() > p.t.limits.silenceTicks
	return p.lanes[controlLane].current != nil && !p.trial.failed && !p.trial.excused && (p.trial.returned != nil || quiet)
}

// TryNextLink tests the link to one host: the first with an id above after that KeepConnected has named. It returns
// that host, or 0 if there is none.
//
// It is for routine tests that nobody waits for, so it probes only the bulk connection, where a lost probe holds up no
// entry. It gives no verdict if that connection may be full of a snapshot. Nor does it if the peer's control connection
// changes meanwhile, since that fault shows by itself.
func (t *Transport) TryNextLink(ctx context.Context, after backend.HostID) backend.HostID {
	for _, host := range t.Known() {
		p := t.peer(host)
		if host <= after || p == nil {
			continue
		}
		p.mu.Lock()
		control, fit := p.lanes[controlLane].current, p.isFitForVerdict()
		p.mu.Unlock()
		if !fit {
			continue
		}
		if returned := p.beginTrial(1 << bulkLane); returned != nil {
			p.awaitTrial(ctx, returned, func() bool { return p.lanes[controlLane].current == control })
			return host
		}
	}
	return 0
}

// awaitTrial waits for a link test's probes to come back. If ctx ends first, it marks the test as failed, provided that
// counts returns true. counts is called with p.mu held.
func (p *peer) awaitTrial(ctx context.Context, returned chan struct{}, counts func() bool) {
	select {
	case <-returned:
	case <-p.t.ctx.Done():
	case <-ctx.Done():
		p.mu.Lock()
		defer p.mu.Unlock()
		p.trial.failed = p.trial.failed || p.trial.returned == returned && counts()
	}
}

// beginTrial begins to probe some of the peer's connections, or adds them to the test that is under way. It returns the
// channel to wait on, or nil.
func (p *peer) beginTrial(lanes laneSet) (returned chan struct{}) {
	p.mu.Lock()
	now := p.t.ticks.Load()
	if lanes &^= p.trial.awaited; !p.isWanted(now) || p.closed {
		lanes = 0
	}
	if lanes != 0 && p.trial.returned == nil {
		p.trial = trial{returned: make(chan struct{}), sentAt: now}
	}
	p.trial.awaited |= lanes
	returned, lanes = p.trial.returned, lanes&p.trial.due()
	p.mu.Unlock()
	p.sendProbes(lanes)
	return returned
}

// repeatTrial runs at each watchdog tick. It fails a link test whose deadline has come, and resends the outstanding
// probes once the watchdog has had time to close a connection that lost one.
func (p *peer) repeatTrial(now int64) {
	var due laneSet
	p.mu.Lock()
	if now == p.trial.failsAt && !p.trial.excused && p.lanes[controlLane].current == p.trial.control {
		p.trial.failed = true
	}
	if p.trial.returned != nil && p.isWanted(now) && now-p.trial.sentAt > p.t.limits.silenceTicks+p.t.limits.keepaliveTicks {
		p.trial.sentAt, due = now, p.trial.due()
	}
	p.mu.Unlock()
	p.sendProbes(due)
}

func (p *peer) sendProbes(lanes laneSet) {
	for id := range laneCount {
		if lanes.has(id) {
			var m [1]raft.Message
			raft.PathProbe{Timing: raft.LinkTrial - uint64(bulkLane-id), Outbound: true}.Pack(&m[0])
			p.send(m[:])
		}
	}
}

// passTrial records that one connection's probe has come back, and sends the probes that were waiting for it.
func (p *peer) passTrial(id laneID) {
	p.mu.Lock()
	sent := p.trial.due()
	p.trial.passed |= p.trial.awaited & (1 << id)
	if p.trial.awaited &^= 1 << id; p.trial.awaited == 0 && p.trial.returned != nil {
		if p.trial.passed == everyLane {
			p.triedAt = time.Now()
		}
		close(p.trial.returned)
		p.trial = trial{}
	}
	next := p.trial.due() &^ sent
	p.mu.Unlock()
	p.sendProbes(next)
}
