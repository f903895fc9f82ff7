package scenario

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func restartAll(t *testing.T, c *afloattest.Cluster, b afloattest.Build) {
	for _, id := range c.IDs() {
		c.Kill(id)
	}
	for _, id := range c.IDs() {
		check(t, c.Start(id, b))
	}
}

// The resolver's first server is dead, so each look-up takes three seconds.
func TestAGroupServesThoughEachDialTakesThreeSeconds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, oldBuild)
		c.Create(1, "tally")
		slow := with(oldBuild, func(c *afloat.Config) {
			dial := c.Dial
			c.RequestTimeout = time.Minute
			c.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				select {
				case <-time.After(3 * time.Second):
					return dial(ctx, address)
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
		})
		restartAll(t, c, slow)
		_, err := c.Host(1).Group(1).Read(within(t, 12*time.Second), nil)
		check(t, err)
	})
}
