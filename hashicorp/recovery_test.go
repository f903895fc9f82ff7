package hashicorp_test

import (
	"encoding/json"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

// loadNewestSnapshot starts an FSM as NoSnapshotRestoreOnStart demands.
func (c *cluster) loadNewestSnapshot(s *server, parts *either.Server) {
	parts.Config.NoSnapshotRestoreOnStart = true
	snaps, err := raft.NewFileSnapshotStore(parts.Dir, 2, io.Discard)
	c.must(err)
	list, err := snaps.List()
	if c.must(err); len(list) == 0 {
		return
	}
	_, state, err := snaps.Open(list[0].ID)
	c.must(err)
	defer state.Close()
	c.must(json.NewDecoder(state).Decode(&s.fsm.lines))
}

func TestAnFSMThatRecoversByItselfGivesUpAHistoryThatARecoveryHasReplaced(t *testing.T) {
	t.Parallel()
	for name, losesStore := range map[string]bool{"on its store": false, "on an empty store": true} {
		t.Run(name, func(t *testing.T) {
			c := onAfloat(t)
			c.adjust = c.loadNewestSnapshot
			leader := c.found("a", "b", "c")
			survivor := c.all(leader)[0]
			c.cutOff(survivor)
			c.write(slices.Repeat([]string{"lost"}, 100)...)
			c.must(leader.Snapshot().Error())
			c.kill(c.all(survivor)...)
			c.eventually("no leader", func() bool { return survivor.Leader() == "" })
			c.must(survivor.afloat().Group().Recover(t.Context()))
			c.heal()
			if losesStore {
				c.must(afloat.ForgetMark(c.store(leader.ID)))
				c.must(os.RemoveAll(c.store(leader.ID).Dir))
			}
			follows := func(s *server) {
				index := c.write("acknowledged").Index()
				c.eventually("the write to be applied", func() bool { return s.AppliedIndex() == survivor.AppliedIndex() && s.AppliedIndex() >= index })
				if got, want := s.fsm.read(), survivor.fsm.read(); !slices.Equal(got, want) {
					t.Fatalf("the FSM has %d lines, which end in %v, want %v", len(got), got[len(got)-1], want)
				}
			}

			back := c.start(leader.ID)
			c.must(survivor.AddNonvoter(back.ID, back.Address, 0, 0).Error())
			follows(back)
			c.kill(back)
			follows(c.start(back.ID))
		})
	}
}
