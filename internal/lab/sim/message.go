package sim

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// checkMessage checks a message that a replica sends against what its disk has synced.
func (p *process) checkMessage(m *raft.Message) {
	w, g, stored := p.world, p.world.history(m.Group, m.Incarnation), p.stored[m.Group]
	if w.Messages {
		p.tracef("sends %s", describeMessage(m))
	}
	if m.Accepted && !p.lineage.accepted {
		w.fail("host %d sent %s, and its store has not been accepted", p.id, describeMessage(m))
	}
	if m.Type == raft.MsgFoundReply && m.Token != 0 && stored.Term < 2 {
		w.fail("host %d sent %s, and could still take the first entry of an earlier founding", p.id, describeMessage(m))
	}
	if m.Type == raft.MsgAppend && m.Term == 1 && len(m.Entries) > 0 && stored.Last < 2 {
		w.fail("host %d sent %s, and a crash could still leave it blank", p.id, describeMessage(m))
	}
	if m.Type == raft.MsgHeartbeat && m.Term == 0 && m.Commit == 0 { // a roll call sends it, and no replica heeds it
		return
	}
	if m.Type.FromLeader() {
		g.elect(p, m.Term)
		if m.Commit > g.commit() { // its replica was removed in the round in which it committed
			g.advance(backend.Position{Index: m.Commit, Term: m.Term}, nil)
			g = w.history(m.Group, m.Incarnation)
		}
	}
	if m.Incarnation == g.incarnation && !slices.Contains(g.speakers, p.id) && (m.Type.FromLeader() || m.Type == raft.MsgPreVote || m.Type == raft.MsgVote) {
		g.speakers = append(g.speakers, p.id)
	}
	if m.Standing != backend.Stale {
		g.countedAt[p.lineage] = w.now
	}
	grant := (m.Type == raft.MsgVoteReply || m.Type == raft.MsgPreVoteReply) && !m.Reject
	// In a bootstrap, the first initial member leads before it has its ticket, but only to distribute the first
	// snapshot.
	leads := m.Type.FromLeader() && (m.Term > 1 || m.Commit > 1 || len(m.Entries) > 0)
	complaint := ""
	switch {
	case stored.Standing == backend.Stale && (grant || m.Type == raft.MsgVote || m.Type == raft.MsgPreVote || leads):
		complaint = "is stale"
	case m.Standing > stored.Standing || (m.Standing != backend.Stale && m.Ticket != stored.Ticket && !slices.Contains(p.givenUp, heldTicket{m.Group, m.Incarnation, m.Ticket})):
		complaint = "has not synced that standing"
	case grant && m.PreVoteReply().Purpose != raft.Rehearsal && stored.Standing == backend.Unproven && stored.Ticket.Proof.Term == 0:
		complaint = "has met a recovery" // and every one here is real
	case m.Pinned != (backend.Level{}) && !p.floors[g.kind].Covers(m.Pinned):
		complaint = "has not synced that floor"
	case m.Type == raft.MsgVoteReply && grant && (stored.Term != m.Term || stored.Vote != m.To):
		complaint = "has not synced that vote"
	case m.Type == raft.MsgVoteReply && grant && p.votes[g.ballot(m.Term)]:
		complaint = "has granted that vote before"
	case m.Type == raft.MsgAppendReply && !m.Reject && (stored.Term != m.Term || !g.holdsPrefix(&stored, m.Term, m.Index)):
		complaint = "has not synced that much of the leader's log"
	case (grant || m.Type == raft.MsgAppendReply) && !slices.Contains(g.speakers, m.To):
		complaint = "answers another history"
	case !backend.FirstLevel.Join(m.Needs).Covers(g.levelOf(m)):
		complaint = "has not said what level that needs"
	}
	if complaint != "" {
		w.fail("host %d sent %s, and %s", p.id, describeMessage(m), complaint)
	}
	p.noteMessage(m, g, stored, grant)
}

