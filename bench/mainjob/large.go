package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/local"
)

// subject is the host that is worked on. It holds every group.
const subject afloat.HostID = 1

// upLarge starts a slice of the wide shape, in which each host has its 33 replicas and 1,250 appends a second.
func (r *rig) upLarge(storedMB int, subjectArgs ...string) error {
	o := local.Options{Hosts: r.largeHosts, Groups: 33, ArgsByHost: map[afloat.HostID][]string{subject: subjectArgs}}
	return inTurn(
		func() error { return r.up(o, storedMB) },
		func() error { return r.offer(1250) }, r.steady("rest"),
		func() error { return r.timed("restart", r.startSubject, subject) },
		func() error { return r.migrateSubject("migrate", "pebble") },
	)
}

// large migrates a full host and rolls it back. Then it is away for a while, and at last it loses its disk.
func large(r *rig) error {
	r.note("stored_gb", float64(r.largeMB)/1000)
	absence := func(phase string, meanwhile func() error) func() error {
		return func() error {
			r.countElections()
			if err := inTurn(func() error { return r.cluster.Stop(r.ctx, subject) }, meanwhile); err != nil {
				return err
			}
			for _, h := range r.cluster.Hosts() {
				evict(h.Data)
			}
			return r.timed(phase, r.startSubject, subject)
		}
	}
	return inTurn(
		func() error { return r.upLarge(r.largeMB) }, r.steady(""),
		func() error { return r.migrateSubject("rollback", "flat") },
		absence("return", r.steady("")),
		absence("refill", func() error { return os.RemoveAll(r.cluster.Hosts()[0].Data) }),
	)
}

// unpaced shows the harm that pacing prevents. A tenth of the data is enough for that.
func unpaced(r *rig) error { return r.upLarge(r.largeMB/10, "--pacing=false") }

func (r *rig) startSubject() error {
	r.countElections()
	return inTurn(
		func() error { return r.cluster.Start(r.ctx, subject, local.New) },
		func() error { return r.cluster.AwaitCaughtUp(r.ctx, subject) }, r.awaitLeadersHome)
}

func (r *rig) migrateSubject(phase, to string) error {
	evict(r.cluster.Hosts()[0].Data)
	growth := r.watchMemory(subject)
	err := r.timed(phase, func() error { return r.cluster.Fleet().Migrate(r.ctx, subject, to, "", nil) }, subject)
	r.note(phase+"_mib", growth())
	if err != nil {
		return err
	}
	report, err := r.cluster.Fleet().Report(r.ctx, subject)
	r.note(phase+"_hold_ms", milliseconds(report.Storage.SwitchHold))
	r.note(phase+"_gb", float64(report.Storage.DiskBytes)/1e9)
	return errors.Join(err, r.awaitLeadersHome())
}

// watchMemory follows a host's resident memory, until it is asked by how many MiB that rose at most.
func (r *rig) watchMemory(id afloat.HostID) (growth func() float64) {
	pid, _ := r.cluster.PID(id)
	resident := func() (kib float64) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, rest, _ := strings.Cut(string(status), "VmRSS:")
		_, _ = fmt.Sscan(rest, &kib)
		return kib
	}
	ctx, stop := context.WithCancel(r.ctx)
	before, peak := resident(), make(chan float64)
	go func() {
		highest := before
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			highest = max(highest, resident())
		}
		peak <- highest
	}()
	return func() float64 {
		stop()
		return (<-peak - before) / 1024
	}
}
