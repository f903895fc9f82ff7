package sim

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/transport"
)

// This file stands in for the transport's peers, lanes and watchdog. The failure detector and the choice of lanes are production's.

// The lanes, by their numbers in the handshake.
const (
	controlLane = iota
	dataLane
	bulkLane
	laneCount
)

// The watchdog's times in ticks, as in the transport.
const keepaliveTicks, silenceTicks = 2, 8

// peer has a process's connections to one host id, and its failure detector for that host.
type peer struct {
	owner *process
	id    backend.HostID
	lanes [laneCount]lane
	// last is the peer's process at the latest connection.
	last      *process
	processes transport.Processes
	detector  transport.Detector
	// signs gathers the signs of life that the detector is given at its next beat.
	signs transport.Signs
}

// lane is one of the three lanes to a peer. It keeps up to two connections: one that it has dialled and one that it has
// accepted.
type lane struct {
	*peer
	number int
	open   [2]*socket // by side
	// current is the connection that the lane sends on.
	current *socket
	// lost means that messages may have been lost since the shard was last told.
	lost bool

	dialling  *socket
	dialledAt time.Duration
	queue     []raft.Message // waits for the dial
	failures  int
	retryAt   time.Duration
}

func (p *process) peer(id backend.HostID) *peer {
	pe := p.peerByID[id]
	if pe == nil {
		pe = &peer{owner: p, id: id}
		for number := range pe.lanes {
			pe.lanes[number] = lane{peer: pe, number: number}
		}
		p.peerByID[id], p.peers = pe, append(p.peers, pe)
	}
	return pe
}

func (pe *peer) sockets() (open []*socket) {
	for number := range pe.lanes {
		for _, s := range pe.lanes[number].open {
			if s != nil {
				open = append(open, s)
			}
		}
	}
	return open
}

func (p *process) sockets() (open []*socket) {
	for _, pe := range p.peers {
		open = append(open, pe.sockets()...)
	}
	return open
}

// keepConnected dials the voters before there is anything to tell them.
func (p *process) keepConnected(peers []backend.HostID) {
	for _, id := range slices.Sorted(slices.Values(peers)) {
		p.peer(id).signs.Wanted = true
		p.peer(id).connect()
	}
}

func (pe *peer) connect() {
	for number := range bulkLane {
		if l := &pe.lanes[number]; l.current == nil {
			l.dial()
		}
	}
}

// send gives each lane its share of a round's messages.
func (pe *peer) send(messages []raft.Message) {
	var shares [laneCount][]raft.Message
	for number, m := range transport.Lanes(messages, pe.lanes[dataLane].current != nil) {
		if m.Type == raft.MsgPreVote {
			pe.connect()
		}
		shares[number] = append(shares[number], *m)
	}
	pe.signs.UsedData = pe.signs.UsedData || len(shares[dataLane]) > 0
	for number, share := range shares {
		switch l := &pe.lanes[number]; {
		case len(share) == 0:
		case l.current != nil:
			l.current.write(segment{messages: share})
		case l.dial():
			l.queue = append(l.queue, share...)
		default:
			l.lost = true
		}
	}
}

func (s *socket) hear(seg *segment) {
	if s.silentSince, s.signs.Heard = s.owner.ticks, true; len(seg.messages) == 0 && !seg.report && !seg.partial {
		return
	}
	s.activeAt, s.signs.HeardData = s.owner.ticks, s.signs.HeardData || s.number == dataLane
	s.signs.Reported = max(s.signs.Reported, seg.silence)
}

// attach starts to use a connection at one end. It closes the lane's older connection of the same side, and all
// connections to another process of that host.
func (s *socket) attach() {
	p, far := s.owner, s.far.owner
	s.wroteAt, s.activeAt, s.silentSince = p.ticks, p.ticks, p.ticks
	old := s.open[s.side]
	if s.open[s.side] = s; s.current == nil || s.current == old {
		s.current = s
	}
	if old != nil {
		old.close(unexplained)
	}
	for _, other := range s.sockets() {
		if other.far.owner != far {
			other.close(unexplained)
		}
	}
	if s.processes.Meet(far.boot); s.last != far {
		if s.last != nil && s.last.alive() {
			p.note("connection is replaced by one from another machine", "of host %d", far.id)
		}
		s.last, s.detector = far, transport.Detector{}
	}
	for number := range s.lanes {
		s.lanes[number].failures, s.lanes[number].retryAt = 0, 0
	}
	if queue := s.queue; len(queue) > 0 {
		s.queue = nil
		s.current.write(segment{messages: queue})
	}
}

