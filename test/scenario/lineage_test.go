package scenario

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// filed is a tally whose every change outlives its host's process, and its store.
type filed struct {
	tally
	stamp afloat.Stamp
	// applies counts the commands that it has been given, and overwrites the calls of Restore on files that had a stamp.
	applies, overwrites int
	// aside has the count in each set of files that was set aside.
	aside []uint64
}

func (f *filed) Apply(batch []*afloat.Command) error {
	f.stamp = batch[len(batch)-1].Stamp
	f.applies += len(batch)
	return f.tally.Apply(batch)
}

func (f *filed) Restore(at afloat.Point, from io.Reader) error {
	if f.stamp != (afloat.Stamp{}) {
		f.overwrites++
	}
	f.stamp = at.Stamp
	return f.tally.Restore(at, from)
}

func (f *filed) empty() { f.tally, f.stamp = tally{}, afloat.Stamp{} }

func (f *filed) kind() afloat.Kind {
	return afloat.Kind{
		Name: "tally",
		Open: func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) { return f, f.stamp, nil },
		SetAside: func(afloat.GroupID) error {
			if f.count != 0 || f.stamp != (afloat.Stamp{}) {
				f.aside = append(f.aside, f.count)
			}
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
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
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
		})
	}
}

func TestAStateMachineThatKeepsAPastWhichNoLogVouchesForIsStopped(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// Such a group's first snapshot has no bytes, so there is nothing to call Restore with. The files are set aside.
func TestFilesWithoutAStampAreReplacedInAGroupThatWasFoundedInMemory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		write(t, c.Leader(1), 3)
		var files filings
		files[3].count = 1000 // left by a trial, say
		c.Restart(3, files.build())
		wantCount(t, c.Host(3).Group(1), 3)
		if c.Kill(3); !slices.Equal(files[3].aside, []uint64{1000}) {
			t.Fatalf("the counts that were set aside are %v", files[3].aside)
		}
	})
}

// crashingRestore cuts the power in its first Restore, which leaves it with the new state, or with none.
type crashingRestore struct {
	*filed
	powerless *atomic.Bool
	armed     *atomic.Bool
	keeps     bool
}

func (m crashingRestore) Restore(at afloat.Point, r io.Reader) error {
	err := m.filed.Restore(at, r)
	if m.armed.Swap(false) {
		if !m.keeps {
			m.empty()
		}
		m.powerless.Store(true)
	}
	return err
}

// The proposer's files are the only copy until the first entry is synced, so nothing may be restored over them before that.
func TestAPowerLossInAFoundingOnExistingFilesLosesNothing(t *testing.T) {
	for name, keeps := range map[string]bool{"Restore leaves the new state": true, "Restore leaves none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				files, sim := &filed{tally: tally{count: 1000}}, disk.NewSim(1)
				var powerless, armed atomic.Bool
				b := with(oldBuild, func(c *afloat.Config) {
					c.FS, c.Kinds = sim, []afloat.Kind{files.kind()}
					c.Kinds[0].Open = func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
						return crashingRestore{files, &powerless, &armed, keeps}, files.stamp, nil
					}
				})
				c := startCluster(t, 1, b)
				armed.Store(true)
				sim.SetFault(func(op disk.Op) error {
					if op.Kind == disk.OpWrite {
						time.Sleep(50 * time.Millisecond) // a slow disk
					}
					if powerless.Load() {
						return disk.ErrCrashed
					}
					return nil
				})
				_, err := c.Host(1).Create(c.Context(), 1, "tally", 1)
				t.Log("the first call:", err)
				c.Eventually("the power fails", powerless.Load)
				c.Kill(1)
				sim.SetFault(nil)
				sim.PowerLoss()

				check(t, c.Start(1, b))
				if _, err := c.Host(1).Create(c.Context(), 1, "tally", 1); !errors.Is(err, afloat.ErrExists) { // "Calling again is safe"
					check(t, err)
				}
				wantCount(t, c.Host(1).Group(1), 1000)
			})
		})
	}
}

// The disk is slow, so the host closes before the replica's deletion is synced.
func TestAHostThatClosesJustAfterADissolveStillDeletesItsFiles(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		files, sim := &filed{}, disk.NewSim(1)
		var open atomic.Int64
		b := with(oldBuild, func(c *afloat.Config) {
			kind := files.kind()
			c.FS, c.Kinds = sim, []afloat.Kind{kind}
			c.Kinds[0].Open = func(g afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) { open.Add(1); return kind.Open(g) }
			c.Kinds[0].Close = func(sm afloat.StateMachine, removed bool) { kind.Close(sm, removed); open.Add(-1) }
		})
		c := startGroup(t, 1, 1, b)
		write(t, c.Leader(1), 3)
		sim.SetFault(func(op disk.Op) error {
			if op.Kind == disk.OpSync {
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
		check(t, c.Leader(1).Dissolve(c.Context()))
		check(t, c.Host(1).Close())
		if open.Load() != 0 || files.count != 0 {
			t.Fatalf("after Close %d state machines are open, and the files hold %d", open.Load(), files.count)
		}
		c.Kill(1)
		check(t, c.Start(1, b))
		_, err := c.Host(1).Group(1).Status(t.Context())
		wantErr(t, err, afloat.ErrNoReplica)
	})
}
