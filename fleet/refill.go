package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
		return s.reports[id] == nil || s.adrift(id, p.Group) != nil || !s.reports[id].hasEvidence(p.Group)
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
	if o.Epoch != 0 && !strings.HasSuffix(o.Reason, precaution) && a.newest().Rollout.isNewBuild(a.self.ID, a.identity) {
		a.noteCaught()
	}
	if err := a.host.Group(o.Group).SetStateAside(ctx, o.Reason); err != nil {
		return err
	}
	return a.withhold(ctx, false, o.Group) // The disputed state is gone.
}

// A rollback needs no step of its own to rebuild replicas. As soon as the old build starts, every replica whose state
// the new build has quarantined gets its state again from a peer.

// prepareToGoBack runs before a host is restarted in a rollback. It checks the host's states, and then lets the starting
// build keep the host's evidence for them, unless some could not be checked.
func (j *hostJob) prepareToGoBack(ctx context.Context) error {
	if j.course.action != actionBack || !j.report.Compares || !j.spared.hasLeftStart(j.id) {
		return nil
	}
	var unchecked []afloat.GroupID
	if !j.NoCompare {
		var err error
		if unchecked, err = j.setAsideBeforeGoingBack(ctx); err != nil {
			return err
		}
	}
	if j.unchecked.set(j.id, unchecked); len(unchecked) == 0 && j.report.Trust != nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_ = j.order(ctx, j.id, "probation/bequeath", order{holder: j.holder, Boot: j.report.Boot}) // Otherwise the starting build compares for itself.
	}
	return j.untilSpare(ctx, j.objection)
}

// setAsideBeforeGoingBack compares the host's replicas with those of the old build, where any are left. It quarantines
// the ones that have diverged, and the ones that it cannot compare, which the old build's replicas then refill. It
// returns the groups for which neither was possible. They do not block the rollback, which must work whatever the new
// build has broken.
//
// If it is unknown which replicas are right, the host stays on the new build, since the old build would trust the
// doubtful state, and could not always replace it. A build that is known to be faulty may corrupt any replica between
// its comparison and the restart, so all of its replicas are then quarantined.
func (j *hostJob) setAsideBeforeGoingBack(ctx context.Context) (unchecked []afloat.GroupID, err error) {
	s := j.spared
	groups, _ := j.applicationGroups(s)
	groups = slices.DeleteFunc(groups, func(p Placement) bool {
		own := s.adrift(j.id, p.Group)
		quarantined := own != nil && own.Stopped != "" && s.reports[j.id].Findings.Differences[p.Group] != ""
		return quarantined || own != nil && own.Incarnation == 0 || len(p.Hosts) > 1 && len(s.onOldBuild(p)) == 0
	})
	if len(groups) == 0 {
		return nil, nil
	}
	j.enter(PhaseComparing)
	passed := s.reports[j.id].trustsNewReplicas()
	results, err := j.compareGroups(ctx, s, slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool {
		own := s.adrift(j.id, p.Group)
		return len(p.Hosts) > 1 && (own != nil && (own.Leader == 0 || own.Stopped != "") || s.givenUp(j.id, p.Group) || s.leads[p.Group] == nil)
	}))
	if err := cmp.Or(context.Cause(ctx), j.paused()); err != nil {
		return nil, err
	}
	if err != nil {
		j.emit(Event{Host: j.id, Phase: PhaseComparing, Detail: "going on, although " + err.Error()})
	}
	differences, _ := j.settle(ctx, s, results) // What has failed for this host is tried again below.
	checked := map[afloat.GroupID]bool{}
	for _, c := range results {
		v := c.worst()
		if v.agreement == disputed && slices.Contains(v.dissenters, j.id) && !c.differsOnlyInResults() {
			return nil, final(fmt.Errorf("%w: %s; if host %d is right, run `afloat group refill --group %d --host %d --from %[3]d`, or go back with this state by --no-compare",
				ErrDiffers, c, v.reference[0], c.group, j.id))
		}
		if differences[c.group] != "" {
			j.emit(Event{Host: j.id, Phase: PhaseComparing, Detail: differences[c.group]})
		}
		if v.agreement == diverged && slices.ContainsFunc(v.dissenters, s.hasLeftStart) {
			j.faulty.Store(true)
		}
		equal := slices.Contains(c.state.reference, j.id) && slices.ContainsFunc(c.state.reference, c.isOld)
		checked[c.group] = (equal || c.varies) && !slices.Contains(v.dissenters, j.id) && len(c.otherReplies) == 0
	}
	if !passed { // No comparison covers all that a build may have stored, such as the replies that are kept for retries.
		j.setUncomparedAside(ctx, s, slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool { return !checked[p.Group] }))
	}
	groups = slices.DeleteFunc(groups, func(p Placement) bool { return checked[p.Group] })
	if j.faulty.Load() {
		if err := j.setAllAside(ctx, results); err != nil {
			j.undrain(ctx)
			return nil, err
		}
	}
	return j.setUncomparedAside(ctx, s, groups), nil
}

