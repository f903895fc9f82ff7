package main

// These stages anchor the stores in a real etcd, which runs beside the rig.

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// floorRaised is how many seconds a stage waits until it counts on a host's having raised its floor, which is promised every second.
const floorRaised = 3

// anchor names the rig's end of the host's wire.
func (h *host) anchor() string { return fmt.Sprintf("etcd+http://10.6.%d.1:2379/afloat", h.machine()) }

type etcd struct {
	r   *run
	cmd *exec.Cmd
}

func (e *etcd) dir() string { return e.r.scratch() + "/etcd" }

func (e *etcd) start() {
	log, err := os.OpenFile(e.r.out+"/etcd.log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	defer log.Close()
	e.cmd = exec.Command("etcd", "--data-dir", e.dir(), "--listen-client-urls", "http://0.0.0.0:2379", "--advertise-client-urls", "http://127.0.0.1:2379")
	e.cmd.Stdout, e.cmd.Stderr = log, log
	must(e.cmd.Start())
	must(persist(func() error {
		if status := statusOf(&admin, "http://127.0.0.1:2379/health"); status != http.StatusOK {
			return fmt.Errorf("etcd's health is %d", status)
		}
		return nil
	}))
}

func (e *etcd) kill() {
	must(e.cmd.Process.Kill())
	e.cmd.Wait() // It was killed.
}

// statusOf returns 0 if there is no answer.
func statusOf(client *http.Client, url string) int {
	resp, err := client.Get(url)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

// shutDown stops hosts in good order, and then turns their machines off.
func (r *run) shutDown(hosts ...*host) {
	each(hosts, r.stop)
	r.count("planned reboot")
	r.powerOff(hosts...)
}

// bareMajority turns all machines off and a bare majority on, calls meanwhile, and then turns the rest on.
func (r *run) bareMajority(how string, off func(...*host), meanwhile func(up []*host)) {
	hosts := shuffled(r, r.hosts...)
	up, late := hosts[:len(hosts)/2+1], hosts[len(hosts)/2+1:]
	r.mark(fmt.Sprintf("%s, after which hosts %v return", how, up), 0, pSynced)
	off(hosts...)
	each(up, r.boot)
	meanwhile(up)
	each(late, r.boot)
	r.heal()
}

func (r *run) plannedReboot(p promise) {
	r.bareMajority("a planned reboot of all", r.shutDown, func(up []*host) { r.servesUnasked(p, up) })
}

func (r *run) servesUnasked(p promise, up []*host) {
	from := now()
	served := r.load.resumesWithin(returnLimit, func() {})
	r.expectInTime(p, interval{from, now()}, served, "in %q, hosts %v did not serve in %v", r.spanAt(from).Text, up, returnLimit)
}

// anchorReboots reboots a fleet in every way, on its own disks and on old ones.
func anchorReboots(size int, flags ...string) func(*run) {
	return func(r *run) {
		(&etcd{r: r}).start()
		r.found(shape{groups: 4, size: size, voters: size, start: "v2-flat", noRollout: pick(r, true, false), anchored: true, flags: append([]string{"--drain-timeout", "2s"}, flags...)})
		r.ordinaryLoad(2)
		r.plannedReboot(pAnchorProves)
		r.bareMajority("a blackout", r.powerOff, func(up []*host) {
			if !slices.Contains(flags, "--trust-disk") {
				r.staysDown(pAnchorBlackout, "a bare majority was unproven")
				r.vouch(up)
			}
			r.servesUnasked(pAnchorBlackout, up)
		})
		if size == founders {
			victim := pick(r, r.hosts...)
			r.copyDisk(victim)
			r.splitAndHeal("anchored", victim, true, r.restoreDisk, pAnchorCatches) // control-trust-disk is this with no anchor.
		}
		r.oldMajority(r.hosts, true, r.powerOff)
		r.oldMajority(shuffled(r, r.hosts...)[:size/2+1], false, pick(r, r.shutDown, r.powerOff))
	}
}

// oldMajority starts these hosts alone on old copies of their disks, and vouches for them. Then all return on their own disks.
// A copy that is taken during a planned stop was once proven by the anchor.
func (r *run) oldMajority(old []*host, copyStopped bool, off func(...*host)) {
	r.mark(fmt.Sprintf("the disks of hosts %v are copied, stopped: %v", old, copyStopped), 0, pAnchorCatches)
	copyDisk := func(h *host) { shell("cd %s; cp -a disk copy", h.disk.root) }
	if copyStopped {
		r.shutDown(old...)
		each(old, copyDisk)
		each(old, r.boot)
	} else {
		r.standStill(old, copyDisk)
	}
	r.heal()
	r.servesUnasked(pHeals, r.hosts)
	sleep(floorRaised)
	r.mark(fmt.Sprintf("hosts %v return on old disks", old), 0, pAnchorCatches, pOldDisk)
	off(r.hosts...)
	each(old, func(h *host) {
		shell("cd %s; cp -a disk newer", h.disk.root)
		r.restoreDisk(h)
		r.boot(h)
	})
	sleep(1)
	r.vouch(old)
	r.shutDown(old...) // A stop in good order must not prove them either.
	each(old, r.boot)
	sleep(1)
	r.vouch(old)
	r.staysDown(pAnchorCatches, "only old disks ran")
	r.mark("the newer disks are back", 0, pAnchorCatches)
	r.powerOff(old...)
	each(old, func(h *host) {
		shell("cd %s; mv newer copy", h.disk.root)
		r.restoreDisk(h)
	})
	each(r.hosts, r.boot)
	r.heal(pAnchorCatches)
}

// refusesStore runs a program on a stopped host's store, with no anchor or with the host's.
func (r *run) refusesStore(program string, h *host, anchor bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	line := strings.Join(r.hostArgs(h), " ") + " --listen-raft 127.0.0.1:7101 --listen-client 127.0.0.1:7001 --listen-admin 127.0.0.1:7201"
	if !anchor {
		line = strings.Replace(line, "--anchor "+h.anchor(), "", 1)
	}
	err := r.execute(ctx, &output{}, program, line)
	r.expect(pNeedsAnchor, err != nil && ctx.Err() == nil, "%s ran on a store without its anchor's value: %v", program, err)
}

// anchorFails gives a running fleet an anchor, has that fail in every way, and takes it away again.
func anchorFails(r *run) {
	e := &etcd{r: r}
	e.start()
	r.found(shape{groups: 4, start: "v2-flat", flags: []string{"--drain-timeout", "2s"}})
	r.ordinaryLoad(2)
	r.anchored = true
	for _, h := range r.hosts {
		r.inject("turning the anchor on", fault{name: "restart", bound: pOneElection, strike: func(r *run, h *host) { r.stop(h); r.start(h) }}, h)
	}
	hosts := shuffled(r, r.hosts...)
	told := func(fails bool) {
		r.await(fmt.Sprint("told that the anchor fails: ", fails), func(fleetStatus) bool {
			text, _ := r.offline(newProgram, "status --timeout 3s") // It fails while the fleet is unhealthy.
			return strings.Contains(text, "ANCHOR FAILS") == fails
		}, pAnchorFails)
	}

	r.mark("etcd is frozen", pAnchorFails, pAnchorFails)
	migrant := hosts[0]
	shell("cp -a %s/STORE %s", migrant.store(), migrant.disk.root)
	e.cmd.Process.Signal(syscall.SIGSTOP)
	r.count("failure of the anchor")
	migration := r.begin("storage migrate --host %d --to pebble", migrant.id)
	told(true)
	sleep(floorRaised)
	shell("cp -a %[1]s %[1]s.old", e.dir())
	storage := r.status().of(migrant).Storage
	r.expect(pAnchoredSwitch, storage.Authority != "pebble", "host %d switched while its anchor was frozen: %+v", migrant.id, storage)
	e.cmd.Process.Signal(syscall.SIGCONT)
	migration.finish(pAnchoredSwitch)
	told(false)
	r.splitAndHeal("an old STORE", migrant, true, func(h *host) { shell("cp -a %s/STORE %s", h.disk.root, h.store()) }, pAnchoredSwitch)

	r.mark("etcd is dead, and a host restarts", pAnchorFails, pAnchorFails)
	e.kill()
	r.count("failure of the anchor")
	r.stop(hosts[1])
	r.start(hosts[1])
	told(true)
	sleep(2)
	r.expect(pAnchorFails, r.status().of(hosts[1]).Replicas.Total == 0, "host %d opened its store while its anchor was dead", hosts[1].id)
	e.start()
	r.heal(pAnchorFails)

	for _, script := range shuffled(r, "rm -r %[1]s", "rm -r %[1]s; mv %[1]s.old %[1]s") {
		emptied, nameless := !strings.Contains(script, "mv"), pick(r, r.hosts...)
		down := []*host{nameless}
		if !emptied { // The migrant's store got a new name when it was found stale, so etcd's backup has a value only for the other.
			down, nameless = []*host{migrant, without([]*host{nameless, hosts[1]}, migrant)[0]}, migrant
		}
		r.mark(fmt.Sprintf("etcd is emptied (%v) or restored, while hosts %v are down", emptied, down), pAnchorFails, pAnchorFails)
		r.shutDown(down...)
		e.kill()
		r.count("failure of the anchor")
		shell(script, e.dir())
		e.start()
		must(os.MkdirAll(nameless.runtime(), 0o700))
		r.refusesStore(newProgram, nameless, true)
		err := r.onStore(newProgram, nameless, "unanchor --lost")
		r.expect(pNeedsAnchor, err == nil, "`store unanchor --lost` failed: %v", err)
		each(down, r.boot)
		r.heal(pAnchorFails)
		told(false)
		sleep(floorRaised)
		r.plannedReboot(pAnchorFails) // It works only if the values are there again.
	}

	leaver := hosts[2]
	r.mark(fmt.Sprint("host ", leaver, " leaves the anchor, for the earlier build"), pOneElection, pNeedsAnchor)
	r.stop(leaver)
	r.refusesStore(newProgram, leaver, false)
	r.refusesStore(earlier+newProgram, leaver, false)
	err := r.onStore(newProgram, leaver, "unanchor --anchor "+leaver.anchor())
	r.expect(pNeedsAnchor, err == nil, "`store unanchor` failed: %v", err)
	r.anchored, r.programs = false, []string{r.bin + "/" + earlier + oldProgram, r.bin + "/" + earlier + newProgram}
	r.start(leaver)
	r.heal(pNeedsAnchor)
}
