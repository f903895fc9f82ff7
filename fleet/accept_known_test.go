//go:build known_failures

package fleet

import (
	"context"
	"errors"
	"testing"
	"time"
)

// Its peers are down, so that the restart is sure to come before it has caught up.
func TestANewDiskStaysAcceptedThoughItsHostRestartsBeforeItHasCaughtUp(t *testing.T) {
	f := startFleet(t, 3, 8, 3, "v1")
	cluster := f.awaitHealth().ClusterID
	f.stop(1, 2)
	f.renew(3)
	host := f.agent(3).Host()
	f.must(host.Join(cluster))
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_ = host.Accept(ctx) // it may wait for groups
	if st, err := host.Status(f.ctx); err != nil || !st.Accepted {
		t.Logf("it was never accepted, so this shows nothing: %v", err)
		return
	}
	f.stop(3)
	f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1")))
	f.expectUnaccepted()
}
