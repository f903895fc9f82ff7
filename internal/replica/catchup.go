package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

// What a follower has missed is background work, like a snapshot, although it goes to the
// log. While no write waits for it, the leader reads it within its own disk's budget, sends
// little ahead of the answers, and marks it so. The follower stores each piece at once, but
// answers only when its own budget has paid for it. That paces every leader that feeds it.

// catchUp is a replica's part in that, at either end.
type catchUp struct {
	// loadAt delays reading for followers after an error. It holds up nothing else, least of all a repair.
	loadAt time.Duration
	// pacing means that a follower waits for entries, and will be sent them sooner if writes come to need it.
	pacing bool
	// owedBytes is what this follower has stored, and its budget has yet to pay for.
	owedBytes int
	paying    bool
}

// loadForFollowers reads the stored log for followers that are behind.
func (r *replica) loadForFollowers() {
	host := &r.shard.host
	if r.pacing = false; !r.node.Leads() || host.Now < r.loadAt {
		return
	}
	for load := range r.node.Loads() {
		// A follower that trickled after a busy group would never catch up.
		load.Background = !load.Needed && r.recentBytes < host.Limits.LoadBytes
		r.pacing = r.pacing || load.Background
		if load.Background && load.InFlightBytes >= host.Limits.LoadBytes {
			continue
		}
		place := r.enter(background.Load, !load.Background)
		if place == nil {
			continue
		}
		r.node.Loading(load)
		r.load(place, load, func(entries []backend.Entry, err error) {
			if r.node.Loaded(load, entries) && err != nil {
				r.shard.config.Logger.Warn("could not read the log for a follower; will try again", "group", r.group, "err", err)
				r.loadAt = host.In(raft.Timeout)
			}
		})
	}
}

func (r *replica) receiveAppend(m *raft.Message) {
	if m.Token != raft.Background {
		r.owedBytes = 0 // a write waits for this replica after all
	} else if bytes := raft.SizeOf(m.Entries); bytes > r.trifleBytes() {
		r.owedBytes += bytes
	}
	r.node.Step(m)
}

// payForCatchUp waits for the disk's budget, and holds the follower's answer until then.
func (r *replica) payForCatchUp() {
	r.node.HoldAcknowledgement(r.owedBytes > 0)
	if r.paying || r.owedBytes == 0 {
		return
	}
	if place := r.enter(background.Refill, false); place != nil {
		r.paying = true
		bytes := r.owedBytes
		r.background(func() { r.shard.store.SpendOnLog(bytes) }, func() {
			place.Leave()
			r.paying, r.owedBytes = false, max(0, r.owedBytes-bytes)
		})
	}
}

// trifleBytes is a piece that is not worth a wait: 16 KiB by default. A short absence
// leaves thousands of groups with less, and each would queue behind other bulk work.
func (r *replica) trifleBytes() int {
	return int(min(r.usualKeepBytes(), r.shard.host.Limits.MinKeepBytes) / 16)
}
