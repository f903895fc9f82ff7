package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// A leader knows only its own links, and considers any follower healthy that has its whole log. That does not show
// that, after a host stops, the remaining voters can elect a leader and store the next write. This file checks that
// from the hosts' own reports.

// commitsWithout returns nil if the remaining voters of a group, which are otherwise healthy, have the disk space and
// the links to commit writes without host.
func (s *survey) commitsWithout(host afloat.HostID, lead *Replica, remaining []afloat.HostID) error {
	refuse := func(format string, args ...any) error {
		return fmt.Errorf("host %d cannot be spared: without it, %s %s", host, groupName(lead.Group), fmt.Sprintf(format, args...))
	}
	able := s.withRoom(slices.Sorted(slices.Values(remaining)))
	if full := except(remaining, able...); len(full) > 0 && !lead.isMajority(able) {
		return refuse("needs %s, whose disk is full; free some space there", listed("host", full))
	}
	// A candidate needs a majority whose logs are no newer than its own, and the logs may be in any order. So there
	// must be a set of voters in which each can reach a majority within the set. Whichever of them has the newest log
	// can then be elected.
	var first error
	for len(able) > 0 {
		i := slices.IndexFunc(able, func(id afloat.HostID) bool {
			cut := s.cutFrom(id, able)
			return (len(cut) > 0 || first != nil) && !lead.isMajority(except(able, cut...))
		})
		if i < 0 {
			return nil
		}
		if first == nil {
			first = refuse("needs host %d to reach %s, which it does not; mend the route between their Raft ports", able[i], listed("host", s.cutFrom(able[i], able)))
		}
		able = slices.Delete(able, i, i+1)
	}
	return first
}

// cutFrom returns the hosts whose link to id is broken.
func (s *survey) cutFrom(id afloat.HostID, hosts []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(other afloat.HostID) bool { return !s.isCut(id, other) })
}

// guarded returns the groups that a rollout must keep serving. Those are all groups that the fleet directory lists, and
// the application's own groups that have a leader and at least three voters.
func (s *survey) guarded() []Placement {
	return append(s.groups(), slices.DeleteFunc(s.unlistedWithLeaders(), func(p Placement) bool { return len(p.Hosts) < 3 })...)
}

// withRoom returns the hosts that have not reported a full disk.
func (s *survey) withRoom(hosts []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(id afloat.HostID) bool { return s.reports[id] != nil && s.reports[id].Storage.DiskFull })
}

// isCut reports whether two hosts are up, but one of them cannot connect to the other. Hosts with different cluster ids
// do not count, since an empty host refuses its peers until it has joined.
func (s *survey) isCut(a, b afloat.HostID) bool {
	if s.presumedCut[link{min(a, b), max(a, b)}] {
		return true
	}
	one, other := s.reports[a], s.reports[b]
	return one != nil && other != nil && one.Cluster == other.Cluster && (slices.Contains(one.Unreachable, b) || slices.Contains(other.Unreachable, a))
}

// link is a pair of hosts, the lower id first.
type link [2]afloat.HostID

// cutLinks returns the pairs of hosts that vote in the same group, but cannot connect to each other.
func (s *survey) cutLinks() []link { return s.linksThat(s.isCut) }

// linksThat returns, in order, the pairs of hosts that vote in the same group and meet a condition.
func (s *survey) linksThat(meet func(a, b afloat.HostID) bool) []link {
	found := map[link]bool{}
	for _, p := range append(s.groups(), s.unlistedWithLeaders()...) {
		for _, a := range p.Hosts {
			for _, b := range p.Hosts {
				if a < b && meet(a, b) {
					found[link{a, b}] = true
				}
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), func(x, y link) int { return cmp.Or(cmp.Compare(x[0], y[0]), cmp.Compare(x[1], y[1])) })
}

func listedLinks(links []link) string {
	const named = 8
	var words []string
	for _, l := range links[:min(len(links), named)] {
		words = append(words, fmt.Sprintf("hosts %d and %d", l[0], l[1]))
	}
	if len(links) > named {
		words = append(words, fmt.Sprintf("%d more pairs", len(links)-named))
	}
	return strings.Join(words, ", ")
}
