package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// The rehearsal has the id and the address of host 3, and does all that a real recovery would.
func TestARehearsalThatAddsTheLiveHostsLeavesTheirReplicasInPlace(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var drill afloat.Config
		c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
			if c.ID == 3 {
				drill = *c
			}
		}))
		write(t, c.Leader(1), 2)
		c.WaitHealthy(1, c.IDs()...)
		var backup bytes.Buffer
		check(t, c.Host(3).Storage().BackupWith(&backup, []afloat.GroupID{1}))
		write(t, c.Leader(1), 10)

		c.Stop(3)
		c.Stop(1)
		c.Stop(2)
		check(t, os.RemoveAll(drill.Dir))
		check(t, afloat.ImportStore(drill, "", &backup))
		check(t, c.Start(3, oldBuild))
		check(t, c.Host(3).Accept(c.Context()))
		check(t, c.Host(3).Group(1).Recover(c.Context()))
		check(t, c.Start(1, oldBuild))
		check(t, c.Start(2, oldBuild))
		_ = c.Host(3).Group(1).Change(within(t, 10*time.Second), afloat.Change{Add: ids(1, 2)}) // to refuse is right too
		time.Sleep(3 * time.Second)
		for _, id := range ids(1, 2) {
			if aside, _ := filepath.Glob(filepath.Join(c.Dir(id), "set-aside", "*")); len(aside) > 0 {
				t.Errorf("host %d has 10 acknowledged writes only in %v", id, aside)
			}
		}
	})
}
