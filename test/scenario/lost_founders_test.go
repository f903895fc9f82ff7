package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// loseFounders founds a group on the first hosts, grows it by four, and replaces every founder's machine. The count is then 3.
func loseFounders(t *testing.T, count int, removed bool) (c *afloattest.Cluster, founders, others []afloat.HostID) {
	c = startGroup(t, count+4, count, oldBuild)
	founders, others = c.IDs()[:count], c.IDs()[count:]
	write(t, c.Leader(1), 2)
	for _, id := range others {
		check(t, change(c, afloat.Change{Add: ids(id), Promote: ids(id)}))
	}
	check(t, transfer(c, others[0]))
	for _, id := range founders {
		if removed {
			check(t, change(c, afloat.Change{Remove: ids(id)}))
		}
		c.Kill(id)
		c.Wipe(id)
		c.Reboot(id)
	}
	_, err := c.Host(others[0]).Group(1).NewSession().Propose(c.Context(), nil)
	check(t, err)
	return c, founders, others
}

// An application that calls Create at every start does so on these machines too.
func TestAGroupThatHasGrownIsNotFoundedAgainWhenAllItsFoundersAreLost(t *testing.T) {
	t.Parallel()
	for count := 1; count <= 3; count++ {
		for _, removed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d founders, removed: %v", count, removed), func(t *testing.T) {
				t.Parallel()
				testenv.Run(t, func(t *testing.T) {
					c, founders, others := loseFounders(t, count, removed)
					create := func() {
						t.Helper()
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						defer cancel()
						if _, err := c.Host(1).Create(ctx, 1, "tally", founders...); err == nil {
							t.Fatal("the group was founded again")
						}
					}
					for _, id := range founders {
						check(t, c.Start(id, oldBuild))
						check(t, c.Host(id).Join(c.Host(others[0]).ClusterID()))
					}
					create()
					c.Isolate(founders...) // so that no other host can object, and only the stores that are not accepted prevent it
					_, err := c.Host(1).CreateGroup(within(t, time.Second), afloat.NewGroup{ID: 1, Kind: "tally", Founders: founders, NeverServed: true})
					if c.Heal(); err == nil {
						t.Fatal("the group was founded again on stores that are not accepted")
					}
					if count < 3 { // then everyone is asked, so that not even stores which an operator has accepted are believed
						c.Accept(founders...)
						c.Isolate(founders...)
						create()
						c.Heal()
						create()
					}
					if !removed {
						c.WaitHealthy(1, founders...)
						wantCount(t, c.Host(1).Group(1), 3)
					}
					wantCount(t, c.Leader(1), 3)
				})
			})
		}
	}
}
