package kv

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// dial returns a client that, unless told otherwise, never tires of a silent host.
func (s *stage) dial(o ClientOptions) *Client {
	o.Addrs = []string{s.topology.Hosts[1]}
	if o.Patience == 0 {
		o.Patience = time.Hour
	}
	return dial(s.t, o)
}

func dial(t testing.TB, o ClientOptions) *Client {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), giveUpTime)
	defer cancel()
	c, err := Dial(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

type outcome struct {
	Reply
	err error
}

func background(ctx context.Context, c *Client, op Op) <-chan outcome {
	done := make(chan outcome, 1)
	go func() {
		reply, err := c.Do(ctx, op)
		done <- outcome{reply, err}
	}()
	return done
}

func (s *stage) succeeds(call <-chan outcome) Reply {
	s.t.Helper()
	o := receive(s.t, call)
	if o.err != nil {
		s.t.Fatal(o.err)
	}
	return o.Reply
}

func (s *stage) fails(call <-chan outcome, want error) {
	s.t.Helper()
	err := receive(s.t, call).err
	if !errors.Is(err, want) || errors.Is(err, afloat.ErrUnknown) && errors.Is(err, afloat.ErrNotApplied) {
		s.t.Fatalf("got %v, want %v", err, want)
	}
}

func TestEveryRetryCarriesTheSameRequestID(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call := background(t.Context(), s.dial(ClientOptions{}), IncrBy(keyOne, 1))
	a := s.next()
	id := a.ID
	for _, err := range []error{afloat.ErrUnknown, afloat.ErrBusy, afloat.ErrUnavailable, afloat.ErrNoReplica, afloat.ErrStopped} {
		a.fail(err)
		if a = s.next(); a.ID != id || id.Client == 0 || id.Seq != 1 {
			t.Fatalf("after %v, %+v became %+v", err, id, a.ID)
		}
	}
	a.answer(":5\r\n")
	if reply := s.succeeds(call); reply.N != 5 {
		t.Fatal(reply)
	}
}

func TestAWriteIsNotAppliedOnlyIfNoAttemptCanHaveBeen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		attempts []error
		want     error
	}{
		"refused":                      {[]error{afloat.ErrBusy, afloat.ErrLevel}, afloat.ErrLevel},
		"unknown, then refused":        {[]error{afloat.ErrUnknown, afloat.ErrBusy, afloat.ErrLevel}, afloat.ErrUnknown},
		"unknown, then invalid":        {[]error{afloat.ErrUnknown, afloat.ErrInvalid}, afloat.ErrUnknown},
		"unknown, then too old":        {[]error{afloat.ErrUnknown, afloat.ErrTooOld}, afloat.ErrUnknown},
		"unknown, then without result": {[]error{afloat.ErrUnknown, afloat.ErrResultLost}, afloat.ErrResultLost},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, ServerOptions{})
			call := background(t.Context(), s.dial(ClientOptions{}), IncrBy(keyOne, 1))
			for _, err := range c.attempts {
				s.next().fail(err)
			}
			s.fails(call, c.want)
		})
	}
}

func TestGivingUpOnAnUnansweredWriteIsUnknown(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	call := background(ctx, c, Del(keyOne))
	first := s.next()
	cancel()
	s.fails(call, afloat.ErrUnknown)
	s.fails(background(ctx, c, Del(keyOne)), afloat.ErrNotApplied)

	call = background(t.Context(), c, Del(keyOne))
	second := s.next()
	_ = c.Close()
	s.fails(call, afloat.ErrUnknown)
	s.fails(background(t.Context(), c, Del(keyOne)), ErrClosed)
	first.answer(":1\r\n")
	second.answer(":1\r\n")
}

func TestAWriteThatNeverLeftTheClientIsNotApplied(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	var refusals atomic.Int64
	c := s.dial(ClientOptions{Dial: func(_ context.Context, addr string) (net.Conn, error) {
		if refusals.Add(1) > 1 {
			return nil, errors.New("refused")
		}
		return net.Dial("tcp", addr)
	}})
	cut(s.servers[1])
	eventually(t, "the client noticed", c.linkTo(s.topology.Hosts[1]).Suspect)
	failed := make(chan outcome, 1)
	ctx, cancel := context.WithCancel(t.Context())
	c.Submit(ctx, Del(keyOne), func(_ Reply, err error) { failed <- outcome{err: err} })
	eventually(t, "it had tried every host", func() bool { return refusals.Load() > 6 })
	cancel()
	s.fails(failed, afloat.ErrNotApplied)
}

func TestAFirstAttemptThatIsTooOldGetsANewNumber(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call := background(t.Context(), s.dial(ClientOptions{}), Del(keyOne))
	s.next().fail(afloat.ErrTooOld)
	a := s.next()
	if a.answer(":1\r\n"); a.ID.Seq != 2 || a.ID.After != 9 {
		t.Errorf("sent again as %+v", a.ID)
	}
	s.succeeds(call)
}

