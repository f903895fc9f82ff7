// Package move moves slots from one group to another while both serve. Packages kit and kv are built on it, and only
// the author of another sharded state machine needs it.
//
// A state machine keeps a [Replica], to which it passes the entries of moves and reports changed rows. Each host runs a
// [Mover], which carries out the moves of the groups that the host leads. An [Operator] asks for moves, and need not
// outlive its request.
//
// The group that has the slots is the giver, and the one that gets them is the taker. The giver's leader copies the
// slots' rows into the taker's log, in pages. It then freezes the slots, so that nobody serves them, and sends the last
// changes with the baggage, which is all state that is not a row. That seals the taker's copy. The giver commits the
// move, and the taker begins to serve. protocol.go has the steps, and why they are safe.
//
// The package assumes that each group is linearizable. It guarantees that at most one group serves a slot at any time,
// that a group begins to serve a slot with all that the previous one had, and that an interrupted move is either
// finished or undone.
package move

import (
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// State is one group's state of moves: the slots that it owns, and the moves that it takes part in. It is replicated,
// and stored as CBOR under the names of its fields. Its slices and maps are replaced, and never modified in place.
type State struct {
	// Version counts the steps of moves that the group has applied, except those that only copy or delete rows. While
	// it is 0, the group has its initial slots, and the other fields are empty.
	Version uint64
	// Founded is the number of groups that the service was bootstrapped with.
	Founded int
	// Owned are the group's slots, in order. They include those that it has stopped serving for the last steps of a
	// move.
	Owned []route.Range `cbor:",omitempty"`
	// Moves has the latest move of each slot, as far as the group knows. It covers at least the slots that the group
	// has given or taken.
	Moves route.Moves `cbor:",omitempty"`
	// Takers are all the groups that this group has ever given slots to.
	Takers []afloat.GroupID `cbor:",omitempty"`

	// Out is the move in which the group gives slots away, and In the move in which it receives slots. It has at most
	// one of each.
	Out Giving `cbor:",omitzero"`
	In  Taking `cbor:",omitzero"`
	// Outrun means that the group has given away the slots of Out, and has since heard of a later move of them. Its own
	// rows of those slots are then out of date.
	Outrun bool `cbor:",omitempty"`
	// Attempt is the number of the group's latest attempt to give slots. Heard has the latest attempt that it has heard
	// of from each other group.
	Attempt uint64                    `cbor:",omitempty"`
	Heard   map[afloat.GroupID]uint64 `cbor:",omitempty"`
	// Last is the outcome of the group's last move of slots to another group.
	Last Ending `cbor:",omitzero"`

	// Trash are slots that the group does not own, but still has rows of. Swept is the cursor up to which the rows of
	// Trash[0] have been deleted.
	Trash []route.Range `cbor:",omitempty"`
	Swept []byte        `cbor:",omitempty"`

	// InDoubt means that a forced recovery may have lost steps of moves, so the group serves no slot until it has asked
	// the other groups: see recovery.go. InDoubt and Founded can be set while Version is 0.
	InDoubt bool `cbor:",omitempty"`
	// Recovery is a random id of the latest forced recovery, so that an entry which was meant for one recovery has no
	// effect after another.
	Recovery uint64 `cbor:",omitempty"`
	// Closed are slots that the group owns but does not serve, because it may lack some of their rows. HoldsMessages
	// means that it neither accepts nor delivers messages between groups. Both last until an operator reopens the
	// group: see closed.go.
	Closed        []route.Range `cbor:",omitempty"`
	HoldsMessages bool          `cbor:",omitempty"`
	// Floor is the least number that a new attempt at a move may have. After a forced recovery it is raised in every
	// group, so that no lost attempt's number is reused: see floor.go.
	Floor uint64 `cbor:",omitempty"`
}

// Phase is how far a move has come, as its giving group sees it.
type Phase uint8

// The phases. The numbers are stored.
const (
	Idle    Phase = iota
	Copying       // The giver serves the slots.
	Frozen        // Nobody serves them, but the giver still owns them.
	Given         // They are the taker's, which may not know that yet.
	Undone        // The giver keeps them, and the taker may not know that yet.
)

// Giving is a move, as its giving group sees it.
type Giving struct {
	Phase Phase
	Slots route.Range
	To    afloat.GroupID
}

// Taking is one attempt at a move, as its receiving group sees it. From is 0 if there is none.
type Taking struct {
	From    afloat.GroupID
	Slots   route.Range
	Attempt uint64
	// Pages counts the pages of rows that the receiving group has stored. Sealed means that it has stored the last one,
	// so its copy is complete.
	Pages  uint64
	Sealed bool
}

// Ending is how a move has ended.
type Ending struct {
	// Frozen is how long no group served the slots, by the clock of the host that carried out the move. It is 0 if one
	// host stopped their service and another finished the move.
	Frozen time.Duration `cbor:",omitempty"`
	// Undone, unless it is empty, says why the giving group has kept the slots.
	Undone string `cbor:",omitempty"`
}

// Serving returns the slots for which the group runs commands, queries and timers. It is valid only once Version is
// above 0.
func (s *State) Serving() []route.Range {
	if s.InDoubt {
		return nil
	}
	open := route.Minus(s.Owned, s.Closed)
	if s.Out.Phase == Frozen {
		return route.Without(open, s.Out.Slots)
	}
	return open
}

func (s *State) owns(slots route.Range) bool {
	return slices.ContainsFunc(s.Owned, func(r route.Range) bool { return r.Covers(slots) })
}

// Decode reads what [Replica.Encoded] has returned.
func Decode(encoded []byte) (s State, err error) {
	if len(encoded) > 0 {
		err = cbor.Unmarshal(encoded, &s)
	}
	return s, err
}

// Learn updates a client's list of known moves after a group has refused a request. encoded is the [Replica.Encoded]
// that came with the refusal.
func Learn(known route.Moves, refuser afloat.GroupID, encoded []byte) route.Moves {
	s, err := Decode(encoded)
	if err != nil {
		return known
	}
	if known, _ = known.Update(s.Moves); s.InDoubt {
		return known
	}
	if s.In.From != 0 {
		s.Owned = route.With(s.Owned, s.In.Slots)
	}
	for _, believed := range known.RangesOf(refuser, nil) {
		if !s.owns(believed) { // The fleet was restored from before a move that the client knows of.
			return s.Moves
		}
	}
	return known
}

// encoder sorts the keys of maps, so that equal states give equal bytes.
var encoder, _ = cbor.CoreDetEncOptions().EncMode()

func encode[T State | entry | answer](value *T) []byte {
	encoded, _ := encoder.Marshal(value) // Numbers, strings and lists cannot fail.
	return encoded
}
