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

// StrikeOf returns the mark that strikes an incarnation out, once it is listed under the group id 0. That incarnation then gives up no other.
// There is a mark only for the last epochs, which no clock gives out, and after which a false record could leave none for a recovery.
func (Recoveries) StrikeOf(i Incarnation) (mark Incarnation, ok bool) { return replica.StrikeOf(i) }

// IsStruck reports whether the record has the mark of [Recoveries.StrikeOf] for an incarnation.
func (rs Recoveries) IsStruck(i Incarnation) bool { return replica.Recoveries(rs).IsStruck(i) }
