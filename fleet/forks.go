package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// If every host that a group has left is restored from an old copy of its disk, those copies may elect a leader of their own. They have the group's
// incarnation, and perhaps the higher term. A move that obeyed them would stop the sound replicas, so none touches such a group.

// forksFrom reports whether two views of one history have no voter in common. other may be nil.
func (r *Replica) forksFrom(other *Replica) bool {
	return other != nil && r.Incarnation == other.Incarnation && len(other.Voters) > 0 && len(except(r.Voters, other.Voters...)) == len(r.Voters)
}

// isForked reports whether a group has two leaders without a common voter. So it does if the placed hosts are between leaders while others have one.
func (s *survey) isForked(p Placement) bool {
	lead := s.leads[p.Group]
	return s.twoLeaders[p.Group] || lead != nil && !slices.ContainsFunc(lead.members(), p.Has) && slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool {
		view := s.adrift(id, p.Group)
		return lead.forksFrom(view) && view.Standing != standingStale
	})
}

// checkNotForked names the groups that are forked.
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
				mark(strays, except(r.Led[i].Voters, p.Hosts...))
			}
		}
	}
	return fmt.Errorf("two sets of voters run %s, and no replica of those is moved meanwhile. The directory does not place them on %s: "+
		"if those were restored from old copies of their disks, stop them, and see docs/backup.md", listed("group", groups), listed("host", sortedKeys(strays)))
}
