package dispatch

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
)

// stage is a protocol whose attempts the test answers. Its operations are words, and all are for one group at a time.
type stage struct {
	*Dispatcher[string, int]
	owner    *Group[string, int]
	attempts chan attempt
	probes   atomic.Int32
}

type attempt struct {
	to     *Host[string, int]
	id     afloat.RequestID
	waiter Waiter[string, int]
}

// refusal is an answer that names its own verdict.
type refusal Verdict

func (refusal) Error() string { return "refused" }

func (s *stage) GroupOf(*string) *Group[string, int] { return s.owner }
func (*stage) Probe(*string, bool) string            { return "probe" }
func (*stage) Doubt()                                {}
func (*stage) Closed() error                         { return nil }

func (*stage) Judge(_ *Request[string, int], a Answer[int]) Judgement[string, int] {
	verdict, _ := errors.AsType[refusal](a.Refusal)
	return Judgement[string, int]{Verdict: Verdict(verdict), Err: a.Refusal}
}

type stageWire struct {
	*stage
	host *Host[string, int]
}

func (*stageWire) Ping() {}

func (w *stageWire) Send(op *string, id afloat.RequestID, waiter Waiter[string, int]) error {
	if *op == "write" {
		w.attempts <- attempt{w.host, id, waiter}
	} else {
		w.probes.Add(1)
	}
	return nil
}

func newStage() *stage {
	s := &stage{attempts: make(chan attempt, 8)}
	s.Dispatcher = New(s, Options{Name: "test", Patience: time.Second, MaxInFlight: 8})
	return s
}

// newOwner makes a group of three hosts, and gives it the operations.
func (s *stage) newOwner(o GroupOptions[string, int]) (hosts [3]*Host[string, int]) {
	var members []Member[string, int]
	for i := range hosts {
		wire := &stageWire{stage: s}
		wire.host = NewHost(wire)
		hosts[i], members = wire.host, append(members, Member[string, int]{afloat.HostID(i + 1), wire.host})
	}
	s.owner = s.NewGroup(o)
	s.owner.SetMembers(members)
	s.owner.SetIndex(7, time.Now().Add(time.Hour))
	return hosts
}

func (s *stage) write(ctx context.Context) (attempt, <-chan error) {
	ended := make(chan error, 1)
	s.Submit(ctx, &Request[string, int]{Op: "write", Write: true}, func(_ int, err error) { ended <- err })
	return <-s.attempts, ended
}

func (a attempt) answer(err error) { a.waiter.Answered(a.to, Answer[int]{Refusal: err, Leader: 1}) }

func TestAWriteFollowsItsKeyAndKeepsItsIDOnlyIfItMayHaveRun(t *testing.T) {
	for verdict, outcome := range map[Verdict]error{Unknown: afloat.ErrUnknown, Unavailable: afloat.ErrNotApplied} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage()
			s.newOwner(GroupOptions[string, int]{})
			first, ended := s.write(t.Context())
			first.answer(refusal(verdict))
			second, hosts := <-s.attempts, s.newOwner(GroupOptions[string, int]{})
			second.answer(refusal(Misrouted))

			third, want := <-s.attempts, afloat.RequestID{Client: s.owner.ClientID(), Seq: 1, Done: 1, After: 7}
			if verdict == Unknown {
				want.Client, want.Done = first.id.Client, 0
			}
			if third.to != hosts[0] || third.id != want || first.id.Client == s.owner.ClientID() {
				t.Errorf("after %+v it sent %+v, want %+v to the new group", first.id, third.id, want)
			}
			third.answer(refusal(Failed))
			if err := <-ended; !errors.Is(err, outcome) || s.InFlight() != 0 {
				t.Errorf("it ended with %v and %d in flight, want %v", err, s.InFlight(), outcome)
			}
		})
	}
}

func TestAWriteThatHasFollowedItsKeyIsNotCalledDoneUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.newOwner(GroupOptions[string, int]{})
		giver := s.owner
		first, ended := s.write(t.Context())
		s.newOwner(GroupOptions[string, int]{})
		first.answer(refusal(Unknown))
		followed := <-s.attempts
		s.owner = giver
		wantDone := func(want uint64) {
			t.Helper()
			next, _ := s.write(t.Context())
			if next.answer(nil); next.id.Done != want {
				t.Errorf("the next write has %+v, want a Done of %d", next.id, want)
			}
		}
		wantDone(1)
		followed.answer(nil)
		<-ended
		wantDone(3)
	})
}

