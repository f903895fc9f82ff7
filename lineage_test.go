package afloat_test

import (
	"io"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// filed is a tally whose every change outlives its host's process, and its store.
type filed struct {
	tally
	stamp afloat.Stamp
	// applies counts the commands that it has been given, and aside has the count in each set of files that was set aside.
	applies int
	aside   []uint64
}

func (f *filed) Apply(batch []*afloat.Command) error {
	f.stamp = batch[len(batch)-1].Stamp
	f.applies += len(batch)
	return f.tally.Apply(batch)
}

func (f *filed) Restore(at afloat.Point, from io.Reader) error {
	f.stamp = at.Stamp
	return f.tally.Restore(at, from)
}

func (f *filed) empty() { f.tally, f.stamp = tally{}, afloat.Stamp{} }

func (f *filed) kind() afloat.Kind {
	return afloat.Kind{
		Name: "tally",
		Open: func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) { return f, f.stamp, nil },
		SetAside: func(afloat.GroupID) error {
			f.aside = append(f.aside, f.count)
			f.empty()
			return nil
		},
		Close: func(_ afloat.StateMachine, removed bool) {
			if removed {
				f.empty()
			}
		},
	}
}

// filings has a filed tally for each host.
type filings [6]filed

func (files *filings) build(changes ...func(*afloat.Kind)) afloattest.Build {
	return with(oldBuild, func(c *afloat.Config) {
		c.Kinds = []afloat.Kind{files[c.ID].kind()}
		for _, change := range changes {
			change(&c.Kinds[0])
		}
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
		"in its state machine":                     {build: new(filings).build()},
		"in its state machine, with a wiped store": {build: new(filings).build(), wipe: true},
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
			c.Accept(1)
			check(t, change(c, afloat.Change{Promote: ids(1)}))
			wantCount(t, c.Host(1).Group(1), 22)
		})
	}
}

func TestAStateMachineThatKeepsAPastWhichNoLogVouchesForIsStopped(t *testing.T) {
	b := new(filings).build(func(k *afloat.Kind) { k.SetAside = func(afloat.GroupID) error { return nil } }) // it moves nothing
	c := recoverWithoutHost1(t, b, func(*afloat.Group) {})
	check(t, change(c, afloat.Change{Add: ids(1)}))
	write(t, c.Leader(1), 20)
	c.Wipe(1)
	check(t, c.Start(1, b))
	c.Eventually("it stops, and says why", func() bool {
		_, err := c.Host(1).Group(1).Peek(t.Context(), nil)
		return err != nil && strings.Contains(err.Error(), "not of this replica's history")
	})
}
