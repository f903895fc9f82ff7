package replica

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// announced holds what the Config callbacks were last told about a replica, so that they are called only for changes.
type announced struct {
	saidStopped  bool
	saidLeads    bool
	saidSnapshot uint64
	saidMembers  backend.Membership
	// latest is the last membership seen in the log. If it is not yet committed, uncommitted is set.
	latest      backend.Membership
	uncommitted bool
}

// announce calls the Config callbacks for whatever has changed in the replica.
func (r *replica) announce() {
	c := &r.shard.config
	r.announceStop()
	r.announceLead()
	if index := r.node.Snapshot().Index; index != r.saidSnapshot && r.node.Installed() {
		if r.saidSnapshot = index; c.OnSnapshot != nil {
			c.OnSnapshot(r.group, index, index > r.applied)
		}
	}
	// A membership is never changed in place, so comparing the slices' addresses is enough to detect a change.
	if members := r.node.Members(); len(members) > 0 && (len(members) != len(r.latest) || &members[0] != &r.latest[0]) {
		r.latest, r.uncommitted = members, true
		r.countMembers(members)
		r.shard.announceAddresses(members) // A membership takes effect at once, and so must its addresses.
	}
	if r.uncommitted && r.node.MembersCommitted() {
		r.uncommitted = false
		r.announceMembers(r.latest)
	}
}

func (s *Shard) announceAddresses(members backend.Membership) {
	for _, m := range members {
		if m.Address != "" && s.config.OnAddress != nil {
			s.config.OnAddress(m.Host, m.Address)
		}
	}
}

func (r *replica) announceMembers(members backend.Membership) {
	if on := r.shard.config.OnMembers; on != nil && !slices.Equal(members, r.saidMembers) {
		on(r.group, members)
	}
	r.saidMembers = members
}

// announceStop calls Config.OnStopped when the replica stops serving, and when it serves again.
func (r *replica) announceStop() {
	stopped := r.failure != nil || r.broken != nil || r.blocked() || r.diverged != nil
	if on := r.shard.config.OnStopped; on != nil && (stopped != r.saidStopped || r.failure != nil) {
		on(r.group, r.stopped())
	}
	r.saidStopped = stopped
}

// announceLead tells Config.OnLeads whether this replica leads with a state that is neither unverified nor diverged, so
// that the host may act for the group.
func (r *replica) announceLead() {
	r.sayLeads(r.leader == r.shard.host.ID && !r.onProbation && r.diverged == nil)
}

func (r *replica) sayLeads(leads bool) {
	if on := r.shard.config.OnLeads; on != nil && leads != r.saidLeads {
		on(r.group, leads)
	}
	r.saidLeads = leads
}

// AnnounceFailure is for an event loop that has stopped because its store has failed. It tells the Config callbacks
// that each replica has stopped, and has no leader.
func (s *Shard) AnnounceFailure(cause error) {
	for _, r := range s.ordered {
		if on := s.config.OnLeader; on != nil && r.leader != 0 {
			on(r.group, 0, r.term)
		}
		r.sayLeads(false)
		if on := s.config.OnStopped; on != nil {
			on(r.group, cause)
		}
	}
}
