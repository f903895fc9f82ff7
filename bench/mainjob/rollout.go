package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/load"
)

// wideWrites is 250 a second for each host.
const wideWrites = 2500

func (r *rig) upWide() error {
	return inTurn(func() error { return r.up(r.wide()) }, r.offer(wideWrites))
}

// letLinksGoIdle waits until the hosts have closed the connections that they do not use. A real fleet is rolled after
// weeks of calm, and its first leadership transfers then have to dial.
func (r *rig) letLinksGoIdle() error { return r.sleep(r.idle - time.Since(r.began)) }

// rollout is the main job: rest on v1, forward, rest again, and back. Then a host is replaced.
func rollout(r *rig) error { return inTurn(r.upWide, r.forwardAndBack) }

// many is rollout with 1,000 replicas on each host.
func many(r *rig) error {
	s := r.wide()
	s.groups = 2000
	return inTurn(func() error { return r.up(s) }, r.offer(wideWrites), r.forwardAndBack)
}

func (r *rig) forwardAndBack() error {
	return inTurn(
		r.letLinksGoIdle, r.evictAll, r.steady("rest"),
		func() error { return r.drive("forward", "rollout", "forward") }, r.evictAll, r.steady("switched"),
		func() error { return r.drive("back", "rollout", "back") }, r.evictAll,
		r.replaceHost,
	)
}

// longLog times five idle hosts that go forward and back, each time with 600,000 small entries of log and next to no state.
func longLog(r *rig) error {
	write := func() error {
		return inTurn(
			func() error { return r.offerFrom(1, load.Options{Rate: 75_000}) },
			func() error { return r.sleep(9 * time.Second) }, r.withdraw,
		)
	}
	return inTurn(
		func() error { return r.up(shape{hosts: 5, groups: 32}) },
		write, func() error { return r.drive("forward", "rollout", "forward") },
		write, func() error { return r.drive("back", "rollout", "back") },
	)
}

func (r *rig) evictAll() error {
	return r.each(func(id afloat.HostID) error {
		evict(r.cluster.data(id))
		return nil
	})
}

// drive runs a rollout. A host counts as worked on from the controller's first line about it until the controller turns
// to the next wave, so that the return of its leaderships is included. After the last wave, that return is the phase
// "return".
func (r *rig) drive(phase string, command ...any) error {
	var working []afloat.HostID
	var migratingSince time.Time
	done := 0
	follow := func(line string) {
		r.say("%s", line)
		var clock, step string
		var id afloat.HostID
		if n, _ := fmt.Sscanf(line, "%s host %d: %s", &clock, &id, &step); n != 3 {
			return
		}
		if !slices.Contains(working, id) {
			if done >= len(working) {
				working, done = nil, 0
			}
			working = append(working, id)
			r.enter(phase, working...)
		}
		if r.bySteps {
			r.enter(phase+":"+strings.TrimRight(step, ",:"), working...)
		}
		if id == subject {
			migratingSince = r.timeMigration(phase, step, migratingSince)
		}
		if strings.HasPrefix(step, "draining") {
			r.background.Go(r.countElections) // not here, since the next line must not wait
		} else if step == "done" {
			done++
		}
	}
	if err := r.timed(phase, func() error { return r.cluster.follow(r.ctx, follow, command...) }); err != nil {
		return err
	}
	r.enter("return", working...)
	defer r.enter("")
	return r.awaitLeadersHome()
}

// timeMigration follows the steps of one host in a rollout, and notes how long its migration took. since is when the
// migration under way began, or zero. The result is the value of since for the next call.
func (r *rig) timeMigration(phase, step string, since time.Time) time.Time {
	migrating := slices.Contains([]string{"copying", "verifying", "switching"}, strings.TrimRight(step, ",:"))
	switch {
	case migrating && since.IsZero():
		return time.Now()
	case !migrating && !since.IsZero():
		r.note(phase+"_migrate_s", time.Since(since).Seconds())
		return time.Time{}
	}
	return since
}

// replaceHost moves all the replicas of a live host to a new one in its zone.
func (r *rig) replaceHost() error {
	added := afloat.HostID(r.shape.hosts + 1)
	if err := r.cluster.local(r.ctx, "add", "--zone", "a"); err != nil {
		return err
	}
	r.countElections()
	return r.timed("replace", r.command("host", "replace", "--host", subject, "--with", added), subject, added)
}

// mirror measures the steady states of a rollout, all on v2: each backend alone, and each with the other as its mirror.
func mirror(r *rig) error {
	onEach := func(args ...any) error {
		return r.each(func(id afloat.HostID) error { return r.cluster.run(r.ctx, append(slices.Clip(args), "--host", id)...) })
	}
	migrate := func(to string) func() error {
		return r.uncapped(func() error { return errors.Join(onEach("storage", "migrate", "--to", to), r.awaitLeadersHome()) })
	}
	dropMirrors := func() error {
		if err := onEach("storage", "drop", "--yes"); err != nil {
			return err
		}
		return r.await("the mirrors are deleted", func(s status) bool {
			return !slices.ContainsFunc(s.Hosts, func(h hostStatus) bool { return h.Storage.Stage != "idle" })
		})
	}
	// The mirror is verified every 20 s, and a phase should see that.
	mirrored := func(phase string) func() error { return r.steadyFor(phase, max(r.duration, 21*time.Second)) }
	return inTurn(
		func() error { return r.up(r.wide()) },
		r.uncapped(r.command("rollout", "forward", "--to-release", newRelease, "--to-backend", "flat")), r.awaitLeadersHome,
		r.offer(wideWrites), r.steady("flat"),
		migrate("pebble"), mirrored("pebble+flat"),
		migrate("flat"), mirrored("flat+pebble"),
		migrate("pebble"), dropMirrors, r.steady("pebble"),
	)
}
