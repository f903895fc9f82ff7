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

// Host 3 is dead, and hosts 1 and 2 serve. Somebody starts an old copy of host 2's store on another machine, and stops it
// again. The real host 2 has run all along. Only one replica is down, so writes must go on with no command.
func TestAStrayCopyDoesNotStopAGroupThatHasOneReplicaDown(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var stray afloat.Config
		build := with(oldBuild, func(c *afloat.Config) {
			if c.ID == 2 {
				stray = *c
			}
		})
		c := startGroup(t, 3, 3, build)
		dir := filepath.Join(t.TempDir(), "store")
		c.Stop(2)
		check(t, os.CopyFS(dir, os.DirFS(c.Dir(2))))
		check(t, c.Start(2, build))
		c.WaitHealthy(1, c.IDs()...)
		check(t, transfer(c, 1))
		c.Kill(3)
		time.Sleep(2 * time.Second)
		write(t, c.Host(1).Group(1), 5)

		listener, err := testenv.Listen("127.0.0.1:0")
		check(t, err)
		stray.Dir, stray.RuntimeDir, stray.Listener = dir, afloattest.RuntimeDir(t), listener
		host, err := afloat.Start(stray)
		check(t, err)
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
			c.Host(1).Group(1).SubmitRead(nil, func(afloat.Result, error) {})
		}
		check(t, host.Close())

		for end := time.Now().Add(15 * time.Second); ; {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := c.Host(1).Group(1).Propose(ctx, []byte("x"))
			if cancel(); err == nil {
				return
			} else if time.Now().After(end) {
				t.Logf("host 2 now calls itself %s", statusOf(t, c.Host(2).Group(1)).Standing)
				t.Fatalf("15 s after the copy has stopped, hosts 1 and 2 still take no write: %v", err)
			}
		}
	})
}
