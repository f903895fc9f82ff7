package sim

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A seed may draw tiny chunks for a slow disk or a narrow link. Its snapshots then need more than any fixed
// time, though nothing is wrong. So a wait that is late goes on while they get further, for as long as their chunks have cost.

// overtime is what the chunks have earned one wait.
type overtime struct {
	// arrived is how many chunks each replica has had of the snapshot that it has got furthest in.
	// A chunk that comes again earns nothing, even if it is of another snapshot, or goes to another process.
	arrived map[puller]uint64
	// installed has those that have stored a snapshot since their first chunk. That may be
	// too old by now, or mend only part of the damage, so the count starts once more.
	// It does so only once, and so the overtime has a bound.
	installed map[puller]bool
	earned    time.Duration
	// movedAt is when the last was earned, or when the wait began.
	movedAt time.Duration
}

type puller struct {
	host  backend.HostID
	group backend.GroupID
}

// noteChunkArrival credits a new chunk with the time since the last, or with the most that it can have taken by itself if that is less.
func (w *world) noteChunkArrival(m *raft.Message) {
	o, to := &w.overtime, puller{m.To, m.Group}
	if o.arrived == nil || m.Type != raft.MsgChunk || len(m.Data) == 0 || m.Index < o.arrived[to] {
		return
	}
	// A request and an answer, each with a round, and a read between them. Each takes up to one and a half of its typical time.
	cost := 3*(w.latency+w.roundGap+w.syncTime) + w.crossingTime(m)
	o.arrived[to], o.earned, o.movedAt = m.Index+1, o.earned+min(cost, w.now-o.movedAt), w.now
}

func (o *overtime) noteInstall(by puller) {
	if o.arrived[by] > 0 && !o.installed[by] {
		o.installed[by], o.arrived[by] = true, 0
	}
}

// isLate reports whether a wait is past its deadline, and has used up its overtime, or has had no new chunk for as long as it takes to finish after the last.
func (w *world) isLate(deadline time.Duration) bool {
	o := &w.overtime
	return w.now >= deadline && (w.now >= deadline+o.earned || w.now >= o.movedAt+afterLastChunk*w.electionTimeout)
}

// afterLastChunk is how many election timeouts a replica has to install its snapshot, catch up and be proven, in overtime.
const afterLastChunk = 10

// crossingTime is how long a message takes up a narrow link.
func (w *world) crossingTime(m *raft.Message) time.Duration {
	if m.Type != raft.MsgChunk {
		return 0
	}
	return w.chunkTime * time.Duration(len(m.Data)) / time.Duration(w.limits.ChunkBytes)
}

// cross returns when a segment has arrived whole, whose first byte could arrive at some time. Chunks and entries take
// their turns on a connection. Meanwhile their bytes show that it is alive.
func (s *socket) cross(seg *segment, at time.Duration) time.Duration {
	w := s.owner.world
	var takes time.Duration
	if len(seg.messages) > 0 && w.crossingTime(&seg.messages[0]) > 0 {
		w.reach("chunk crosses a narrow link")
		takes = w.crossingTime(&seg.messages[0])
	}
	for i := range seg.messages {
		takes += w.entryByteTime * time.Duration(raft.SizeOf(seg.messages[i].Entries))
	}
	if takes == 0 {
		return at
	}
	at = max(at, s.arrivalAt)
	end := at + takes
	for ; at < end; at += w.electionTimeout / 10 {
		w.after(at-w.now, func() { s.far.receive(segment{partial: true}, packet{}) })
	}
	return end
}
