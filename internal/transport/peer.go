package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

var (
	errShut     = errors.New("this host is stopping, or has banned the peer")
	errReplaced = errors.New("the peer has made a newer connection")
)

// peer is all that we know of one other host.
type peer struct {
	t    *Transport
	host backend.HostID

	bytesSent, bytesReceived atomic.Uint64
	sent, received, dropped  atomic.Uint64
	// reported is how long the peer has recently heard nothing from this host, from its last MsgSilence.
	// electionTimeout is the peer's, from its last handshake.
	reported, electionTimeout atomic.Int64
	// These belong to the goroutine that runs the failure detectors. sinceBeat is the time since this peer's detector
	// last ran, and wantedAtBeat says whether the peer then shared a group with this host.
	detector     Detector
	sinceBeat    time.Duration
	wantedAtBeat bool

	asks singleflight.Group // see shareAsk

	// mu guards the remaining fields, including the lanes. It is never held during I/O or a callback. A goroutine for
	// this peer is started only while mu is held and closed is false, or by another of the transport's goroutines. That
	// is why Close can wait for them all.
	mu            sync.Mutex
	lanes         [laneCount]lane
	address       string // from SetPeer
	advertised    string // from the peer's own handshake, or from SuggestPeer
	failedAddress string // the one at which a dial last failed
	release       string
	dialect       uint16
	protocol      uint16 // the highest level that the peer's latest handshake supports
	readers       int    // connections that may still deliver
	activeAt      int64  // the tick by which any of them had last carried a message
	wantedAt      int64  // the tick after the last KeepConnected, or 0
	unaccepted    bool   // its store was not accepted, at the last handshake
	restarted     bool   // a new process has connected since the last beat
	contacted     bool   // it is among the transport's contacts
	closed        bool
	trial         trial
	triedAt       time.Time   // when a trial of every lane last passed
	answer        runs.Answer // of its last handshake
	lines         []*conn     // those that the peer has opened, oldest first
	processes     Processes
	// prompt is nil unless the last handshake with the peer has timed out. It is closed when that no longer holds.
	prompt chan struct{}
	// dials, unless nil, is the context of the dials that have begun since the peer's address last changed. endDials
	// cancels them.
	dials    context.Context
	endDials context.CancelFunc
}

func newPeer(t *Transport, host backend.HostID) *peer {
	p := &peer{t: t, host: host}
	for id := range p.lanes {
		p.lanes[id].peer, p.lanes[id].id = p, laneID(id)
	}
	return p
}

// send queues msgs, and then writes out each of the peer's queues that nobody else is writing.
func (p *peer) send(msgs []raft.Message) {
	var (
		touched [laneCount]bool
		direct  [laneCount]flush
		dropped uint64
	)
	p.mu.Lock()
	data := &p.lanes[dataLane]
	together := data.idle() && p.t.ticks.Load() >= data.crowdedUntil && smallWithData(msgs)
	for i := range msgs {
		if msgs[i].Type == raft.MsgPreVote {
			p.connect() // if this host is elected, it will need both lanes at once
		}
		id := laneOf(&msgs[i], together)
		if bulk := &p.lanes[bulkLane]; id == bulkLane && bulk.current == nil && bulk.failures > 0 && msgs[i].IsLinkTrial() {
			id = dataLane // perhaps only the peer can dial, which is enough for writes
		}
		if p.lanes[id].enqueue(&msgs[i]) {
			touched[id] = true
		} else {
			dropped++
			p.lanes[id].lost = true
		}
	}
	for id := range p.lanes {
		if touched[id] {
			direct[id] = p.lanes[id].claim()
		}
	}
	p.mu.Unlock()

	if dropped > 0 {
		p.dropped.Add(dropped)
	}
	for id, f := range direct {
		if f.conn != nil {
			p.lanes[id].writeDirectly(f)
		}
	}
}

// connect starts to dial whichever of the control and data connections is not open. The caller holds p.mu.
func (p *peer) connect() {
	for _, id := range [...]laneID{controlLane, dataLane} {
		if l := &p.lanes[id]; l.current == nil && !p.closed {
			l.startDialling()
		}
	}
}

// contact adds the peer to those that the watchdog and the failure detector watch. The caller holds p.mu.
func (p *peer) contact() {
	if !p.contacted {
		p.t.contactedMu.Lock()
		defer p.t.contactedMu.Unlock()
		p.contacted, p.t.contacted = true, append(p.t.contacted, p)
	}
}

