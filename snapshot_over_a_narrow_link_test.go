//go:build known_failures

package afloat_test

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// Each connection carries about 900 KiB a second, and loses nothing, so the snapshot of 8 MiB needs 9 s.
// Host 3 has only been restarted. Host 2 is then down, so no write can be committed until host 3 has the snapshot.
func TestWritesGoOnOnceASnapshotHasHadTimeToCrossANarrowLink(t *testing.T) {
	t.Parallel()
	build := limitedBy("network")
	configure := build.Configure
	build.Configure = func(c *afloat.Config) { configure(c); c.Kinds = kindOf(1, tally{padding: 8 << 20}) }
	c := afloattest.Start(t, 3, build)
	c.Create(1, "tally")
	check(t, c.Lead(1, func(ctx context.Context, g *afloat.Group) error { return g.Transfer(ctx, 1) }))
	c.Stop(3)
	g := c.Host(1).Group(1)
	_, err := g.Propose(c.Context(), []byte("x"))
	check(t, err)
	time.Sleep(2 * time.Second) // so that the leader keeps no log for host 3
	check(t, g.Snapshot(c.Context()))
	check(t, c.Start(3, build))
	c.Kill(2)
	began := time.Now()
	for time.Since(began) < time.Minute {
		if _, err = g.Propose(t.Context(), []byte("x")); err == nil {
			t.Logf("a write was done after %v", time.Since(began))
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Fatalf("no write was done for a minute; the last ended with: %v", err)
}
