package afloat_test

import (
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// filed is a tally whose every change outlives its host's process, and its store.
type filed struct {
	tally
	index uint64
}

func (f *filed) Apply(batch []*afloat.Command) error {
	f.index = batch[len(batch)-1].Index
	return f.tally.Apply(batch)
}

// filing returns a build in which each host keeps one filed tally, and deletes it when told to if tidy.
func filing(tidy bool) afloattest.Build {
	files := map[afloat.HostID]*filed{1: {}, 2: {}, 3: {}}
	return with(oldBuild, func(c *afloat.Config) {
		file := files[c.ID]
		c.Kinds = []afloat.Kind{{
			Name: "tally",
			Open: func(afloat.GroupID) (afloat.StateMachine, uint64, error) { return file, file.index, nil },
			Close: func(_ afloat.StateMachine, removed bool) {
				if removed && tidy {
					*file = filed{}
				}
			},
		}}
	})
}

// recoverWithoutHost1 leaves host 3 alone in the group with a count of 2, and host 1 stopped with a count of 12.
func recoverWithoutHost1(t *testing.T, b afloattest.Build, beforeStopping func(*afloat.Group)) *afloattest.Cluster {
	t.Helper()
	c := startGroup(t, 3, 3, b)
	write(t, c.Leader(1), 2)
	wantCount(t, c.Host(3).Group(1), 2)
	c.Stop(3)
	write(t, c.Host(1).Group(1), 10)
	wantCount(t, c.Host(1).Group(1), 12)
	beforeStopping(c.Host(1).Group(1))
	c.Kill(1)
	c.Kill(2)
	check(t, c.Start(3, b))
	check(t, c.Host(3).Group(1).Recover(c.Context()))
	return c
}

func TestAMemberThatARecoveryLeftBehindBringsNothingBack(t *testing.T) {
	for name, test := range map[string]struct {
		build          afloattest.Build
		snapshot, wipe bool
	}{
		"in its snapshot":                          {build: oldBuild, snapshot: true},
		"in its state machine":                     {build: filing(true)},
		"in its state machine, with a wiped store": {build: filing(true), wipe: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := recoverWithoutHost1(t, test.build, func(g *afloat.Group) {
				if test.snapshot {
					check(t, g.Snapshot(t.Context()))
				}
			})
			check(t, change(c, afloat.Change{Add: ids(1)})) // before it can be told that it was removed
			write(t, c.Leader(1), 20)
			if test.wipe {
				c.Wipe(1)
			}
			check(t, c.Start(1, test.build))
			check(t, change(c, afloat.Change{Promote: ids(1)}))
			wantCount(t, c.Host(1).Group(1), 22)
		})
	}
}

func TestAStateMachineThatKeepsAPastWhichNoLogVouchesForIsStopped(t *testing.T) {
	b := filing(false)
	c := recoverWithoutHost1(t, b, func(*afloat.Group) {})
	check(t, change(c, afloat.Change{Add: ids(1)}))
	write(t, c.Leader(1), 20)
	c.Wipe(1)
	check(t, c.Start(1, b))
	c.Eventually("it stops, and says what to do", func() bool {
		_, err := c.Host(1).Group(1).Peek(t.Context(), nil)
		return err != nil && strings.Contains(err.Error(), "move its files away")
	})
}
