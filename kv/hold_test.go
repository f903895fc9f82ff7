package kv

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/route/dispatch"
)

func TestAWriteWaitsForARecentIndexFromWhicheverMemberHasOne(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.showsIndexReads.Store(true)
	c := s.dial(ClientOptions{})
	for _, index := range []uint64{500, 900} { // as a new client, and as one that was idle
		call := background(t.Context(), c, Del(keyOne))
		s.nextScout().done(afloat.Result{}, afloat.ErrUnavailable)
		s.nextScout().done(afloat.Result{Data: resp.Nil, Index: index}, nil)
		write := s.next()
		if write.answer(":1\r\n"); write.ID.After != index {
			t.Errorf("sent %+v after the index %d", write.ID, index)
		}
		s.succeeds(call)
		r := c.routeOf(0)
		r.SetIndex(r.Index(), time.Now().Add(-2*dispatch.FreshFor))
	}
}

func TestAWriteThatEndsWhileItIsHeldIsNotApplied(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.showsIndexReads.Store(true)
	c := s.dial(ClientOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := background(ctx, c, Del(keyOne))
	first := s.nextScout()
	cancel()
	s.fails(cancelled, afloat.ErrNotApplied)

	closed := make(chan outcome, 1)
	c.Submit(t.Context(), Del(keyOne), func(_ Reply, err error) { closed <- outcome{err: err} })
	second := s.nextScout() // the read that was given up has brought no index
	_ = c.Close()
	if err := receive(t, closed).err; !errors.Is(err, ErrClosed) || !errors.Is(err, afloat.ErrNotApplied) || c.calls.InFlight() != 0 {
		t.Errorf("got %v, with %d in flight", err, c.calls.InFlight())
	}
	first.answer("$-1\r\n")
	second.answer("$-1\r\n")
}

func TestWritesBeyondTheWindowWaitInOrderForTheOldest(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	const all = dispatch.WriteWindow + 100
	ended := make(chan outcome, all)
	for range all {
		c.Submit(t.Context(), Del(keyOne), func(_ Reply, err error) { ended <- outcome{err: err} })
	}
	oldest := s.next()
	for seq := uint64(2); seq <= all; seq++ {
		a := s.next()
		if a.answer(":1\r\n"); a.ID.Seq != seq || a.ID.Seq-a.ID.Done >= dispatch.WriteWindow {
			t.Fatalf("write %d was sent as %+v", seq, a.ID)
		}
		if s.succeeds(ended); seq == dispatch.WriteWindow {
			oldest.answer(":1\r\n")
			s.succeeds(ended)
		}
	}
}
