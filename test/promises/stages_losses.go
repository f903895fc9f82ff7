package main

// In these stages a store loses a sector, or a machine is restored together with its memory.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const sector = 512

// loseSector zeroes the first whole sector after a text in a backend's log, and reports whether it found the text.
func loseSector(h *host, backend, text string) bool {
	name, at := findInLog(h, backend, text)
	if name == "" {
		return false
	}
	f, err := os.OpenFile(name, os.O_RDWR, 0)
	must(err)
	_, err = f.WriteAt(make([]byte, sector), int64(at/sector+1)*sector)
	must(errors.Join(err, f.Sync(), f.Close()))
	return true
}

// lostSectors zeroes a sector in the middle of a stopped host's log, inside one group's entry, on flat and on Pebble.
// The entry's quorum needed this host, whose vote could therefore lose it. The host must come back without any command.
func lostSectors(r *run) {
	r.found(shape{groups: 4, start: "v2-flat", flags: []string{"--keep-log", "256MiB"}})
	l := r.ordinaryLoad(1)
	for i, h := range shuffled(r, r.hosts...)[:2] {
		backend := []string{"flat", "pebble"}[i]
		h.mayDie = true
		if backend == "pebble" {
			r.insist(pRunAgain, "storage migrate --host %d --to pebble", h.id)
			r.insist(pRunAgain, "storage drop --yes --host %d", h.id) // or the mirror would have every byte
		}
		others := shuffled(r, without(r.hosts, h)...)
		r.mark(fmt.Sprintf("hosts %v cut off", others[:2]), pTwoSilent)
		r.cutOff(others[:2]...)
		sleep(2.5)
		c := l.newClient(l.groups[0], h, false, streamBallast)
		w := c.soleWrite(8 * sector)
		value := w.args[2]
		c.deliver(c.identify(w))
		c.close()
		sleep(1) // so that every group has entries behind it

		r.mark(fmt.Sprintf("host %v loses a sector of its log, on %s", h, backend), 0, pSalvage, pDamage)
		r.count("lost sector")
		stopped := now()
		up := r.stopped(pick(r, true, false), h)
		if !loseSector(h, backend, value[:32]) && !loseSector(h, backend, value[100:132]) { // the first may span two blocks
			r.doubt("the log of host %d lacks the value", h.id)
		}
		r.exportDamaged(h, backend, stopped)
		r.cutOff(others[2:]...)
		up(h)
		sleep(6)
		r.drop()
		from := now()
		back := r.becomes(returnLimit, r.healthy)
		if r.expectInTime(pSalvage, interval{from, now()}, back, "on %s, host %d did not come back after its log had lost a sector", backend, h.id); !back {
			r.kill(h)
			r.wipeDisk(h)
			r.start(h)
		}
		r.heal()
	}
}

// exportDamaged exports a store in which only group 1 was touched. Every other group's writes must be there, also those behind the damage.
func (r *run) exportDamaged(h *host, backend string, stopped time.Duration) {
	file := h.disk.root + "/salvaged"
	said, err := r.offline(newProgram, "store export --data %s --out %s", h.store(), file)
	r.note("on %s, the export of a damaged store said: %s", backend, tail(said))
	r.expect(pSalvage, err != nil, "on %s, the export of a store that had lost a sector reported success", backend)
	var exported []byte
	names, _ := filepath.Glob(file + "*")
	for _, name := range names {
		data, err := os.ReadFile(name)
		must(err)
		exported = append(exported, unframed(data)...)
	}
	r.judges = append(r.judges, func(history []*attempt) {
		var saved, missing int
		for _, a := range history {
			// The host had caught up before the cut, and every write since has needed it.
			if a.Sole && a.Group != 1 && a.Stream == "" && a.Error == "" && !a.Replay && a.Return < stopped {
				if saved++; !bytes.Contains(exported, []byte(a.Value)) {
					missing++
				}
			}
		}
		r.Counts["writes sought in backups"] += saved
		r.expect(pSalvage, saved > 0 && missing == 0, "on %s, the export of host %d lacks %d of %d writes to groups that the damage did not touch: %s", backend, h.id, missing, saved, tail(said))
	})
}

