package fleet

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A replica that was removed while its host was away hears of that from the members that it knows. If those have all left too, only the
// directory can say whom to ask. It is still the group that answers, so a copy of the directory that is old or wrong deletes nothing.

// leftoverGap is how often a host looks for such replicas.
const leftoverGap = 2 * time.Second

func (a *Agent) shedLeftovers() {
	for sleep(a.ctx, leftoverGap*time.Duration(1+len(a.edition.Load().held)/10_000)) == nil {
		if st, err := a.host.Status(a.ctx); err != nil || st.Replicas.Leaderless == 0 {
			continue
		}
		dir := a.edition.Load().dir
		groups, _ := a.host.Groups(a.ctx) // it fails only if the host is stopping
		for i := range groups {
			g := &groups[i]
			if p, ok := dir.placement(g.Group); ok && p.Founded && !p.Has(a.self.ID) && g.Leader == 0 && g.Stopped == "" {
				_ = a.host.Group(g.Group).AskIfRemoved(a.ctx, p.Hosts) // it is asked again
			}
		}
	}
}

// leftovers returns the hosts that keep a replica whose group has gone on without it, and without any voter that it knows.
func (s *survey) leftovers() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return !slices.ContainsFunc(s.reports[id].Adrift, func(r Replica) bool {
			lead := s.leads[r.Group]
			return lead != nil && lead.Incarnation == r.Incarnation && len(r.Voters) > 0 &&
				len(except(append(slices.Clip(r.Voters), id), slices.Concat(lead.Voters, lead.Learners)...)) > len(r.Voters)
		})
	})
}
