package fleet

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Host 4 is repaired away while it is down, and its two peers are retired before it returns. So its old replica knows nobody who
// could say that it was removed. AfloatNoLeader would page for that for ever, and say to ask status.
func TestAReplicaThatItsGroupHasLeftIsDeletedOrReported(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		f.stop(4)
		f.must(f.repair())
		f.must(errors.Join(f.RemoveHost(f.ctx, 5, nil), f.RemoveHost(f.ctx, 6, nil)))
		f.stop(5, 6)
		f.must(f.start(4, "v1"))

		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		time.Sleep(3 * time.Second)
		err := retry(ctx, forever, func() error {
			st, err := f.Status(f.ctx)
			if err == nil && st.Hosts[3].Replicas.Leaderless > 0 && st.Healthy && len(st.Notices) == 0 {
				err = errors.New("host 4 has a replica without a leader, and status is healthy and has no notice")
			}
			return err
		})
		f.must(err)
	})
}

func TestAReplicaThatItsGroupHasLeftIsReportedUntilItHasAskedTheNewMembers(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		f.stop(4)
		f.must(errors.Join(f.repair(), f.RemoveHost(f.ctx, 5, nil), f.RemoveHost(f.ctx, 6, nil)))
		f.stop(5, 6)

		cutOff := f.config(4, "v1")
		cutOff.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") }
		a, err := Start(cutOff, Options{Cluster: f.file})
		f.must(err)
		f.agents[4] = a
		f.awaitStatus("the replica is reported", func(st Status) bool { return strings.Contains(strings.Join(st.Problems, ""), "are still on host 4") })

		f.stop(4)
		f.must(f.start(4, "v1"))
		f.awaitStatus("it is gone", func(st Status) bool { return st.Healthy && st.Hosts[3].Replicas.Total == 0 })
	})
}