// isWanted reports whether KeepConnected has named the peer recently. The caller holds p.mu.
func (p *peer) isWanted(now int64) bool {
	return p.wantedAt != 0 && now-p.wantedAt < p.t.limits.idleTicks
}

// pace returns the link's pace, which follows the longer of the peer's election timeout and ours. Both ends then agree
// on how often keepalives are due.
func (p *peer) pace() Pace {
	return Pace{ElectionTimeout: max(p.t.opts.ElectionTimeout, time.Duration(p.electionTimeout.Load()))}
}

func (p *peer) setAddress(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.address != addr {
		p.address = addr
		p.noteNewAddress()
	}
}

// forgetFailures resets the backoff of all of the peer's connections, so that they can be dialled at once. It is called
// when the peer has connected, or has a new address.
func (p *peer) forgetFailures() {
	p.waiveTurns()
	for id := range p.lanes {
		p.lanes[id].failures, p.lanes[id].retryAt = 0, time.Time{}
	}
}

// attach starts to use a connection that has finished its handshake, and starts its reader.
func (p *peer) attach(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.attachLocked(c)
}

func (p *peer) attachLocked(c *conn) {
	if p.closed {
		c.close(errShut)
		return
	}
	if p.processes.Meet(c.hello.Boot) { // a machine that has lost power has closed none of its connections
		p.restarted = true
		p.closeAll(errReplaced)
	}
	p.advertised, p.release, p.dialect = c.hello.Advertise, c.hello.Release, c.dialect
	p.unaccepted, p.answer = c.hello.Unaccepted, answerOf(c.hello)
	p.electionTimeout.Store(int64(c.hello.ElectionTimeout))
	p.protocol = c.hello.Protocol
	p.forgetFailures()
	p.contact()
	p.readers++
	p.lanes[c.lane].adopt(c)
	p.t.running.Go(func() {
		if read := func() { c.close(c.read(p)) }; p.t.opts.Offer == nil || c.lane == bulkLane {
			read()
		} else {
			p.t.poller.Serve(c.socket.Conn, read)
		}
		p.detach(c)
	})
}

// detach runs when a connection's reader has delivered its last message.
func (p *peer) detach(c *conn) {
	p.mu.Lock()
	p.lanes[c.lane].disown(c)
	p.readers--
	p.activeAt = max(p.activeAt, c.activeAt.Load())
	// A process that dies closes all its connections. Only the last reader reports the peer as down, so that no message
	// can follow the report and make the peer seem alive again. If the connections had long been unused, the peer has
	// merely closed them as idle.
	gone := p.readers == 0 && !p.closed && hungUp(c.cause) && p.t.ticks.Load()-p.activeAt < p.t.limits.idleTicks/2
	p.mu.Unlock()

	if gone {
		p.t.opts.Down(p.host)
	} else if !hungUp(c.cause) && !routine(c.cause) {
		p.t.log.warn("closed a connection to a peer", "peer", p.host, "lane", c.lane, "reason", c.cause)
	}
}

// shut closes the peer's connections for good: no more are dialled or accepted.
func (p *peer) shut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for id := range p.lanes {
		p.lanes[id].discardQueue()
	}
	p.closeAll(errShut)
	for _, c := range p.lines {
		c.close(errShut)
	}
}

// closeAll closes the peer's control, data and bulk connections. The caller holds p.mu.
func (p *peer) closeAll(cause error) {
	for id := range p.lanes {
		l := &p.lanes[id]
		for _, c := range l.conns {
			if c != nil {
				c.close(cause)
			}
		}
		l.conns, l.current = [2]*conn{}, nil
	}
}

func (p *peer) isClosed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.closed
}

func (p *peer) status() PeerStatus {
	p.mu.Lock()
	defer p.mu.Unlock()
	return PeerStatus{
		Host: p.host, Connected: p.readers > 0, Release: p.release, Dialect: p.dialect,
		Unreachable: p.readers == 0 && p.lanes[controlLane].failures > 0 || p.trial.failed,
		BytesSent:   p.bytesSent.Load(), BytesReceived: p.bytesReceived.Load(),
		MessagesSent: p.sent.Load(), MessagesReceived: p.received.Load(), MessagesDropped: p.dropped.Load(),
	}
}
