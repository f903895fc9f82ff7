package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/transport"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A process sends only over a connection, which begins with production's handshake. A connection
// decides whether a message leaves, and for which machine. From there on it is at the network's mercy.

// The ids of the simulated cluster, and of another that has the same name and the same host ids.
const (
	ourCluster   = 0xaf10a7
	otherCluster = 0xbad
)

// connection joins two processes.
type connection struct {
	dialler, acceptor *process
	closed            bool
}

// peer is what a process has for one host id. As in the transport, it keeps one connection that it
// has dialled and one that it has accepted, and a newer one replaces the older of the same origin.
type peer struct {
	dialled, accepted *connection
	// current is the one that it sends on.
	current  *connection
	dialling bool
	// queue waits for the dial, and is lost if that fails.
	queue []raft.Message
}

func (c *connection) isOpen() bool {
	return c != nil && !c.closed && c.dialler.alive() && c.acceptor.alive()
}

func (c *connection) otherEnd(p *process) *process {
	if c.dialler == p {
		return c.acceptor
	}
	return c.dialler
}

// open returns the connection to send on, or nil.
func (pe *peer) open() *connection {
	for _, c := range [...]*connection{pe.current, pe.dialled, pe.accepted} {
		if c.isOpen() {
			pe.current = c
			return c
		}
	}
	return nil
}

func (p *process) peer(id backend.HostID) *peer {
	if p.peers[id] == nil {
		p.peers[id] = &peer{}
	}
	return p.peers[id]
}

// transmit sends messages to a host id, or has them wait for a connection.
func (p *process) transmit(to backend.HostID, messages []raft.Message) {
	pe := p.peer(to)
	if c := pe.open(); c != nil {
		p.world.carry(packet{p, c.otherEnd(p).host, messages, p.world.now})
		return
	}
	pe.queue = append(pe.queue, messages...)
	p.dial(to)
}

// keepConnected dials the voters before there is anything to tell them.
func (p *process) keepConnected(peers []backend.HostID) {
	for _, id := range slices.Sorted(slices.Values(peers)) {
		if p.peer(id).open() == nil {
			p.dial(id)
		}
	}
}

// dial makes one attempt to connect, unless one is under way. It takes a round trip, and needs both directions.
func (p *process) dial(id backend.HostID) {
	w, pe := p.world, p.peer(id)
	if pe.dialling {
		return
	}
	pe.dialling = true
	far, hello := w.host(id).atItsAddress(), p.hello()
	reaches := !w.isCut(p.host, far)
	w.after(w.around(w.latency), func() {
		var c *connection
		var answer *wire.Hello
		switch q := far.running; {
		case !reaches || !p.alive():
		case q == nil:
			if w.chance(0.1) {
				w.hintDown(p, id) // the connection was refused
			}
		case q.meet(hello) && !w.isCut(far, p.host):
			c, answer = &connection{dialler: p, acceptor: q}, q.hello()
			q.adopt(c)
		}
		p.after(w.around(w.latency), func() {
			if pe.dialling = false; c.isOpen() && p.meet(answer) {
				p.adopt(c)
			}
			pe.queue = nil
		})
	})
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

// adopt puts a connection to work at one end.
func (p *process) adopt(c *connection) {
	far := c.otherEnd(p)
	pe := p.peer(far.id)
	slot := &pe.accepted
	if c.dialler == p {
		slot = &pe.dialled
	}
	old := *slot
	if *slot = c; pe.current == old {
		pe.current = c
	}
	if old.isOpen() {
		if old.otherEnd(p) != far {
			p.note("connection is replaced by one from another machine", "of host %d", far.id)
		}
		p.hangUp(old)
	}
	p.connections = append(slices.DeleteFunc(p.connections, func(c *connection) bool { return !c.isOpen() }), c)
	if queue := pe.queue; len(queue) > 0 && pe.open() != nil {
		pe.queue = nil
		p.transmit(far.id, queue)
	}
}

// hangUp closes a connection. If it was the other end's last, that takes it for a sign that this process has died.
func (p *process) hangUp(c *connection) {
	w, far := p.world, c.otherEnd(p)
	if c.closed {
		return
	}
	if c.closed = true; far.alive() && !w.isCut(p.host, far.host) && far.peer(p.id).open() == nil {
		w.hintDown(far, p.id)
	}
}

// hangUpAll is what the kernel does for a process that is killed.
func (p *process) hangUpAll() {
	told := map[*process]bool{}
	for _, c := range p.connections {
		if far := c.otherEnd(p); !c.closed && !told[far] {
			told[far] = true
			p.hangUp(c)
		}
	}
}

// resetConnections closes some of a host's connections, as a firewall may.
func (w *world) resetConnections() {
	if p := w.victim().running; p != nil {
		p.note("connections reset", "")
		for _, c := range p.connections {
			if c.isOpen() && w.chance(0.7) {
				p.hangUp(c)
			}
		}
	}
}

// sendStrangers gives the hosts of another cluster our addresses for a while. They get no further than
// the handshake, so that is all there is of them here. The disaster foundAgain has strangers with replicas.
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
