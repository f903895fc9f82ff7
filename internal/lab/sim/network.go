package sim

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// network is what lies between the machines. In a storm it does worse than the transport ever would: it
// loses, repeats and reorders single messages, and delivers them long after either end has restarted.
type network struct {
	links map[route]*link
	frame []byte
	// lastLateAt is when the last delayed message arrives.
	lastLateAt time.Duration
	// backlogged are the sockets that have something to retransmit.
	backlogged []*socket
}

type route struct{ from, to *host }

// link is one direction between two machines.
type link struct {
	cutUntil time.Duration
	messages int
	// The dialect is chosen afresh whenever either end is a new process.
	from, to *process
	dialect  wire.Dialect
	encoder  wire.Encoder
	decoder  wire.Decoder
}

// packet is messages that travel together.
type packet struct {
	from     *process
	to       *host
	messages []raft.Message
	sentAt   time.Duration
}

func (n *network) link(from, to *host) *link {
	l := n.links[route{from, to}]
	if l == nil {
		if n.links == nil {
			n.links = map[route]*link{}
		}
		l = &link{}
		n.links[route{from, to}] = l
	}
	return l
}

// transit is how long a packet takes from one machine to another.
func (w *world) transit(from, to *host) time.Duration {
	return w.around(w.latency) + from.delay(from.linkDelay) + to.delay(to.linkDelay)
}

// disturb applies the storm's faults to a packet. It returns the messages that still arrive on time, and whether any
// was lost, delayed or repeated.
func (w *world) disturb(p packet) (left packet, disturbed bool) {
	if !w.stormy && p.to.hearsOnly == 0 {
		return p, false
	}
	sent := len(p.messages)
	p.messages = slices.DeleteFunc(p.messages, func(m raft.Message) bool {
		if !w.stormy {
			return m.Group != p.to.hearsOnly
		}
		if w.chance(w.repeatRate) {
			disturbed = true
			w.sendLate(p, m)
		}
		if w.chance(w.lateRate) {
			w.sendLate(p, m)
			return true
		}
		return w.chance(w.lossRate)
	})
	return p, disturbed || len(p.messages) < sent
}

func (w *world) sendLate(p packet, m raft.Message) {
	w.sendAfter(w.between(ms, w.longestDelay()), p, m)
}

func (w *world) longestDelay() time.Duration { return 6 * w.electionTimeout }

func (w *world) sendAfter(delay time.Duration, p packet, m raft.Message) {
	p.messages = []raft.Message{m}
	w.lastLateAt = max(w.lastLateAt, w.now+delay)
	w.after(delay, func() { w.deliver(p) })
}

// topic identifies a request and its answer.
type topic struct {
	peer  backend.HostID
	group backend.GroupID
	token uint64
}

// echo is a message that a process once received, and that can be replayed.
type echo struct {
	from, to *process
	sentAt   time.Duration
	message  raft.Message
}

// maybeEcho may answer a message with a replay of what the peer sent under the same token to an earlier process, or in
// an earlier term. A random delay alone seldom delivers an old answer just when it could be mistaken for a new one.
func (p *process) maybeEcho(m *raft.Message) {
	w := p.world
	if !w.stormy || w.echoRate == 0 {
		return
	}
	old, found := p.heard[topic{m.To, m.Group, m.Token}]
	if found && (old.to != p || old.message.Term < m.Term) && w.now < old.sentAt+w.longestDelay() && w.chance(w.echoRate) {
		delete(p.heard, topic{m.To, m.Group, m.Token})
		w.reach("answer outlives a restart or a term")
		w.sendAfter(w.around(w.latency), packet{from: old.from, to: p.host, sentAt: old.sentAt}, old.message)
	}
}

// deliver passes messages through the dialect of the two ends, as the transport does.
func (w *world) deliver(p packet) {
	l, to := w.link(p.from.host, p.to), p.to.running
	if to == nil || to.store.ClusterID() != p.from.store.ClusterID() {
		return
	}
	if l.from != p.from || l.to != to {
		l.connect(p.from, to)
	}
	hello := wire.Hello{Protocol: to.release.Level, AppLevels: to.release.appLevels}
	messages := slices.DeleteFunc(p.messages, func(m raft.Message) bool {
		unreadable := !hello.Reads(m.Kind, m.Needs)
		if unreadable {
			w.reach("transport holds a message back from an old release")
		}
		return unreadable
	})
	for i := 0; i < len(messages) && w.stormy && w.echoRate > 0; i++ {
		about := topic{p.from.id, messages[i].Group, messages[i].Token}
		to.heard[about] = echo{p.from, to, p.sentAt, messages[i]}
	}
	w.frame = l.encoder.Encode(w.frame[:0], messages)
	w.mix(uint64(crc32.ChecksumIEEE(w.frame)))
	first := len(to.messages)
	var err error
	if to.messages, err = wire.DecodeAll(l.decoder, to.messages, w.frame); err != nil || len(to.messages)-first != len(messages) {
		w.fail("dialect %d did not carry %d messages: %v", l.dialect.Number(), len(messages), err)
	}
	for i := first; i < len(to.messages); i++ {
		m := &to.messages[i]
		m.From, m.To = p.from.id, to.id
		to.checkArrival(m)
	}
	to.dropOverflow(p.from)
	to.wake(w.around(w.roundGap))
}

func (l *link) connect(from, to *process) {
	var theirs []uint16
	for _, d := range to.release.Dialects {
		theirs = append(theirs, d.Number())
	}
	var ours []wire.Dialect
	for _, d := range from.release.Dialects {
		ours = append(ours, d.(wire.Dialect)) //nolint:forcetypeassert // every release's dialects are
	}
	l.from, l.to, l.dialect = from, to, wire.Choose(ours, theirs)
	l.encoder, l.decoder = l.dialect.NewEncoder(), l.dialect.NewDecoder()
	if l.dialect.Number() > 1 {
		to.world.reach("connection in the new dialect")
	} else if from.release.Level != to.release.Level {
		to.world.reach("connection between releases")
	}
}

func (w *world) hintDown(p *process, peer backend.HostID) {
	p.after(w.around(2*w.latency), func() { p.enqueue(func() { p.shard.PeerDown(peer) }) })
}

func (w *world) isCut(from, to *host) bool {
	l := w.links[route{from, to}]
	return l != nil && w.now < l.cutUntil
}

// cut holds up all that one host sends to another for a while.
func (w *world) cut(from, to *host, d time.Duration) {
	l := w.link(from, to)
	l.cutUntil = max(l.cutUntil, w.now+d)
	w.after(d, w.retransmit)
}
