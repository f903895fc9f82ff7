//go:build linux

package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// anchoredBuild keeps the anchors on another file system than the stores, in a folder that Reboot leaves alone.
func anchoredBuild(t *testing.T) afloattest.Build {
	dir := afloattest.RuntimeDir(t)
	return with(oldBuild, func(c *afloat.Config) { c.AnchorDir = dir })
}

// snapshotOf copies a folder, and returns the function that puts it back.
func snapshotOf(t *testing.T, dir string) (putBack func()) {
	saved := t.TempDir()
	check(t, os.CopyFS(saved, os.DirFS(dir)))
	return func() {
		check(t, os.RemoveAll(dir))
		check(t, os.CopyFS(dir, os.DirFS(saved)))
	}
}

func TestTwoOfThreeAnchoredHostsServeAfterBothHaveRebooted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := anchoredBuild(t)
		c := startGroup(t, 3, 3, build)
		write(t, c.Leader(1), 1)
		c.Kill(3)
		for _, id := range ids(1, 2) {
			c.Kill(id)
			c.Reboot(id)
			check(t, c.Start(id, build))
		}
		write(t, c.Leader(1), 1)
		wantCount(t, c.Leader(1), 2)
	})
}

// Host 3 is away from before the snapshots, so no host that is left knows anything of the write.
func TestAnchoredDisksThatAreAllPutBackAnswerNothingThoughTheyAreVouchedFor(t *testing.T) {
	t.Parallel()
	for name, withMemory := range map[string]bool{"disks": false, "disks and memory": true} {
		t.Run(name, func(t *testing.T) {
			testenv.Run(t, func(t *testing.T) {
				runtimeDirs := map[afloat.HostID]string{}
				anchored := anchoredBuild(t)
				build := with(anchored, func(c *afloat.Config) {
					anchored.Configure(c)
					runtimeDirs[c.ID] = c.RuntimeDir
				})
				c := startGroup(t, 3, 3, build)
				c.Kill(3)
				var restores []func()
				for _, id := range ids(1, 2) {
					c.Kill(id)
					restores = append(restores, snapshotOf(t, c.Dir(id)), snapshotOf(t, runtimeDirs[id]))
				}
				for _, id := range ids(1, 2) {
					check(t, c.Start(id, build))
				}
				write(t, c.Leader(1), 1)
				c.Kill(1)
				c.Kill(2)
				for _, putBack := range restores {
					putBack()
				}
				for _, id := range c.IDs() {
					if !withMemory {
						c.Reboot(id)
					}
					check(t, c.Start(id, build))
					_ = c.Host(id).Vouch(within(t, time.Second)) // it may be refused
				}
				if _, err := c.Host(3).Group(1).Read(within(t, 4*time.Second), nil); err == nil {
					t.Fatal("the group answers without its write")
				}
			})
		})
	}
}

func TestAnAnchorRemembersAFoundingThoughEveryHostHasLostItsDisk(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := anchoredBuild(t)
		wantNoSecondFounding(t, startGroup(t, 3, 3, build), build)
	})
}

func TestInitFoundsNoSecondClusterOnAnchoredHostsThatHaveLostTheirDisks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		anchors := afloattest.RuntimeDir(t)
		build := with(oldBuild, func(c *afloat.Config) { c.AnchorDir = anchors })
		c := startGroup(t, 3, 3, build)
		rebootAllWithoutDisks(t, c, build)
		wantErr(t, c.Host(1).Init(c.Context()), afloat.ErrExists)

		notes, err := filepath.Glob(anchors + "/host-1-*.init")
		check(t, err)
		check(t, os.Remove(notes[0])) // as the error advises
		check(t, c.Host(1).Init(c.Context()))
	})
}

func TestTwoClustersShareAFolderForTheirAnchors(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		anchors := afloattest.RuntimeDir(t)
		build := with(oldBuild, func(c *afloat.Config) { c.AnchorDir = anchors })
		first, second := startGroup(t, 3, 3, build), startGroup(t, 3, 3, build)
		write(t, first.Leader(1), 1)
		write(t, second.Leader(1), 1)
	})
}

func rebootAllWithoutDisks(t *testing.T, c *afloattest.Cluster, build afloattest.Build) {
	for _, id := range c.IDs() {
		c.Kill(id)
		c.Reboot(id)
		c.Wipe(id)
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, build))
	}
}
