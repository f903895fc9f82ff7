package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// If every disk of a group is put back from a snapshot, its hosts see only a blackout, and serve the old state. The archive
// knows better: it has an entry that the group had committed, and now lacks. The archiver then fences the fleet, and stores
// no cut, since a restore or a standby would take that in place of the last one which has the writes. An operator who lifts
// the fence gives them up, and the archive goes on. The order's stamp is the last cut's time, so any later archiver finds
// the same order, or its undoing. See journal/bugs/fleet/losses-5-the-archive-followed-a-fleet-that-went-back.md.

// stopIfWentBack fails if some group lacks what the last cut has, unless an operator has accepted that.
func (a *archiver) stopIfWentBack(ctx context.Context, at *instant, last *timeline.Cut, copies []*logCopy) error {
	n := slices.IndexFunc(copies, func(l *logCopy) bool { return l.wentBack && at.hasRestarted(l.Group, last.Time) })
	if n < 0 {
		return nil
	}
	why := fmt.Sprintf("group %d lacks writes that its archive has in %s, as after disks were put back; restore that cut to keep them", copies[n].Group, last)
	switch err := a.orderFence(ctx, a.cluster, 0, fenceOrder{last.ClusterID, Fencing{Stamp: last.Time.UnixMilli(), Why: why}}); {
	case errors.Is(err, ErrFenceLifted):
		return nil
	case err != nil:
		return fmt.Errorf("%s, or archive to a new place to give them up. The fleet is not fenced: %w", why, err)
	}
	return fmt.Errorf("%s, or run `afloat fence --undo` to give them up. Until then the fleet is fenced, and serves no client", why)
}

// hasRestarted reports whether most of a group's paused hosts have started since the given time, as they must to be on
// other disks. If not, it is the archive that has another history, such as that of a drill on copies of the machines.
func (at *instant) hasRestarted(group afloat.GroupID, since time.Time) bool {
	restarted := 0
	for host := range at.ends[group] {
		if at.up[host] < time.Since(since) {
			restarted++
		}
	}
	return 2*restarted > len(at.ends[group])
}
