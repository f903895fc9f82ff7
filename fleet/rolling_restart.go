package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
)

// RollingRestart records an unfinished [Client.Restart]. A restart changes nothing that a host reports but its boot
// id. So the ids are recorded first, and a later run tells from them which hosts are done.
type RollingRestart struct {
	// Only are the hosts that the operator chose, or empty for all.
	Only []afloat.HostID `json:"only,omitempty"`
	// Boots has the id of each host's process from before the restart. A host with another id has been restarted.
	Boots map[afloat.HostID]uint64 `json:"boots"`
}

// Restart restarts every host on its current release, such as to change a flag, with the same waves and checks as
// [Client.Forward]. It resumes an interrupted restart of the same hosts, unless r.Afresh is set, no host is left to
// restart, or a rollout has run since. An open rollout stays as it is.
func (c *Client) Restart(ctx context.Context, r Rollout) error { return c.roll(ctx, actionRestart, r) }

// PlanRestart says what [Client.Restart] would do, and changes nothing.
func (c *Client) PlanRestart(ctx context.Context, r Rollout) (Plan, error) {
	return c.dryRun(ctx, actionRestart, r)
}

func (s *survey) courseOfRestart(r Rollout) (course, error) {
	c := course{action: actionRestart, only: r.Hosts, restart: s.dir.Restart}
	if c.restart != nil && !r.Afresh && slices.Equal(c.restart.Only, r.Hosts) && !c.restart.isOver(s) {
		c.restart = c.restart.againIfCaught(s)
		return c, nil
	}
	c.restart = &RollingRestart{Only: r.Hosts, Boots: map[afloat.HostID]uint64{}}
	for _, id := range slices.Concat(s.present(), r.Hosts) {
		switch report := s.reports[id]; {
		case len(r.Hosts) > 0 && !slices.Contains(r.Hosts, id):
		case report == nil:
			return c, fmt.Errorf("%w: host %d does not answer; nothing was restarted. Start it, or run `afloat repair --dead %[2]d`", ErrRefused, id)
		default:
			c.restart.Boots[id] = report.Boot
		}
	}
	return c, nil
}

// againIfCaught returns the restart with those hosts undone that it has left on a caught build, whose file may have
// been replaced since.
func (r *RollingRestart) againIfCaught(s *survey) *RollingRestart {
	again := &RollingRestart{Only: r.Only, Boots: maps.Clone(r.Boots)}
	for id := range r.Boots {
		if report := s.reports[id]; s.dir.isCaughtOutsideRollouts(report) {
			again.Boots[id] = report.Boot
		}
	}
	return again
}

// isOver reports whether every host has been restarted, so that resuming this restart would do nothing.
func (r *RollingRestart) isOver(s *survey) bool {
	return !slices.ContainsFunc(s.present(), func(id afloat.HostID) bool {
		_, listed := r.Boots[id]
		return listed && (s.reports[id] == nil || r.awaits(s.reports[id]))
	})
}

// awaits reports whether a host still has its recorded boot id, and so has not been restarted yet. It may be called on
// nil.
func (r *RollingRestart) awaits(report *Report) bool {
	return r != nil && report != nil && r.Boots[report.ID] == report.Boot
}

func (r *roller) restartAll(ctx context.Context, plan Plan) error {
	if err := r.recordRestart(ctx, r.course.restart); err != nil {
		return err
	}
	if err := r.runWaves(ctx, plan.Waves); err != nil {
		return err
	}
	return r.recordRestart(ctx, nil)
}

// recordRestart writes a rolling restart to the fleet directory, or clears it if r is nil.
func (d *driver) recordRestart(ctx context.Context, r *RollingRestart) error {
	for dir := d.known.Load(); !r.equal(dir.Restart); {
		_, err := d.submit(ctx, command{Op: opRestart, holder: d.holder, Version: dir.Version, Restart: r})
		if err == nil {
			dir, err = d.Directory(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *RollingRestart) equal(other *RollingRestart) bool {
	if r == nil || other == nil {
		return r == other
	}
	return slices.Equal(r.Only, other.Only) && maps.Equal(r.Boots, other.Boots)
}
