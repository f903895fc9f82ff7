package sim

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A connection is two sockets, and behaves as TCP does. What is written arrives in order, or waits: behind
// a cut, or behind a large packet that the path loses. Each end learns of a close by itself, from a FIN
// that waits like any other segment, or from the reset that answers its next write. Only a storm does worse.

// socket is one process's end of a connection.
type socket struct {
	*lane
	side side
	// far is nil until the connection is accepted.
	far    *socket
	closed bool
	// backlog is what has been written, and cannot leave yet. arrivalAt is when all that has left will have arrived.
	backlog   []segment
	arrivalAt time.Duration
	// These are ticks of the watchdog: when this end last wrote, when a message last passed, and since when this end
	// has expected to hear something and has not.
	wroteAt, activeAt, silentSince int
	// shown are the notes that this end sent in its handshake. nextPointAt is the tick from which it may report its
	// store's progress again.
	shown       []runs.Point
	nextPointAt int
}

// side says which end dialled.
type side int

const (
	dialled side = iota
	accepted
)

// segment is one write. An empty one is a keepalive.
type segment struct {
	messages []raft.Message
	// report stands for a MsgSilence, and silence for its Index.
	report  bool
	silence time.Duration
	hello   *wire.Hello
	point   *runs.Point
	fin     bool
	// partial stands for some bytes of a chunk that is still on its way.
	partial bool
}

// closeReason is what an end can tell of why its connection is gone.
type closeReason bool

const (
	unexplained closeReason = false
	// hungUp means that the far machine has closed, reset or refused it.
	hungUp closeReason = true
)

func (s *socket) write(seg segment) {
	w := s.owner.world
	s.signs.Spoke = true
	if seg.hello == nil && !seg.fin {
		seg.point = s.duePoint()
	}
	if s.wroteAt = s.owner.ticks; len(seg.messages) > 0 || seg.report {
		s.activeAt = s.owner.ticks
	}
	if len(seg.messages) > 0 {
		w.link(s.owner.host, s.far.owner.host).messages += len(seg.messages)
	}
	if len(s.backlog) == 0 && s.mayLeave(&seg) {
		s.launch(seg)
		return
	}
	if len(s.backlog) == 0 {
		w.backlogged = append(w.backlogged, s)
	}
	s.backlog = append(s.backlog, seg)
}

func (s *socket) mayLeave(seg *segment) bool {
	from, to := s.owner.host, s.far.owner.host
	for i := range seg.messages {
		if from.losesSent(&seg.messages[i]) || to.losesReceived(&seg.messages[i]) {
			return false
		}
	}
	return !from.world.isCut(from, to)
}

// retransmit sends what has waited for a cut or an impairment to end. The kernel does so even
// for a socket that is closed, or whose process is dead, unless the power has failed.
func (w *world) retransmit() {
	w.backlogged = slices.DeleteFunc(w.backlogged, func(s *socket) bool {
		for len(s.backlog) > 0 && s.mayLeave(&s.backlog[0]) {
			w.reach("segment arrives after a cut")
			s.launch(s.backlog[0])
			s.backlog = s.backlog[1:]
		}
		return len(s.backlog) == 0
	})
}

// launch puts a segment on the wire.
func (s *socket) launch(seg segment) {
	w, to := s.owner.world, s.far.owner.host
	// On a narrow link each chunk arrives by itself, and a storm does not reorder or repeat them. Otherwise each answer
	// that overtook its chunk would cause another copy to be sent, and those copies would outlast the storm.
	narrow := w.chunkTime > 0 && s.number == bulkLane
	if narrow && len(seg.messages) > 1 {
		for one := range slices.Chunk(seg.messages, 1) {
			s.launch(segment{messages: one})
		}
		return
	}
	p := packet{s.owner, to, seg.messages, w.now}
	at, disturbed := s.cross(&seg, w.now+w.transit(s.owner.host, to)), false
	if len(p.messages) > 0 && !narrow {
		p, disturbed = w.disturb(p)
	}
	if at < s.arrivalAt && w.stormy && len(p.messages) > 0 && !narrow {
		disturbed = true // it overtakes another
	} else {
		s.arrivalAt = max(s.arrivalAt, at)
		at = s.arrivalAt
	}
	if disturbed { // the engine may count on being told
		s.lost, s.far.lost = true, true
	}
	w.after(at-w.now, func() { s.far.receive(seg, p) })
}

// receive handles a segment that arrives. pk has those of its messages that the storm has not lost or delayed.
func (s *socket) receive(seg segment, pk packet) {
	p := s.owner
	w := p.world
	switch {
	case s.closed || !p.alive():
		if !seg.fin {
			s.reset()
		}
		if !w.stormy {
			return
		}
	case seg.fin:
		s.far.backlog = nil
		s.close(hungUp)
	case seg.hello != nil:
		p.after(0, func() { s.finishDial(seg.hello) })
	default:
		if s.hear(&seg); seg.point != nil {
			s.takePoint(*seg.point)
		}
	}
	if len(pk.messages) > 0 {
		w.deliver(pk)
	}
}

// reset sends a TCP reset, which closes the far end, unless this machine is off or cut off.
func (s *socket) reset() {
	w, from, to := s.owner.world, s.owner.host, s.far.owner.host
	if !from.poweredOff && !w.isCut(from, to) && !s.far.closed {
		w.after(max(w.transit(from, to), s.arrivalAt-w.now), func() {
			s.far.backlog = nil
			s.far.close(hungUp)
		})
	}
}

// close ends the connection, or the dial, at this end. If the far machine has closed the last connection, the shard is
// told that the peer is down.
func (s *socket) close(why closeReason) {
	p := s.owner
	if s.closed || !p.alive() {
		return
	}
	if s.closed = true; s.far != nil && why != hungUp {
		s.write(segment{fin: true})
	}
	if s.dialling == s {
		s.failDial()
	} else {
		s.disown(s)
	}
	if why == hungUp && len(s.sockets()) == 0 {
		p.enqueue(func() { p.shard.PeerDown(s.id) })
	}
}

// hangUpAll is what the kernel does for a process that is killed.
func (p *process) hangUpAll() {
	for _, s := range p.sockets() {
		s.write(segment{fin: true})
	}
}

// powerOff drops the unsent data of the machine's connections. It closes none of them, so peers get no hint.
func (h *host) powerOff() {
	h.poweredOff = true
	for _, s := range h.world.backlogged {
		if s.owner.host == h {
			s.backlog = nil
		}
	}
}

// resetConnections has some of a host's connections fail, as a firewall may.
func (w *world) resetConnections() {
	if p := w.victim().running; p != nil {
		p.note("connections reset", "")
		for _, s := range p.sockets() {
			if w.chance(0.7) {
				s.reset()
				s.close(hungUp)
			}
		}
	}
}
