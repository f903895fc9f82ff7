package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Kind.MinLevel says that "new groups are founded at it", and Create that "if ctx ends first, the founding may go on".
func TestAFoundingThatOutlastsItsCallStillReachesTheKindsMinLevel(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		build := newBuild
		build.Kinds = kindOf(2, tally{})
		build.Kinds[0].MinLevel = 2
		c := startCluster(t, 3, build)
		c.Kill(3)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err := c.Host(1).Create(ctx, 1, "tally", 1, 2, 3)
		wantErr(t, err, context.DeadlineExceeded)
		check(t, c.Start(3, build))
		c.WaitHealthy(1, 1, 2, 3)
		_, err = c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrExists)
		time.Sleep(2 * time.Second)
		write(t, c.Leader(1), 1)
	})
}

func TestAGroupIsNotFoundedBelowTheMinLevelOfAFounder(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, with(newBuild, func(c *afloat.Config) {
			if c.Kinds = kindOf(2, tally{}); c.ID != 1 { // a rollout has yet to reach host 1
				c.Kinds[0].MinLevel = 2
			}
		}))
		_, err := c.Host(1).Create(c.Context(), 1, "tally", 1, 2, 3)
		wantErr(t, err, afloat.ErrInvalid)
		g, err := c.Host(1).CreateGroup(c.Context(), afloat.NewGroup{ID: 1, Kind: "tally", Founders: ids(1, 2, 3), Level: afloat.Level{App: 2}})
		check(t, err)
		write(t, g, 1)
		wantCount(t, c.Host(2).Group(1), 1)
		wantCount(t, c.Host(3).Group(1), 1)
	})
}
