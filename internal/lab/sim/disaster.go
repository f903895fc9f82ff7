package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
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
			h.proposes = nil // from here on, only the disaster founds anything
		}
		pick(w, disasters...)(g)
		w.pass(max(0, w.busyUntil-w.now))
		w.calm()
		w.probeAll()
	}
}

// keepBusy schedules requests to a history for the time d, through those of the given hosts that hold it. It returns at
// once.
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

// unmount ends the host's process, and leaves it an empty folder to start on.
func (h *host) unmount(how ending) {
	h.crash(how)
	h.note("volume unmounted", "")
	h.volume, h.held = h.newVolume(), true
}

// remount ends the host's process, and starts the next on its own volume.
func (h *host) remount(how ending) {
	h.crash(how)
	h.held = false
	h.start()
}

// loseEveryVolume starts every host on an empty folder, has the application join the cluster and call Create as if the
// group were new, and then gives the volumes back. Nobody has accepted those folders, so no group may be bootstrapped.
func (g *group) loseEveryVolume() {
	w := g.world
	marked := make([]bool, len(w.hosts))
	for i, h := range w.hosts {
		how := pick(w, killed, killed, keptMarks, rebooted)
		marked[i] = how != rebooted && h.stored[g.id].Standing == backend.Proven
		h.unmount(how)
	}
	for _, h := range w.hosts {
		h.start()
	}
	p, outcome := w.host(g.founders[0]).running, errors.New("the founding has not ended")
	p.join(ourCluster, false)
	p.propose(g, w.hosts, func(err error) { outcome = err })
	w.await(healingTime, func() error {
		if errors.Is(outcome, raft.ErrNotAccepted) || errors.Is(outcome, replica.ErrInvalid) { // or the level is too high for a release
			return nil
		}
		return fmt.Errorf("with every volume missing, Create of group %d gives: %w", g.id, outcome)
	})
	w.reach("founding is refused while every volume is missing")
	for _, h := range w.hosts { // all at once, or the first to return would refill the rest
		h.crash(killed)
	}
	for i, h := range w.hosts {
		if h.remount(killed); marked[i] && h.stored[g.id].Standing != backend.Proven {
			w.fail("host %d has its volume back, and is %v in group %d", h.id, h.stored[g.id].Standing, g.id)
		}
	}
}

// join makes a host with an empty folder part of a cluster.
func (p *process) join(cluster uint64, accepted bool) {
	p.lineage.accepted = accepted
	if err := p.store.SetClusterID(cluster, accepted); err != nil {
		p.world.fail("host %d cannot join a cluster: %v", p.id, err)
	}
}

// foundAgain gives some hosts empty folders, and bootstraps the group again on them behind a partition. That happens
// either in the same cluster, where the operator accepts the wrong disks, or in a second cluster of the same name. When
// the partition heals, both histories are busy. Neither may take anything from the other, nor stop, nor delete
// anything. Then the first history gets its volumes back.
func (g *group) foundAgain() {
	w, first := g.world, pick(g.world, g.voterHosts()...)
	side, c := []*host{first}, charter{kind: g.kind, founders: []backend.HostID{first.id}, level: backend.FirstLevel}
	for _, id := range w.someHosts(min(len(w.hosts), pick(w, 0, 0, 2, 3))) {
		if id != first.id {
			side, c.founders = append(side, w.host(id)), append(c.founders, id)
		}
	}
	c.cluster = pick[uint64](w, ourCluster, otherCluster)
	rest := w.split(side)
	for _, h := range side {
		h.unmount(rebooted)
	}
	w.pass(w.electionTimeout / 10) // for the messages that were on their way
	for _, h := range side {
		h.hearsOnly = g.id // or other groups would refill the empty folder, and count on it
		if h.running == nil {
			h.start()
		}
		h.running.join(c.cluster, true)
	}
	second := w.newHistory(g.id, c)
	w.wanted[g.id-1] = second
	first.running.create(second, side)
	w.await(healingTime, second.amiss)

	g.keepBusy(rest, 4*w.electionTimeout)
	second.keepBusy(side, 4*w.electionTimeout)
	w.pass(w.between(w.electionTimeout/10, 2*w.electionTimeout))
	w.heal()
	refusals := w.reached["stranger is refused"]
	w.pass(4 * w.electionTimeout)
	if slices.ContainsFunc(g.voterHosts(), func(h *host) bool { return slices.Contains(rest, h) }) {
		switch st, _ := first.running.shard.Status(g.id); {
		case c.cluster == ourCluster && len(st.OtherHistory) > 0:
			w.reach("two histories meet")
		case c.cluster == otherCluster && w.reached["stranger is refused"] > refusals:
			w.reach("two clusters meet")
		default:
			w.fail("host %d has a second history of group %d, and nobody reports it", first.id, g.id)
		}
	}
	w.probe(second)
	for _, h := range side {
		h.crash(killed)
	}
	for _, h := range side {
		h.hearsOnly = 0
		h.revokeAcceptance(c.cluster)
		h.remount(rebooted)
	}
}
