package raft

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// Sleeping groups send no heartbeats, so a shard monitors their other hosts on behalf of all of them. The transport's
// failure detector reports early that a host is gone. But it reports that only once, and cannot tell that a host is
// back, has restarted, is draining, or does not receive this host's messages. So the shard also sends each such host a
// pulse, as often as one group would send heartbeats.
//
// A reply to a pulse shows that the path works in both directions. So does an incoming pulse whose sender has received
// the reply to its previous one, and the host with the higher id then skips its own pulse. Two hosts therefore never
// exchange more messages than one group's heartbeats would take.

// contact is what an event loop (shard) knows of one other host, from the host-to-host heartbeats (pulses) that replace
// those of idle groups.
type contact struct {
	host backend.HostID
	// group and incarnation name one of this event loop's groups in each host-to-host heartbeat (pulse), so that the
	// reply is routed back to this event loop. The group need not exist any more.
	group       backend.GroupID
	incarnation backend.Incarnation
	// boot, fitness and credit are from the host's last reply: the id of its process's start, how well placed it is to
	// lead, and how many bytes of entries it allows in flight. boot is 0 until the first reply.
	boot    uint64
	fitness Fitness
	credit  int
	// heardAt is when the host last replied to a host-to-host heartbeat (pulse), or else when the first one was sent.
	heardAt time.Duration
	// pulsedAt is when a heartbeat (pulse) from the host last counted as a reply to this host's own. neededAt is when a
	// node last looked up this contact.
	pulsedAt, neededAt time.Duration
	// suspected means that the failure detector has reported the host since its last reply. silent means that it has
	// not replied for an election timeout.
	suspected, silent bool
	// lostAt is when the transport last reported lost messages, and failingAt when it last reported a failing path.
	// Each is 0 if that has never happened.
	lostAt, failingAt time.Duration
}

// gone reports whether the host is suspected or silent. Until then, a contact that awaits its first reply is neither
// gone nor alive.
func (c *contact) gone() bool  { return c.suspected || c.silent }
func (c *contact) alive() bool { return c.boot != 0 && !c.gone() }

// contacts holds what an event loop knows of each host on which its quiesced (sleeping) groups depend.
type contacts struct {
	byHost map[backend.HostID]*contact
	all    []*contact
	// news means that some host's state has changed, so that quiesced (sleeping) nodes may have to wake.
	news bool
}

// contact returns what the event loop knows of a member's host. On first use, it starts sending that host the
// heartbeats (pulses) that replace those of idle groups.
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

// ForgetContacts stops the host-to-host heartbeats (pulses) to the hosts that no node has looked up since the given
// time. The caller must have called Recall on every sleeping node since that time, so that the hosts still needed were
// looked up.
func (h *Host) ForgetContacts(since time.Duration) {
	h.contacts.all = slices.DeleteFunc(h.contacts.all, func(c *contact) bool {
		unneeded := c.neededAt < since && h.Elapsed(Timeout, c.neededAt)
		if unneeded {
			delete(h.contacts.byHost, c.host)
		}
		return unneeded
	})
}

// KeepInTouch runs ten times per election timeout. It sends the host-to-host heartbeats (pulses) that are due, and
// notes which hosts have fallen silent.
func (h *Host) KeepInTouch() {
	for _, c := range h.contacts.all {
		if !c.silent && h.Elapsed(Timeout-Beat, c.heardAt) { // Act one beat early, so that a follower is awake when its election timer fires.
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

// PeerDown reports that a host's process seems to be gone. It stands in for [Node.PeerDown] on all quiesced (sleeping)
// nodes.
func (h *Host) PeerDown(host backend.HostID) {
	if c := h.contacts.byHost[host]; c != nil && !c.suspected {
		c.suspected, h.contacts.news = true, true
		h.sendPulse(c) // If the suspicion is wrong, the reply ends it before many groups have woken.
	}
}

// PathFailing reports that the network path to a host is failing. It stands in for [Node.PathFailing] on all quiesced
// (sleeping) nodes, which have no entries to send, and so act on the report only if they wake soon.
func (h *Host) PathFailing(host backend.HostID) {
	if c := h.contacts.byHost[host]; c != nil {
		c.failingAt = max(h.Now, 1)
	}
}

// Lost reports that messages to or from a host may have been lost. One of them may have been the last message of a
// replica that was then deleted. So the sleeping groups with a member on that host wake, and check their members again.
func (h *Host) Lost(host backend.HostID) {
	if c := h.contacts.byHost[host]; c != nil {
		c.lostAt, h.contacts.news = h.Now, true
	}
}

// TakeNews reports whether anything has happened since the last call that may require a quiesced (sleeping) node to
// wake: see [Node.Alarm].
func (h *Host) TakeNews() (news bool) {
	news, h.contacts.news = h.contacts.news, false
	return news
}
