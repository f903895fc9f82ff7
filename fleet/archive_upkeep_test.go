package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAnArchiverThatMissesAnObjectBeginsAgainFromSnapshots(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 2, 1, "v2")
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		live.countUp(1, 2)
		first := a.awaitCut()
		names, err := store.List(live.ctx, "data", "")
		live.must(err)
		live.must(store.Delete(live.ctx, names))
		cut := a.await("there are new snapshots", func(c *timeline.Cut) bool { return c.Restorable() && c.Find(1).Began > first.Number })
		if _, counts := live.backupAt(live.newCopy(), store, cut); !slices.Equal(counts, []uint64{1, 2}) {
			t.Errorf("%s has %v", cut, counts)
		}
	})
}

// filling is a store that, once it is full, takes no object until some other is deleted.
type filling struct {
	timeline.Store
	full atomic.Bool
}

func (s *filling) Create(ctx context.Context, name string, data []byte) error {
	if _, err := s.Read(ctx, name); err != nil && s.full.Load() {
		return fmt.Errorf("write %s: %w", name, syscall.ENOSPC)
	}
	return s.Store.Create(ctx, name, data)
}

func (s *filling) Delete(ctx context.Context, names []string) error {
	s.full.CompareAndSwap(len(names) > 0, false)
	return s.Store.Delete(ctx, names)
}

func TestAFullArchiveIsPrunedByAShorterKeep(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 1, 1, "v2")
		store, program := &filling{Store: live.newArchive()}, new(renamedProgram)
		program.name.Store(new("old"))
		a := live.archiveTo(store, 0, func(c *Client) { program.RoundTripper, c.http.Transport = c.http.Transport, program })
		first := a.awaitCut()
		program.name.Store(new("new")) // The first snapshots are then needed only for old cuts.
		a.await("later snapshots are old too", func(c *timeline.Cut) bool {
			return c.Find(1).Base > first.Number && c.Number > c.Find(1).Base+5
		})
		live.mustFail(a.stop(), context.Canceled)
		store.full.Store(true)
		a = live.archiveTo(store, 100*time.Millisecond)
		a.awaitCut()
		live.mustFail(a.stop(), context.Canceled)
		_, err := timeline.Check(live.ctx, store, nil)
		live.must(err)
	})
}

// troubledCounter fails or hangs in Apply while a test says so.
type troubledCounter struct {
	counter
	trouble func() error
}

func (c *troubledCounter) Apply(batch []*afloat.Command) error {
	if err := c.trouble(); err != nil {
		return err
	}
	return c.counter.Apply(batch)
}

func TestAGroupThatStopsOrHangsIsLeftBehindAndARestartKeepsTheLag(t *testing.T) {
	t.Parallel()
	for _, trouble := range []string{"stops", "hangs"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				live := newFleet(t, 1, 2, 1)
				var troubled atomic.Bool
				defer troubled.Store(false)
				live.amend = func(kind *afloat.Kind) {
					kind.New = func(group afloat.GroupID) afloat.StateMachine {
						return &troubledCounter{trouble: func() error {
							for group == 1 && troubled.Load() {
								if trouble == "stops" {
									return errors.New("a fault of the application")
								}
								time.Sleep(10 * time.Millisecond)
							}
							return nil
						}}
					}
				}
				live.up("v2")
				store := live.newArchive()
				a := live.archiveTo(store, 0)
				sound := a.awaitCut()
				troubled.Store(true)
				if _, err := live.agent(1).Host().Group(1).Propose(live.ctx, []byte("+")); err == nil {
					t.Fatal("the troubled group has answered")
				}
				live.countUp(2)
				written := time.Now()
				uneven := a.await("the other group's log is stored", func(c *timeline.Cut) bool { return c.Time.After(written) })
				newest, err := timeline.Newest(live.ctx, store, nil)
				if live.must(err); !slices.Equal(uneven.Behind, []afloat.GroupID{1}) || newest.Find(1).Index != sound.Find(1).Index {
					t.Fatalf("the newest restorable cut is %+v, and the last is %+v", newest, uneven)
				}

				live.mustFail(a.stop(), context.Canceled)
				a = live.archiveTo(store, 0)
				a.await("the next archiver has a cut", func(*timeline.Cut) bool { return true })
				if upTo := live.agent(1).ArchivedUpTo(); upTo.After(written) || !strings.Contains((*a.trouble.Load()).Error(), "group 1") {
					t.Errorf("the last restorable cut is %s, the host is told %v, and the operator %v", newest, upTo, *a.trouble.Load())
				}
			})
		})
	}
}

func TestAnArchiverThatFindsAChangedObjectBeginsAgainFromSnapshots(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 2, 1, "v2")
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		live.countUp(1, 2)
		first := a.awaitCut()
		base, err := timeline.ReadCut(live.ctx, store, first.Find(1).Base)
		live.must(err)
		paths, err := filepath.Glob(fmt.Sprintf("%s/data/*-%.32s", store, base.Snapshots[0].SHA256))
		live.must(err)
		live.must(os.WriteFile(paths[0], make([]byte, base.Snapshots[0].Bytes), 0o600))
		cut := a.await("there are new snapshots", func(c *timeline.Cut) bool { return c.Restorable() && c.Find(1).Began > first.Number })
		if _, counts := live.backupAt(live.newCopy(), store, cut); !slices.Equal(counts, []uint64{1, 2}) {
			t.Errorf("%s has %v", cut, counts)
		}
	})
}

func TestTheLogIsStillCopiedWhileTheDirectoryHasNoQuorum(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 3, 1, "v2") // Each host has one group, and the directory.
		dir, err := live.Directory(live.ctx)
		live.must(err)
		kept := dir.Groups[0]
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		a.awaitCut()
		live.stop(except(dir.hostIDs(), kept.Hosts[0])...)
		live.countUp(kept.Group)
		written := time.Now()
		uneven := *a.await("the write is archived", func(c *timeline.Cut) bool { return c.Time.After(written) })
		if !slices.Contains(uneven.Behind, DirectoryGroup) {
			t.Errorf("the groups %v are behind", uneven.Behind)
		}
		uneven.AcceptBehind()
		saved, _ := live.backupAt(live.newCopy(), store, &uneven)
		next := startEmpty(t, 3, 1, "v2")
		next.must(next.Restore(next.ctx, saved, nil))
		next.expectCountedUp(kept.Group)
	})
}
