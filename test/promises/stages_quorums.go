package main

// In these stages a group could reach a majority only by counting a disk that must not count.

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// staysDown waits for long enough for an election, and demands that nothing which was sent meanwhile is answered.
func (r *run) staysDown(p promise, why string) {
	during := interval{From: now()}
	sleep(6)
	during.To = now()
	r.judges = append(r.judges, func(history []*attempt) {
		counts, total := outcomes(history, during, func(a *attempt) bool { return a.Return < during.To && !a.Replay })
		if total == 0 {
			r.doubt("nothing was asked while %s", why)
		}
		r.expect(p, counts["done"] == 0, "%d commands were answered while %s", counts["done"], why)
	})
}

// hiddenOldDisk reboots one of three hosts that run on an old disk. The other two are no majority of five until a fourth is back.
func hiddenOldDisk(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "v2", "committed")})
	l := r.ordinaryLoad(1)
	for _, spoilt := range []bool{true, false} {
		hosts := shuffled(r, r.hosts...)
		victim, away := hosts[0], hosts[1:3]
		r.copyDisk(victim)
		r.mark(fmt.Sprintf("hosts %v are down", away), pTwoSilent, pHiddenOldDisk)
		r.kill(away...)
		sleep(2)
		r.mark(fmt.Sprintf("host %v reboots, on an old disk: %v", victim, spoilt), 0, pHiddenOldDisk)
		r.powerOff(victim)
		if spoilt { // it cannot tell, so it must be treated alike
			r.restoreDisk(victim)
		}
		r.boot(victim)
		r.staysDown(pHiddenOldDisk, "a rebooted host was the third of five")
		r.start(away[0])
		from := now()
		served := l.resumesWithin(returnLimit, func() {})
		r.expectInTime(pHiddenOldDisk, interval{from, now()}, served, "three hosts that had not rebooted did not serve in %v", returnLimit)
		r.start(away[1])
		r.heal(pHealsItself)
	}
}

// replacedStore gives a host a new store. Later the former store returns with its watermark, and joins two voters that
// know of the new store, but lack writes.
func replacedStore(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "v2", "committed")})
	r.ordinaryLoad(1)
	for _, victim := range shuffled(r, r.hosts...)[:2] {
		r.mark(fmt.Sprint("host ", victim, " gets a new store"), pOneElection, pReplacedStore)
		r.count("replaced store")
		r.kill(victim)
		shell("cd %s; mv store former", victim.disk.dir())
		r.start(victim)
		r.heal(pHealsItself)
		sleep(1)
		r.split("the former store returns", victim, false, func(h *host) { shell("cd %s; mv store latter; mv former store", h.disk.dir()) }, pReplacedStore)
		r.drop()
		r.heal(pHealsItself)
	}
}

func (r *run) awaitDualWriting(authority string) {
	r.await("dual-writing on every host", func(s fleetStatus) bool {
		return r.healthy(s) && s.all(r.hosts, func(h hostStatus) bool { return h.Storage.Authority == authority && h.Storage.Attached })
	}, pReversible)
}

// mirrorAlone stalls the disk of a host's authority, while its mirror works and two other hosts are down.
func mirrorAlone(r *run) {
	r.found(shape{groups: 4, start: "v2-flat"})
	l := r.ordinaryLoad(1)
	for _, victim := range []*host{r.leader(1), pick(r, without(r.hosts, r.leader(1))...)} {
		r.mark(fmt.Sprint("the authority of host ", victim, " moves to a second disk"), pOneElection)
		second := disk{victim.disk.root + "/second"}
		second.create(1024)
		r.insist(pRunAgain, "storage migrate --host %d --to pebble --into %s/pebble", victim.id, second.dir())
		r.await("dual-writing", func(s fleetStatus) bool { return r.healthy(s) && s.of(victim).Storage.Attached }, pReversible)
		r.settle()
		away := shuffled(r, without(r.hosts, victim, r.leader(1))...)[:2]
		r.mark(fmt.Sprintf("hosts %v are down", away), pTwoSilent)
		r.kill(away...)
		sleep(2)
		r.mark(fmt.Sprint("the authority of host ", victim, " stalls"), 0, pMirrorAlone)
		r.count("stalled authority")
		shell("fsfreeze -f %s", second.cache())
		during := interval{From: now()}
		sleep(5)
		during.To = now()
		shell("fsfreeze -u %s", second.cache())
		r.judges = append(r.judges, func(history []*attempt) {
			counts, _ := outcomes(history, during, func(a *attempt) bool { return a.Return < during.To && a.Op != opGet && !a.Replay })
			r.expect(pMirrorAlone, counts["done"] == 0, "%d writes were acknowledged that only the mirror of the third host can have had", counts["done"])
		})
		r.expect(pHeals, l.resumes(func() {}), "writes did not resume with the disk")
		each(away, r.start)
		r.heal()
	}
}

