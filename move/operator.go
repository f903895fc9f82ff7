package move

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// ErrUndone means that a move has failed so often that it was abandoned, and its giving group has kept the slots.
var ErrUndone = errors.New("the move was undone")

const (
	// groupsAtOnce is how many groups a survey asks at a time.
	groupsAtOnce = 1
	// pollPause is the pause between two polls of a move that is under way.
	pollPause = 20 * time.Millisecond
	// statePatience is the timeout for reading a group's state.
	statePatience = 30 * time.Second
)

// Operator asks for moves, and waits for them. The hosts carry a move out whether or not anybody waits.
type Operator struct {
	Groups Groups
	// Founded is the number of groups that the service was bootstrapped with.
	Founded int
	// Patient makes it wait for a silent group until the context ends. Otherwise it gives up after 30 seconds.
	Patient bool
}

// Layout has the state of some groups, each with its Owned slots filled in.
type Layout map[afloat.GroupID]State

// Groups returns the layout's groups, in order.
func (l Layout) Groups() []afloat.GroupID { return slices.Sorted(maps.Keys(l)) }

// Survey reads the state of every group that has or has had slots, and of the groups in more. The groups are read at
// different moments, so the result is not a consistent snapshot.
func (o Operator) Survey(ctx context.Context, more ...afloat.GroupID) (Layout, error) {
	layout, next := Layout{}, slices.Clone(more)
	for group := range afloat.GroupID(o.Founded) {
		next = append(next, group+1)
	}
	for len(next) > 0 {
		slices.Sort(next)
		groups := slices.DeleteFunc(slices.Compact(next), func(group afloat.GroupID) bool {
			_, known := layout[group]
			return known
		})
		states := make([]State, len(groups))
		all, ctx := errgroup.WithContext(ctx)
		all.SetLimit(groupsAtOnce)
		for i, group := range groups {
			all.Go(func() (err error) {
				states[i], err = o.state(ctx, group)
				return err
			})
		}
		if err := all.Wait(); err != nil {
			return nil, err
		}
		next = nil
		for i, s := range states {
			layout[groups[i]], next = s, append(next, s.Takers...)
		}
	}
	return layout, nil
}

// surveyAll is [Operator.Survey] for every group of the service. It includes the given group, even if the fleet's
// directory does not list it yet.
func (o Operator) surveyAll(ctx context.Context, group afloat.GroupID) (Layout, error) {
	all, err := o.Groups.Groups(ctx)
	if err != nil {
		return nil, err
	}
	return o.Survey(ctx, append(all, group)...)
}

// Settled repeats [Operator.Survey] until two surveys in a row agree, and no move is under way. Every slot is then in
// exactly one group of the layout.
func (o Operator) Settled(ctx context.Context, more ...afloat.GroupID) (Layout, error) {
	for before := Layout(nil); ; sleep(ctx, pollPause) {
		layout, err := o.Survey(ctx, more...)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		if maps.EqualFunc(before, layout, func(a, b State) bool { return a.Version == b.Version && b.Out.Phase == Idle && !b.InDoubt }) {
			return layout, nil
		}
		before = layout
	}
}

func (o Operator) state(ctx context.Context, group afloat.GroupID) (s State, err error) {
	if !o.Patient {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, statePatience)
		defer cancel()
	}
	encoded, err := o.Groups.State(ctx, group)
	if err == nil {
		s, err = Decode(encoded)
	}
	if err != nil {
		return s, fmt.Errorf("group %d: %w", group, err)
	}
	if s.Version == 0 {
		s.Owned = route.Map{Founded: o.Founded}.RangesOf(group)
	}
	return s, nil
}

// Move names a range of slots, the group that has them, and the group that is to get them.
type Move struct {
	Slots    route.Range
	From, To afloat.GroupID
}

func (m Move) String() string {
	return fmt.Sprintf("slots %d-%d from group %d to group %d", m.Slots.First, m.Slots.Last, m.From, m.To)
}

// Do asks for a move, and returns once it has ended, with the time for which the slots were frozen if that is known. A
// giving group that is busy with another move finishes that first.
func (o Operator) Do(ctx context.Context, m Move) (frozen time.Duration, err error) {
	if frozen, err = o.do(ctx, m); err != nil {
		return 0, fmt.Errorf("move %v: %w", m, err)
	}
	return frozen, nil
}

func (o Operator) do(ctx context.Context, m Move) (time.Duration, error) {
	if !m.Slots.Valid() || m.From == m.To {
		return 0, fmt.Errorf("a move needs two groups, and slots from 0 to %d: %w", route.Slots-1, afloat.ErrInvalid)
	}
	w := writer{groups: o.Groups}
	for asked := false; ; sleep(ctx, pollPause) {
		giver, err := o.state(ctx, m.From)
		switch err = errors.Join(err, ctx.Err()); {
		case err != nil:
			return 0, err
		case asked && giver.Last.Undone != "" && giver.owns(m.Slots):
			return 0, fmt.Errorf("%w: %s", ErrUndone, giver.Last.Undone)
		case giver.Out.Phase != Idle:
			continue
		}
		switch taker, err := o.state(ctx, m.To); { // This also shows that there is such a group, before the giver is asked.
		case err != nil:
			return 0, err
		case taker.owns(m.Slots):
			return giver.Last.Frozen, nil
		case giver.awaitsOperator() && !giver.InDoubt:
			return 0, fmt.Errorf("group %d: %w", m.From, ErrClosed)
		case !giver.owns(m.Slots):
			return 0, fmt.Errorf("group %d does not have all of those slots: %w", m.From, afloat.ErrInvalid)
		}
		a, err := w.write(ctx, m.From, entry{Step: give, Peer: m.To, Slots: m.Slots, Founded: o.Founded})
		if err != nil && !errors.Is(err, errBusy) && !errors.Is(err, errRefused) && !errors.Is(err, context.DeadlineExceeded) {
			return 0, err
		}
		asked = a.State.Out.Slots == m.Slots && a.State.Out.To == m.To
	}
}
