package fleet

import (
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A replica that was removed while its host was away learns of its removal from the members that it knows. If those
// have all left too, only the fleet directory can say which hosts to ask. The group itself still gives the answer, so
// an old or wrong copy of the directory deletes nothing.

// leftoverGap is how often a host looks for leaderless replicas that the fleet directory no longer places on it.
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
				_ = a.host.Group(g.Group).AskIfRemoved(a.ctx, p.Hosts) // the next round retries
			}
		}
	}
}

// leftovers returns the hosts that keep a replica which is no longer a member of its group, and none of whose known
// voters are members either.
func (s *survey) leftovers() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		return !slices.ContainsFunc(s.reports[id].Adrift, func(r Replica) bool {
			lead := s.leads[r.Group]
			return lead != nil && lead.Incarnation == r.Incarnation && len(r.Voters) > 0 &&
				len(except(append(slices.Clip(r.Voters), id), slices.Concat(lead.Voters, lead.Learners)...)) > len(r.Voters)
		})
	})
}
