package move

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
)

// takersAtOnce is how many groups are given slots at a time.
const takersAtOnce = 4

// Growth spreads a service's slots over more groups. The service is the kind of state machine that the fleet was
// bootstrapped with.
type Growth struct {
	Operator
	Fleet *fleet.Client
}

// Plan is the groups to add to a fleet, and the moves to make afterwards. If a plan is interrupted, plan again to
// finish it.
type Plan struct {
	Add   []afloat.GroupID
	Moves []Move
}

// settle waits until no move is under way. It returns the layout of all groups of the service, and the id that a new
// group would get.
func (g Growth) settle(ctx context.Context) (_ Layout, next afloat.GroupID, _ error) {
	dir, err := g.Fleet.Directory(ctx)
	if err != nil {
		return nil, 0, err
	}
	layout, err := g.Settled(ctx, GroupsIn(dir)...)
	return layout, afloat.GroupID(len(dir.Groups) + 1), err
}

// GroupsIn returns the groups of a fleet that can have slots, which are those of the kind that the fleet was
// bootstrapped with.
func GroupsIn(dir *fleet.Directory) (groups []afloat.GroupID) {
	for _, p := range dir.GroupsOf(dir.Kind) {
		groups = append(groups, p.Group)
	}
	return groups
}

// PlanSplit plans to move the upper half of a group's slots to a group that has none. It adds one only if there is no such group.
func (g Growth) PlanSplit(ctx context.Context, group afloat.GroupID) (Plan, error) {
	layout, next, err := g.settle(ctx)
	if err != nil {
		return Plan{}, err
	} else if n := layout.Count(group); n < 2 {
		return Plan{}, fmt.Errorf("group %d has %d of the service's slots, and a split takes 2 or more: %w", group, n, afloat.ErrInvalid)
	}
	groups := layout.Groups()
	if i := slices.IndexFunc(groups, func(group afloat.GroupID) bool { return layout.Count(group) == 0 }); i >= 0 {
		return Plan{Moves: layout.Halve(group, groups[i])}, nil
	}
	return Plan{[]afloat.GroupID{next}, layout.Halve(group, next)}, nil
}

// PlanEven plans to spread the slots evenly over the given number of groups, which must be at least as many as the
// service has.
func (g Growth) PlanEven(ctx context.Context, groups int) (plan Plan, _ error) {
	layout, next, err := g.settle(ctx)
	if err != nil {
		return plan, err
	} else if groups < len(layout) || groups > route.Slots {
		return plan, fmt.Errorf("the service has %d groups, so it can grow to between that and %d: %w", len(layout), route.Slots, afloat.ErrInvalid)
	}
	for ; len(layout) < groups; next++ {
		layout[next], plan.Add = State{}, append(plan.Add, next)
	}
	plan.Moves = layout.Even()
	return plan, nil
}

// Run carries out a plan. Unless onMoved is nil, it is called after each move, with the time for which the slots were
// frozen. Its calls never overlap.
//
// A plan that adds a group or has several moves runs under the fleet's fencing lock, as [fleet.Client.Grow] says, and so
// needs an operator's certificate. A pause lets the moves that have begun finish.
func (g Growth) Run(ctx context.Context, plan Plan, onMoved func(m Move, frozen time.Duration)) error {
	spread := func(ctx context.Context, paused func() error) error {
		return g.spread(ctx, plan.Moves, paused, onMoved)
	}
	switch {
	case len(plan.Add) > 0:
		return g.Fleet.Grow(ctx, int(slices.Max(plan.Add)), spread)
	case len(plan.Moves) > 1:
		return g.Fleet.Grow(ctx, 0, spread)
	}
	return spread(ctx, func() error { return nil })
}

func (g Growth) spread(ctx context.Context, moves []Move, paused func() error, onMoved func(Move, time.Duration)) error {
	byTaker := map[afloat.GroupID][]Move{}
	for _, m := range moves {
		byTaker[m.To] = append(byTaker[m.To], m)
	}
	var telling sync.Mutex
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(takersAtOnce)
	for _, moves := range byTaker {
		all.Go(func() error {
			for _, m := range moves {
				if paused() != nil { // An error would cancel the wait for the other moves.
					return nil
				}
				frozen, err := g.Do(ctx, m)
				if err != nil {
					return err
				} else if onMoved != nil {
					telling.Lock()
					onMoved(m, frozen)
					telling.Unlock()
				}
			}
			return nil
		})
	}
	return cmp.Or(all.Wait(), paused())
}
