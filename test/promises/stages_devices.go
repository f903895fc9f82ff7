package main

// In these stages a device fails a sync, or flips a bit while its host is down.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// flip flips one bit of a file.
func flip(name string, at int) {
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	must(err)
	b := make([]byte, 1)
	_, err = f.ReadAt(b, int64(at))
	must(err)
	b[0] ^= 1
	_, err = f.WriteAt(b, int64(at))
	must(errors.Join(err, f.Sync(), f.Close()))
}

// flipInLog flips one bit of a key in a backend's log, and reports whether it found the key.
func flipInLog(h *host, backend, key string) bool {
	name, at := findInLog(h, backend, key)
	if name != "" {
		flip(name, at+len(key)/2)
	}
	return name != ""
}

// findInLog returns the newest file of a backend's log that has a text, or nothing.
func findInLog(h *host, backend, key string) (file string, at int) {
	for _, pattern := range []string{"/*.log", "/*/*.log"} {
		names, _ := filepath.Glob(h.store() + "/" + backend + "-*" + pattern)
		for _, name := range slices.Backward(names) {
			data, err := os.ReadFile(name)
			if at := bytes.Index(data, []byte(key)); err == nil && at >= 0 {
				return name, at
			}
		}
	}
	return "", 0
}

// stop shuts a host down gracefully.
func (r *run) stop(h *host) {
	syscall.Kill(r.processes(h)[0], syscall.SIGTERM)
	for deadline := now() + healLimit; len(r.processes(h)) > 0 && now() < deadline; {
		sleep(0.05)
	}
	r.kill(h)
}

// rotWhileDown flips one bit in STORE or in the newest log of a host that is down, on flat and on Pebble. The host must
// come back without any command. The last bit is in a write whose quorum needed this host, so the host must not vote as
// if it had never had that write.
func rotWhileDown(r *run) {
	r.found(shape{groups: 2, start: "v1"})
	l := r.ordinaryLoad(2)
	hosts := shuffled(r, r.hosts...)
	for i, backend := range []string{"flat", "pebble"} {
		h := hosts[i]
		h.mayDie = true
		prepare := func() {
			if backend == "pebble" {
				r.insist(pRunAgain, "rollout forward --hosts %d", h.id)
			}
		}
		comesBack := func(where string) {
			r.count("bit turned while down")
			back := r.becomes(returnLimit, r.healthy)
			r.note("on %s, with a bit turned in %s, the host came back: %v", backend, where, back)
			if r.expect(pDamage, back, "on %s, host %d did not come back after one bit had turned in %s", backend, h.id, where); !back {
				r.kill(h)
				r.wipeDisk(h)
				r.start(h)
			}
			r.heal()
		}
		lastKey := func() string { return l.newClient(l.groups[0], h, false, "").readLast().Object }

		prepare()
		r.mark(fmt.Sprint("STORE rots on host ", h), pOneElection, pDamage)
		up := r.stopped(pick(r, true, false), h)
		info, err := os.Stat(h.store() + "/STORE")
		must(err)
		flip(h.store()+"/STORE", r.random.IntN(int(info.Size())))
		up(h)
		comesBack("STORE")

		prepare()
		r.mark(fmt.Sprint("the log of host ", h, " rots after a clean stop"), pOneElection, pDamage)
		sleep(1)
		key := lastKey()
		r.stop(h)
		if !flipInLog(h, backend, key) {
			r.note("after a clean stop, no log of %s has the last key", backend)
		}
		r.start(h)
		comesBack("the log, after a clean stop")

		prepare()
		reboot := pick(r, true, false)
		r.split("rot", h, reboot, func(h *host) {
			if !flipInLog(h, backend, lastKey()) {
				r.doubt("the log of host %d lacks the last key", h.id)
			}
		}, pDamage)
		r.drop()
		comesBack(fmt.Sprint("the log, with reboot ", reboot))
	}
}

// failedSync has a device refuse all writes for a moment, on each backend, while every write needs its host.
// The host must stop. It is then started on what the page cache has, and a blackout shows what the device has.
func failedSync(r *run) {
	r.found(shape{groups: 2, start: "v2-flat"})
	l := r.ordinaryLoad(2)
	for _, backend := range shuffled(r, "flat", "pebble", "bolt") {
		hosts := shuffled(r, r.hosts...)
		h := hosts[0]
		h.mayDie = true
		if r.status().of(h).Storage.Authority != backend {
			r.insist(pRunAgain, "storage migrate --host %d --to %s --yes", h.id, backend)
		}
		r.mark(fmt.Sprintf("hosts %v cut off", hosts[1:3]), pTwoSilent, pFailedSync)
		r.cutOff(hosts[1:3]...)
		sleep(2.5)

		r.mark(fmt.Sprintf("a sync fails on host %v, on %s", h, backend), 0, pFailedSync)
		r.count("failed sync")
		pid := r.process(h)
		shell("chattr +i %s/device", h.disk.cache())
		failing := interval{From: now()}
		sleep(1.5)
		failing.To = now()
		shell("chattr -i %s/device", h.disk.cache())
		stopped := r.becomes(returnLimit, func(fleetStatus) bool { return !slices.Contains(r.processes(h), pid) })
		r.expect(pFailedSync, stopped, "on %s, host %d ran on after its device had failed", backend, h.id)
		r.note("on %s, the host served again before a reboot: %v", backend, l.resumesWithin(5*electionTimeout, func() {}))
		r.judges = append(r.judges, func(history []*attempt) {
			counts, _ := outcomes(history, failing, func(a *attempt) bool { return a.Op != opGet && !a.Replay && a.Return < failing.To })
			r.expect(pFailedSync, counts["done"] == 0, "on %s, writes were acknowledged that no majority could have synced: %s", backend, show(counts))
		})

		// The host then meets the two that lack its writes.
		r.powerOff(r.hosts...)
		r.cutOff(hosts[3:]...)
		each(r.hosts, r.boot)
		sleep(3)
		r.drop()
		r.heal(pFailedSync)
	}
}

