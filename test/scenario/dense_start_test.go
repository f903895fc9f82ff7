package scenario

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// groupsAtOnce is how many groups are written at a time.
const groupsAtOnce = 64

// countedLoads counts the reads of single groups' logs, but for those of group 1, and for those by which the store checks its
// last two batches as it opens.
type countedLoads struct {
	backend.Backend
	backend.LogScanner
	loads *atomic.Int64
	// opened is set by the first Attest, which the store calls before it gives out any replica.
	opened *atomic.Bool
	checks *atomic.Int64
}

func (c countedLoads) Attest() error {
	c.opened.Store(true)
	return c.Backend.Attest()
}

func (c countedLoads) Entries(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	// Each of the two batches has the writes of at most groupsAtOnce groups.
	if g != 1 && (c.opened.Load() || c.checks.Add(1) > 2*groupsAtOnce) {
		c.loads.Add(1)
	}
	return c.Backend.Entries(g, first, last, maxBytes)
}

func TestADenseHostReplaysItsShortLogsWithoutLoadingEach(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		const groups = 1100
		var loads atomic.Int64
		driver := pebble.Driver()
		driver.Open = func(o backend.Options) (backend.Backend, error) {
			b, err := pebble.Driver().Open(o)
			if err != nil {
				return nil, err
			}
			return countedLoads{b, b.(backend.LogScanner), &loads, new(atomic.Bool), new(atomic.Int64)}, nil
		}
		build := afloattest.Build{Release: afloat.V2(driver), Kinds: kindOf(1, tally{})}
		c := startCluster(t, 1, build)
		forEach := func(do func(g *afloat.Group, writes uint64) error) {
			var all errgroup.Group
			all.SetLimit(groupsAtOnce)
			for id := range afloat.GroupID(groups) {
				all.Go(func() error { return do(c.Host(1).Group(id+1), uint64(1+id%2)) })
			}
			check(t, all.Wait())
		}
		forEach(func(g *afloat.Group, writes uint64) error {
			_, err := c.Host(1).CreateGroup(t.Context(), afloat.NewGroup{ID: g.ID(), Kind: "tally", Founders: []afloat.HostID{1}, NeverServed: true})
			command := []byte("+1")
			if g.ID() == 1 { // Its log is not short.
				command = make([]byte, 16<<10)
			}
			for ; err == nil && writes > 0; writes-- {
				_, err = g.Propose(t.Context(), command)
			}
			return err
		})
		c.Restart(1, build)
		forEach(func(g *afloat.Group, writes uint64) error {
			answer, err := g.Read(t.Context(), nil)
			if err == nil && binary.BigEndian.Uint64(answer) != writes {
				t.Errorf("group %d has %x, after %d writes", g.ID(), answer, writes)
			}
			return err
		})
		if loads.Load() != 0 {
			t.Errorf("%d logs were loaded by themselves", loads.Load())
		}
	})
}
