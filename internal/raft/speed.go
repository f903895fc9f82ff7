package raft

import (
	"cmp"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// To a leader whose own links are slow, its group looks overloaded. Only a measurement can tell the two apart. So while writes are refused
// or given up, the leader times its paths with padding. If some are slow again and again, it has a successor time its own as it rehearses, and hands
// over if more of those are quick. Quick is several times what the leader's host carries, which no link is that is only as full as the leader's.
// The host is then unfit to lead until its slow paths have proved quick.

// The bounds of what a quick path carries there and back in a timingTime. The least is more than the burst that a limit of rate usually lets pass.
// The most keeps padding off links that carry much already. There a leader's processor may be the limit, and padding says little about that.
const leastQuickBytes, mostQuickBytes = 256 << 10, 4 << 20

// timing is the last measurement of a path. It begins with one padding and doubles them, so a slow path is given little.
type timing struct {
	number           uint64
	began            time.Duration
	goal, sent, back int
	open             bool
	// late is what [Host.Late] was when it began.
	late time.Duration
	// slowRuns counts the timings in a row, up to this one, that have missed their goals.
	slowRuns int
	// header is that of its messages.
	header Message
}

// strain is the most bytes that have lately been on their way as one of a group's writes was refused or given up, and when that was.
type strain struct {
	bytes int
	at    time.Duration
}

// current returns the bytes, or 0 if there is no strain.
func (s *strain) current(h *Host) int {
	if h.Elapsed(Memory, s.at) {
		return 0
	}
	return s.bytes
}

// Strained says that a write was refused or given up, with so many bytes on their way. A follower tells its leader with each heartbeat.
func (n *Node) Strained(bytes int) {
	if bytes >= n.strain.bytes || n.host.Elapsed(Timeout, n.strain.at) {
		n.strain = strain{max(bytes, 1), n.host.Now}
	}
}

// NoteTraffic follows each message that is sent or received.
func (h *Host) NoteTraffic(m *Message) {
	if !m.IsPadding() {
		h.trafficHere += uint64(SizeOf(m.Entries) + len(m.Data))
	}
}

// quickBytes returns what a path must carry to be quicker than this leader's could be, if they were only full.
func (n *Node) quickBytes() int {
	return max(leastQuickBytes, 2*n.host.traffic, n.strain.current(n.host))
}

// timePath begins a timing, unless one has begun lately, for any group.
func (h *Host) timePath(header Message, goal int, gap Ticks) {
	p := h.path(header.To)
	if t := &p.timing; (t.number == 0 || h.Elapsed(gap, t.began)) && !t.open && !h.doubts(header.To) {
		if h.Elapsed(2*strandedTime, t.began) {
			t.slowRuns = 0
		}
		*t = timing{number: t.number + 1, began: h.Now, late: h.Late, goal: goal, open: true, slowRuns: t.slowRuns, header: header}
		h.sendTimed(t)
	}
}

func (n *Node) paddingFor(to backend.HostID) Message {
	return Message{Type: MsgForward, From: n.host.ID, To: to, Group: n.group, Incarnation: n.incarnation, Entries: padding, Overdue: true}
}

func (h *Host) sendTimed(t *timing) {
	if t.sent < t.goal && t.sent-t.back < 2*leastQuickBytes {
		m := h.Outbox.Add(t.header.To)
		*m = t.header
		m.Index, t.sent = t.number, t.sent+paddingBytes
	}
}

// takeTimed follows the return of padding. An earlier build returns it without its number, so a path to that is never quick.
func (h *Host) takeTimed(t *timing, number uint64) {
	if t.open && number == t.number && !h.Elapsed(timingTime, t.began) {
		t.back += paddingBytes
		h.sendTimed(t)
		h.sendTimed(t)
	}
}

// endTiming runs on each beat. A timing for which this host was too busy shows no slow path: an overload would keep its successor as busy.
func (h *Host) endTiming(t *timing) {
	if !t.open || !h.Elapsed(timingTime, t.began) {
		return
	}
	if t.open = false; t.back >= t.goal {
		t.slowRuns = 0
	} else if h.Late-t.late < h.Span(timingTime/2) {
		t.slowRuns++
	}
}

// isSlow reports whether a path has been found slow twice. Once may have been a stall.
func (h *Host) isSlow(to backend.HostID) bool {
	t := &h.path(to).timing
	return t.slowRuns >= 2 && !h.Elapsed(2*strandedTime, t.began)
}

// watchSpeed runs on each beat of a leader. Three trips of padding show whether writes queue for a path, and add little to an overload.
// A successor needs five in the same time, so no narrow difference moves the leadership.
func (n *Node) watchSpeed() {
	h, goal, slow := n.host, n.quickBytes(), false
	if n.strain.current(h) == 0 || goal > mostQuickBytes || !n.HasOtherVoters() {
		return
	}
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) && n.answers(p) {
			gap := strandedTime
			if h.path(p.host).timing.slowRuns >= 2 {
				gap = retimingGap // nobody has done better, and the path has no room to spare
			}
			h.timePath(n.paddingFor(p.host), leastQuickBytes/4, gap)
			slow = slow || h.isSlow(p.host)
		}
	}
	if slow && !n.HandingOver() && h.Now >= n.handover.deadline && n.startHandover(n.successor(Stalled)) {
		n.handover.contact, n.handover.quickBytes = quicker, goal
	}
}

