package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// disasters are beyond what a group survives by itself. Each strikes one group of
// a cluster that has healed, and then does what the documents ask of an operator.
var disasters = []func(*group){(*group).recoverByForce, (*group).recoverByForce, (*group).foundAgain, (*group).loseEveryVolume}

// maybeDisaster puts some of the runs through a disaster.
func (w *world) maybeDisaster() {
	// The operator may have to vouch for any host, so none may have an old or damaged disk.
	doubted := slices.ContainsFunc(w.hosts, func(h *host) bool { return !h.honest() })
	if g := pick(w, w.groups...); w.chance(0.3) && !g.dissolved && !doubted {
		w.makeSound()
		for _, h := range w.hosts {
			h.founded = nil // from here on, only the disaster founds anything
		}
		pick(w, disasters...)(g)
		w.pass(max(0, w.busyUntil-w.now))
		w.calm()
		w.probeAll()
	}
}

// keepBusy sends requests to a history for a while, through those of the hosts that hold it. It returns at once.
func (g *group) keepBusy(through []*host, d time.Duration) {
	w := g.world
	w.busyUntil = max(w.busyUntil, w.now+d)
	for at := time.Duration(0); at < d && len(through) > 0; at += w.around(w.electionTimeout / 5) {
		w.after(at, func() {
			switch h := pick(w, through...); {
			case !h.holds(g):
			case w.openReads < maxOpenReads && w.chance(0.3):
				w.read(g, h)
			default:
				w.write(g, h, replica.Request{}, w.chance(0.5))
			}
		})
	}
}

func (h *host) holds(g *group) bool {
	if h.running == nil {
		return false
	}
	st, err := h.running.shard.Status(g.id)
	return err == nil && st.Incarnation == g.incarnation
}

// split cuts some hosts off from the rest until the next calm or heal, and returns the rest.
func (w *world) split(side []*host) (rest []*host) {
	rest = slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return slices.Contains(side, h) })
	for _, inside := range side {
		for _, outside := range rest {
			w.cut(inside, outside, time.Hour)
			w.cut(outside, inside, time.Hour)
		}
	}
	return rest
}

// attemptTask runs a task on a host, and returns how it ended.
func (h *host) attemptTask(g *group, name string, task replica.Task) (outcome error) {
	w, p, ended := h.world, h.running, false
	if p == nil {
		return replica.ErrStopped
	}
	p.enqueue(func() { p.runTask(g, name, task, func(err error) { outcome, ended = err, true }) })
	w.await(healingTime, func() error {
		if !ended && p.alive() {
			return fmt.Errorf("the %s of group %d has not ended on host %d", name, g.id, h.id)
		}
		return nil
	})
	if !ended {
		return errDied
	}
	return outcome
}

// recoverByForce cuts one replica off, recovers the group from it, and brings the others back.
// Those were only thought to be dead: they may have gone on with the old history all along.
func (g *group) recoverByForce() {
	w, members := g.world, g.liveMembers()
	if len(g.voterHosts()) < 2 {
		return
	}
	if w.chance(0.3) {
		if err := pick(w, members...).attemptTask(g, "recovery", replica.Recover(w.random.Uint64())); errors.Is(err, replica.ErrInvalid) {
			w.reach("recovery is refused while a leader is heard")
		}
	}
	survivor := pick(w, members...)
	g.keepBusy(members, w.electionTimeout)
	w.pass(w.between(w.electionTimeout/4, w.electionTimeout))
	rest := w.split([]*host{survivor})
	w.pass(w.electionTimeout) // so that no request for the old history is still to be sent to the survivor
	g.keepBusy(rest, 2*w.requestTimeout)
	w.await(healingTime, survivor.amiss)
	if w.chance(0.3) {
		survivor.crash(pick(w, killed, rebooted))
	}

	w.awaitWithHelp(func() error {
		w.group(g.id).survivor = survivor
		if w.chance(0.3) {
			survivor.stepsToCrash = 1 + w.random.IntN(6)
		}
		return survivor.attemptTask(w.group(g.id), "recovery", replica.Recover(w.random.Uint64()))
	})
	recovered := w.group(g.id)
	if recovered == g {
		w.fail("host %d reports that it has recovered group %d, and has stored no new incarnation", survivor.id, g.id)
	}
	recovered.keepBusy([]*host{survivor}, w.electionTimeout)
	w.pass(2 * w.requestTimeout) // so that no request for the old history is still to be sent to anyone

	w.heal()
	var refill raft.Change
	for _, h := range members {
		if h != survivor {
			refill.Add = append(refill.Add, h.id)
			h.stepsToCrash = pick(w, 0, 1+w.random.IntN(20))
		}
	}
	recovered.keepBusy(w.hosts, 2*w.electionTimeout)
	recovered.change(refill)
	for _, id := range refill.Add {
		recovered.change(raft.Change{Promote: []backend.HostID{id}})
	}
}

