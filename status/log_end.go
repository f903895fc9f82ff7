package status

import "github.com/afloat-raft/afloat/backend"

// LogEnd is where a replica's log ended while its host was paused.
type LogEnd struct {
	Group       backend.GroupID
	Incarnation backend.Incarnation
	// The log has the entries from First to Last. Last need not be committed.
	First uint64
	Last  backend.Position
	// Voters are the group's as of Last.
	Voters []Seated
	// Proven and Seat are the replica's own, as in [Group].
	Proven bool
	Seat   backend.Position
	Leads  bool
	// Trusted means that the replica serves, is not on probation, and has not diverged.
	Trusted bool
}

// Seated is a voter, with the store that the log has on record for it.
type Seated struct {
	Host backend.HostID
	Role backend.Role
	Seat backend.Position
}

// HasAllCommitted reports whether this log has every entry that the group had committed, given the ends of some of its replicas' logs at the same instant.
//
// That is so if it could have won an election then: a majority of its voters, in both configurations if there are two,
// are proven, are on the stores that it has on record, and have no later log. A nil end is that of a replica which was not seen.
func (e *LogEnd) HasAllCommitted(endOn func(backend.HostID) *LogEnd) bool {
	lead := func(absent backend.Role) (votes int) {
		for _, v := range e.Voters {
			switch other := endOn(v.Host); {
			case v.Role == absent:
			case other != nil && other.Proven && other.Incarnation == e.Incarnation && other.Seat == v.Seat && !other.IsLaterThan(e):
				votes++
			default:
				votes--
			}
		}
		return votes
	}
	return lead(backend.Incoming) > 0 && lead(backend.Outgoing) > 0
}

// IsLaterThan compares two logs as an election does.
func (e *LogEnd) IsLaterThan(other *LogEnd) bool {
	return e.Last.Term > other.Last.Term || e.Last.Term == other.Last.Term && e.Last.Index > other.Last.Index
}
