package replica

import (
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// A host refuses to found a group once it holds as many replicas as it can carry. It never refuses a leader's invitation or a replica
// in its store, since those belong to groups that exist, and that would otherwise be left short of a member.

// ErrTooManyGroups is documented where package afloat exports it.
var ErrTooManyGroups = refusal(fmt.Sprintf("it holds as many replicas as Config.MaxReplicas allows, where each one below protocol level %d counts as %d",
	raft.LevelSleep.Protocol, sleeplessWeight))

// sleeplessWeight is what a replica counts for if its level does not let it sleep. The limit for such replicas is then the processor
// time of their heartbeats, and the 65,536 heartbeats that dialect 2 remembers of a connection. For the others it is memory.
const sleeplessWeight = 4

// Capacity counts the replicas of all of a host's shards.
type Capacity struct {
	// Max, unless 0, is the count beyond which foundings are refused. Those that are under way together may pass it.
	Max  int
	used atomic.Int64
}

// weight returns what a replica at some level counts for. The zero level stands for no replica.
func weight(level backend.Level) int64 {
	switch {
	case level == backend.Level{}:
		return 0
	case level.Covers(raft.LevelSleep):
		return 1
	}
	return sleeplessWeight
}

func (c *Capacity) noteLevel(before, after backend.Level) {
	if before != after {
		c.used.Add(weight(after) - weight(before))
	}
}

func (c *Capacity) hasRoomAt(level backend.Level) bool {
	return c.Max == 0 || c.used.Load()+weight(level) <= int64(c.Max)
}

// foundings paces a shard's proposers as permits pace its campaigns, however many calls are made at once.
type foundings struct {
	// unasked have yet to ask their first questions, and asking have. Both may still have proposers that have ended.
	unasked, asking []*proposer
	// open counts the foundings that have lately begun, less those that have ended since.
	open int
}

// beginFoundings lets as many proposers begin as there is room for.
func (s *Shard) beginFoundings() {
	for f := &s.foundings; len(f.unasked) > 0 && f.open < s.host.Limits.Permits; {
		p := f.unasked[0]
		if f.unasked = dropFront(f.unasked, 1); !p.ended() {
			f.open, f.asking = f.open+1, append(f.asking, p)
			p.ask()
		}
	}
}

// tickFoundings runs on each beat, and has the proposers take turns at repeating what may have been lost. Once in each election
// timeout it stops counting those that are open, since they may be stuck.
func (s *Shard) tickFoundings(eachTimeout bool) {
	f := &s.foundings
	if eachTimeout {
		f.open = 0
	}
	for left, turns := len(f.asking), s.host.Limits.Permits; left > 0 && turns > 0; left-- {
		p := f.asking[0]
		if f.asking = dropFront(f.asking, 1); !p.ended() {
			turns, f.asking = turns-1, append(f.asking, p)
			p.ask()
		}
	}
}