// restoredMemory restores a host's disk together with its runtime folder, as a snapshot of a whole machine would, in a
// position where its vote would lose writes.
func restoredMemory(r *run) {
	r.found(shape{groups: 4, start: pick(r, "v1", "v2", "committed")})
	r.ordinaryLoad(1)
	for _, h := range shuffled(r, r.hosts...)[:2] {
		h.mayDie = true
		r.mark(fmt.Sprint("a snapshot of the machine of host ", h), pImpaired)
		r.standStill([]*host{h}, func(h *host) { shell("cd %s; cp -a disk copy; cp -a runtime memory", h.disk.root) })
		r.heal()
		sleep(1) // its peers hear it since
		r.splitAndHeal("restored memory", h, false, func(h *host) {
			r.restoreDisk(h)
			shell("cd %s; rm -rf runtime; mv memory runtime", h.disk.root)
			r.count("restored memory")
		}, pRestoredMemory)
		r.expect(pRestoredMemory, r.saidMemory(h), "host %d never said that it was put back", h.id)
	}

	h := pick(r, r.hosts...)
	r.mark(fmt.Sprint("a second process tries the store of host ", h, ", whose mark is then deleted"), pOneElection, pOneProcess)
	ctx, cancel := context.WithTimeout(context.Background(), returnLimit)
	defer cancel()
	shell("mkdir -m 700 %s/second", r.scratch())
	line := fmt.Sprintf("%s --runtime-dir %s/second --listen-raft 127.0.0.1:7101 --listen-client 127.0.0.1:7001 --listen-admin 127.0.0.1:7201", strings.Join(r.hostArgs(h), " "), r.scratch())
	err := r.execute(ctx, &output{}, newProgram, line)
	r.expect(pOneProcess, err != nil && ctx.Err() == nil, "a second process on the live store of host %d said: %v", h.id, err)
	marks, _ := filepath.Glob(h.runtime() + "/*")
	// A note of the last batch is written only for a mirror that needs one, and one of an acceptance matters only until the store
	// has caught up. What each is for is tried below.
	marks = slices.DeleteFunc(marks, func(name string) bool { return filepath.Ext(name) == ".batch" || filepath.Ext(name) == ".accepted" })
	shell("rm -r %s", h.runtime())
	from := now()
	sleep(pauseLimit.Seconds())
	again, _ := filepath.Glob(h.runtime() + "/*")
	r.expectInTime(pOneProcess, interval{from, now()}, len(marks) > 0 && len(without(marks, again...)) == 0, "the runtime folder had %v, and %v after its deletion has %v", marks, pauseLimit, again)
	restart := killed
	restart.strike = func(r *run, h *host) {
		killed.strike(r, h)
		r.expect(pOneProcess, r.await("healthy", r.healthy, pHeals).of(h).Accepted, "after its runtime folder was deleted, host %d is no longer accepted", h.id)
	}
	r.inject("a deleted mark", restart, h)
	if r.shape.start == "v2" {
		r.awaitDualWriting("pebble")
		shell("rm -r %s", h.runtime())
		sleep(pauseLimit.Seconds())
		r.kill(h)
		err := r.onStore(oldProgram, h, "rollback")
		if r.expect(pOldAlone, err == nil, "after its runtime folder was deleted, the old program did not take host %d back: %v", h.id, err); err == nil {
			h.release = "v1"
		}
		r.start(h)
		r.heal(pOldAlone)
	}
}

// saidMemory reports whether a host has ever logged that its machine was restored with its memory.
func (r *run) saidMemory(h *host) bool {
	log, _ := os.ReadFile(r.logFile(h)) // a spare may have none
	return bytes.Contains(log, []byte("put back together with its memory"))
}
