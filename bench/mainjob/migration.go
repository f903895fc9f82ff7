package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// agedValueBytes is what an aged host holds, in 33 replicas that take 1,250 appends a second.
	agedValueBytes = 2.4e9
	agedAppends    = 1250
	// On a roomy volume a host never has to save space. A tight one has the size of a small production volume.
	roomyVolumeBytes, tightVolumeBytes = 32 << 30, 8 << 30
	// tightMemoryBytes is what a machine of 4 GiB has left beside its kernel. baseMemoryBytes of that do not scale with
	// the data.
	tightMemoryBytes, baseMemoryBytes = 3750 << 20, 500 << 20
)

// upAged starts a few hosts, each loaded like a host in rig.wide. The subject is on a capped volume, and its peers keep
// the same groups in memory. So only the subject's disk affects latency.
func (r *rig) upAged(volumeBytes float64) error {
	return r.up(shape{
		hosts: r.agedHosts, groups: 33, valueBytes: r.scale * agedValueBytes, aged: r.aged, volumeBytes: r.scale * volumeBytes,
	})
}

// migrate moves an aged host to Pebble on the same volume, dual-writes, and goes back.
func migrate(r *rig) error {
	return inTurn(func() error { return r.upAged(roomyVolumeBytes) }, func() error { return r.thereAndBack("") })
}

// copyAcross is migrate with Pebble on a second volume, so that the backends can share no file.
func copyAcross(r *rig) error {
	second := filepath.Join(r.folder, "second")
	return inTurn(
		func() error { return r.upAged(roomyVolumeBytes) },
		func() error { return r.addVolume(second) }, r.capDisks,
		func() error { return r.thereAndBack(second) },
	)
}

func (r *rig) thereAndBack(into string) error {
	restart := r.uncapped(func() error { return r.startSubject(newRelease) })
	toPebble := r.uncapped(r.command("storage", "migrate", "--host", subject, "--to", "pebble", "--into", into))
	forward := func() error {
		if r.backOnly {
			return inTurn(restart, toPebble)
		}
		return inTurn(r.offer(agedAppends), r.steady("rest"), restart, func() error { return r.switchCold("forward", "pebble", into) })
	}
	return inTurn(
		forward,
		r.dualWrite, r.steady("dual"),
		func() error { return r.switchCold("back", "flat", "") },
		r.migrateUnmeasured, r.steadyFor("", r.duration/4),
		r.cutPower,
		func() error { return r.switchTo("power_back", "flat", "") },
		r.uncapped(func() error { return r.startSubject(oldRelease) }),
	)
}

// switches times each way in which an aged host changes its backend: from a long log, back, back after a restart or a power loss,
// and with its snapshots taken ahead by a rollout. Between them it rests on flat, on both backends, and on Pebble.
func switches(r *rig) error {
	cold := func(phase, to string) func() error { return func() error { return r.switchCold(phase, to, "") } }
	restartOn := func(release string) func() error { return func() error { return r.startSubject(release) } }
	return inTurn(
		func() error { return r.upAged(roomyVolumeBytes) }, r.offer(agedAppends),
		r.uncapped(restartOn(newRelease)), r.steady("flat"),
		cold("forward", "pebble"), r.steady("dual"), r.noteDetaches, cold("back", "flat"),
		r.migrateUnmeasured, r.steadyFor("", r.duration/4),
		func() error { return r.stop(subject) },
		func() error { return r.timed("restart", restartOn(newRelease), subject) }, cold("restarted_back", "flat"),
		r.migrateUnmeasured, r.steadyFor("", r.duration/4),
		r.cutPower, func() error { return r.switchTo("power_back", "flat", "") },
		r.dropMirror, r.uncapped(restartOn(oldRelease)),
		func() error { return r.drive("ahead", "rollout", "forward", "--hosts", subject) },
		r.dropMirror, r.steady("pebble"),
	)
}

// bytesWritten ages a host on flat, then on both backends, and then on Pebble alone.
func bytesWritten(r *rig) error {
	return inTurn(
		func() error { return r.upAged(roomyVolumeBytes) },
		r.uncapped(func() error { return r.startSubject(newRelease) }), r.migrateUnmeasured,
		func() error { return r.age("dual") }, r.noteDetaches,
		r.dropMirror, func() error { return r.age("pebble") },
	)
}

func (r *rig) migrateUnmeasured() error {
	return r.uncapped(r.command("storage", "migrate", "--host", subject, "--to", "pebble"))()
}

func (r *rig) dropMirror() error {
	return inTurn(r.command("storage", "drop", "--host", subject, "--yes"), func() error {
		return r.await("the mirror is deleted", func(s status) bool { return s.host(subject).Storage.Stage == "idle" })
	})
}

// noteDetaches notes how often the subject's mirror has been detached since the host started.
func (r *rig) noteDetaches() error {
	s, err := r.cluster.status(r.ctx)
	r.note("detaches", s.host(subject).Storage.MirrorDetaches)
	return err
}

// uncapped returns a step that runs without the caps on the disks. It is for steps that are not measured.
func (r *rig) uncapped(step func() error) func() error {
	return func() error {
		return inTurn(func() error { return r.caps.LimitDisks(0, 0) }, step, r.capDisks)
	}
}

