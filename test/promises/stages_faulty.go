package main

// In these stages the new release has a fault, which testdata/planted.go plants.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	plantedProgram = "afloat-planted"
	patience       = "--patience 8s" // after which the driver gives up on a host or a group
)

// foundFaulty bootstraps a fleet on v1, whose release v2 has the fault, and whose v3 does not.
func (r *run) foundFaulty(s shape) {
	s.start, s.programs = "v1", []string{r.install("v1", oldProgram, ""), r.install("v2", plantedProgram, ""), r.install("v3", plantedProgram, "v3")}
	r.found(s)
	r.ordinaryLoad(2)
}

// install writes the script that starts a release. If the planted program is given a name, it has no fault.
func (r *run) install(release, program, mendedName string) string {
	name := r.scratch() + "/" + release
	script := fmt.Sprintf("#!/bin/sh\n[ ! -e %s/slow ] || sleep 2.5\nMENDED_RELEASE=%s exec %s/%s \"$@\"\n", r.scratch(), mendedName, r.bin, program)
	must(os.WriteFile(name, []byte(script), 0o755))
	return name
}

// slowly runs a command while each start of a host takes longer than a pause may, so that any restart which costs a
// group its majority shows as a pause. If the command fails and enough returns false, it is run again, as an operator
// would.
func (r *run) slowly(line string, enough func() bool) (err error) {
	shell("touch %s/slow", r.scratch())
	defer shell("rm %s/slow", r.scratch())
	from := now()
	if err = r.afloat("%s %s", line, patience); err != nil && now()-from < healLimit && (enough == nil || !enough()) {
		r.logf("`%s` is run again: %v", line, err)
		err = r.afloat("%s %s", line, patience)
	}
	r.note("in %q, `%s` took %v: %v", r.spanAt(now()).Text, line, (now() - from).Round(time.Second), err)
	return err
}

// bait sends a group a write that triggers the planted fault on these hosts. effect says whether their state machines
// "stop" or "hang".
func (r *run) bait(effect string, group int, hosts ...*host) {
	c := r.load.newClient(r.load.groups[group-1], r.leader(group), false, streamBallast)
	defer c.close()
	folder := fmt.Sprint(r.scratch(), "/baits/", c.name)
	for _, h := range hosts {
		shell("mkdir -p %[1]s; touch %[1]s/%s-%d", folder, effect, h.id)
	}
	r.count("planted fault")
	w := c.identify(c.request(opSet, fmt.Sprint(c.group.tag, "bait", c.name), "~bait~"+folder))
	for deadline := now() + returnLimit; c.send(w, c.home).refused() && now() < deadline; {
		sleep(0.1)
	}
	if effect == "stop" {
		// With a majority stopped, the others may never learn that the write was committed.
		r.await("stopped by the fault", func(s fleetStatus) bool {
			return len(slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return s.of(h).Replicas.Stopped == 0 })) >= min(len(hosts), r.replicas/2+1)
		}, pStatus)
		sleep(2.5)
		r.expect(pStatus, r.afloat("status --timeout 2s") != nil, "status exited with 0 while replicas of group %d had stopped", group)
	}
}

// disarm makes all baits harmless.
func (r *run) disarm() { shell("rm -rf %s/baits", r.scratch()) }

// startAfresh makes the fleet healthy, whatever the last rollout has achieved, and rolls the given hosts, or all, to
// the faulty release.
func (r *run) startAfresh(hosts ...*host) {
	r.mark("the operator starts afresh", 0)
	r.disarm()
	r.drop()
	s := r.status()
	broken := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return s.of(h).Up && s.of(h).Replicas.Stopped == 0 })
	r.kill(broken...)
	each(broken, r.start)
	r.heal()
	if hosts == nil {
		r.insist(pRunAgain, "rollout forward --to-release v2 --to-backend pebble")
	} else {
		r.insist(pRunAgain, "rollout forward --to-release v2 --to-backend pebble --hosts %s", ids(hosts))
	}
	r.settle()
}

