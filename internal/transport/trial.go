package transport

import (
	"context"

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
	sentAt   int64 // a tick
	failed   bool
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
		control, bulk := p.lanes[controlLane].current, p.lanes[bulkLane].current
		fit := control != nil && !p.trial.failed && (p.trial.returned != nil || bulk == nil || t.ticks.Load()-bulk.activeAt.Load() > t.limits.silenceTicks)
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
	if p.trial.awaited &^= 1 << id; p.trial.awaited == 0 && p.trial.returned != nil {
		close(p.trial.returned)
		p.trial = trial{}
	}
	next := p.trial.due() &^ sent
	p.mu.Unlock()
	p.sendProbes(next)
}
