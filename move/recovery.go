package move

import (
	"context"
	"errors"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// A forced recovery may take a group back behind any step of any move. So the group begins its new history in doubt: it serves
// no slot, and takes no step that brings a move nearer to its commit. Its mover then settles the doubt in two rounds.
//
// The first round decides each move that the group has a part in, so that no late entry can give it a slot or take one from it.
// The second reads the moves that all groups know of. A group that serves a slot knows the move that brought it, and a group that
// has given one up knows where to. So the last known move of a slot says whether it is the recovered group's.
//
// The only group that knew of a move may be recovered before the settle step arrives. So a group records what it has learned, and surveys again.
// Of two groups that settle side by side, at least one then sees the other's record, and waits until they agree.

// Doubt returns the state that a machine must put in place of [Replica.Encoded] in a snapshot that is [afloat.Point.Recovering].
// founded is how many groups the service was founded with, or 0 if the machine does not know.
func Doubt(encoded []byte, founded int) []byte {
	s, _ := Decode(encoded) // Open has read it already.
	s.InDoubt, s.Founded = true, max(s.Founded, founded)
	return encode(&s)
}

// settle ends the doubt. The group gives up the slots that have moved on, and takes those that have come, with such rows as it has.
func (s *State) settle(self afloat.GroupID, e *entry) verdict {
	switch {
	case !s.InDoubt:
		return taken
	case len(s.Trash) > 0: // A sweep must never meet a slot that the group owns.
		return busy
	}
	known, held := s.Moves.Merge(e.Moves), s.Owned
	if s.In.From != 0 {
		held = route.With(held, s.In.Slots)
	}
	s.InDoubt, s.In, s.Owned = false, Taking{}, route.Map{Founded: s.Founded, Moves: known}.RangesOf(self)
	if s.discard(held...); (s.Out.Phase == Copying || s.Out.Phase == Frozen) && !s.owns(s.Out.Slots) {
		s.Out.Phase = Undone
	}
	// A client may know of a commit that was lost. The clock makes the group's slots outrank it.
	var kept route.Moves
	for _, slots := range s.Owned {
		kept = append(kept, route.Moved{Slots: slots, Group: self, Epoch: max(nextEpoch(known), e.Attempt)})
	}
	s.Moves, s.Takers = known.Merge(kept), slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Takers, e.Takers))))
	return taken
}

// reclaim undoes a committed move whose taker has lost its copy. The giver has all of the rows until it has finished.
func (s *State) reclaim(self afloat.GroupID, e *entry) verdict {
	if s.Out.Phase != Given || s.Attempt != e.Attempt {
		return refused
	}
	s.Out.Phase, s.Last = Undone, Ending{Undone: "a forced recovery of the taker has lost its copy"}
	s.Owned, s.Moves = route.With(s.Owned, s.Out.Slots), s.Moves.Merge(route.Moves{{Slots: s.Out.Slots, Group: self, Epoch: nextEpoch(s.Moves)}})
	return taken
}

// settle ends a group's doubt, and returns its state before and after. Every group of the service must answer, since any might have its slots.
func (w *writer) settle(ctx context.Context, self afloat.GroupID) (before, after State, _ error) {
	slots, err := w.groups.Map(ctx)
	if err != nil {
		return before, after, err
	}
	all, err := w.groups.Groups(ctx)
	if err != nil {
		return before, after, err
	}
	o := Operator{w.groups, slots.Founded}
	layout, err := o.Survey(ctx, append(all, self)...)
	if err == nil {
		err = w.decideMoves(ctx, self, layout)
	}
	if err == nil {
		layout, err = w.agree(ctx, o, self, layout.Groups())
	}
	if err != nil {
		return before, after, err
	}
	e := entry{Step: settle, Founded: o.Founded, Moves: layout.moves(), Attempt: clock()}
	for _, group := range layout.Groups() {
		if layout[group].Heard[self] > 0 {
			e.Takers = append(e.Takers, group)
		}
	}
	a, err := w.write(ctx, self, e)
	return layout[self], a.State, err
}

