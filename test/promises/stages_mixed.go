package main

// These stages combine what the other stages test separately.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// recoveryInRollout loses three of five hosts in the middle of a rollout. The groups are recovered and the three are
// added again. The rollout must then go both ways, and be committed. The replicas that the three have quarantined must
// survive all that.
func recoveryInRollout(r *run) {
	r.found(shape{groups: 2, start: "v1", diskMiB: 1024})
	r.ordinaryLoad(8)
	r.mark("forward", pOneElection, pMixedServes)
	order := shuffled(r, r.hosts...)
	r.insist(pRunAgain, "rollout forward --hosts %s", ids(order[:2]))
	driver := r.begin("rollout forward --hosts %s", ids(order[2:]))
	driver.reach(pick(r, "catching-up", "copying"))
	time.Sleep(r.between(0, 0.1))

	// The rollout's controller keeps running. One survivor misses the last writes, and so does one of the lost hosts,
	// so the other survivor has them all.
	hosts := shuffled(r, r.hosts...)
	lost, behind, best := hosts[:3], hosts[3], hosts[4]
	r.mark(fmt.Sprintf("hosts %v and %v cut off", lost[0], behind), 0, pRecovery)
	r.cutOff(lost[0], behind)
	sleep(2)
	r.expect(pHeals, r.load.resumes(func() {}), "three hosts of five did not serve")
	r.mark(fmt.Sprintf("hosts %v are lost", lost), 0, pRecovery, pCarefulRecovery)
	up := r.stopped(pick(r, true, false), lost...)
	r.drop()
	sleep(3)
	s := r.status()
	r.note("host %v is on %s and %s, and host %v, which is behind, on %s and %s", best, s.of(best).Release, s.of(best).Storage.Authority, behind, s.of(behind).Release, s.of(behind).Storage.Authority)

	// The operator cannot reach the better survivor, and takes it for dead. But it answers its peer.
	mend := blind("ip daddr " + addresses(without(hosts, behind)) + " tcp dport 7201")
	err := r.afloat("group recover --yes --group 1 --dead %s,%v", ids(lost), best)
	mend()
	if err != nil && !strings.Contains(err.Error(), "newer log") {
		r.doubt("the recovery from the older log failed for another reason: %v", err)
	}
	var its groupView
	behind.get("groups/1", &its) // without an answer it has no members
	r.expect(pCarefulRecovery, err != nil && len(its.Members) == founders, "group 1 was recovered from host %v, though host %v answered with a newer log", behind, best)

	driver.interrupt() // as docs/operating/rollout.md asks
	needy := r.groupIDs()
	// That command begins with the directory, and rightly goes ahead there if the two survivors have the same log of it.
	if behind.get(fmt.Sprint("groups/", directoryGroup), &its) == nil && len(its.Members) == 1 {
		r.note("the refused command had recovered the directory")
		r.insist(pRecovery, "group add-replica --group %d --host %d", directoryGroup, best.id)
		needy = needy[1:]
	}
	for _, id := range needy {
		r.insist(pRecovery, "group recover --yes --group %d --dead %s", id, ids(lost))
		r.count("needed recovery")
	}
	r.mark("the lost hosts are added again", 0, pGivenUp)
	driver.resume()
	sleep(1)
	driver.interrupt()
	r.readmit(pRecovery, lost, up, r.groupIDs()...)
	aside := map[*host][]string{}
	for _, h := range lost {
		aside[h] = setAside(h)
		r.expect(pKept, len(aside[h]) > r.groups, "host %v has set aside only %v", h, aside[h])
	}

	r.mark("the rollout goes on", pOneElection, pMixedServes)
	if pick(r, true, false) {
		r.insist(pRunAgain, "rollout forward")
	}
	r.insist(pReversible, "rollout back")
	r.awaitAllOn("v1", "flat", pReversible)
	r.insist(pRunAgain, "rollout forward")
	r.awaitAllOn("v2", "pebble", pRunAgain)
	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
	release := r.fill(lost[0])
	sleep(3)
	release()
	free(lost[0])
	r.heal()
	r.inject("committed", blackout, best)
	for _, h := range lost {
		r.expect(pKept, len(without(aside[h], setAside(h)...)) == 0, "host %v had set aside %v, and now has %v", h, aside[h], setAside(h))
	}
}

