package move

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// A move is the following entries. Each is written to the log of the giver or the taker, once the one before it has
// been answered:
//
//	giver  give      records the move, so that whoever leads the giver carries it out
//	giver  claim     begins a new attempt, and serves the slots again if an earlier attempt froze them
//	taker  open      makes room for this attempt's rows
//	taker  page ...  stores rows that it does not serve, while the giver still serves them
//	giver  freeze    stops serving the slots
//	taker  page      stores the last changes and the baggage, which seals its copy
//	giver  commit    gives the slots up for good
//	taker  activate  begins to serve them
//	giver  finish    forgets the move, and begins to delete its rows
//
// The giver's log alone decides the outcome. An attempt commits only if it is still the latest, so its slots have been
// frozen ever since the taker was sent their last change. The taker serves them only once it is told of that commit. So
// no two groups serve a slot at once, and none serves an old copy. The taker drops a sealed copy only for a later
// attempt or an undo by the same giver. Either shows that the copy's attempt can never commit.
//
// Any entry may arrive late, twice, or from a host that no longer leads. Each names its attempt, and has no effect on
// another attempt.
//
// Each entry also carries the highest cut (see [Store.Pass]) that its mover has heard of. So a cut that includes a step
// in one group also includes the steps in the other group that caused it.

// step is what an entry does. The numbers are stored.
type step uint8

const (
	give step = iota + 1
	claim
	freeze
	commit
	undo
	finish
	open
	page
	activate
	drop
	sweep
	settle
	reclaim
	learn
	adopt
	reopen
	raise
	doubt
)

// Row is one key of a state machine, with its value. A nil value stands for a row that was deleted.
type Row struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// entry is one step of a move, as a log holds it.
type entry struct {
	Step step
	Cut  uint64 `cbor:",omitempty"`
	// Peer is the move's other group. Attempt is the attempt's number, except after a forced recovery. In a raise step
	// it is the number to which recovered groups jump, and in a settle step it is the least epoch to use (floor.go).
	Peer    afloat.GroupID `cbor:",omitempty"`
	Attempt uint64         `cbor:",omitempty"`
	Slots   route.Range    `cbor:",omitzero"`
	// Founded is the number of groups that the service was bootstrapped with, from which a group derives its initial
	// slots.
	Founded int `cbor:",omitempty"`

	Page    uint64      `cbor:",omitempty"`
	Rows    []Row       `cbor:",omitempty"`
	Seal    bool        `cbor:",omitempty"`
	Baggage []byte      `cbor:",omitempty"`
	Moves   route.Moves `cbor:",omitempty"`
	Ending  Ending      `cbor:",omitzero"`

	// These fields are for the steps after a forced recovery (recovery.go). In a settle step, Seal means that the
	// group's complete copy of incoming slots belongs to a move that was committed.
	Takers   []afloat.GroupID `cbor:",omitempty"`
	Recovery uint64           `cbor:",omitempty"`
	Ranges   []route.Range    `cbor:",omitempty"`
}

// verdict says whether a step was taken, by this entry or by an earlier copy of it.
type verdict uint8

const (
	taken   verdict = iota
	busy            // It may be taken once another move, or a sweep, has ended.
	refused         // It is malformed, is of another attempt, or names slots that are not as it says.
)

// answer is the result of an entry.
type answer struct {
	Verdict verdict
	// Cut is the number of the group's latest cross-group snapshot, and Level is its application level.
	Cut     uint64
	Level   uint16
	State   State
	Baggage []byte `cbor:",omitempty"`
}

// take applies one step to the state. The caller must discard the changed state if the verdict is refused.
func (s *State) take(self afloat.GroupID, e *entry, store Store) (verdict, error) {
	if s.InDoubt && !slices.Contains([]step{claim, drop, sweep, settle, reclaim, learn, raise}, e.Step) {
		return busy, nil
	}
	if s.Version == 0 {
		if e.Founded < 1 || e.Founded > route.Slots {
			return refused, nil
		}
		s.Founded, s.Owned = e.Founded, route.Map{Founded: e.Founded}.RangesOf(self)
	}
	switch e.Step {
	case page:
		return s.page(e, store)
	case sweep:
		return taken, s.sweep(store)
	}
	s.Version++
	switch e.Step {
	case give:
		return s.give(self, e), nil
	case claim:
		s.claim()
		return taken, nil
	case raise:
		s.Floor = max(s.Floor, e.Attempt)
		return taken, nil
	case doubt:
		s.InDoubt, s.Recovery = true, e.Recovery
		return taken, nil
	case open:
		return s.open(e), nil
	case activate:
		return s.activate(self, e), nil
	case settle:
		if s.InDoubt && e.Recovery != s.Recovery {
			return refused, nil
		}
		return s.settle(self, e), nil
	case learn:
		if s.InDoubt {
			s.learn(self, e.Moves)
		}
		return taken, nil
	case adopt:
		return s.adopt(self, e), nil
	case reopen:
		return s.reopen(self, e), nil
	case reclaim:
		return s.reclaim(self, e), nil
	case drop:
		s.hear(e)
		return taken, nil
	}
	return s.advance(e), nil
}

func (s *State) give(self afloat.GroupID, e *entry) verdict {
	switch {
	case s.Out.Phase != Idle:
		return busy
	case e.Peer == 0 || e.Peer == self || !e.Slots.Valid() || !s.owns(e.Slots) || s.awaitsOperator():
		return refused
	}
	s.Out, s.Last = Giving{Copying, e.Slots, e.Peer}, Ending{}
	return taken
}

