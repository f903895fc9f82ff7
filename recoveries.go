package afloat

import (
	"context"

	"github.com/afloat-raft/afloat/internal/replica"
)

// Recoveries lists, for each group that was recovered by force, the incarnations that [Group.Recover] has given it, oldest first.
type Recoveries map[GroupID][]Incarnation

// GaveUp reports whether one of a group's recoveries has left an incarnation behind.
func (rs Recoveries) GaveUp(group GroupID, old Incarnation) bool {
	return replica.Recoveries(rs).GaveUp(group, old)
}

// SetRecoveries tells the host of recoveries that its replicas may never meet. Those that were given up stop, and stay in the
// store. It holds until the host restarts, so keep the record, and give it as [Config.Recoveries] too. It must not be changed afterwards.
//
// A sole voter whose own recovery is not on record stops too, unless that was made from the last on record, or this process has made it since it was told of that.
func (h *Host) SetRecoveries(ctx context.Context, rs Recoveries) error {
	return h.eachShard(ctx, func(s *replica.Shard) { s.SetRecoveries(replica.Recoveries(rs)) })
}
