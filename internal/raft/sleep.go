package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/leadership"
)

// An idle group sleeps (quiesces): its leader sends no heartbeats, and none of its nodes runs a timer.
//
//  1. A leader with nothing to do sends its heartbeats as offers to sleep. A follower that has synced and applied the
//     whole log falls asleep, and says so. The leader falls asleep once a quorum has, and the host of every member that
//     has not is down.
//  2. While a node sleeps, its shard's pulses to the other hosts replace the heartbeats (contact.go). If the pulses
//     show something that heartbeats would have shown, the node has an Alarm, and its owner wakes it.
//  3. Any message or request wakes a node. A node that is awake keeps sending until the others have answered, so no
//     lost message leaves a group half asleep.
//
// Sleep only omits messages and postpones timers, and Raft is safe under any delay and any loss. A pulse or an
// agreement to sleep counts towards no election, commit or read. So a leader that was deposed in its sleep finds out as
// soon as it needs a quorum.

// LevelSleep is the protocol level from which idle groups sleep, and so send no heartbeats.
var LevelSleep = backend.Level{Protocol: 3, App: 1}

// sleep is a node's state in the protocol by which an idle group stops its heartbeats and timers. None of it is stored.
type sleep struct {
	asleep bool
	// trusted means that the node has made or taken an offer to sleep since it started, so other members may be asleep
	// and relying on it to wake them.
	trusted bool
	// unconfirmed means that this follower has woken, and has had no message from its leader since.
	unconfirmed bool
	// owesWord means that a message is due: from a leader, a heartbeat to its followers; from a follower, the answer to
	// its leader's offer.
	owesWord bool
	// accepted (an operator has confirmed the store) and onProbation (the replica's state is not trusted yet) are as
	// they were when the node fell asleep. A change to either wakes it.
	accepted, onProbation bool
	// offer, unless 0, is the number of the offer to sleep that this leader has made, or that this follower has yet to
	// take. offers counts the offers that this node has made.
	offer, offers uint64
	// since is when the offer to sleep was made or received, and last is where the leader's log ended then. On a
	// leader, round was its round of heartbeats for reads then.
	since       time.Duration
	last, round uint64
	// leaderBoot identifies the start of the process (Host.Boot) whose offer to sleep this follower has received, so
	// that a restart of the leader is noticed.
	leaderBoot uint64
}

// Asleep reports whether the node needs no ticks. Its owner must call Recall before it asks the node anything about its peers.
func (n *Node) Asleep() bool { return n.sleep.asleep }

// AsleepSince returns when a sleeping node last checked on the other members, by making or receiving an offer to sleep.
func (n *Node) AsleepSince() time.Duration { return n.sleep.since }

// Doze takes the next step towards quiescing an idle group (sleep). The owner calls it after each Flush, with willing
// set if it allows the node to sleep. willing must be false while the group's protocol level is below LevelSleep.
func (n *Node) Doze(willing bool) {
	switch s := &n.sleep; {
	case s.asleep || !willing && s.offer == 0 && !s.owesWord || n.halted():
	case n.role == leader:
		n.lullFollowers(willing)
	case s.offer != 0 && n.leader != 0:
		n.answerOffer(willing)
	}
}

// isSettled reports whether this replica has synced and applied its whole log, and waits for nothing.
func (n *Node) isSettled() bool {
	last := n.log.last
	return n.commit == last && n.log.synced == last && n.applied == last && !n.damaged && !n.asker.waits() && !n.HandingOver() &&
		n.saveStanding == n.standing && n.saveTicket == n.ticket && n.floor.wanted == n.floor.pinned
}

// isContent reports whether this replica counts in quorums, and has nothing to tell the leader's policy.
func (n *Node) isContent() bool {
	return n.Standing() == backend.Proven && n.host.Policy.Report(&n.policy) == leadership.Report{}
}

// offering reports whether this leader has offered its followers to sleep, and there has been no write or read since.
func (n *Node) offering() bool {
	s := &n.sleep
	return s.offer != 0 && s.last == n.log.last && s.round == n.rounds.current
}

// lullFollowers is a leader's part of Doze. It offers the followers to sleep, and falls asleep once they have agreed.
func (n *Node) lullFollowers(willing bool) {
	s := &n.sleep
	owesWord := s.owesWord
	if s.owesWord = false; !willing || !n.mayOffer() {
		if s.offer = 0; owesWord {
			n.broadcastHeartbeat()
		}
		return
	}
	if !n.offering() {
		n.makeOffer()
	}
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) && !n.sleepsWith(p) && !n.isAway(p) {
			return
		}
	}
	if n.quorum(n.sleepsWith) {
		n.fallAsleep()
	}
}

func (n *Node) fallAsleep() {
	s := &n.sleep
	s.asleep, s.trusted, s.offer = true, true, 0
	s.accepted, s.onProbation = n.host.Accepted, n.onProbation
}

