package fleet

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// expectFenced fails unless each of the hosts refuses a write and a read.
func (f *testFleet) expectFenced(hosts ...afloat.HostID) {
	f.t.Helper()
	for _, id := range hosts {
		g := f.agent(id).Host().Group(1)
		_, err := g.Propose(f.ctx, []byte("+"))
		f.mustFail(err, afloat.ErrNotApplied, "fenced")
		_, err = g.Read(f.ctx, nil)
		f.mustFail(err, afloat.ErrUnavailable, "fenced")
	}
}

func (a *archiving) awaitEnd() error {
	for !a.ended.Load() && sleep(a.f.ctx, 10*time.Millisecond) == nil {
	}
	return a.stop()
}

func TestAnArchiverThatMeetsTheFenceStopsItsFleetUntilAnOperatorUndoesThat(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 2, 3, "v1")
		live.countUp(1, 2)
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		cut := a.awaitCut()
		live.stop(1, 2, 3)
		live.must(timeline.Fence(live.ctx, store, cut))
		live.must(errors.Join(live.start(1, "v1"), live.start(2, "v1")))
		live.mustFail(a.awaitEnd(), timeline.ErrFenced, "fenced too")
		live.expectFenced(1, 2)
		live.must(live.start(3, "v1")) // Only its peers tell it.
		live.expectFenced(3)
		live.stop(1, 2, 3)
		for _, id := range []afloat.HostID{3, 2, 1} {
			live.must(live.start(id, "v1"))
			live.expectFenced(id)
		}
		live.awaitStatus("status names the fence", func(st Status) bool { return len(st.Problems) == 1 && strings.Contains(st.Problems[0], "fence --undo") })

		rescued := startEmpty(t, 1, 1, "v1")
		rescued.must(rescued.Restore(rescued.ctx, live.backUpFleet(t.TempDir()), nil))
		rescued.mustFail(rescued.Archive(rescued.ctx, store, ArchiveOptions{}), errOtherArchive)
		rescued.expectCountedUp(1, 2)

		live.must(live.Unfence(live.ctx))
		live.mustFail(live.Archive(live.ctx, store, ArchiveOptions{}), ErrFenceLifted) // A service manager starts it again.
		live.expectCountedUp(1, 2)
		live.awaitHealth()
	})
}

func TestARestoreFencesTheOldFleetOnlyWhenAskedAndNeverItsSuccessor(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 2, 3, "v2")
		live.countUp(1, 2)
		saved := live.backUpFleet(t.TempDir())
		next := startEmpty(t, 1, 1, "v2")
		next.must(next.Restore(next.ctx, saved, nil))
		live.expectCountedUp(1, 2)

		brief, cancel := context.WithTimeout(next.ctx, 300*time.Millisecond)
		defer cancel()
		next.mustFail(next.Fence(brief, saved.ClusterID), context.DeadlineExceeded)
		next.must(next.FenceFormer(next.ctx, saved))
		live.awaitStatus("every host is fenced", func(Status) bool {
			return live.agent(1).Directory().fencing().Why != "" && live.agent(2).Directory().fencing().Why != "" && live.agent(3).Directory().fencing().Why != ""
		})
		live.expectFenced(1, 2, 3)
		next.expectCountedUp(1, 2)
	})
}

func TestAPromotionFencesTheOldFleetOnlyIfThatHasNoOtherArchive(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 1, 1, "v2")
		store := live.newArchive()
		a := live.archiveTo(store, 0)
		saved, _ := live.backupAt(live.newCopy(), store, a.awaitCut())
		operator := live.newClient(ClientOptions{})
		live.mustFail(operator.FencePromoted(live.ctx, saved, time.Now(), time.Minute), ErrArchivedElsewhere) // A copy was fenced.
		live.countUp(1)
		live.mustFail(a.stop(), context.Canceled)
		live.must(operator.FencePromoted(live.ctx, saved, time.Now(), 100*time.Millisecond))
		live.expectFenced(1)
	})
}

// Raft is quicker than gossip, so host 3 is cut off from the latter.
func TestAFencedHostHelpsNoPeerThatHasNotHeardOfTheFence(t *testing.T) {
	if testenv.RealClock {
		t.Skip("a late directory would lift the refusal that this test sets by hand")
	}
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 1, 3, "v2")
		live.countUp(1)
		order := Fencing{Stamp: 1, Why: "of a test"}
		told := &Directory{Announced: map[afloat.HostID]Announcement{1: {Fencing: order}, 2: {Fencing: order}}}
		_, err := live.onGroup(1, func(g *afloat.Group) ([]byte, error) {
			if g.Leader() != 3 {
				return nil, errors.Join(g.Transfer(live.ctx, 3), errors.New("host 3 does not lead yet"))
			}
			return make([]byte, 8), nil
		})
		live.must(err)
		for _, id := range []afloat.HostID{1, 2} { // No directory is adopted meanwhile, which would lift this.
			live.agent(id).Host().RefuseRequests(told.refusal())
		}
		brief, cancel := context.WithTimeout(live.ctx, 100*time.Millisecond)
		defer cancel()
		if _, err := live.agent(3).Host().Group(1).Propose(brief, []byte("+")); err == nil {
			t.Error("host 3 has acknowledged a write")
		}
	})
}

func TestAFenceOfVersion010EndsTheArchiverAndNotItsFleet(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 1, 1, "v2")
		store := live.newArchive()
		dir, err := live.Directory(live.ctx)
		live.must(err)
		live.must(timeline.Append(live.ctx, store, nil, &timeline.Cut{Fence: true, Time: time.Now(), ClusterID: dir.ClusterID}))
		live.mustFail(live.Archive(live.ctx, store, ArchiveOptions{}), timeline.ErrFenced, "afloat fence --cluster-id")
		_, err = live.agent(1).Host().Group(1).Propose(live.ctx, []byte("+"))
		live.must(err)
	})
}
