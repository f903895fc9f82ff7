package scenario

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAStoreThatWasCopiedToAnotherMachineAndRanThereIsNotProvenOnTheFirst(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Stop(3)
		copied := filepath.Join(t.TempDir(), "copy")
		check(t, os.CopyFS(copied, os.DirFS(c.Dir(3))))
		other := afloattest.RuntimeDir(t)
		check(t, c.Start(3, with(oldBuild, func(c *afloat.Config) { c.Dir, c.RuntimeDir = copied, other })))
		c.WaitHealthy(1, 1, 2, 3)
		c.Stop(2)
		write(t, c.Leader(1), 5)
		c.Kill(1)
		c.Kill(3)
		check(t, c.Start(2, oldBuild))
		check(t, c.Start(3, oldBuild))
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		if got, err := c.Host(2).Group(1).Read(ctx, nil); err == nil {
			t.Fatalf("read %v after 5 writes", got)
		}
		check(t, c.Start(1, oldBuild))
		c.WaitHealthy(1, 1, 2, 3)
		wantCount(t, c.Host(3).Group(1), 5)
	})
}

func TestASecondRecoveryOfOneSideDoesNotReplaceTheOther(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(*afloat.Group) {})
		write(t, c.Host(3).Group(1), 50)
		c.Isolate(1)
		for range 2 {
			c.Kill(1)
			c.Reboot(1)
			check(t, c.Start(1, oldBuild))
			check(t, c.Host(1).Group(1).Recover(c.Context()))

			// A sole voter needs no recovery, so the group is grown for the next one, by a host that is then lost.
			c.Isolate(1, 2)
			restartEmpty(t, c, 2)
			c.Accept(2)
			check(t, c.Host(1).Group(1).AddVoter(c.Context(), 2, c.Host(2).Addr()))
			c.Kill(2)
		}
		check(t, c.Start(2, oldBuild))
		c.Heal()
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if err := c.Host(1).Group(1).Change(ctx, afloat.Change{Add: ids(3), Promote: ids(3)}); err == nil {
			wantCount(t, c.Host(3).Group(1), 52)
		}
	})
}
