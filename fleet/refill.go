package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// Refill replaces the state of one host's replica with a correct state from another replica, and returns once the
// replica serves again. The former state is quarantined. The replica keeps its log, and votes throughout. from is the
// host whose state the operator takes to be right. If from is 0, at least two other replicas must agree on the state.
func (c *Client) Refill(ctx context.Context, group afloat.GroupID, host, from afloat.HostID) error {
	s, p, err := c.surveyGroup(ctx, group)
	if err == nil && s.leaderOf(group) == nil { // A previous refill may have caused a leadership transfer.
		_ = c.insist(ctx, c.patience, func() error {
			_, err := c.leaderOf(ctx, group, p.Hosts)
			return err
		})
		s, p, err = c.surveyGroup(ctx, group)
	}
	if err != nil {
		return err
	}
	lead := s.leaderOf(group)
	switch {
	case lead == nil:
		return fmt.Errorf("%w: %s; nothing was changed", ErrRefused, s.unled(p))
	case !slices.Contains(lead.members(), host):
		return fmt.Errorf("%w: host %d holds no replica of %s", ErrRefused, host, groupName(group))
	}
	sources, err := c.sourcesOfRefill(ctx, s, p, host, from)
	if err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	if err := c.setAside(ctx, holder{}, host, group, fmt.Sprintf("in %s, an operator has asked for host %d to be refilled", groupName(group), host)); err != nil {
		return err
	}
	for err = errSlow; errors.Is(err, errSlow); {
		c.tellEach(ctx, holder{}, sources, "group/trust", group) // Replicas in a dispute would not send their state.
		if err = c.order(ctx, host, "group/refill", order{Group: group, From: sources}); errors.Is(err, errSlow) && c.onWait != nil {
			c.onWait(fmt.Errorf("host %d waits for the state of %s", host, listed("host", sources)))
		}
	}
	for _, id := range lead.members() {
		if r := s.reports[id]; err == nil && r != nil && r.Findings.Differences[group] != "" && s.adrift(id, group) == nil {
			_ = c.askToCompare(ctx, id, group, forAPeer) // The host has noted a dispute. It also compares the group again by itself.
		}
	}
	if err == nil && len(s.diverged()[group]) > 0 {
		_, _ = c.compare(ctx, s, p, false) // This takes the group off the record, if all its replicas are now equal.
	}
	return err
}

// sourcesOfRefill returns the hosts from which a host's replica may get a new state: from, if it is given and healthy,
// or else the hosts with the state that a comparison finds to be right.
func (c *Client) sourcesOfRefill(ctx context.Context, s *survey, p Placement, host, from afloat.HostID) ([]afloat.HostID, error) {
	lead := s.leaderOf(p.Group)
	sound := slices.DeleteFunc(except(lead.members(), host), func(id afloat.HostID) bool {
		return s.reports[id] == nil || s.adrift(id, p.Group) != nil || s.reports[id].OnProbation && p.Group != DirectoryGroup
	})
	switch {
	case slices.Contains(sound, from):
		return []afloat.HostID{from}, nil
	case from != 0:
		return nil, fmt.Errorf("%w: host %d has no other replica of %s that serves, and is not on probation", ErrRefused, from, groupName(p.Group))
	case len(sound) > 0:
		result, err := c.comparerFor(sound[0]).compare(ctx, p, lead)
		if err != nil {
			return nil, err
		}
		if v := result.state; (v.agreement == agreed || v.agreement == diverged) && len(except(v.reference, host)) >= 2 {
			return except(v.reference, host), nil
		}
	}
	return nil, fmt.Errorf("%w: %s has no reference without host %d; name the replica that is right with --from", ErrRefused, groupName(p.Group), host)
}

// setAside orders a host to quarantine its replica's state, and returns once that is durable.
func (c *Client) setAside(ctx context.Context, by holder, host afloat.HostID, group afloat.GroupID, reason string) error {
	return retry(ctx, c.patience, func() error {
		if r := c.surveyOf(ctx, []afloat.HostID{host}).reports[host]; r != nil && !r.Compares {
			return fmt.Errorf("%w: the build of host %d cannot set a replica aside; back the host up, start it on an empty folder, and accept that", ErrRefused, host)
		}
		err := errSlow
		for errors.Is(err, errSlow) {
			err = c.order(ctx, host, "group/set-aside", order{holder: by, Group: group, Reason: reason})
		}
		return err
	})
}

func (a *Agent) obeySetAside(ctx context.Context, o order) error {
	a.setAsideOrders.Add(1)
	if err := a.host.Group(o.Group).SetStateAside(ctx, o.Reason); err != nil {
		return err
	}
	return a.withhold(ctx, false, o.Group) // The disputed state is gone.
}

