package fleet

import (
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A blackout is a reboot of all hosts at once. Afterwards, only a disk with an anchor is known to be current. Any other
// group needs all of its voters, and answers from nearly all hosts, to resume. This file predicts which groups would
// lack those, and so would wait for an operator to vouch for their disks.

// protocolOfFences is the protocol level from which a group can resume after a reboot of all hosts although several
// hosts do not answer.
const protocolOfFences = 3

// CommitFounding commits a fleet that [Client.Init] has just bootstrapped to the release that it runs. Its groups can
// then resume after a reboot of all hosts even if some other hosts stay dead, and no host can roll back to a release
// without protocol level 3.
//
// It reports false, and changes nothing, if the release lacks protocol level 3, or if the cluster file sets
// [Cluster.FirstRollout].
func (c *Client) CommitFounding(ctx context.Context) (committed bool, err error) {
	s, err := c.surveyPatiently(ctx)
	if err != nil || c.cluster.FirstRollout != nil || s.dir.Rollout != nil || s.commonLevels()[directoryKind].Protocol < protocolOfFences {
		return false, err
	}
	err = c.Commit(ctx, Rollout{NoRehearsal: true}) // A new fleet has no earlier rules to compare with.
	return err == nil, err
}

// blackoutRisk is a reason why a group would not resume by itself after a simultaneous reboot of all hosts.
type blackoutRisk int

const (
	noRisk blackoutRisk = iota
	fewVoters
	silentVoter
	silentLearner
	tooManySilent
	belowFences
)

// blackoutForecast predicts which groups would resume after a simultaneous reboot of all hosts, assuming that the hosts
// which are silent now stay silent.
type blackoutForecast struct {
	*survey
	// silent are the hosts that are down, or on stores that no operator has confirmed to be on the intended volume.
	silent []afloat.HostID
	// unanswered has the hosts that would get too few answers from other hosts to prove their disks current, even at
	// protocol level 3.
	unanswered map[afloat.HostID]bool
	// hasFences means that the fleet is so large ([afloat.LargeFleet]) that a host need not hear from nearly all others
	// after they all reboot. It relies on the records of its progress that most hosts have synced (fences).
	hasFences bool
}

func (s *survey) forecastBlackout() blackoutForecast {
	hosts, claim := s.dir.hostIDs(), s.claim()
	f := blackoutForecast{survey: s, unanswered: map[afloat.HostID]bool{}}
	f.hasFences = len(hosts) >= afloat.LargeFleet
	for _, id := range hosts {
		restarting := claim != nil && claim.Held && claim.phase(id) == PhaseRestarting
		if r := s.reports[id]; r == nil && !restarting || r != nil && !r.Accepted {
			f.silent = append(f.silent, id)
		}
	}
	if len(f.silent) < 2 {
		return f
	}
	silentPeers := map[afloat.HostID][]afloat.HostID{}
	for _, lead := range s.leads {
		members := slices.Concat(lead.Voters, lead.Learners)
		for _, silent := range f.silentAmong(members) {
			for _, id := range members {
				if !slices.Contains(silentPeers[id], silent) {
					silentPeers[id] = append(silentPeers[id], silent)
				}
			}
		}
	}
	for _, id := range hosts {
		f.unanswered[id] = !afloat.EnoughWouldAnswer(id, except(hosts, id), except(silentPeers[id], id), except(f.silent, id))
	}
	return f
}

func (f blackoutForecast) silentAmong(hosts []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(id afloat.HostID) bool { return !slices.Contains(f.silent, id) })
}

func (f blackoutForecast) risk(lead *Replica) blackoutRisk {
	proven := slices.DeleteFunc(slices.Clone(lead.Voters), func(id afloat.HostID) bool {
		r := f.reports[id]
		return r == nil || !r.Anchored && !r.TrustDisk
	})
	isDown := func(id afloat.HostID) bool { return f.reports[id] == nil }
	mayBeSkipped := len(f.silent) == 1 && len(lead.Learners) == 1 && len(lead.Voters)%2 == 1
	awaited := lead.Learners
	if f.hasFences {
		awaited = except(awaited, lead.Standbys...)
	}
	switch {
	case lead.isMajority(proven):
		return noRisk
	case len(lead.Voters) < 3:
		return fewVoters
	case slices.ContainsFunc(f.silentAmong(lead.Voters), isDown):
		return silentVoter
	case slices.ContainsFunc(f.silentAmong(awaited), isDown) && !mayBeSkipped:
		return silentLearner
	case slices.ContainsFunc(lead.Voters, func(id afloat.HostID) bool { return f.unanswered[id] }):
		return tooManySilent
	case len(f.silent) > 1 && lead.Level.Protocol < protocolOfFences:
		return belowFences
	}
	return noRisk
}

// blackoutNotices has a line for each reason why groups that serve now would not resume without an operator after all
// hosts reboot at once.
func (s *survey) blackoutNotices() (notices []string) {
	f, groups := s.forecastBlackout(), map[blackoutRisk][]afloat.GroupID{}
	for _, p := range s.dir.all() {
		if lead := s.leads[p.Group]; lead != nil {
			risk := f.risk(lead)
			groups[risk] = append(groups[risk], p.Group)
		}
	}
	silent := listed("host", f.silent)
	reasons := map[blackoutRisk]string{
		fewVoters:     "which takes three voters to avoid; add replicas, or give the hosts anchors",
		silentVoter:   "since a voter is down; start it, run `afloat repair`, or give the hosts anchors",
		silentLearner: "since a learner or a read-only replica is down; start it, or remove it",
		tooManySilent: "since " + silent + " would not answer; start those, accept their stores, or retire them",
		belowFences:   "since " + silent + " would not answer; start or retire those, or reach protocol level 3 by `afloat rollout commit`",
	}
	delete(groups, noRisk)
	for _, risk := range sortedKeys(groups) {
		notices = append(notices, fmt.Sprintf("after a blackout, %s would wait for a vouching, %s", listed("group", groups[risk]), reasons[risk]))
	}
	return notices
}
