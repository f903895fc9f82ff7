package raft

import "github.com/afloat-raft/afloat/backend"

// replicate sends a peer what it should have next.
func (n *Node) replicate(p *peer) {
	if !n.feeds(p) {
		return
	}
	if p.next <= n.log.base.Index && p.mode != installing {
		p.mode, p.prod = installing, true
	}
	if p.prod {
		p.prod, p.waitingSince = false, n.host.Now
		if p.mode == installing {
			n.offerSnapshot(p)
		} else {
			n.sendAppend(p, nil)
		}
	}
	for p.mode == streaming && p.next <= n.log.last && !p.parked && p.inFlightBytes < n.host.Limits.InFlightBytes && !n.withholds(p) {
		entries := n.log.inMemory(p.next, n.log.last, n.host.Limits.AppendBytes)
		if len(entries) == 0 {
			return // TakeLoad will ask for them
		}
		n.sendAppend(p, entries)
	}
}

// feeds reports whether a peer is sent entries yet. A learner waits until the
// leader has committed in its term. Otherwise it could be left with the newest
// log of all: unable to campaign, and refusing its vote to a replica that holds
// its uncommitted promotion, and so needs that vote.
func (n *Node) feeds(p *peer) bool { return p.role != backend.Learner || n.Established() }

// sendAppend sends entries from p.next on, stopping before any that the peer cannot read.
func (n *Node) sendAppend(p *peer, entries []backend.Entry) {
	needs := backend.FirstLevel
	for i := range entries {
		if level := entries[i].Level; !needs.Covers(level) {
			if !p.canRead(level) {
				entries, p.parked = entries[:i], true
				break
			}
			needs = needs.Join(level)
		}
	}
	if p.inFlightBytes == 0 {
		p.waitingSince = n.host.Now
	}
	m := n.Send(p.host, MsgAppend)
	m.Index, m.LogTerm, m.Commit, m.Entries = p.next-1, n.log.term(p.next-1), n.commit, entries
	m.Require(n.kind, needs)
	if n.canWait(p) {
		m.Token = AtLeisure
		p.leisureUntil += int64(sizeOf(entries) / 4)
	}
	p.next += uint64(len(entries))
	p.inFlightBytes += sizeOf(entries)
}

func (n *Node) onAppendReply(p *peer, m *Message) {
	n.observe(p, m)
	switch {
	case m.Index > n.log.last:
	case m.Reject:
		n.onRejection(p, m)
	case p.mode == streaming:
		n.onProgress(p, m.Index)
	case p.mode == installing && max(p.match, m.Index) < n.log.base.Index:
		// It still needs a snapshot. If it has just installed an older one, it is offered the next.
		p.prod = p.prod || m.Index > p.match
		p.match = max(p.match, m.Index)
	default:
		p.match = max(p.match, m.Index)
		if p.match+1 >= p.next || p.mode == installing {
			if p.mode == installing {
				p.rejoinAt = 0 // the snapshot may have skipped it
			}
			p.mode, p.next, p.inFlightBytes, p.parked, p.prod = streaming, p.match+1, 0, false, false
			p.missed, p.leisureUntil = n.log.last, n.log.addedBytes+int64(n.host.Limits.InFlightBytes)
		}
	}
}

func (n *Node) onProgress(p *peer, index uint64) {
	if index <= p.match {
		return
	}
	// Entries are taken to be of one size. The estimate is exact when it matters: at zero.
	if sent := p.next - 1; index >= sent {
		p.inFlightBytes, p.next = 0, index+1
	} else {
		p.inFlightBytes = int(uint64(p.inFlightBytes) * (sent - index) / (sent - p.match))
	}
	p.match, p.waitingSince, p.busyUntil = index, n.host.Now, n.host.Now+n.host.HeartbeatInterval()/2
}

