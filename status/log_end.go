package status

import "github.com/afloat-raft/afloat/backend"

// LogEnd is where a replica's log ended while its host was paused.
type LogEnd struct {
	Group       backend.GroupID
	Incarnation backend.Incarnation
	// The log has the entries from First to Last. Last need not be committed.
	First uint64
	Last  backend.Position
	// Voters are the group's voters as of Last.
	Voters []Seated
	// Proven means that the replica's disk is known to be current. Seat is the position of the log entry that has
	// recorded its store as the member's.
	Proven bool
	Seat   backend.Position
	Leads  bool
	// Trusted means that the replica serves, is not on a new build's probation, and has not been found to differ from
	// the other replicas.
	Trusted bool
}

// Seated is a voter, with the position of the log entry that has recorded which store is that voter's.
type Seated struct {
	Host backend.HostID
	Role backend.Role
	Seat backend.Position
}

// HasAllCommitted reports whether this log has every entry that the group had committed. endOn returns the end of each
// other replica's log at the same instant, or nil for a replica that was not seen.
//
// The log has all committed entries if it could have won an election at that instant. That takes a majority of its
// voters, in both configurations if there are two, whose disks are known to be current, that are on the stores that
// this log has on record, and that have no later log.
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
