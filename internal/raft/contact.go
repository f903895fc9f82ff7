package raft

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Sleeping groups send no heartbeats, so a shard keeps in touch with their other hosts for all of them at once. The transport's
// failure detector says early that a host is gone. But it says that only once, and cannot say that a host is back, has restarted or
// is draining, or that it does not hear this one. So the shard also sends each such host a pulse, as often as one group would send
// heartbeats. A reply shows that the path works in both directions. So does a pulse whose sender has had the reply to its last, and
// the host with the higher id then leaves out its own. Two hosts therefore never exchange more than one group's heartbeats would take.

// contact is what a shard knows of one other host.
type contact struct {
	host backend.HostID
	// Pulses name one of the shard's groups, so that their replies come back to this shard. That group need not exist any more.
	group       backend.GroupID
	incarnation backend.Incarnation
	// boot, fitness and credit are from the last reply. boot is 0 until the first.
	boot    uint64
	fitness Fitness
	credit  int
	// heardAt is when the last reply came, or else when the first pulse was sent.
	heardAt time.Duration
	// pulsedAt is when a pulse last stood for a reply, and neededAt when a node last asked for this contact.
	pulsedAt, neededAt time.Duration
	// suspected means that the detector has reported the host since it was heard, and silent that an election timeout has passed.
	suspected, silent bool
	// lostAt is when the transport last reported lost messages, and failingAt a failing path. Each is 0 for never.
	lostAt, failingAt time.Duration
}

// A contact that has yet to get its first reply is neither gone nor alive.
func (c *contact) gone() bool  { return c.suspected || c.silent }
func (c *contact) alive() bool { return c.boot != 0 && !c.gone() }

// contacts are a shard's.
type contacts struct {
	byHost map[backend.HostID]*contact
	all    []*contact
	// news means that something has changed for which sleeping nodes may have to wake.
	news bool
}

// contact returns what the shard knows of a member's host, and keeps in touch with that host from now on.
func (n *Node) contact(host backend.HostID) *contact {
	h := n.host
	c := h.contacts.byHost[host]
	if c == nil {
		c = &contact{host: host, group: n.group, incarnation: n.incarnation, heardAt: h.Now}
		h.contacts.byHost[host], h.contacts.all = c, append(h.contacts.all, c)
		h.sendPulse(c)
	}
	c.neededAt = h.Now
	return c
}

// ForgetContacts ends the pulses that no node has needed since some time. Every sleeping node must have had a Recall since then.
func (h *Host) ForgetContacts(since time.Duration) {
	h.contacts.all = slices.DeleteFunc(h.contacts.all, func(c *contact) bool {
		unneeded := c.neededAt < since && h.Elapsed(Timeout, c.neededAt)
		if unneeded {
			delete(h.contacts.byHost, c.host)
		}
		return unneeded
	})
}

// KeepInTouch runs on each beat. It sends the pulses that are due, and notes which hosts have fallen silent.
func (h *Host) KeepInTouch() {
	for _, c := range h.contacts.all {
		if !c.silent && h.Elapsed(Timeout-Beat, c.heardAt) { // A follower must be awake by the time that its timer fires.
			c.silent, h.contacts.news = true, true
		}
		leftToPeer := c.host < h.ID && !h.Elapsed(HeartbeatTime+Beat, c.pulsedAt)
		if h.HeartbeatsDue() && !leftToPeer || !c.alive() || h.Elapsed(Patience, c.heardAt) {
			h.sendPulse(c)
		}
	}
}

func (h *Host) sendPulse(c *contact) {
	pulse := h.pulse()
	pulse.Hears = c.alive() && !h.Elapsed(HeartbeatTime+Beat, c.heardAt)
	pulse.Pack(h.Envelope(c.host, c.group, c.incarnation))
}

func (h *Host) pulse() Pulse {
	pulse := Pulse{HostBoot: h.Boot, Fitness: h.Fitness, Credit: h.Credit}
	if h.Policy.Blamed() {
		pulse.Fitness = max(h.Fitness, Stalled)
	}
	return pulse
}

// TakePulse handles a MsgPulse or a MsgPulseReply.
func (h *Host) TakePulse(m *Message) {
	pulse := m.Pulse()
	if !pulse.Reply {
		reply := h.pulse()
		reply.Reply, reply.Hears = true, true
		reply.Pack(h.Envelope(m.From, m.Group, m.Incarnation))
	}
	c := h.contacts.byHost[m.From]
	if c == nil || !pulse.Hears {
		return
	}
	couldSucceed := pulse.Fitness < c.fitness && h.Policy.Leaving()
	h.contacts.news = h.contacts.news || !c.alive() || pulse.HostBoot != c.boot || couldSucceed
	c.boot, c.fitness, c.credit = pulse.HostBoot, pulse.Fitness, pulse.Credit
	c.heardAt, c.suspected, c.silent = h.Now, false, false
	if !pulse.Reply {
		c.pulsedAt = h.Now
	}
}

// PeerDown is [Node.PeerDown] for all sleeping nodes.
func (h *Host) PeerDown(host backend.HostID) {
	if c := h.contacts.byHost[host]; c != nil && !c.suspected {
		c.suspected, h.contacts.news = true, true
		h.sendPulse(c) // If the suspicion is wrong, the reply ends it before many groups have woken.
	}
}

// PathFailing is [Node.PathFailing] for all sleeping nodes. They have no entries to send, so they hear of it only if they wake soon.
func (h *Host) PathFailing(host backend.HostID) {
	if c := h.contacts.byHost[host]; c != nil {
		c.failingAt = max(h.Now, 1)
	}
}

// Lost says that messages to or from a host may have been lost. One of those may have been the last word of a replica that was then
// deleted, so the groups that sleep with that host make sure of each other again.
func (h *Host) Lost(host backend.HostID) {
	if c := h.contacts.byHost[host]; c != nil {
		c.lostAt, h.contacts.news = h.Now, true
	}
}

// TakeNews reports whether anything has happened since the last call that may have changed a sleeping node's [Node.Alarm].
func (h *Host) TakeNews() (news bool) {
	news, h.contacts.news = h.contacts.news, false
	return news
}
