package kit

import (
	"context"
	"log/slog"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/courier"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
)

// duties runs a host's background work for the groups that it leads. The courier delivers their messages and fires
// their timers, and the mover moves their slots.
type duties struct {
	courier *courier.Courier
	mover   *move.Mover
}

func newDuties(log *slog.Logger) duties { return duties{courier.New(log), move.NewMover(log)} }

func (d duties) report(group afloat.GroupID, w state.Work) {
	if d.courier.Report(group, w); w.Moves != nil {
		d.mover.Report(w.Moves)
	}
}

func (d duties) setLeads(group afloat.GroupID, leads bool) {
	d.courier.SetLeads(group, leads)
	d.mover.SetLeads(group, leads)
}

// dutiesFleet is the access to the groups that a host needs in order to deliver messages, fire timers and move slots.
type dutiesFleet interface {
	courier.Fleet
	groups
}

// run delivers messages, fires timers and moves slots until ctx ends.
func (d duties) run(ctx context.Context, f dutiesFleet) {
	var moving sync.WaitGroup
	moving.Go(func() { d.mover.Run(ctx, movingGroups{f}) })
	d.courier.Run(ctx, f)
	moving.Wait()
}
