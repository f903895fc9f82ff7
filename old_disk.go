package afloat

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/runs"
)

// ErrOldDisk is the refusal of [Host.Accept] and [Host.Vouch] for a store that another host knows to be an old copy. It matches [ErrInvalid].
var ErrOldDisk = fmt.Errorf("%w: the store is an old copy, since another host has seen a later state of it", ErrInvalid)

// onBehind handles the watermarks that a peer has recorded of this store, which may show that the store is an old copy.
// If they do, it records that durably, stops every replica from voting and answering until it has caught up, and then
// has the store draw a new id: see internal/store/runs.go. If a step fails, the store stops, and so does the host.
func (h *Host) onBehind(peer HostID, notes []runs.Point) {
	h.oldID.Lock()
	defer h.oldID.Unlock()
	id := h.store.ID()
	if !h.store.IsBehind(notes) {
		return
	}
	if h.oldID.handled == id {
		h.oldID.notes[peer] = notes // the disk may have been restored twice, and peers may know of different states
		return
	}
	h.oldID.handled, h.oldID.notes = id, map[HostID][]runs.Point{peer: notes}
	h.config.Logger.Warn("this store is an old copy, since a peer has seen a later state of it. Its replicas are stale until they have caught up, "+
		"and it is no longer accepted; check that the right volume is mounted", "peer", peer)
	// If noteOldLogs fails, RecordOld still helps. The next start then knows that the store is old, and notes where the
	// logs end before any can grow.
	if err := errors.Join(h.noteOldLogs(), h.store.RecordOld()); err != nil { // even after a failure
		h.store.Fail(err)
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
