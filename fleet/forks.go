package fleet

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// If every host that a group has left is restored from an old copy of its disk, those copies may elect a leader of their own. They have the group's
// incarnation, and perhaps the higher term. A move that obeyed them would stop the sound replicas, so none touches such a group.

// forksFrom reports whether two views of one history can each commit without the other: one has a majority that the other
// does not know as voters, or each is followed by a majority of its own. other may be nil.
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

// isForked reports whether a group has two such leaders. So it does if the placed hosts are between leaders while others have one.
func (s *survey) isForked(p Placement) bool {
	lead := s.leads[p.Group]
	return s.twoLeaders[p.Group] || lead != nil && lead.doesWithout(p.Hosts) && slices.ContainsFunc(p.Hosts, func(id afloat.HostID) bool {
		view := s.adrift(id, p.Group)
		return !slices.Contains(lead.members(), id) && lead.forksFrom(view) && view.Standing != standingStale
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
