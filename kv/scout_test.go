package kv

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// impatient is a client that sends scouts after a few milliseconds.
var impatient = ClientOptions{Patience: 20 * time.Millisecond}

// incrementImpatiently returns an impatient client's write, and its first attempt. On a busy machine a
// scout could get ahead of that, so no other host is reached until then, and the client needs no index.
func (s *stage) incrementImpatiently() (<-chan outcome, asked) {
	s.t.Helper()
	o, arrived := impatient, make(chan struct{})
	defer close(arrived)
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != s.topology.Hosts[1] {
			<-arrived
		}
		return dialTCP(ctx, addr)
	}
	client := s.dial(o)
	for position := range client.Topology().Groups {
		client.routeAt(position, 0).SetIndex(0, time.Now().Add(time.Hour))
	}
	call := background(s.t.Context(), client, IncrBy(keyOne, 1))
	return call, s.next()
}

// nextScout also checks that no write was sent again before it.
func (s *stage) nextScout() asked {
	s.t.Helper()
	a := s.next()
	if a.ID != (afloat.RequestID{}) {
		s.t.Fatalf("host %d got the write again", a.host)
	}
	return a
}

// nextWrite answers the scouts that come before it.
func (s *stage) nextWrite() asked {
	s.t.Helper()
	for {
		a := s.next()
		if a.ID != (afloat.RequestID{}) {
			return a
		}
		a.answer("$-1\r\n")
	}
}

func TestAWriteIsSentAgainOnlyOnceThereIsANewLeaderAndThenToIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call, first := s.incrementImpatiently()
	one, other := s.nextScout(), s.nextScout()
	s.leader.Store(uint64(other.host))
	one.answer("$-1\r\n")
	second := s.nextWrite()
	if second.host != other.host || second.ID != first.ID {
		t.Errorf("host %d got %+v", second.host, second.ID)
	}
	second.answer(":1\r\n")
	s.succeeds(call)
	first.fail(afloat.ErrUnknown)
	other.answer("$-1\r\n")
	s.refuseTheRest()
}

func TestEveryGroupHasAScoutKey(t *testing.T) {
	t.Parallel()
	for slot := range Slots {
		if got := readIn(slot, scoutPrefix).slot; got != slot {
			t.Fatalf("the scout for slot %d goes to slot %d", slot, got)
		}
	}
}
