package fleet

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// A replica matches once a comparison finds it equal to a trusted replica. A comparison that was skipped, or that could
// not decide, is no match. If no trusted voter answers, an agreeing majority counts instead, unless a replica dissents.
//
// The controller compares the hosts that it restarts. In every other case the host does that itself, for as long as it
// takes: after a fallback, a restart by hand, an old disk, or the controller's death.

// referees are the other voters of a group, as far as a replica's match depends on them.
type referees struct {
	// trusted have a state that may be served. stopped have no state to compare, since a command has failed on them.
	// others answer, and are neither.
	trusted, stopped, others []afloat.HostID
	// unstored means that one has stopped without storing its state, so that a new build runs answered commands again.
	unstored bool
}

func (s *survey) refereesOf(subject afloat.HostID, group afloat.GroupID, voters []afloat.HostID) (r referees) {
	for _, id := range except(voters, subject) {
		report, own := s.reports[id], s.adrift(id, group)
		switch {
		case report == nil:
		case own != nil && own.Stopped != "" && !strings.Contains(own.Stopped, afloat.ErrDiverged.Error()):
			r.stopped, r.unstored = append(r.stopped, id), r.unstored || own.machineFails() && !own.StoredBeforeFailure
		case !s.hasState(id, group), !report.hasEvidence(group):
			r.others = append(r.others, id)
		default:
			r.trusted = append(r.trusted, id)
		}
	}
	return r
}

// haveAllStopped reports whether the group has no state to compare with, and will have none until a build that mends
// it serves. The voters that have stopped must make a majority with the replica in question.
func (r referees) haveAllStopped(voters int) bool {
	return len(r.trusted)+len(r.others) == 0 && len(r.stopped) > 0 && 2*(len(r.stopped)+1) > voters
}

// isMatch reports whether a comparison is evidence that the subject's state is right.
func (c *comparison) isMatch(subject afloat.HostID, r referees) bool {
	v := c.state
	switch {
	case c.contested, c.worst().agreement == disputed, slices.Contains(c.results.dissenters, subject):
		return false
	case c.varies:
		return true
	case !slices.Contains(v.reference, subject):
		return false
	case len(except(v.reference, append(slices.Clone(c.unpassed), subject)...)) > 0:
		return true
	}
	return len(r.trusted) == 0 && v.agreement == agreed && len(v.reference) == c.participants &&
		2*len(except(c.voters, slices.Concat(v.reference, r.stopped)...)) < len(c.voters)
}

// blames reports whether a comparison has found a difference for which the subject may be at fault.
func (c *comparison) blames(subject afloat.HostID) bool {
	undecided := c.participants > 1 && (c.state.agreement == incomparable && !c.varies || c.results.agreement == incomparable)
	return undecided || c.worst().agreement == disputed || slices.Contains(c.state.dissenters, subject) || slices.Contains(c.results.dissenters, subject)
}

// matching is the outcome of one pass over a host's replicas.
type matching struct {
	// settled has the groups whose replicas have matched, or need no match. compared counts the former.
	settled  map[afloat.GroupID]bool
	compared int
	// skipped has the groups that a controller could not compare.
	skipped []afloat.GroupID
	// entries is how many entries the compared replicas have run since the host started.
	entries uint64
}

func (m *matching) has(group afloat.GroupID) bool { return m.settled[group] }

// matchReplicas compares the unmatched replicas of an admitted host, and ends the probation of those that match. It
// rebuilds those that have diverged, unless a rollout tries the build out and must see that.
func (t *trustSearch) matchReplicas(s *survey, held []afloat.GroupStatus, tried bool) {
	trust, gone := t.probation.read().Trust, map[afloat.GroupID]bool{}
	for _, group := range trust.Unmatched {
		gone[group] = true
	}
	unmatched := slices.DeleteFunc(slices.Clone(held), func(g afloat.GroupStatus) bool { return trust.covers(g.Group) })
	for i := range unmatched {
		delete(gone, unmatched[i].Group)
	}
	for group := range gone { // The host may have been admitted since held was listed.
		gone[group] = t.host.Group(group).Level() == afloat.Level{}
	}
	_ = t.noteMatches(t.ctx, func(group afloat.GroupID) bool { return gone[group] }) // It fails only if the host is stopping.
	for batch := range slices.Chunk(unmatched, mostShares) {                         // A group without a trusted replica waits for its own batch only.
		m := t.compareWithReferees(s, batch, tried)
		_ = t.noteMatches(t.ctx, m.has)
	}
}

// beOwnCanary admits a build that no rollout has brought, on the terms on which a controller admits a canary. Replicas
// that could not be compared hold that up for [ClientOptions.Patience].
func (t *trustSearch) beOwnCanary(s *survey, held []afloat.GroupStatus, tried bool) {
	if slices.ContainsFunc(held, func(g afloat.GroupStatus) bool { return g.Diverged != "" && g.Diverged != taintReason }) {
		return
	}
	if len(held) == 0 {
		t.holdsSince = time.Time{}
		return
	}
	if t.holdsSince.IsZero() {
		t.holdsSince = time.Now()
	}
	soaked := time.Since(t.holdsSince)
	switch m := t.compareWithReferees(s, held, tried); {
	case t.probation.read().Caught, len(m.settled) == 0:
	case len(m.settled) < len(held) && (m.compared == 0 || soaked < t.client.patience):
		_ = sleep(t.ctx, time.Since(t.holdsSince)-soaked) // Each pass hashes every replica, so leave the processors some rest.
	case m.compared > 0 && m.entries < canaryEntries && soaked < canaryTime:
		_ = sleep(t.ctx, canaryTime-time.Since(t.holdsSince))
	default:
		_ = t.admitBuild(t.ctx, false, m.has) // It fails only if the host is stopping.
	}
}