// mayOffer reports whether this leader may offer to sleep, because it has no work left for itself or for any member
// whose host is up.
func (n *Node) mayOffer() bool {
	if !n.isSettled() || !n.Established() || len(n.rounds.waiting) > 0 || !n.votes() || !n.isContent() {
		return false
	}
	ready := true
	for i := range n.peers { // The loop goes on, so that the shard gets in touch with all the hosts at once.
		p := &n.peers[i]
		ready = (n.isAway(p) || n.lacksNothing(p) && !n.shouldLeaveTo(p)) && ready
	}
	return ready
}

// lacksNothing reports whether a peer counts in quorums, has synced the whole log, and is due no further entry.
func (n *Node) lacksNothing(p *peer) bool {
	return n.acknowledges(p) && p.match == n.log.last && p.fitness != Damaged && p.rejoinRound == 0 && !n.seatIsOutdated(p)
}

// isAway reports whether a peer's host is gone, so that the group may sleep without it.
func (n *Node) isAway(p *peer) bool {
	return !n.isSelf(p) && n.contact(p.host).gone() && (p.boot == 0 || !n.answers(p))
}

// seatIsOutdated reports whether the log's record of a peer's store needs a Rejoin or Accept entry, although the peer
// already counts in quorums: see seatPeers.
func (n *Node) seatIsOutdated(p *peer) bool {
	return p.ticket.Vouched && n.servesWithout(p) || n.mayRecordMove(p) || n.hasLostAcceptance(p) && n.acceptedMajority(n.members, p.host)
}

// shouldLeaveTo reports whether this leader wants to give up its leadership, and a fitter peer could take it.
func (n *Node) shouldLeaveTo(p *peer) bool {
	return (n.host.Policy.Leaving() || n.onProbation) && n.maySucceed(p) && p.fitness < n.fitness()
}

func (n *Node) makeOffer() {
	s := &n.sleep
	s.offers++
	s.offer, s.trusted, s.since, s.last, s.round = s.offers, true, n.host.Now, n.log.last, n.rounds.current
	for i := range n.peers {
		p := &n.peers[i]
		if p.sleepsOn = 0; !n.isSelf(p) && !n.isAway(p) {
			n.heartbeat(p)
		}
	}
}

// sendOffer sends a peer the current offer to sleep instead of a heartbeat, and reports whether it did.
func (n *Node) sendOffer(p *peer) bool {
	if !n.offering() || n.isAway(p) {
		return false
	}
	Sleep{Offer: n.sleep.offer, HostBoot: n.host.Boot, Commit: n.commit}.Pack(n.Envelope(p.host))
	return true
}

func (n *Node) onSleep(offer Sleep) {
	s := &n.sleep
	s.offer, s.owesWord, s.since, s.last, s.leaderBoot = offer.Offer, true, n.host.Now, offer.Commit, offer.HostBoot
	n.host.Policy.NoteHeartbeat(&n.policy, false)
}

// answerOffer is a follower's part of Doze. A follower that cannot sleep yet answers as it would a heartbeat, and keeps the offer.
func (n *Node) answerOffer(willing bool) {
	s, c := &n.sleep, n.contact(n.leader)
	if willing && n.isSettled() && n.log.last == s.last && n.isContent() && !n.distrustsLeader() && n.role == follower && c.alive() && c.boot == s.leaderBoot {
		SleepReply{Offer: s.offer, HostBoot: n.host.Boot}.Pack(n.reply(n.leader))
		n.fallAsleep()
	} else if s.owesWord {
		HeartbeatReply{Applied: n.applied, Report: n.host.Policy.Report(&n.policy)}.Pack(n.reply(n.leader))
	}
	s.owesWord = false
}

func (n *Node) onSleepReply(p *peer, m *Message) {
	if reply := m.SleepReply(); n.offering() && reply.Offer == n.sleep.offer {
		n.observe(p, m)
		p.sleepsOn, p.applied, p.disowned = reply.HostBoot, n.sleep.last, !m.Accepted
	}
}

// sleepsWith reports whether a peer has taken this leader's offer to sleep, and its host is still answering the
// host-to-host heartbeats without having restarted.
func (n *Node) sleepsWith(p *peer) bool {
	if n.isSelf(p) {
		return true
	}
	c := n.contact(p.host)
	return c.alive() && c.boot == p.sleepsOn
}

// Alarm is why a sleeping node has to wake.
type Alarm uint8

// The reasons to wake.
const (
	NoAlarm Alarm = iota
	// MemberInDoubt means that another member may be behind, or may have restarted or otherwise changed. The group can
	// serve meanwhile.
	MemberInDoubt
	// LeaderLeaving means that this leader should transfer its leadership.
	LeaderLeaving
	// LeaderSuspected means that the failure detector has reported the leader's host. The alarm ends if that host answers.
	LeaderSuspected
	// LeadershipLost means that the leader's host has restarted or is silent, or that this leader has no quorum.
	LeadershipLost
)

// Alarm returns why this sleeping node must be woken with Rouse. It returns NoAlarm if there is no reason, or if the
// node is awake.
func (n *Node) Alarm() Alarm {
	s := &n.sleep
	if !s.asleep {
		return NoAlarm
	}
	doubt := s.accepted != n.host.Accepted
	if n.role == leader {
		return n.leadersAlarm(doubt)
	}
	switch c := n.contact(n.leader); {
	case c.silent || c.boot != s.leaderBoot:
		return LeadershipLost
	case c.suspected:
		return LeaderSuspected
	case doubt || c.lostAt > s.since:
		return MemberInDoubt
	}
	return NoAlarm
}

