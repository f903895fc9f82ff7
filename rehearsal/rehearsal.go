// Package rehearsal tries an application's next level on live traffic, while a rollout can still be rolled back.
// docs/operating/comparing.md is the manual.
//
// Followers copy the states of some busy groups into separate processes. Such a copy is called a fork. The live log
// then runs through each fork twice: in a control process at the live level, and in a trial process at the next level.
// If the fleet is idle, the forks repeat their groups' last commands instead.
// Only a [Report] leaves those processes. A fleet rehearses on fleet.Client.Rehearse, and before it commits a rollout.
//
// [Run] is the driver, which controls a rehearsal, and a [Stage] is a host's part in it. The package assumes only that
// the driver's requests reach each stage.
package rehearsal

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/fork"
)

// Options say how much to rehearse. The commit of a rollout uses the zero value.
type Options struct {
	// Share is the part of the groups to copy for the trial, from 0 to 1. The busiest are taken. The default is a
	// twentieth, but at least eight groups.
	Share float64
	// For is how long live entries run through the copies. By default that is at least a second, and until the
	// application's rules have run 1,000 times or five seconds have passed.
	For time.Duration
	// MaxBytes limits the size of the states and logs that one host's trial copies are given. A kind of state machine
	// that keeps its state on disk may have four times as much. The default is 256 MiB.
	MaxBytes int64
}

const (
	defaultShare, leastGroups = 0.05, 8
	defaultMaxBytes           = 256 << 20
	// By default a rehearsal lasts at least for shortest. It then ends once it has seen enoughSteps runs of rules, or
	// has lasted for longest.
	shortest, longest, enoughSteps = time.Second, 5 * time.Second, 1000
	// idleTime is how long a fleet must apply nothing to be called idle.
	idleTime = time.Second
	// maxForksOnHost bounds the groups of which one host runs a trial copy at a time.
	maxForksOnHost = 16
	// pause is the time between two rounds, and between two polls of the hosts. While the fleet stays idle, the time
	// between polls grows to longestPause.
	pause, longestPause = 200 * time.Millisecond, 5 * time.Second
)

// Fleet is how a rehearsal's controller, [Run], reaches the hosts.
type Fleet struct {
	Hosts []afloat.HostID
	// Slow are those of Hosts that copy a group only if it has too few other followers.
	Slow []afloat.HostID
	// Call sends a request to a host's [Stage.Serve]. It must wait for up to two minutes, and be safe for concurrent
	// use. For a host that has no stage, its error must match [errors.ErrUnsupported]. After any other error, the
	// rehearsal goes on without that host.
	Call func(context.Context, afloat.HostID, Request) (Reply, error)
	// Interrupted, unless nil, is asked before each round, and while hosts are waited for. Its error ends the rehearsal.
	Interrupted func() error
	// Waiting, unless nil, is told about once a second what the rehearsal has been waiting for, and since when.
	Waiting func(since time.Time, what error)
	// Forking, unless nil, is told which groups have been chosen, each time that hosts are about to copy some.
	Forking func([]afloat.GroupID)
}

// Run carries out a rehearsal: it tries the next application level on copies of live groups. A failure of that level is
// in the report: see [Report.Err]. An error from Run means that the rehearsal could not be carried out, and may be
// tried again.
func Run(ctx context.Context, fleet Fleet, o Options) (Report, error) {
	if !(o.Share >= 0 && o.Share <= 1) || o.For < 0 || o.MaxBytes < 0 {
		return Report{}, fmt.Errorf("a rehearsal needs a share of 0 to 100%%, and a time and a bound that are not negative: %w", afloat.ErrInvalid)
	}
	d := &driver{Fleet: fleet, Options: o, left: map[string][]afloat.GroupID{}, unfit: map[afloat.GroupID]bool{}, forked: map[afloat.GroupID]bool{}, rules: map[string]bool{}}
	d.tried = map[string]bool{}
	for tries := 0; !d.isOver() && tries < maxFruitlessPasses; {
		cast, err := d.chooseCast(ctx)
		if err != nil {
			return d.report(), err
		} else if len(cast) == 0 {
			break
		}
		before := d.steps()
		if err := d.pass(ctx, cast, false); err != nil {
			return d.report(), err
		}
		if tries++; d.steps() > before {
			tries = 0
		}
	}
	// If hosts or their trial copies were lost, a lack of findings proves nothing, and must not pass for a fleet that
	// has nothing to rehearse.
	if d.trouble != nil && len(d.findings.Faults) == 0 && (d.steps() == 0 || !d.isOver()) {
		return d.report(), d.cutShort()
	}
	d.trouble = nil
	err := d.repeatRecent(ctx)
	if err == nil && d.trouble != nil && len(d.findings.Faults) == 0 && len(d.untried()) > 0 {
		err = d.cutShort()
	}
	return d.report(), err
}

func (d *driver) cutShort() error {
	return fmt.Errorf("the rehearsal was cut short; try again: %w", d.trouble)
}

// idle is why nothing was rehearsed if neither live entries nor repeated ones have run any rule.
const idle = "the fleet is idle, and no recent command in its logs runs a rule"

// maxFruitlessPasses is how many times in a row the groups may be copied without any of the application's rules running
// on the copies, before the rehearsal gives up.
const maxFruitlessPasses = 3

