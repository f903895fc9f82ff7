package runs

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

func TestAFenceMustReachEnoughHostsOfEveryRoster(t *testing.T) {
	var rs Rosters
	for _, roster := range [][]backend.HostID{othersOf(5), othersOf(15), othersOf(40), othersOf(40)[3:]} {
		rs, _ = rs.With(roster)
	}
	in := field.NewReader(rs.Append(nil))
	if rs = ReadRosters(&in); in.End() != nil || rs.Len() != 3 || !slices.Equal(rs.Last(), othersOf(40)[3:]) {
		t.Fatalf("read back %+v", rs)
	}
	from := func(first backend.HostID) func(backend.HostID) bool {
		return func(host backend.HostID) bool { return host >= first }
	}
	if got := rs.Unfenced(from(30)); !slices.Equal(got, rs.Last()) {
		t.Errorf("with 11 hosts, it lacks those of %v", got)
	}
	if got := rs.Unfenced(from(8)); !slices.Equal(got, othersOf(15)) {
		t.Errorf("with eight of the first 15, it lacks those of %v", got)
	}
	if rs.Unfenced(from(7)) != nil || rs.OnlyLast().Unfenced(from(8)) != nil {
		t.Error("it has not passed with nine of them, or once they are forgotten")
	}
}
