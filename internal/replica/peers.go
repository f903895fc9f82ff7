package replica

import (
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// countMembers updates Shard.peers for a change of the replica's membership to members.
func (r *replica) countMembers(members backend.Membership) {
	r.shard.addVoters(members, 1)
	r.shard.addVoters(r.counted, -1)
	r.counted = members
}

func (s *Shard) addVoters(members backend.Membership, n int) {
	for _, m := range members {
		if m.Role == backend.Learner || m.Host == s.host.ID {
			continue
		}
		if s.peers[m.Host] += n; s.peers[m.Host] == 0 {
			delete(s.peers, m.Host)
		}
	}
}

func (s *Shard) announcePeers() {
	if on := s.config.OnPeers; on != nil {
		on(slices.Collect(maps.Keys(s.peers)))
	}
}
