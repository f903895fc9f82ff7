package transport

import (
	"errors"
	"time"

	"github.com/afloat-raft/afloat/internal/wire"
)

// The watchdog closes dead connections. TCP retransmits into a black hole for minutes, with ever longer pauses, so a
// connection can stay useless long after the network has healed. Both ends of a connection that is in use therefore
// send keepalives, and an end that hears nothing closes the connection. The next message dials a new one. An end whose
// Deliver is blocked still sends keepalives, so backpressure is not mistaken for a failure.
//
// A connection that carries no messages carries no keepalives either, except those of the failure detector
// (detector.go). When an end sends on it again, the timeout for an answer starts afresh.

var (
	errSilent = errors.New("the peer has gone silent")
	errSlow   = errors.New("the peer is taking too long over one frame")
	errIdle   = errors.New("the connection is no longer used")

	keepalive = wire.AppendKeepalive(nil)
)

// watch inspects all connections at every tick, so that they need no timers of their own.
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

// inspect closes the peer's connections that are silent, too slow or idle. It returns those that are due a keepalive,
// and sets their writing flag for the caller.
func (p *peer) inspect(now int64) (quiet []*conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	limits := p.t.limits.stretched(Pace{ElectionTimeout: p.t.opts.ElectionTimeout}, p.pace())
	for id := range p.lanes {
		for _, c := range p.lanes[id].conns {
			if c == nil {
				continue
			}
			// After the last message, an end sends keepalives for longer than the other end expects them.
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
