package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A voter on probation counts in quorums, but cannot lead or answer. So a group is served without a host only if a
// trusted voter remains. Status, safe-to-stop, placement and the controller all ask that of trustedWithout.

// hasEvidence reports whether a host's replica of a group has an admitted build and a matched state.
func (r *Report) hasEvidence(group afloat.GroupID) bool {
	if r.Trust != nil {
		return r.Trust.covers(group)
	}
	return group == DirectoryGroup || !r.OnProbation
}

// withholds reports whether a host's replica of a group is on probation, for lack of evidence or in a dispute.
func (r *Report) withholds(group afloat.GroupID) bool {
	if r.Trust == nil && r.Replicas.OnProbation > 0 && group != DirectoryGroup { // Version 0.1.0 does not say which replicas those are.
		return r.OnProbation || len(r.Diverged) == 0 || slices.Contains(r.Diverged, group)
	}
	_, withheld := slices.BinarySearch(r.Withheld, group)
	return withheld
}

// trustsNewReplicas reports whether a replica that a host is given now would be trusted.
func (r *Report) trustsNewReplicas() bool {
	if r.Trust != nil {
		return r.Trust.Admitted
	}
	return !r.OnProbation
}

// hasState reports whether a host answers, and its replica of a group is neither stopped nor on an empty or old disk.
func (s *survey) hasState(host afloat.HostID, group afloat.GroupID) bool {
	own := s.adrift(host, group)
	return s.reports[host] != nil && (own == nil || own.Stopped == "" && own.Standing != standingStale)
}

// trustedWithout returns the voters of a group that could lead it without a host: they have a state, and are not on
// probation. host may be 0.
func (s *survey) trustedWithout(host afloat.HostID, group afloat.GroupID, voters []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(except(voters, append([]afloat.HostID{host}, s.dead...)...), func(id afloat.HostID) bool {
		return !s.hasState(id, group) || s.reports[id].withholds(group)
	})
}

// onProbationIn returns the voters of a group that answer, and are on probation.
func (s *survey) onProbationIn(group afloat.GroupID, voters []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(voters), func(id afloat.HostID) bool { return s.reports[id] == nil || !s.reports[id].withholds(group) })
}

// keepsTrusted returns an error if a group would have no trusted voter without a host, because others are on probation.
// It returns nil if the host could not lead the group anyway, since its absence then makes nothing worse.
func (s *survey) keepsTrusted(host afloat.HostID, group afloat.GroupID, voters []afloat.HostID) error {
	waiting := s.onProbationIn(group, except(voters, host))
	if len(waiting) == 0 || !slices.Equal(s.trustedWithout(0, group, voters), []afloat.HostID{host}) {
		return nil
	}
	return fmt.Errorf("host %d cannot be spared: %s would have no voter that may lead, with %s on probation; %s",
		host, groupName(group), listed("host", waiting), s.probationAdvice(waiting[0]))
}

// spareForProbation returns an error if a rollout may not put a host on probation yet, since one of its groups would
// then depend on a single trusted voter. A replica in a dispute counts as one that could be lost to probation, since it
// may be the one that is right.
func (s *survey) spareForProbation(c course, host afloat.HostID, groups []Placement) error {
	r := s.reports[host]
	if c.action != actionForward || r == nil || r.runs(c.goal) {
		return nil
	}
	for _, p := range groups {
		waiting := slices.DeleteFunc(s.onProbationIn(p.Group, except(p.Hosts, host)), func(id afloat.HostID) bool { return s.reports[id].hasEvidence(p.Group) })
		if len(waiting) > 0 && p.Has(host) && r.hasEvidence(p.Group) && s.hasState(host, p.Group) && len(s.trustedWithout(host, p.Group, p.Hosts)) < 2 {
			return fmt.Errorf("host %d cannot be spared: %s would have fewer than two voters that may lead, with %s on probation; %s",
				host, groupName(p.Group), listed("host", waiting), s.probationAdvice(waiting[0]))
		}
	}
	return nil
}

const caughtAdvice = "its new build has differed from the others, so start the former one again; " +
	"only if the new build is right, refill the replicas that differ, and run `afloat host end-probation`"

// probationAdvice says what ends a host's probation.
func (s *survey) probationAdvice(host afloat.HostID) string {
	switch r := s.reports[host]; {
	case s.dir.isCaughtOutsideRollouts(r):
		return caughtAdvice
	case r.Trust != nil && r.Trust.Suspected && !s.dir.triesOut(r):
		return "its build has differed on another host, so start the former one again; only if this build is right, run `afloat host end-probation`"
	case !r.OnProbation && !r.trustsNewReplicas():
		return "its build has not been compared yet, so first give it replicas of existing groups, with `afloat rebalance`"
	case !r.OnProbation || len(r.Findings.Differences) > 0:
		return "settle first where replicas differ"
	case r.trustsNewReplicas() || !s.dir.triesOut(r):
		return "a host compares its replicas by itself; if that cannot succeed, see `afloat host end-probation`"
	case s.dir.Rollout.Stage == GoingForward:
		return "run `afloat rollout forward` or `afloat rollout back`; if a group waits for a state that no other host can give, see `afloat host end-probation`"
	}
	return "run `afloat rollout back`, or `afloat rollout forward` to try that build again"
}

