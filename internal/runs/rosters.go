package runs

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// Before a leader promotes a learner, it has many hosts record how far its store has come (a fence). That exposes an
// old copy of the disk only if those hosts overlap enough with the hosts that the copy asks at its start. But the fleet
// may have had other members when the disk was copied. So a store records its roster, which is the other hosts that it
// knows. A starting host counts the answers from the roster on its disk, and a fence must reach enough hosts of every
// roster that a copy may have.

// Rosters has each list of other hosts (roster) that a store has had on record, oldest first. The zero value has none.
// A Rosters is never modified, so it can be shared.
type Rosters struct{ changes []rosterChange }

// rosterChange is the difference between one recorded list of hosts and the next.
type rosterChange struct{ joined, left []backend.HostID }

// Last returns the newest roster, sorted.
func (rs Rosters) Last() (roster []backend.HostID) {
	for _, c := range rs.changes {
		roster = append(without(roster, c.left), c.joined...)
	}
	slices.Sort(roster)
	return roster
}

// With returns rs with roster, a sorted list of hosts, as the newest, and reports whether that changed anything.
// Nothing is recorded for a fleet that has always been too small to need the lists: see [FenceSize].
func (rs Rosters) With(roster []backend.HostID) (Rosters, bool) {
	last := rs.Last()
	if slices.Equal(last, roster) || rs.changes == nil && FenceSize(len(roster)+1) == 0 {
		return rs, false
	}
	return Rosters{append(slices.Clip(rs.changes), rosterChange{joined: without(roster, last), left: without(last, roster)})}, true
}

// OnlyLast forgets all but the newest list of hosts. That is safe once enough hosts have recorded the store's position
// to expose every copy of the disk that has an earlier list.
func (rs Rosters) OnlyLast() Rosters {
	if len(rs.changes) <= 1 {
		return rs
	}
	return Rosters{[]rosterChange{{joined: rs.Last()}}}
}

// Len returns the number of rosters.
func (rs Rosters) Len() int { return len(rs.changes) }

// Unfenced returns the newest recorded list of hosts of which too few have durably recorded this store's position (see
// [FenceSize]), or nil if every list has enough. counts reports whether a host has.
func (rs Rosters) Unfenced(counts func(backend.HostID) bool) []backend.HostID {
	size, counted, upTo := 1, 0, 0
	for i, c := range rs.changes {
		size += len(c.joined) - len(c.left)
		if counted += countFunc(c.joined, counts) - countFunc(c.left, counts); counted < FenceSize(size) {
			upTo = i + 1
		}
	}
	return Rosters{rs.changes[:upTo]}.Last()
}

// without returns the hosts that are not in sorted.
func without(hosts, sorted []backend.HostID) []backend.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host backend.HostID) bool {
		_, found := slices.BinarySearch(sorted, host)
		return found
	})
}

func countFunc(hosts []backend.HostID, counts func(backend.HostID) bool) (n int) {
	for _, host := range hosts {
		if counts(host) {
			n++
		}
	}
	return n
}

// Append encodes the rosters.
func (rs Rosters) Append(b []byte) []byte {
	b = field.AppendUint(b, len(rs.changes))
	for _, c := range rs.changes {
		b = AppendHosts(AppendHosts(b, c.joined), c.left)
	}
	return b
}

// ReadRosters decodes what Append wrote.
func ReadRosters(in *field.Reader) (rs Rosters) {
	for range in.Count(2) {
		rs.changes = append(rs.changes, rosterChange{joined: ReadHosts(in), left: ReadHosts(in)})
	}
	return rs
}

// AppendHosts encodes a list of hosts.
func AppendHosts(b []byte, hosts []backend.HostID) []byte {
	b = field.AppendUint(b, len(hosts))
	for _, host := range hosts {
		b = field.AppendUint(b, host)
	}
	return b
}

// ReadHosts decodes what AppendHosts wrote.
func ReadHosts(in *field.Reader) (hosts []backend.HostID) {
	for range in.Count(1) {
		hosts = append(hosts, backend.HostID(in.Uint()))
	}
	return hosts
}
