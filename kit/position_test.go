package kit

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// watchedPeeks notes the index that the last peek has asked for, and answers each at index 100.
type watchedPeeks struct {
	groups
	asked uint64
}

func (w *watchedPeeks) Peek(ctx context.Context, group afloat.GroupID, minIndex uint64, query []byte) (afloat.Result, error) {
	res, err := w.groups.Peek(ctx, group, minIndex, query)
	w.asked, res.Index = minIndex, 100
	return res, err
}

func TestAPositionFromBeforeAMoveMakesAPeekLinearizable(t *testing.T) {
	s := &Service{Name: "positions"}
	query := NewQuery(s, "nothing", func(View, int) (int, error) { return 0, nil })
	box := NewSandbox(s, time.Now())
	defer box.Close()
	client, group := box.Client(), sandboxSlots.GroupOf(route.SlotOf("key"))
	peeks := &watchedPeeks{groups: client.groups}
	client.groups = peeks
	for position, want := range map[Position]uint64{{}: 0, {group, 7}: 7, {group + 1, 7}: route.Latest} {
		if _, at, err := query.Peek(t.Context(), client, "key", position, 0); err != nil || peeks.asked != want || at != (Position{group, 100}) {
			t.Errorf("a peek at %+v asked for index %d, and gave %+v, %v", position, peeks.asked, at, err)
		}
	}
}

// forgetful loses the result of every other write with a request id.
type forgetful struct {
	*memoryFleet
	calls *int
}

func (f forgetful) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (afloat.Result, error) {
	res, err := f.memoryFleet.Do(ctx, group, req)
	if *f.calls++; *f.calls%2 == 1 {
		return afloat.Result{}, afloat.ErrResultLost
	}
	return res, err
}

func TestACommandWithAPositionIsAnsweredThoughItsEntrysResultWasNotKept(t *testing.T) {
	d := newDesk(t)
	if got, _, err := d.run.DoWithPosition(t.Context(), &Client{groups: forgetful{d.fleet, new(0)}}, "key", "1", []Step{countA, scan}); got != "a=1 " {
		t.Fatalf("the command gives %q, %v", got, err)
	}
}
