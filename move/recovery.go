package move

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// A forced recovery may take a group back to before any step of any move. So the group begins its new history in doubt:
// it serves no slot, and takes no step that brings a move nearer to its commit. Its mover then settles the doubt, which
// means finding out which slots are the group's, in two rounds.
//
// The first round (decideMoves) decides each move that the group has a part in, so that no delayed entry can give it a
// slot or take one from it. The second round (agree) reads the moves that all groups know of. A group that serves a
// slot knows the move that brought it, and a group that has given a slot up knows where it went. So the last known move
// of a slot says whether the slot is the recovered group's.
//
// The only group that knew of a move may itself be recovered before the settle step is applied. So the mover has every
// group that is in doubt record the moves that it has found, and surveys again until nothing is new. A group that
// settles later then sees such a record, and a group that has already settled is seen with its slots.
//
// One case remains. A move's taker may have been recovered, and have settled, before any record was made. It knows
// nothing of the move, while the giver leaves the slots to it. Such slots are orphans, and the mover has the taker
// adopt them.
//
// Whenever a group learns only from other groups that slots have moved to it, it lacks the entries that brought their
// rows. So it closes those slots: see closed.go.

// Doubt returns an encoded state in which the group serves no slot until it has asked the other groups which slots are
// its own ([State.InDoubt]). A machine must store it in place of [Replica.Encoded] in the snapshot of a forced recovery
// ([afloat.Point.Recovering]). founded is the number of groups that the service was bootstrapped with, or 0 if the
// machine does not know.
func Doubt(encoded []byte, founded int) []byte {
	s, _ := Decode(encoded) // Open has read it already.
	s.InDoubt, s.Founded, s.Recovery = true, max(s.Founded, founded), rand.Uint64()
	return encode(&s)
}

// within returns the parts of moves that concern the given slots.
func within(moves route.Moves, slots []route.Range) (theirs route.Moves) {
	for _, moved := range moves {
		for _, common := range route.Common([]route.Range{moved.Slots}, slots) {
			moved.Slots = common
			theirs = append(theirs, moved)
		}
	}
	return theirs
}

// unheardOf returns the slots whose latest known move has brought them to this group, although the group has no record
// of that move.
func (s *State) unheardOf(self afloat.GroupID, known route.Moves) (slots []route.Range) {
	for _, moved := range s.Moves.Merge(known) {
		if moved.Group != self {
			continue
		}
		news := []route.Range{moved.Slots}
		for _, own := range within(s.Moves, news) {
			if own.Epoch == moved.Epoch && own.Group == self {
				news = route.Without(news, own.Slots)
			}
		}
		slots = route.Union(slots, news)
	}
	return slots
}

func (s *State) learn(self afloat.GroupID, known route.Moves) {
	s.Closed, s.Moves = route.Union(s.Closed, s.unheardOf(self, known)), s.Moves.Merge(known)
}

// orphans returns the slots that have moved to this group, although it has no trace of the move. That happens only if
// the group was recovered by force from a replica that lacked the move. Otherwise it would have a finished (sealed)
// copy of the slots, or a record of the move.
func (s *State) orphans(self afloat.GroupID, known route.Moves) []route.Range {
	slots := route.Minus(s.unheardOf(self, known), s.Owned)
	if s.In.Sealed {
		return route.Without(slots, s.In.Slots)
	}
	return slots
}

// adopt makes the group the owner of slots that have moved to it, but whose move it lost in a forced recovery. It lacks
// their rows, so it does not serve them until an operator reopens them. The group must already know its other slots
// (not [State.InDoubt]).
func (s *State) adopt(self afloat.GroupID, e *entry) verdict {
	slots := s.orphans(self, e.Moves)
	if s.In.From != 0 && route.Touched(slots, s.In.Slots) { // That attempt is of a lost history, since its giver does not have the slots.
		s.hear(&entry{Peer: s.In.From, Attempt: s.In.Attempt})
	}
	if len(slots) > 0 && len(s.Trash) > 0 { // It must not wait for its own move to end, whose taker may be the group that settles.
		return busy
	}
	s.Owned, s.Closed, s.Moves = route.Union(s.Owned, slots), route.Union(s.Closed, slots), s.Moves.Merge(within(e.Moves, slots))
	return taken
}

