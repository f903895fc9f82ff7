package sim

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A seed may draw tiny snapshot chunks together with a slow disk or a narrow link. Its snapshots then need more than
// any fixed time, though nothing is wrong. So world.await extends its deadline while snapshots make progress, by at
// most the time that their chunks have cost.

// overtime is the extension that snapshot chunks have earned for one call of world.await.
type overtime struct {
	// arrived has, for each replica, the most chunks that it has received of any one snapshot. A chunk whose number has
	// arrived before earns nothing, even if it is of another snapshot, or goes to another process.
	arrived map[puller]uint64
	// installed has the replicas that have stored a snapshot since their first chunk. That snapshot may be too old by
	// now, or may repair only part of the damage, so their count in arrived starts again. It does so only once, which
	// bounds the overtime.
	installed map[puller]bool
	earned    time.Duration
	// movedAt is when overtime was last earned, or when the wait began.
	movedAt time.Duration
}

type puller struct {
	host  backend.HostID
	group backend.GroupID
}

// noteChunkArrival adds overtime for a new chunk: the time since the last chunk, but no more than one chunk can take by
// itself.
func (w *world) noteChunkArrival(m *raft.Message) {
	o, to := &w.overtime, puller{m.To, m.Group}
	if o.arrived == nil || m.Type != raft.MsgChunk || len(m.Data) == 0 || m.Index < o.arrived[to] {
		return
	}
	// A chunk costs a request and an answer, each with a round of the event loop, and a disk read between them. Each of
	// those takes up to one and a half times its typical time.
	cost := 3*(w.latency+w.roundGap+w.syncTime) + w.crossingTime(m)
	o.arrived[to], o.earned, o.movedAt = m.Index+1, o.earned+min(cost, w.now-o.movedAt), w.now
}

func (o *overtime) noteInstall(by puller) {
	if o.arrived[by] > 0 && !o.installed[by] {
		o.installed[by], o.arrived[by] = true, 0
	}
}

// isLate reports whether a wait has failed. It must be past its deadline, and must either have used up its overtime, or
// have had no new chunk for afterLastChunk election timeouts.
func (w *world) isLate(deadline time.Duration) bool {
	o := &w.overtime
	return w.now >= deadline && (w.now >= deadline+o.earned || w.now >= o.movedAt+afterLastChunk*w.electionTimeout)
}

// afterLastChunk is how many election timeouts a replica has to install its snapshot, catch up and be proven, in overtime.
const afterLastChunk = 10

// crossingTime returns how long a message occupies a narrow link.
func (w *world) crossingTime(m *raft.Message) time.Duration {
	if m.Type != raft.MsgChunk {
		return 0
	}
	return w.chunkTime * time.Duration(len(m.Data)) / time.Duration(w.limits.ChunkBytes)
}

// cross returns the time by which a segment has arrived whole, if its first byte could arrive at the given time. Chunks
// and entries cross a connection one after another. Meanwhile partial segments show the receiver that the connection is
// alive.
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
