//go:build known_failures

package replica

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

// Some cases of these tests fail, and docs/known-failures.md says why.

func TestOverloadOfFiveHostsCausesNoElectionAndFinishesWhatItAdmits(t *testing.T) {
	overloadFiveHosts(t, nil)
}

// Host 2 reaches both of the others, but each of its syncs takes so long that it would give its leaderships away.
func TestAHostThatIsCutOffFromItsLeaderCompletesRequestsThoughOnlyAVoterThatCannotLeadReachesIt(t *testing.T) {
	g := newLoaded(t, load{groups: 1, leaders: 1})
	g.hosts[1].syncTime = timeout * 3 / 5
	g.lose = func(m *raft.Message) bool { return m.From != 2 && m.To != 2 }
	w, other := &writer{group: 1, through: 3, bytes: 100}, &writer{group: 1, through: 1, bytes: 100}
	if g.pass(60*timeout, w.run(g), other.run(g)); w.done == 0 {
		t.Errorf("in 60 election timeouts no write through host 3 was done, and %d through host 1", other.done)
	}
}
