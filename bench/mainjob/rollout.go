package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

// wideWrites is 250 a second for each host.
const wideWrites = 2500

func (r *rig) upWide() error {
	if err := r.up(wide, r.wideMB); err != nil {
		return err
	}
	return r.offer(wideWrites)
}

// inTurn runs steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// steady is a step that measures the fleet as it is, and what each host writes to its disk.
func (r *rig) steady(phase string) func() error { return r.steadyFor(phase, r.duration) }

func (r *rig) steadyFor(phase string, d time.Duration) func() error {
	return func() error {
		before := r.caps.written()
		err := r.hold(phase, d)
		if written := r.caps.written() - before; phase != "" && written > 0 {
			r.note(phase+"_disk_mib_s", written/(1<<20)/d.Seconds()/float64(len(r.cluster.Hosts())))
		}
		return err
	}
}

// rollout is the main job: rest on v1, forward, and back.
func rollout(r *rig) error {
	return inTurn(
		r.upWide, r.steady("rest"),
		func() error { return r.drive("forward", (*fleet.Client).Forward) },
		func() error { return r.drive("back", (*fleet.Client).Back) },
	)
}

// drive runs a rollout. A host counts as worked on from the driver's first word of
// it to the last. The time until all leaderships are back is a phase of its own.
func (r *rig) drive(phase string, run func(*fleet.Client, context.Context, fleet.Rollout) error) error {
	var working []afloat.HostID
	follow := func(e fleet.Event) {
		at := slices.Index(working, e.Host)
		switch {
		case e.Phase == fleet.PhaseRestarting:
			r.countElections()
		case e.Phase == fleet.PhaseDone && at >= 0:
			working = slices.Delete(working, at, at+1)
			r.enter(phase, working...)
		case e.Phase != fleet.PhaseDone && e.Host != 0 && at < 0:
			working = append(working, e.Host)
			r.enter(phase, working...)
		}
	}
	if err := r.timed(phase, func() error { return run(r.cluster.Fleet(), r.ctx, fleet.Rollout{OnEvent: follow}) }); err != nil {
		return err
	}
	r.enter("settle")
	defer r.enter("")
	return r.awaitLeadersHome()
}

// mirror measures the week's steady states, all on v2: each backend alone, and with the other as its mirror.
func mirror(r *rig) error {
	migrate := func(to string) func() error {
		return func() error {
			err := r.each(func(id afloat.HostID) error { return r.cluster.Fleet().Migrate(r.ctx, id, to, "", nil) })
			return errors.Join(err, r.awaitLeadersHome())
		}
	}
	dropMirrors := func() error {
		if err := r.each(func(id afloat.HostID) error { return r.cluster.Fleet().DropMirror(r.ctx, id) }); err != nil {
			return err
		}
		return r.await("the mirrors are deleted", func(s fleet.Status) bool {
			return !slices.ContainsFunc(s.Hosts, func(h fleet.HostStatus) bool { return h.Storage.Stage != afloat.StorageIdle })
		})
	}
	// The mirror is verified every 20 s, and a phase should see that.
	mirrored := func(phase string) func() error { return r.steadyFor(phase, max(r.duration, 21*time.Second)) }
	return inTurn(
		func() error { return r.up(wide, r.wideMB/4) }, r.restartOnNew,
		func() error { return r.offer(wideWrites) }, r.steady("flat"),
		migrate("pebble"), mirrored("pebble+flat"),
		migrate("flat"), mirrored("flat+pebble"),
		migrate("pebble"), dropMirrors, r.steady("pebble"),
	)
}

// restartOnNew takes every host to v2, and leaves it on the flat backend.
func (r *rig) restartOnNew() error {
	if err := r.cluster.Fleet().Forward(r.ctx, fleet.Rollout{To: fleet.Goal{Release: "v2", Backend: "flat"}}); err != nil {
		return err
	}
	return r.awaitLeadersHome()
}
