package kit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// An attempt at a command can be held up for any time, as in the socket of a frozen host, and its group may have forgotten its id by then.
// So each attempt says until when it is valid, by the group's time, and an id is kept that much longer than [Service.KeepIDs].
// An attempt that was made within KeepIDs of the command's run then either finds the id, or is refused as late.
//
// That needs a client whose idea of the group's time is not ahead. One that is behind only costs a refusal, which tells it the time.
// So a client never trusts its own clock alone: its very first attempt is late on purpose.

const (
	// attemptLife is how long an attempt is valid. A call that takes longer makes another.
	attemptLife = 30 * time.Second
	// alwaysLate is the Until of an attempt that only asks for the time.
	alwaysLate = 1
)

// reading is a group's time, and when the client heard it.
type reading struct{ shown, heard time.Time }

func (r *reading) at(now time.Time) time.Time { return r.shown.Add(now.Sub(r.heard)) }

// groupClocks has what a client knows of the groups' times.
type groupClocks struct {
	// first is the first reading of any group, and byGroup has the last of each group that has refused an attempt.
	first   atomic.Pointer[reading]
	byGroup sync.Map // afloat.GroupID to *reading
}

func (c *groupClocks) heard(group afloat.GroupID, shown time.Time) {
	r := &reading{shown, time.Now()}
	c.first.CompareAndSwap(nil, r)
	c.byGroup.Store(group, r)
}

// until returns the Until of an attempt that is made now. It trusts a group's reading for a while only, since a time that has jumped
// ahead then stands still. Otherwise it takes the earlier of two independent clocks: the client's own, and that of the first group.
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
