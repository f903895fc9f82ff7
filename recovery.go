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
