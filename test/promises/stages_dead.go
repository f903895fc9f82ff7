package main

// In this stage some hosts of a large fleet are dead throughout a rollout.

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// rolloutLimit is how long one command may take for a large fleet on few cores.
const rolloutLimit = 6 * time.Minute

// placements returns the hosts of each group, as the directory has them. The directory's own come last.
func (r *run) placements() (groups [][]int) {
	type placement struct{ Hosts []int }
	var dir struct {
		Groups []placement
		Own    placement
	}
	r.leader(directoryGroup).get("directory", &dir) // If that fails, no host is placed, and the caller looks again.
	for _, p := range append(dir.Groups, dir.Own) {
		groups = append(groups, p.Hosts)
	}
	return groups
}

// peersOf returns the hosts of all groups that a host holds.
func peersOf(h *host, groups [][]int) (peers []int) {
	for _, hosts := range groups {
		if slices.Contains(hosts, h.id) {
			peers = append(peers, hosts...)
		}
	}
	return peers
}

// sparseLoad starts a few clients for each group, whereas the ordinary load has some for each host and group. As in the
// ordinary load, one writer stays with each member. Clients that roam can all be waiting for dead hosts, and a group
// that nobody asks would seem to have paused.
func (r *run) sparseLoad() {
	l, groups := r.connect(), r.placements()
	for _, g := range l.groups {
		member := func() *host { return r.all[pick(r, groups[g.id-1]...)-1] }
		l.spawn(l.newClient(g, member(), false, streamReader), (*client).runReader)
		l.spawn(l.newClient(g, member(), true, streamPiped), (*client).runPiped)
		l.spawn(l.newClient(g, member(), true, ""), (*client).runOrdinary)
		l.spawn(l.newClient(g, member(), true, ""), (*client).runOrdinary)
	}
	for _, g := range l.groups {
		for _, id := range groups[g.id-1] {
			l.spawn(l.newClient(g, r.all[id-1], false, ""), (*client).runOrdinary)
		}
	}
	sleep(1)
}

// once runs a command that must succeed at its first run. meanwhile, unless it is nil, gets its output as that grows.
func (r *run) once(p promise, line string, meanwhile func(context.Context, *output)) string {
	ctx, cancel := context.WithTimeout(context.Background(), rolloutLimit)
	defer cancel()
	var out output
	var err error
	from := now()
	go func() {
		defer cancel()
		err = r.execute(ctx, &out, newProgram, line)
	}()
	if meanwhile != nil {
		meanwhile(ctx, &out)
	}
	<-ctx.Done()
	if r.exercise(p); ctx.Err() != context.Canceled || err != nil {
		r.giveUp([]promise{p}, "`afloat %s` did not succeed at its first run: %s", line, tail(out.String()))
	}
	r.note("in %q, `%s` took %v", r.spanAt(from).Text, line, (now() - from).Round(time.Second))
	return out.String()
}

func deadHostsInRollout(r *run) {
	size := cmp.Or(int(number(os.Getenv("HOSTS"))), 25)
	r.found(shape{groups: 2 * (size / founders), size: size, zones: founders, spares: 1, start: "v1", diskMiB: 512, flags: []string{"--repair-after", "20s"}})
	r.sparseLoad()
	var dead []*host
	die := func(h *host) {
		r.hosts, dead = without(r.hosts, h), append(dead, h)
		r.count("host dead in a rollout")
		r.powerOff(h)
	}

	spare, member := r.all[size], pick(r, r.hosts...)
	r.mark(fmt.Sprintf("the spare %v of the earlier build and host %v die", spare, member), pOneElection, pSelfRepair)
	spare.earlier = true
	r.join(spare, spare.zone, "")
	die(spare)
	die(member)
	r.await("repaired", func(fleetStatus) bool { return peersOf(member, r.placements()) == nil }, pSelfRepair)
	r.awaitWhole(pSelfRepair)

	// The victim is in the third zone's wave, so two of its peers are still to be rolled.
	victim := pick(r, slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.zone != "c" })...)
	step, peers := fmt.Sprintf("host %d: %s", victim.id, pick(r, "draining", "copying", "done")), peersOf(victim, r.placements())
	r.mark("forward, with a death at "+step, pOneElection, pDeathInWave, pMixedServes)
	out := r.once(pDeathInWave, "rollout forward", func(ctx context.Context, out *output) {
		for ctx.Err() == nil && !strings.Contains(out.String(), step) && !strings.Contains(out.String(), fmt.Sprintf("host %d: done", victim.id)) {
			sleep(0.01)
		}
		die(victim)
	})
	r.awaitAllOn("v2", "pebble", pDeathInWave)
	_, afterDeath, _ := strings.Cut(out, fmt.Sprintf("host %d: checking", victim.id))
	beforeRepair, _, repaired := strings.Cut(afterDeath, "replacing the replicas of")
	r.expect(pDeathInWave, repaired && peersOf(victim, r.placements()) == nil, "the rollout did not replace the replicas of host %d", victim.id)
	for _, h := range r.hosts {
		restarted := strings.Contains(beforeRepair, fmt.Sprintf("host %d: restarting", h.id))
		r.expect(pDeathInWave, !restarted || !slices.Contains(peers, h.id), "host %d was restarted while its peer %d was dead", h.id, victim.id)
	}

	r.mark("back", pOneElection, pPastDead, pReversible)
	r.once(pPastDead, "rollout back", nil)
	r.awaitAllOn("v1", "flat", pPastDead)
	r.mark("forward again", pOneElection, pPastDead, pMixedServes)
	r.once(pPastDead, "rollout forward", nil)
	r.mark("commit", pOneElection, pPastDead)
	r.featuresFrom = now()
	r.once(pPastDead, "rollout commit --yes", nil)
	r.await("at level 3", func(s fleetStatus) bool { return s.Groups.MinLevel == 3 }, pPastDead)

	r.mark(fmt.Sprint("hosts ", dead, " return"), pOneElection, pLatecomer)
	from := now()
	each(dead, r.boot)
	r.hosts = append(r.hosts, dead...)
	r.await("in the fleet again", func(fleetStatus) bool {
		groups, s, shared := r.placements(), r.status(), false
		arrived := func(h hostStatus) bool {
			return h.Release == "v2" && h.Storage.Authority == "pebble" && h.Storage.Mirror == ""
		}
		for _, h := range dead {
			if its := s.of(h); peersOf(h, groups) != nil {
				shared = true
				r.expect(pLatecomer, !its.Up || arrived(its), "host %d has a replica on %s and %+v", h.id, its.Release, its.Storage)
			}
		}
		return shared && s.all(dead, arrived)
	}, pLatecomer)
	r.note("the dead were on v2 and Pebble, and one had its share, %v after their return", (now() - from).Round(time.Second))
	r.awaitShare(member)
	r.awaitShare(victim)
}