// earlierBuild has hosts that were built from the commit that run.sh names, beside those of today.
// Its old release goes to today's new one and back. Then its new release is replaced by today's, put back, and replaced again.
func earlierBuild(r *run) {
	r.found(shape{groups: 8, start: "v1", lacksDoors: true, programs: []string{r.install("v1", earlier+oldProgram, ""), r.install("v2", newProgram, "")}})
	r.ordinaryLoad(16)
	roll := func(line, program string, faults ...fault) {
		phase := line + " to " + program
		r.mark(phase, pOneElection, pMixedServes)
		// Half of the fleet goes first, so that the faults meet both builds.
		r.insist(pRunAgain, "rollout %s --hosts %s", line, ids(shuffled(r, r.hosts...)[:2]))
		for i, f := range shuffled(r, faults...) {
			r.logf("the hosts run %v", r.builds())
			r.inject(phase, f, pick(r, r.hosts...), pMixedServes)
			if i == 0 && line != "restart" {
				victim := pick(r, r.hosts...)
				r.copyDisk(victim)
				r.splitAndHeal(phase, victim, pick(r, true, false), r.restoreDisk, pMixedServes)
			}
		}
		op := r.begin("rollout %s", line)
		op.reach("restarting")
		r.inject(phase, pick(r, killed, paused, unpowered), pick(r, r.hosts...), pMixedServes)
		op.finish(pRunAgain)
		r.insist(pRunAgain, "rollout %s", line) // for a host that has slipped
		r.heal()
		if running := r.builds(); !slices.Equal(slices.Compact(slices.Clone(running)), []string{program}) {
			r.broke([]promise{pRunAgain}, "after `rollout %s` the hosts run %v, and not %s", line, running, program)
		}
	}
	roll("forward", newProgram, blackout, wiped, cut)
	roll("back", earlier+oldProgram, allKilled, unpowered, deaf)
	r.awaitAllOn("v1", "flat", pReversible)

	r.install("v2", earlier+newProgram, "")
	r.mark("forward within the earlier build", pOneElection)
	r.insist(pRunAgain, "rollout forward")
	for _, program := range []string{newProgram, earlier + newProgram} {
		r.install("v2", program, "")
		roll("restart", program, paused, wiped)
	}
	r.insist(pRunAgain, "rollout forward") // for a host that was wiped

	r.install("v2", newProgram, "")
	r.mark("a commit with both builds", pOneElection)
	r.insist(pRunAgain, "rollout restart --hosts %s", ids(shuffled(r, r.hosts...)[:2]))
	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
	r.inject("committed", wiped, pick(r, r.hosts...), pMixedServes)
	r.inject("committed", blackout, r.hosts[0], pMixedServes)
}

// builds returns the file that each host runs.
func (r *run) builds() (list []string) {
	for _, h := range r.hosts {
		program, _ := os.Readlink(fmt.Sprint("/proc/", r.process(h), "/exe")) // it is healthy, so it runs
		list = append(list, strings.TrimPrefix(program, r.bin+"/"))
	}
	return list
}

// earlierFleet has a fleet that the earlier build has bootstrapped, on one of its releases. The fleet rolls to today's
// build of that same release, which the supervisors list as v3, then back, then forward again, and commits. Faults
// strike while both builds are running.
func earlierFleet(program string) func(*run) {
	return func(r *run) {
		name, start := "v1", "v1"
		if program == newProgram {
			name, start = "v2", pick(r, "v2", "committed")
		}
		r.found(shape{groups: 4, start: start, lacksDoors: true, founder: earlier + newProgram, programs: []string{
			r.install("v1", earlier+oldProgram, ""), r.install("v2", earlier+newProgram, ""), r.install("v3", program, ""), r.install("v4", newProgram, "")}})
		r.ordinaryLoad(8)
		allRun := func(program string) bool { return slices.Equal(slices.Compact(r.builds()), []string{program}) }
		roll := func(line, to string) {
			phase := line + " to " + to
			r.mark(phase, pOneElection, pEarlierFleet, pMixedServes)
			r.insist(pEarlierFleet, "rollout %s --hosts %s", line, ids(shuffled(r, r.hosts...)[:2]))
			r.inject(phase, pick(r, blackout, allKilled, cut, paused), pick(r, r.hosts...), pEarlierFleet)
			op := r.begin("rollout %s", line)
			op.reach("restarting")
			r.inject(phase, pick(r, killed, paused, unpowered), pick(r, r.hosts...), pEarlierFleet)
			op.finish(pEarlierFleet)
			r.insist(pEarlierFleet, "rollout %s", line) // for a host that has slipped
			r.heal()
			r.expect(pNamedBuilds, allRun(to), "after `rollout %s` the hosts run %v, and not %s", line, r.builds(), to)
		}
		roll("forward --to-release v3", program)

		r.mark("back, after the old file has been replaced", pOneElection, pNamedBuilds)
		r.install(name, program, "")
		err := r.afloat("rollout back")
		r.heal()
		r.expect(pNamedBuilds, err != nil || allRun(earlier+program), "`rollout back` succeeded, and the hosts run %v", r.builds())
		r.install(name, earlier+program, "")

		roll("back", earlier+program)
		roll("forward --to-release v3", program)
		r.allInFormat(1)
		r.mark("commit", pOneElection, pEarlierFleet)
		if program == oldProgram {
			r.insist(pEarlierFleet, "rollout commit --yes")
			r.insist(pEarlierFleet, "rollout forward --to-release v4 --to-backend pebble")
		}
		r.featuresFrom = min(r.featuresFrom, now())
		r.insist(pEarlierFleet, "rollout commit --yes")
		r.await("at level 2", func(s fleetStatus) bool { return s.Groups.MinLevel >= 2 }, pFeaturesWork)
		r.allInFormat(2)
		r.inject("committed", blackout, r.hosts[0], pEarlierFleet, pCopiedBatch)
	}
}

