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

func TestASideThatLaterRecoveriesReplaceIsSetAsideWithItsWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := recoverWithoutHost1(t, oldBuild, func(*afloat.Group) {})
		write(t, c.Host(3).Group(1), 50)
		c.Isolate(1)
		time.Sleep(3 * time.Second) // the clock orders the recoveries of three members that are so far apart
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
		check(t, c.Host(1).Group(1).AddVoter(c.Context(), 3, c.Host(3).Addr()))
		wantCount(t, c.Host(3).Group(1), 12)

		files, err := filepath.Glob(filepath.Join(c.Dir(3), "set-aside", "*"))
		if err != nil || len(files) != 1 {
			t.Fatalf("the files that were set aside are %v (%v)", files, err)
		}
		aside, err := os.Open(files[0])
		check(t, err)
		defer aside.Close()
		c.Kill(3)
		c.Wipe(3)
		check(t, afloat.ImportStore(afloat.Config{ID: 3, Dir: c.Dir(3), RuntimeDir: t.TempDir(), Release: oldBuild.Release}, "", aside))
		check(t, c.Start(3, oldBuild))
		c.Accept(3)
		check(t, c.Host(3).Group(1).Recover(c.Context()))
		wantCount(t, c.Host(3).Group(1), 52)
	})
}
