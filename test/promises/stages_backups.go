package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"time"
)

// nightly takes a host's backup under a fixed name, as a scheduled job does. A success must hold every write that was
// acknowledged before it began, and a failure must leave the last good file alone.
func (r *run) nightly(h *host, when string) (succeeded bool) {
	file := h.disk.root + "/backup"
	before, _ := os.ReadFile(file) // there may be none yet
	from := now()
	err := r.afloat("storage backup --timeout 30s --host %d --out %s", h.id, file)
	after, _ := os.ReadFile(file)
	r.count("backup")
	if when != "is sound" {
		r.note("the backup of a host that %s succeeded: %v", when, err == nil)
	}
	if err != nil {
		r.expect(pWholeBackup, bytes.Equal(before, after), "the backup of host %d, which %s, failed and yet replaced the good file: %v", h.id, when, err)
		return false
	}
	// The canonical form has each key and value as plain bytes, in a log entry or in a snapshot, and the value is near
	// its key.
	var near []byte
	for _, piece := range bytes.Split(unframed(after), []byte(keyMark+"sole"))[1:] {
		near = append(near, piece[:min(len(piece), 100)]...)
	}
	size := len(after)
	r.judges = append(r.judges, func(history []*attempt) {
		var saved int
		var missing []*attempt
		for _, a := range history {
			if a.Sole && a.Stream == "" && a.Error == "" && !a.Replay && a.Return < from {
				if saved++; !bytes.Contains(near, []byte(a.Value)) {
					missing = append(missing, a)
				}
			}
		}
		if r.Counts["writes sought in backups"] += saved; saved == 0 {
			r.doubt("no write was acknowledged before the backup of a host that %s", when)
		}
		if r.exercise(pWholeBackup); missing != nil {
			r.broke([]promise{pWholeBackup}, "the backup of host %d, which %s, began at %.3f s and succeeded with %d bytes, but lacks %d of %d acknowledged writes; the first is %v",
				h.id, when, from.Seconds(), size, len(missing), saved, missing[0])
		}
	})
	return true
}

// unframed joins the bodies of a backup's records. A snapshot is cut into a record for each MiB, also in the middle of a key or a value.
func unframed(backup []byte) (bodies []byte) {
	const head, sum = 5, 4 // a tag and a length, and a CRC
	_, rest, _ := bytes.Cut(backup, []byte("AFLOATC1"))
	for len(rest) >= head {
		end := head + int(binary.BigEndian.Uint32(rest[1:]))
		if len(rest) < end+sum {
			break
		}
		bodies, rest = append(bodies, rest[head:end]...), rest[end+sum:]
	}
	return bodies
}

// backups takes backups of hosts that are behind in every way, and at last restores the fleet from a single one.
func backups(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "v2", "committed")})
	l := r.ordinaryLoad(2)
	sleep(1)
	sound := func(h *host) {
		r.expect(pImport, r.nightly(h, "is sound"), "the backup of host %d failed on a healthy fleet", h.id)
	}
	for _, h := range r.hosts {
		sound(h)
	}
	for _, f := range shuffled(r,
		fault{name: "cut", strike: func(r *run, h *host) {
			r.cutOff(h)
			sleep(0.5) // it still takes itself for the leader
			r.nightly(h, "is cut off")
			r.drop()
		}},
		fault{name: "pause", strike: func(r *run, h *host) {
			r.signal(syscall.SIGSTOP, h)
			sleep(2)
			time.AfterFunc(200*time.Millisecond, func() { r.signal(syscall.SIGCONT, h) })
			r.nightly(h, "wakes from a pause")
		}},
		fault{name: "slow disk", strike: func(r *run, h *host) {
			if r.capDisk(h, 5) {
				sleep(0.7)
				r.nightly(h, "has a slow disk")
				r.capDisk(h, 0)
			}
		}},
		fault{name: "wipe", strike: func(r *run, h *host) {
			r.kill(h)
			r.wipeDisk(h)
			r.cutOff(h)
			r.start(h)
			sleep(1.5)
			r.nightly(h, "is empty and cut off")
			r.drop()
			r.nightly(h, "is being refilled")
		}},
		fault{name: "restore", prepare: (*run).copyDisk, strike: func(r *run, h *host) {
			r.powerOff(h)
			r.restoreDisk(h)
			r.cutOff(h)
			r.boot(h)
			sleep(1.5)
			r.nightly(h, "has rebooted on an old disk")
			r.drop()
		}},
	) {
		f.bound = pImpaired
		h := r.leader(1 + r.random.IntN(r.groups))
		r.inject("backups", f, h)
		sound(h)
	}

	r.mark("a blackout, after which no volume is mounted", 0, pSynced)
	r.powerOff(r.hosts...)
	each(r.hosts, func(h *host) { shell("cd %s; mv store volume; mkdir store", h.disk.dir()) })
	each(r.hosts, r.boot)
	sleep(2)
	r.nightly(pick(r, r.hosts...), "has no volume, like all others")
	r.kill(r.hosts...)
	each(r.hosts, func(h *host) { shell("cd %s; rm -r store; mv volume store", h.disk.dir()) })
	each(r.hosts, r.start)
	r.heal()

	// The clients stop first, so nothing may be missing. The operator believes the first backup that succeeds.
	hosts := shuffled(r, r.hosts...)
	r.mark(fmt.Sprint("host ", hosts[0], " is cut off"), pImpaired, pRestoreFleet)
	r.cutOff(hosts[0])
	sleep(3)
	r.mark("the fleet is restored from one backup", 0, pRestoreFleet)
	l.stop()
	source := hosts[0]
	if !r.nightly(source, "is cut off") {
		source = hosts[1]
		sound(source)
	}
	r.kill(r.hosts...)
	r.drop()
	each(r.hosts, r.wipeDisk)
	r.importBackup(source)
	each(r.hosts, r.start)
	r.insist(pRestoreFleet, "host accept --yes --timeout 20s --host %d", source.id)
	sleep(2)
	each(r.hosts, func(h *host) { r.afloat("host accept --yes --timeout 10s --host %d", h.id) }) // an empty host may have no cluster yet
	for _, id := range r.groupIDs() {
		r.insist(pRestoreFleet, "group recover --yes --group %d", id)
	}
	r.heal(pRestoreFleet)
	l.startClients()
}
