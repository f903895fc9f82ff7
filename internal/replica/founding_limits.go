package replica

import (
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/status"
)

// A host refuses to bootstrap a group once it holds as many replicas as it can carry. It never refuses a leader's
// invitation, or a replica in its store, since those belong to existing groups, which would otherwise be left short of
// a member.

// ErrTooManyGroups is documented where package afloat exports it.
var ErrTooManyGroups = refusal(fmt.Sprintf("it holds as many replicas as Config.MaxReplicas allows, where each one below protocol level %d counts as %d",
	raft.LevelSleep.Protocol, weight(backend.FirstLevel)))

// Capacity counts the replicas of all of a host's event loops, so that the host can refuse new groups beyond a limit.
type Capacity struct {
	// Max, unless 0, is the weighted count beyond which new groups are refused. Bootstraps that run at the same time
	// may together exceed it.
	Max  int
	used atomic.Int64
}

// weight returns how much a replica at some feature level counts against the host's limit on replicas. The zero level
// stands for no replica. Replicas that cannot stop their heartbeats when idle (sleep) are limited by the processor time
// of those, and by the 65,536 heartbeats per connection that wire format 2 remembers. The others are limited by memory.
func weight(level backend.Level) int64 {
	if level == (backend.Level{}) {
		return 0
	}
	return int64(status.LoadOf(level))
}

func (c *Capacity) noteLevel(before, after backend.Level) {
	if before != after {
		c.used.Add(weight(after) - weight(before))
	}
}

// Used returns the weighted count of the host's replicas.
func (c *Capacity) Used() int { return int(c.used.Load()) }

func (c *Capacity) hasRoomAt(level backend.Level) bool {
	return c.Max == 0 || c.used.Load()+weight(level) <= int64(c.Max)
}

// foundings limits how many bootstraps a shard runs at a time, however many calls of Create are made at once.
type foundings struct {
	// unasked lists the bootstraps that wait to ask the other hosts whether their groups are new, and asking those that
	// have asked. Both may still list bootstraps that have ended.
	unasked, asking []*proposer
	// open counts the bootstraps that have begun within the present election timeout, less those that have ended since.
	open int
}

// beginFoundings starts waiting bootstraps, until Limits.Permits of them are open.
func (s *Shard) beginFoundings() {
	for f := &s.foundings; len(f.unasked) > 0 && f.open < s.host.Limits.Permits; {
		p := f.unasked[0]
		if f.unasked = dropFront(f.unasked, 1); !p.ended() {
			f.open, f.asking = f.open+1, append(f.asking, p)
			p.ask()
		}
	}
}

// tickFoundings runs on each slow timer tick, and lets the bootstraps take turns at repeating questions that may have
// been lost. Once in each election timeout it resets the count of open bootstraps, since they may be stuck.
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
