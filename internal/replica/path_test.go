package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/transport"
)

// closeAfter is the silence after which the transport closes a connection, and dials again.
const closeAfter = 2 * time.Second

// path is one direction between two hosts of a strained group. Its data lane is like TCP: once a message is
// lost, nothing follows it until the connection has been replaced. The receiver runs the transport's failure detector.
type path struct {
	freeAt    time.Duration // of the data lane
	arrivesAt time.Duration // its last message, which none overtakes if the latency falls
	byteTime  time.Duration // if that is more than the group's and the hosts'
	latency   time.Duration // besides the group's
	blocked   bool
	blockedAt time.Duration
	detector  transport.Detector
	signs     transport.Signs
}

// keepalive stands for that frame. No message has type 0.
func keepalive(from, to backend.HostID) raft.Message { return raft.Message{From: from, To: to} }

// transmit queues what takes the data lane behind the entries that are ahead of it.
func (g *strained) transmit(m raft.Message) {
	if g.swallow != nil && g.swallow(&m) {
		return
	}
	p, back, at := &g.paths[m.From][m.To], &g.paths[m.To][m.From], g.now
	latency := g.latency + p.latency
	data, lost := m.Type == 0 || transport.OnDataLane(&m), g.lose != nil && g.lose(&m)
	if data {
		back.signs.UsedData = back.signs.UsedData || m.Type != 0
		if lost && !p.blocked {
			p.blocked, p.blockedAt = true, g.now
		}
		if lost = p.blocked; !lost {
			byteTime := max(p.byteTime, g.byteTime, g.hosts[m.From-1].linkByteTime, g.hosts[m.To-1].linkByteTime)
			p.freeAt = max(p.freeAt, g.now) + byteTime*time.Duration(raft.SizeOf(m.Entries))
			p.arrivesAt = max(p.arrivesAt, p.freeAt+latency)
			at = p.arrivesAt - latency
		}
	}
	if !lost {
		g.onWire = append(g.onWire, timed[raft.Message]{at + latency, m})
	}
}

func (g *strained) arrive(m raft.Message) {
	signs := &g.paths[m.From][m.To].signs
	switch {
	case m.Type == 0:
		signs.HeardData = true
	case m.Type == raft.MsgSilence:
		signs.Reported = time.Duration(m.Index)
	default:
		if transport.OnDataLane(&m) {
			signs.HeardData = true
		}
		g.hosts[m.To-1].receive(m)
	}
}

// watchPaths is one beat of each host's transport. It keeps no rhythm, so a test gives any hint that a peer is down itself.
func (g *strained) watchPaths() {
	for to := backend.HostID(1); int(to) <= len(g.hosts); to++ {
		for from := backend.HostID(1); int(from) <= len(g.hosts); from++ {
			if from != to {
				g.watchPath(from, to)
			}
		}
	}
}

func (g *strained) watchPath(from, to backend.HostID) {
	p, back, shard := &g.paths[from][to], &g.paths[to][from], g.hosts[to-1].shard
	isCut := g.lose != nil && (g.lose(new(keepalive(from, to))) || g.lose(new(keepalive(to, from))))
	closed := p.blocked && g.now >= p.blockedAt+closeAfter
	if closed && !isCut {
		p.blocked, back.blocked = false, false
		shard.Lost(from)
		g.hosts[from-1].shard.Lost(to)
	}
	signs := p.signs
	if p.signs, signs.Connected = (transport.Signs{}), !closed || !isCut; g.now < p.freeAt && g.now >= g.stalledUntil {
		signs.HeardData = true // a part of a message
	}
	verdict := p.detector.Beat(pace, signs)
	if verdict.SpeakData && g.now >= back.freeAt {
		g.transmit(keepalive(to, from))
	}
	if verdict.Report != 0 {
		g.transmit(raft.Message{Type: raft.MsgSilence, From: to, To: from, Index: uint64(verdict.Report)})
	}
	if verdict.Failing {
		shard.PathFailing(from)
	}
}

var pace = transport.Pace{ElectionTimeout: timeout}
