package scenario

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Somebody rehearses docs/operating/host-backups.md on a spare machine that cannot reach the cluster: import, accept, recover one group.
// That machine later has a route to the cluster for five seconds, while the real host 5 is being restarted.
// The other four have served throughout, and were given no order.
func TestARecoveryOfABackupElsewhereDoesNotDeleteAGroupThatServes(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var drill afloat.Config
		c := startGroup(t, 5, 5, with(oldBuild, func(c *afloat.Config) {
			if c.ID == 5 {
				drill = *c
			}
		}))
		c.Create(2, "tally") // its replica on the spare machine is what dials
		write(t, c.Leader(1), 2)
		c.WaitHealthy(1, c.IDs()...)
		var backup bytes.Buffer
		check(t, c.Host(5).Storage().BackupWith(&backup, []afloat.GroupID{1}))
		write(t, c.Leader(1), 100)

		listener, err := testenv.Listen("127.0.0.1:0")
		check(t, err)
		var routed atomic.Bool
		dial := drill.Dial
		drill.Dir, drill.RuntimeDir, drill.Listener = filepath.Join(t.TempDir(), "store"), afloattest.RuntimeDir(t), listener
		drill.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if !routed.Load() {
				return nil, errors.New("no route to host")
			}
			return dial(ctx, address)
		}
		check(t, afloat.ImportStore(drill, "", &backup))
		spare, err := afloat.Start(drill)
		check(t, err)
		defer spare.Close()
		check(t, spare.Accept(c.Context()))
		check(t, spare.Group(1).Recover(c.Context()))

		check(t, transfer(c, 1))
		c.Stop(5)
		routed.Store(true)
		time.Sleep(5 * time.Second)
		check(t, spare.Close())
		for _, id := range c.IDs() { // to have stopped until a restart is a right answer too
			c.Kill(id)
			check(t, c.Start(id, oldBuild))
		}
		time.Sleep(3 * time.Second)

		for _, id := range c.IDs() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			got, err := c.Host(id).Group(1).Read(ctx, nil)
			if cancel(); err != nil {
				t.Errorf("host %d: %v", id, err)
			} else if count := binary.BigEndian.Uint64(got); count != 102 {
				t.Errorf("host %d reads %d after 102 acknowledged writes", id, count)
			}
		}
	})
}
