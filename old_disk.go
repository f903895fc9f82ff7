package afloat

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/runs"
)

// ErrOldDisk is the refusal of [Host.Accept] and [Host.Vouch] for a store that another host knows to be an old copy. It matches [ErrInvalid].
var ErrOldDisk = fmt.Errorf("%w: the store is an old copy, since another host has seen a later state of it", ErrInvalid)

// askPeers gives each known host that can be reached the chance to show that this store is an old copy.
// If one does, every shard has that news ahead of any later call. The questions outlast ctx.
func (h *Host) askPeers(ctx context.Context) error {
	if h.startedEmpty { // or the founding of a cluster would have every host dial every other
		return nil
	}
	peers := h.transport.Known()
	asked := make(chan struct{}, len(peers))
	for _, peer := range peers {
		go func() {
			h.transport.AskForNotes(peer)
			asked <- struct{}{}
		}()
	}
	for range peers {
		select {
		case <-asked:
		case <-ctx.Done():
			return fmt.Errorf("afloat: ask the other hosts whether this store is an old copy: %w", ctx.Err())
		}
	}
	return nil
}

// askPeersAtStart asks whenever a replica could come to serve from an old disk. The hosts that know better may be in none of its logs,
// and may not know where it now is. The first round waits for the answers only if a replica could serve at once.
// One that is unproven listens for longer than a host within reach takes to answer.
func (h *Host) askPeersAtStart() {
	servesAtOnce, unproven := h.store.TakenOnTrust(), false
	for _, l := range h.loops {
		servesAtOnce, unproven = servesAtOnce || l.shard.HasSoleVoter(), unproven || l.shard.HasUnproven()
	}
	if !servesAtOnce && !unproven {
		return
	}
	for _, l := range h.loops {
		l.shard.AnnounceAddresses()
	}
	var patience time.Duration
	if servesAtOnce {
		patience = 2 * h.config.ElectionTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = h.askPeers(ctx) // a host that is down must not keep this one from serving
}

// onBehind takes the steps that internal/store/runs.go describes. If one fails, the store stops, and so does the host.
func (h *Host) onBehind(peer HostID, notes []runs.Point) {
	h.oldID.Lock()
	defer h.oldID.Unlock()
	id := h.store.ID()
	if !h.store.IsBehind(notes) {
		return
	}
	if h.oldID.handled == id {
		h.oldID.notes[peer] = notes // the disk may have been put back twice, and the peers may know of different times
		return
	}
	h.oldID.handled, h.oldID.notes = id, map[HostID][]runs.Point{peer: notes}
	h.config.Logger.Warn("this store is an old copy, since a peer has seen a later state of it. Its replicas are stale until they have caught up, "+
		"and it is no longer accepted; check that the right volume is mounted", "peer", peer)
	if h.store.RecordOld() != nil {
		return
	}
	var saved atomic.Int64
	for _, l := range h.loops {
		l.post(func() {
			l.shard.MakeStale(h.notesShown(), func() {
				if saved.Add(1) == int64(len(h.loops)) {
					l.jobs.Go(func() { _ = h.store.Renew() })
				}
			})
		})
	}
}

func (h *Host) notesShown() []runs.Point {
	h.oldID.Lock()
	defer h.oldID.Unlock()
	return slices.Concat(slices.Collect(maps.Values(h.oldID.notes))...)
}
