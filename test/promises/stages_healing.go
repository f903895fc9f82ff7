package main

// In these stages the fleet looks after itself: it repairs, admits new hosts, follows hosts to new addresses, and says
// when hosts are ready.

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

const repairAfter = 3 // seconds

var quickRepair = []string{"--repair-after", fmt.Sprint(repairAfter, "s")}

// placed returns each group's members and their roles, as its leader has them.
func (r *run) placed() map[int]string {
	members := map[int]string{}
	for _, id := range r.groupIDs() {
		if v := r.view(id); v.Leader != 0 {
			members[id] = fmt.Sprint(v.Members)
		}
	}
	return members
}

// awaitWhole waits until every group has just its voters, and all of them among the fleet's present hosts.
func (r *run) awaitWhole(p promise) {
	r.await("whole", func(fleetStatus) bool {
		return !slices.ContainsFunc(r.groupIDs(), func(id int) bool {
			v, voters := r.view(id), 0
			for _, h := range r.hosts {
				if v.role(h) == "voter" {
					voters++
				}
			}
			return voters != r.replicas || len(v.Members) != voters
		})
	}, p)
	r.logf("every group is whole")
}

func (r *run) awaitShare(h *host) {
	r.await(fmt.Sprint("given a share: host ", h), func(fleetStatus) bool { return r.countOn(h) != nil }, pJoins)
	r.awaitWhole(pJoins)
	r.heal(pJoins)
}

// selfRepair loses hosts under TLS. The operator only accepts new stores.
func selfRepair(r *run) {
	r.found(shape{groups: 4, spares: 2, tls: true, start: "committed", flags: quickRepair})
	r.ordinaryLoad(24)
	spare, joiner := r.all[founders], r.all[founders+1]
	r.mark("a spare joins", pOneElection, pJoins)
	spare.flags = []string{"--spare"}
	r.join(spare, spare.zone, "")
	sleep(3 * repairAfter)
	r.expect(pJoins, r.countOn(spare) == nil, "a spare was given a share")

	for _, dies := range shuffled(r, true, false) {
		lost := r.leader(map[bool]int{true: directoryGroup, false: 1}[dies])
		r.mark(fmt.Sprintf("host %d dies (%v) or is cut off", lost.id, dies), pTwoSilent, pSelfRepair)
		r.count("host left to automatic repair")
		if r.hosts = without(r.hosts, lost); dies {
			r.powerOff(lost)
		} else {
			r.cutOff(lost)
		}
		r.leader(directoryGroup)
		before := r.placed()
		r.await("being repaired", func(fleetStatus) bool {
			for id, members := range r.placed() {
				if before[id] != "" && before[id] != members {
					return true
				}
			}
			return false
		}, pSelfRepair)
		healer := r.leader(directoryGroup)
		r.stopped(pick(r, true, false), healer)(healer)
		r.awaitWhole(pSelfRepair)
		if dies {
			r.expect(pSelfRepair, !r.status().Healthy, "status is healthy, though host %d is dead and not retired", lost.id)
			r.boot(lost)
		}
		r.mark(fmt.Sprint("host ", lost, " returns"), pOneElection, pSelfRepair)
		r.drop()
		r.hosts = append(r.hosts, lost)
		r.awaitShare(lost)
	}

	r.mark("a host joins", pOneElection, pJoins)
	r.join(joiner, joiner.zone, "")
	r.awaitShare(joiner)
	r.insist(pRepair, "rebalance --yes") // It ends the healer's moves.
	r.settle()

	// The directory keeps its quorum, so the healer could act.
	directory, hosts := r.view(directoryGroup), shuffled(r, r.hosts...)
	slices.SortStableFunc(hosts, func(a, b *host) int { return len(directory.role(a)) - len(directory.role(b)) })
	down, before := hosts[:3], r.placed()
	r.mark(fmt.Sprint("hosts ", down, " are down"), 0, pHoldsBack)
	r.kill(down...)
	r.await("holding back", func(s fleetStatus) bool { return strings.Contains(fmt.Sprint(s.Notices), "holds back") }, pHoldsBack, pAutoRepair)
	sleep(3 * repairAfter)
	after := maps.Clone(before)
	maps.Copy(after, r.placed())
	r.expect(pHoldsBack, maps.Equal(before, after), "with three of seven hosts down, the members changed from %v to %v", before, after)
	each(down, r.start)
	r.heal()
	r.awaitWhole(pSelfRepair)
}