func (n *Node) leadersAlarm(doubt bool) Alarm {
	if !n.quorum(func(p *peer) bool { return n.isSelf(p) || p.sleepsOn != 0 && !n.contact(p.host).silent }) {
		return LeadershipLost
	}
	n.Recall()
	for i := range n.peers {
		p := &n.peers[i]
		if n.shouldLeaveTo(p) {
			return LeaderLeaving
		}
		if n.isSelf(p) {
			doubt = doubt || n.seatIsOutdated(p)
		} else if c := n.contact(p.host); c.alive() {
			doubt = doubt || c.boot != p.sleepsOn || c.lostAt > n.sleep.since || n.seatIsOutdated(p)
		}
	}
	if doubt {
		return MemberInDoubt
	}
	return NoAlarm
}

// Recall brings a sleeping node's view of the others up to date, as though its heartbeats had gone on.
func (n *Node) Recall() {
	switch {
	case !n.sleep.asleep:
	case n.role == leader:
		n.observeSelf()
		n.commits.noteMoved(n.host)
		for i := range n.peers {
			if p := &n.peers[i]; !n.isSelf(p) {
				n.recallPeer(p, n.contact(p.host))
			}
		}
	default:
		n.quietUntil = max(n.quietUntil, n.contact(n.leader).heardAt+n.host.ElectionTimeout)
	}
}

// recallPeer treats a host's replies to host-to-host heartbeats as heartbeat replies of its replica. A replica that was
// away when the group fell asleep, or has restarted since, counts as down until it replies itself.
func (n *Node) recallPeer(p *peer, c *contact) {
	if p.down = c.suspected || p.sleepsOn == 0 || c.boot != p.sleepsOn; p.sleepsOn != 0 && c.heardAt > p.heardAt {
		if p.heardAt, p.credit = c.heardAt, c.credit; p.fitness < Damaged { // Damaged and worse describe the replica, not its host, so keep those.
			p.fitness = c.fitness
		}
	}
}

// Wake ends the node's sleep so that it can serve a request. The other members wake as they get its messages.
func (n *Node) Wake() {
	s := &n.sleep
	if !s.asleep {
		return
	}
	n.Recall()
	if s.asleep, n.changed = false, true; n.role == leader {
		return
	}
	s.unconfirmed = true
	switch c := n.contact(n.leader); {
	case c.suspected || c.boot != s.leaderBoot:
		n.PeerDown(n.leader)
	case c.failingAt != 0 && !n.host.Elapsed(Patience, c.failingAt):
		n.PathFailing(n.leader)
	}
}

// Rouse wakes a sleeping node, and has it check on the other members at once. If all is well, the group then falls
// asleep again.
func (n *Node) Rouse() {
	if !n.sleep.asleep && (n.role != leader || n.sleep.offer == 0) {
		return
	}
	if n.Wake(); n.role == leader {
		n.sleep.offer, n.sleep.owesWord = 0, true
	} else if n.leader != 0 {
		n.sendWake(n.leader)
	}
}

// wakeFor wakes the node as far as an incoming message requires. It runs before the node handles the message.
func (n *Node) wakeFor(m *Message) {
	switch s := &n.sleep; {
	case m.Type.FromLeader() && m.Term >= n.term:
		s.asleep, s.unconfirmed, s.offer = false, false, 0
	case m.Type == MsgSleepReply: // An offer is repeated until it is answered, so answers may still come once the leader sleeps.
	case m.Type == MsgWake || m.Type == MsgHello || m.Type == MsgPreVote && !m.IsRehearsal(): // The sender misses the leader.
		n.Rouse()
	default:
		n.Wake()
	}
}

// endSleep runs before a node gives up its leader, or its own leadership. A leader wakes its followers, which may still
// be asleep.
func (n *Node) endSleep() {
	s := &n.sleep
	if s.trusted && n.role == leader {
		for i := range n.peers {
			if p := &n.peers[i]; p.sleepsOn != 0 {
				n.sendWake(p.host)
			}
		}
	}
	s.asleep, s.owesWord, s.offer = false, false, 0
}

// keepOthersAwake runs on each slow timer tick of a node that is awake. A follower that misses its leader's heartbeats
// wakes that leader. A replica that has stopped wakes every member, since the host-to-host heartbeats would otherwise
// suggest that it still serves.
func (n *Node) keepOthersAwake(heartbeats bool) {
	switch {
	case !n.sleep.trusted:
	case n.halted():
		for _, m := range n.members {
			if heartbeats && m.Host != n.host.ID {
				n.sendWake(m.Host)
			}
		}
	case n.role != leader && n.leader != 0 && (n.sleep.unconfirmed || n.host.In(Patience) > n.quietUntil):
		n.sendWake(n.leader)
	}
}

func (n *Node) sendWake(to backend.HostID) { n.Send(to, MsgWake).Needs = LevelSleep }