// rehearsedQuickPaths times this successor's paths, and returns how many members it reaches quickly, itself included. It returns 0 unless they are a majority.
func (n *Node) rehearsedQuickPaths() (count uint64) {
	h, goal := n.host, n.rehearsal.quickBytes
	quick := func(host backend.HostID) bool {
		t := &h.path(host).timing
		return host == h.ID || t.back >= goal && !h.Elapsed(strandedTime, t.began)
	}
	for i := range n.peers {
		p := &n.peers[i]
		if !n.isSelf(p) && p.answer != silent {
			h.timePath(n.paddingFor(p.host), goal, strandedTime)
		}
		if quick(p.host) {
			count++
		}
	}
	if !majority(n.members, quick) {
		return 0
	}
	return count
}

// isOutdone reports whether a successor's count of quick paths is more than this leader's of those that are not slow. If so, its host becomes unfit.
// The slow ones are timed once more after the successor's: all paths may have been slow, and have recovered between the two.
func (n *Node) isOutdone(quickPaths uint64) bool {
	h, since, own, retimed := n.host, &n.handover.outdoneAt, uint64(0), true
	for i := range n.peers {
		if p := &n.peers[i]; n.inContact(p) && !h.isSlow(p.host) {
			own++
		}
	}
	if quickPaths <= own {
		return false
	}
	*since = cmp.Or(*since, h.Now)
	for i := range n.peers {
		if p := &n.peers[i]; n.inContact(p) && h.isSlow(p.host) {
			if h.path(p.host).timing.began < *since {
				h.timePath(n.paddingFor(p.host), leastQuickBytes/4, 0)
			}
			t := &h.path(p.host).timing
			retimed = retimed && t.began >= *since && !t.open
		}
	}
	if retimed {
		n.blameLinks(h.isSlow)
	}
	return retimed
}

// blameLinks makes this host unfit to lead until some of its paths have proved quick. As a follower it may look healthy, and be asked to lead again at once.
func (n *Node) blameLinks(slow func(backend.HostID) bool) {
	h := n.host
	for i := range n.peers {
		if p := &n.peers[i]; !n.isSelf(p) && n.answers(p) && slow(p.host) {
			blame := blamed{n.paddingFor(p.host), min(max(leastQuickBytes, n.handover.quickBytes, n.strain.current(h)), mostQuickBytes), h.In(LongestBackOff)}
			h.blamed = append(slices.DeleteFunc(h.blamed, func(b blamed) bool { return b.header.To == p.host }), blame)
			h.blamedUntil = h.In(blameTime)
		}
	}
}

// blamed is a path that has cost this host a leadership. It is timed against goal from some time on.
type blamed struct {
	header Message
	goal   int
	from   time.Duration
}

// watchBlamed runs on each beat. The blame ends by itself too, since a path may be too long to prove quick, or lead to a host that is gone.
func (h *Host) watchBlamed() {
	h.blamed = slices.DeleteFunc(h.blamed, func(b blamed) bool {
		if h.Now >= b.from {
			h.timePath(b.header, b.goal, LongestBackOff)
		}
		t := &h.path(b.header.To).timing
		return t.began >= b.from && t.back >= b.goal || h.Now >= h.blamedUntil
	})
}
