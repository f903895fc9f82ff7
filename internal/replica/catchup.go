package replica

import (
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Sending a follower the entries that it has missed is background work, like sending a snapshot. While no write waits
// for that follower, the leader reads the entries within its own disk's bandwidth budget, keeps little in flight, and
// marks the appends as background. The follower stores each append at once, but acknowledges it only when its own
// disk's budget allows. That paces every leader that feeds it.

// catchUp is a replica's state for paced catching up, as the leader or as the follower.
type catchUp struct {
	// loadAt is the earliest time to read entries for followers again, after an error. It delays nothing else, and in
	// particular no repair.
	loadAt time.Duration
	// pacing means that a follower is being sent entries as background work. It is sent them faster if writes come to
	// need it.
	pacing bool
	// owedBytes is how much catch-up data this follower has stored, and has yet to charge to its disk's bandwidth
	// budget for background work.
	owedBytes int
	paying    bool
	// overdrawn means that this follower has taken a large write while its store limits the credit, so that a switch of
	// backends can finish. Any credit lets one entry of each group through, so the follower also holds its
	// acknowledgement back, until that limit ends or a write waits for this replica. After such a write it holds none
	// back until neededUntil, since it may have much to catch up.
	overdrawn   bool
	neededUntil time.Duration
}

// loadForFollowers reads the stored log for followers that are behind.
func (r *replica) loadForFollowers() {
	host := &r.shard.host
	if r.pacing = false; !r.node.Leads() || host.Now < r.loadAt {
		return
	}
	for load := range r.node.Loads() {
		// A busy group sends at full speed, since a paced follower would never catch up with it.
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
	s := r.shard
	isLarge := len(m.Entries) > 0 && s.classOf(len(m.Entries[0].Data)) == large
	if m.Token != raft.Background {
		if r.overdrawn && len(m.Entries) == 0 {
			r.neededUntil = s.host.In(raft.LongestBackOff)
		}
		r.owedBytes = 0 // a write waits for this replica after all
		r.overdrawn = (isLarge || r.overdrawn) && s.host.Now >= r.neededUntil && s.storeCredit() > 0
		if isLarge {
			s.followsLargeUntil = s.wall.In(raft.Timeout)
		}
	} else if bytes := raft.SizeOf(m.Entries); bytes > r.trifleBytes() {
		r.owedBytes += bytes
	}
	r.node.Step(m)
}

// payForCatchUp charges the stored entries to the disk's bandwidth budget, and holds the follower's acknowledgement
// back until the budget allows them.
func (r *replica) payForCatchUp() {
	r.overdrawn = r.overdrawn && r.shard.storeCredit() > 0
	r.node.HoldAcknowledgement(r.owedBytes > 0 || r.overdrawn)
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

// trifleBytes returns the size up to which an append is not worth pacing: 16 KiB by default. After a short absence,
// thousands of groups each lack less than that, and each would otherwise queue behind other bulk work.
func (r *replica) trifleBytes() int {
	return int(min(r.usualKeepBytes(), r.shard.host.Limits.MinKeepBytes) / 16)
}
