package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// If all hosts that a group has moved away from are restored from old copies of their disks, those copies may elect
// their own leader. That is a fork. It has the group's incarnation, and perhaps the higher term. A move that followed
// the fork's leader would stop the correct replicas, so no move touches a forked group.

// forksFrom reports whether two replicas of one incarnation belong to configurations that can each commit without the
// other. That is so if one has a majority that the other does not list as voters, or if each is followed by a separate
// majority. other may be nil.
func (r *Replica) forksFrom(other *Replica) bool {
	if other == nil || r.Incarnation != other.Incarnation || len(other.Voters) == 0 {
		return false
	}
	return r.doesWithout(other.Voters) || other.doesWithout(r.Voters) ||
		r.doesWithout(slices.Concat(r.Unhealthy, other.followers())) && other.doesWithout(slices.Concat(other.Unhealthy, r.followers()))
}

func (r *Replica) doesWithout(hosts []afloat.HostID) bool {
	return r.isMajority(except(r.Voters, hosts...))
}

// followers returns the voters that a leader relies on, itself included.
func (r *Replica) followers() []afloat.HostID { return except(r.Voters, r.Unhealthy...) }

// isForked reports whether a group has two leaders that can each commit. It is also true if the placed hosts are
// between leaders, while other hosts have a leader that does not need them.
func (s *survey) isForked(p Placement) bool {
	lead := s.leads[p.Group]
	return s.twoLeaders[p.Group] || lead != nil && lead.doesWithout(p.Hosts) && slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool {
		view := s.adrift(id, p.Group)
		return !slices.Contains(lead.members(), id) && lead.forksFrom(view) && view.Standing != standingStale
	})
}

// checkNotForked returns an error that names the forked groups, or nil if there are none.
func (s *survey) checkNotForked() error {
	var groups []afloat.GroupID
	for _, p := range s.dir.all() {
		if s.isForked(p) {
			groups = append(groups, p.Group)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	strays := map[afloat.HostID]bool{}
	for _, r := range s.reports {
		for i := range r.Led {
			if p, _ := s.dir.placement(r.Led[i].Group); slices.Contains(groups, p.Group) {
				unplaced := except(r.Led[i].Voters, p.Hosts...)
				if mark(strays, unplaced); len(unplaced) == 0 && len(r.Led[i].Voters) < len(p.Hosts) { // the group has grown since
					mark(strays, r.Led[i].followers())
				}
			}
		}
	}
	return fmt.Errorf("two sets of voters run %s, and no replica of those is moved meanwhile. The set on %s is not the directory's: "+
		"if those were restored from old copies of their disks, stop them, and see docs/operating/host-backups.md", listed("group", groups), listed("host", sortedKeys(strays)))
}
