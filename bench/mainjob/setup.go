package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/bench/caps"
	"github.com/afloat-raft/afloat/internal/cli/load"
)

// subject is the host that is worked on, or measured, in the scenarios that have only one such host.
const subject afloat.HostID = 1

// shape describes a scenario's cluster.
type shape struct {
	hosts, groups int
	// release is the one to start on. The default is the old one.
	release string
	// valueBytes is the size of the values that each host holds. aged says to overwrite them until the disk use has
	// levelled off.
	valueBytes float64
	aged       bool
	// volumeBytes, if set, gives the subject a volume of its own, and keeps every other store in memory.
	volumeBytes float64
	basePort    int
	// prelude is shell commands for every host, and flags are for single hosts.
	prelude string
	flags   map[afloat.HostID]string
}

// keys returns how many values the fleet needs for each host to hold some bytes of them.
func (s shape) keys(bytesPerHost float64) int {
	const replicas = 5
	return int(bytesPerHost/storedValueBytes) * max(s.hosts, replicas) / replicas
}

// wide returns the standard shape, with 33 replicas on each of ten hosts.
func (r *rig) wide() shape {
	return shape{hosts: 10, groups: 66, valueBytes: r.scale * 1e6 * float64(r.wideMB), aged: r.aged}
}

// up starts a cluster, stores its values, ages it, and then caps the disks.
func (r *rig) up(s shape) error {
	if r.threads > 0 {
		s.prelude = fmt.Sprintf("export GOMAXPROCS=%d; %s", r.threads, cmp.Or(s.prelude, ":"))
	}
	r.shape = s
	if err := inTurn(r.checkRoom, r.prepareHosts, r.mountStores); err != nil {
		return err
	}
	args := []any{"--hosts", s.hosts, "--groups", s.groups, "--base-port", s.basePort, "--release", cmp.Or(s.release, oldRelease)}
	for release := range programs {
		script, err := r.cluster.wrap(release)
		if err != nil {
			return err
		}
		args = append(args, "--program", release+"="+script)
	}
	if err := r.cluster.local(r.ctx, "up", args...); err != nil {
		return err
	}
	if s.valueBytes > 0 {
		r.note("values_gb", s.valueBytes/1e9)
		tags := make([]string, 4)
		if s.aged {
			tags = unevenTags
		}
		if err := inTurn(func() error { return r.fill(tags, s.keys(s.valueBytes), storedValueBytes, 4) }, r.awaitQuiet); err != nil {
			return err
		}
	}
	if s.aged {
		if err := r.age("stored"); err != nil {
			return err
		}
	}
	return inTurn(r.capDisks, r.awaitLeadersHome)
}

func (r *rig) capDisks() error { return r.caps.LimitDisks(r.diskMiB, r.diskOperations) }

// checkRoom checks roughly that the disk has room for the scenario. A host holds a snapshot and up to as much log, and
// some hosts get a mirror.
func (r *rig) checkRoom() error {
	each := 2 * r.shape.valueBytes
	if r.shape.aged {
		each += 2 * r.scale * leastRoundBytes
	}
	need := float64(r.shape.hosts+1)*each + 2e9
	var space unix.Statfs_t
	if r.shape.volumeBytes == 0 && unix.Statfs(r.dir, &space) == nil && float64(space.Bavail)*float64(space.Bsize) < need {
		return fmt.Errorf("this needs %.0f GB free in %s; choose another -dir, or a smaller -scale", need/1e9, r.dir)
	}
	return nil
}

