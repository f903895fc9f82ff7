package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/fork"
	"github.com/afloat-raft/afloat/status"
)

// A pass has hosts make trial copies (forks) of the groups that are assigned to them. It runs the live log through the
// copies in rounds, until the rehearsal is over or all copies have ended. In each round, the controller names the entry
// up to which a group's copies run. So copies on different hosts always stand at the same entry, and can be compared.

const (
	// maxRoundEntries is the most entries that a trial copy of a group runs in one round. Together with the pause
	// between rounds, it limits the copies' speed.
	maxRoundEntries = 1000
	// endTime is the timeout of the call that ends a host's trial copies of groups. If that call fails, they end when
	// their lease expires.
	endTime = 5 * time.Second
)

// standing is the progress of a group's trial copy on one host.
type standing struct {
	host afloat.HostID
	progress
}

type pass struct {
	*driver
	session uint64
	// repeats means that the copies are given recent commands, and not the live log: see recent.go.
	repeats bool
	// starved means that some group has lost its last copy for lack of processor time.
	starved bool
	kinds   map[afloat.GroupID]string
	// forks has the trial copies that are still running, by group. after has, for each group, the index after which
	// entries run at the next application level.
	forks map[afloat.GroupID][]standing
	after map[afloat.GroupID]uint64
}

func (d *driver) pass(ctx context.Context, cast map[afloat.HostID][]candidate, repeats bool) error {
	p := &pass{driver: d, session: 1 + rand.Uint64N(math.MaxUint64), repeats: repeats, kinds: map[afloat.GroupID]string{}, after: map[afloat.GroupID]uint64{}}
	defer p.end(ctx, cast)
	if err := p.load(ctx, cast); err != nil {
		return err
	}
	for last := false; len(p.forks) > 0 && !last && !p.starved && len(p.findings.Faults) == 0; {
		began := time.Now()
		if err := p.wait(ctx, pause); err != nil {
			return err
		}
		last = p.isOver() && !repeats // Repeated commands fit in one round, and all of them run.
		requests, groups := p.nextRound(last || repeats), map[afloat.HostID][]afloat.GroupID{}
		for id, req := range requests {
			groups[id] = slices.Collect(maps.Keys(req.Round.Spans))
		}
		p.take(p.callAll(ctx, "run their forks", requests, groups))
		p.ran += time.Since(began)
	}
	if p.starved { // What starved may also have hung, so the rehearsal is not over until the group has run in full.
		p.insists, p.ran = true, 0
	}
	return cmp.Or(ctx.Err(), p.interruption())
}

func (p *pass) end(ctx context.Context, cast map[afloat.HostID][]candidate) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTime)
	defer cancel()
	requests, trouble := map[afloat.HostID]Request{}, p.trouble
	for id := range cast {
		requests[id] = Request{Session: p.session, End: true}
	}
	p.callAll(ctx, "end their forks", requests, nil)
	p.trouble = trouble
}

// load has the hosts make their trial copies of groups. It returns once all have, except those that have failed or were
// too slow to wait for.
func (p *pass) load(ctx context.Context, cast map[afloat.HostID][]candidate) error {
	requests, groups := map[afloat.HostID]Request{}, map[afloat.HostID][]afloat.GroupID{}
	for id, candidates := range cast {
		requests[id] = Request{Session: p.session, Start: &start{Groups: candidates, MaxBytes: cmp.Or(p.MaxBytes, defaultMaxBytes), Insists: p.insists}}
		for _, c := range candidates {
			groups[id], p.kinds[c.Group] = append(groups[id], c.Group), c.Kind
		}
	}
	if p.Forking != nil {
		p.Forking(slices.Sorted(maps.Keys(p.kinds)))
	}
	replies := p.callAll(ctx, "make their forks", requests, groups)
	if err := cmp.Or(context.Cause(ctx), p.interruption()); err != nil {
		return err
	}
	for id, reply := range replies {
		for _, c := range cast[id] {
			if reply.Cannot != "" {
				p.leaveOut(c.Group, reply.Cannot)
				p.trouble = fmt.Errorf("host %d cannot make forks: %s", id, reply.Cannot)
			}
		}
	}
	p.take(replies)
	for group, forks := range p.forks {
		for _, f := range forks {
			p.after[group] = max(p.after[group], f.Applied)
		}
	}
	return nil
}

