package move

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// A history that a recovery has lost may have used attempts and epochs that no other group has heard of. They can return, in a late entry or
// with a second recovery from one of its replicas. So the new history must use higher ones, whatever the clocks say.
//
// All of those numbers grow by one at a time, except when a recovered group settles. It then leaps to a floor, which every group has
// stored first, as with the ballots of Paxos. The next floor is a leap above all that any group knows, and so above all that was lost.

// leap is more steps than a group takes while no other hears of one.
const leap = 1 << 20

// nextFloor returns a number above all attempts and epochs, also those of lost histories. The clock matters only if every group has lost the last floor.
func (l Layout) nextFloor(now time.Time) uint64 {
	var highest uint64
	for _, s := range l {
		highest = max(highest, s.Floor, s.Attempt, nextEpoch(s.Moves))
		for _, attempt := range s.Heard {
			highest = max(highest, attempt)
		}
	}
	return max(highest+leap, uint64(max(now.UnixMicro(), 0)))
}

func (w *writer) raiseFloors(ctx context.Context, o Operator, layout Layout, floor uint64) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(groupsAtOnce)
	for _, group := range layout.Groups() {
		own := *w // A floor causes no step, so the cuts in these answers need not be passed on.
		all.Go(func() error {
			_, err := own.write(ctx, group, entry{Step: raise, Founded: o.Founded, Attempt: floor})
			return err
		})
	}
	return all.Wait()
}

// movesFor returns the moves by which a group settles. If every group has lost a floor, a move of a lost history may outrank a later one.
// Even then the group takes no slot that another has, and waits for one that another may be about to activate.
func (l Layout) movesFor(self afloat.GroupID) (route.Moves, error) {
	known := l.moves()
	own, epoch := route.Map{Founded: l[self].Founded, Moves: known}.RangesOf(self), nextEpoch(known)
	for group, s := range l {
		if s.InDoubt || group == self {
			continue
		} else if s.In.Sealed && route.Touched(own, s.In.Slots) {
			return nil, errDisagreement
		}
		for _, slots := range route.Common(own, s.Owned) {
			known = known.Merge(route.Moves{{Slots: slots, Group: group, Epoch: epoch}})
		}
	}
	return known, nil
}
