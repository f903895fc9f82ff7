package store

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// After a power loss, a last batch that is damaged looks just like one that was never synced, and a start drops it.
// A replica with peers gets it back from them. For one that saves a write alone, the backend therefore records
// that the batch was synced before it is acknowledged. The start then mends or salvages it, and says so.

// savesAlone reports whether a batch changes a group that has no other voter. It needs mu.
func (s *Store) savesAlone(updates []backend.Update) bool {
	for i := range updates {
		u := &updates[i]
		if u.State != nil && isOnlyVoter(s.options.Host, u.State) {
			return true
		}
		if a := s.ledger.groups[u.Group]; a != nil && a.state != nil {
			if a.judged != a.state {
				a.judged, a.alone = a.state, isOnlyVoter(s.options.Host, a.state)
			}
			if a.alone {
				return true
			}
		}
	}
	return false
}

func isOnlyVoter(host backend.HostID, state *backend.State) bool {
	members := state.Snapshot.Members
	for _, change := range slices.Backward(state.Changes) {
		if change.Kind == backend.EntryMembers {
			members, _ = backend.DecodeMembership(change.Data) // the replica has checked it
			break
		}
	}
	self, _ := members.Find(host)
	return self.Role != backend.Learner && !slices.ContainsFunc(members, func(m backend.Member) bool { return m.Host != host && m.Role != backend.Learner })
}

func (i *instance) attest() error {
	if a, ok := i.Backend.(backend.Attester); ok {
		return a.Attest()
	}
	return nil
}
