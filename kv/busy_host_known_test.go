//go:build known_failures

package kv

import (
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
