package scenario

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 3 is dead, and hosts 1 and 2 serve. Host 2 is restarted once on the wrong folder, and then on its own, which
// has lost nothing. Nothing has rebooted. Only one replica is down, so writes must go on with no command.
func TestOneStartOnTheWrongFolderDoesNotStopAGroupThatHasOneReplicaDown(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		check(t, transfer(c, 1))
		c.WaitHealthy(1, c.IDs()...)
		c.Kill(3)
		time.Sleep(2 * time.Second)
		write(t, c.Host(1).Group(1), 5)

		c.Kill(2)
		empty := filepath.Join(t.TempDir(), "store")
		check(t, c.Start(2, with(oldBuild, func(c *afloat.Config) { c.Dir = empty })))
		time.Sleep(2 * time.Second)
		c.Kill(2)
		check(t, c.Start(2, oldBuild))

		for end := time.Now().Add(15 * time.Second); ; {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := c.Host(1).Group(1).Propose(ctx, []byte("x"))
			if cancel(); err == nil {
				return
			} else if time.Now().After(end) {
				t.Fatalf("after 15 s on their own disks, hosts 1 and 2 still take no write: %v", err)
			}
		}
	})
}