// settle applies the entry that tells a group, after a forced recovery, which slots are its own. The group gives up the
// slots that have moved elsewhere, and takes those that have moved to it. Unless it has a complete copy of the latter,
// it does not serve them until an operator reopens them.
func (s *State) settle(self afloat.GroupID, e *entry) verdict {
	switch {
	case !s.InDoubt:
		return taken
	case len(s.Trash) > 0: // A sweep must never meet a slot that the group owns.
		return busy
	case !slices.Equal(e.Moves.Merge(s.Moves), e.Moves.Merge(nil)): // A late entry has told it of a move that the other groups in doubt may not know.
		return refused
	}
	s.learn(self, e.Moves)
	s.claim() // No late entry of a lost attempt may meet its own number.
	known, held, whole := s.Moves, s.Owned, route.Minus(s.Owned, s.Closed)
	if s.In.From != 0 {
		if held = route.With(held, s.In.Slots); e.Seal && s.In.Sealed {
			whole = route.With(whole, s.In.Slots)
		}
	}
	s.InDoubt, s.In, s.Owned = false, Taking{}, route.Map{Founded: s.Founded, Moves: known}.RangesOf(self)
	s.Closed = route.Minus(s.Owned, whole)
	if s.discard(held...); s.Out.Phase == Copying && (!s.owns(s.Out.Slots) || route.Touched(s.Closed, s.Out.Slots)) {
		s.Out.Phase = Undone
	}
	// A client may know of a committed move that the recovery has lost. Record the group's slots as moved here, with an
	// epoch above all lost ones (e.Attempt is such an epoch), so that they outrank that move.
	var kept route.Moves
	for _, slots := range s.Owned {
		kept = append(kept, route.Moved{Slots: slots, Group: self, Epoch: max(nextEpoch(known), e.Attempt)})
	}
	s.Moves, s.Takers = known.Merge(kept), slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Takers, e.Takers))))
	return taken
}

// reclaim undoes a committed move whose receiving group has lost its copy. That is possible because the giving group
// keeps all of the rows until the finish step.
func (s *State) reclaim(self afloat.GroupID, e *entry) verdict {
	if s.Out.Phase != Given || s.Attempt != e.Attempt || s.Outrun || s.Floor != e.Recovery {
		return refused
	}
	s.Out.Phase, s.Last = Undone, Ending{Undone: "a forced recovery of the taker has lost its copy"}
	s.Owned, s.Moves = route.With(s.Owned, s.Out.Slots), s.Moves.Merge(route.Moves{{Slots: s.Out.Slots, Group: self, Epoch: nextEpoch(s.Moves)}})
	return taken
}

// settle finds out which slots belong to a group after its forced recovery. It first decides the unfinished moves, and
// then gathers the moves that all groups know of. It returns the group's state before and after. Every group of the
// service must answer, since any of them might have the slots. prepare is [Mover.BeforeSettling].
func (w *writer) settle(ctx context.Context, self afloat.GroupID, now time.Time,
	prepare func(context.Context, afloat.GroupID, Layout) error,
) (before, after State, _ error) {
	slots, err := w.groups.Map(ctx)
	if err != nil {
		return before, after, err
	}
	o := Operator{Groups: w.groups, Founded: slots.Founded}
	// The recovered group is read before all others, so that no other group's state is read from before the recovery.
	if before, err = o.state(ctx, self); err != nil || !before.InDoubt {
		return before, before, err
	}
	layout, err := o.surveyAll(ctx, self)
	if err == nil {
		err = w.decideMoves(ctx, o, self, layout)
	}
	if err == nil {
		layout, err = w.agree(ctx, o, layout.Groups())
	}
	if err == nil {
		err = w.houseOrphans(ctx, o, layout)
	}
	var known route.Moves
	if err == nil {
		known, err = layout.movesFor(self)
	}
	floor := layout.nextFloor(now)
	if err == nil {
		err = w.raiseFloors(ctx, o, layout, floor)
	}
	if err == nil && prepare != nil && before.HoldsMessages { // A further recovery that loses this also voids the settle step.
		err = prepare(ctx, self, layout)
	}
	if err != nil {
		return before, after, err
	}
	e := entry{Step: settle, Founded: o.Founded, Moves: known, Attempt: floor, Recovery: before.Recovery, Seal: layout.hasWholeCopy(self)}
	for _, group := range layout.Groups() {
		if layout[group].Heard[self] > 0 {
			e.Takers = append(e.Takers, group)
		}
	}
	a, err := w.write(ctx, self, e)
	return before, a.State, err
}