// commitRefuses demands that a commit is refused. It tries the real commit only if the dry run objects, since the stage
// must still be able to roll back.
func (r *run) commitRefuses() {
	where := r.spanAt(now()).Text
	plan, err := r.offline(newProgram, "rollout commit --dry-run %s", patience)
	objects := err != nil || strings.Contains(plan, "blocked")
	if r.expect(pCommitRefuses, objects, "in %q, the dry run of the commit saw no obstacle: %s", where, tail(plan)); !objects {
		return
	}
	if err := r.afloat("rollout commit --yes --timeout 30s %s", patience); err == nil || r.status().WayBack.State == "closed" {
		r.giveUp([]promise{pCommitRefuses}, "the commit has closed the way back, and said: %v", err)
	}
}

// goBack demands that `rollout back` takes these hosts back, and that status did not promise more than it then did.
func (r *run) goBack(hosts ...*host) {
	where, told := r.spanAt(now()).Text, r.status().WayBack.State
	back := func(h hostStatus) bool { return h.Release == "v1" && h.Storage.Authority == "flat" }
	err := r.slowly("rollout back", func() bool { return r.status().all(hosts, back) })
	s := r.status()
	left := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return back(s.of(h)) })
	r.expect(pBackFromFaults, len(left) == 0, "in %q, hosts %v did not go back: %v", where, left, err)
	r.expect(pBackFromFaults, err != nil || s.all(r.hosts, back), "in %q, `rollout back` succeeded, though some host is not back", where)
	r.expect(pWayBackTold, told != "closed" && (told != "open" || s.all(r.hosts, back)), "in %q, status called the way back %s, and then: %v", where, told, err)
	if s.all(r.hosts, back) {
		r.heal(pBackFromFaults) // with the bait still there
	}
}

// faultyRelease has a new release that hangs or stops a group's replicas on some hosts, and on all.
func faultyRelease(r *run) {
	r.foundFaulty(shape{groups: 4})
	hosts, groups := shuffled(r, r.hosts...), shuffled(r, 1, 2, 3, 4)

	r.startAfresh(hosts[:2]...)
	r.mark(fmt.Sprintf("the canaries %v stop in group %d", hosts[:2], groups[0]), pKeepsMajority, pBackFromFaults)
	r.bait("stop", groups[0], hosts[:2]...)
	r.goBack(r.hosts...)

	r.startAfresh()
	for _, h := range []*host{r.leader(groups[0]), pick(r, without(r.hosts, r.leader(groups[1]))...)} {
		r.mark(fmt.Sprintf("the state machine of host %v hangs in group %d", h, groups[0]), pHungMachine, pNoLaggingRead)
		r.bait("hang", groups[0], h)
		sleep(5)
		r.disarm()
		r.settle()
		groups = append(groups[1:], groups[0])
	}

	// A replica whose state machine has failed still votes and acknowledges. So one sound replica can serve, and must not go first.
	four := without(r.hosts, pick(r, r.hosts[:2]...))
	r.mark(fmt.Sprintf("all run the new release, and hosts %v stop in group %d", four, groups[0]), pKeepsMajority).Except = groups[:1]
	r.bait("stop", groups[0], four...)
	if s := r.mark("one sound replica is left", pKeepsMajority, pBackFromFaults); !r.load.resumesWithin(returnLimit, func() {}) {
		r.note("with four replicas stopped, group %d did not serve", groups[0])
		s.Except = groups[:1]
	}
	r.goBack(r.hosts...)

	r.startAfresh()
	r.mark(fmt.Sprintf("hosts %v stop in group %d, and hosts %v in group %d", hosts[:2], groups[0], hosts[2:4], groups[1]), pKeepsMajority, pBackFromFaults)
	r.bait("stop", groups[0], hosts[:2]...)
	r.bait("stop", groups[1], hosts[2:4]...)
	r.goBack(r.hosts...)

	// Now the groups need even the host whose replica has stopped.
	r.startAfresh()
	r.mark(fmt.Sprintf("host %v stops in group %d, and hosts %v are dead", hosts[2], groups[0], hosts[3:]), pKeepsMajority)
	r.bait("stop", groups[0], hosts[2])
	r.kill(hosts[3:]...)
	r.goBack()

	stopAll := func(what string) {
		r.startAfresh()
		groups = append(groups[1:], groups[0])
		r.mark(fmt.Sprintf("group %d stops everywhere, and %s", groups[0], what), pKeepsMajority).Except = groups[:1]
		r.bait("stop", groups[0], r.hosts...)
	}
	stopAll("the fleet goes back")
	r.commitRefuses()
	r.goBack(r.hosts...)

	stopAll("the program is replaced under its name")
	r.install("v2", plantedProgram, "v2")
	err := r.slowly("rollout restart", nil)
	r.expect(pForwardPastFaults, err == nil && r.becomes(returnLimit, r.healthy), "a restart did not mend a group that had stopped: %v", err)
	r.mark("the faulty program is put back", 0)
	r.install("v2", plantedProgram, "")
	r.disarm()
	allKilled.strike(r, nil)

	stopAll("a mended release comes")
	err = r.slowly("rollout forward --to-release v3", nil)
	mended := r.becomes(returnLimit, func(s fleetStatus) bool {
		return r.healthy(s) && s.all(r.hosts, func(h hostStatus) bool { return h.Release == "v3" })
	})
	if r.expect(pForwardPastFaults, err == nil && mended, "the mended release did not reach a group that had stopped: %v", err); !mended {
		r.startAfresh()
	}
	r.mark("the commit", pOneElection)
	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
}

