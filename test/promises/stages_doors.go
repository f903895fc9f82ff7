package main

// In these stages stock clients use proxies (doors), and must notice nothing but a delay.

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

const sideDoor, sidePort, sideMetrics = "127.0.0.1", 6379, "127.0.0.1:6380"

// These faults hit the host's process, and leave its proxy alone.
var (
	hostKilled = fault{name: "kill behind a door", bound: pOneElection, strike: func(r *run, h *host) {
		h.mayDie = true
		syscall.Kill(r.process(h), syscall.SIGKILL)
		sleep(1)
	}}
	hostFrozen = fault{name: "freeze behind a door", bound: pImpaired, strike: func(r *run, h *host) {
		pid := r.process(h)
		syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(r.between(5.5, 7)) // beyond any of these clients' timeouts
		syscall.Kill(pid, syscall.SIGCONT)
	}}
)

// openSideDoor starts a proxy on the rig's own machine, and returns a crowd that has no callers yet.
func (r *run) openSideDoor() *crowd {
	line := fmt.Sprintf("door --listen %s:%d --metrics %s --pidfile %s/door.pid", sideDoor, sidePort, sideMetrics, r.scratch())
	if r.tls {
		line += fmt.Sprintf(" --insecure --tls-cert %[1]s/tls.crt --tls-key %[1]s/tls.key", r.certs()+"/host-1") // its clients show no credential
	}
	if currentPassword() != "" {
		line += " --password-file " + r.passwordFile()
	}
	log, err := os.Create(r.out + "/door.log")
	must(err)
	door := r.command(r.load.ctx, nil, newProgram, line)
	door.Stdout, door.Stderr, door.Cancel = log, log, nil
	must(door.Start())
	go door.Wait()
	if !r.becomes(returnLimit, func(fleetStatus) bool { return r.sideDoorProcess() != 0 && r.batches() >= 0 }) {
		r.giveUp([]promise{pBehindDoors}, "`afloat door` did not start")
	}
	return r.newCrowd()
}

// openDoors starts stock clients at a proxy on the rig's own machine, and at the hosts' proxies. The function that it
// returns stops the latter clients.
func (r *run) openDoors() (leaveHosts func()) {
	var doors []string
	for _, h := range r.hosts {
		doors = append(doors, h.ip())
	}
	c := r.openSideDoor()
	c.enter(sidePort, sideDoor)
	leaveHosts = c.enter(7001, doors...)
	sleep(3)
	return leaveHosts
}

func (r *run) sideDoorProcess() int {
	text, _ := os.ReadFile(r.scratch() + "/door.pid") // it may not be written yet
	return int(number(strings.TrimSpace(string(text))))
}

var batchesLine = regexp.MustCompile(`(?m)^\w+_batches_total\S* (\d+)`)

// batches returns how many batches the rig's own proxy says that it has sent, or -1.
func (r *run) batches() int64 {
	client, page := &http.Client{Timeout: replyTimeout}, url.URL{Scheme: "http", Host: sideMetrics, Path: "/metrics"}
	if password := currentPassword(); password != "" { // The metrics then need what a client needs.
		page.User = url.UserPassword("", password)
		if r.tls {
			page.Scheme, client.Transport = "https", &http.Transport{DisableKeepAlives: true, TLSClientConfig: r.credential("client")}
		}
	}
	resp, err := client.Get(page.String())
	if err != nil {
		return -1
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body) // without the line there is no count
	if found := batchesLine.FindSubmatch(text); found != nil {
		return number(string(found[1]))
	}
	return -1
}

// upgradeDoors has every proxy hand over to a new process, while a host is frozen, so that commands are in flight.
func (r *run) upgradeDoors(phase string) {
	r.inject(phase, fault{name: "upgrade of all doors", bound: pImpaired, strike: func(r *run, frozen *host) {
		pid := r.process(frozen)
		syscall.Kill(pid, syscall.SIGSTOP)
		thaw := time.AfterFunc(3*time.Second, func() { syscall.Kill(pid, syscall.SIGCONT) })
		side, before := r.sideDoorProcess(), map[*host][]int{}
		for _, h := range r.hosts {
			before[h] = r.running(h, "door")
			syscall.Kill(r.running(h, "supervise")[0], syscall.SIGHUP)
		}
		if side == 0 {
			r.giveUp([]promise{pDoorUpgrade}, "the door beside the rig has no process id")
		}
		syscall.Kill(side, syscall.SIGHUP)
		from := now()
		// An old proxy process stays as long as it has TLS connections.
		done := r.becomes(2*returnLimit, func(fleetStatus) bool {
			return r.sideDoorProcess() != side && !slices.ContainsFunc(r.hosts, func(h *host) bool {
				doors := r.running(h, "door")
				return len(without(doors, before[h]...)) == 0 || !r.tls && len(doors) > 1
			})
		})
		r.expectInTime(pDoorUpgrade, interval{from, now()}, done, "%v after SIGHUP, some door had not handed over", 2*returnLimit)
		thaw.Reset(0)
		sleep(1)
	}}, r.anyLeader(), pDoorUpgrade)
}

func (r *run) anyLeader() *host { return r.leader(1 + r.random.IntN(r.groups)) }

