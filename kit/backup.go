package kit

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// cuts implements [fleet.Cuts], so that a backup of the fleet has all of the service's groups at one consistent cut.
// Every message that was sent before the cut has either arrived in the backup, or is delivered after the restore. No
// message that was sent after the cut has arrived. So a restore neither creates nor loses money.
type cuts struct {
	// client and host are nil until the host has started.
	client atomic.Pointer[Client]
	host   atomic.Pointer[afloat.Host]
}

// Begin starts a consistent cut. Group 1 assigns its number and is the first to capture its state, so no group's
// capture is older than this call.
func (c *cuts) Begin(ctx context.Context) (uint64, error) {
	return state.Passed(c.write(ctx, 1, newCut, 0))
}

func newCut(slots route.Map, _ uint64) []byte { return state.NewCut(slots) }

func (c *cuts) Pass(ctx context.Context, group afloat.GroupID, cut uint64) error {
	_, err := state.Outcome(c.write(ctx, group, state.Cut, cut))
	return err
}

// Release drops the state that a group has kept for a cross-group snapshot. Without this call, the group drops it after
// a day.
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
	// Frees is set because these entries add no data, and a fleet whose disks are full needs its backups too.
	req := afloat.Request{Command: entry(slots, cut), Timed: cut == 0, Frees: true}
	if h := c.host.Load(); h != nil && h.Group(group).Leader() == h.ID() { // A backup's hold lets no forwarded write pass.
		res, err := h.Group(group).Do(ctx, req)
		return res.Data, err
	}
	return client.groups.Write(ctx, group, req)
}