// disown forgets a closed connection.
func (l *lane) disown(s *socket) {
	if l.lost = true; l.open[s.side] == s {
		l.open[s.side] = nil
	}
	if l.current == s {
		l.current = l.open[1-s.side]
	}
}

// every calls do at each gap of the process's own clock, and tells it how many calls were missed during a pause.
func (p *process) every(gap time.Duration, do func(missed int)) {
	var next func()
	last := p.clock()
	next = func() {
		do(max(int((p.clock()-last)/gap)-1, 0))
		last = p.clock()
		p.after(gap*100/p.speed, next)
	}
	p.after(gap*100/p.speed, next)
}

// watchPeers starts the failure detector and the watchdog.
func (p *process) watchPeers() {
	pace := transport.Pace{ElectionTimeout: p.world.electionTimeout}
	p.every(pace.Beat(), func(missed int) {
		wanted := 0
		for _, pe := range p.peers {
			wanted += count(pe.signs.Wanted)
			pe.beat(pace, missed)
		}
		pace.Peers = wanted
	})
	p.every(pace.WatchdogTick(), func(int) {
		p.ticks++
		for _, s := range p.sockets() {
			s.inspect()
		}
	})
}

func (pe *peer) beat(pace transport.Pace, missed int) {
	p, control, data := pe.owner, &pe.lanes[controlLane], &pe.lanes[dataLane]
	pe.signs.Connected, pe.signs.OwnLateness = control.current != nil, missed
	v := pe.detector.Beat(pace, pe.signs)
	pe.signs = transport.Signs{Wanted: pe.signs.Wanted}
	if v.Speak {
		control.speak(segment{})
	}
	if v.SpeakData {
		data.speak(segment{report: true})
	}
	if v.Report != 0 {
		control.speak(segment{report: true, silence: v.Report})
	}
	if pe.processes.GivesUp(v) {
		for _, s := range pe.sockets() {
			s.close(unexplained)
		}
		pe.connect()
	}
	if v.Suspect {
		p.note("peer is suspected", "%d", pe.id)
		p.enqueue(func() { p.shard.PeerDown(pe.id) })
	}
	if v.Redial {
		p.note("silent peer's connections are closed", "to host %d", pe.id)
		for _, s := range pe.sockets() {
			s.close(unexplained)
		}
	}
	if v.Failing {
		p.note("path is failing", "to host %d", pe.id)
		p.enqueue(func() { p.shard.PathFailing(pe.id) })
	}
	if (control.lost || data.lost) && control.current != nil && data.current != nil {
		control.lost, data.lost = false, false
		p.note("loss is reported", "on the way to or from host %d", pe.id)
		p.enqueue(func() { p.shard.Lost(pe.id) })
	}
}

// speak writes a segment that the failure detector has asked for, or dials if there is no connection.
func (l *lane) speak(seg segment) {
	if l.current != nil {
		l.current.write(seg)
	} else {
		l.dial()
	}
}

// inspect is one tick of the watchdog, which sends keepalives and closes a silent connection. After a message, an end
// sends keepalives for longer than the other end expects them.
func (s *socket) inspect() {
	now := s.owner.ticks
	unused := now - s.activeAt
	if unused > silenceTicks+keepaliveTicks {
		s.silentSince = now
	}
	switch {
	case now-s.silentSince > silenceTicks:
		s.owner.note("silent connection is closed", "on lane %d to host %d", s.number, s.id)
		s.close(unexplained)
	case unused <= 2*silenceTicks && now-s.wroteAt >= keepaliveTicks:
		s.write(segment{})
	}
}
