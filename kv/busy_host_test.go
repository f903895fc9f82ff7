package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// A host must read a write before it can refuse it, so large writes that come again at once keep a busy host busy.
func TestALargeWriteIsSeldomSentToAHostThatStaysBusy(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		call := background(t.Context(), s.dial(ClientOptions{Dial: s.network.dial}), Set(keyOne, make([]byte, 64<<10)))
		refused := 0
		for began := time.Now(); time.Since(began) < 10*time.Second; refused++ {
			s.next().fail(afloat.ErrBusy)
		}
		s.next().answer("+OK\r\n")
		if s.succeeds(call); refused > 30 {
			t.Errorf("it was sent %d times in 10 s", refused)
		}
	})
}

// The waits are drawn at random, so the limit above holds only if it holds for the shortest of them.
func TestChanceTakesAtMostAQuarterOffTheWaitOfALargeWrite(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		call := background(t.Context(), s.dial(ClientOptions{Dial: s.network.dial}), Set(keyOne, make([]byte, 64<<10)))
		attempt := s.next()
		for refusals := 1; refusals <= 20; refusals++ {
			refusedAt := time.Now()
			attempt.fail(afloat.ErrBusy)
			attempt = s.next()
			if waited := time.Since(refusedAt); refusals > 6 && waited < 450*time.Millisecond {
				t.Errorf("it came again %v after refusal %d", waited, refusals)
			}
		}
		attempt.answer("+OK\r\n")
		s.succeeds(call)
	})
}

// It costs the host next to nothing, and must find a gap among the writes that overload its group.
func TestASmallWriteStaysQuickToTryAHostThatIsBusy(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		call := background(t.Context(), s.dial(ClientOptions{Dial: s.network.dial}), Del(keyOne))
		began := time.Now()
		for range 20 {
			s.next().fail(afloat.ErrBusy)
		}
		s.next().answer(":1\r\n")
		if s.succeeds(call); time.Since(began) > time.Second {
			t.Errorf("21 attempts took %v", time.Since(began))
		}
	})
}

// An attempt that is under way when the door must answer leaves the outcome unknown.
func TestADoorPassesOnARefusalAsOverloadOnceAnotherAttemptMightNotEndInTime(t *testing.T) {
	for _, c := range []struct {
		command string
		after   time.Duration
		reply   []string
	}{
		{"INCR b", 2100 * time.Millisecond, []string{"-ERR not run: the host is overloaded"}},
		{"TAG 1 INCR b", 1100 * time.Millisecond, []string{"*4", ":1", ":", ":", "-TRYAGAIN"}},
	} {
		t.Run(c.command, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				_, addr := s.door()
				defer s.refuseTheRest()
				client := s.network.terminal(t, addr).send(c.command)
				write := s.nextWrite()
				time.Sleep(c.after)
				write.fail(afloat.ErrBusy)
				client.expect(c.reply...)
			})
		})
	}
}

// fillWindow fills a door's window of writes, and sends one more on a connection that it returns. The rest are answered when finish is called.
func (s *stage) fillWindow() (late *terminal, answerNewest, finish func()) {
	_, addr := s.door()
	s.network.terminal(s.t, addr).send(slices.Repeat([]string{"TAG 1 INCR b"}, dispatch.WriteWindow)...)
	var writes []asked
	for range dispatch.WriteWindow {
		writes = append(writes, s.nextWrite())
	}
	answerNewest = func() {
		writes[len(writes)-1].answer(":1\r\n")
		writes = writes[:len(writes)-1]
	}
	return s.network.terminal(s.t, addr).send("TAG 2 INCR b"), answerNewest, func() {
		for s.automatic.Store(true); len(writes) > 0; {
			answerNewest()
		}
	}
}

// The group answers writes, but not the oldest, so the door's window stays full.
func TestADoorRefusesAWriteThatHasQueuedForLongWhileItsGroupServesOthers(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		defer s.refuseTheRest()
		late, answerNewest, finish := s.fillWindow()
		defer finish()
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			answerNewest()
		}
		late.expect("*4", ":2", ":", ":", "-TRYAGAIN")
	})
}

func TestADoorDoesNotTakeTheBacklogOfAnElectionForOverload(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		defer s.refuseTheRest()
		late, answerNewest, finish := s.fillWindow()
		time.Sleep(2 * time.Second)
		answerNewest()
		time.Sleep(200 * time.Millisecond)
		finish()
		late.expect("*4", ":2", ":", ":", ":")
	})
}
