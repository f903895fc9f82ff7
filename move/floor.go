package move

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// The entries that a forced recovery has lost may have used attempt numbers and epochs that no other group has heard
// of. Those numbers can reappear, in a delayed entry or through a second recovery from a replica of the old history. So
// the new history must use higher numbers, without relying on clocks.
//
// These numbers grow by one at a time, except when a recovered group settles (recovery.go). That group then jumps to a
// floor, which every group has stored beforehand, as with the ballots of Paxos. Each new floor is a large leap above
// every number that any group knows, and so above every number that was lost.

// leap is how far a recovered group's attempt numbers and epochs jump above the highest known number. It is more than
// the steps that a group can take without any other group hearing of one, so no lost number is reused.
const leap = 1 << 20

// nextFloor returns a number above all attempt numbers and epochs of moves, including those that a forced recovery has
// lost. The clock matters only if every group has lost the previous such number.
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

// movesFor returns the list of moves from which a group learns, after a forced recovery, which slots are its own.
//
// If every group has lost the last jump in epochs (the floor), a move from a lost history may have a higher epoch than
// a later move. Even then, the group must not take a slot that another group owns, so movesFor adds moves that give
// such slots to their owners. It fails while another group has a complete copy of one of the slots from a move, and so
// may be about to serve it.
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
