package main

import (
	"errors"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/load"
)

// victims are the hosts that faults strike. Each leads some groups, as every host of rig.wide does.
var victims = []afloat.HostID{1, 4, 7}

// afflict takes each victim down in turn for downFor, and brings it back. It measures that as the named phase.
func (r *rig) afflict(phase string, victims []afloat.HostID, downFor time.Duration, down, back func(afloat.HostID) error) error {
	defer r.enter("")
	for _, id := range victims {
		r.countElections()
		r.enter(phase, id)
		if err := errors.Join(down(id), r.sleep(downFor)); err != nil {
			return err
		}
		r.enter(phase+"_return", id)
		if err := inTurn(func() error { return back(id) }, r.awaitLeadersHome); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) killEach(victims ...afloat.HostID) error {
	return r.afflict("kill", victims, 2*time.Second,
		func(id afloat.HostID) error { return r.cluster.kill(r.ctx, id) },
		func(id afloat.HostID) error { return r.start(id, "") })
}

// restart stops hosts in the planned way, and starts them on the new release.
func restart(r *rig) error {
	return inTurn(r.upWide, r.letLinksGoIdle, r.steady("rest"), func() error {
		return r.afflict("stop", victims, time.Second, r.stop, func(id afloat.HostID) error { return r.start(id, newRelease) })
	})
}

// freeze is a silent failure, like a loss of power: the host's connections stay open.
func freeze(r *rig) error {
	signal := func(s syscall.Signal) func(afloat.HostID) error {
		return func(id afloat.HostID) error { return r.cluster.signal(id, s) }
	}
	return inTurn(r.upWide, r.letLinksGoIdle, r.steady("rest"), func() error {
		return r.afflict("freeze", victims, 3*time.Second, signal(syscall.SIGSTOP), signal(syscall.SIGCONT))
	})
}

// crash kills hosts with a large state. The kernel closes a process's sockets only after it has freed its memory.
func crash(r *rig) error {
	s := shape{hosts: r.agedHosts, groups: 33, valueBytes: r.scale * agedValueBytes}
	return inTurn(
		func() error { return r.up(s) }, r.offer(agedAppends), r.steady("rest"),
		r.uncapped(func() error { return r.killEach(1, 2, 3) }),
	)
}

// kill kills hosts at 70% of the peak.
func kill(r *rig) error {
	return r.nearPeak(oldRelease, func() error { return r.killEach(victims...) })
}

// power has hosts on Pebble fall silent at 70% of the peak, as in a loss of power, and starts them again after three seconds.
// Its first second is the phase "lost", and the next two are "without".
func power(r *rig) error {
	down := func(id afloat.HostID) error {
		return inTurn(
			func() error { return r.cluster.signal(id, syscall.SIGSTOP) },
			func() error { return r.hold("lost", time.Second, id) },
			func() error { return r.hold("without", 2*time.Second, id) },
		)
	}
	back := func(id afloat.HostID) error { return errors.Join(r.cluster.kill(r.ctx, id), r.start(id, "")) }
	return r.nearPeak(newRelease, func() error { return r.afflict("lost", victims[:min(r.rounds, len(victims))], 0, down, back) })
}

// nearPeak finds the fleet's peak through its clients, in a closed loop, and then runs a step at 70% of that.
// The probe stops at the first write that fails, so no peak hides a failure.
func (r *rig) nearPeak(release string, step func() error) error {
	const clients = 8
	probeWrites := int(r.scale * 2e6)
	s := r.wide()
	s.valueBytes, s.aged, s.release = 0, false, release
	if err := r.up(s); err != nil {
		return err
	}
	start := time.Now()
	if err := r.fill(make([]string, clients), probeWrites, 256, 1); err != nil {
		return err
	}
	peak := float64(probeWrites) / time.Since(start).Seconds()
	r.note("peak", peak)
	return inTurn(
		r.awaitQuiet,
		func() error {
			return r.offerFrom(clients, load.Options{Rate: 0.7 * peak / clients, Mix: load.Mix{Set: 1}})
		},
		func() error { return r.hold("rest", min(r.duration, 5*time.Second)) },
		step,
	)
}
