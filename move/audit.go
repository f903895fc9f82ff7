package move

import (
	"context"
	"math/rand/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// Audit is a prototype. It puts a group in doubt, as a forced recovery does, if the other groups know of moves that it lacks.
func (m *Mover) Audit(ctx context.Context, group afloat.GroupID) error {
	slots, err := m.groups.Map(ctx)
	if err != nil {
		return err
	}
	o := Operator{Groups: m.groups, Founded: slots.Founded}
	layout, err := o.surveyAll(ctx, group)
	if err != nil {
		return err
	}
	s, known := layout[group], layout.moves()
	due := route.Map{Founded: o.Founded, Moves: known}.RangesOf(group)
	if len(route.Minus(s.Owned, due))+len(s.orphans(group, known)) == 0 {
		return nil
	}
	w := writer{groups: m.groups}
	_, err = w.write(ctx, group, entry{Step: doubt, Founded: o.Founded, Recovery: rand.Uint64()})
	return err
}
