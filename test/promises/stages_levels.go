package main

// These stages read what the hosts have stored, in the canonical form of docs/internals/formats/canonical.md.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const kindMembers, kindPropose, kindActivate, kindCompressed = 2, 4, 5, 7

type varints []byte

func (v *varints) next() uint64 {
	n, size := binary.Uvarint(*v)
	*v = (*v)[size:]
	return n
}

func (v *varints) bytes() (data varints) {
	n := v.next()
	data, *v = (*v)[:n], (*v)[n:]
	return data
}

type storedEntry struct {
	group, index, kind, level uint64 // the higher of its two levels
	data                      varints
}

// stored returns the groups of a backup, and their entries.
func stored(file string) (groups []uint64, entries []storedEntry) {
	data, err := os.ReadFile(file)
	must(err)
	for data = data[20+8:]; data[0] != 'Z'; {
		size := binary.BigEndian.Uint32(data[1:])
		switch body := varints(data[5:][:size]); data[0] {
		case 'R':
			body.next()
			groups = append(groups, body.next())
		case 'E':
			index, _, kind := body.next(), body.next(), body.next()
			entries = append(entries, storedEntry{groups[len(groups)-1], index, kind, max(body.next(), body.next()), body.bytes()})
		}
		data = data[5+size+4:]
	}
	return groups, entries
}

// voters returns the old and the new voters of a membership entry. They differ if the membership is joint.
func (e storedEntry) voters() (before, after []uint64) {
	for range e.data.next() {
		host, role, _ := e.data.next(), e.data.next(), e.data.next()
		if role&4 != 0 {
			e.data.bytes()
		}
		if role &= 3; role == 1 || role == 3 {
			before = append(before, host)
		}
		if role == 1 || role == 2 {
			after = append(after, host)
		}
	}
	return before, after
}

// levels replaces a host and writes what compresses well, first with every host on the new release, and then after the commit.
func levels(r *run) {
	r.found(shape{groups: 2, size: 3, voters: 3, spares: 2, start: "v2", flags: []string{"--keep-log", "256MiB"}})
	l := r.ordinaryLoad(1)
	leaving := shuffled(r, r.hosts...)
	witness := leaving[2]
	// work returns how often the witness's log then has each thing that needs level 2.
	work := func(phase string, old, heir *host) map[string]int {
		r.mark(phase, pOneElection, pRepair)
		r.join(heir, old.zone, "v2")
		old.mayDie = true
		r.insist(pRepair, "host replace --host %d --with %d", old.id, heir.id)
		r.hosts = without(r.hosts, old)
		r.kill(old)
		for _, g := range l.groups {
			c := l.newClient(g, witness, true, streamBallast)
			c.deliver(c.identify(c.request(opSet, g.tag+"compressible", strings.Repeat(phase, 1000))))
			c.close()
		}
		r.inject(phase, pick(r, killed, unpowered), heir)
		r.backUp(witness)
		_, entries := stored(witness.disk.root + "/backup")
		found, last := map[string]int{}, map[uint64][]uint64{}
		for _, e := range entries {
			switch e.kind {
			case kindMembers:
				before, after := e.voters()
				if !slices.Equal(before, after) {
					found[fmt.Sprint("joint in group ", e.group)]++
				}
				changed := len(without(before, last[e.group]...)) + len(without(last[e.group], before...))
				r.expect(pJoint, last[e.group] == nil || changed <= 1, "entry %d of group %d goes from the voters %v to %v in one step", e.index, e.group, last[e.group], before)
				last[e.group] = after
			case kindPropose, kindActivate:
				found["about a level"]++
			case kindCompressed:
				found["compressed"]++
			}
			if e.level > 1 {
				found["above level 1"]++
			}
		}
		if len(last) <= r.groups {
			r.doubt("%s, the log has the changes of only %d groups", phase, len(last))
		}
		r.note("%s, of %d entries these need level 2: %s", phase, len(entries), show(found))
		return found
	}

	found := work("before the commit", leaving[0], r.all[3])
	r.expect(pNothingAbove, len(found) == 0, "before the commit, the log has these entries: %s", show(found))
	r.insist(pRunAgain, "rollout forward") // for the new host
	r.insist(pRunAgain, "rollout commit --dry-run")
	for _, h := range r.hosts {
		r.kill(h)
		out, err := r.offline(newProgram, "store inspect --json --data %s", h.store())
		type level struct{ Protocol, App int }
		var store struct {
			Floor    int `json:"protocol_floor"`
			Floors   map[string]level
			Replicas []struct {
				Snapshot struct{ Active, Pending level }
			}
		}
		json.NewDecoder(strings.NewReader(out)).Decode(&store) // if that fails, there are no replicas
		highest := store.Floor
		for _, floor := range store.Floors {
			highest = max(highest, floor.Protocol, floor.App)
		}
		for _, its := range store.Replicas {
			highest = max(highest, its.Snapshot.Active.Protocol, its.Snapshot.Active.App, its.Snapshot.Pending.Protocol, its.Snapshot.Pending.App)
		}
		r.expect(pNothingAbove, err == nil && highest == 1, "before the commit, the highest level in the store of host %d is %d: %v", h.id, highest, err)
		r.start(h)
		r.heal()
	}

	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
	found = work("after the commit", leaving[1], r.all[4])
	for _, id := range r.groupIDs() {
		r.expect(pJoint, found[fmt.Sprint("joint in group ", id)] > 0, "after the commit, group %d swapped a host with no joint membership", id)
	}
	if found["compressed"] == 0 || found["about a level"] == 0 || found["above level 1"] == 0 {
		r.doubt("even after the commit the rig finds only this, so it may be blind: %s", show(found))
	}
}

