//go:build known_failures

package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// After the commit, two machines of one cell are installed afresh. A supervisor that remembers nothing starts the first release
// of its list, the old one. Neither host counts in any group, so to restart them costs nothing.
func TestACommitRetrievesTwoHostsThatShareAGroup(t *testing.T) {
	f := startFleet(t, 5, 2, 5, "v1")
	f.must(f.Forward(f.ctx, Rollout{}))
	f.must(f.Commit(f.ctx, Rollout{}))
	for _, id := range []afloat.HostID{4, 5} {
		f.stop(id)
		f.wipe(id)
		f.must(f.start(id, "v1"))
	}
	st := f.awaitStatus("both are named", func(st Status) bool {
		return st.Groups.Leaderless == 0 && st.DirectoryLeader != 0 && strings.Contains(st.Next, "left behind: hosts 4, 5")
	})
	if err := f.newClient(ClientOptions{Patience: 5 * time.Second}).Commit(f.ctx, Rollout{}); err != nil {
		t.Fatalf("status says %q, and that fails: %v", st.Next, err)
	}
	f.expectAll("v2", "pebble", "any")
}
