package scenario

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Each connection carries about 900 KiB a second, and loses nothing, so the snapshot of 8 MiB needs 9 s.
// Host 3 has only been restarted. Host 2 is then down, so no write can be committed until host 3 has the snapshot.
func TestWritesGoOnOnceASnapshotHasHadTimeToCrossANarrowLink(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := limitedBy("network")
		configure := build.Configure
		build.Configure = func(c *afloat.Config) { configure(c); c.Kinds = kindOf(1, tally{padding: 8 << 20}) }
		c := startCluster(t, 3, build)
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
	})
}

// Each group has a shard to itself, and its chunk waits behind those of all the others for longer than 60 election timeouts.
func TestSnapshotsOfManyShardsCrossANarrowLinkTogether(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("the snapshots need 70 s; set AFLOAT_LONG=1")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const groups, bytes = 20, 3 << 20 // more than the bulk lane's queue holds
		build := limitedBy("network")
		configure := build.Configure
		build.Configure = func(c *afloat.Config) {
			configure(c)
			c.Kinds, c.Shards, c.ElectionTimeout = kindOf(1, tally{padding: bytes}), groups, 200*time.Millisecond
		}
		c := startCluster(t, 3, build)
		for id := afloat.GroupID(1); id <= groups; id++ {
			c.Create(id, "tally")
			check(t, c.Lead(id, func(ctx context.Context, g *afloat.Group) error { return g.Transfer(ctx, 1) }))
		}
		c.Stop(3)
		time.Sleep(time.Second) // so that the leader keeps no log for host 3
		for id := afloat.GroupID(1); id <= groups; id++ {
			g := c.Host(1).Group(id)
			_, err := g.Propose(c.Context(), []byte("x"))
			check(t, err)
			check(t, errors.Join(g.Snapshot(c.Context()), c.Host(2).Group(id).Snapshot(c.Context())))
		}
		check(t, c.Start(3, build))
		began, needed := time.Now(), overloadCommandTime*groups*bytes/overloadCommandBytes
		for id := afloat.GroupID(1); id <= groups; {
			if statusOf(t, c.Host(3).Group(id)).Snapshot >= statusOf(t, c.Host(1).Group(id)).Snapshot {
				id++
			} else if time.Sleep(100 * time.Millisecond); time.Since(began) > 2*needed {
				t.Fatalf("the link needs %v for all snapshots, and after twice that group %d lacks its own", needed, id)
			}
		}
		t.Logf("they took %v, and the link needs %v", time.Since(began), needed)
	})
}
