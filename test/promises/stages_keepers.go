package main

// In these stages the only hosts that know of a group's newer disks are keepers, which share no group with it.

import (
	"fmt"
	"slices"
)

var threeCells = map[string]any{"directory": []int{1, 2, 3}, "groups": [][]int{{1, 2, 3}, {4, 5, 6}, {7, 8, 9}}}

// restoreCell reboots all of a group's hosts on copies that are 3 s old, and then on their newer disks again.
func (r *run) restoreCell(g *group, cell []*host) {
	r.mark(fmt.Sprintf("the disks of hosts %v are copied", cell), 0)
	r.standStill(cell, func(h *host) { shell("cd %s; rm -rf copy; cp -a disk copy", h.disk.root) })
	r.expect(pHeals, r.load.resumes(func() {}), "after the disks of hosts %v were copied, a group did not serve", cell)
	sleep(3)

	r.mark(fmt.Sprintf("hosts %v reboot on the copies", cell), pOneElection, pKeepers, pOldDisk).Except = []int{g.id}
	r.powerOff(cell...)
	each(cell, func(h *host) { shell("cd %s; cp -a disk newer", h.disk.root) })
	each(cell, r.restoreDevice)
	from := now()
	each(cell, r.boot)
	sleep(8)
	s := r.status()
	r.expect(pKeepers, !r.load.servedSince(g, from), "group %d took a write on old disks", g.id)
	named := !slices.ContainsFunc(cell, func(h *host) bool { return !slices.Contains(s.OldDisks, h.id) })
	r.expect(pKeepers, named && !s.Healthy, "with hosts %v on old disks, status names %v, and is healthy: %v", cell, s.OldDisks, s.Healthy)

	r.mark(fmt.Sprintf("hosts %v reboot on their newer disks", cell), pOneElection, pKeepers).Except = []int{g.id}
	r.powerOff(cell...)
	each(cell, func(h *host) { shell("cd %s; mv newer copy", h.disk.root) })
	each(cell, r.restoreDevice)
	each(cell, r.boot)
	r.expect(pKeepers, r.load.resumes(func() {}), "on its newer disks, group %d did not serve in %v", g.id, healLimit)
}

func restoredCells(r *run) {
	r.found(shape{groups: 3, size: 9, voters: 3, start: "v1", placement: threeCells})
	l := r.ordinaryLoad(1)
	r.restoreCell(l.groups[1], r.all[3:6])
	r.heal(pKeepers)
	r.mark("forward and commit", pOneElection)
	r.insist(pRunAgain, "rollout forward")
	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
	r.restoreCell(l.groups[2], r.all[6:])
	r.heal(pKeepers)
}

// largeFleet has the smallest fleet that may serve after a reboot with two hosts silent. Those two are dead throughout.
func largeFleet(r *run) {
	r.found(shape{groups: 3, size: 15, voters: 3, start: "committed", diskMiB: 512, placement: threeCells})
	l := r.ordinaryLoad(1)
	dead := shuffled(r, r.all[9:]...)[:2]
	alive := without(r.all, dead...)
	r.mark(fmt.Sprintf("hosts %v are dead", dead), pOneElection, pFewSilent)
	r.powerOff(dead...)
	sleep(2)

	r.mark("a blackout of the others", 0, pFewSilent, pSynced)
	r.count(blackout.name)
	r.powerOff(alive...)
	each(alive, r.boot)
	from := now()
	served := l.resumesWithin(returnLimit, func() {})
	r.expectInTime(pFewSilent, interval{from, now()}, served, "with hosts %v dead, a group did not serve within %v of a blackout", dead, returnLimit)

	r.restoreCell(l.groups[1], r.all[3:6])
	r.mark("the dead return", pOneElection)
	each(dead, r.boot)
	r.heal(pFewSilent)
}