func TestAFavouriteThatHasNotServedIsPassedOverForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		var hosts [3]*Host[string, int]
		hosts = s.newOwner(GroupOptions[string, int]{Favourite: func(afloat.HostID) *Host[string, int] { return hosts[2] }})
		goesTo := func(want int, err error) {
			t.Helper()
			a, ended := s.write(t.Context())
			if a.answer(err); a.to != hosts[want] {
				t.Errorf("the write did not go to member %d", want)
			}
			if err != nil {
				(<-s.attempts).answer(nil)
			}
			if err := <-ended; err != nil {
				t.Error(err)
			}
		}
		goesTo(0, nil)
		goesTo(2, nil)
		goesTo(2, refusal(Unavailable))
		goesTo(0, nil)
		time.Sleep(shunTime + time.Second)
		goesTo(0, nil)
		goesTo(2, nil)
	})
}

func TestACallStaysWithALeaderThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	const patience, long = time.Second, time.Minute
	epoch := time.Now()
	now := epoch.Add(time.Hour)
	leader, follower := &Host[string, int]{epoch: epoch}, &Host[string, int]{epoch: epoch}
	g := &Group[string, int]{options: &Options{Patience: patience}, leader: leader, servedBy: follower, served: now}
	c := &call[string, int]{group: g, latest: leader, sent: now.Add(-long)}
	if leader.heard.Store(int64(now.Sub(epoch))); c.stranded(now) {
		t.Error("it left a leader that is heard")
	}
	if g.leader = follower; !c.stranded(now) {
		t.Error("it stayed with a host that was deposed")
	}
	if g.servedBy, g.target = leader, follower; !c.stranded(now) {
		t.Error("it stayed with a deposed host that is slowly answering older calls")
	}
	if g.leader, g.servedBy = leader, follower; !c.stranded(now.Add(2 * patience)) {
		t.Error("it stayed with a leader that the client cannot reach")
	}
}

func TestALargeWriteIsSeldomSentToAHostThatStaysBusy(t *testing.T) {
	for bytes, want := range map[int]struct{ least, most int }{256: {1200, 2500}, 64 << 10: {37, 90}} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage()
			s.newOwner(GroupOptions[string, int]{})
			s.Submit(t.Context(), &Request[string, int]{Op: "write", Write: true, Bytes: bytes}, func(int, error) {})
			refused := 0
			for began := time.Now(); time.Since(began) < time.Minute; refused++ {
				(<-s.attempts).answer(refusal(Busy))
			}
			(<-s.attempts).answer(nil)
			if refused < want.least || refused > want.most {
				t.Errorf("a write of %d bytes was sent %d times in a minute, want %+v", bytes, refused, want)
			}
		})
	}
}

func TestAHostThatIsReachedForTheFirstTimeGetsTheWholePatience(t *testing.T) {
	for _, heardBefore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage()
			hosts := s.newOwner(GroupOptions[string, int]{})
			if time.Sleep(time.Millisecond); heardBefore {
				hosts[0].Heard()
			}
			first, ended := s.write(t.Context())
			if time.Sleep(900 * time.Millisecond); (s.probes.Load() > 0) != heardBefore {
				t.Errorf("%d scouts were sent within the patience; the host had answered before: %v", s.probes.Load(), heardBefore)
			}
			if time.Sleep(400 * time.Millisecond); s.probes.Load() == 0 {
				t.Error("no scout was sent after the patience")
			}
			first.answer(nil)
			<-ended
		})
	}
}

func TestARequestThatFailsAtSomeMembersIsTriedAtEachEvenIfItSeemsDown(t *testing.T) {
	for _, last := range []Answer[int]{{Leader: 1}, {Lost: errors.New("no connection")}} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage()
			hosts := s.newOwner(GroupOptions[string, int]{})
			hosts[2].Failed()
			first, ended := s.write(t.Context())
			first.answer(refusal(FailedHere))
			(<-s.attempts).answer(refusal(FailedHere))
			third := <-s.attempts
			third.waiter.Answered(third.to, last)
			if err := <-ended; third.to != hosts[2] || errors.Is(err, refusal(FailedHere)) != (last.Lost != nil) {
				t.Errorf("the third attempt went to the third host: %v; the call ended with %v", third.to == hosts[2], err)
			}
		})
	}
}

func TestARequestThatFailsAtTheOtherMembersDoesNotWaitLongForOneThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.newOwner(GroupOptions[string, int]{})
		time.Sleep(time.Second)
		first, ended := s.write(t.Context())
		first.answer(refusal(FailedHere))
		<-s.attempts // This member is frozen.
		(<-s.attempts).answer(refusal(FailedHere))
		if err := <-ended; !errors.Is(err, refusal(FailedHere)) {
			t.Errorf("the call ended with %v", err)
		}
	})
}
