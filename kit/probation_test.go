package kit

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// The message first waits for its receiver's level, so that it is in the outbox when the probation begins.
func TestNoMessageOrAnswerLeavesALeaderOnProbation(t *testing.T) {
	h := startHosts(t, 3, 2)
	h.rollTo(newScripted(2, 0).Service)
	h.raise(1)
	from, to := keyIn(1, 2), keyIn(2, 2)
	must(h.run.Do(h.ctx, h.client, from, "1", []Step{{"send", to, 0}}))
	for _, host := range h.running {
		check(t, host.Agent().Host().BeginProbation(h.ctx, h.Name))
	}
	h.raise(2)
	entries := func() (last uint64) {
		for _, host := range h.running {
			st := must(host.Agent().Host().Group(2).Status(h.ctx))
			last = max(last, st.Last-st.Term) // Each election adds an entry.
		}
		return last
	}
	before := entries()
	ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
	defer cancel()
	if got, err := h.show.Ask(ctx, h.client, from, struct{}{}); err == nil || entries() > before {
		t.Fatalf("a query gives %v and %v, and the receiver has gone from %d entries to %d", got, err, before, entries())
	}
	for id := range afloat.HostID(3) {
		check(t, h.running[id+1].Agent().Host().EndProbation(h.ctx))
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
