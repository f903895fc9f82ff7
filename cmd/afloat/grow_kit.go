//go:build !afloat_v1

package main

import (
	"context"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/move"
)

// newGrowth asks the hosts whether they run the kit, since another state machine must never be sent its entries.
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
