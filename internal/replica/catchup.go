package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// What a follower has missed is bulk work, like a snapshot, although it goes to the log.
// While no write waits for it, the leader reads it within its own disk's budget, and
// says so. The follower then holds each piece back until its own budget has paid for it.
// The leader sends little ahead of its answers, so that paces every leader that feeds it.

// catchUp is the appends that wait for the budget, oldest first.
type catchUp struct {
	paced  []raft.Message
	paying bool
	// loadAt delays reading for followers after an error. It holds up nothing else, least of all a repair.
	loadAt time.Duration
}

func (r *replica) mayLoad() bool { return r.shard.host.Now >= r.loadAt }

// loadForFollowers reads the stored log for followers that are behind.
func (r *replica) loadForFollowers(id gateID) {
	for r.mayLoad() && r.node.WantsLoad(id == gateCatchUp) && r.enter(id) {
		load := r.node.TakeLoad(id == gateCatchUp)
		r.load(id, load.First, load.Last, r.shard.host.Limits.LoadBytes, func(entries []backend.Entry, err error) {
			if r.node.Loaded(load, entries) && err != nil {
				r.shard.config.Logger.Warn("could not read the log for a follower; will try again", "group", r.group, "err", err)
				r.loadAt = r.shard.host.Now + r.shard.host.ElectionTimeout
			}
		})
	}
}

// receiveAppend takes an append now or later. Either is safe, as is never: any message may be delayed or lost.
func (r *replica) receiveAppend(m *raft.Message) {
	switch {
	case m.Token != raft.AtLeisure, len(m.Entries) > 0 && r.shard.holdsTooMuch():
		for len(r.paced) > 0 {
			r.releaseAppend()
		}
		r.node.Step(m)
	case len(r.paced) == 0 && sizeOf(m.Entries) <= r.trifleBytes():
		r.node.Step(m)
	case len(m.Entries) > 0: // an empty one only asks what became of these
		if len(r.paced) == r.shard.host.Limits.PacedAppends {
			r.releaseAppend()
		}
		r.paced = append(r.paced, *m)
		r.shard.pacedBytes += sizeOf(m.Entries)
	}
}

// holdsTooMuch bounds all the queues together. When thousands of groups are behind, the rest go at their leaders' pace.
func (s *Shard) holdsTooMuch() bool { return s.pacedBytes > 2*s.config.MaxPendingBytes }

func (r *replica) dropAppends() {
	for i := range r.paced {
		r.shard.pacedBytes -= sizeOf(r.paced[i].Entries)
	}
	r.paced = nil
}

func (r *replica) releaseAppend() {
	m := r.paced[0]
	r.paced[0], r.paced = raft.Message{}, r.paced[1:]
	r.shard.pacedBytes -= sizeOf(m.Entries)
	if r.alive() && r.mayFollow(&m) {
		r.node.Step(&m)
	}
}

// payForCatchUp waits for the budget on behalf of the oldest append that is held.
func (r *replica) payForCatchUp() {
	if r.paying || len(r.paced) == 0 || !r.enter(gateRefill) {
		return
	}
	r.paying = true
	bytes := sizeOf(r.paced[0].Entries)
	r.background(func() { r.shard.store.SpendOnLog(bytes) }, func() {
		r.leave(gateRefill)
		if r.paying = false; len(r.paced) > 0 {
			r.releaseAppend()
		}
	})
}

// trifleBytes is a piece that is not worth a wait: 16 KiB by default. A short absence
// leaves thousands of groups with less, and each would queue behind other bulk work.
func (r *replica) trifleBytes() int {
	return int(min(r.usualKeepBytes(), r.shard.host.Limits.MinKeepBytes) / 16)
}

func sizeOf(entries []backend.Entry) (bytes int) {
	for i := range entries {
		bytes += entries[i].Size()
	}
	return bytes
}
