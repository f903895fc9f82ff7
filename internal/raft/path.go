package raft

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// The transport judges a path only by what is sent on it, so one that loses large packets looks sound while it carries small ones.
// A host that needs to know tries it: it sends padding, which the other end returns. If that is lost, both ends get the verdict.

// path is what a host knows of its path to another.
type path struct {
	// failedAt is the transport's last verdict against it, and provenAt is when padding last came back. They are 0 for never.
	failedAt, provenAt time.Duration
	// nextTry is when padding may be sent again, and lost is how often in a row it has not come back.
	nextTry time.Duration
	lost    uint8
	// carriedAt is when that host last acknowledged an entry of any group. It has done so for this shard
	// carriedHere times since the last [Host.WatchPaths], and by then carried times for all shards.
	carriedAt            time.Duration
	carriedHere, carried uint64
	timing               timing
}

// paddingBytes fill the largest packet of any common network.
const paddingBytes = 16 << 10

var padding = []backend.Entry{{Kind: backend.EntryNoop, Level: backend.FirstLevel, Data: make([]byte, paddingBytes)}}

func (h *Host) path(to backend.HostID) *path {
	p := h.paths[to]
	if p == nil {
		if h.paths == nil {
			h.paths = map[backend.HostID]*path{}
		}
		p = &path{}
		h.paths[to] = p
	}
	return p
}

// WatchPaths runs on each beat. It lets a shard see what the links have carried for the others:
// add returns the whole host's new count of acknowledgements by a peer, or with this host's id, of its traffic.
func (h *Host) WatchPaths(add func(to backend.HostID, n uint64) uint64) {
	total := add(h.ID, h.trafficHere)
	h.traffic += int(total-h.trafficSeen) - h.traffic/int(Timeout/Beat)
	h.trafficHere, h.trafficSeen = 0, total
	h.watchBlamed()
	for to, p := range h.paths {
		h.endTiming(&p.timing)
		if carried := add(to, p.carriedHere); carried != p.carried {
			p.carriedAt, p.carriedHere, p.carried = h.Now, 0, carried
		}
	}
}

// PathFailing notes that the path to a host carries entries badly or not at all, though it may carry heartbeats.
func (h *Host) PathFailing(to backend.HostID) { h.path(to).failedAt = max(h.Now, 1) }

// failedAsLately reports whether the path to one host was failing at about the time that the path to another last was.
func (h *Host) failedAsLately(to, as backend.HostID) bool {
	at := h.path(to).failedAt
	return at != 0 && at+h.Span(Patience) > h.path(as).failedAt
}

// doubts reports whether the path to a host has failed, and has not been proven since. A doubt ends by itself too, since an earlier build returns no padding.
func (h *Host) doubts(to backend.HostID) bool {
	p := h.path(to)
	return p.failedAt > p.provenAt && !h.Elapsed(LongestBackOff, p.failedAt)
}

// tryPath sends padding, unless this host has done so lately for any group. Padding that is lost holds up all
// that follows it on the data lane, and can cost this host its leaderships, so each loss doubles the wait.
func (n *Node) tryPath(to backend.HostID) {
	if p := n.host.path(to); n.host.Now >= p.nextTry {
		p.nextTry, p.lost = n.host.In(paddingGap<<p.lost), min(p.lost+1, 2)
		m := n.Send(to, MsgForward)
		m.Entries, m.Overdue = padding, true
	}
}

// IsPadding reports whether a message is for [Host.TakePadding].
func (m *Message) IsPadding() bool { return m.Type == MsgForward && m.Token == 0 && len(m.Entries) > 0 }

// TakePadding returns another host's padding, or notes that its own has come back.
func (h *Host) TakePadding(m *Message) {
	if m.Overdue {
		back := h.Outbox.Add(m.From)
		back.Type, back.From, back.Group, back.Incarnation, back.Entries = MsgForward, h.ID, m.Group, m.Incarnation, padding
		back.Index = m.Index
		return
	}
	p := h.path(m.From)
	p.provenAt, p.nextTry, p.lost = h.Now, min(p.nextTry, h.In(Timeout)), 0
	h.takeTimed(&p.timing, m.Index)
}
