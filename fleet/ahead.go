package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/afloat-raft/afloat"
)

// A migration to another storage backend begins by replacing long logs with snapshots. If a host takes those snapshots
// before its restart, it is also down for less time, since it has little to replay. A snapshot takes no replica out of
// service, so the hosts of the next wave can take theirs during the current wave.
//
// This only saves time, so a failure never stops a rollout. An old release may not know the order.

// snapshotAhead orders the first hosts of the next wave to take their snapshots, and does not wait for them. It is
// called once every host of the current wave has begun.
func (r *roller) snapshotAhead(ctx context.Context, next []afloat.HostID) {
	if r.course.action != actionForward && r.course.action != actionBack {
		return
	}
	for _, id := range next[:min(len(next), r.Limit)] {
		r.ahead.Go(func() {
			report := r.Client.surveyOf(ctx, []afloat.HostID{id}).reports[id]
			if report != nil && r.course.action == actionBack {
				r.readEarly(ctx, report)
			} else if report != nil && report.Storage.Authority != r.course.goalOf(r.known.Load(), id, report).Backend && !r.wouldSnapshotInVain(ctx, report) {
				_ = r.order(ctx, id, "snapshot", order{holder: r.holder})
			}
		})
	}
}

// snapshotFirst waits for the snapshots of a host that is to be restarted and then migrated to another storage backend.
// That can take a while, so it then checks again that the host is safe to stop.
func (j *hostJob) snapshotFirst(ctx context.Context) error {
	if j.course.action != actionForward || j.report.Storage.Authority == j.goal.Backend || j.migratesFirst() || j.wouldSnapshotInVain(ctx, j.report) {
		return nil
	}
	j.enter(PhaseSnapshotting)
	for start := time.Now(); time.Since(start) < j.StartTimeout && j.interrupted() == nil; {
		if err := j.order(ctx, j.id, "snapshot", order{holder: j.holder}); !errors.Is(err, errSlow) {
			break
		}
	}
	return j.untilSpare(ctx, j.objection)
}
