package scenario

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 2 is moved to another machine while host 3 is down, and so is vouched for there. All three then run, and are healthy.
// Later the first machine starts host 2 again. That is one old disk, and nothing has rebooted.
func TestAnOriginalIsNotProvenOnceItsCopyHasBeenVouchedForAndHasServed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// Each store is copied to a volume, and the original stays beneath. The mount then breaks, and the machines
// reboot one at a time. At last the mount is mended, and all reboot together.
func TestOriginalsBeneathTheirVolumesDoNotTakeTheGroupBack(t *testing.T) {
	for name, reboot := range map[string]bool{"the copies find the marks": false, "a reboot follows each copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startGroup(t, 3, 3, oldBuild)
				show := func(id afloat.HostID, folder, hidden string) {
					check(t, errors.Join(os.Rename(c.Dir(id), c.Dir(id)+hidden), os.Rename(c.Dir(id)+folder, c.Dir(id))))
				}
				for _, id := range c.IDs() {
					if c.Stop(id); reboot {
						c.Reboot(id)
					}
					check(t, os.CopyFS(c.Dir(id)+".volume", os.DirFS(c.Dir(id))))
					show(id, ".volume", ".beneath")
					check(t, c.Start(id, oldBuild))
					c.WaitHealthy(1, c.IDs()...)
					write(t, c.Leader(1), 10)
					c.WaitHealthy(1, c.IDs()...)
				}
				for _, id := range c.IDs() {
					c.Kill(id)
					c.Reboot(id)
					show(id, ".beneath", ".volume")
					check(t, c.Start(id, oldBuild))
					switch id {
					case 1:
						c.WaitHealthy(1, c.IDs()...)
					case 2:
						waitForAcceptance(t, c, 2, 1)
					case 3:
						continue
					}
					write(t, c.Leader(1), 10)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				if _, err := c.Host(1).Group(1).Read(ctx, nil); err == nil {
					t.Fatal("the group serves from beneath its volumes")
				}
				for _, id := range c.IDs() {
					c.Kill(id)
					c.Reboot(id)
					show(id, ".volume", ".beneath")
				}
				for _, id := range c.IDs() {
					check(t, c.Start(id, oldBuild))
				}
				wantCountOrNoAnswer(t, c.Host(1).Group(1), 50)
				check(t, errors.Join(c.Host(2).Vouch(c.Context()), c.Host(3).Vouch(c.Context())))
				c.WaitHealthy(1, c.IDs()...)
				wantCount(t, c.Host(1).Group(1), 50)
			})
		})
	}
}