func (p *pass) leaveOut(group afloat.GroupID, why string) {
	if p.unfit[group] = true; !slices.Contains(p.left[why], group) {
		p.left[why] = append(p.left[why], group)
	}
}

func (p *pass) nextRound(last bool) map[afloat.HostID]Request {
	requests := map[afloat.HostID]Request{}
	for group, forks := range p.forks {
		next := span{After: p.after[group], UpTo: math.MaxUint64}
		for _, f := range forks {
			next.UpTo = min(next.UpTo, f.Available, f.Applied+maxRoundEntries)
		}
		for _, f := range forks {
			if requests[f.host].Round == nil {
				requests[f.host] = Request{Session: p.session, Round: &round{Spans: map[afloat.GroupID]span{}, Last: last}}
			}
			requests[f.host].Round.Spans[group] = next
		}
		p.forked[group] = true
	}
	return requests
}

// take records what the trial copies have found in a round, and keeps the copies that can go on.
func (p *pass) take(replies map[afloat.HostID]Reply) {
	all := map[afloat.GroupID][]standing{}
	for _, id := range slices.Sorted(maps.Keys(replies)) {
		for group, f := range replies[id].Forks {
			if p.forks == nil || slices.ContainsFunc(p.forks[group], func(s standing) bool { return s.host == id }) {
				all[group] = append(all[group], standing{id, f})
			}
		}
		for _, rules := range replies[id].Rules {
			for _, name := range rules {
				p.rules[name] = true
			}
		}
	}
	p.forks = map[afloat.GroupID][]standing{}
	for _, group := range slices.Sorted(maps.Keys(all)) {
		p.count(group, all[group])
		for _, f := range all[group] {
			switch {
			case f.Lasting:
				p.leaveOut(group, f.Ended)
			case f.Ended != "":
				p.trouble = errors.New(f.Ended)
			case !f.Final || f.Applied < f.Available:
				p.forks[group] = append(p.forks[group], f)
			case p.repeats:
				delete(p.unrun, group)
			}
		}
		if slices.ContainsFunc(all[group], func(f standing) bool { return f.Starved }) && !slices.ContainsFunc(all[group], func(f standing) bool { return f.Ended == "" }) {
			p.starved = true
			delete(p.repeated, group)
		}
	}
}

// count adds a group's findings to the rehearsal's, and checks that its two trial copies agree. It counts the runs of
// only one copy, since both have run the same entries. It takes faults from either, since one may have a fault that the
// other lacks.
func (p *pass) count(group afloat.GroupID, forks []standing) {
	found := fork.Findings{}
	for _, f := range forks {
		if len(found.Rules) == 0 {
			found.Rules = f.Findings.Rules
		}
		if len(found.Faults) == 0 {
			found.Faults = f.Findings.Faults
		}
	}
	p.findings.Add(found)
	if slices.ContainsFunc(found.Rules, func(r status.Rule) bool { return r.Runs > 0 }) {
		p.tried[p.kinds[group]] = true
	}
	if len(forks) < 2 || forks[0].Applied != forks[1].Applied || forks[0].Ended+forks[1].Ended != "" {
		return
	}
	// A difference that the two copies also have at the live application level is not caused by the next level, and so
	// is no fault.
	a, b := forks[0], forks[1]
	disagree := func(rule, what string) {
		p.findings.AddFault(status.Fault{Sort: status.Disagreed, Rule: rule, Group: group, Detail: fmt.Sprintf(
			"by entry %d, the forks on hosts %d and %d have %s, and they agree at the live level; the new rules are not deterministic", a.Applied, a.host, b.host, what)})
	}
	for _, rule := range slices.Sorted(maps.Keys(a.Trial.Digests)) {
		if a.Trial.Digests[rule] != b.Trial.Digests[rule] && a.Control.Digests[rule] == b.Control.Digests[rule] {
			disagree(rule, "other results or effects")
		}
	}
	if a.Trial.Checksum != b.Trial.Checksum && a.Control.Checksum == b.Control.Checksum && a.Trial.Checksum != "" && b.Trial.Checksum != "" && a.Comparable {
		disagree("", "other states")
	}
}
