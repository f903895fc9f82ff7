package scenario

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 2's store is copied while the host is idle, and the copy is started on the same machine, beside it. Nothing has
// rebooted, nobody vouches, and only one host ever has a second store. To refuse that start is a right answer.
func TestACopyThatStartsBesideItsOriginalLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var configs [4]afloat.Config
		build := with(oldBuild, func(c *afloat.Config) { configs[c.ID] = *c })
		c := startGroup(t, 3, 3, build)
		check(t, transfer(c, 1))
		c.WaitHealthy(1, c.IDs()...)
		time.Sleep(time.Second)

		config := configs[2] // with the same runtime folder
		listener, err := testenv.Listen("127.0.0.1:0")
		check(t, err)
		config.Dir, config.Listener, config.Dial = filepath.Join(t.TempDir(), "store"), listener, configs[1].Dial
		check(t, os.CopyFS(config.Dir, os.DirFS(c.Dir(2))))
		c.Isolate(2) // only the original
		twin, err := afloat.Start(config)
		if err != nil {
			t.Logf("the copy is refused: %v", err)
			return
		}
		defer twin.Close()
		t.Logf("the copy starts %s, and the original is %s", statusOf(t, twin.Group(1)).Standing, statusOf(t, c.Host(2).Group(1)).Standing)
		wantCount(t, twin.Group(1), 0)
		time.Sleep(time.Second)

		c.Stop(3)
		write(t, c.Host(1).Group(1), 5)
		check(t, twin.Close())
		c.Kill(1)
		c.Heal()
		check(t, c.Start(3, build))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if got, err := c.Host(3).Group(1).Read(ctx, nil); err == nil && binary.BigEndian.Uint64(got) != 5 {
			t.Errorf("a linearizable read gave %d after 5 acknowledged writes", binary.BigEndian.Uint64(got))
		}
		check(t, c.Start(1, build))
		c.WaitHealthy(1, 1, 3)
		wantCount(t, c.Host(1).Group(1), 5)
	})
}
