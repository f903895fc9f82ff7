package sim

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A run writes a few kilobytes, and so would never meet the limits of production.
// Each seed shrinks some of them, and the observer counts how often they are met.

// catchUpBytesPerSecond is about as fast as the busiest storm writes.
const catchUpBytesPerSecond = 8000

// drawLimits shrinks none of the limits, some, or all.
func (w *world) drawLimits(p *plan) {
	share, l := pick(w, 0, 0.3, 0.6, 1), raft.DefaultLimits()
	shrink(w, share, &l.AppendBytes, 1, 100, 600)
	shrink(w, share, &l.InFlightBytes, 1, 300, 2000)
	shrink(w, share, &l.LoadBytes, 1, 100, 600)
	shrink(w, share, &l.WindowBytes, 500, 1000)
	shrink(w, share, &l.OvertakeBytes, 500, 4000)
	shrink(w, share, &l.LateBytes, 1, 500)
	shrink(w, share, &l.Questions, 1, 3)
	shrink(w, share, &l.Permits, 1, 2)
	shrink(w, share, &l.SweepReplicas, 1, 2)
	shrink(w, share, &l.ApplyBytes, 1, 100, 600)
	shrink(w, share, &l.Queries, 1, 2)
	shrink(w, share, &l.PutOffBytes, 1, 300)
	shrink(w, share, &l.MinKeepBytes, 16, 800)
	shrink(w, share, &l.MaxKeepBytes, 800, 1500)
	shrink(w, share, &l.ChunkBytes, 64, 128, 256)
	shrink(w, share, &l.ServedChunks, 1, 2)
	shrink(w, share, &l.Sessions, 1, 2, 3)
	shrink(w, share, &l.SessionRecords, 1, 3)
	shrink(w, share, &l.Records, 2, 6)
	shrink(w, share, &l.ResultBytes, 1, 32)
	shrink(w, share, &p.storeStepBytes, 200, 3000, 10_000)
	p.snapshotPaddedBytes = pick(w, 0, 0, 150, 500)
	if w.chance(0.005) { // several of the backend's chunks, which are too dear for every seed
		p.snapshotPaddedBytes, p.groupCount = backend.ChunkBytes*pick(w, 1, 2), 1
		l.ChunkBytes = backend.ChunkBytes / pick[int64](w, 1, 2)
	}
	// A replica catches up by one batch in each round trip and sync. Where those are slow, the smallest batches could
	// not get it through a storm's log within healingTime, so the limits have a minimum.
	least := int((2*p.latency + 3*p.syncTime) * catchUpBytesPerSecond / time.Second)
	l.InFlightBytes = max(l.InFlightBytes, least)
	l.LoadBytes = max(l.LoadBytes, least)
	l.ApplyBytes = max(l.ApplyBytes, least)
	if p.storeStepBytes != 0 {
		p.storeStepBytes = max(p.storeStepBytes, least)
	}
	l.PutOffBytes = min(l.PutOffBytes, l.ApplyBytes)
	if share > 0 { // Otherwise a run ends before any follower is late.
		l.CalmBatches = 1
	}
	p.limits = l
}

func shrink[T any](w *world, chance float64, limit *T, choices ...T) {
	if w.chance(chance) {
		*limit = pick(w, choices...)
	}
}

// drawTimeouts leaves an election enough time for the plan's network and disks.
func (w *world) drawTimeouts(p *plan) {
	p.electionTimeout = pick(w, 300*ms, time.Second, time.Second, 2*time.Second)
	if p.latency+p.syncTime > p.electionTimeout/10 {
		p.electionTimeout = max(p.electionTimeout, time.Second)
	}
	p.requestTimeout = p.electionTimeout * pick[time.Duration](w, 3, 3, 5)
}

// follower is another host's replica, as one term's leader sends to it.
type follower struct {
	ballot
	host backend.HostID
}

// flow is the last entry that a follower was sent, and the last index that it acknowledged.
type flow struct {
	sent         backend.Position
	acknowledged uint64
}

// checkAppendSize demands that an append keeps to the limits on its size. Its last entry may be the one that exceeds a
// limit.
func (p *process) checkAppendSize(g *group, m *raft.Message) {
	if len(m.Entries) == 0 {
		return
	}
	w, last, bytes := p.world, &m.Entries[len(m.Entries)-1], 0
	for i := range m.Entries[1:] {
		bytes += m.Entries[i].Size()
	}
	if bytes > max(w.limits.AppendBytes, w.limits.LoadBytes) {
		w.fail("host %d sent %s, which is larger than an append may be", p.id, describeMessage(m))
	}
	sent := backend.Position{Index: last.Index, Term: last.Term}
	if next := g.entries[backend.Position{Index: last.Index + 1, Term: last.Term}]; next != nil && bytes+last.Size()+next.Size() > w.limits.AppendBytes {
		w.reach("append cut by its size")
	}
	to := follower{g.ballot(m.Term), m.To}
	p.flows[to] = flow{sent, p.flows[to].acknowledged}
}

// noteAppendReply counts the replies that find a full window, with more entries waiting behind it.
func (p *process) noteAppendReply(m *raft.Message) {
	w, g := p.world, p.world.history(m.Group, m.Incarnation)
	from := follower{g.ballot(m.Term), m.From}
	f, inFlight := p.flows[from], 0
	for e := g.entries[f.sent]; f.acknowledged > 0 && e.Index > f.acknowledged; e = e.previous {
		inFlight += e.Size()
	}
	if inFlight >= w.limits.InFlightBytes && g.entries[backend.Position{Index: f.sent.Index + 1, Term: m.Term}] != nil {
		w.reach("flow control holds entries back")
	}
	p.flows[from] = flow{f.sent, max(f.acknowledged, m.Index)}
}

func (w *world) noteChunk(m *raft.Message) {
	if m.Chunk().Last {
		w.reach("state streamed to a new replica")
	}
	if m.Index == 3 {
		w.reach("snapshot of many chunks sent")
	}
	if int64(m.Index)*w.limits.ChunkBytes == backend.ChunkBytes {
		w.reach("snapshot of several stored chunks sent")
	}
}

// mayHaveForgotten reports whether the group has applied more commands than its session table must hold.
func (g *group) mayHaveForgotten() bool {
	l, applied := &g.world.limits, 0
	for ; g != nil; g = g.parent {
		if applied += len(g.images); g.forgotSessions {
			return true
		}
	}
	return applied > min(l.Sessions, l.SessionRecords, l.Records)
}
