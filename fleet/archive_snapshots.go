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

// This file takes an archive's snapshots, as a backup does, while cuts continue.
//
// A batch of snapshots begins after some cut is stored, and each snapshot contains everything that was committed before
// it was requested. The batch is added to a cut that is taken after the batch has ended. So each snapshot lies between
// those two cuts, and the archive has the log that follows it, unless the group's log has had a gap.

// leastBacklogBytes is how much log may accumulate before the snapshots are renewed, however small the state is.
const leastBacklogBytes = 256 << 20

// snapshotBatch is a set of snapshots that are taken together. Its results may be read only after ended is closed.
type snapshotBatch struct {
	// since is the archive's last cut when the batch began. renewal is zero unless the batch covers all groups.
	since   *timeline.Cut
	renewal timeline.Renewal
	ended   chan struct{}
	// hasty means that some host was silent at that cut, so the batch does not wait long for any report.
	hasty bool

	// saved has the snapshots that were stored, or is nil if the batch has failed.
	saved   map[afloat.GroupID]archive.Group
	objects []timeline.Object
	backend string
}

// beginSnapshots starts any batch that is due. All snapshots are renewed once the log after them is as large as they
// are, they are old enough to be pruned, or the encryption keys or the fleet's programs have changed. A group with no
// snapshot gets one at once.
func (a *archiver) beginSnapshots(ctx context.Context) {
	last := a.last.Load()
	if len(last.Behind) > 0 { // A batch would copy the other groups, fail at these, and begin again.
		return
	}
	r := last.Renewal
	due := r.Backlog >= max(r.Bytes, leastBacklogBytes) || last.Time.Sub(r.Time).Abs() >= a.Keep || !slices.Equal(r.Keys, a.keys) || last.AwaitsSnapshots()
	if a.renewing == nil && due {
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
	batch := &snapshotBatch{since: since, renewal: renewal, ended: make(chan struct{}), hasty: a.someAbsent}
	a.working.Go(func() {
		if err := a.takeSnapshots(ctx, batch, wanted); err != nil && ctx.Err() == nil {
			a.trouble(fmt.Errorf("no snapshots were stored: %w", err))
			_ = sleep(ctx, a.Every)
		}
		if close(batch.ended); !a.last.Load().Restorable() { // The archive needs these snapshots, so take the next cut at once.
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
	store := a.store
	store.patience = forever // No host waits for these writes, and giving up would waste the others.
	pack := timeline.NewSpooledPack(ctx, store, a.EncryptTo, batch.since.Number)
	defer pack.Close()
	b := a.newBackupRun(func(group afloat.GroupID, fetch fetchGroup) error {
		err := pack.AddSnapshot(ctx, group, fetch)
		if pack.Err() != nil { // The archive's store has failed, so trying another host would not help.
			cancel()
		}
		return err
	})
	b.hasty = batch.hasty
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

// addTo makes the batch's snapshots the ones from which a restore to the new restore point, next, begins. It skips a
// group whose log has had a gap since the batch began, or that has a later snapshot. The batch may be nil.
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
