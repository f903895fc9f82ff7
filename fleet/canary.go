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

// withQuickCanary replaces a slow canary, which would delay the whole fleet, by the fastest host of a wave that shares
// no group with it. The slow host joins that wave. It may be unhealthy, and so keep any of its peers from being
// stopped, so that wave is moved ahead of all but the waves of other unhealthy hosts. A host on which the goal's
// release has already failed stays the canary.
func (s *survey) withQuickCanary(waves [][]afloat.HostID, goal Goal) [][]afloat.HostID {
	slow, syncs := waves[0][0], s.meanSyncs()
	if _, judged := syncs[slow]; !judged || s.reports[slow].fellBack(goal) {
		return waves
	}
	means := slices.Sorted(maps.Values(syncs))
	limit := slowSyncFactor*means[len(means)/2] + slowSyncSlack
	if syncs[slow] <= limit {
		return waves
	}
	ailing, hindered, peers, holders := map[afloat.HostID]bool{}, map[afloat.HostID]bool{}, map[afloat.HostID]bool{}, cellsOf(s.dir.Groups)
	for id, mendable := range s.ailing {
		ailing[id.host] = ailing[id.host] || mendable
	}
	for _, p := range s.guarded() {
		if p.Has(slow) {
			mark(peers, p.Hosts)
		}
		if slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool { return ailing[id] || s.reports[id] == nil }) {
			mark(hindered, p.Hosts)
		}
	}
	rest := waves[1:]
	sound := slices.IndexFunc(rest, func(wave []afloat.HostID) bool { return !ailing[wave[0]] && !s.reports[wave[0]].fellBack(goal) })
	for i := sound; i >= 0 && i < len(rest); i++ {
		candidates := slices.DeleteFunc(slices.Clone(rest[i]), func(id afloat.HostID) bool {
			mean, judged := syncs[id]
			return !judged || mean > limit || hindered[id] || holders[id] == 0
		})
		if len(rest[i]) < leastCandidates || len(candidates) == 0 || slices.ContainsFunc(rest[i], func(id afloat.HostID) bool { return peers[id] }) {
			continue
		}
		quick := slices.MinFunc(candidates, func(a, b afloat.HostID) int { return cmp.Compare(syncs[a], syncs[b]) })
		home := append([]afloat.HostID{slow}, except(rest[i], quick)...)
		return slices.Concat([][]afloat.HostID{{quick}}, rest[:sound], [][]afloat.HostID{home}, rest[sound:i], rest[i+1:])
	}
	return waves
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
