package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A latecomer is a host that holds no replica, and is still on a program or backend that the fleet has left, for
// example because it was dead throughout a rollout. No group depends on it, so it needs no controller and no fencing
// lock. It restarts and migrates by itself, and gets no replica meanwhile. A host of version 0.0.6 (4e5f285d) cannot do
// that, so it is sent the same steps as orders.
//
// A latecomer that cannot be upgraded does no harm. If a commit has ruled out its release, no command gives it a
// replica, and no leader sends it an entry that it cannot read.

// latecomerGap is how often a host checks whether it holds no replica and has missed a rollout, in which case it
// upgrades itself.
const latecomerGap = time.Second

// These requests bring up to date a host that has missed a rollout (a latecomer).
const (
	orderRestart = "restart"
	orderMigrate = "storage/migrate"
	orderShed    = "storage/shed"
)

// settledGoal returns the release and backend on which the last rollout or commit would have left a host. It is zero
// while a rollout is unfinished, since that rollout's controller handles the host.
func (d *Directory) settledGoal(id afloat.HostID) Goal {
	switch e := d.Rollout; {
	case e != nil && e.Stage == WentForward:
		return e.To
	case e != nil && e.Stage == WentBack:
		return e.start(id)
	case e == nil && d.Commit != nil:
		return d.Commit.Goal
	}
	return Goal{}
}

// isLate reports whether a host holds no replica and has missed a rollout, so that it should upgrade itself. A host
// that runs a program which the fleet directory has never recorded does not count, since an operator may be trying that
// program out.
func (d *Directory) isLate(r *Report) bool {
	goal := d.settledGoal(r.ID)
	if goal == (Goal{}) || r.name() == goal.name() && settledOn(r.Storage, goal.Backend) && !d.leftBehind(r) && !d.keepsLeftMirror(r) {
		return false
	}
	var ends []Goal
	if d.Rollout != nil {
		ends = append(d.Rollout.starts(), d.Rollout.To)
	}
	_, met := d.Releases[r.name()]
	met = met || slices.ContainsFunc(ends, func(g Goal) bool { return g.name() == r.name() })
	strays := r.name() != goal.name() || slices.ContainsFunc(ends, func(g Goal) bool { return g.Backend == r.Storage.Authority })
	// A replica that has a leader may be a learner, which the fleet directory does not list. Leaderless and stopped
	// replicas are only leftovers from before the host's absence.
	return (met && (strays || d.keepsLeftMirror(r)) || d.leftBehind(r)) && r.Replicas.Total <= r.Replicas.Leaderless+r.Replicas.Stopped && !d.holders()[r.ID]
}

// keepsLeftMirror reports whether a host still has a second copy of its data on the old backend, which committing the
// rollout would have deleted.
func (d *Directory) keepsLeftMirror(r *Report) bool {
	return d.Rollout == nil && r.Storage.Stage != afloat.StorageDropping && d.leftBackend(cmp.Or(r.Storage.Mirror, r.Storage.Evicted))
}

// nextStep returns the next order that upgrades an empty host that has missed a rollout, or "" if there is none. It
// never asks for a restart that may start the same program again, so no host restarts in a loop.
func (d *Directory) nextStep(r *Report) (what string, o order) {
	if !d.isLate(r) || (course{action: actionForward}).standIn(d, r) != nil {
		return "", order{}
	}
	goal, st := d.settledGoal(r.ID), &r.Storage
	name := goal.name()
	restarts := r.name() != name || !d.Commit.admits(r.Supports)
	canRestart := r.Program != "" && r.canStart(name) && r.Failed != name && r.Unstartable[name] == "" && (r.name() != name || slices.Contains(r.Replaced, name))
	migrates := !settledOn(*st, goal.Backend) && (!restarts || d.migratesFirst(r, goal, d.Rollout != nil && d.Rollout.Stage == WentBack))
	switch {
	case restarts && !canRestart, migrates && st.Mismatch+st.Error != "":
		return "", order{}
	case migrates:
		return orderMigrate, order{Backend: goal.Backend}
	case restarts:
		return orderRestart, order{Release: name, Boot: r.Boot}
	}
	return orderShed, order{}
}