// onRejection steps back to where the logs may agree, a term at a time.
func (n *Node) onRejection(p *peer, m *Message) {
	current := m.Index > p.match && (p.mode == streaming || (p.mode == probing && m.Index == p.next-1))
	if !current {
		return
	}
	agreed := n.log.mayAgreeUpTo(backend.Position{Index: m.Commit, Term: m.LogTerm})
	p.mode, p.next, p.prod = probing, max(min(agreed+1, m.Index), p.match+1), true
}

// watch runs once a heartbeat. An empty append finds out whether messages to a
// quiet peer were lost, without sending their entries twice if they were not.
func (n *Node) watch(p *peer) {
	switch {
	case p.rejoinAt != 0 && p.rejoinAt <= min(n.settled, p.match) && p.standing != backend.Proven:
		p.rejoinAt = 0 // it has missed the entry somehow
	case n.isSelf(p):
	case !n.answers(p):
		if p.mode == streaming {
			p.mode = probing
		}
	case p.mode != streaming:
		p.prod = true
	case p.match+1 < p.next && n.host.Now-p.waitingSince >= n.host.HeartbeatInterval():
		p.prod = true
	}
}

// keepAfter returns the index after which entries are still to be sent to someone.
func (n *Node) keepAfter() uint64 {
	index := n.log.last
	for i := range n.peers {
		if p := &n.peers[i]; n.role == leader && p.mode == streaming && !p.parked && !n.isSelf(p) && !n.withholds(p) {
			index = min(index, p.next-1)
		}
	}
	return index
}

// Load asks for stored entries on behalf of a follower.
type Load struct {
	First, Last uint64
	host        backend.HostID
	term        uint64
}

// WantsLoad reports whether TakeLoad has something to ask for, at leisure or not.
func (n *Node) WantsLoad(atLeisure bool) bool { return n.starved(atLeisure) != nil }

// TakeLoad returns a read to make. Its outcome must go to Loaded.
func (n *Node) TakeLoad(atLeisure bool) Load {
	p := n.starved(atLeisure)
	p.loading = true
	return Load{First: p.next, Last: n.log.firstInMemory() - 1, host: p.host, term: n.term}
}

// canWait reports whether a peer's next entries may be sent at leisure: it missed them
// while it was away, the group commits without it, and it gains quickly on the group's
// new writes. Those are sent at full speed, so it catches up however little leisure allows.
func (n *Node) canWait(p *peer) bool {
	return p.next <= min(p.missed, n.commit) && n.log.addedBytes < p.leisureUntil && n.due <= n.commit &&
		n.quorum(func(q *peer) bool {
			return n.isSelf(q) || (q != p && n.answers(q) && q.match >= max(n.settled, n.termStart))
		})
}

func (n *Node) starved(atLeisure bool) *peer {
	if n.role != leader {
		return nil
	}
	// The tail is what has been written since the peer fell behind. One that only
	// trickled after a busy group would never catch up.
	inMemory, window := n.log.firstInMemory(), min(max(n.host.Limits.LoadBytes, n.log.tailBytes), n.host.Limits.InFlightBytes)
	if atLeisure {
		window = n.host.Limits.LoadBytes
	}
	for i := range n.peers {
		p := &n.peers[i]
		if n.log.base.Index < p.next && p.next < inMemory && p.mode == streaming &&
			!p.loading && !p.parked && p.inFlightBytes < window && !n.isSelf(p) && n.feeds(p) && !n.withholds(p) && n.canWait(p) == atLeisure {
			return p
		}
	}
	return nil
}

// Loaded sends the entries that a Load asked for, or none if the read failed. It
// reports whether the load is still current, and so should have succeeded.
func (n *Node) Loaded(load Load, entries []backend.Entry) (current bool) {
	p := n.peer(load.host)
	if n.role != leader || n.term != load.term || p == nil {
		return false // only a leader's log stands still
	}
	p.loading = false
	current = load.First > n.log.base.Index
	if current && len(entries) > 0 && p.mode == streaming && p.next == load.First {
		n.sendAppend(p, entries)
	}
	return current
}
