package kit

import (
	"context"
	"testing"
	"time"
)

// The message first waits for its receiver's level, so that it is in the outbox when the probation begins. The receiver has hosts that are trusted.
func TestNoMessageOrAnswerLeavesALeaderOnProbation(t *testing.T) {
	h := startHosts(t, 6, 2)
	h.rollTo(newScripted(2, 0).Service)
	h.raise(1)
	from, to := keyIn(1, 2), keyIn(2, 2)
	must(h.run.Do(h.ctx, h.client, from, "1", []Step{{"send", to, 0}}))
	senders := must(h.admin.Directory(h.ctx)).Groups[0].Hosts
	for _, id := range senders {
		check(t, h.running[id].Agent().Host().BeginProbation(h.ctx, h.Name))
	}
	ask := func() {
		ctx, cancel := context.WithTimeout(h.ctx, 1500*time.Millisecond)
		defer cancel()
		if got, err := h.show.Ask(ctx, h.client, from, struct{}{}); err == nil {
			t.Fatalf("a query gives %v", got)
		}
	}
	ask() // A delivery that was under way is refused meanwhile.
	h.raise(2)
	ask()
	if got := must(h.show.Ask(h.ctx, h.client, to, struct{}{})); len(got.Received) > 0 {
		t.Fatalf("the receiver has %v", got)
	}
	for _, id := range senders {
		check(t, h.running[id].Agent().Host().EndProbation(h.ctx))
	}
	h.await("the message has arrived", func() bool { return h.undelivered() == 0 })
}

// The hosts take turns as the first founder of a new group.
func TestAHostOnProbationCanFoundTheGroupThatASplitNeeds(t *testing.T) {
	h := startHosts(t, 3, 1)
	check(t, h.running[1].Agent().Host().BeginProbation(h.ctx, h.Name))
	for range 3 {
		_, err := h.client.Split(h.ctx, 1)
		check(t, err)
	}
}