// isOnItsWay reports whether a host has missed a rollout, and is about to upgrade itself.
func (d *Directory) isOnItsWay(r *Report) bool {
	what, _ := d.nextStep(r)
	return what != ""
}

// refuseNewReplica returns an error if a host's current release or backend keeps it from getting a new replica. The
// error is retryable if the host is about to upgrade itself.
func (d *Directory) refuseNewReplica(r *Report) error {
	switch {
	case d.isOnItsWay(r):
		return fmt.Errorf("host %d is still on its way to %s", r.ID, d.settledGoal(r.ID).anyBuild())
	case !d.Commit.admits(r.Supports):
		return fmt.Errorf("%w to %s, at levels that %s cannot read; start host %d on %s", ErrCommitted, d.Commit.Goal, r.Release, r.ID, d.Commit.Goal.describeProgram())
	}
	return nil
}

// followFleet restarts or migrates this host whenever it holds no replica and has missed a rollout, until the agent
// stops.
func (a *Agent) followFleet() {
	actions := map[string]action{orderRestart: a.restart, orderMigrate: a.storageOrders["migrate"], orderShed: a.storageOrders["shed"]}
	var said string
	for sleep(a.ctx, latecomerGap) == nil {
		if what, _ := a.ownStep(); what == "" {
			continue
		}
		ctx, cancel := context.WithTimeout(a.ctx, orderTimeout)
		_, err := a.head(ctx) // This host's copy of the directory may be as old as its absence.
		what, o := a.ownStep()
		if err == nil && what != "" {
			err = a.alone(actions[what])(ctx, o)
		}
		cancel()
		if news := fmt.Sprint(what, err); news != said && what != "" && a.ctx.Err() == nil {
			said = news
			a.log.Warn("this host holds nothing, and follows the fleet", "to", a.newest().settledGoal(a.self.ID).anyBuild(), "step", what, "err", err)
		}
	}
}

// ownStep returns the next step by which this host catches up with a rollout that it has missed, or "" if there is
// none.
func (a *Agent) ownStep() (string, order) {
	e := a.edition.Load()
	if !e.founded || len(e.held) > 0 || e.dir.settledGoal(a.self.ID) == (Goal{}) || a.restarting.Load() != nil {
		return "", order{}
	}
	r, err := a.report(a.ctx, false)
	if err != nil {
		return "", order{}
	}
	return e.dir.nextStep(&r)
}

// fetchLatecomers sends the next upgrade order to each empty host of version 0.0.6 (4e5f285d) that has missed a
// rollout, since that version cannot upgrade itself. If the fleet uses certificates, those hosts obey only an
// operator's client.
func (c *Client) fetchLatecomers(ctx context.Context, s *survey) {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Compares || !s.dir.isOnItsWay(s.reports[id]) })
	if len(hosts) == 0 {
		return
	}
	dir, err := c.Directory(ctx)
	if err != nil {
		return
	}
	fanOut(len(hosts), func(i int) {
		if what, o := dir.nextStep(s.reports[hosts[i]]); what != "" {
			_ = c.order(ctx, hosts[i], what, o) // The next survey shows the outcome, and status names the host until then.
		}
	})
}

// latecomerNotices names the empty hosts that have missed a rollout. Those whose release a committed rollout has ruled
// out are also listed among the problems.
func (s *survey) latecomerNotices() []string {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return !s.dir.isLate(s.reports[id]) })
	if len(hosts) == 0 {
		return nil
	}
	command := actionForward
	if e := s.dir.Rollout; e != nil && e.Stage == WentBack {
		command = actionBack
	}
	return []string{fmt.Sprintf("empty, and not yet on %s: %s; a supervised host follows by itself, and if this lasts, run `afloat rollout %s`",
		s.dir.settledGoal(hosts[0]).anyBuild(), listed("host", hosts), command)}
}