// probationProblems returns problems for status if, because of probation, some group is not served, or would not be
// without one more host. Groups whose replicas differ are reported separately. A host that is comparing its own replicas
// counts as a problem too, like one that is catching up, so that whoever restarts hosts by hand waits for the outcome.
func (s *survey) probationProblems() []string {
	if !slices.ContainsFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Replicas.OnProbation > 0 }) {
		return nil
	}
	var short [2][]afloat.GroupID // by their number of trusted voters
	hosts, differing := map[afloat.HostID]bool{}, s.diverged()
	for _, p := range append(s.groups(), s.unlistedWithLeaders()...) {
		waiting, trusted := s.onProbationIn(p.Group, p.Hosts), len(s.trustedWithout(0, p.Group, p.Hosts))
		if len(waiting) > 0 && trusted < min(2, len(p.Hosts)-1) && (differing[p.Group] == nil || trusted > 0) {
			short[trusted] = append(short[trusted], p.Group)
			mark(hosts, waiting)
		}
	}
	var problems []string
	for trusted, what := range [2]string{"no voter may lead", "only one voter may lead"} {
		if waiting := sortedKeys(hosts); len(short[trusted]) > 0 {
			problems = append(problems, fmt.Sprintf("%s %s, with %s on probation; %s", what, listed("group", short[trusted]), listed("host", waiting), s.probationAdvice(waiting[0])))
		}
	}
	comparing := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		r := s.reports[id]
		return hosts[id] || r.Trust == nil || !r.OnProbation || !r.Trust.Admitted && s.dir.triesOut(r) || len(r.Findings.Differences) > 0
	})
	if len(comparing) > 0 {
		problems = append(problems, fmt.Sprintf("replicas have yet to match the others on %s; %s", listed("host", comparing), s.probationAdvice(comparing[0])))
	}
	return problems
}

// checkTrustedAfterMoves returns an error if moves would leave some group with fewer than two trusted voters, and with
// fewer than it has now. It counts on a new host that can be its own canary, since a move waits for that: see
// [driver.awaitTrusted].
func (s *survey) checkTrustedAfterMoves(wanted []Placement) error {
	return s.checkTrusted(wanted, func(r *Report) bool {
		return r.Trust != nil && !r.Trust.Caught && !r.Trust.Suspected && !s.dir.triesOut(r)
	})
}

// checkTrustedNow is checkTrustedAfterMoves without counting on any host to pass. It also suits new groups, in which no
// host can be compared with a trusted one.
func (s *survey) checkTrustedNow(wanted []Placement) error {
	return s.checkTrusted(wanted, func(*Report) bool { return false })
}

func (s *survey) checkTrusted(wanted []Placement, willPass func(*Report) bool) error {
	for _, p := range wanted {
		placed, _ := s.dir.placement(p.Group)
		voters, before := placed.Hosts, 2
		if lead := s.leads[p.Group]; lead != nil {
			voters = lead.Voters
		}
		if len(voters) > 0 {
			before = len(s.trustedWithout(0, p.Group, voters))
		}
		added := except(p.Hosts, voters...)
		untrusted := slices.DeleteFunc(slices.Clone(added), func(id afloat.HostID) bool {
			r := s.reports[id]
			return p.Group == DirectoryGroup || r == nil || r.trustsNewReplicas() && !r.withholds(p.Group) || willPass(r)
		})
		staying := except(p.Hosts, added...)
		waiting := append(s.onProbationIn(p.Group, staying), untrusted...)
		after := len(s.trustedWithout(0, p.Group, staying)) + len(added) - len(untrusted)
		if len(waiting) > 0 && after < min(2, len(p.Hosts)-1, before) {
			return fmt.Errorf("%s %w, with %s on probation; %s", groupName(p.Group), errFewTrusted, listed("host", waiting), s.probationAdvice(waiting[0]))
		}
	}
	return nil
}

var errFewTrusted = errors.New("would have fewer than two voters that may lead")

// awaitTrusted waits until enough of the new replicas of some moves are trusted for the old ones to go. It asks no host
// if that was so already in the earlier survey.
func (d *driver) awaitTrusted(ctx context.Context, earlier *survey, batch []Placement) error {
	if earlier.checkTrustedNow(batch) == nil {
		return nil
	}
	hosts := map[afloat.HostID]bool{}
	for _, p := range batch {
		placed, _ := d.known.Load().placement(p.Group)
		mark(hosts, slices.Concat(placed.Hosts, p.Hosts))
	}
	return d.insist(ctx, max(d.patience, 2*canaryTime), func() error {
		s := d.surveyOf(ctx, sortedKeys(hosts))
		if err := s.checkTrustedAfterMoves(batch); err != nil {
			return final(err)
		}
		return cmp.Or(d.paused(), s.checkTrustedNow(batch))
	})
}

// probationFirst moves the hosts that are on probation to waves of their own at the front, since their groups may be
// unable to do without any other host until then.
func (s *survey) probationFirst(waves [][]afloat.HostID) [][]afloat.HostID {
	var first, rest [][]afloat.HostID
	for _, wave := range waves {
		trusted := slices.DeleteFunc(slices.Clone(wave), func(id afloat.HostID) bool { return s.reports[id] != nil && s.reports[id].OnProbation })
		first, rest = append(first, except(wave, trusted...)), append(rest, trusted)
	}
	return slices.DeleteFunc(append(first, rest...), func(wave []afloat.HostID) bool { return len(wave) == 0 })
}