func (s *State) claim() {
	if s.Out.Phase == Copying || s.Out.Phase == Frozen {
		s.Out.Phase, s.Attempt = Copying, max(s.Attempt+1, s.Floor)
	}
}

// advance takes the giving group's latest attempt to its next phase.
func (s *State) advance(e *entry) verdict {
	out := &s.Out
	switch undecided := out.Phase == Copying || out.Phase == Frozen; {
	case e.Attempt != s.Attempt:
		return refused
	case e.Step == freeze && undecided:
		out.Phase = Frozen
	case e.Step == undo && undecided:
		out.Phase, s.Last = Undone, e.Ending
	case e.Step == commit && out.Phase == Frozen:
		out.Phase, s.Owned = Given, route.Without(s.Owned, out.Slots)
		if s.Moves = s.Moves.Merge(route.Moves{{Slots: out.Slots, Group: out.To, Epoch: nextEpoch(s.Moves)}}); !slices.Contains(s.Takers, out.To) {
			s.Takers = append(slices.Clip(s.Takers), out.To)
		}
	case e.Step == commit && out.Phase == Given:
	case e.Step == finish && (out.Phase == Given || out.Phase == Undone):
		if out.Phase == Given {
			s.Last = e.Ending
			s.discard(out.Slots)
		}
		// The attempt number is raised, so that a delayed freeze or commit of this attempt cannot act on the next move.
		s.Out, s.Attempt = Giving{}, s.Attempt+1
	default:
		return refused
	}
	return taken
}

func nextEpoch(moves route.Moves) (epoch uint64) {
	for _, moved := range moves {
		epoch = max(epoch, moved.Epoch)
	}
	return epoch + 1
}

// discard schedules the deletion of the rows of some slots, except for slots that the group owns.
func (s *State) discard(slots ...route.Range) {
	for _, owned := range s.Owned {
		slots = route.Without(slots, owned)
	}
	s.Trash = slices.Concat(s.Trash, slots)
}

// hear records, in a receiving group, that the giving group's attempts up to the entry's may not be opened any more. If
// the receiving group has a copy from such an attempt, it drops that copy.
func (s *State) hear(e *entry) {
	if s.In.From == e.Peer && s.In.Attempt <= e.Attempt {
		if s.In.Pages > 0 {
			s.Trash = append(slices.Clip(s.Trash), s.In.Slots)
		}
		s.In = Taking{}
	}
	heard := map[afloat.GroupID]uint64{}
	maps.Copy(heard, s.Heard)
	heard[e.Peer] = max(heard[e.Peer], e.Attempt)
	s.Heard = heard
}

func (s *State) isTaking(e *entry) bool {
	return s.In.From != 0 && s.In.From == e.Peer && s.In.Attempt == e.Attempt
}

func (s *State) open(e *entry) verdict {
	switch {
	case s.isTaking(e):
		return taken
	case e.Attempt <= s.Heard[e.Peer] || !e.Slots.Valid() || slices.ContainsFunc(s.Owned, e.Slots.Overlaps):
		return refused
	}
	// The receiving group must first be rid of all rows of these slots, whether from an earlier attempt or from a time
	// when it owned them.
	if s.hear(e); s.In.From != 0 || slices.ContainsFunc(s.Trash, e.Slots.Overlaps) || s.Out.Phase != Idle && s.Out.Slots.Overlaps(e.Slots) {
		return busy
	}
	s.In = Taking{From: e.Peer, Slots: e.Slots, Attempt: e.Attempt}
	return taken
}

func (s *State) page(e *entry, store Store) (verdict, error) {
	switch {
	case s.isTaking(e) && e.Page <= s.In.Pages:
		return taken, nil
	case !s.isTaking(e) || e.Page != s.In.Pages+1 || s.In.Sealed:
		return refused, nil
	}
	s.In.Pages++
	if err := store.Put(s.In.Slots, e.Rows); err != nil || !e.Seal {
		return taken, err
	}
	s.In.Sealed = true
	s.Version++
	return taken, store.Unpack(s.In.From, e.Baggage)
}

// hasLost reports whether this receiving group has lost, in a forced recovery, its copy for the entry's attempt. The
// caller must know that the attempt was committed.
func (s *State) hasLost(e *entry) bool {
	return s.isTaking(e) && !s.In.Sealed || s.Heard[e.Peer] < e.Attempt
}

func (s *State) activate(self afloat.GroupID, e *entry) verdict {
	switch {
	case s.isTaking(e) && s.In.Sealed:
		slots := s.In.Slots
		s.Owned, s.Moves, s.In = route.With(s.Owned, slots), s.Moves.Merge(e.Moves), Taking{}
		// The group may know of a move that a forced recovery has since lost, and whose epoch is higher than this
		// move's. If so, record this move again with a higher epoch.
		if slices.ContainsFunc(within(s.Moves, []route.Range{slots}), func(m route.Moved) bool { return m.Group != self }) {
			s.Moves = s.Moves.Merge(route.Moves{{Slots: slots, Group: self, Epoch: nextEpoch(s.Moves)}})
		}
	case s.hasLost(e):
		return refused
	}
	return taken
}

func (s *State) sweep(store Store) (err error) {
	if len(s.Trash) > 0 {
		if s.Swept, err = store.Sweep(s.Trash[0], s.Swept); len(s.Swept) == 0 {
			s.Trash = s.Trash[1:]
		}
	}
	return err
}
