package main

// These stages have a second copy of a store: on a volume, from a snapshot, in the wrong folder, or on another machine.

import (
	"fmt"
	"os/exec"
	"slices"
	"time"
)

// becomes reports whether status comes to satisfy a condition in time. Unlike await, it demands nothing.
func (r *run) becomes(limit time.Duration, ok func(fleetStatus) bool) bool {
	for deadline := now() + limit; now() < deadline; sleep(0.1) {
		if ok(r.status()) {
			return true
		}
	}
	return false
}

// movedToVolumes copies each store to a volume, and leaves the original beneath the mount. Later the mount is broken, and the
// machines reboot one at a time, each once status is healthy. The fleet may wait for an operator, but must lose nothing.
func movedToVolumes(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "v2", "committed")})
	l := r.ordinaryLoad(2)
	// Renaming the folders stands in for mounting and unmounting the volume.
	show := func(h *host, shown, hidden string) {
		shell("cd %s; mv store %s; mv %s store; sync -f .", h.disk.dir(), hidden, shown)
	}
	for _, h := range shuffled(r, r.hosts...) {
		r.mark(fmt.Sprint("the store of host ", h, " is moved to a volume"), pOneElection, pCopies)
		r.count("store moved to a volume")
		r.kill(h)
		shell("cd %s; cp -a store volume", h.disk.dir())
		show(h, "volume", "beneath")
		r.start(h)
		r.heal(pCopies)
	}
	sleep(1)

	var beneath, counted []*host
	for _, h := range shuffled(r, r.hosts...) {
		r.mark(fmt.Sprint("host ", h, " reboots on the original beneath its volume"), pOneElection, pCopies, pOldDisk)
		r.count("original beneath a volume")
		h.mayDie = true // it may stop once it has learnt what it is
		r.powerOff(h)
		show(h, "beneath", "volume")
		r.boot(h)
		beneath = append(beneath, h)
		if !r.becomes(returnLimit, func(s fleetStatus) bool { return s.Healthy && s.of(h).Up }) {
			break
		}
		counted = append(counted, h)
	}
	r.note("status was healthy with %d hosts beneath their volumes", len(counted))
	r.expect(pWaitsForOperator, len(counted) <= len(r.hosts)/2, "status was healthy with %d of %d hosts on originals that nobody had accepted since the move", len(counted), len(r.hosts))
	sleep(2)

	r.mark("the mount is mended, and all reboot", 0, pCopies, pOldDisk)
	r.powerOff(r.hosts...)
	each(beneath, func(h *host) { show(h, "volume", "beneath") })
	each(r.hosts, r.boot)
	// The volume of a host that served without it is old, so the operator vouches only for the others.
	patience, vouched := now()+10*electionTimeout, false
	served := l.resumes(func() {
		if now() > patience {
			vouched = true
			r.vouch(without(r.hosts, counted...))
		}
	})
	r.note("back on their volumes, the hosts served: %v; they needed a vouching: %v", served, vouched)
	r.expect(pWaitsForOperator, served, "back on their volumes, the hosts did not serve in %v, even when vouched for", healLimit)
	// Every host is on its real volume now, so the operator may accept what status asks for.
	r.await("healthy", func(s fleetStatus) bool {
		for _, h := range r.hosts {
			if its := s.of(h); its.Up && !its.Accepted {
				r.afloat("host accept --yes --timeout 5s --host %d", h.id)
			}
		}
		return r.healthy(s)
	}, pHeals)
}

// holds reports whether any file on a host's disk has this text.
func holds(h *host, text string) bool {
	return exec.Command("grep", "-rqaF", "-e", text, h.disk.dir()).Run() == nil
}

