package kit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// Slots returns which group has which slots. Every key hashes to one of [route.Slots] slots, so its group is the
// map's GroupOf([route.SlotOf](key)). Slots asks every group, and waits for moves that are in progress.
func (c *Client) Slots(ctx context.Context) (route.Map, error) {
	slots, err := c.groups.Map(ctx)
	if err != nil {
		return slots, err
	}
	layout, err := c.operator(slots).Settled(ctx)
	for _, s := range layout {
		slots.Moves = slots.Moves.Merge(s.Moves)
	}
	return slots, err
}

// Move moves slots from one group to another, with their values, idempotency keys, timers and undelivered messages. The
// source group serves the slots while they are copied. They are then frozen for a few commits: no group serves them,
// and their requests wait. Move returns how long they were frozen, or 0 if a fault kept that from being measured.
//
// The hosts carry the move out, so it goes on if ctx ends or the caller dies. If it keeps failing it is undone, and the
// error matches [move.ErrUndone].
func (c *Client) Move(ctx context.Context, m move.Move) (frozen time.Duration, err error) {
	slots, err := c.groups.Map(ctx)
	if err != nil {
		return 0, err
	}
	if c.admin != nil { // A sandbox has none, and refuses a group that it lacks by itself.
		dir, err := c.admin.Directory(ctx)
		if err != nil {
			return 0, err
		} else if all := move.GroupsIn(dir); !slices.Contains(all, m.From) || !slices.Contains(all, m.To) {
			return 0, fmt.Errorf("move %v: the service has no such group: %w", m, afloat.ErrInvalid)
		}
	}
	return c.operator(slots).Do(ctx, m)
}

// Split moves the upper half of a group's slots to a group that has none, as [Client.Move] does, and returns that
// group. If there is no such group it adds one, which needs an operator's certificate. If the call fails or is
// interrupted, check with [Client.Slots] whether the group was split before you call again.
func (c *Client) Split(ctx context.Context, group afloat.GroupID) (afloat.GroupID, error) {
	slots, err := c.groups.Map(ctx)
	if err != nil {
		return 0, err
	} else if c.admin == nil {
		return 0, fmt.Errorf("kit: a sandbox cannot add a group: %w", afloat.ErrInvalid)
	}
	growth := move.Growth{Operator: c.operator(slots), Fleet: c.admin}
	plan, err := growth.PlanSplit(ctx, group)
	if err != nil {
		return 0, err
	}
	return plan.Moves[0].To, growth.Run(ctx, plan, nil)
}

// NewGrowth returns a [move.Growth], which spreads a service's slots over more groups, as `afloat grow` does. It
// needs an operator's certificate.
func NewGrowth(ctx context.Context, admin *fleet.Client) (move.Growth, error) {
	groups, err := route.Dial(ctx, admin)
	if err != nil {
		return move.Growth{}, err
	}
	slots, err := groups.Map(ctx)
	return move.Growth{Operator: move.Operator{Groups: movingGroups{groups}, Founded: slots.Founded}, Fleet: admin}, err
}

func (c *Client) operator(slots route.Map) move.Operator {
	return move.Operator{Groups: movingGroups{c.groups}, Founded: slots.Founded, Patient: true}
}

// survey returns the map of slots, and the state of moves in every group that has or has had slots.
func (c *Client) survey(ctx context.Context) (route.Map, move.Layout, error) {
	slots, err := c.groups.Map(ctx)
	if err != nil {
		return slots, nil, err
	}
	layout, err := c.operator(slots).Survey(ctx)
	return slots, layout, err
}

// movingGroups implements [move.Groups].
type movingGroups struct{ groups }

func (g movingGroups) Step(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	slots, err := g.Map(ctx)
	if err != nil {
		return nil, err
	}
	req.Command = state.Move(slots, req.Command)
	return state.Outcome(g.Write(ctx, group, req))
}

func (g movingGroups) State(ctx context.Context, group afloat.GroupID) ([]byte, error) {
	slots, err := g.Map(ctx)
	if err != nil {
		return nil, err
	}
	return state.Outcome(g.Read(ctx, group, state.Moves(slots)))
}