// noteMessage records what a message that has passed its checks shows.
func (p *process) noteMessage(m *raft.Message, g *group, stored backend.Replica, grant bool) {
	w := p.world
	switch m.Type {
	case raft.MsgAppend:
		// If the entry before these was never sent or synced, the sender must have made that entry, and so must have
		// led its term. No follower can accept these entries yet, so they are checked when they appear again.
		term := m.LogTerm
		if g.entries[backend.Position{Index: m.Index, Term: term}] == nil {
			if !p.stood[g.ballot(term)] && g.leaders[term] != p {
				w.fail("host %d sent %s, after an entry that nobody made", p.id, describeMessage(m))
			}
			g.elect(p, term)
			break
		}
		for i := range m.Entries {
			term = g.see(&m.Entries[i], term).Term
		}
		p.checkAppendSize(g, m)
	case raft.MsgSleepReply:
		p.checkSleep(g, m)
	case raft.MsgWake:
		w.reach("replica wakes another")
	case raft.MsgHeartbeatReply:
		g.confirmedAt = w.now
	case raft.MsgPreVote, raft.MsgVote:
		// A former leader may cite a Rejoin entry of its own that it has neither sent nor synced. No other entry can
		// ever have that position.
		if at := m.Ticket.Proof; g.entries[at] == nil && (p.stood[g.ballot(at.Term)] || g.leaders[at.Term] == p) {
			g.quoted = append(g.quoted, backend.Seat{Host: m.To, Began: m.Ticket.Began, Proof: at})
		}
		if m.Type == raft.MsgVote {
			p.stood[g.ballot(m.Term)] = true
		}
	case raft.MsgVoteReply:
		p.votes[g.ballot(m.Term)] = p.votes[g.ballot(m.Term)] || grant
		fallthrough
	case raft.MsgTakeOver, raft.MsgChunk:
		w.ambush(pick(w, p.host, w.host(m.To)))
	case raft.MsgRepairReply:
		w.reach("snapshot offered to a damaged replica")
	default:
	}
	if m.Type == raft.MsgChunk {
		w.noteChunk(m)
	}
}

// holdsPrefix reports whether a stored log equals that of a term's leader up to an index.
func (g *group) holdsPrefix(r *backend.Replica, term, index uint64) bool {
	if index > r.Last {
		return false
	}
	at, e := positionIn(r, index), g.firstOf[term]
	if index <= r.Base.Index || at.Term == term || e == nil {
		return true
	}
	for e.Index > index {
		e = e.previous
	}
	return e.Index == index && e.Term == at.Term
}

// checkArrival makes sure that no release is given what it cannot read.
func (p *process) checkArrival(m *raft.Message) {
	p.world.noteChunkArrival(m)
	if m.Type == raft.MsgAppendReply && !m.Reject {
		p.noteAppendReply(m)
	}
	if len(m.Entries) == 0 && len(m.Data) == 0 && m.Type <= raft.MsgSilence {
		return
	}
	if level := p.world.history(m.Group, m.Incarnation).levelOf(m); !p.release.supports().Covers(level) {
		p.world.fail("%s, of level %v, reached release %q", describeMessage(m), level, p.release.Name)
	}
}

// levelOf returns the level that is needed to read a message, judged by its content and not by what it claims to need.
func (g *group) levelOf(m *raft.Message) backend.Level {
	level := backend.FirstLevel
	for i := range m.Entries {
		level = level.Join(m.Entries[i].Level)
	}
	switch m.Type {
	case raft.MsgSnapshot, raft.MsgRepairReply:
		header, err := backend.DecodeSnapshot(m.Data)
		if err != nil {
			g.world.fail("host %d offered a malformed snapshot: %v", m.From, err)
		}
		if streamed := m.Type == raft.MsgSnapshot && header.Size == 0 && header.Levels.Active.Covers(raft.LevelStreams); header.Thin && !streamed {
			g.world.fail("host %d offered a thin snapshot", m.From)
		}
		g.checkSnapshot(m.From, &header)
		g.blobLevels[blobOffer{m.From, header.Blob}] = header.Levels.Active
		return header.Levels.Active
	case raft.MsgSleep, raft.MsgSleepReply, raft.MsgWake, raft.MsgPulse, raft.MsgPulseReply:
		return raft.LevelSleep
	case raft.MsgChunk:
		if m.Reject && len(m.Data) == 0 {
			return level
		}
		return level.Join(g.blobLevels[blobOffer{m.From, m.Token}])
	default:
		return level
	}
}
