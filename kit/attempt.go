package kit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// An attempt to run a command can be delayed for any time, as in the socket of a frozen host, and by then its group may
// have forgotten the command's idempotency key. So each attempt carries a deadline in the group's time
// (state.Call.Until), and the group keeps each idempotency key for [Service.KeepIDs], plus the longest call, plus the
// life of an attempt. Any attempt of a call that began within KeepIDs of the command's run then either finds the key, or
// is refused as late.
//
// This is safe only if the client's estimate of the group's time is not ahead. An estimate that is behind only costs a
// refusal, which carries the group's time. So a client never trusts its own clock alone: its very first attempt is late
// on purpose, to learn the time.

const (
	// attemptLife is how long an attempt is valid. A call that takes longer makes another.
	attemptLife = 30 * time.Second
	// alwaysLate is a deadline that has always passed, for an attempt that only asks for the group's time.
	alwaysLate = 1
)

// longestCall is how long a call may make new attempts.
func (s *Service) longestCall() time.Duration { return min(s.keepIDs()/2, time.Hour) }

// reading is a time that a group has reported (shown), and the client's own time when the report arrived (heard).
type reading struct{ shown, heard time.Time }

func (r *reading) at(now time.Time) time.Time { return r.shown.Add(now.Sub(r.heard)) }

// groupClocks holds a client's readings of the groups' times.
type groupClocks struct {
	// first is the client's first reading, from whichever group. byGroup has the latest reading of each group that has
	// refused an attempt as late.
	first   atomic.Pointer[reading]
	byGroup sync.Map // afloat.GroupID to *reading
}

func (c *groupClocks) heard(group afloat.GroupID, shown time.Time) {
	r := &reading{shown, time.Now()}
	c.first.CompareAndSwap(nil, r)
	c.byGroup.Store(group, r)
}

// until returns the deadline for an attempt that is made now. It uses the group's own reading only while that is
// younger than trust, because a group's time that has jumped ahead then stands still. Otherwise it takes the earlier of
// two independent clocks: the client's own, and the first reading.
func (c *groupClocks) until(group afloat.GroupID, now time.Time, trust time.Duration) uint64 {
	first := c.first.Load()
	if first == nil {
		return alwaysLate
	}
	seconds := min(now.Unix(), first.at(now).Unix())
	found, _ := c.byGroup.Load(group)
	if r, known := found.(*reading); known && now.Sub(r.heard) < trust {
		seconds = r.at(now).Unix()
	}
	return uint64(max(seconds, 0)) + uint64(attemptLife/time.Second)
}
