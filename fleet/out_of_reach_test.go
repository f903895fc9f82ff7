//go:build known_failures

package fleet

import (
	"context"
	"net/http"
	"testing"
	"time"
)

// To hosts 1 to 3 this is the loss of two hosts of five, which they must serve through. See journal/design/what-a-host-cannot-know.md.
func TestARetiredMajorityThatReachesNobodyElseAcknowledgesNothing(t *testing.T) {
	f := startWithoutThree(t, true)
	f.stop(4, 5)
	for _, id := range lostThree {
		if f.start(id, "v1") != nil {
			return
		}
	}
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
	defer cancel()
	if _, err := f.agent(1).Host().Group(1).Propose(ctx, []byte("+")); err == nil {
		t.Fatal("retired hosts have acknowledged a write that the fleet will never see")
	}
}

// Host 3 was down when host 2 was retired, and now reaches nobody else.
func TestAHostThatHasMissedARetirementIsNotMisledByThatKey(t *testing.T) {
	f := startWithRetired(t)
	forged := f.forge()
	f.impersonate(2, func(*http.Request) (any, error) { return forged, nil })
	f.stop(1, 4, 5)
	if f.must(f.start(3, "v1")); f.agent(3).Directory().Version == forged.Version {
		t.Fatal("host 3 routes by the directory that a retired host has made up")
	}
}