// oldAlone has the old program roll hosts back after a power loss, without --allow-stale: first one host whose vote
// could lose writes, and then all.
func oldAlone(r *run) {
	r.found(shape{groups: 8, start: "v2"})
	r.ordinaryLoad(12)
	dualWriting := func() {
		r.insist(pRunAgain, "rollout forward")
		r.await("dual-writing on every host", func(s fleetStatus) bool {
			return r.healthy(s) && s.all(r.hosts, func(h hostStatus) bool { return h.Storage.Attached })
		}, pReversible)
	}
	takeBack := func(h *host) {
		err := r.onStore(oldProgram, h, "rollback")
		if r.expect(pOldAfterPowerLoss, err == nil, "after a power loss, the old program did not take host %d back: %v", h.id, err); err == nil {
			h.release = "v1"
		}
	}
	dualWriting()
	r.splitAndHeal("the old program alone", pick(r, r.hosts...), true, takeBack, pOldAfterPowerLoss)

	for i := 0; i < 3 && r.Broken == nil; i++ {
		dualWriting()
		r.mark("a blackout, and the old program takes all back", 0, pSynced, pOldAfterPowerLoss)
		r.count(blackout.name)
		sleep(r.between(0.5, 2).Seconds())
		r.powerOff(r.hosts...)
		each(r.hosts, takeBack)
		each(r.hosts, r.boot)
		r.heal(pOldAfterPowerLoss) // if any group had three stale replicas, it would stay down
	}
}

// garble flips a bit in each of 32 bytes wherever Pebble's own files have a text, and returns the number of those
// files.
func garble(h *host, text string) (files int) {
	must(filepath.WalkDir(h.store(), func(name string, entry fs.DirEntry, err error) error {
		var s syscall.Stat_t
		if err != nil || entry.IsDir() || !strings.Contains(name, "/pebble-") || syscall.Stat(name, &s) != nil || s.Nlink > 1 {
			return err // a snapshot with two names is the mirror's too
		}
		data, err := os.ReadFile(name)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			files++
			for i := range 32 {
				flip(name, at+i)
			}
		}
		return err
	}))
	return files
}

// damagedWayBack garbles one entry in Pebble on every host, so that only the flat files have it. If enough is written
// after the entry (laterMiB), it has moved from Pebble's log to a table, and the hosts stop gracefully and reboot. The
// new release is started on the damaged stores, and the fleet must still roll back with every write.
func damagedWayBack(laterMiB int) func(*run) {
	return func(r *run) {
		r.found(shape{groups: 2, start: "v2", flags: []string{"--keep-log", "256MiB"}})
		l := r.connect()
		l.groups = l.groups[:1] // so that the entry is the last of the other group, which a start compares
		l.startClients()
		l.groups = l.groups[:2]
		c := l.newClient(l.groups[1], r.hosts[0], true, streamBallast)
		defer c.close()
		w := c.soleWrite(8 << 10)
		value := w.args[2]
		c.deliver(c.identify(w))
		r.churn(laterMiB)
		sleep(2)
		r.await("dual-writing on every host", func(s fleetStatus) bool {
			return r.healthy(s) && s.all(r.hosts, func(h hostStatus) bool { return h.Storage.Attached })
		}, pReversible)

		r.mark("an entry is garbled on every host", 0, pDamagedWayBack, pDamage)
		if laterMiB > 0 {
			each(r.hosts, r.stop)
		}
		up := r.stopped(laterMiB > 0, r.hosts...)
		for _, h := range r.hosts {
			h.mayDie = true
			if r.count("garbled authority"); garble(h, value[4000:4032]) == 0 && garble(h, value[5000:5032]) == 0 { // the first may span two blocks
				r.doubt("no file of Pebble on host %d has the value", h.id)
			}
		}
		each(r.hosts, up)
		sleep(4)
		r.kill(r.hosts...)
		for i, h := range shuffled(r, r.hosts...) {
			program := []string{oldProgram, newProgram}[i%2]
			err := r.onStore(program, h, "rollback")
			if r.expect(pDamagedWayBack, err == nil, "%s did not take host %d back: %v", program, h.id, err); err == nil {
				h.release = "v1"
			}
		}
		each(r.hosts, r.start)
		if r.Broken == nil {
			r.heal(pDamagedWayBack)
			for _, h := range r.hosts { // the garbled files are the mirror now
				r.insist(pMirrorFails, "storage drop --yes --host %d", h.id)
			}
		}
	}
}
