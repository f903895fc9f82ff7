package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// A leader knows only its own links, and calls a follower healthy that has all of its log. Neither shows that the voters
// which remain when a host stops can elect a leader, and store the next write. This file judges that by the hosts' own reports.

// commitsWithout returns nil if a group can take writes without a host, on the given voters, which are otherwise fit.
func (s *survey) commitsWithout(host afloat.HostID, lead *Replica, remaining []afloat.HostID) error {
	refuse := func(format string, args ...any) error {
		return fmt.Errorf("host %d cannot be spared: without it, %s %s", host, groupName(lead.Group), fmt.Sprintf(format, args...))
	}
	able := s.withRoom(slices.Sorted(slices.Values(remaining)))
	if full := except(remaining, able...); len(full) > 0 && !lead.isMajority(able) {
		return refuse("needs %s, whose disk is full; free some space there", listed("host", full))
	}
	// A candidate needs a majority whose logs are no newer than its own, and the logs may be in any order. So there must be some
	// voters of which each reaches a majority among them. The one of those with the newest log can then be elected.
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

// cutFrom returns those of some hosts that are cut from one.
func (s *survey) cutFrom(id afloat.HostID, hosts []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(other afloat.HostID) bool { return !s.isCut(id, other) })
}

// guarded returns the groups that a rollout keeps serving: the directory's, and those of the application's own that have a leader and can spare a voter at all.
func (s *survey) guarded() []Placement {
	return append(s.groups(), slices.DeleteFunc(s.unlistedWithLeaders(), func(p Placement) bool { return len(p.Hosts) < 3 })...)
}

// withRoom returns those of some hosts that have not reported a full disk.
func (s *survey) withRoom(hosts []afloat.HostID) []afloat.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(id afloat.HostID) bool { return s.reports[id] != nil && s.reports[id].Storage.DiskFull })
}

// isCut reports whether two hosts are up, and one of them fails to connect to the other. An empty host refuses its peers until it has joined.
func (s *survey) isCut(a, b afloat.HostID) bool {
	if s.presumedCut[link{min(a, b), max(a, b)}] {
		return true
	}
	one, other := s.reports[a], s.reports[b]
	return one != nil && other != nil && one.Cluster == other.Cluster && (slices.Contains(one.Unreachable, b) || slices.Contains(other.Unreachable, a))
}

// link is a pair of hosts, the lower id first.
type link [2]afloat.HostID

// cutLinks returns the pairs of hosts that vote in the same group, and are cut from each other.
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
