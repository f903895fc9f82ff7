package main

// These stages save a whole fleet under load, and restore it beside the live one.

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// drillShift puts a drill's hosts, which have the live ones' ids, on other machines.
const drillShift = 20

func (r *run) backupFolder() string { return r.scratch() + "/backups" }

func (r *run) savedBackups() []string {
	list, _ := filepath.Glob(r.backupFolder() + "/backup-*")
	return list
}

// saveFleet runs `afloat backup` once, and returns the interval in which it ran.
func (r *run) saveFleet(p promise) interval {
	from := now()
	if err := r.afloat("backup --to %s", r.backupFolder()); err != nil {
		r.giveUp([]promise{p}, "`afloat backup` failed, though every group has a quorum: %v", err)
	}
	r.count("backup of the fleet")
	return interval{from, now()}
}

// drill starts a second fleet on empty disks, with the live one's name and certificates. It is judged like any other, and its findings are the stage's.
func (r *run) drill(s shape, do func(d *run)) {
	r.count("drill")
	s.shift, s.tls = drillShift*r.Faults["drill"], r.tls
	d := &run{bin: r.bin, out: fmt.Sprint(r.out, "/drill-", r.Faults["drill"]), tag: r.tag, random: r.random, events: r.events, featuresFrom: r.featuresFrom}
	d.result = result{Stage: r.Stage, Seed: r.Seed, Exercised: map[promise]bool{}, Faults: map[string]int{}, Counts: map[string]int{}, Formats: map[int]bool{}}
	must(os.Mkdir(d.out, 0o755))
	d.startEmpty(s)
	if d.attempt(func() { do(d) }); d.load != nil {
		d.attempt(d.conclude)
		r.locked(func() { d.Stalls = slices.Clone(r.Stalls) })
		d.judge()
	} else {
		d.checkLogs()
	}
	d.kill(d.all...)
	r.locked(func() {
		maps.Copy(r.Exercised, d.Exercised)
		for _, f := range d.Broken {
			r.Broken = append(r.Broken, finding{f.Promises, "in the drill, " + f.Text})
		}
		r.Doubts, r.Notes = append(r.Doubts, d.Doubts...), append(r.Notes, d.Notes...)
		for what, n := range d.Counts {
			r.Counts[what] += n
		}
		for what, n := range d.Faults {
			r.Faults[what] += n
		}
	})
}

// untilAnswered asks the hosts in turn, and records nothing.
func (r *run) untilAnswered(p promise, q *request) (got reply) {
	lines := map[*host]*line{}
	defer (&client{lines: lines}).close()
	return r.untilAnsweredOn(lines, p, q)
}

func (r *run) untilAnsweredOn(lines map[*host]*line, p promise, q *request) (got reply) {
	var err error
	for i, deadline := q.Group, now()+healLimit; now() < deadline; i++ {
		if h := r.hosts[i%len(r.hosts)]; r.payments {
			got, err = askPayments(h, q)
		} else {
			if lines[h] == nil {
				lines[h] = r.lineTo(h)
			}
			if got, err = lines[h].do(append([]string{"TAG", "1"}, q.args...)...); len(got.items) == 4 {
				got = got.items[3]
			}
		}
		if err == nil && !got.failed {
			return got
		}
		sleep(0.005)
	}
	r.broke([]promise{p}, "%s of %s got no answer in %v: %s %v", q.Op, q.Object, healLimit, got.text, err)
	return reply{failed: true}
}

// readRestored reads every key of the live fleet from the restored one. A backup is a linearizable read of each key,
// so the answers enter the live history as reads that lasted as long as the backup did.
func (r *run) readRestored(d *run, saved interval, p promise) {
	each(r.load.groups, func(g *group) {
		c := r.load.newClient(g, nil, false, "")
		defer c.close()
		g.mu.Lock()
		keys := slices.Sorted(maps.Keys(g.keys))
		g.mu.Unlock()
		for _, key := range keys {
			q := c.request(opGet, key, "")
			got := d.untilAnsweredOn(c.lines, p, q)
			if got.failed {
				return
			}
			q.Call, q.Return, q.Reply = saved.From, saved.To, digest(got.text)
			r.load.mu.Lock()
			r.load.history = append(r.load.history, &q.attempt)
			r.load.mu.Unlock()
		}
		r.locked(func() { r.Counts["keys read from a restore"] += len(keys) })
	})
}

// fleetBackup drills twice: from a backup in mid-rollout, and from one after the commit.
func fleetBackup(r *run) {
	r.found(shape{groups: 4, start: "v1", tls: true})
	r.ordinaryLoad(24)
	hosts := shuffled(r, r.hosts...)
	r.roll("forward --hosts " + ids(hosts[:2]))
	r.saveAndDrill(shape{groups: 1, size: 3, voters: 3}, "flat", "cut off", func(two ...*host) { r.cutOff(two...) }, func(...*host) { r.drop() })
	r.roll("forward")
	r.featuresFrom = now()
	r.roll("commit --yes")

	r.mark("a backup without a quorum", 0)
	before := r.savedBackups()
	r.kill(hosts[:3]...)
	err := r.afloat("backup --patience 2s --to %s", r.backupFolder())
	r.expect(pBackupChecked, err != nil && slices.Equal(before, r.savedBackups()), "without a quorum, `afloat backup` said %v, and left %v", err, r.savedBackups())
	each(hosts[:3], r.start)
	r.heal()

	r.mark("backups are killed", pOneElection)
	for range 4 {
		op := r.begin("backup --to %s", r.backupFolder())
		time.Sleep(r.between(0.03, 0.3))
		op.interrupt()
		err := r.afloat("backup check --from %s", r.backupFolder())
		r.expect(pBackupChecked, err == nil, "after a backup was killed, the last one fails its check: %v", err)
	}
	r.saveAndDrill(shape{groups: 1, size: 3, voters: 3, start: "v2-flat"}, "pebble", "frozen and unpowered", func(two ...*host) {
		r.signal(syscall.SIGSTOP, two[0])
		r.powerOff(two[1])
	}, func(two ...*host) {
		r.signal(syscall.SIGCONT, two[0])
		r.boot(two[1])
	})
}

