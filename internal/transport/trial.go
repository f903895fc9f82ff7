package transport

import (
	"context"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// The link between two followers carries no entries, so nothing shows that it would. A trial does: it sends a path probe on each lane, which the
// peer's shard returns on the same. The lanes are separate connections, which either end may have dialled, so one says nothing of another.
// After a trial has failed, the peer counts as unreachable, and the watchdog repeats each probe until it comes back.

// trial is guarded by the peer's lock.
type trial struct {
	// returned, unless nil, is closed when no probe is awaited any more.
	returned chan struct{}
	awaited  laneSet
	passed   laneSet
	sentAt   int64 // a tick
	failed   bool
	// A trial that CheckLinks has begun fails at the tick failsAt, if the control lane still has the connection control.
	// One that is excused may be queueing behind a snapshot, so only TryLinks can fail it.
	failsAt int64
	control *conn
	excused bool
}

type laneSet uint8

const everyLane laneSet = 1<<laneCount - 1

func (s laneSet) has(id laneID) bool { return s&(1<<id) != 0 }

// due returns the lanes to probe. A probe that is lost costs its lane the connection, so those that carry Raft wait until the bulk lane has passed.
func (t *trial) due() laneSet {
	if t.awaited.has(bulkLane) {
		return 1 << bulkLane
	}
	return t.awaited
}

// triedLane returns the lane of a trial's probe.
func triedLane(m *raft.Message) laneID { return bulkLane - laneID(raft.LinkTrial-m.PathProbe().Timing) }

// TryLinks tries the links to those of some hosts that KeepConnected has named. A trial fails if ctx ends first.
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

// CheckLinks returns those of some hosts whose links have not passed a trial of every lane within the given time. It first tries those, until ctx ends.
// A trial that takes longer goes on, and fails once a probe that was repeated would be back.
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

// beginCheck begins a trial of every lane, which fails by itself. It returns nil if there is nothing to wait for.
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

// isFitForVerdict reports whether a probe that does not come back would show a fault of the link. It needs the lock.
func (p *peer) isFitForVerdict() bool {
	bulk := p.lanes[bulkLane].current
	quiet := bulk == nil || p.t.ticks.Load()-bulk.activeAt.Load() > p.t.limits.silenceTicks
	return p.lanes[controlLane].current != nil && !p.trial.failed && !p.trial.excused && (p.trial.returned != nil || quiet)
}

// TryNextLink tries the link to the next such host after one, and returns that host, or 0 after the last. It is for trials that nobody waits for,
// so it uses only the bulk lane, where a probe that is lost holds up no entry. It gives no verdict on a lane that may be full of a snapshot,
// or on a peer whose other connections have come or gone, which shows what is wrong by itself.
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

// awaitTrial fails a trial that outlasts ctx, if counts says so under the lock.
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

// beginTrial adds some lanes to the trial, which may be under way.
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

// repeatTrial sends the probes again, once a connection that has lost one would have been closed.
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

// passTrial takes a probe that has come back.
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
