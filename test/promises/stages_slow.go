package main

// In these stages state machines are slow, or everything is.

import (
	"os"
	"sync"
	"time"
)

const pNoFlapping promise = 478

func init() {
	stages = append(stages,
		stage{name: "slow-machine-leader", run: slowMachineLeader},
		stage{name: "all-slow", run: allSlow},
	)
}

// onePlantedGroup is oneGroup on a build whose state machines slowMachine can slow down.
func (r *run) onePlantedGroup() (g *group, leader *host, followers []*host) {
	must(os.Setenv("SLOW_MACHINES", r.scratch()))
	r.found(shape{groups: 1, start: "v2", programs: []string{r.install("v1", oldProgram, ""), r.install("v2", plantedProgram, "")}})
	leader = r.leader(1)
	return r.connect().groups[0], leader, shuffled(r, without(r.hosts, leader)...)
}

// slowMachine has a host's state machine take 50 ms for each batch.
func (r *run) slowMachine(h *host, on bool) bool {
	shell("%s %s/slow-%d", map[bool]string{true: "touch", false: "rm"}[on], r.scratch(), h.id)
	return true
}

func slowMachineLeader(r *run) {
	g, leader, followers := r.onePlantedGroup()
	r.replacesIn(g, leader, followers, "leader whose state machine takes 50 ms", r.slowMachine)
}

// allSlow gives every host the kind of slowness that would make a leader give up its leadership. No follower would do
// better, so the leader must stay.
func allSlow(r *run) {
	g, _, followers := r.onePlantedGroup()
	for _, f := range []struct {
		what string
		slow func(h *host, on bool) bool
	}{
		{"every state machine takes 50 ms", r.slowMachine},
		{"every host has 8 Mbit/s", func(h *host, on bool) bool {
			r.capLink(h, map[bool]int{true: 8000}[on])
			return true
		}},
		{"every host has a tenth of a core", func(h *host, on bool) bool {
			return r.capProcessor(h, map[bool]time.Duration{true: 10 * time.Millisecond}[on])
		}},
	} {
		r.settle()
		each(r.hosts, func(h *host) { f.slow(h, true) })
		r.count(f.what)
		s := r.mark(f.what, 0, pNoFlapping)
		var load sync.WaitGroup
		load.Go(func() { r.load.offer(12, offer{group: g, through: followers[0], perSecond: 1000, bytes: 1000}) })
		changes := r.watchLeaders(g, followers[0], 12)
		load.Wait()
		r.mark("the load has ended", 0)
		each(r.hosts, func(h *host) { f.slow(h, false) })
		r.note("when %s, the leader changed after %v", f.what, changes)
		r.expectInTime(pNoFlapping, s.interval, len(changes) == 0, "when %s, the leader changed after %v", f.what, changes)
	}
}
