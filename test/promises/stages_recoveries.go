package main

// These stages have two histories of one group, of which a recovery made the second.

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

// givenUpHosts recovers groups without two of their three hosts, and moves them off the survivor. Nobody retires the two, and they return.
func givenUpHosts(r *run) {
	r.found(shape{groups: 2, size: 6, voters: 3, start: pick(r, "v1", "v2", "committed"),
		placement: map[string]any{"directory": []int{1, 2, 3}, "groups": slices.Repeat([][]int{{4, 5, 6}}, 2)}})
	l := r.ordinaryLoad(1)
	hosts := shuffled(r, r.hosts[3:]...)
	lost, survivor := hosts[:2], hosts[2]
	// One is lost first, so every saved write is on the survivor.
	r.mark(fmt.Sprint("host ", lost[0], " is lost"), pOneElection, pRecovery)
	r.kill(lost[0])
	sleep(2)
	r.mark(fmt.Sprint("host ", lost[1], " is lost"), 0, pRecovery)
	r.kill(lost[1])
	r.hosts = without(r.hosts, lost...)
	sleep(3)
	for _, g := range l.groups {
		r.insist(pRecovery, "group recover --yes --group %d --dead %s", g.id, ids(lost))
		r.count("needed recovery")
	}
	r.insist(pRecovery, "repair --yes")
	survivor.mayDie = true
	r.insist(pRepair, "host remove --host %d", survivor.id)
	r.kill(survivor)
	r.hosts = without(r.hosts, survivor)
	sleep(1)

	r.mark(fmt.Sprintf("hosts %v return", lost), pOneElection, pGivenUp)
	each(lost, func(h *host) {
		h.mayDie = true
		shell("cd %s; mkdir copy; cp -a disk/store runtime copy", h.disk.root)
	})
	// Whom a host asks first is chance, so the first return is played several times. The last lasts. See recovery for the tallies.
	for _, lasting := range []float64{1.5, 1.5, 1.5, 1.5, 1.5, 1.5, 6} {
		each(lost, r.start)
		r.count("return of hosts that were given up")
		sleep(lasting)
		r.kill(lost...)
		each(lost, func(h *host) {
			shell("cd %s; rm -rf disk/store runtime; cp -a copy/store disk; cp -a copy/runtime .; rm -f runtime/*.tallies", h.disk.root)
		})
	}
	r.insist(pRecovery, "repair --yes --dead %s", ids(lost))
}

// drill rehearses docs/backup.md on a spare machine that cannot reach the fleet. Later it can,
// while the real host of its id is up, and then while that is down. The live fleet must not even pause.
func drill(r *run) {
	r.found(shape{groups: 4, spares: 1, start: pick(r, "v2", "committed")})
	r.ordinaryLoad(1)
	real, machine := pick(r, r.hosts...), r.all[founders]
	r.mark(fmt.Sprint("a drill with the backup of host ", real), pOneElection, pDrill)
	r.backUp(real)
	r.cutOff(machine)
	r.in(machine.ns(), "ip addr add %s/32 dev lo", real.ip())
	twin := &host{id: real.id, disk: machine.disk}
	shell("cp %s/backup %s", real.disk.root, machine.disk.root)
	r.importWith(twin, "")
	r.launch(machine, slices.Concat([]string{"--net=" + r.netns(machine.ns()), r.bin + "/" + newProgram}, r.hostArgs(twin)))
	rehearse := func(format string, args ...any) {
		ctx, cancel := context.WithTimeout(context.Background(), healLimit)
		defer cancel()
		line := fmt.Sprintf(format, args...) + " --cluster " + r.clusterFile()
		for ; ; sleep(0.3) {
			out, err := exec.CommandContext(ctx, "nsenter", append([]string{"--net=" + r.netns(machine.ns()), r.bin + "/" + newProgram}, strings.Fields(line)...)...).CombinedOutput()
			if fmt.Fprintf(r.commands, "--- on the spare machine: %s: %v\n%s", line, err, out); err == nil {
				return
			} else if ctx.Err() != nil {
				r.giveUp([]promise{pRestoreFleet}, "on the spare machine, `afloat %s` did not succeed in %v", line, healLimit)
			}
		}
	}
	rehearse("host accept --yes --host %d", real.id)
	for _, id := range []int{directoryGroup, 1} {
		rehearse("group recover --yes --group %d --dead %s", id, ids(without(r.hosts, real)))
	}

	r.mark("the spare machine reaches the fleet", pAnotherCluster, pDrill, pAnotherCluster)
	r.count("drill that reaches the fleet")
	r.drop()
	sleep(3)
	r.kill(real)
	sleep(5)
	s := r.status()
	untouched := s.all(without(r.hosts, real), func(h hostStatus) bool { return h.Replicas.Stopped+h.Replicas.Stale == 0 && h.Replicas.Total > 0 })
	r.expect(pAnotherCluster, untouched && s.ClusterID == r.clusterID, "beside a drill, the live hosts are %+v", s.Hosts)
	r.kill(machine)
	r.start(real)
	r.heal(pDrill, pAnotherCluster)
	for _, h := range r.hosts {
		r.expect(pDrill, len(setAside(h)) == 0, "after a drill, host %d has set aside %v", h.id, setAside(h))
	}
}
