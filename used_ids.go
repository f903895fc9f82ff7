package afloat

import (
	"context"

	"github.com/afloat-raft/afloat/internal/replica"
)

// FirstUsed returns the lowest group id from first to last that this host knows to have been used, or 0. It counts
// the tombstones of groups that the host has left or that were dissolved, and its records of groups that other hosts
// have created.
func (h *Host) FirstUsed(ctx context.Context, first, last GroupID) (GroupID, error) {
	for id := first; id <= last && id != 0; id++ {
		removed, err := h.HasLeft(ctx, id)
		if err != nil {
			return 0, err
		}
		if removed || h.store.KnowsFounding(id) {
			return id, nil
		}
	}
	return 0, nil
}

// HasLeft reports whether this host keeps the tombstone of a group, which it has left or which was dissolved.
func (h *Host) HasLeft(ctx context.Context, id GroupID) (bool, error) {
	return ask(ctx, h.loopOf(id), func(s *replica.Shard) (bool, error) { return s.WasRemoved(id), nil })
}

// HasSeenDissolved reports whether this host held a replica of a group when that was dissolved, or has heard so since.
func (h *Host) HasSeenDissolved(ctx context.Context, id GroupID) (bool, error) {
	return ask(ctx, h.loopOf(id), func(s *replica.Shard) (bool, error) { return s.WasDissolved(id), nil })
}