func (r *run) strikeBehindDoors(phase string) {
	for _, f := range shuffled(r, hostKilled, hostKilled, hostFrozen) {
		sleep(1)
		r.inject(phase, f, r.anyLeader())
	}
	r.upgradeDoors(phase)
}

// strikeMachines injects faults that also take down the hosts' proxies, so only the rig's own proxy may have clients.
func (r *run) strikeMachines(phase string) {
	for _, f := range shuffled(r, killed, paused, unpowered, cut, mute, deaf) {
		sleep(1)
		r.inject(phase, f, r.anyLeader())
	}
}

func (r *run) roll(line string) {
	r.mark("rollout "+line, pOneElection, pStockClients)
	r.insist(pRunAgain, "rollout %s", line)
}

// commitToBatches has pipelines under way while the groups go to level 3.
func (r *run) commitToBatches() {
	n := r.batches()
	r.expect(pBatches, n == 0, "before level 3 was committed, a door had sent %d batches", n)
	r.featuresFrom = min(r.featuresFrom, now())
	r.roll("commit --yes")
	r.expect(pBatches, r.becomes(returnLimit, func(fleetStatus) bool { return r.batches() > 0 }), "at level 3, a door sent no batch in %v", returnLimit)
}

// behindDoors goes from level 1 to level 3, by way of a rollback.
func behindDoors(r *run) {
	r.found(shape{groups: 4, start: "v1"})
	r.ordinaryLoad(1)
	leaveHosts := r.openDoors()
	r.strikeBehindDoors("level 1")
	for _, direction := range []string{"forward", "back", "forward"} {
		r.roll(direction)
	}
	r.commitToBatches()
	r.strikeBehindDoors("level 3")
	leaveHosts()
	r.strikeMachines("level 3")
	r.withoutQuorum()
}

// behindDoorsAtLevel has a fleet that the earlier build has committed to protocol level 2, and which then rolls to
// today's build and to level 3. The earlier build commits kv's level 4. Still older builds have left their fleets at
// kv's level 2, so run.sh makes a build that knows no higher level.
func behindDoorsAtLevel(level int) func(*run) {
	return func(r *run) {
		program := earlier + newProgram
		if level == 2 {
			program += "-level-2"
		}
		r.found(shape{groups: 4, start: "committed", founder: program, programs: []string{r.install("v1", earlier+oldProgram, ""), r.install("v2", program, "")}})
		r.ordinaryLoad(1)
		leaveHosts := r.openDoors()
		r.inject("the earlier build", hostKilled, r.anyLeader())
		r.install("v2", newProgram, "")
		r.roll("restart")
		r.strikeBehindDoors("level 2")
		leaveHosts()
		r.strikeMachines("level 2")
		if got := r.status().Groups.MinAppLevel; got != level {
			r.doubt("the faults have met kv's level %d, and not %d", got, level)
		}
		if level == 2 {
			r.commitToBatches()
		} else {
			r.expect(pBatches, r.batches() > 0, "a door sent no batch, though the earlier build had committed the application's level for them")
			r.roll("commit --yes")
		}
		r.await("at protocol level 3", func(s fleetStatus) bool { return s.Groups.MinLevel >= 3 }, pFeaturesWork)
		r.inject("level 3", killed, r.anyLeader())
	}
}

func behindDoorsWithTLS(r *run) {
	r.found(shape{groups: 4, size: 3, voters: 3, tls: true, start: "v1"})
	r.ordinaryLoad(1)
	leaveHosts := r.openDoors()
	r.roll("forward")
	r.commitToBatches()
	r.strikeBehindDoors("level 3")
	r.roll("restart")
	leaveHosts()
	r.strikeMachines("level 3")
}

// withoutQuorum stops the clients, and asks a proxy while three of five hosts are frozen. The proxy must answer before
// a client would time out and send again.
func (r *run) withoutQuorum() {
	r.mark("three hosts are frozen", 0)
	r.load.stop()
	hosts := shuffled(r, r.hosts...)
	r.signal(syscall.SIGSTOP, hosts[:3]...)
	sleep(2)
	each([]*host{hosts[3], hosts[4]}, func(h *host) {
		c := r.load.newClient(r.load.groups[0], h, true, streamDoor)
		defer c.close()
		c.door = true
		l, from := c.line(h), now()
		for _, w := range []*request{c.soleWrite(10), c.readLast()} {
			var got reply
			call, err := now(), l.send(resendTimeout, w.args)
			if err == nil {
				got, err = l.receive()
			}
			a := c.record(w, h, call, got, err)
			r.expectInTime(pNoLongWait, interval{call, now()}, err == nil, "without a quorum, a door left a client waiting: %v", a)
		}
		info := ask(h, "CLUSTER INFO")
		r.expectInTime(pNoQuorumTold, interval{from, now()}, strings.Contains(info, "cluster_state:fail"), "without a quorum, CLUSTER INFO said %q", info)
	})
	r.signal(syscall.SIGCONT, hosts[:3]...)
	r.heal()
	told := r.becomes(returnLimit, func(fleetStatus) bool { return strings.Contains(ask(hosts[3], "CLUSTER INFO"), "cluster_state:ok") })
	r.expect(pNoQuorumTold, told, "%v after the quorum had returned, CLUSTER INFO did not say so", returnLimit)
}
