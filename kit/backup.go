package kit

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// cuts implements [fleet.Cuts], so that a backup of the fleet has the service's groups at one consistent cut. Each message that was
// sent in it has either arrived in it, or arrives after the restore, and no other has arrived. So a restore neither makes nor loses money.
type cuts struct {
	// client is nil until the host has started.
	client atomic.Pointer[Client]
}

// Begin has group 1 number the cut and pass it first, so no group has passed it before the call.
func (c *cuts) Begin(ctx context.Context) (uint64, error) {
	return state.Passed(c.write(ctx, 1, newCut, 0))
}

func newCut(slots route.Map, _ uint64) []byte { return state.NewCut(slots) }

func (c *cuts) Pass(ctx context.Context, group afloat.GroupID, cut uint64) error {
	_, err := state.Outcome(c.write(ctx, group, state.Cut, cut))
	return err
}

// Release may be left out. The group then drops its capture after a day.
func (c *cuts) Release(ctx context.Context, group afloat.GroupID, cut uint64) error {
	_, err := state.Outcome(c.write(ctx, group, state.Release, cut))
	return err
}

func (c *cuts) write(ctx context.Context, group afloat.GroupID, entry func(route.Map, uint64) []byte, cut uint64) ([]byte, error) {
	client := c.client.Load()
	if client == nil {
		return nil, fmt.Errorf("the host is still starting: %w", afloat.ErrUnavailable)
	}
	slots, err := client.groups.Map(ctx)
	if err != nil {
		return nil, err
	}
	// These entries add no data, and a fleet whose disks are full needs its backups too.
	return client.groups.Write(ctx, group, afloat.Request{Command: entry(slots, cut), Timed: cut == 0, Frees: true})
}
