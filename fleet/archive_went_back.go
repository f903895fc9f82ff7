package fleet

import (
	"cmp"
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

// stopIfWentBack fails if some group lacks what the last cut has, unless an operator has accepted that. Most of the
// group's hosts must have started since, as they have if they are on other disks. If not, it is the archive that has
// another history, such as that of a drill on copies of the machines.
func (a *archiver) stopIfWentBack(ctx context.Context, at *instant, last *timeline.Cut, copies []*logCopy) error {
	if !slices.ContainsFunc(copies, func(l *logCopy) bool { return l.wentBack }) {
		return nil
	}
	if len(last.Behind) > 0 { // It may have been taken while the hosts were starting, and only repeats their positions.
		inStep, err := timeline.ReadCut(ctx, a.store, last.LastInStep)
		if err != nil && !errors.Is(err, timeline.ErrDamaged) {
			return err
		}
		last = cmp.Or(inStep, last)
	}
	restarted := func(up time.Duration) bool { return up < time.Since(last.Time) }
	n := slices.IndexFunc(copies, func(l *logCopy) bool { return l.wentBack && at.mostHosts(l.Group, restarted) })
	if n < 0 {
		return nil
	}
	why := fmt.Sprintf("group %d lacks writes that its archive has in %s, as after disks were put back; restore that cut to keep them", copies[n].Group, last)
	if !at.mostHosts(copies[n].Group, func(up time.Duration) bool { return up != 0 && restarted(up) }) {
		return fmt.Errorf("%s, or archive to a new place to give them up. The fleet is not fenced, since hosts of version 0.1.0 do not say when they started", why)
	}
	return wentBackError(why, a.orderFence(ctx, a.cluster, 0, fenceOrder{last.ClusterID, Fencing{Stamp: last.Time.UnixMilli(), Why: why}}))
}

// wentBackError says how the fleet stands, and what to do, after an attempt to fence it has returned err.
func wentBackError(why string, err error) error {
	remedy := why + ", or run `afloat fence --undo` to give them up"
	switch {
	case errors.Is(err, ErrFenceLifted):
		return nil
	case err != nil: // Some hosts may have the order, from this attempt or an earlier one, and only its undoing frees them.
		return fmt.Errorf("%s. Until then the hosts that have been told are fenced, but others may still serve: %w", remedy, err)
	}
	return fmt.Errorf("%s. Until then the fleet is fenced, and serves no client", remedy)
}

// mostHosts reports whether most of a group's paused hosts have run for a time that passes a test.
func (at *instant) mostHosts(group afloat.GroupID, passes func(up time.Duration) bool) bool {
	count := 0
	for host := range at.ends[group] {
		if passes(at.up[host]) {
			count++
		}
	}
	return 2*count > len(at.ends[group])
}