// faultyCells has three copysets of three hosts, with a group each. The first also has the directory, and no fault.
func faultyCells(r *run) {
	r.foundFaulty(shape{groups: 3, size: 9, voters: 3, placement: threeCells})
	first, second, third := r.all[:3], r.all[3:6], r.all[6:]

	r.startAfresh()
	r.mark("the second cell's group stops, and the third cell is dead", pKeepsMajority, pBackFromFaults).Except = []int{2, 3}
	r.count("dead cell")
	r.kill(third...)
	r.bait("stop", 2, second...)
	r.commitRefuses()
	r.goBack(slices.Concat(first, second)...)

	r.startAfresh()
	away := pick(r, second...)
	r.mark(fmt.Sprint("host ", away, " is cut off from its peers"), pKeepsMajority, pBackFromFaults)
	r.count(cut.name)
	r.cutOff(away)
	sleep(3)
	r.commitRefuses()
	r.mark(fmt.Sprint("host ", away, " is cut off, and the third cell's group stops"), pKeepsMajority, pBackFromFaults).Except = []int{3}
	r.bait("stop", 3, third...)
	r.goBack(slices.Concat(first, third)...)

	// No report shows this group's leader, so it looks as if it had stopped. But it serves, and needs its third host.
	r.startAfresh()
	leader := r.leader(2)
	down := pick(r, without(second, leader)...)
	r.mark(fmt.Sprintf("the operator cannot reach host %v, which leads, and host %v is down", leader, down), pKeepsMajority, pBackFromFaults)
	r.count("host out of the operator's reach")
	mend := blind("ip daddr " + leader.ip() + " tcp dport 7201")
	r.kill(down)
	r.goBack(slices.Concat(first, third)...)
	mend()

	r.startAfresh()
	away = pick(r, third...)
	r.mark(fmt.Sprint("a restart, while host ", away, " is cut off"), pOthersFit)
	r.count(cut.name)
	r.cutOff(away)
	sleep(3)
	before := r.status()
	err := r.afloat("rollout forward --to-release v3 %s", patience)
	same := r.status().all(without(third, away), func(h hostStatus) bool { return h.Boot == before.of(r.all[h.ID-1]).Boot })
	r.expect(pOthersFit, same, "with host %d cut off, `rollout forward` restarted another of its cell, and said: %v", away.id, err)
	r.drop()
}
