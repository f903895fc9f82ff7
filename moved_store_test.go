package afloat_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// Host 2 is moved to another machine while host 3 is down, and so is vouched for there. All three then run, and are healthy.
// Later the first machine starts host 2 again. That is one old disk, and nothing has rebooted.
func TestAnOriginalIsNotProvenOnceItsCopyHasBeenVouchedForAndHasServed(t *testing.T) {
	c := startGroup(t, 3, 3, oldBuild)
	for _, id := range c.IDs() {
		c.Stop(id)
	}
	dir, runtime := filepath.Join(t.TempDir(), "store"), afloattest.RuntimeDir(t)
	check(t, os.CopyFS(dir, os.DirFS(c.Dir(2))))
	check(t, c.Start(1, oldBuild))
	check(t, c.Start(2, with(oldBuild, func(c *afloat.Config) { c.Dir, c.RuntimeDir = dir, runtime })))
	check(t, c.Host(2).Vouch(t.Context()))
	c.WaitHealthy(1, 1, 2)
	check(t, c.Start(3, oldBuild))
	c.WaitHealthy(1, c.IDs()...)
	waitConnected(t, c, 2)
	write(t, c.Leader(1), 1)
	c.WaitHealthy(1, c.IDs()...)

	c.Stop(3)
	write(t, c.Leader(1), 5)
	c.Kill(1)
	c.Kill(2)
	check(t, c.Start(2, oldBuild))
	check(t, c.Start(3, oldBuild))
	wantCountOrNoAnswer(t, c.Host(3).Group(1), 6)
	check(t, c.Start(1, oldBuild))
	c.WaitHealthy(1, c.IDs()...)
	wantCount(t, c.Host(2).Group(1), 6)
}
