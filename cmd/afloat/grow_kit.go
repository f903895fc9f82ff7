//go:build !afloat_v1

package main

import (
	"context"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/move"
)

// newGrowth returns the implementation of `afloat grow` for the fleet's state machine. It asks the hosts whether they run a
// service of package kit, since the kit's commands must never be sent to another state machine.
func newGrowth(ctx context.Context, admin *fleet.Client) (move.Growth, error) {
	if dir, err := admin.Directory(ctx); err == nil && dir.Kind != kv.KindName {
		if st, err := admin.Status(ctx); err != nil {
			return move.Growth{}, err
		} else if st.Service != nil {
			return kit.NewGrowth(ctx, admin)
		}
	}
	return kv.NewGrowth(ctx, admin)
}