// prepareHosts makes each host's cgroups and runtime folder, and those of one more that may join.
func (r *rig) prepareHosts() (err error) {
	if err := os.MkdirAll(r.cluster.dir, 0o755); err != nil {
		return err
	}
	hosts := r.shape.hosts + 1
	if r.disks != "none" {
		if r.caps, err = caps.New(r.folder, hosts, r.disks == "shared"); err != nil {
			fmt.Fprintln(os.Stderr, "mainjob: the disks cannot be capped:", err)
		}
	}
	if !r.caps.Active() {
		r.line, r.figures["uncapped"] = append(r.line, "uncapped"), 1
	}
	for id := afloat.HostID(1); int(id) <= hosts; id++ {
		flags := fmt.Sprintf("--runtime-dir '%s' %s %s", r.runtimeDir(id), r.hostArgs, r.shape.flags[id])
		if err := errors.Join(os.MkdirAll(r.runtimeDir(id), 0o700), r.cluster.setPrelude(id, r.caps.Join(id)+r.shape.prelude, flags)); err != nil {
			return err
		}
	}
	return nil
}

// runtimeDir holds what a host loses when its machine reboots.
func (r *rig) runtimeDir(id afloat.HostID) string {
	return filepath.Join("/dev/shm", filepath.Base(r.folder), fmt.Sprint(id))
}

// mountStores gives the subject its volume, and each other host a file system in memory.
func (r *rig) mountStores() error {
	if r.shape.volumeBytes == 0 {
		return nil
	}
	if os.Geteuid() != 0 {
		return fmt.Errorf("%w: it mounts file systems, which needs root", errSkipped)
	}
	for id := subject + 1; int(id) <= r.shape.hosts; id++ {
		if err := r.mountMemory(r.cluster.data(id)); err != nil {
			return err
		}
	}
	if r.volumesInMemory {
		if err := r.mountMemory(r.images()); err != nil {
			return err
		}
	}
	return r.addVolume(r.cluster.data(subject))
}

func (r *rig) images() string { return filepath.Join(r.folder, "images") }

func (r *rig) mountMemory(dir string) error {
	if err := errors.Join(os.MkdirAll(dir, 0o755), unix.Mount("tmpfs", dir, "tmpfs", 0, "")); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", dir, err)
	}
	r.inMemory = append(r.inMemory, dir)
	return nil
}

// addVolume gives the subject a volume, with a cap of its own.
func (r *rig) addVolume(dir string) error {
	if err := os.MkdirAll(r.images(), 0o755); err != nil {
		return err
	}
	v, err := newVolume(dir, filepath.Join(r.images(), fmt.Sprint(len(r.volumes))), r.shape.volumeBytes)
	if err != nil {
		return err
	}
	r.volumes = append(r.volumes, v)
	return r.caps.AddDevice(dir)
}

// close checks every answer, records the figures, and removes the cluster. It has its own timeout, so that a scenario
// that ran out of time still gives its figures.
func (r *rig) close() error {
	const patience = 2 * time.Minute
	r.end()
	r.ctx, r.end = context.WithTimeout(context.WithoutCancel(r.ctx), patience)
	defer r.end()
	errs := []error{r.caps.LimitDisks(0, 0), r.caps.LimitCPU(0), r.withdraw()}
	if len(r.reports) > 0 {
		report := load.Merge(r.reports...)
		r.book(report)
		errs = append(errs, report.Err())
	}
	if len(r.fillers) > 0 {
		errs = append(errs, load.Merge(sideBySide(r.ctx, r.fillers, (*load.Filler).Check)...).Err())
	}
	for _, client := range r.clients {
		errs = append(errs, client.Close())
	}
	if len(r.cluster.hosts()) > 0 {
		errs = append(errs, r.cluster.local(context.WithoutCancel(r.ctx), "down"))
	}
	r.stopProxies()
	r.background.Wait()
	errs = append(errs, r.caps.Remove(), os.RemoveAll(filepath.Dir(r.runtimeDir(subject))))
	for _, v := range r.volumes {
		errs = append(errs, v.remove())
	}
	for _, dir := range slices.Backward(r.inMemory) {
		errs = append(errs, unmount(dir))
	}
	if !r.keepFolders {
		errs = append(errs, os.RemoveAll(r.folder))
	}
	return errors.Join(errs...)
}
