package main

import (
	"errors"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/load"
	"github.com/afloat-raft/afloat/internal/local"
)

// victims lead some groups each, as every host does.
var victims = []afloat.HostID{1, 4, 7}

// afflict takes each victim down, and brings it back.
func (r *rig) afflict(downFor time.Duration, down, back func(afloat.HostID) error) error {
	for _, id := range victims {
		r.countElections()
		r.enter("down", id)
		if err := errors.Join(down(id), r.sleep(downFor)); err != nil {
			return err
		}
		r.enter("return", id)
		if err := back(id); err != nil {
			return err
		}
		if err := errors.Join(r.cluster.AwaitCaughtUp(r.ctx, id), r.awaitLeadersHome()); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) start(id afloat.HostID) error { return r.cluster.Start(r.ctx, id, "") }

// restart stops hosts in the planned way, and starts them on the new release.
func restart(r *rig) error {
	return inTurn(r.upWide, r.steady("rest"), func() error {
		return r.afflict(time.Second,
			func(id afloat.HostID) error { return r.cluster.Stop(r.ctx, id) },
			func(id afloat.HostID) error { return r.cluster.Start(r.ctx, id, local.New) })
	})
}

// freeze is a silent failure: the host's connections stay open.
func freeze(r *rig) error {
	signal := func(s syscall.Signal) func(afloat.HostID) error {
		return func(id afloat.HostID) error { return r.cluster.Signal(id, s) }
	}
	return inTurn(r.upWide, func() error { return r.afflict(3*time.Second, signal(syscall.SIGSTOP), signal(syscall.SIGCONT)) })
}

// kill finds the fleet's peak through its clients, in a closed loop, and then kills hosts at 70% of that.
func kill(r *rig) error {
	const clients, probeWrites = 8, 2_000_000
	if err := r.up(wide, 0); err != nil {
		return err
	}
	start := time.Now()
	if err := r.fill(clients, probeWrites, 256); err != nil {
		return err
	}
	peak := probeWrites / time.Since(start).Seconds()
	r.note("peak", peak)
	return inTurn(
		r.awaitQuiet,
		func() error {
			return r.offerFrom(clients, load.Options{Rate: 0.7 * peak / clients, Mix: load.Mix{Set: 1}})
		},
		func() error { return r.hold("rest", r.duration) },
		func() error {
			return r.afflict(2*time.Second, func(id afloat.HostID) error { return r.cluster.Kill(r.ctx, id) }, r.start)
		},
	)
}
