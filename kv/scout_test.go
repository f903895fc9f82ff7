package kv

import (
	"context"
	"net"
	"strconv"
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
	for _, r := range client.routes {
		r.mu.Lock()
		r.indexAt = time.Now().Add(time.Hour)
		r.mu.Unlock()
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

func TestACallStaysWithALeaderThatIsOnlySlow(t *testing.T) {
	const patience, long = time.Second, time.Minute
	now := epoch.Add(time.Hour)
	leader, follower := new(link), new(link)
	r := &route{client: &Client{options: ClientOptions{Patience: patience}}, leader: leader, servedBy: follower, served: now}
	c := &call{route: r, latest: leader, sent: now.Add(-long)}
	if leader.heard.Store(int64(now.Sub(epoch))); c.stranded(now) {
		t.Error("it left a leader that is heard")
	}
	if r.leader = follower; !c.stranded(now) {
		t.Error("it stayed with a host that was deposed")
	}
	if r.leader = leader; !c.stranded(now.Add(2 * patience)) {
		t.Error("it stayed with a leader that the client cannot reach")
	}
}

func TestEverySlotHasAScoutKey(t *testing.T) {
	var seen [Slots]bool
	for n, left := 0, Slots; left > 0; n++ {
		if slot := Slot(scoutPrefix + strconv.Itoa(n)); !seen[slot] {
			seen[slot], left = true, left-1
		}
		if n > 1<<20 {
			t.Fatalf("%d slots have none", left)
		}
	}
}
