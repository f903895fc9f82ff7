package move

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
)

// A forced recovery loses its group's latest entries, and the operator has agreed to that. But those entries may have
// carried rows of any age from another group. They may also have sent or run a message that the other group still
// remembers. That is more than the operator agreed to lose. So such slots are closed, and messages are held, until the
// operator accepts the further loss with `afloat group reopen`.

// ErrClosed means that a forced recovery has closed some of a group's slots, or stopped its messages. The group gives
// no slots away until `afloat group reopen` is run.
var ErrClosed = errors.New("a forced recovery has closed a part of it; see `afloat status`")

// HoldMessages stops a group's messages to and from other groups after a forced recovery. It sets [State.HoldsMessages]
// in an encoded state that [Doubt] has returned. Use it for a machine whose groups exchange messages.
func HoldMessages(encoded []byte) []byte {
	s, _ := Decode(encoded) // Doubt has written it.
	s.HoldsMessages = true
	return encode(&s)
}

func (s *State) awaitsOperator() bool { return len(s.Closed) > 0 || s.HoldsMessages }

// closure describes, for an operator, the slots and messages that the group has suspended after a forced recovery. It
// returns "" if there are none.
func (s *State) closure() string {
	var parts, ranges []string
	for _, r := range s.Closed {
		ranges = append(ranges, fmt.Sprintf("%d-%d", r.First, r.Last))
	}
	if len(ranges) > 0 {
		parts = append(parts, fmt.Sprintf("slots %s may lack rows of any age, which had moved here", strings.Join(ranges, ", ")))
	}
	if s.HoldsMessages {
		parts = append(parts, "messages from and to other groups are stopped, since one end of some may be lost")
	}
	return strings.Join(parts, ", and ")
}

// reopen applies an operator's `afloat group reopen`. The group serves the suspended slots that the entry names, with
// whatever rows it has, and resumes its messages. It gives up those of the slots that are known to belong to another
// group.
func (s *State) reopen(self afloat.GroupID, e *entry) verdict {
	if e.Recovery != s.Recovery {
		return refused
	}
	named := route.Common(s.Closed, e.Ranges)
	gone := route.Minus(named, s.Moves.Merge(e.Moves).RangesOf(self, named))
	s.Moves = s.Moves.Merge(within(e.Moves, gone))
	s.Closed, s.Owned, s.HoldsMessages = route.Minus(s.Closed, named), route.Minus(s.Owned, gone), false
	s.discard(gone...)
	return taken
}

// Closed implements [fleet.Closures].
func (m *Mover) Closed() map[afloat.GroupID]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	closed := map[afloat.GroupID]string{}
	for group, s := range m.closed {
		if !m.leads[group] {
			continue
		} else if closed[group] = s.closure(); s.InDoubt {
			closed[group] = "no slot is served until every other group has answered"
		}
	}
	return closed
}

// Closure implements [fleet.Closures].
func (m *Mover) Closure(ctx context.Context, group afloat.GroupID) (string, error) {
	_, s, err := m.settledState(ctx, group)
	if errors.Is(err, afloat.ErrLevel) { // Such a group has never taken part in a move.
		return "", nil
	}
	return s.closure(), err
}

// Reopen implements [fleet.Closures].
func (m *Mover) Reopen(ctx context.Context, group afloat.GroupID, closure string) error {
	o, s, err := m.settledState(ctx, group)
	if err != nil || !s.awaitsOperator() {
		return err
	} else if s.closure() != closure {
		return fmt.Errorf("%w: nothing was changed, since group %d now waits for something else: %s", fleet.ErrRefused, group, s.closure())
	}
	var layout Layout
	if len(s.Closed) > 0 {
		layout, err = o.surveyAll(ctx, group)
	}
	if err != nil {
		return err
	}
	w := writer{groups: o.Groups}
	a, err := w.write(ctx, group, entry{Step: reopen, Recovery: s.Recovery, Ranges: s.Closed, Moves: layout.moves()})
	if err != nil || len(route.Minus(s.Closed, a.State.Owned)) == 0 {
		return err
	}
	// The group has given up slots in favour of another group. That group may have been recovered since the survey, and
	// lost its record of them, so make sure that every slot has an owner.
	if layout, err = w.agree(ctx, o, layout.Groups()); err != nil {
		return err
	}
	return w.houseOrphans(ctx, o, layout)
}

// settledState returns a group's state. After a forced recovery, it first waits until the group has learnt which slots
// are its own (see recovery.go).
func (m *Mover) settledState(ctx context.Context, group afloat.GroupID) (o Operator, s State, _ error) {
	m.mu.Lock()
	o.Groups = m.groups
	m.mu.Unlock()
	if o.Groups == nil {
		return o, s, fmt.Errorf("the host is still starting: %w", afloat.ErrUnavailable)
	}
	slots, err := o.Groups.Map(ctx)
	for o.Founded = slots.Founded; err == nil; sleep(ctx, pollPause) {
		if s, err = o.state(ctx, group); err == nil && !s.InDoubt {
			break
		} else if s.InDoubt && ctx.Err() != nil {
			err = fmt.Errorf("group %d waits until every other group has answered it: %w", group, ctx.Err())
		}
	}
	return o, s, err
}