// startSubject starts the subject on a release, and returns once it has caught up and leads its groups again.
func (r *rig) startSubject(release string) error {
	r.countElections()
	return inTurn(func() error { return r.start(subject, release) }, r.awaitLeadersHome)
}

// switchCold is switchTo with nothing of the store in the page cache.
func (r *rig) switchCold(phase, to, into string) error {
	evict(r.cluster.data(subject))
	for _, v := range r.volumes {
		evict(v.dir)
	}
	return r.switchTo(phase, to, into)
}

// switchTo makes a backend the subject's authority, and notes what that costs. The bytes include the load's.
func (r *rig) switchTo(phase, to, into string) error {
	readBefore, writtenBefore := r.traffic()
	growth := r.watchMemory(subject)
	err := r.timed(phase, r.command("storage", "migrate", "--host", subject, "--to", to, "--into", into), subject)
	r.note(phase+"_mib", growth())
	if read, written := r.traffic(); written > 0 {
		r.note(phase+"_read_gb", (read-readBefore)/1e9)
		r.note(phase+"_written_gb", (written-writtenBefore)/1e9)
	}
	if err != nil {
		return err
	}
	s, err := r.cluster.status(r.ctx)
	r.note(phase+"_hold_ms", s.host(subject).Storage.SwitchHoldNS/1e6)
	return errors.Join(err, r.awaitLeadersHome())
}

// dualWrite ages the subject again, now with both backends. The payments pause meanwhile,
// so that all that is written is for the values. A host that gives up its mirror has failed.
func (r *rig) dualWrite() error {
	steps := []func() error{r.withdraw, r.offer(agedAppends)}
	if r.aged {
		steps = slices.Insert(steps, 1, func() error { return r.age("dual") })
	}
	if err := inTurn(steps...); err != nil {
		return err
	}
	if bytes.Contains(r.cluster.log(subject), []byte("the mirror is deleted")) { // it may have been made again since
		return fmt.Errorf("host %d gave up its mirror for want of room", subject)
	}
	s, err := r.cluster.status(r.ctx)
	if h := s.host(subject); err == nil && (h.Authority != "pebble" || h.Mirror != "flat" || h.Storage.Stage == "failed") {
		return fmt.Errorf("after dual-writing, host %d should serve from pebble with a flat mirror, but is %+v", subject, h)
	}
	return err
}

// cutPower ends the subject as a power loss does: it loses what it had not synced, its
// page cache and its runtime folder. It returns as soon as the subject answers an operator.
func (r *rig) cutPower() error {
	r.countElections()
	errs := []error{r.cluster.kill(r.ctx, subject), os.RemoveAll(r.runtimeDir(subject)), os.Mkdir(r.runtimeDir(subject), 0o700)}
	for _, v := range r.volumes {
		errs = append(errs, v.losePower())
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	// `afloat local start` also waits for the host to catch up, and we must not.
	started := make(chan error, 1)
	ctx := r.ctx
	r.background.Go(func() { started <- r.cluster.local(ctx, "start", "--host", subject) })
	return r.timed("power_start", func() error {
		var refusal error
		err := r.await("the host answers", func(s status) bool {
			select {
			case refusal = <-started:
				return true
			default:
				return s.host(subject).Up
			}
		})
		return errors.Join(err, refusal)
	}, subject)
}

// tight takes a host with a small volume and little memory through the whole cycle, with the operator's own commands.
func tight(r *rig) error { return r.wholeCycle(0) }

// crowded is tight on a volume that is 70% full when the rollout begins.
func crowded(r *rig) error { return r.wholeCycle(0.7) }

func (r *rig) wholeCycle(fullAtStart float64) error {
	r.figures[r.name+".completed"] = 0
	roll := func(phase, verb string) func() error {
		return func() error {
			evict(r.cluster.data(subject))
			return r.drive(phase, "rollout", verb, "--yes")
		}
	}
	crowd := func() error {
		err := r.volumes[0].fillTo(fullAtStart)
		used, free := r.volumes[0].space()
		r.note("full_percent", 100*used/(used+free))
		return err
	}
	var peak atomic.Int64
	squeeze := func() error {
		ctx := r.ctx
		r.background.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				resident, _ := r.caps.Memory(subject)
				peak.Store(max(peak.Load(), int64(resident)))
			}
		})
		return r.caps.LimitMemory(subject, baseMemoryBytes+int64(r.scale*(tightMemoryBytes-baseMemoryBytes)))
	}
	err := inTurn(
		func() error { return r.upAged(tightVolumeBytes) }, crowd, squeeze, r.offer(agedAppends),
		roll("forward", "forward"), r.dualWrite, r.noteDetaches, roll("back", "back"), roll("again", "forward"), roll("commit", "commit"),
	)
	if _, kills := r.caps.Memory(subject); kills > 0 {
		err = errors.Join(err, fmt.Errorf("host %d ran out of memory", subject))
	}
	if peak.Load() > 0 {
		r.note("memory_mib", float64(peak.Load()>>20))
	}
	if errors.Is(err, errSkipped) {
		delete(r.figures, r.name+".completed")
	} else if err == nil {
		r.note("completed", 1)
	}
	return err
}