// compareWithReferees compares some of the host's replicas once, as far as they need a match and can be compared now.
func (t *trustSearch) compareWithReferees(s *survey, replicas []afloat.GroupStatus, tried bool) matching {
	m := matching{settled: map[afloat.GroupID]bool{}}
	record := t.probation.read()
	var views []*Replica
	var rebuilt []afloat.GroupID
	for i := range replicas {
		switch g, view := &replicas[i], briefly(&replicas[i]); {
		case g.Diverged != "" && strings.Contains(g.Stopped, "is being refilled"): // Asking again would replace its sources.
		case g.Diverged == taintReason, g.Diverged != "" && record.Admitted && !tried:
			rebuilt = append(rebuilt, g.Group)
		case g.Diverged != "" || g.Standing == standingStale || len(g.Members) == 0:
		case record.Tainted && g.Received.From == 0 && len(t.referees(s, &view).trusted) > 0:
			rebuilt = append(rebuilt, g.Group)
		case t.needsNoMatch(s, &view, tried):
			m.settled[g.Group] = true
		case time.Now().Before(t.notBefore[g.Group]):
		case g.Leader != 0 && g.Stopped == "":
			views = append(views, &view)
		}
	}
	fanOut(len(rebuilt), func(i int) { t.rebuild(rebuilt[i]) })
	comparer, began, admitted := t.ownComparer(), time.Now(), record.Admitted
	comparer.persistence, comparer.calm, comparer.asksReplies = callTimeout, s, record.Returned && admitted && !tried
	comparer.giveUpOn(sortedKeys(s.down)...)
	var mu sync.Mutex
	var undecided []afloat.GroupID
	_ = hashInTurn(t.ctx, views, func() error { return nil }, func(ctx context.Context, i int) error {
		view := views[i]
		c, err := t.compareOwnBy(ctx, comparer, view.Group, forProbation)
		if err != nil || c == nil {
			t.log.Debug("a replica on probation could not be compared", "group", view.Group, "err", err)
			return nil
		}
		v := c.worst()
		if v.agreement == diverged && slices.Contains(v.dissenters, t.self.ID) && admitted && !tried {
			t.rebuild(view.Group, v.reference...)
			return nil
		}
		if len(c.otherReplies) > 0 && t.rebuild(view.Group, c.otherReplies...) {
			return nil
		}
		// If a kind promises no equal bytes, replicas that all differ prove nothing, and they always will differ.
		hopeless := admitted && !tried && c.complete && v.agreement == incomparable && !t.promisesEqualBytes(view.Kind)
		mu.Lock()
		defer mu.Unlock()
		if hopeless || c.isMatch(t.self.ID, t.referees(s, view)) {
			m.settled[view.Group], m.compared, m.entries = true, m.compared+1, m.entries+c.entries
		} else if c.complete && v.agreement > agreed {
			undecided = append(undecided, view.Group)
		}
		return nil
	})
	for _, group := range undecided {
		t.notBefore[group] = time.Now().Add(min(max(disputePause, soakIdleFactor*time.Since(began)), defaultCompareInterval))
	}
	return m
}

// referees returns the referees of one of the host's replicas. Voters that have stopped without storing their state
// count for nothing, unless this is the build that a rollback returns to: see stopped_groups.go.
func (t *trustSearch) referees(s *survey, view *Replica) referees {
	r := s.refereesOf(t.self.ID, view.Group, view.Voters)
	if r.unstored && !s.dir.beganOn(t.identity) {
		r.stopped, r.others = nil, append(r.others, r.stopped...)
	}
	return r
}

// needsNoMatch reports whether a replica is exempt from matching, since no comparison could show it to be wrong.
func (t *trustSearch) needsNoMatch(s *survey, view *Replica, tried bool) bool {
	r := t.referees(s, view)
	// With certificates, a host of version 0.0.6 gives its checksums only to operators, and so to a controller.
	// That rules a comparison out if such a host leads, or if no other is trusted.
	answers := func(id afloat.HostID) bool { return s.reports[id] == nil || s.reports[id].Compares }
	refuse := t.secure && len(r.trusted) > 0 && (!answers(view.Leader) || !slices.ContainsFunc(r.trusted, answers))
	return len(view.members()) < 3 || t.declaresVaryingSnapshots(view.Kind) || r.haveAllStopped(len(view.Voters)) ||
		s.dir.Rollout == nil && !t.promisesEqualBytes(view.Kind) || refuse && (!tried || t.probation.unlisted.Load())
}

// taintReason is why a replica is quarantined that a build has left without having been admitted, or with wrong replies.
const taintReason = "a build that is not trusted has run it"

// rebuild quarantines a replica, unless it is already, and has it fetch the state of one of the given peers, or of any.
// The work goes on after rebuild has returned. The replica is compared once it has that state. rebuild reports false
// if the replica has had a peer's state since the host started, and keeps that.
func (t *trustSearch) rebuild(group afloat.GroupID, from ...afloat.HostID) bool {
	ctx, cancel := context.WithTimeout(t.ctx, time.Second)
	defer cancel()
	own := t.host.Group(group)
	st, err := own.Status(ctx)
	if err == nil && (st.Diverged != "" || st.Received.From == 0 && own.SetStateAside(ctx, taintReason) == nil) {
		_ = own.Refill(ctx, from...) // The next look asks again.
	}
	return st.Diverged != "" || st.Received.From == 0
}
