package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/bench/caps"
)

// upLarge starts a few hosts on the real disk, fills them, and migrates the subject. Each host has the load of a host
// in rig.wide: 33 replicas and 1,250 appends a second.
func (r *rig) upLarge(storedMB int, subjectFlags string) error {
	s := shape{
		hosts: r.largeHosts, groups: 33, valueBytes: r.scale * 1e6 * float64(storedMB),
		flags: map[afloat.HostID]string{subject: subjectFlags},
	}
	return inTurn(
		func() error { return r.up(s) }, r.offer(agedAppends), r.steady("rest"),
		func() error { return r.timed("restart", func() error { return r.startSubject(newRelease) }, subject) },
		func() error { return r.switchCold("migrate", "pebble", "") },
	)
}

// large migrates a full host and rolls it back. Then it is away for a while, and at last it loses its disk.
func large(r *rig) error {
	absence := func(phase string, meanwhile func() error) func() error {
		return func() error {
			r.countElections()
			if err := inTurn(func() error { return r.stop(subject) }, meanwhile); err != nil {
				return err
			}
			for _, h := range r.cluster.hosts() {
				evict(r.cluster.data(h.ID))
			}
			return r.timed(phase, func() error { return r.startSubject(newRelease) }, subject)
		}
	}
	return inTurn(
		func() error { return r.upLarge(r.largeMB, "") }, r.steady(""),
		func() error { return r.switchCold("rollback", "flat", "") },
		absence("return", r.steady("")),
		absence("refill", func() error { return os.RemoveAll(r.cluster.data(subject)) }),
	)
}

// unpaced shows the harm that pacing prevents. A tenth of the data is enough for that.
func unpaced(r *rig) error { return r.upLarge(r.largeMB/10, "--pacing=false") }

// watchMemory follows a host's resident memory. The function that it returns ends that, and gives the largest rise in
// MiB.
func (r *rig) watchMemory(id afloat.HostID) (growth func() float64) {
	pid, _ := r.cluster.pid(id)
	residentKiB := func() float64 { return caps.NumberAfter(fmt.Sprintf("/proc/%d/status", pid), "VmRSS:") }
	ctx, stop := context.WithCancel(r.ctx)
	before, peak := residentKiB(), make(chan float64)
	go func() {
		highest := before
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			highest = max(highest, residentKiB())
		}
		peak <- highest
	}()
	return func() float64 {
		stop()
		return (<-peak - before) / 1024
	}
}