// staleMirrors rolls stores back to mirrors that lack writes. Only the fact that those replicas become stale keeps the
// writes from being lost. The former authorities must be kept.
func staleMirrors(r *run) {
	r.found(shape{groups: 4, start: "v2", diskMiB: 1024})
	r.ordinaryLoad(2)
	r.awaitDualWriting("pebble")
	takeUp := func(h *host) {
		r.count("stale take-up")
		before := contents(h)
		err := r.onStore(oldProgram, h, "rollback")
		r.expect(pMirrorAlone, err != nil && before == contents(h), "with a paused mirror, the old program without --allow-stale said %v", err)
		err = r.onStore(oldProgram, h, "rollback --allow-stale")
		r.expect(pStaleTakeUp, err == nil, "the old program did not take host %d back: %v", h.id, err)
		h.release = "v1"
	}

	// After a blackout a quorum needs every voter, and all are here, so only their being stale keeps the mirrors from
	// serving.
	r.mark("every mirror is paused, and is taken up after a blackout", 0, pStaleTakeUp, pUndoTakeUp)
	each(r.hosts, func(h *host) { r.insist(pRunAgain, "storage pause --host %d", h.id) })
	sleep(1.5)
	r.count(blackout.name)
	r.powerOff(r.hosts...)
	each(r.hosts, takeUp)
	kept := func(h *host) string {
		lines := slices.DeleteFunc(strings.Split(contents(h), "\n"), func(line string) bool { return !strings.Contains(line, "/pebble-") || strings.HasSuffix(line, "LOCK") })
		return strings.Join(lines, "\n")
	}
	before := map[*host]string{}
	for _, h := range r.hosts {
		before[h] = kept(h)
	}
	each(r.hosts, r.boot)
	r.staysDown(pStaleTakeUp, "every host ran on a mirror that lacks writes")

	// The kept backends have the only copies of those writes. The new release could read them, and runs short of room.
	r.mark("the kept backends meet a full disk, a drop and a migration", 0, pKept, pUndoTakeUp)
	r.kill(r.hosts...)
	each(r.hosts, func(h *host) { h.release = "v2"; r.start(h) })
	r.await("up", func(s fleetStatus) bool { return s.all(r.hosts, func(hostStatus) bool { return true }) }, pHeals)
	hosts := shuffled(r, r.hosts...)
	release := r.fill(hosts[0])
	each([]string{"drop --yes --host " + hosts[1].String(), "abort --host " + hosts[2].String(), "migrate --to bolt --host " + hosts[3].String(), "migrate --to pebble --host " + hosts[4].String()},
		func(line string) { r.logf("%s: %v", line, r.afloat("storage %s --timeout 10s", line)) })
	sleep(22) // a mirror is given up after 20 s
	release()
	free(hosts[0])
	r.powerOff(r.hosts...)
	for _, h := range r.hosts {
		after := kept(h)
		gone := slices.DeleteFunc(strings.Split(before[h], "\n"), func(line string) bool { return strings.Contains(after, line) })
		r.expect(pKept, before[h] != "" && len(gone) == 0, "on host %d, these files of the kept backend are changed or gone: %v", h.id, gone)
	}
	each(r.hosts, func(h *host) {
		must(os.MkdirAll(h.runtime(), 0o700))
		err := r.onStore(newProgram, h, "rollback --to pebble")
		r.expect(pUndoTakeUp, err == nil, "the take-up of host %d was not undone: %v", h.id, err)
	})
	each(r.hosts, r.boot)
	r.heal(pUndoTakeUp)

	// A host that was only killed has its watermark, and would count at once.
	victim := hosts[0]
	r.mark("one mirror is paused", pOneElection)
	r.afloat("storage resume --host %d", victim.id) // it may no longer be paused
	r.await("dual-writing", func(s fleetStatus) bool { return s.of(victim).Storage.Attached }, pReversible)
	r.insist(pRunAgain, "storage pause --host %d", victim.id)
	r.splitAndHeal("stale take-up", victim, false, takeUp, pStaleTakeUp, pMirrorAlone)
}