// unreadableGroup takes backups of a host just after the snapshot of one of its groups has rotted.
func unreadableGroup(r *run) {
	r.found(shape{groups: 3, start: "v1"})
	l := r.connect()
	c := l.newClient(l.groups[1], r.hosts[0], true, streamBallast)
	defer c.close()
	w := c.soleWrite(1000)
	early := w.args[2][:64]
	c.deliver(c.identify(w))
	l.weighDown(c.group, 8<<20)
	l.startClients()
	// A host that runs can make a new snapshot from its memory. One that restarts, and is cut off, cannot.
	for i, h := range shuffled(r, r.hosts...)[:2] {
		r.expect(pImport, r.nightly(h, "is sound"), "the backup of host %d failed on a healthy fleet", h.id)
		r.mark(fmt.Sprint("a snapshot of host ", h, " rots"), pImpaired, pDamage)
		r.standStill([]*host{h}, func(h *host) {
			if r.count("rotten snapshot"); spoil(h, early, ".blob") == 0 {
				r.doubt("no snapshot of host %d has the first value", h.id)
			}
		})
		if i == 1 {
			r.kill(h)
			r.cutOff(h)
			r.start(h)
			sleep(2)
		}
		file := h.disk.root + "/backup"
		said, err := r.offline(newProgram, "storage backup --timeout 30s --host %d --out %s", h.id, file)
		if err != nil {
			file += ".incomplete"
		}
		r.note("with a rotten snapshot, and cut off %v, the backup said: %s", i == 1, tail(said))
		if data, _ := os.ReadFile(file); data == nil {
			r.expect(pLeavesOut, false, "one rotten snapshot of host %d left no backup at all: %v", h.id, err)
		} else {
			groups, _ := stored(file)
			lacks := without([]uint64{1, 2, 3, directoryGroup}, groups...)
			leftOut := slices.Equal(lacks, []uint64{2}) && err != nil && strings.Contains(said, "group 2")
			r.expect(pLeavesOut, leftOut || len(lacks) == 0 && bytes.Contains(data, []byte(early)) && i == 0, "the backup of host %d lacks the groups %v, and said: %s", h.id, lacks, tail(said))
			_, err = r.offline(newProgram, "store import --host %d --in %s --data %s/scratch", h.id, file, h.disk.root)
			r.expect(pLeavesOut, err == nil, "the backup of host %d cannot be imported: %v", h.id, err)
		}
		r.drop()
		r.heal(pDamage)
	}
}

// setAside returns a checksum of each file that a host has quarantined.
func setAside(h *host) []string {
	names, _ := filepath.Glob(h.store() + "/set-aside/group-*")
	for i, name := range names {
		data, _ := os.ReadFile(name) // one that has gone will differ
		names[i] += " " + digest(string(data))
	}
	return names
}