// change repeats a change of members until it is done.
func (g *group) change(c raft.Change) {
	g.world.awaitWithHelp(func() error {
		if p := g.leader(); p != nil {
			return p.attemptTask(g, "change", replica.ChangeMembers(c))
		}
		return fmt.Errorf("group %d has no leader to make the change %+v", g.id, c)
	})
}

// volume is a host's disk while it is not mounted, with what the observer knows of it.
type volume struct {
	disk    *disk.Sim
	images  map[backend.GroupID]image
	record  record
	loss    loss
	garbled bool
}

// unmount ends the host's process, and leaves it an empty folder to start on.
func (h *host) unmount(how ending) volume {
	h.crash(how)
	h.note("volume unmounted", "")
	v := volume{h.disk, h.images, h.record, h.loss, h.garbled}
	h.setDisk(disk.NewSim(h.world.random.Uint64()), map[backend.GroupID]image{})
	h.record, h.loss = newRecord(), loss{}
	return v
}

// mount ends the host's process, and starts the next on its own volume.
func (h *host) mount(v volume, how ending) {
	h.crash(how)
	h.note("volume mounted", "")
	h.setDisk(v.disk, v.images)
	h.record, h.loss = v.record, v.loss
	h.garbled = v.garbled
	h.start()
}

// loseEveryVolume starts every host on an empty folder, has the application call Create as if
// the group were new, and then gives the volumes back. One founder's mark must stop the founding.
func (g *group) loseEveryVolume() {
	w := g.world
	volumes, marked, witnessed := make([]volume, len(w.hosts)), make([]bool, len(w.hosts)), false
	for i, h := range w.hosts {
		how := pick(w, killed, killed, keptMarks, rebooted)
		marked[i] = how != rebooted && h.stored[g.id].Standing == backend.Proven
		witnessed = witnessed || (marked[i] && slices.Contains(g.founders, h.id))
		volumes[i] = h.unmount(how)
	}
	for i, h := range w.hosts {
		if h.start(); marked[i] && h.running.store.Accepted() {
			w.fail("host %d does not say that its volume is missing", h.id)
		}
	}
	if witnessed {
		w.reach("founding is tried while every volume is missing")
		for _, id := range g.founders {
			w.host(id).running.create(g, w.hosts)
		}
	}
	w.pass(2 * w.electionTimeout)
	for _, h := range w.hosts { // all at once, or the first to return would refill the rest
		h.crash(killed)
	}
	for i, h := range w.hosts {
		if h.mount(volumes[i], killed); marked[i] && h.stored[g.id].Standing != backend.Proven {
			w.fail("host %d has its volume back, and is %v in group %d", h.id, h.stored[g.id].Standing, g.id)
		}
	}
}

// foundAgain gives some hosts empty folders and no memory of the group, and founds it again
// on them behind a partition. When that heals, both histories are busy. Neither may take
// anything from the other, nor delete anything. Then the first gets its volumes back.
func (g *group) foundAgain() {
	w, first := g.world, pick(g.world, g.voterHosts()...)
	side, founders := []*host{first}, []backend.HostID{first.id}
	for _, id := range w.someHosts(min(len(w.hosts), pick(w, 0, 0, 2, 3))) {
		if id != first.id {
			side, founders = append(side, w.host(id)), append(founders, id)
		}
	}
	rest := w.split(side)
	var volumes []volume
	for _, h := range side {
		volumes = append(volumes, h.unmount(rebooted))
	}
	for _, h := range side {
		h.hearsOnly = g.id // or other groups would refill the empty folder, and count on it
		h.start()
	}
	w.pass(w.electionTimeout / 10) // for the messages that were on their way
	second := w.newHistory(g.id, g.kind, founders)
	first.running.create(second, side)
	w.await(healingTime, second.amiss)

	g.keepBusy(rest, 4*w.electionTimeout)
	second.keepBusy(side, 4*w.electionTimeout)
	w.pass(w.between(w.electionTimeout/10, 2*w.electionTimeout))
	w.heal()
	w.pass(4 * w.electionTimeout)
	if slices.ContainsFunc(g.voterHosts(), func(h *host) bool { return slices.Contains(rest, h) }) {
		w.reach("two histories meet")
		if st, _ := first.running.shard.Status(g.id); len(side) == 1 && st.Stopped == "" {
			w.fail("host %d is the only voter of a second history of group %d, and has not stopped", first.id, g.id)
		}
	}
	for _, h := range side {
		h.crash(killed)
	}
	for i, h := range side {
		h.hearsOnly = 0
		h.mount(volumes[i], rebooted)
	}
}
