package kit

import (
	"context"
	"log/slog"
	"sync"
	"time"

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
	// WriteAt writes an entry that advances a group's time to at. The host must have a replica of the group.
	WriteAt(ctx context.Context, group afloat.GroupID, entry []byte, at time.Time) ([]byte, error)
}

// run delivers messages, fires timers and moves slots until ctx ends.
func (d duties) run(ctx context.Context, f dutiesFleet) {
	var moving sync.WaitGroup
	moving.Go(func() { d.runMover(ctx, f) })
	d.courier.Run(ctx, f)
	moving.Wait()
}

func (d duties) runMover(ctx context.Context, f dutiesFleet) {
	d.mover.BeforeSettling = func(ctx context.Context, recovered afloat.GroupID, all move.Layout) error {
		return overtake(ctx, f, recovered, all)
	}
	d.mover.Run(ctx, movingGroups{f})
}

// overtake advances a recovered group's time beyond that of every other group. A message's number is at least its
// sender's time, and a receiver's time is at least every number that it has received. So no new message gets the number
// of one that the recovery has lost, and none is dropped as a duplicate, whatever the clocks show.
func overtake(ctx context.Context, f dutiesFleet, recovered afloat.GroupID, all move.Layout) error {
	slots, err := f.Map(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var latest uint64
	err = eachGroup(ctx, all, func(ctx context.Context, group afloat.GroupID) error {
		reached, err := state.TimeReached(f.Read(ctx, group, state.Time(slots)))
		mu.Lock()
		defer mu.Unlock()
		latest = max(latest, reached)
		return err
	})
	if err == nil && latest > 0 {
		_, err = state.Outcome(f.WriteAt(ctx, recovered, state.Tick(slots, state.Horizon{}), time.Unix(0, int64(latest)+1)))
	}
	return err
}
