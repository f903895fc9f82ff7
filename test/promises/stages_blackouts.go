package main

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// blackoutLimit is how soon after the last host's start a group must serve, if it has all of its voters.
const blackoutLimit = 10 * time.Second

var vouchingCommand = regexp.MustCompile("`afloat (host vouch [^`]*)`")

// blackouts returns a stage whose fleet has copysets of five hosts. Each copyset has one group, and the first also has
// the directory. The fleet is bootstrapped on the current release with default settings. One host in a hundred, and at
// least two, are dead throughout. With anchors, a majority of a group's voters is enough to serve.
func blackouts(size int, anchored bool) func(*run) {
	return func(r *run) {
		size = cmp.Or(int(number(os.Getenv("HOSTS"))), size)
		s := shape{groups: size / founders, size: size, zones: founders, start: "founded", noRollout: true, diskMiB: 512}
		if anchored { // No loss of power touches that folder, so this does not show that an anchor is synced.
			s.flags = []string{"--anchor-dir", r.scratch()}
		}
		r.found(s)
		l, cells := r.connect(), slices.Collect(slices.Chunk(r.all, founders))
		for i, g := range l.groups {
			l.spawn(l.newClient(g, cells[i][0], false, ""), (*client).runOrdinary)
			l.spawn(l.newClient(g, cells[i][1], false, ""), (*client).runOrdinary)
			l.spawn(l.newClient(g, cells[i][2], false, streamReader), (*client).runReader)
		}
		r.expect(pHeals, l.resumes(func() {}), "a group did not serve at first")

		others := shuffled(r, cells[1:]...)
		var dead []*host
		for _, cell := range others[:max(2, size/100)] {
			dead = append(dead, cell[founders-1])
		}
		r.mark(fmt.Sprintf("hosts %v are dead", dead), 0, pBlackouts)
		r.powerOff(dead...)
		awaited := dead
		if anchored {
			awaited = nil
		} else {
			r.await("warned of a blackout", func(s fleetStatus) bool {
				return slices.ContainsFunc(s.Notices, func(text string) bool {
					return strings.HasPrefix(text, "after a blackout") && strings.Contains(text, "a voter is down")
				})
			}, pBlackouts)
		}

		inTwoZones := slices.DeleteFunc(slices.Clone(r.all), func(h *host) bool { return h.zone > "b" })
		r.blackOut("a cell", others[len(dead)], dead, awaited)
		r.blackOut("two zones", inTwoZones, dead, awaited)
		r.blackOut("everything", without(r.all, dead...), dead, awaited)

		r.mark("the dead return", 0)
		each(dead, r.boot)
		r.heal(pBlackouts)
	}
}

// blackOut cuts the power of some hosts, and starts them again. If groups then wait for a voter, the one command that
// status prints must make them all serve again.
func (r *run) blackOut(what string, hosts, dead, awaited []*host) {
	cellOf := func(h *host) int { return (h.id-1)/founders + 1 }
	var whole, short []*group
	for _, g := range r.load.groups {
		isIn := func(h *host) bool { return cellOf(h) == g.id }
		if slices.ContainsFunc(awaited, isIn) && slices.ContainsFunc(hosts, isIn) {
			short = append(short, g)
		} else {
			whole = append(whole, g)
		}
	}
	r.mark("a blackout of "+what, 0, pBlackouts, pSynced)
	r.count(blackout.name)
	r.powerOff(hosts...)
	each(hosts, r.plugIn) // That takes the rig a while, and the hosts are to start together.
	began := now()
	each(hosts, func(h *host) {
		stopWaitingFor(h.ip() + ":7001")
		r.start(h)
	})
	from := now()
	waits := func(g *group) bool { return !r.load.servedSince(g, from) }
	for now() < from+healLimit && slices.ContainsFunc(whole, waits) {
		sleep(0.1)
	}
	took := now() - from
	r.note("after a blackout of %s, %d hosts started in %v, and %d groups served %v later", what, len(hosts), round(from-began), len(whole), round(took))
	r.expectInTime(pBlackouts, interval{from, now()}, took <= blackoutLimit, "after a blackout of %s, the groups that had all of their voters took %v to serve", what, round(took))

	if len(short) > 0 {
		s := r.await("answered by every host that is up, and down to the groups that lack a voter", func(s fleetStatus) bool {
			return len(s.Groups.NeedVouching) == len(short) && s.all(without(r.hosts, dead...), func(hostStatus) bool { return true })
		}, pBlackouts)
		commands := vouchingCommand.FindAllStringSubmatch(strings.Join(s.Problems, "\n"), -1)
		exact := !slices.ContainsFunc(short, func(g *group) bool { return !slices.Contains(s.Groups.NeedVouching, g.id) })
		confirmed := slices.ContainsFunc(s.Notices, func(text string) bool { return strings.HasPrefix(text, "no keeper that has answered") })
		if len(commands) != 1 || !exact || !confirmed {
			r.giveUp([]promise{pBlackouts}, "after a blackout of %s, status says: %q, %q", what, s.Problems, s.Notices)
		}
		r.insist(pBlackouts, "%s", commands[0][1])
	}
	r.expect(pBlackouts, r.load.resumes(func() {}), "after a blackout of %s, status's command did not revive every group", what)
	r.await("proven", func(s fleetStatus) bool {
		return s.all(without(r.hosts, dead...), func(h hostStatus) bool { return h.Replicas.Stale+h.Replicas.Unproven == 0 })
	}, pHeals)
}
