package afloat

import (
	"context"

	"github.com/afloat-raft/afloat/statemachine"
)

// bindKinds gives each kind with OpenDisk the Open, Sync and Close that the replicas call. It does not change the caller's slice.
func (h *Host) bindKinds() {
	ctx, cancel := context.WithCancel(context.Background())
	h.endOpenings = cancel
	bound := make([]Kind, len(h.config.Kinds))
	for i, k := range h.config.Kinds {
		bound[i] = k.Bind(ctx, func(group GroupID) statemachine.Replica {
			return statemachine.Replica{Cluster: uint64(h.ClusterID()), Host: h.config.ID, Group: group}
		})
	}
	h.config.Kinds = bound
}
