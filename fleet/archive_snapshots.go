package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file takes an archive's snapshots, as a backup does, while the cuts go on.
//
// A batch begins after some cut is stored, and each snapshot has all that was committed before it was asked for. It is added to a cut that is
// taken after the batch has ended. So it lies between the two cuts, and the archive has the log from there unless the group has had a gap.

// leastBacklogBytes is the log that a restore may have to apply, however small the state.
const leastBacklogBytes = 256 << 20

// snapshotBatch is snapshots of some groups. Its other fields may be read once ended is closed.
type snapshotBatch struct {
	// since is the last cut when it began, and renewal is zero unless it is of all groups.
	since   *timeline.Cut
	renewal timeline.Renewal
	ended   chan struct{}

	// saved is nil if it has failed.
	saved   map[afloat.GroupID]archive.Group
	objects []timeline.Object
	backend string
}

// beginSnapshots begins what the last cut calls for. All are renewed once the log since is as long as they are, or they are to be pruned, or the keys have changed.
func (a *archiver) beginSnapshots(ctx context.Context) {
	last := a.last.Load()
	if len(last.Behind) > 0 { // A batch would copy the other groups, fail at these, and begin again.
		return
	}
	r := last.Renewal
	if a.renewing == nil && (r.Backlog >= max(r.Bytes, leastBacklogBytes) || last.Time.Sub(r.Time) >= a.Keep || !slices.Equal(r.Keys, a.keys)) {
		a.renewing = a.beginBatch(ctx, last, timeline.Renewal{Time: last.Time, Keys: a.keys}, func(*timeline.Group) bool { return true })
	}
	renewing := a.renewing
	lacks := func(g *timeline.Group) bool {
		return g.Base == 0 && (renewing == nil || g.Began > renewing.since.Number)
	}
	if a.mending == nil && slices.ContainsFunc(last.Groups, func(g timeline.Group) bool { return lacks(&g) }) {
		a.mending = a.beginBatch(ctx, last, timeline.Renewal{}, lacks)
	}
}

func (a *archiver) beginBatch(ctx context.Context, since *timeline.Cut, renewal timeline.Renewal, wanted func(*timeline.Group) bool) *snapshotBatch {
	batch := &snapshotBatch{since: since, renewal: renewal, ended: make(chan struct{})}
	a.working.Go(func() {
		if err := a.takeSnapshots(ctx, batch, wanted); err != nil && ctx.Err() == nil {
			a.trouble(fmt.Errorf("no snapshots were stored: %w", err))
			_ = sleep(ctx, a.Every)
		}
		if close(batch.ended); !a.last.Load().Restorable() { // The next cut should not wait.
			select {
			case a.batchEnded <- struct{}{}:
			default:
			}
		}
	})
	return batch
}

func (a *archiver) takeSnapshots(ctx context.Context, batch *snapshotBatch, wanted func(*timeline.Group) bool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pack := timeline.NewPack(a.store, a.EncryptTo, batch.since.Number)
	b := a.newBackupRun(func(group afloat.GroupID, fetch fetchGroup) error {
		err := pack.AddSnapshot(ctx, group, fetch)
		if pack.Err() != nil { // No other host would do better.
			cancel()
		}
		return err
	})
	if b.survey, err = b.surveyUnforked(ctx); err != nil {
		return err
	}
	b.differing = b.survey.diverged()
	groups := slices.DeleteFunc(b.survey.groupsToSave(), func(p Placement) bool {
		g := batch.since.Find(p.Group)
		return g == nil || !wanted(g)
	})
	if len(groups) == 0 {
		return fmt.Errorf("no host reports the groups that %s lacks", batch.since)
	}
	if err := byFirstHost(ctx, groups, backupsAtOnce, backupsPerHost, b.save); err != nil {
		return cmp.Or(pack.Err(), err)
	}
	if batch.objects, batch.renewal.Bytes, err = pack.Finish(ctx); err == nil {
		batch.saved, batch.backend = b.saved, b.survey.common().Backend
	}
	return err
}

// finishedBatch returns a batch that has ended, or nil.
func (a *archiver) finishedBatch() *snapshotBatch {
	for _, batch := range []*snapshotBatch{a.mending, a.renewing} {
		if batch == nil {
			continue
		}
		select {
		case <-batch.ended:
			return batch
		default:
		}
	}
	return nil
}

func (a *archiver) dropBatch(batch *snapshotBatch) {
	if a.mending == batch {
		a.mending = nil
	} else if a.renewing == batch {
		a.renewing = nil
	}
}

// addTo makes the batch the base of those groups in a new cut whose logs have had no gap since, and that have no later one. The batch may be nil.
func (batch *snapshotBatch) addTo(next *timeline.Cut, number uint64) {
	if batch == nil || batch.saved == nil {
		return
	}
	since := batch.since.Number
	for group, saved := range batch.saved {
		if g := next.Find(group); g != nil && g.Began <= since && g.Since <= since && batch.since.Find(group).Index <= saved.Index && saved.Index <= g.Index {
			g.Base, g.Since, next.Snapshots = number, since, batch.objects
		}
	}
	if next.Backend = batch.backend; !batch.renewal.Time.IsZero() {
		backlog := next.Renewal.Backlog - batch.since.Renewal.Backlog
		next.Renewal = batch.renewal
		next.Renewal.Backlog = max(backlog, 0)
	}
}
