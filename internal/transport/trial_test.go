package transport

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// These hosts keep no rhythm, like those with many peers. So only a trial can find the cut.
func TestAnIdleLinkThatIsCutFailsATrialUntilItHeals(t *testing.T) {
	var network network
	peers := []backend.HostID{2}
	a, b := pair(t, both(brisk, network.use), brisk)
	keepUntilSilent(t, a, b)
	network.deadUpTo.Store(math.MaxInt64)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	a.KeepConnected(peers)
	if a.TryLinks(ctx, peers); !a.link().Unreachable {
		t.Fatalf("after the trial, the link is %+v", a.link())
	}
	network.deadUpTo.Store(0)
	returned := 0
	eventually(t, "the link passes", func() bool {
		for a.KeepConnected(peers); returned < len(b.messages()); returned++ {
			var m [1]raft.Message
			raft.PathProbe{Timing: b.messages()[returned].PathProbe().Timing}.Pack(&m[0])
			b.Send(1, m[:])
		}
		return returned > 0 && !a.link().Unreachable
	})
}
