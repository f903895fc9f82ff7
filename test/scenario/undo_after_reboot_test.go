package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Two hosts of three reboot, and are taken up stale, which is one too many. The documented undo
// gives each replica its writes and its standing back, so with all three up the group must serve.
func TestUndoingTooManyTakeUpsAfterARebootBringsTheGroupBack(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		configure := func(c *afloat.Config) { c.Kinds = oldBuild.Kinds }
		old := afloattest.Build{Release: afloat.V1(flat.Driver()), Configure: configure}
		next := afloattest.Build{Release: afloat.V2(flat.Driver(), pebble.Driver()), Configure: configure}
		c := startGroup(t, 3, 3, next)
		check(t, transfer(c, 1))
		for _, id := range ids(2, 3) {
			migrate(t, c, id, "pebble")
			check(t, c.Host(id).Storage().Pause())
		}
		write(t, c.Leader(1), 3)
		c.WaitHealthy(1, c.IDs()...)
		takeUp := func(id afloat.HostID) {
			c.Kill(id)
			c.Reboot(id)
			check(t, afloat.RollbackStore(afloat.Config{Dir: c.Dir(id), Release: old.Release}, "flat", afloat.AllowStale))
		}
		takeUp(3)
		write(t, c.Host(1).Group(1), 1)
		c.Isolate(2) // it loses its power just as host 3 comes back
		check(t, c.Start(3, old))
		time.Sleep(2 * time.Second)
		takeUp(2)
		c.Heal()
		check(t, c.Start(2, old))
		for _, id := range ids(2, 3) {
			c.Stop(id)
			check(t, afloat.RollbackStore(afloat.Config{Dir: c.Dir(id), Release: next.Release}, "pebble"))
		}
		for _, id := range ids(2, 3) {
			check(t, c.Start(id, next))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for {
			_, err := c.Host(1).Group(1).Read(ctx, nil)
			if err == nil {
				break
			}
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("all three hosts are up, and the group does not serve: %+v", statusOf(t, c.Host(1).Group(1)).Members)
			}
		}
		wantCount(t, c.Host(1).Group(1), 4)
	})
}
