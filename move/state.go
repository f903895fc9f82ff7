// Package move moves slots from one group to another while both serve. Packages kit and kv are built on it,
// and only the author of another sharded state machine needs it.
//
// A state machine keeps a [Replica], to which it hands the entries of moves and tells what changes. Each host runs a [Mover], which
// carries out the moves of the groups that the host leads. An [Operator] asks for moves, and need not outlive its request.
//
// The package assumes that each group is linearizable. It guarantees that at most one group serves a slot at any time,
// that a group begins to serve a slot with all that the last one had, and that a move which is cut off is finished or undone.
package move

import (
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// State is a group's part in moves. It is replicated, as CBOR under the names of its fields. Its lists are replaced, and never changed.
type State struct {
	// Version counts the steps that the group has taken, but for pages and sweeps.
	// While it is 0 the group has the slots that it was founded with, and the other fields are empty.
	Version uint64
	// Founded is how many groups the service was founded with.
	Founded int
	// Owned are the group's slots, in order. They include those that are frozen.
	Owned []route.Range `cbor:",omitempty"`
	// Moves has the last move that the group knows of, for at least each slot that it has given or taken.
	Moves route.Moves `cbor:",omitempty"`
	// Takers are all the groups that it has ever given slots to.
	Takers []afloat.GroupID `cbor:",omitempty"`

	// A group gives one range at a time, and takes one at a time.
	Out Giving `cbor:",omitzero"`
	In  Taking `cbor:",omitzero"`
	// Outrun means that the group has given the slots of Out, and has since heard of a later move of them. Its rows of them are then old.
	Outrun bool `cbor:",omitempty"`
	// Attempt numbers the group's latest attempt to give slots, and Heard the latest that it has heard of from each other group.
	Attempt uint64                    `cbor:",omitempty"`
	Heard   map[afloat.GroupID]uint64 `cbor:",omitempty"`
	// Last is how the group's last giving has ended.
	Last Ending `cbor:",omitzero"`

	// Trash are slots that the group does not own, and still has rows of. Swept is how far those of the first range are deleted.
	Trash []route.Range `cbor:",omitempty"`
	Swept []byte        `cbor:",omitempty"`

	// InDoubt means that a forced recovery may have taken the group back, so that it serves no slot. It and Founded can be set while Version is 0.
	InDoubt bool `cbor:",omitempty"`
	// Recovery is a random name for the last such recovery, so that an entry which was meant for one does nothing after another.
	Recovery uint64 `cbor:",omitempty"`
	// Closed are slots that the group owns, and may lack rows of. HoldsMessages means that it takes no message from another
	// group, and lets none go. Both last until an operator reopens the group: see closed.go.
	Closed        []route.Range `cbor:",omitempty"`
	HoldsMessages bool          `cbor:",omitempty"`
	// Floor is the least number of a new attempt. It is raised in every group before a recovered one settles: see floor.go.
	Floor uint64 `cbor:",omitempty"`
}

// Phase is how far a giver has come.
type Phase uint8

// The phases. The numbers are stored.
const (
	Idle    Phase = iota
	Copying       // The giver serves the slots.
	Frozen        // Nobody serves them, and the giver may yet again.
	Given         // They are the taker's, which may not know that yet.
	Undone        // The giver keeps them, and the taker may not know that yet.
)

// Giving is a move, as its giver sees it.
type Giving struct {
	Phase Phase
	Slots route.Range
	To    afloat.GroupID
}

// Taking is one attempt at a move, as its taker sees it. From is 0 if there is none.
type Taking struct {
	From    afloat.GroupID
	Slots   route.Range
	Attempt uint64
	// Pages counts those that are stored. Sealed means that the last is among them.
	Pages  uint64
	Sealed bool
}

// Ending is how a move has ended.
type Ending struct {
	// Frozen is how long nobody served the slots, by the mover's clock. It is 0 if another mover had frozen them.
	Frozen time.Duration `cbor:",omitempty"`
	// Undone, unless it is empty, says why the giver has kept the slots.
	Undone string `cbor:",omitempty"`
}

// Serving returns the slots for which the group runs commands, queries and timers. It means nothing while Version is 0.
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

// Learn adds to the moves that a client knows those in the encoded state with which a group has refused it.
func Learn(known route.Moves, refuser afloat.GroupID, encoded []byte) route.Moves {
	s, err := Decode(encoded)
	if err != nil {
		return known
	}
	if known = known.Merge(s.Moves); s.InDoubt {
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
