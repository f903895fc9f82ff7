package scenario

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// waitForStranger waits until a host reports that another is of another cluster, or has another history of group 1.
func waitForStranger(t *testing.T, c *afloattest.Cluster, id, stranger afloat.HostID) {
	t.Helper()
	c.Eventually("the stranger is reported", func() bool {
		host, err := c.Host(id).Status(t.Context())
		check(t, err)
		group, _ := c.Host(id).Group(1).Status(t.Context())
		return slices.ContainsFunc(host.Strangers, func(s status.Stranger) bool { return s.Host == stranger }) ||
			(slices.Contains(group.OtherHistory, stranger) && host.Replicas.OtherHistory == 1)
	})
}

// A test cluster has the default name, and for a moment its hosts are given the addresses of a real one.
// The handshakes are refused, so nothing has crossed, and every member of the real group is healthy.
func TestAnotherClustersHandshakesDoNotStopAHealthyGroupForGood(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var dial func(context.Context, string) (net.Conn, error)
		c := startGroup(t, 5, 5, with(oldBuild, func(c *afloat.Config) { dial = c.Dial }))
		write(t, c.Leader(1), 3)

		other := startCluster(t, 5, oldBuild)
		other.Create(7, "tally")
		for _, id := range other.IDs() {
			other.Kill(id)
		}
		for _, id := range other.IDs() {
			check(t, other.Start(id, with(oldBuild, func(c *afloat.Config) { c.Dial = dial })))
		}
		time.Sleep(200 * time.Millisecond)
		waitForStranger(t, c, 1, 2)
		for _, id := range other.IDs() {
			other.Kill(id)
		}

		time.Sleep(10 * time.Second) // twice as long as a stranger is kept in mind
		for _, id := range c.IDs() {
			if stopped := statusOf(t, c.Host(id).Group(1)).Stopped; stopped != "" {
				t.Errorf("host %d has stopped: %s", id, stopped)
			}
		}
		waitForStranger(t, c, 1, 2)
		write(t, c.Leader(1), 1)
		wantCount(t, c.Host(1).Group(1), 4)
	})
}
