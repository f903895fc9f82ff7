package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A latecomer is a host that holds no replica, and is still on a program or a backend that the fleet has left, as after it was dead
// throughout a rollout. No group counts on it, so it needs no driver and no claim: it restarts and migrates by itself, and gets no replica meanwhile.
// A host of 4e5f285d cannot do that, so it is given the same steps as orders.
//
// A host that cannot be moved is still safe. If a commit has barred its release, no command gives it a replica, and no leader sends it an entry that it cannot read.

// latecomerGap is how often a host checks whether it is one.
const latecomerGap = time.Second

// The orders that move a latecomer.
const (
	orderRestart = "restart"
	orderMigrate = "storage/migrate"
	orderShed    = "storage/shed"
)

// settledGoal returns where the last rollout or commit would have left a host. It is zero while a rollout is unfinished, whose driver takes the host along.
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

// isLate reports whether a host is a latecomer. One that runs a program which the fleet has never met is not: an operator may be trying that there.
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
	// A replica that hears a leader may be a learner, which the directory does not place. The others are left from before the host's absence.
	return (met && (strays || d.keepsLeftMirror(r)) || d.leftBehind(r)) && r.Replicas.Total <= r.Replicas.Leaderless+r.Replicas.Stopped && !d.holders()[r.ID]
}

// keepsLeftMirror reports whether a host still has a mirror that the commit would have deleted.
func (d *Directory) keepsLeftMirror(r *Report) bool {
	return d.Rollout == nil && r.Storage.Stage != afloat.StorageDropping && d.leftBackend(cmp.Or(r.Storage.Mirror, r.Storage.Evicted))
}

// nextStep returns the order that takes a latecomer nearer to the fleet, or "" if none can.
// It never asks for a restart that may bring the same program up again, so no host restarts in a loop.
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

// isOnItsWay reports whether a host is a latecomer that will soon have caught up with the fleet.
func (d *Directory) isOnItsWay(r *Report) bool {
	what, _ := d.nextStep(r)
	return what != ""
}

// refuseNewReplica returns why a host may not be given a replica on what it runs, or nil. The refusal is not final if that is about to change.
func (d *Directory) refuseNewReplica(r *Report) error {
	switch {
	case d.isOnItsWay(r):
		return fmt.Errorf("host %d is still on its way to %s", r.ID, d.settledGoal(r.ID).anyBuild())
	case !d.Commit.admits(r.Supports):
		return fmt.Errorf("%w to %s, at levels that %s cannot read; start host %d on %s", ErrCommitted, d.Commit.Goal, r.Release, r.ID, d.Commit.Goal.describeProgram())
	}
	return nil
}

// followFleet runs for as long as the agent does.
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

// ownStep is [Directory.nextStep] for this host.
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

// fetchLatecomers gives the next step to each latecomer of 4e5f285d in a survey. With certificates, those obey only an operator's client.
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
			_ = c.order(ctx, hosts[i], what, o) // The next look shows the outcome, and status names the host until then.
		}
	})
}

// latecomerNotices names the latecomers. Those that a commit has barred are a problem as well.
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
