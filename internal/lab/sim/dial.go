package sim

import (
	"errors"
	"time"

	"github.com/afloat-raft/afloat/internal/transport"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A connection begins with production's handshake. A dial takes a round trip, and needs both directions.

// The ids of the simulated cluster, and of another that has the same name and the same host ids.
const (
	ourCluster   = 0xaf10a7
	otherCluster = 0xbad
)

// synRetry is when the kernel repeats an unanswered SYN. The other times are those of the transport.
const (
	synRetry, dialTimeout  = time.Second, 2 * time.Second
	minBackoff, maxBackoff = 10 * ms, 250 * ms
)

// dial makes one attempt to connect, if it is time to. It reports whether one is under way.
func (l *lane) dial() bool {
	p := l.owner
	if l.dialling != nil || p.world.now < l.retryAt {
		return l.dialling != nil
	}
	s := &socket{lane: l, side: dialled}
	l.dialling, l.dialledAt = s, p.world.now
	p.after(0, s.knock)
	p.after(dialTimeout, func() {
		if l.dialling == s {
			s.close(unexplained)
		}
	})
	return true
}

// knock sends a SYN, and with it the dialler's half of the handshake.
func (s *socket) knock() {
	p := s.owner
	w, far, hello := p.world, p.world.host(s.id).atItsAddress(), s.greeting()
	w.after(w.transit(p.host, far), func() {
		switch q := far.running; {
		case s.closed || !p.alive():
		case far.poweredOff || w.isCut(p.host, far) || w.isCut(far, p.host):
			p.after(synRetry, s.knock)
		case q == nil:
			p.after(w.transit(far, p.host), func() { s.close(hungUp) })
		default:
			q.after(0, func() { q.accept(s, hello) })
		}
	})
}

func (p *process) accept(far *socket, hello *wire.Hello) {
	w := p.world
	if far.closed || !far.owner.alive() {
		return
	}
	met := p.meet(hello)
	behind := met && p.isBehind(hello)
	if behind {
		p.peer(hello.From).lanes[controlLane].dial()
	}
	if !met || behind {
		dialler, empty := far.owner, hello.ClusterID != 0 && p.store.ClusterID() == 0
		refusal := &wire.Hello{From: p.id, Notes: p.store.NotesOf(dialler.id)}
		dialler.after(w.transit(p.host, dialler.host), func() {
			if behind && dialler.isBehind(refusal) {
				dialler.becomeStale(refusal.Notes)
			}
			if far.close(unexplained); empty {
				dialler.enqueue(func() { dialler.shard.PeerEmpty(p.id) })
			}
		})
		return
	}
	s := &socket{lane: &p.peer(far.owner.id).lanes[far.number], side: accepted, far: far}
	far.far = s
	s.write(segment{hello: s.greeting()})
	s.attach()
}

// finishDial completes a dial, when the acceptor's half of the handshake arrives.
func (s *socket) finishDial(hello *wire.Hello) {
	switch p := s.owner; {
	case s.closed || !p.meet(hello):
		s.close(unexplained)
	case p.isBehind(hello):
		p.becomeStale(hello.Notes)
		s.close(unexplained)
	default:
		s.dialling = nil
		s.attach()
	}
}

// failDial loses the messages that have waited for the dial.
func (l *lane) failDial() {
	l.dialling, l.retryAt = nil, l.owner.world.now+min(minBackoff<<min(l.failures, 10), maxBackoff)
	l.failures++
	l.lost, l.queue = l.lost || len(l.queue) > 0, nil
}

func (p *process) hello() *wire.Hello {
	return &wire.Hello{From: p.id, ClusterID: p.store.ClusterID(), Idle: len(p.leads) == 0 && p.creating == 0}
}

// meet is one end's part of a handshake. It reports whether the process will talk to the sender.
func (p *process) meet(hello *wire.Hello) bool {
	w, before := p.world, p.store.ClusterID()
	if p.pausedUntil > w.now || (before == 0 && p.stalledUntil > w.now) {
		return false // it does not answer in time
	}
	err := transport.CheckIdentity(p.store, hello)
	switch after := p.store.ClusterID(); {
	case before != 0 && after != before:
		w.fail("host %d has left its cluster for another", p.id)
	case err == nil && hello.ClusterID != 0 && hello.ClusterID != after:
		w.fail("host %d talks to host %d of another cluster", p.id, hello.From)
	case before == after:
	case hello.Idle:
		w.fail("host %d has joined the cluster of a host that neither leads nor founds anything", p.id)
	case after == ourCluster:
		p.note("empty host joins the cluster", "of host %d", hello.From)
	default:
		p.note("empty host joins a stranger", "")
	}
	if errors.Is(err, transport.ErrStranger) {
		w.reach("stranger is refused")
	}
	p.checkIO()
	return err == nil && p.alive()
}

// sendStrangers has the hosts of another cluster dial our hosts for a while. They get no further than the handshake, so
// only that is simulated here. The disaster foundAgain has foreign hosts with replicas.
func (w *world) sendStrangers() {
	idle, founding := w.chance(0.3), w.chance(0.3)
	for at, end := time.Duration(0), w.outage(); at < end; at += w.around(end / 10) {
		w.inStorm(at, func() {
			hello := &wire.Hello{From: pick(w, w.hosts...).id, ClusterID: otherCluster, Idle: idle, Founding: founding && !idle}
			if p := pick(w, w.hosts...).atItsAddress().running; p != nil && p.id != hello.From {
				p.meet(hello)
			}
		})
	}
}
