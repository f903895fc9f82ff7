package transport

import (
	"context"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// The link between two followers carries no entries, so nothing shows that it would. A trial does: it sends a path probe, which the
// peer's shard returns. Both take the bulk lane, where one that is lost holds up no entry. After a trial has failed,
// the peer counts as unreachable, and the watchdog repeats the probe until one comes back.

// trial is guarded by the peer's lock.
type trial struct {
	// returned, unless nil, is closed when a probe comes back.
	returned chan struct{}
	sentAt   int64 // a tick
	failed   bool
}

// TryLinks tries the links to those of some hosts that KeepConnected has named. A trial fails if ctx ends first.
func (t *Transport) TryLinks(ctx context.Context, hosts []backend.HostID) {
	begun := map[*peer]chan struct{}{}
	for _, host := range hosts {
		if p := t.peer(host); p != nil && !p.status().Unreachable {
			if returned := p.beginTrial(); returned != nil {
				begun[p] = returned
			}
		}
	}
	for p, returned := range begun {
		select {
		case <-returned:
		case <-t.ctx.Done():
		case <-ctx.Done():
			p.mu.Lock()
			p.trial.failed = p.trial.failed || p.trial.returned == returned
			p.mu.Unlock()
		}
	}
}

func (p *peer) beginTrial() (returned chan struct{}) {
	p.mu.Lock()
	now := p.t.ticks.Load()
	begins := p.trial.returned == nil && p.isWanted(now) && !p.closed
	if begins {
		p.trial = trial{returned: make(chan struct{}), sentAt: now}
	}
	returned = p.trial.returned
	p.mu.Unlock()
	if begins {
		p.sendProbe()
	}
	return returned
}

// repeatTrial sends another probe, once a connection that has lost the last would have been closed.
func (p *peer) repeatTrial(now int64) {
	p.mu.Lock()
	due := p.trial.returned != nil && p.isWanted(now) && now-p.trial.sentAt > p.t.limits.silenceTicks+p.t.limits.keepaliveTicks
	if due {
		p.trial.sentAt = now
	}
	p.mu.Unlock()
	if due {
		p.sendProbe()
	}
}

func (p *peer) sendProbe() {
	var m [1]raft.Message
	raft.PathProbe{Timing: raft.LinkTrial, Outbound: true}.Pack(&m[0])
	p.send(m[:])
}

func (p *peer) passTrial() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.trial.returned != nil {
		close(p.trial.returned)
	}
	p.trial = trial{}
}