// setAsideBeforeTheFix runs before a rollout takes a host from one new build to another. If the build that it leaves
// has not passed, or has diverged, it quarantines the replicas that the old build's can refill. The next build would
// otherwise be blamed for their states. Of any other build it quarantines those that keep wrong replies for retries.
func (j *hostJob) setAsideBeforeTheFix(ctx context.Context) error {
	s := j.spared
	r := s.reports[j.id]
	if j.course.action != actionForward || !s.hasLeftStart(j.id) || !r.Compares {
		return nil
	}
	groups, _ := j.applicationGroups(s)
	if r.trustsNewReplicas() && r.Replicas.Diverged == 0 {
		if groups = j.withOtherReplies(ctx, s, groups); len(groups) == 0 {
			return j.untilSpare(ctx, j.objection)
		}
	}
	if err := j.drain(ctx); err != nil {
		j.undrain(ctx)
		return err
	}
	j.setUncomparedAside(ctx, s, slices.DeleteFunc(groups, func(p Placement) bool { return !s.hasState(j.id, p.Group) && r.Findings.Differences[p.Group] != "" }))
	return j.untilSpare(ctx, j.objection)
}

// onOldBuild returns the voters of a group that answer, and run the build on which they began the rollout.
func (s *survey) onOldBuild(p Placement) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(p.Hosts), func(id afloat.HostID) bool { return s.reports[id] == nil || s.hasLeftStart(id) })
}

// precaution ends the reason for quarantining a replica that has not been found to differ.
const precaution = "leaves a build whose state is not known to be right"

// setUncomparedAside quarantines the host's replicas of the groups in which a trusted replica of the old build can
// refill them. It returns the other groups, unless the old build's replicas have stopped, and so know no better.
func (j *hostJob) setUncomparedAside(ctx context.Context, s *survey, groups []Placement) (left []afloat.GroupID) {
	done, quarantined := make([]bool, len(groups)), make([]bool, len(groups))
	fanOut(len(groups), func(i int) {
		p := groups[i]
		if lead := s.leaderOf(p.Group); lead != nil && len(p.Hosts) == 1 {
			p.Hosts = lead.Voters
		}
		old := s.onOldBuild(p)
		if len(s.trustedWithout(j.id, p.Group, old)) == 0 {
			done[i] = len(s.refereesOf(j.id, p.Group, old).stopped) == len(old)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, j.patience)
		defer cancel()
		reason := fmt.Sprintf("in %s, host %d %s", groupName(p.Group), j.id, precaution)
		err := j.setAside(ctx, j.holder, j.id, p.Group, reason)
		if done[i], quarantined[i] = err == nil, err == nil; err != nil {
			j.emit(Event{Host: j.id, Phase: PhaseComparing, Detail: "going on, although " + err.Error()})
		}
	})
	for i, p := range groups {
		if !done[i] {
			left = append(left, p.Group)
		}
		if quarantined[i] && s.reports[j.id].Findings.Differences[p.Group] == "" && !j.faulty.Load() {
			j.quarantined = append(j.quarantined, p.Group)
		}
	}
	return left
}

// refillQuarantined is for a host that still runs the build which it was to leave. That build refills no replica by
// itself, so it is told to refill those that were quarantined only as a precaution.
func (j *hostJob) refillQuarantined(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	fanOut(len(j.quarantined), func(i int) {
		_ = j.order(ctx, j.id, "group/refill", order{holder: j.holder, Group: j.quarantined[i]}) // It goes on after the timeout. Status names any that is left.
	})
	j.quarantined = nil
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
			before := j.spared.adrift(j.id, g)
			cutOff := j.spared.goingBack && own != nil && own.Leader == 0 && before != nil && before.Leader == 0 // It is refilled once it hears a leader.
			return s.reports[j.id] != nil && (own == nil || own.Stopped == "" || cutOff)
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