// hasWholeCopy reports whether a receiving group's finished copy of moving slots is current: it belongs to the giving
// group's latest attempt, that attempt was committed, and the slots have not moved since.
func (l Layout) hasWholeCopy(self afloat.GroupID) bool {
	in := l[self].In
	giver, slots := l[in.From], []route.Range{in.Slots}
	committed := giver.Out.Phase == Given && giver.Attempt == in.Attempt || giver.Out.Phase == Idle && giver.Attempt == in.Attempt+1 && giver.Last.Undone == ""
	return in.Sealed && committed && slices.Equal(within(giver.Moves, slots), within(l.moves(), slots))
}

// maxSurveys limits how often all groups are read while recovered groups learn of the known moves. That might otherwise
// never end while other groups keep moving slots.
const maxSurveys = 4

var errDisagreement = errors.New("slots have kept moving while a recovered group learned of their moves")

// agree reads the state of all groups, and has each group that is unsure of its slots after a forced recovery record
// all known moves. It repeats that until a reading shows that they all have, and returns that reading.
func (w *writer) agree(ctx context.Context, o Operator, groups []afloat.GroupID) (Layout, error) {
	for range maxSurveys {
		layout, err := o.Survey(ctx, groups...)
		if err != nil {
			return nil, err
		}
		known, agreed := layout.moves(), true
		for group, s := range layout {
			if s.InDoubt && !slices.Equal(s.Moves, known) {
				agreed = false
				if _, err := w.write(ctx, group, entry{Step: learn, Founded: o.Founded, Moves: known}); err != nil {
					return nil, err
				}
			}
		}
		if agreed {
			return layout, nil
		}
	}
	return nil, errDisagreement
}

// houseOrphans gives each slot that no group in the layout holds to the group that the slot's last move names. It
// leaves out slots whose giving group has not finished the move, since that giving group will resolve them itself.
func (w *writer) houseOrphans(ctx context.Context, o Operator, layout Layout) error {
	known := layout.moves()
	for group, s := range layout {
		slots := s.orphans(group, known)
		if len(slots) == 0 {
			continue
		}
		for _, other := range layout {
			if !other.InDoubt {
				slots = route.Minus(slots, other.Owned)
			}
			if !other.InDoubt && other.In.Sealed {
				slots = route.Without(slots, other.In.Slots)
			}
			if other.Out.Phase == Given && other.Out.To == group && !other.movedOn(known) {
				slots = route.Without(slots, other.Out.Slots)
			}
		}
		if len(slots) > 0 && !s.InDoubt {
			if _, err := w.write(ctx, group, entry{Step: adopt, Founded: o.Founded, Moves: within(known, slots)}); err != nil {
				return err
			}
		}
	}
	return nil
}

