package afloat

import (
	"context"
	"fmt"

	"github.com/afloat-raft/afloat/internal/replica"
)

// RecoverEmpty is [Group.RecoverAs] for a group of which no replica is left. This host becomes the only member of incarnation next,
// with the state of a new group. It asks no other host, so the caller must have made sure that none has a replica.
func (h *Host) RecoverEmpty(ctx context.Context, id GroupID, kind string, next Incarnation) error {
	if next.Epoch() == 0 || h.ClusterID() == 0 {
		return fmt.Errorf("afloat: recover group %d: it takes a host of a cluster, and the incarnation of a recovery: %w", id, ErrInvalid)
	}
	return h.propose(ctx, h.Group(id), replica.Founding{Group: id, Kind: kind, Founders: []HostID{h.ID()}, NeverServed: true, RecoversAs: next})
}

// StrikeOf returns a marker that cancels a falsely recorded forced recovery, the one that began the history i. Once the
// marker is listed under group id 0, i replaces no other history. ok is true only if i has one of the highest epochs,
// the numbers that order a group's histories. No clock produces those, and a false record with one could leave no epoch
// for a later recovery.
func (Recoveries) StrikeOf(i Incarnation) (mark Incarnation, ok bool) { return replica.StrikeOf(i) }

// IsStruck reports whether the record has a marker from [Recoveries.StrikeOf] that cancels the forced recovery i.
func (rs Recoveries) IsStruck(i Incarnation) bool { return replica.Recoveries(rs).IsStruck(i) }
