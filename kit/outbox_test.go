package kit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

func TestAGroupThatIsDownFillsNoOutboxAndHoldsUpOnlyWhatIsSentToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStorm(t)
		large := func(group afloat.GroupID) string {
			for i := 0; ; i++ {
				if key := fmt.Sprint(i, strings.Repeat(".", 100_000)); sandboxSlots.GroupOf(route.SlotOf(key)) == group {
					return key
				}
			}
		}
		client, sender, down, up := &Client{groups: s.memoryFleet}, keyIn(1, sandboxGroups), large(2), large(3)
		send := func(id int, to string, patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			_, err := s.run.Do(ctx, client, sender, fmt.Sprint(id), []Step{{"send", to, 0}})
			return err
		}
		s.down.Store(2)
		sent := 0
		for ; send(sent, down, time.Second) == nil; sent++ {
			if sent > 170 {
				t.Fatal("the outbox has taken more than 16 MiB")
			}
		}
		check(t, send(-1, up, time.Second))
		s.down.Store(0)
		check(t, send(sent, down, time.Hour))
		s.await("every message has arrived", s.settled)
		if got := must(s.show.Ask(t.Context(), client, down, struct{}{})); got.Received[sender] != sent+1 || len(got.Notes) > 0 || sent < 160 {
			t.Fatalf("%d of %d messages have arrived, with notes %v", got.Received[sender], sent+1, got.Notes)
		}
	})
}

// Each message from group 1 has group 2 send one of 100 kB back, which no courier takes.
func TestAGroupThatPassesMessagesOnTakesNoMoreThanItsOutboxHolds(t *testing.T) {
	s := newScripted(1, 0)
	f := newMemoryFleet(s.Service, newYear, func(afloat.GroupID, state.Work) {})
	defer f.close()
	from := strings.Repeat(".", 100_000)
	giver := sandboxSlots.GroupOf(route.SlotOf(from))
	relay := giver%sandboxGroups + 1
	for i := range 8 {
		f.apply(giver, must(s.run.request(sandboxSlots, from, fmt.Sprint(i), slices.Repeat([]Step{{"send", keyIn(relay, sandboxGroups), 1}}, 100))).Command)
		w := f.work[giver]
		_, err := state.Outcome(f.apply(relay, state.Deliver(sandboxSlots, 0, state.SetOf(sandboxSlots.RangesOf(relay)), []state.Parcel{{From: w.Owned, Messages: w.Sent}}, false)), nil)
		if err != nil {
			queued := must(state.Number(f.Read(t.Context(), relay, state.Queued(sandboxSlots))))
			if !errors.Is(err, state.ErrOutboxFull) || queued < 660 || queued > 680 {
				t.Fatalf("with %d messages in the outbox, a delivery gives %v", queued, err)
			}
			return
		}
		var delivered []state.Ref
		for _, m := range w.Sent {
			delivered = append(delivered, m.Ref)
		}
		f.apply(giver, state.Forget(sandboxSlots, 0, delivered))
	}
	t.Fatal("the outbox has taken 80 MB")
}