// decideMoves commits or aborts each unfinished move that involves a recovered group or its slots. It does nothing if
// that group has meanwhile learnt its slots through another host.
func (w *writer) decideMoves(ctx context.Context, o Operator, self afloat.GroupID, layout Layout) error {
	// The recovered group is read after the other groups were. If it is still unsure of its slots, no move attempt in
	// layout can have begun after it learnt them.
	if s, err := o.state(ctx, self); err != nil || !s.InDoubt {
		return err
	}
	known := layout.moves()
	own := route.Map{Founded: o.Founded, Moves: known}.RangesOf(self)
	for group, s := range layout {
		if s.Out.Phase != Idle && (group == self || s.Out.To == self) {
			if err := w.decideGiving(ctx, group, known); err != nil {
				return err
			}
		}
		// Another group's copy also matters if it is of this group's slots. A third group may have given them away in a
		// history that another recovery has lost, and the activate step may still be in flight.
		concerned := s.In.From == self || s.In.From != 0 && route.Touched(own, s.In.Slots)
		e := entry{Step: drop, Peer: s.In.From, Attempt: s.In.Attempt}
		switch committed := known.GroupOf(s.In.Slots.First) == group; {
		case !concerned || s.InDoubt: // A taker that is in doubt deals with its own copy.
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

// dropAbandonedCopy frees a receiving group that is stuck on a move attempt which the giving group has lost in a forced
// recovery. A delayed entry can open such an attempt, and nothing else would end it.
//
// Dropping the copy is safe if the giving group knows its slots again, and is not at that attempt: the attempt can then
// never commit, or has been completed already. Errors are ignored, since the next attempt at a move calls this again.
func (w *writer) dropAbandonedCopy(ctx context.Context, taker afloat.GroupID) {
	o := Operator{Groups: w.groups}
	s, err := o.state(ctx, taker)
	if err != nil || s.InDoubt || s.In.From == 0 {
		return
	}
	giver, err := o.state(ctx, s.In.From)
	if err == nil && !giver.InDoubt && (giver.Attempt != s.In.Attempt || giver.Out.To != taker) {
		_, _ = w.write(ctx, taker, entry{Step: drop, Peer: s.In.From, Attempt: s.In.Attempt})
	}
}

// decideGiving makes sure that a giving group's current attempt cannot commit, unless it already has. If it has
// committed and the receiving group has lost its copy, the giving group takes the slots back, unless they have moved on
// since.
func (w *writer) decideGiving(ctx context.Context, group afloat.GroupID, known route.Moves) error {
	a, err := w.write(ctx, group, entry{Step: claim})
	giver := a.State
	if err != nil || giver.Out.Phase != Given {
		return err
	}
	taker, err := Operator{Groups: w.groups, Founded: giver.Founded}.state(ctx, giver.Out.To)
	e := entry{Step: drop, Peer: group, Attempt: giver.Attempt, Founded: giver.Founded}
	switch {
	case err != nil || !taker.hasLost(&e):
	case giver.movedOn(known): // The giver's rows are old. The drop lets it finish.
		_, err = w.write(ctx, giver.Out.To, e)
	default:
		_, err = w.write(ctx, group, entry{Step: reclaim, Attempt: giver.Attempt, Recovery: giver.Floor})
	}
	return err
}

// noteOutrun updates [State.Outrun] after each step. The flag is needed because a later move of the given slots
// replaces the record of the group's own move, and nothing else would then show that there were two.
func (s *State) noteOutrun(before *State) {
	slots := []route.Range{s.Out.Slots}
	s.Outrun = s.Out.Phase == Given && before.Out.Phase == Given && (s.Outrun || !slices.Equal(within(s.Moves, slots), within(before.Moves, slots)))
}

// movedOn reports whether any of the slots that the group has given is known to have moved again.
func (s *State) movedOn(known route.Moves) bool {
	others := func(m route.Moved) bool { return !m.Slots.Overlaps(s.Out.Slots) }
	own, last := slices.DeleteFunc(slices.Clone(s.Moves), others), slices.DeleteFunc(s.Moves.Merge(known), others)
	return s.Outrun || nextEpoch(last) > nextEpoch(own) || slices.ContainsFunc(last, func(m route.Moved) bool { return m.Group != s.Out.To })
}

// moves returns the last move of each slot that any of the groups knows of.
func (l Layout) moves() (known route.Moves) {
	var all route.Moves
	for _, group := range l.Groups() {
		all = append(all, l[group].Moves...)
	}
	known, _ = known.Update(all)
	return known
}
