package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file has what the archiver does beside its cuts: it deletes what has expired, and notices what is missing or
// has changed.

// keepPruning periodically chooses the oldest restore point to keep. It deletes the older ones in a later round, once a
// stored restore point has recorded that choice. The first rounds come soon, in case the archiver is restarted often.
func (a *archiver) keepPruning(ctx context.Context) {
	usualGap := min(max(a.Keep/16, a.Every), time.Hour)
	for pruned, gap := uint64(1), a.Every; sleep(ctx, gap) == nil; gap = min(2*gap, usualGap) {
		last := a.last.Load()
		if last == nil || last.Fence {
			continue
		}
		var err error
		if last.Oldest > pruned {
			if err = timeline.Prune(ctx, a.store, last); err == nil {
				pruned = last.Oldest
			}
		}
		floor, floorErr := timeline.Floor(ctx, a.store, last, a.Keep, uint64(a.Keep/a.Every))
		if a.floor.Store(floor); floor > last.Oldest && err == nil && a.full.Load() {
			err = timeline.MakeRoom(ctx, a.store, last, floor)
		}
		if err = cmp.Or(err, floorErr); ctx.Err() == nil && err != nil {
			a.trouble(fmt.Errorf("the archive was not pruned: %w", err))
		}
	}
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// keepAuditing makes every group's archived log start over if something that the last cut needs is missing or damaged.
// Cuts then count again only once they have new snapshots.
func (a *archiver) keepAuditing(ctx context.Context) {
	// An audit comes after leastCuts cuts, or one for each namesPerCut names that the last audit has listed.
	const leastCuts, namesPerCut = 6, 1000
	var audit timeline.Audit
	for names := 0; sleep(ctx, a.Every*time.Duration(max(leastCuts, names/namesPerCut))) == nil; {
		last := a.last.Load()
		if last == nil || last.Fence {
			continue
		}
		var err error
		names, err = audit.Run(ctx, a.store, last)
		if errors.Is(err, timeline.ErrDamaged) && timeline.Confirm(ctx, a.store, last) == nil && !a.hasNewerSnapshots(last) {
			a.damagedAt.Store(last.Number)
			a.trouble(fmt.Errorf("%w; later cuts begin with new snapshots, and earlier ones may not be restorable", err))
		}
	}
}

// hasNewerSnapshots reports whether the archiver has renewed the snapshots since a cut, so that pruning may have deleted
// what that needed.
func (a *archiver) hasNewerSnapshots(than *timeline.Cut) bool {
	return !a.last.Load().Renewal.Time.Equal(than.Renewal.Time)
}

// lastRestorable returns the time from which the lag counts for an archiver that begins at last, which may be nil.
func (a *archiver) lastRestorable(ctx context.Context, last *timeline.Cut) time.Time {
	if last == nil || last.Fence {
		return a.restorable
	}
	found, err := timeline.Newest(ctx, a.store, last)
	if err != nil {
		found, err = timeline.ReadCut(ctx, a.store, last.Oldest)
	}
	if err != nil || found.Time.After(time.Now()) {
		return a.restorable
	}
	return found.Time
}