type driver struct {
	Fleet
	Options
	raises   []Raise
	findings fork.Findings
	// ran is how long live entries have run through the trial copies.
	ran time.Duration
	// insists means that copies have starved at the lowest priority, so that later ones run at their hosts' own.
	insists bool
	// forked has the groups whose trial copies have run, and unfit those that cannot be copied. left has the groups
	// that were left out, keyed by the reason.
	forked, unfit map[afloat.GroupID]bool
	left          map[string][]afloat.GroupID
	// rules has the names of the rules, such as commands, that the rehearsed state machines declare.
	rules map[string]bool
	// tried has the kinds of which some rule has run at the next level.
	tried map[string]bool
	recent
	// skipped is why the last poll of the hosts found no group to copy. trouble is the last failure that may be
	// temporary.
	skipped string
	trouble error
}

func (d *driver) steps() (n int) {
	for _, r := range d.findings.Rules {
		n += r.Runs
	}
	return n
}

func (d *driver) isOver() bool {
	return len(d.findings.Faults) > 0 || d.ran >= cmp.Or(d.For, longest) || d.For == 0 && d.ran >= shortest && d.steps() >= enoughSteps
}

func (d *driver) wait(ctx context.Context, pause time.Duration) error {
	if err := sleep(ctx, pause); err != nil {
		return err
	}
	return d.interruption()
}

func (d *driver) interruption() error {
	if d.Interrupted == nil {
		return nil
	}
	return d.Interrupted()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// placed is a replica that could be copied for the trial, with its host.
type placed struct {
	host afloat.HostID
	candidate
}

// toAll returns the same request for every host.
func (d *driver) toAll(req Request) map[afloat.HostID]Request {
	requests := map[afloat.HostID]Request{}
	for _, id := range d.Hosts {
		requests[id] = req
	}
	return requests
}

// look polls the hosts, and returns the replicas that could be copied for the trial, by group.
func (d *driver) look(ctx context.Context) map[afloat.GroupID][]placed {
	replies, groups := d.callAll(ctx, "list their replicas", d.toAll(Request{}), nil), map[afloat.GroupID][]placed{}
	d.Hosts, d.skipped = slices.Sorted(maps.Keys(replies)), "no host that is past its probation supports a higher application level than its groups have"
	if len(replies) == 0 {
		d.skipped = "no host takes part in rehearsals, as none of version 0.0.6 does"
	}
	for _, id := range d.Hosts {
		for _, c := range replies[id].Replicas {
			if !slices.Contains(d.raises, c.Raise) {
				d.raises = append(d.raises, c.Raise)
			}
			if why := replies[id].Cannot; why != "" {
				d.skipped = why
			} else if d.unfit[c.Group] {
				d.skipped = "no group could be forked"
			} else {
				groups[c.Group] = append(groups[c.Group], placed{id, c})
			}
		}
	}
	return groups
}

func appliedIn(replicas []placed) (applied uint64) {
	for _, r := range replicas {
		applied = max(applied, r.Applied)
	}
	return applied
}

// chooseCast waits for traffic, and returns the groups that each host is to copy for the trial. It returns none if
// there is nothing to rehearse.
func (d *driver) chooseCast(ctx context.Context) (map[afloat.HostID][]candidate, error) {
	before, began := d.look(ctx), time.Now()
	for len(before) > 0 && time.Since(began) < max(idleTime, d.For-d.ran) {
		if err := d.wait(ctx, min(max(pause, time.Since(began)/4), longestPause)); err != nil {
			return nil, err
		}
		now := d.look(ctx)
		traffic := func(group afloat.GroupID) int64 { return int64(appliedIn(now[group]) - appliedIn(before[group])) }
		groups := slices.Collect(maps.Keys(now))
		rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
		slices.SortStableFunc(groups, func(a, b afloat.GroupID) int { return cmp.Compare(traffic(b), traffic(a)) })
		if len(groups) > 0 && traffic(groups[0]) > 0 {
			return d.cast(groups, now), nil
		}
		if len(now) > 0 {
			d.skipped = idle
		}
	}
	return nil, ctx.Err()
}

// cast assigns each of the busiest groups, which come first in groups, to two followers that will copy it for the
// trial. It prefers the hosts that are not slow, and then those with the fewest copies.
// A leader copies a group only if that has no follower.
func (d *driver) cast(groups []afloat.GroupID, replicas map[afloat.GroupID][]placed) map[afloat.HostID][]candidate {
	wanted := int(math.Ceil(cmp.Or(d.Share, defaultShare) * float64(len(groups))))
	if d.Share == 0 {
		wanted = max(wanted, leastGroups)
	}
	cast := map[afloat.HostID][]candidate{}
	burden := func(id afloat.HostID) int {
		if slices.Contains(d.Slow, id) {
			return maxForksOnHost + len(cast[id])
		}
		return len(cast[id])
	}
	for _, group := range groups[:min(wanted, len(groups))] {
		all := replicas[group]
		level := slices.MaxFunc(all, func(a, b placed) int { return cmp.Compare(a.To, b.To) }).To
		takers := slices.DeleteFunc(slices.Clone(all), func(r placed) bool {
			return r.To < level || r.Leads && len(all) > 1 || len(cast[r.host]) >= maxForksOnHost
		})
		slices.SortStableFunc(takers, func(a, b placed) int { return cmp.Compare(burden(a.host), burden(b.host)) })
		for _, r := range takers[:min(2, len(takers))] {
			cast[r.host] = append(cast[r.host], r.candidate)
		}
	}
	return cast
}