var errDisagreement = errors.New("another recovered group has yet to learn of a move")

// agree is the second round. It returns a survey in which every group in doubt, this one included, has on record which slots are this one's.
func (w *writer) agree(ctx context.Context, o Operator, self afloat.GroupID, groups []afloat.GroupID) (Layout, error) {
	own := func(moves route.Moves) []route.Range {
		return route.Map{Founded: o.Founded, Moves: moves}.RangesOf(self)
	}
	for range 2 {
		layout, err := o.Survey(ctx, groups...)
		known := layout.moves()
		disagrees := func(group afloat.GroupID) bool {
			return layout[group].InDoubt && !slices.Equal(own(layout[group].Moves), own(known))
		}
		if err != nil || !slices.ContainsFunc(groups, disagrees) {
			return layout, err
		}
		if _, err := w.write(ctx, self, entry{Step: learn, Founded: o.Founded, Moves: known}); err != nil {
			return nil, err
		}
	}
	return nil, errDisagreement
}

// decideMoves is the first round. It does nothing if another mover has settled the doubt.
func (w *writer) decideMoves(ctx context.Context, self afloat.GroupID, layout Layout) error {
	// The group is read after all others, so no attempt in the layout can have begun since its doubt ended.
	if s, err := (Operator{Groups: w.groups}).state(ctx, self); err != nil || !s.InDoubt {
		return err
	}
	known := layout.moves()
	for group, s := range layout {
		if s.Out.Phase != Idle && (group == self || s.Out.To == self) {
			if err := w.decideGiving(ctx, group, known); err != nil {
				return err
			}
		}
		e := entry{Step: drop, Peer: self, Attempt: s.In.Attempt}
		switch committed := known.GroupOf(s.In.Slots.First) == group; {
		case s.In.From != self || s.InDoubt: // A taker that is in doubt deals with its own copy.
			continue
		case committed && s.In.Sealed:
			e.Step, e.Moves = activate, known
		}
		if _, err := w.write(ctx, group, e); err != nil {
			return err
		}
	}
	return nil
}

// decideGiving keeps a giver's attempt from committing. If it has committed, and its taker has lost the copy, the giver takes the slots back.
func (w *writer) decideGiving(ctx context.Context, group afloat.GroupID, known route.Moves) error {
	a, err := w.write(ctx, group, entry{Step: claim, Attempt: clock()})
	giver := a.State
	if err != nil || giver.Out.Phase != Given {
		return err
	}
	taker, err := Operator{w.groups, giver.Founded}.state(ctx, giver.Out.To)
	e := entry{Step: drop, Peer: group, Attempt: giver.Attempt, Founded: giver.Founded}
	switch {
	case err != nil || !taker.hasLost(&e):
	case giver.movedOn(known): // The giver's rows are old. The drop lets it finish.
		_, err = w.write(ctx, giver.Out.To, e)
	default:
		_, err = w.write(ctx, group, entry{Step: reclaim, Attempt: giver.Attempt})
	}
	return err
}

// movedOn reports whether any of the slots that the group has given is known to have moved again.
func (s *State) movedOn(known route.Moves) bool {
	others := func(m route.Moved) bool { return !m.Slots.Overlaps(s.Out.Slots) }
	own, last := slices.DeleteFunc(slices.Clone(s.Moves), others), slices.DeleteFunc(s.Moves.Merge(known), others)
	return nextEpoch(last) > nextEpoch(own) || slices.ContainsFunc(last, func(m route.Moved) bool { return m.Group != s.Out.To })
}

// moves returns the last move of each slot that any of the groups knows of.
func (l Layout) moves() (known route.Moves) {
	for _, group := range l.Groups() {
		known = known.Merge(l[group].Moves)
	}
	return known
}
