package transport

import (
	"errors"
	"time"

	"github.com/afloat-raft/afloat/internal/wire"
)

// TCP retries into a black hole for minutes, with ever longer pauses, so a connection
// can stay useless long after the network has healed. Both ends therefore keep talking,
// and one that hears nothing closes the connection; the next message dials a new one.
// An end whose Deliver is blocked still talks, so back-pressure is not taken for death.
//
// A connection that carries no messages says nothing either, except as the failure detector
// asks (detector.go). The end that sends on it again waits anew for an answer from then on.

var (
	errSilent = errors.New("the peer has gone silent")
	errSlow   = errors.New("the peer is taking too long over one frame")
	errIdle   = errors.New("the connection is no longer used")

	keepalive = wire.AppendKeepalive(nil)
)

// watch looks over all connections at every tick, which spares each a timer of its own.
func (t *Transport) watch() {
	ticker := time.NewTicker(t.limits.tick)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		now := t.ticks.Add(1)
		for _, p := range t.contacts() {
			p.repeatTrial(now)
			for _, c := range p.inspect(now) {
				c.tryWriteKeepalive(p)
				p.lanes[c.lane].endWrite(c)
			}
		}
	}
}

// inspect closes the connections that are of no more use, and returns those that are
// due a keepalive, with the right to write to them.
func (p *peer) inspect(now int64) (quiet []*conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	limits := p.t.limits.stretched(Pace{ElectionTimeout: p.t.opts.ElectionTimeout}, p.pace())
	for id := range p.lanes {
		for _, c := range p.lanes[id].conns {
			if c == nil {
				continue
			}
			// An end keeps talking for longer than the other listens.
			unused := now - c.activeAt.Load()
			listening := unused <= limits.silenceTicks+limits.keepaliveTicks || c.writing || c.inFrame.Load()
			talking := unused <= 2*limits.silenceTicks || c.waitingSince.Load() == notWaiting || c.inFrame.Load()
			if !listening {
				c.listeningSince = now
			}
			switch {
			case now-max(c.waitingSince.Load(), c.listeningSince) > limits.silenceTicks:
				c.close(errSilent)
			case now-max(c.frameSince.Load(), c.listeningSince) > limits.frameTicks:
				c.close(errSlow)
			case unused > limits.idleTicks && (c.lane == bulkLane || !p.isWanted(now)):
				c.close(errIdle)
			case talking && now-c.wroteAt.Load() >= limits.keepaliveTicks && !c.writing:
				c.writing = true
				quiet = append(quiet, c)
			}
		}
	}
	return quiet
}