// earlierAlone has the earlier build's old program roll hosts back after power losses: at the instant of a switch, on
// one host whose vote matters, and on all hosts.
func earlierAlone(r *run) {
	r.found(shape{groups: 8, start: "v1", lacksDoors: true, founder: earlier + newProgram, programs: []string{r.bin + "/" + earlier + oldProgram, r.bin + "/" + newProgram}})
	r.ordinaryLoad(8)
	takeBack := func(h *host) {
		err := r.onStore(earlier+oldProgram, h, "rollback")
		if r.expect(pEarlierAlone, err == nil, "in %q, the earlier build did not take host %d back: %v", r.spanAt(now()).Text, h.id, err); err == nil {
			h.release = "v1"
		}
	}
	for _, h := range shuffled(r, r.hosts...)[:3] {
		r.mark(fmt.Sprint("host ", h, " loses power as it has switched"), pOneElection, pEarlierAlone)
		sprung := r.ambush(h, "STORE", "pebble")
		op := r.begin("rollout forward --hosts %d", h.id)
		if !<-sprung {
			r.doubt("host %d was not caught in its switch", h.id)
		}
		r.signal(syscall.SIGCONT, h)
		time.Sleep(r.between(0.005, 0.05))
		r.signal(syscall.SIGSTOP, h)
		op.interrupt()
		r.powerOff(h)
		takeBack(h)
		r.boot(h)
		r.heal(pEarlierAlone)
	}
	forward := func() {
		r.mark("forward", pOneElection, pMixedServes)
		r.insist(pRunAgain, "rollout forward")
		r.awaitDualWriting("pebble")
	}
	forward()
	r.splitAndHeal("the earlier build alone", pick(r, r.hosts...), true, takeBack, pEarlierAlone)
	for range 3 {
		forward()
		time.Sleep(r.between(0, 2))
		r.mark("a blackout, and the earlier build takes all back", 0, pSynced, pEarlierAlone)
		r.count(blackout.name)
		r.powerOff(r.hosts...)
		each(r.hosts, takeBack)
		each(r.hosts, r.boot)
		r.heal(pEarlierAlone) // If any group had three stale replicas, it would stay down.
	}
}

// ledgerFull fills one of the ledger's disks, which its books share with the store, and then three. Hosts restart and lose power meanwhile.
func ledgerFull(r *run) {
	l := r.foundLedger(1024)
	// The books are given long ids to keep, so that they need new blocks all the time.
	for _, g := range slices.Repeat(l.groups, 6) {
		l.spawn(l.newClient(g, r.leader(g.id), true, streamBallast), func(c *client) {
			for c.rest(think) {
				w := c.identify(c.request(opCredit, fmt.Sprint(keyMark, "ballast", c.name, "-", c.seq/200), "1"))
				w.ID += strings.Repeat("x", 170)
				c.deliver(w)
			}
		})
	}
	r.insist(pEmbedded, "rollout forward --hosts %s", ids(shuffled(r, r.hosts...)[:2]))
	first := r.leader(1)
	more := shuffled(r, without(r.hosts, first)...)[:2]
	r.mark(fmt.Sprint("the disk of host ", first, " is full"), pFullDisk, pFullDisk, pEmbedded)
	release := r.fill(first)
	sleep(6)
	release()
	r.powerOff(first)
	releases := []func(){r.fill(first)}
	r.boot(first)
	r.await("the host on a full disk up again", func(s fleetStatus) bool { return s.of(first).Up }, pFullDisk)
	sleep(2)

	r.mark("three disks are full", 0, pFullDisk, pEmbedded)
	for _, h := range more {
		releases = append(releases, r.fill(h))
	}
	sleep(4)
	r.kill(more[0])
	r.start(more[0])
	r.await("the host on a full disk up again", func(s fleetStatus) bool { return s.of(more[0]).Up }, pFullDisk)
	sleep(3)
	during := interval{From: now()}
	each(l.groups, func(g *group) {
		each(r.hosts, func(h *host) {
			c := l.newClient(g, h, false, streamReader)
			c.send(c.request(opGet, keyMark+"nothing", ""), h)
		})
	})
	during.To = now()
	failures := 0
	for _, h := range r.hosts {
		log, _ := os.ReadFile(r.logFile(h))
		failures += strings.Count(string(log), "no space left")
	}
	r.note("the hosts logged %d writes that found no space", failures)
	for i, h := range append([]*host{first}, more...) {
		releases[i]()
		free(h)
	}
	r.heal(pFullDisk)
	r.mark("there is room again", pFullDisk)
	sleep(2.5)
	r.inject("there is room again", blackout, first, pEmbedded)
	r.judges = append(r.judges, func(history []*attempt) {
		for _, g := range l.groups {
			counts, _ := outcomes(history, during, func(a *attempt) bool { return a.Group == g.id && a.Stream == streamReader })
			r.expectInTime(pFullDisk, during, counts["done"] > 0, "with three full disks, no host read book %d: %s", g.id, show(counts))
		}
	})
}