// moveHost puts a host that is off on another machine, with its disk.
func (r *run) moveHost(h *host) {
	h.shift.Add(10)
	r.layWire(h)
	h.flags = []string{"--raft", h.ip() + ":7101", "--client", h.ip() + ":7001", "--admin", h.ip() + ":7201", "--zone", "new-" + h.zone}
}

// changedAddresses moves a majority of the hosts, one at a time, and leaves the cluster file as it was. A host with no such file then joins.
func changedAddresses(r *run) {
	r.found(shape{groups: 4, spares: 1, start: "committed"})
	r.ordinaryLoad(2)
	hosts := shuffled(r, r.hosts...)

	r.mark(fmt.Sprint("another machine claims the id of host ", hosts[0]), pOneElection, pNewAddresses)
	twin := &host{id: hosts[0].id, disk: disk{r.scratch() + "/twin"}}
	twin.disk.create(r.diskMiB)
	r.moveHost(twin)
	r.plugIn(twin)
	r.launch(twin, append([]string{"--net=" + r.netns(twin.ns()), r.bin + "/" + newProgram}, r.hostArgs(twin)...))
	r.expect(pNewAddresses, r.becomes(returnLimit, func(fleetStatus) bool { return len(r.processes(twin)) == 0 }), "a host runs at new addresses while its id answers at the old ones")
	r.kill(twin)
	hosts = slices.Concat(hosts[1:], hosts[:1])

	for _, h := range hosts[:3] {
		r.inject("addresses", fault{name: "move to another machine", bound: pOneElection, heals: pNewAddresses, strike: func(r *run, h *host) {
			pick(r, r.shutDown, r.powerOff)(h)
			r.moveHost(h)
			r.boot(h)
		}}, h, pNewAddresses)
	}
	r.mark("only the hosts that moved run", pTwoSilent, pNewAddresses)
	r.kill(hosts[3:]...)
	sleep(3)
	each(hosts[3:], r.start)
	r.heal(pNewAddresses)
	r.inject("addresses", blackout, hosts[0], pNewAddresses)

	joiner := r.all[founders]
	r.mark("a host joins with no cluster file", pOneElection, pJoins)
	joiner.bare = true
	r.join(joiner, joiner.zone, "")
	s := r.status().of(joiner)
	r.expect(pJoins, s.Release == "v2" && s.Storage.Authority == "pebble", "a host joined a committed fleet on %s and %s", s.Release, s.Storage.Authority)
	r.insist(pJoins, "host add --host %d", joiner.id)
	r.awaitShare(joiner)
}

var prober = http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (h *host) readiness() int { return statusOf(&prober, "http://"+h.ip()+":7201/readyz") }

// awaitReady asks nothing but /readyz, and returns at the first moment that it can.
func (r *run) awaitReady(hosts ...*host) {
	deadline := now() + healLimit
	for _, h := range hosts {
		for ; h.readiness() != http.StatusOK; sleep(0.01) {
			if now() > deadline {
				r.giveUp([]promise{pReady}, "host %d was not ready after %v", h.id, healLimit)
			}
		}
	}
}

// readiness takes down one of three hosts whenever all are ready, as a disruption budget does. No group may pause for that.
func readiness(r *run) {
	r.found(shape{groups: 4, size: 3, voters: 3, start: pick(r, "v1", "committed")})
	r.ordinaryLoad(48)
	hosts := shuffled(r, r.hosts...)
	r.copyDisk(hosts[1])
	r.inject("readiness", fault{name: "cut", bound: pImpaired, strike: func(r *run, h *host) {
		r.blockRaft(h)
		sleep(4)
		r.expect(pReady, h.readiness() == http.StatusServiceUnavailable, "host %d is ready, though no peer has heard it for 4 s", h.id)
		r.drop()
	}}, hosts[2])
	for i, spoil := range []func(*host){nil, r.restoreDisk, nil, r.wipeDisk, nil, nil} {
		h := hosts[i%len(hosts)]
		r.mark(fmt.Sprintf("all are ready, so host %d goes down, as number %d", h.id, i+1), pReady, pReady)
		up := r.stopped(i != 2, h)
		if sleep(3); spoil != nil {
			// An old or new store has to be accepted before the next disk is lost. This host is down already, so nothing
			// but /readyz has decided when it went.
			others := without(hosts, h)
			r.acceptStores(r.await("the others answer", func(s fleetStatus) bool { return s.all(others, func(h hostStatus) bool { return h.Up }) }, pHeals), others...)
			spoil(h)
		}
		up(h)
		r.awaitReady(h)
		r.awaitReady(without(hosts, h)...)
	}
	r.heal()
}

