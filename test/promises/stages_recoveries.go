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
	// One host is lost first, so every acknowledged write is on the survivor.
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
	// Which peer a host asks first is a matter of chance, so the first return is played several times, and the last
	// time for longer. The stage recovery explains what is restored for each.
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

// drill rehearses docs/operating/host-backups.md on a spare machine that cannot reach the fleet. Later it can,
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

// cutOffRecovery ends `group recover` at each of its steps. The survivor then dies, and the two that were given up return as a majority.
// Whichever side serves, clients must see one history. The directory is on other hosts, and never lacks a quorum.
func cutOffRecovery(r *run) {
	r.found(shape{groups: 1, size: 6, voters: 3, start: pick(r, "v1", "v2", "committed"),
		placement: map[string]any{"directory": []int{1, 2, 3}, "groups": [][]int{{4, 5, 6}}}})
	l := r.ordinaryLoad(1)
	const early, again, replaced, recorded = "before the rebuild", "before the record, and is run again", "before the record, and its survivor is lost", "once the survivor serves"
	for _, when := range shuffled(r, early, again, replaced, recorded) {
		hosts := shuffled(r, r.hosts[3:]...)
		lost, survivor := hosts[:2], hosts[2]
		for _, h := range hosts {
			h.mayDie = true
		}
		// One host is lost first, so every acknowledged write is on the survivor.
		r.mark(fmt.Sprint("host ", lost[0], " is lost"), pOneElection)
		r.kill(lost[0])
		sleep(2)
		r.mark(fmt.Sprintf("host %v is lost, and a recovery on host %v is cut off %s", lost[1], survivor, when), 0, pRecordedRecovery)
		r.count("recovery that is cut off")
		r.kill(lost[1])
		sleep(3)
		incarnation := func() uint64 {
			var v groupView
			survivor.get("groups/1", &v) // without an answer it has none
			return v.Incarnation
		}
		before, from := incarnation(), now()
		line := fmt.Sprintf("group recover --yes --group 1 --dead %s", ids(lost))
		ordered := r.watchFor("POST /v1/group/recover")
		op := r.begin("%s", line)
		ordered()
		switch when {
		case early: // the survivor first asks its peers, for an election timeout
			r.kill(survivor)
			op.interrupt()
			r.start(survivor)
		case recorded:
			for !l.servedSince(l.groups[0], from) && now() < from+healLimit {
				sleep(0.002)
			}
			op.interrupt()
		default:
			mend := blind("ip daddr " + addresses(r.hosts[:3]) + " tcp dport 7201")
			if !r.becomes(returnLimit, func(fleetStatus) bool { return !slices.Contains([]uint64{0, before}, incarnation()) }) {
				r.doubt("the survivor was not rebuilt: %s", tail(op.out.String()))
			}
			op.interrupt()
			mend()
			r.kill(survivor) // a restart must not take it for recorded
			r.start(survivor)
		}
		sleep(3)
		served := l.servedSince(l.groups[0], from)
		r.expect(pRecordedRecovery, served == (when == recorded), "a recovery was cut off %s, and the survivor served: %v", when, served)
		if when == again {
			r.insist(pRecordedRecovery, "%s", line)
			sleep(1)
		}

		r.mark(fmt.Sprintf("host %v dies, and hosts %v return", survivor, lost), 0, pRecordedRecovery, pGivenUp)
		r.kill(survivor)
		each(lost, r.start)
		sleep(5)
		if when == replaced {
			r.wipeDisk(survivor)
		}
		if when == early || when == replaced {
			r.start(survivor)
			r.heal(pRecordedRecovery)
			continue
		}
		r.kill(lost...)
		r.start(survivor)
		r.expect(pRecordedRecovery, l.resumesWithin(returnLimit, func() {}), "the survivor of a recorded recovery did not serve in %v after a restart", returnLimit)
		r.afloat("%s", line) // it may have nothing left to do
		each(lost, r.start)
		r.readmit(pRecordedRecovery, lost, func(*host) {}, 1)
	}
}

// watchFor returns a function that waits until the operator has sent a request with this beginning.
func (r *run) watchFor(request string) (wait func()) {
	shell("nft add table ip watch; nft add chain ip watch out '{ type filter hook output priority 0; }'; nft add rule ip watch out tcp dport 7201 @th,256,128 %#x @th,384,32 %#x counter",
		request[:16], request[16:20]) // after a header of 32 bytes
	return func() {
		defer shell("nft delete table ip watch")
		for deadline := now() + healLimit; exec.Command("sh", "-c", "nft list table ip watch | grep -q 'packets 0'").Run() == nil; sleep(0.02) {
			if now() > deadline {
				r.giveUp([]promise{pRecovery}, "the operator's command did not send %s in %v", request, healLimit)
			}
		}
	}
}
