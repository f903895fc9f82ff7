package runs

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// A fence exposes an old copy only if the hosts that hold its note overlap enough with the hosts that the copy asks.
// But the fleet may have had other members when the disk was copied. So a store records its roster, which is the other
// hosts that it knows. A starting host counts the answers from the roster on its disk, and a fence must reach enough
// hosts of every roster that a copy may have.

// Rosters are the rosters that a store has had, oldest first. The zero value has none. A Rosters is never modified, so
// it can be shared.
type Rosters struct{ changes []rosterChange }

// rosterChange leads from one roster to the next.
type rosterChange struct{ joined, left []backend.HostID }

// Last returns the newest roster, sorted.
func (rs Rosters) Last() (roster []backend.HostID) {
	for _, c := range rs.changes {
		roster = append(without(roster, c.left), c.joined...)
	}
	slices.Sort(roster)
	return roster
}

// With returns rs with roster, which must be sorted, as the newest, and reports whether that changed anything. A fleet
// that has never been large enough for fences records no roster.
func (rs Rosters) With(roster []backend.HostID) (Rosters, bool) {
	last := rs.Last()
	if slices.Equal(last, roster) || rs.changes == nil && FenceSize(len(roster)+1) == 0 {
		return rs, false
	}
	return Rosters{append(slices.Clip(rs.changes), rosterChange{joined: without(roster, last), left: without(last, roster)})}, true
}

// OnlyLast forgets the earlier rosters. That is safe once a fence shows every copy with one of those to be old.
func (rs Rosters) OnlyLast() Rosters {
	if len(rs.changes) <= 1 {
		return rs
	}
	return Rosters{[]rosterChange{{joined: rs.Last()}}}
}

// Len returns the number of rosters.
func (rs Rosters) Len() int { return len(rs.changes) }

// Unfenced returns the newest roster in which too few hosts count towards a fence, or nil if the fence is complete.
// counts reports whether a host counts.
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
