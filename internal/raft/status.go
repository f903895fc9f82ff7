package raft

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// Status is one replica's view of its group.
type Status struct {
	Group backend.GroupID `json:"group"`
	Kind  string          `json:"kind"`
	// Incarnation differs for each founding of the group, and for each forced recovery.
	Incarnation backend.Incarnation `json:"incarnation,string"`
	// Leader is 0 while none is known.
	Leader backend.HostID `json:"leader"`
	Term   uint64         `json:"term"`
	// Standing is this replica's own: "proven", "unproven" or "stale".
	Standing string `json:"standing"`
	// Founding is true until the founders have agreed that the group is new, and begun its first election.
	Founding bool `json:"founding,omitempty"`

	// The log holds the entries from First to Last.
	First    uint64 `json:"first"`
	Last     uint64 `json:"last"`
	LastTerm uint64 `json:"last_term"`
	Commit   uint64 `json:"commit"`
	Applied  uint64 `json:"applied"`
	Snapshot uint64 `json:"snapshot"`

	// Level is active as far as this replica knows. Pending is higher while a raise is under way.
	Level   backend.Level `json:"level"`
	Pending backend.Level `json:"pending"`
	// Blockers are the voters that have not pinned Pending. Only the leader knows them.
	Blockers []backend.HostID `json:"blockers,omitempty"`
	Members  []MemberStatus   `json:"members"`
}

// MemberStatus is a member. Only the leader fills in more than Host and Role.
type MemberStatus struct {
	Host backend.HostID `json:"host"`
	// Role is "voter" or "learner"; during joint consensus also "incoming" or "outgoing".
	Role string `json:"role"`
	// Standing is "proven", "unproven" or "stale". A member not heard from is stale.
	Standing string `json:"standing,omitempty"`
	// Fitness is "fit", "copying", "stalled", "full", "draining" or "damaged".
	Fitness string `json:"fitness,omitempty"`
	// Match is the last index that it has synced, and Applied the last that it has applied.
	Match   uint64 `json:"match,omitempty"`
	Applied uint64 `json:"applied,omitempty"`
	// Healthy means that it is proven, answers, and keeps up with the log: the group can rely on it.
	Healthy bool `json:"healthy,omitempty"`
	// Parked means that its release cannot read what comes next in the log.
	Parked bool `json:"parked,omitempty"`
}

// Status describes the replica.
func (n *Node) Status() Status {
	levels := n.log.levelsAt(n.commit)
	last := n.log.lastPosition()
	st := Status{
		Group: n.group, Kind: n.kind, Incarnation: n.incarnation, Leader: n.leader, Term: n.term,
		Standing: n.standing.String(), Founding: n.term == 0,
		First: n.log.base.Index + 1, Last: last.Index, LastTerm: last.Term,
		Commit: n.commit, Applied: n.applied, Snapshot: n.log.snapshot.Index,
		Level: levels.Active, Pending: levels.Pending,
	}
	st.Members = slices.Grow(st.Members, len(n.members))
	for _, m := range n.members {
		ms := MemberStatus{Host: m.Host, Role: m.Role.String()}
		if n.role == leader {
			p := n.peer(m.Host)
			ms.Standing, ms.Fitness = p.standing.String(), p.fitness.String()
			ms.Match, ms.Applied = p.match, p.applied
			ms.Healthy, ms.Parked = n.healthy(p), p.parked
		}
		st.Members = append(st.Members, ms)
	}
	if n.role == leader && levels.Pending != levels.Active {
		st.Blockers = n.blockers(levels.Pending)
	}
	return st
}