// saveAndDrill takes a backup just after two hosts have failed, one of them a leader. The restore of that backup is
// interrupted, and clients try to read the restored fleet from its first moment on.
func (r *run) saveAndDrill(s shape, backend, how string, fail, mend func(...*host)) {
	var paid []*request
	for _, g := range r.load.groups {
		c := r.load.newClient(g, r.hosts[0], true, "")
		paid = append(paid, c.identify(c.request(opAdd, fmt.Sprint(g.tag, "paid", c.name), "7")))
		c.deliver(paid[len(paid)-1])
		c.close()
	}
	leader := r.anyLeader()
	two := []*host{leader, pick(r, without(r.hosts, leader)...)}
	r.mark(fmt.Sprintf("a backup, with hosts %v %s", two, how), pTwoSilent, pFleetBackup)
	fail(two...)
	sleep(0.7)
	saved := r.saveFleet(pFleetBackup)
	mend(two...)
	r.heal()

	r.mark("a drill", pLiveDrill, pLiveDrill)
	restore := fmt.Sprintf("restore --from %s --yes", r.backupFolder())
	r.expect(pRestore, r.afloat("%s --patience 2s", restore) != nil, "a restore onto the live fleet succeeded")
	r.drill(s, func(d *run) {
		d.groups = r.groups // The backup gives them.
		d.refusesDamage(restore)
		read := make(chan struct{})
		go func() {
			defer close(read)
			r.readRestored(d, saved, pRestore)
		}()
		op := d.begin("%s", restore)
		for _, h := range shuffled(d, d.hosts...)[:2] {
			time.Sleep(d.between(0.1, 0.5))
			op.interrupt()
			d.stopped(pick(d, true, false), h)(h)
			op.resume()
			d.await("up", func(fleetStatus) bool { return h.get("report", &struct{}{}) == nil }, pRestore)
		}
		d.vouchIfAsked(op)
		op.finish(pRestore)
		<-read
		for _, q := range paid {
			got := d.untilAnswered(pRestore, q)
			d.expect(pFleetBackup, got.text == "7", "a saved write of 7 was sent again under its id, and got %q", got.text)
		}
		d.heal(pRestore)
		status := d.settle()
		d.expect(pRestore, status.ClusterID != r.clusterID && status.all(d.hosts, func(h hostStatus) bool { return h.Storage.Authority == backend }) &&
			status.Groups.MinLevel == r.status().Groups.MinLevel, "the restored fleet should be a new cluster on %s, at the live one's level: %+v", backend, status)

		l := d.connect()
		l.clients.Store(uint64(d.shift) << 32) // Their request ids differ from the live clients'.
		for _, g := range l.groups {
			g.tag += "drill"
		}
		l.startClients()
		d.mark("the restore is run again", pOneElection, pRestore)
		d.insist(pRestore, "%s", restore)
		before := r.savedBackups()
		err := d.afloat("backup --to %s", r.backupFolder())
		d.expect(pBackupChecked, err != nil && slices.Equal(before, r.savedBackups()), "a backup of the drill into the live fleet's folder said %v", err)
		d.inject("restored", blackout, d.hosts[0], pRestore)
	})
	r.expect(pLiveDrill, r.settle().ClusterID == r.clusterID, "after the drill, the live fleet has another id")
}

// refusesDamage demands that a restore is refused if a file of the last backup has a flipped bit, and if a file is
// missing. It undoes both faults.
func (r *run) refusesDamage(restore string) {
	var files []string
	must(filepath.WalkDir(slices.Max(r.savedBackups()), func(name string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, name)
		}
		return err
	}))
	for _, missing := range []bool{false, true} {
		file := pick(r, files...)
		sound, err := os.ReadFile(file)
		must(err)
		damaged, at := slices.Clone(sound), r.random.IntN(len(sound))
		damaged[at] ^= 1
		if must(os.WriteFile(file, damaged, 0o600)); missing {
			must(os.Remove(file))
		}
		for _, line := range []string{"backup check --from " + r.backupFolder(), restore} {
			r.expect(pBackupChecked, r.afloat("%s", line) != nil, "`%s` succeeded, though byte %d of %s was changed; the file was missing: %v", line, at, file, missing)
		}
		must(os.WriteFile(file, sound, 0o600))
	}
}

// vouchIfAsked vouches if a restore has failed and asks for that, so that the rest of the drill is checked too.
func (r *run) vouchIfAsked(restore *operation) {
	asks := regexp.MustCompile(`Error: .*vouch`)
	for deadline := now() + healLimit; now() < deadline && !asks.MatchString(restore.out.String()); {
		select {
		case <-restore.done:
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
	r.broke([]promise{pRestore}, "running the restore again was not enough: %s", tail(restore.out.String()))
	r.vouch(r.hosts)
}