func TestAClientCarriesOnWhenARecoveryHasTakenTheLogBack(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	call := background(t.Context(), c, Del(keyOne))
	s.next().done(afloat.Result{Data: []byte(":1\r\n"), Index: 100}, nil)
	s.succeeds(call)
	call = background(t.Context(), c, Del(keyOne))
	s.next().fail(afloat.ErrInvalid)
	a := s.next()
	if a.answer(":1\r\n"); a.ID.Seq != 3 || a.ID.After != 9 {
		t.Errorf("sent again as %+v", a.ID)
	}
	s.succeeds(call)
}

func TestDoneNeverPassesARequestThatMayBeSentAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	another := func(want afloat.RequestID) {
		t.Helper()
		call := background(t.Context(), c, Del(keyOne))
		a := s.next()
		a.answer(":0\r\n")
		if want.Client = c.routeOf(Slot(keyOne)).ClientID(); a.ID != want {
			t.Errorf("sent %+v, want %+v", a.ID, want)
		}
		s.succeeds(call)
	}
	slow := background(t.Context(), c, Del(keyOne))
	first := s.next()
	another(afloat.RequestID{Seq: 2, Done: 1})
	another(afloat.RequestID{Seq: 3, Done: 1, After: 7})
	first.answer(":0\r\n")
	s.succeeds(slow)
	another(afloat.RequestID{Seq: 4, Done: 4, After: 7})
}

func TestAClosedConnectionSendsTheRequestToAnotherMemberWithoutWaiting(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call := background(t.Context(), s.dial(ClientOptions{}), Del(keyOne))
	first := s.next()
	cut(s.servers[first.host])
	second := s.next()
	if second.host == first.host || second.ID != first.ID {
		t.Errorf("host %d got %+v", second.host, second.ID)
	}
	second.fail(afloat.ErrTooOld)
	s.fails(call, afloat.ErrUnknown)
	first.fail(afloat.ErrUnknown)
}

func TestASilentHostIsPassedOverAndItsLateAnswerStillCounts(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call, first := s.incrementImpatiently()
	second := s.nextWrite()
	if second.host == first.host || second.ID != first.ID {
		t.Errorf("host %d got %+v", second.host, second.ID)
	}
	first.answer(":8\r\n")
	if reply := s.succeeds(call); reply.N != 8 {
		t.Error(reply)
	}
	second.answer(":8\r\n")
	s.refuseTheRest()
}

// refuseTheRest answers the further attempts that an impatient client makes on a slow machine.
func (s *stage) refuseTheRest() {
	for _, server := range s.servers {
		var stopped atomic.Bool
		go func() { stopped.Store(server.Shutdown(context.Background()) == nil) }()
		eventually(s.t, "every attempt was answered", func() bool {
			for len(s.asked) > 0 {
				s.next().fail(afloat.ErrBusy)
			}
			return stopped.Load()
		})
	}
}

func TestAWriteKeepsItsNumberWhileAnAttemptIsUnanswered(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	call, first := s.incrementImpatiently()
	for range 5 {
		a := s.nextWrite()
		if a.fail(afloat.ErrTooOld); a.ID != first.ID {
			t.Fatalf("%+v became %+v, so it could run twice", first.ID, a.ID)
		}
	}
	first.answer(":1\r\n")
	s.succeeds(call)
	s.refuseTheRest()
}

func TestTheClientFollowsTheLeaderAndConnectsOnlyAsNeeded(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{})
	s.leader.Store(3)
	for _, want := range []afloat.HostID{1, 3, 3} {
		call := background(t.Context(), c, Get(keyOne))
		a := s.next()
		if a.answer("$-1\r\n"); a.host != want {
			t.Errorf("asked host %d, want %d", a.host, want)
		}
		s.succeeds(call)
	}
	if n := s.servers[2].Stats().Connections; n != 0 {
		t.Errorf("host 2 has %d connections", n)
	}
}

func TestAStuckGroupHoldsUpNoOtherAndRequestsAreBounded(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.dial(ClientOptions{MaxInFlight: 2})
	stuckCall := background(t.Context(), c, Set(keyOne, nil))
	stuck := s.next()
	call := background(t.Context(), c, Set(keyTwo, nil))
	other := s.next()
	s.fails(background(t.Context(), c, Set(keyTwo, nil)), afloat.ErrBusy)
	other.answer("+OK\r\n")
	s.succeeds(call)
	stuck.fail(afloat.ErrResultLost) // the result of a plain SET goes without saying
	s.succeeds(stuckCall)
}

func BenchmarkClientAndServer(b *testing.B) {
	s := newStage(b, ServerOptions{})
	s.automatic.Store(true)
	c, value := s.dial(ClientOptions{}), make([]byte, 100)
	window := make(chan struct{}, 256)
	var all sync.WaitGroup
	done := func(_ Reply, err error) {
		if err != nil {
			b.Error(err)
		}
		<-window
		all.Done()
	}
	b.ReportAllocs()
	for b.Loop() {
		window <- struct{}{}
		all.Add(1)
		c.Submit(b.Context(), Set(keyOne, value), done)
	}
	all.Wait()
}
