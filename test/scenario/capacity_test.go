package scenario

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAHostThatIsFullRefusesNewGroupsUntilItHasRoom(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, afloattest.Build{Release: afloat.V2(flat.Driver()), Kinds: kindOf(1, tally{}), Configure: func(c *afloat.Config) {
			if c.Shards = 2; c.ID == 3 {
				c.MaxReplicas = 5
			}
		}})
		create := func(id afloat.GroupID, protocol uint16, founders ...afloat.HostID) error {
			group := afloat.NewGroup{ID: id, Kind: "tally", Founders: founders, Level: afloat.Level{Protocol: protocol, App: 1}}
			_, err := c.Host(founders[0]).CreateGroup(t.Context(), group)
			return err
		}
		check(t, create(1, 1, 1, 2, 3)) // It counts as four.
		check(t, create(2, 3, 3, 2, 1))
		for _, founders := range [][]afloat.HostID{{1, 2, 3}, {3, 1, 2}} {
			err := create(3, 3, founders...)
			if !errors.Is(err, afloat.ErrTooManyGroups) || !errors.Is(err, afloat.ErrNotApplied) || !strings.Contains(err.Error(), "host 3") {
				t.Fatalf("with founders %v, the founding ended with: %v", founders, err)
			}
		}
		check(t, create(4, 1, 1, 2))
		check(t, c.Host(3).Group(2).Dissolve(t.Context()))
		check(t, create(3, 3, 1, 2, 3))
	})
}

func TestTheHandleOfADissolvedGroupLastsOnlyWhileItIsUsed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		h := startGroup(t, 1, 1, oldBuild).Host(1)
		g := h.Group(1)
		check(t, g.Dissolve(t.Context()))
		if runtime.GC(); h.Group(1) != g {
			t.Fatal("the group has a second handle")
		}
		_, err := h.Status(t.Context()) // The round that has dissolved the group is over then.
		check(t, err)
		handle := weak.Make(g)
		if runtime.GC(); handle.Value() != nil {
			t.Fatal("the host keeps the handle")
		}
	})
}
