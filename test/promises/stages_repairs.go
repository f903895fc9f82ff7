package main

// In these stages a repair cannot succeed at first.

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// stuckRepair repairs groups of three onto a spare whose Raft port is blocked. The spare then dies, and another takes its place.
func stuckRepair(r *run) {
	r.found(shape{groups: 4, size: 3, voters: 3, spares: 3, start: pick(r, "v1", "v2", "committed")})
	l := r.ordinaryLoad(1)
	l.weighDown(l.groups[0], 16<<20)
	dead, heir := pick(r, r.hosts...), r.all[3]
	release := r.status().of(dead).Release
	r.join(heir, dead.zone, release)
	r.mark(fmt.Sprintf("host %v is dead, and host %v cannot catch up", dead, heir), pOneElection, pRepair)
	r.count("spare that cannot catch up")
	r.blockRaft(heir)
	r.kill(dead)
	r.hosts = without(r.hosts, dead)
	sleep(3)

	const line = "repair --yes"
	ended := make(chan error, 1)
	go func() { ended <- r.afloat(line) }()
	sleep(4)
	from := now()
	err := r.afloat("rollout pause --timeout %v", returnLimit)
	r.expectInTime(pCommandsEnd, interval{from, now()}, err == nil, "a repair that got nowhere could not be paused: %v", err)
	if <-ended; err == nil {
		from = now()
		out, err := r.offline(newProgram, line)
		r.note("the repair ended after %v: %v", round(now()-from), err)
		r.expect(pCommandsEnd, err != nil && now()-from < healLimit && strings.Contains(out, fmt.Sprint("host ", heir)),
			"a repair that got nowhere did not end in %v with the name of its host: %v", healLimit, err)
	}

	// The links are narrow, so that the large group's copy ends long after the others'. The two that have served all along must be enough.
	r.mark(fmt.Sprint("host ", heir, " catches up, and dies in the repair"), 0, pRepair)
	each(r.hosts, func(h *host) { r.capLink(h, 20000) })
	r.drop()
	op := r.begin(line)
	r.await("a voter of some group", func(fleetStatus) bool {
		return slices.ContainsFunc(r.groupIDs(), func(id int) bool { return r.view(id).role(heir) == "voter" })
	}, pRepair)
	sleep(0.5)
	r.kill(heir)
	each(r.hosts, func(h *host) { r.capLink(h, 0) })
	r.expect(pHeirMayDie, l.resumesWithin(returnLimit, func() {}), "host %d died in a repair, and some group stopped, though the two that had served it were up", heir.id)
	op.interrupt()
	r.start(heir)
	r.insist(pRepair, "repair --yes --dead %d", dead.id)
	r.heal(pRepair)
	r.checkVoters(line)

	// Of two spares, only one keeps the groups in three zones.
	spares := shuffled(r, r.all[4:]...)
	r.mark(fmt.Sprint("host ", heir, " dies for good"), pOneElection, pRepair)
	r.join(spares[0], r.hosts[0].zone, release)
	r.join(spares[1], heir.zone, release)
	r.kill(heir)
	r.hosts = without(r.hosts, heir)
	r.insist(pRepair, "repair --yes --dead %d", heir.id)
	r.heal(pRepair)
	for _, id := range r.groupIDs() {
		r.leader(id)
		r.expect(pZones, r.view(id).role(spares[1]) == "voter", "group %d left the zone of host %d, which had a spare: %v", id, heir.id, r.view(id).Members)
	}
}

// leaveFree has another program take all of a disk but so many MiB.
func (r *run) leaveFree(h *host, mib int) {
	r.count("tight disk")
	var s unix.Statfs_t
	must(unix.Statfs(h.disk.dir(), &s))
	if more := int64(s.Bavail)*s.Bsize - int64(mib)<<20; more > 0 {
		shell("cd %s; touch filler; fallocate -o $(stat -c %%s filler) -l %d filler", h.disk.dir(), more)
	}
}

// tightRepair first has a dead host whose replicas fit on no other host, and then fills the disks of the directory's
// hosts.
func tightRepair(r *run) {
	r.found(shape{groups: 8, size: 6, voters: 3, spares: 2, diskMiB: 1536, start: pick(r, "v1", "committed"),
		placement: map[string]any{"directory": []int{1, 2, 3}, "groups": append(slices.Repeat([][]int{{4, 5, 6}}, 6), []int{1, 2, 3}, []int{2, 3, 1})}})
	l := r.ordinaryLoad(256)
	cell, dead := r.all[:3], pick(r, r.all[3:6]...)
	release := r.status().of(dead).Release
	each(cell, func(h *host) { r.leaveFree(h, 170) })
	r.mark(fmt.Sprint("host ", dead, " is dead, and its 192 MiB fit on no other"), pOneElection, pRepairFits)
	r.kill(dead)
	r.hosts = without(r.hosts, dead)
	sleep(3)
	from := now()
	err := r.afloat("repair --yes")
	r.note("the repair ended after %v: %v", round(now()-from), err)
	r.expect(pCommandsEnd, now()-from < healLimit, "a repair that did not fit had not ended after %v", healLimit)
	roomy := r.becomes(returnLimit, func(s fleetStatus) bool { return s.all(cell, func(h hostStatus) bool { return !h.Storage.Full }) })
	r.expect(pRepairFits, roomy, "the repair has filled a disk, and said: %v", err)

	r.mark("there is room again", 0, pRepair)
	each(cell, free)
	r.join(r.all[6], dead.zone, release)
	r.insist(pRepair, "repair --yes --dead %d", dead.id)
	r.heal(pRepair)

	old, taker := pick(r, cell...), r.all[7]
	r.join(taker, old.zone, release)
	r.mark("the disks of the directory's cell are full", 0, pRepairFits)
	// A host that is short of room drops log, so what it frees is taken too, until all three are full at once.
	r.await("full", func(s fleetStatus) bool {
		each(cell, func(h *host) { r.leaveFree(h, 12) })
		return s.all(cell, func(h hostStatus) bool { return h.Storage.Full })
	}, pFullDisk)
	old.mayDie = true
	line := fmt.Sprintf("host replace --host %d --with %d", old.id, taker.id)
	err = r.afloat("%s", line)
	r.expect(pRepairFits, err == nil, "with full disks, `%s` failed: %v", line, err)
	each(cell, free)
	if err != nil {
		r.insist(pRunAgain, "%s", line)
	}
	r.hosts = without(r.hosts, old)
	r.heal(pRepair)
	r.expect(pFullDisk, l.resumes(func() {}), "with room again, some group took no write")
}
