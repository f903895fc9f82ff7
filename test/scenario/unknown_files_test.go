package scenario

import (
	"os"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestFilesThatGoBeyondANewOrOldStoreAreRefilledIfTheyAreDistrusted(t *testing.T) {
	for name, restored := range map[string]bool{"a new store": false, "an old store": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, copied := startOwnDisks(t), t.TempDir()
				build := c.build
				build.Configure = func(config *afloat.Config) {
					c.build.Configure(config)
					config.DistrustFiles = true
				}
				c.Stop(3)
				check(t, os.CopyFS(copied, os.DirFS(c.Dir(3))))
				check(t, c.Start(3, build))
				write(t, c.Leader(1), 1)
				c.count++
				wantCount(t, c.Host(3).Group(1), c.count)
				for _, id := range c.IDs() {
					check(t, c.Host(id).Group(1).Snapshot(t.Context()))
				}
				c.Restart(3, build)
				wantCount(t, c.Host(3).Group(1), c.count)

				c.Stop(3)
				c.disks[3].save(99, c.disks[3].stamp)
				if c.Wipe(3); restored {
					check(t, os.CopyFS(c.Dir(3), os.DirFS(copied)))
				}
				check(t, c.Start(3, build))
				if c.wantWhole(t, 3); !slices.Equal(c.disks[3].aside, []uint64{99}) {
					t.Fatalf("the files that were set aside have the counts %v", c.disks[3].aside)
				}
			})
		})
	}
}
