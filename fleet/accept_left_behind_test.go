//go:build known_failures

package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// After the commit, host 3 comes back from an image of the old release. Status asks for `host accept`, and
// that waits for the host to catch up, which it cannot do on that release.
func TestAcceptingAHostThatTheCommitLeftBehindEnds(t *testing.T) {
	f := startFleet(t, 3, 1, 3, "v1")
	f.must(f.Forward(f.ctx, Rollout{}))
	f.must(f.Commit(f.ctx, Rollout{}))
	f.stop(3)
	f.wipe(3)
	f.must(f.start(3, "v1"))
	f.awaitStatus("host 3 is to be accepted", func(st Status) bool { return len(st.Unaccepted) == 1 && st.Groups.Leaderless == 0 })

	ctx, cancel := context.WithTimeout(f.ctx, 25*time.Second)
	defer cancel()
	err := f.newClient(ClientOptions{Patience: 2 * time.Second}).Accept(ctx, []afloat.HostID{3}, nil)
	if ctx.Err() != nil {
		t.Fatalf("with a patience of 2s it still waits after 25s: %v", err)
	}
}
