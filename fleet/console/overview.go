package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

const (
	// restPerHost caches the overview for longer in a larger fleet, so that the console requests at most 300 reports a
	// second.
	restPerHost = time.Second / 300
	// maxSilence is how long a controller may send no heartbeat before the page warns of it. It is many times the usual
	// interval.
	maxSilence = 10 * time.Second
	// maxObstacles limits the list of obstacles, so that the worst stay visible when hundreds of hosts have the same
	// problem.
	maxObstacles = 6
)

// overview is the front page: the fleet's status, with each host cut down to a tile.
type overview struct {
	fleet.Status
	Hosts []tile `json:"hosts"`
	// Obstacles are the problems that block the next step.
	Obstacles []string `json:"obstacles"`
	Latency   []sample `json:"latency"`
}

type tile struct {
	ID    afloat.HostID `json:"id"`
	Zone  string        `json:"zone"`
	Stage stage         `json:"stage"`
	// Runs is the host's release and backend. Doing describes any unusual state or activity.
	Runs  string `json:"runs,omitempty"`
	Doing string `json:"doing,omitempty"`
	// Percent is the progress of the host's storage migration.
	Percent int64 `json:"percent,omitempty"`
	// Measured means that the host reports its traffic.
	Measured bool `json:"measured,omitempty"`
	// Arrived means that the host has reached the last rollout's goal, and the controller has finished with it.
	Arrived bool `json:"arrived,omitempty"`
}

// stage selects a tile's color. "Old" and "new" mean the same releases in a rollout and in a rollback.
type stage string

const (
	old        stage = "old"
	restarting stage = "restarting"
	halfway    stage = "halfway" // on the new release and the old backend
	copying    stage = "copying"
	renewed    stage = "new"
	troubled   stage = "trouble"
	down       stage = "down"
)

func (c *console) overview(ctx context.Context) (any, time.Duration, error) {
	st, err := c.source.Status(ctx)
	if err != nil {
		return nil, 0, err
	}
	c.watch.see(&st)
	o := overview{Status: st, Obstacles: obstacles(&st, c.watch.driverSilence()), Latency: c.watch.history}
	course := courseOf(&st)
	for i := range st.Hosts {
		o.Hosts = append(o.Hosts, course.tile(&st.Hosts[i]))
	}
	return o, time.Duration(len(st.Hosts)) * restPerHost, nil
}

// course is the goal of the last rollout, or without one, the release and backend that most hosts have.
type course struct {
	goal fleet.Goal
	// toOld means that the goal is the old release. driven means that a controller holds the fencing lock.
	toOld, driven bool
}

func courseOf(st *fleet.Status) course {
	claim := cmp.Or(st.Rollout, &fleet.Claim{})
	c := course{goal: claim.Goal, toOld: claim.Action == "back", driven: claim.Held}
	if c.goal == (fleet.Goal{}) && len(st.Progress) > 0 {
		c.goal = slices.MaxFunc(st.Progress, func(a, b fleet.Tally) int { return a.Hosts - b.Hosts }).Goal
		c.toOld = st.Commit == nil || st.Commit.Goal != c.goal
	}
	return c
}

func (c course) tile(h *fleet.HostStatus) tile {
	t := tile{ID: h.ID, Zone: h.Zone, Measured: h.Traffic != nil}
	phase := h.Phase
	if !c.driven || phase == fleet.PhaseDone {
		phase = ""
	}
	if at := (fleet.Goal{Release: cmp.Or(h.Program, h.Release), Backend: h.Authority}); h.Up {
		t.Runs, t.Arrived = at.String(), h.Runs(c.goal) && h.Authority == c.goal.Backend && phase == ""
	}
	switch st, replicas := &h.Storage, &h.Replicas; {
	case !h.Up && phase != fleet.PhaseRestarting:
		t.Stage, t.Doing = down, "down"
	case st.Mismatch != "" || st.Error != "":
		t.Stage, t.Doing = troubled, "mirror failed"
	case replicas.Stopped > 0:
		t.Stage, t.Doing = troubled, fmt.Sprint(replicas.Stopped, " stopped")
	case replicas.Waiting > 0:
		t.Stage, t.Doing = troubled, "waits for acceptance"
	case st.Target != "" || st.Stage == afloat.StorageCopying || st.Stage == afloat.StorageVerifying:
		t.Stage, t.Doing, t.Percent = copying, string(st.Stage), min(100, 100*st.DoneBytes/max(1, st.TotalBytes))
	case phase == fleet.PhaseCopying || phase == fleet.PhaseVerifying || phase == fleet.PhaseSwitching:
		t.Stage, t.Doing = copying, string(phase)
	case phase != "":
		t.Stage, t.Doing = restarting, string(phase)
	case replicas.Stale+replicas.Unproven > 0:
		t.Stage, t.Doing = restarting, string(fleet.PhaseCatchingUp)
	default:
		if t.Stage = c.resting(h); replicas.Draining {
			t.Doing = "drained"
		} else if !h.Accepted {
			t.Doing = "not accepted"
		}
	}
	return t
}

// resting returns the colour category of a host that is not being worked on. A rollout changes the release first, and a
// rollback changes the backend first.
func (c course) resting(h *fleet.HostStatus) stage {
	release, backend := h.Runs(c.goal), h.Authority == c.goal.Backend
	switch {
	case c.toOld && release && backend, !c.toOld && !release:
		return old
	case c.toOld && backend && h.Mirror != "", !c.toOld && !backend:
		return halfway
	}
	return renewed
}

func obstacles(st *fleet.Status, driverSilence time.Duration) []string {
	all := []string{}
	switch c := cmp.Or(st.Rollout, &fleet.Claim{}); {
	case c.Held && driverSilence > maxSilence:
		all = append(all, fmt.Sprintf("the driver, %s, has been silent for %v", c.Driver, driverSilence.Round(time.Second)))
	case c.Paused:
		all = append(all, c.Action+" is paused")
	case c.Halted != "":
		all = append(all, c.Action+" halted: "+c.Halted)
	}
	all = append(all, st.Problems...)
	for i := range st.Hosts {
		if h := &st.Hosts[i]; h.Phase == fleet.PhaseChecking {
			all = append(all, fmt.Sprintf("host %d waits until its groups can spare it", h.ID))
		}
	}
	if more := len(all) - maxObstacles; more > 1 {
		all = append(all[:maxObstacles], fmt.Sprintf("and %d more: see `afloat status`", more))
	}
	return all
}
