package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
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

// The group answers a write, but not the oldest, so the door's window of writes stays full.
func TestADoorRefusesAWriteThatHasQueuedForLongWhileItsGroupServesOthers(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		_, addr := s.door()
		defer s.refuseTheRest()
		s.network.terminal(t, addr).send(slices.Repeat([]string{"TAG 1 INCR b"}, writeWindow)...)
		var unanswered []asked
		for range writeWindow - 1 {
			unanswered = append(unanswered, s.nextWrite())
		}
		defer func() {
			for _, write := range unanswered {
				write.answer(":1\r\n")
			}
		}()
		last := s.nextWrite()
		late := s.network.terminal(t, addr).send("TAG 2 INCR b")
		time.Sleep(2 * time.Second)
		last.answer(":1\r\n")
		late.expect("*4", ":2", ":", ":", "-TRYAGAIN")
	})
}
