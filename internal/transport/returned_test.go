//go:build known_failures

package transport

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A peer loses power while a connection to it is unused, so nothing finds that connection dead.
// Once the peer is back and has called, messages must take the new connection at once.
func TestAPeerThatReturnsIsNotWrittenToOnAConnectionOfItsLastLife(t *testing.T) {
	var network network
	patient := func(_ *Options, l *limits) { l.tick, l.silenceTicks = 25*time.Millisecond, 40 }
	a, b := pair(t, both(patient, network.use), patient)
	keepUntilSilent(t, a, b)
	network.deadUpTo.Store(network.dials.Load())

	returned := newHost(t, 2, patient)
	returned.SetPeer(1, a.addr)
	a.SetPeer(2, returned.addr)
	returned.KeepConnected([]backend.HostID{1})
	returned.reach(t, a, raft.MsgAppendReply)

	began := a.ticks.Load()
	a.reach(t, returned, raft.MsgAppend)
	if took := a.ticks.Load() - began; took > a.limits.silenceTicks/2 {
		t.Fatalf("the first append arrived after %d ticks, once the dead connection had been silent for %d", took, a.limits.silenceTicks)
	}
}