// restoredAuthority has Pebble on a second volume, which comes back from a snapshot while the flat mirror has every write.
// First that happens to one host, whose vote would lose writes, and then to all. Those may refuse to serve, but must keep the mirrors.
func restoredAuthority(r *run) {
	r.found(shape{groups: 4, start: "v2-flat"})
	l := r.ordinaryLoad(2)
	dualWriting := func() {
		r.heal(pSeenOld)
		for _, h := range r.hosts {
			h.mayDie = true
			if r.status().of(h).Storage.Authority != "pebble" {
				r.insist(pRunAgain, "storage migrate --host %d --to pebble --into %s/second", h.id, h.disk.dir())
			}
		}
	}
	snapshot := func(hosts ...*host) {
		r.mark(fmt.Sprintf("the second volumes of hosts %v are copied", hosts), 0)
		r.standStill(hosts, func(h *host) { shell("cd %s; rm -rf snapshot; cp -a disk/second snapshot", h.disk.root) })
		r.heal()
	}
	restore := func(h *host) {
		shell("cd %s; rm -rf disk/second; cp -a snapshot disk/second; sync -f disk", h.disk.root)
		r.count("restored authority")
	}

	for _, reboot := range []bool{false, true} {
		dualWriting()
		r.await("dual-writing on every host", func(s fleetStatus) bool {
			return s.all(r.hosts, func(h hostStatus) bool { return h.Storage.Attached })
		}, pReversible)
		snapshot(r.hosts...)
		sleep(2)
		c := l.newClient(l.groups[0], r.hosts[0], true, "")
		w := c.soleWrite(40)
		last := w.args[2]
		c.deliver(c.identify(w))
		c.close()
		sleep(1)

		r.mark(fmt.Sprint("every authority is restored, reboot ", reboot), 0, pSeenOld, pOldDisk)
		r.kill(r.hosts...)
		each(r.hosts, func(h *host) { shell("cd %s; sync -f disk; cp -a disk copy", h.disk.root) })
		up := r.stopped(reboot, r.hosts...)
		each(r.hosts, restore)
		lacking := func() []*host {
			return slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return holds(h, last) })
		}
		if hosts := lacking(); len(hosts) > 0 {
			r.doubt("the mirrors of hosts %v lack the last write", hosts)
		}
		from := now()
		each(r.hosts, up)
		sleep(8)
		served := slices.ContainsFunc(l.groups, func(g *group) bool { return l.servedSince(g, from) })
		mended := served && r.becomes(returnLimit, r.healthy)
		r.kill(r.hosts...)
		r.note("with every authority restored, and reboot %v, the fleet served: %v", reboot, served)
		r.expect(pSeenOld, len(lacking()) == 0, "with reboot %v, hosts %v destroyed the mirrors, which had the only copies of saved writes", reboot, lacking())
		if mended {
			each(r.hosts, func(h *host) { shell("rm -rf %s/copy", h.disk.root) })
			each(r.hosts, r.start)
			continue
		}
		// A fleet that waits has acknowledged nothing meanwhile, so the disks as they were at the stop have every write.
		r.mark("the true disks are put back", 0, pSeenOld)
		r.powerOff(r.hosts...)
		each(r.hosts, r.restoreDevice)
		each(r.hosts, r.boot)
	}

	dualWriting()
	victim := pick(r, r.hosts...)
	snapshot(victim)
	r.splitAndHeal("one authority is restored", victim, pick(r, true, false), restore, pSeenOld)
}

// wrongFolder has groups of three with one host down. For two seconds a second process with another store runs under
// the id of one of the other two hosts. Neither of those two has lost anything, so writes must go on without any
// command.
func wrongFolder(r *run) {
	r.found(shape{groups: 4, size: 3, voters: 3, spares: 1, start: pick(r, "v1", "v2", "committed")})
	l := r.ordinaryLoad(2)
	elsewhere := r.all[3]
	const empty, old, imported, stray = "an empty folder", "an old copy", "an imported backup", "a copy on another machine"
	for _, what := range shuffled(r, empty, old, imported, stray) {
		hosts := shuffled(r, r.hosts...)
		dead, victim := hosts[0], hosts[1]
		r.mark("prepare "+what, 0)
		shell("rm -rf %s/wrong", victim.disk.dir())
		switch what {
		case old, stray:
			r.standStill([]*host{victim}, func(h *host) { shell("cd %s; cp -a store wrong", h.disk.dir()) })
		case imported:
			r.backUp(victim)
			victim.folder = "wrong"
			r.importBackup(victim)
			victim.folder = ""
		}
		r.settle()
		r.mark(fmt.Sprint("host ", dead, " is down"), pOneElection)
		r.kill(dead)
		sleep(2.5)

		r.mark(fmt.Sprintf("host %d runs on %s", victim.id, what), 0, pStray)
		r.count("wrong store")
		victim.mayDie, victim.folder = true, "wrong"
		if what == stray {
			r.startStray(victim, elsewhere)
			sleep(2)
			r.kill(elsewhere)
			victim.folder = ""
		} else {
			r.kill(victim)
			r.start(victim)
			sleep(2)
			r.kill(victim)
			victim.folder = ""
			r.start(victim)
		}
		from := now()
		served := l.resumesWithin(returnLimit, func() {})
		r.note("after %s, every group served: %v, in %v", what, served, round(now()-from))
		r.expectInTime(pStray, interval{from, now()}, served, "with host %d down, and %v after host %d had run on %s, some group still took no write", dead.id, returnLimit, victim.id, what)
		r.start(dead)
		r.heal(pStray)
	}
}

// startStray runs a second process under a host's id on another machine, which has no watermark of that host.
func (r *run) startStray(h, machine *host) {
	program := map[string]string{"v1": oldProgram, "v2": newProgram}[r.status().of(h).Release]
	shell("rm -rf %[1]s; mkdir -m 700 %[1]s", machine.runtime())
	args := slices.Concat([]string{"--net=" + r.netns(machine.ns()), r.bin + "/" + program}, r.hostArgs(h), []string{"--runtime-dir", machine.runtime(),
		"--listen-raft", machine.ip() + ":7101", "--listen-client", "127.0.0.1:7001", "--listen-admin", "127.0.0.1:7201"})
	r.launch(machine, args)
}
