package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/replica"
)

// Each connection carries 1 MB a second, and is offered three times that.
func TestPaymentsPassAFloodOfLargeWritesInTheirGroup(t *testing.T) {
	withFiveVoters(t, func(w *world, g *group) {
		w.entryByteTime = time.Microsecond
		var flood []*operation
		w.pay(g, 5*time.Second, time.Second, func(through *host) {
			op := w.newWrite(g, replica.Request{}, false)
			op.padding, flood = 60_000, append(flood, op)
			w.try(op, through)
		})
		w.pass(2 * time.Second)
		for _, op := range flood {
			if op.answerTime == 0 && (!errors.Is(op.err, replica.ErrBusy) || errors.Is(op.err, replica.ErrUnknown)) {
				w.fail("a large write was neither done nor refused: %v", op.err)
			}
		}
		w.wantElections(0)
	})
}
