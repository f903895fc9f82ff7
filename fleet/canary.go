package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// withCanary moves the first host that holds one of the groups into a first wave of its own, unless such a host is
// already done. A host without groups would not test the release.
func withCanary(waves [][]afloat.HostID, done []afloat.HostID, groups []Placement) ([][]afloat.HostID, bool) {
	holders := map[afloat.HostID]bool{}
	for _, p := range groups {
		mark(holders, p.Hosts)
	}
	holds := func(id afloat.HostID) bool { return holders[id] }
	if slices.ContainsFunc(done, holds) {
		return waves, false
	}
	for i, wave := range waves {
		if at := slices.IndexFunc(wave, holds); at >= 0 {
			split := slices.Concat([][]afloat.HostID{{wave[at]}}, waves[:i], [][]afloat.HostID{except(wave, wave[at])}, waves[i+1:])
			return slices.DeleteFunc(split, func(wave []afloat.HostID) bool { return len(wave) == 0 }), true
		}
	}
	return waves, false
}

// A host counts as slow if its mean sync time exceeds slowSyncFactor times the median host's, plus slowSyncSlack. A
// shortage of CPU also shows as slow syncs. A host with fewer than leastSyncs syncs is not judged. A replacement canary
// is taken only from a wave of at least leastCandidates hosts.
const (
	slowSyncFactor, slowSyncSlack = 2, time.Millisecond
	leastSyncs, leastCandidates   = 1000, 4
)

// canaryChoice has the hosts that could replace a plan's canary. They are healthy and not known to be slow, and are all in one wave,
// which shares no group with the canary.
type canaryChoice struct {
	hosts []afloat.HostID
	// wave is the index of their wave, and sound that of the first wave after the canary's that has no unhealthy hosts.
	wave, sound int
}

// swap makes one of the hosts the canary. The former canary joins that host's wave. It may be unhealthy, and so keep
// any of its peers from being stopped, so that wave is moved ahead of all but the waves of other unhealthy hosts.
func (c canaryChoice) swap(waves [][]afloat.HostID, canary afloat.HostID) [][]afloat.HostID {
	home := slices.Concat(waves[0], except(waves[c.wave], canary))
	return slices.Concat([][]afloat.HostID{{canary}}, waves[1:c.sound], [][]afloat.HostID{home}, waves[c.sound:c.wave], waves[c.wave+1:])
}

// slowSync returns the mean sync time above which a host counts as slow.
func slowSync(syncs map[afloat.HostID]time.Duration) time.Duration {
	if len(syncs) == 0 {
		return forever
	}
	means := slices.Sorted(maps.Values(syncs))
	return slowSyncFactor*means[len(means)/2] + slowSyncSlack
}

// slowHosts returns the hosts that are known to be slow.
func (s *survey) slowHosts() []afloat.HostID {
	syncs := s.meanSyncs()
	limit := slowSync(syncs)
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return syncs[id] <= limit })
}

// withQuickCanary replaces a slow canary, which would delay the whole fleet, by the fastest host that can replace it.
func (s *survey) withQuickCanary(waves [][]afloat.HostID, goal Goal) [][]afloat.HostID {
	syncs, choice := s.meanSyncs(), s.otherCanaries(waves, goal)
	judged := slices.DeleteFunc(choice.hosts, func(id afloat.HostID) bool { return syncs[id] == 0 })
	if len(judged) == 0 || syncs[waves[0][0]] <= slowSync(syncs) {
		return waves
	}
	return choice.swap(waves, slices.MinFunc(judged, func(a, b afloat.HostID) int { return cmp.Compare(syncs[a], syncs[b]) }))
}

// otherCanaries returns the hosts that could replace the canary. There are none if the goal's release has already failed
// on the canary, or if that is on probation.
func (s *survey) otherCanaries(waves [][]afloat.HostID, goal Goal) canaryChoice {
	canary, syncs := waves[0][0], s.meanSyncs()
	if own := s.reports[canary]; own == nil || own.fellBack(goal) || own.OnProbation {
		return canaryChoice{}
	}
	ailing, hindered, peers, holders := map[afloat.HostID]bool{}, map[afloat.HostID]bool{}, map[afloat.HostID]bool{}, cellsOf(s.dir.Groups)
	for id, mendable := range s.ailing {
		ailing[id.host] = ailing[id.host] || mendable
	}
	for _, p := range s.guarded() {
		if p.Has(canary) {
			mark(peers, p.Hosts)
		}
		if slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return ailing[id] || s.reports[id] == nil }) {
			mark(hindered, p.Hosts)
		}
	}
	limit := slowSync(syncs)
	sound := 1 + slices.IndexFunc(waves[1:], func(wave []afloat.HostID) bool { return !ailing[wave[0]] && !s.reports[wave[0]].fellBack(goal) })
	for i := sound; i > 0 && i < len(waves); i++ {
		candidates := slices.DeleteFunc(slices.Clone(waves[i]), func(id afloat.HostID) bool { return syncs[id] > limit || hindered[id] || holders[id] == 0 })
		if len(waves[i]) >= leastCandidates && len(candidates) > 0 && !slices.ContainsFunc(waves[i], func(id afloat.HostID) bool { return peers[id] }) {
			return canaryChoice{hosts: candidates, wave: i, sound: sound}
		}
	}
	return canaryChoice{}
}

// meanSyncs returns each host's mean sync time since it started. It omits hosts with fewer than leastSyncs syncs.
func (s *survey) meanSyncs() map[afloat.HostID]time.Duration {
	means := map[afloat.HostID]time.Duration{}
	for id, r := range s.reports {
		if n := r.Latency.Sync.Count(); n >= leastSyncs {
			means[id] = r.Latency.Sync.Sum / time.Duration(n)
		}
	}
	return means
}