func (r *run) releaseFolder() string { return r.scratch() + "/releases" }

// daemons drains a host through restarts, takes the readers of two logs away, and rolls to a build that is installed meanwhile.
func daemons(r *run) {
	r.found(shape{groups: 6, size: 3, voters: 3, start: "committed", releases: true})
	r.ordinaryLoad(2)
	h := r.anyLeader()
	r.mark(fmt.Sprint("host ", h, " is drained"), pOneElection, pLastingDrain)
	r.insist(pLastingDrain, "host drain --lasting --host %d", h.id)
	for _, restart := range shuffled(r,
		func() { r.stopped(false, h)(h) },
		func() { r.stopped(true, h)(h) },
		func() { r.insist(pLastingDrain, "rollout restart --hosts %d", h.id) },
	) {
		restart()
		r.await("back", func(s fleetStatus) bool { return s.of(h).Replicas.Total > 0 && s.of(h).Replicas.Unproven == 0 }, pHeals)
		led := r.becomes(5*time.Second, func(s fleetStatus) bool { return s.of(h).Replicas.Leading > 0 || h.readiness() == http.StatusOK })
		r.expect(pLastingDrain, !led, "after a restart, the drained host %d leads or is ready", h.id)
	}
	r.insist(pLastingDrain, "host undrain --host %d", h.id)
	r.inject("undrained", unpowered, h)
	r.await("leading again", func(s fleetStatus) bool { return s.of(h).Replicas.Leading > 0 }, pLastingDrain)
	r.awaitReady(h)

	r.mark("one log's reader exits, and another's stalls", pDaemon, pDaemon)
	for i, h := range shuffled(r, r.hosts...)[:2] {
		reader, writer, err := os.Pipe()
		must(err)
		defer reader.Close()
		must(writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
		writer.Write(make([]byte, 1<<20)) // This times out once the pipe is full.
		r.stop(h)
		h.stderr = writer
		if r.start(h); i == 0 {
			reader.Close()
		}
		r.heal(pDaemon)
	}
	pids := func(commands ...string) (list []int) {
		for _, h := range r.hosts {
			for _, command := range commands {
				list = append(list, r.running(h, command)...)
			}
		}
		return list
	}
	before, supervisors := pids("supervise", "host"), pids("supervise")
	r.mark("SIGHUP", pDaemon, pDaemon)
	r.signal(syscall.SIGHUP, r.hosts...)
	sleep(3)
	r.expect(pDaemon, slices.Equal(before, pids("supervise", "host")) && len(pids("door")) >= len(r.hosts), "SIGHUP ended a supervisor, a host or a door")

	shell("cp %s/%s %s/v2.1", r.bin, "afloat-planted", r.releaseFolder()) // It is another build, and sound until it is baited.
	for _, step := range [][2]string{{"forward --to-release v2.1", r.releaseFolder() + "/v2.1"}, {"back", newProgram}} {
		r.roll(step[0])
		builds, after := slices.Compact(r.builds()), pids("supervise")
		r.expect(pReleaseFolder, slices.Equal(builds, step[1:]) && slices.Equal(supervisors, after),
			"after `rollout %s` the hosts run %v, and the supervisors %v are now %v", step[0], builds, supervisors, after)
	}
}

// statusOf returns the HTTP status of a GET, or 0 if there is no answer.
func statusOf(client *http.Client, url string) int {
	resp, err := client.Get(url)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

// shutDown stops hosts gracefully, and then turns their machines off.
func (r *run) shutDown(hosts ...*host) {
	each(hosts, r.stop)
	r.count("planned reboot")
	r.powerOff(hosts...)
}