// A rollback needs no step of its own to rebuild replicas. As soon as the old build starts, every replica whose state
// the new build has quarantined gets its state again from a peer.

// setAsideBeforeGoingBack runs before a host is restarted in a rollback. It compares the host's replicas with those of
// the old build, where any are left, and quarantines the ones that have diverged.
//
// If it is unknown which replicas are right, the host stays on the new build, since the old build would trust the
// doubtful state, and could not always replace it. A build that is known to be faulty may corrupt any replica between
// its comparison and the restart, so all of its replicas are then quarantined. A comparison that fails does not block
// the rollback, which must work whatever the new build has broken.
func (j *hostJob) setAsideBeforeGoingBack(ctx context.Context) error {
	s := j.spared
	if j.course.action != actionBack || j.NoCompare || !j.report.Compares || !s.hasLeftStart(j.id) {
		return nil
	}
	groups := slices.DeleteFunc(j.applicationGroups(s), func(p Placement) bool {
		unfit := func(id afloat.HostID) bool { return s.reports[id] == nil || s.unfit(replicaID{id, p.Group}) }
		old := slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return unfit(id) || s.hasLeftStart(id) })
		return len(p.Hosts) > 1 && (len(old) == 0 || s.adrift(j.id, p.Group) != nil || s.givenUp(j.id, p.Group) || s.leads[p.Group] == nil)
	})
	if len(groups) == 0 {
		return nil
	}
	j.enter(PhaseComparing)
	results, err := j.compareGroups(ctx, s, groups)
	if err != nil {
		j.emit(Event{Host: j.id, Phase: PhaseComparing, Detail: "going on, although " + err.Error()})
	}
	differences, _ := j.settle(ctx, s, results) // What has failed for this host is tried again below.
	for _, c := range results {
		if v := c.worst(); v.agreement == disputed && slices.Contains(v.dissenters, j.id) {
			return final(fmt.Errorf("%w: %s; if host %d is right, run `afloat group refill --group %d --host %d --from %[3]d`, or go back with this state by --no-compare",
				ErrDiffers, c, v.reference[0], c.group, j.id))
		}
		if differences[c.group] != "" {
			j.emit(Event{Host: j.id, Phase: PhaseComparing, Detail: differences[c.group]})
		}
		if v := c.worst(); v.agreement == diverged && slices.ContainsFunc(v.dissenters, s.hasLeftStart) {
			j.faulty.Store(true)
		}
	}
	if j.faulty.Load() {
		if err := j.setAllAside(ctx, results); err != nil {
			j.undrain(ctx)
			return err
		}
	}
	return j.untilSpare(ctx, j.objection)
}

// setAllAside moves the host's leaderships away, and quarantines each of its replicas for which two replicas of the old
// build agree on the state.
func (j *hostJob) setAllAside(ctx context.Context, results []*comparison) error {
	if err := j.drain(ctx); err != nil {
		return err
	}
	errs := make([]error, len(results))
	fanOut(len(results), func(i int) {
		c := results[i]
		if old := slices.DeleteFunc(slices.Clone(c.worst().reference), func(id afloat.HostID) bool { return !c.isOld(id) }); len(old) >= 2 {
			reason := fmt.Sprintf("in %s, %s runs a build that has diverged", groupName(c.group), c.describe([]afloat.HostID{j.id}))
			errs[i] = j.setAside(ctx, j.holder, j.id, c.group, reason)
		}
	})
	return cmp.Or(errs...)
}

// awaitRefilled waits until a restarted host serves the groups whose replicas were quarantined. It gives up after
// StartTimeout without progress.
func (j *hostJob) awaitRefilled(ctx context.Context, groups []afloat.GroupID) error {
	var last [2]int64
	for began, moved := time.Now(), time.Now(); len(groups) > 0; {
		s := j.surveyOf(ctx, []afloat.HostID{j.id})
		groups = slices.DeleteFunc(groups, func(g afloat.GroupID) bool {
			own := s.adrift(j.id, g)
			return s.reports[j.id] != nil && (own == nil || own.Stopped == "")
		})
		progress := [2]int64{int64(len(groups))}
		for _, g := range groups {
			progress[1] += cmp.Or(s.adrift(j.id, g), &Replica{}).PulledBytes
		}
		if progress != last {
			last, moved = progress, time.Now()
		}
		if len(groups) > 0 && time.Since(moved) >= j.StartTimeout {
			return fmt.Errorf("host %d has not been refilled in %s; see `afloat status`", j.id, listed("group", groups))
		}
		if err := cmp.Or(j.paused(), sleep(ctx, pollGap(began))); err != nil {
			return err
		}
	}
	return nil
}
