package transport

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// relayed asks for a host as its relay, until the test ends.
func relayed(t *testing.T, relay *Transport, asker backend.HostID) <-chan runs.HostAnswer {
	answers := make(chan runs.HostAnswer, 16)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go relay.relayFor(ctx, asker, func(some []runs.HostAnswer) {
		for _, a := range some {
			answers <- a
		}
	})
	return answers
}

func TestARelayAsksAfreshForEachQuestion(t *testing.T) {
	keeper := newNotebook(22, runs.Notes{})
	a, _ := pair(t, newNotebook(11, runs.Notes{}).use, keeper.use)
	for sequence := range uint64(3) {
		point := runs.Point{Store: 77, Run: 5, Sequence: sequence}
		keeper.NotePeer(7, point, nil)
		if got := <-relayed(t, a.Transport, 7); got.Host != 2 || !slices.Equal(got.Notes, []runs.Point{point}) || got.Hosts == 0 {
			t.Errorf("after %v, the answer is %+v", point, got)
		}
	}
}

func TestNoAnswerIsRelayedFromAStoreThatIsNotAcceptedOrToABannedHost(t *testing.T) {
	var accepted atomic.Bool
	var refusals atomic.Int64
	a, b := pair(t, both(newNotebook(11, runs.Notes{}).use, tellingOften), both(newNotebook(22, runs.Notes{}).use, func(o *Options, _ *limits) {
		o.Accepted = func() bool { refusals.Add(1); return accepted.Load() }
	}))
	b.Ban(8)
	banned, other := relayed(t, a.Transport, 8), relayed(t, a.Transport, 7)
	eventually(t, "the relay has tried three times", func() bool { return refusals.Load() >= 3 })
	if len(other) > 0 {
		t.Errorf("a store that is not accepted has answered %+v", <-other)
	}
	accepted.Store(true)
	<-other
	if <-relayed(t, a.Transport, 9); len(banned) > 0 {
		t.Errorf("a banned host has the answer %+v", <-banned)
	}
}

func TestALineIsClosedIfItsDiallerSendsAnswers(t *testing.T) {
	a, _ := pair(t, newNotebook(11, runs.Notes{}).use, newNotebook(22, runs.Notes{}).use)
	c, err := a.openLine(t.Context(), 2, a.limits.patientDialTimeout)
	if err != nil {
		t.Fatal(err)
	}
	defer c.close(nil)
	c.writeLineFrame(wire.LineFrame{Kind: wire.LineAnswers, Answers: []runs.HostAnswer{{Host: 2}}})
	if _, err := wire.ReadLineFrame(c.stream); !hungUp(err) {
		t.Errorf("the line gives: %v", err)
	}
}
