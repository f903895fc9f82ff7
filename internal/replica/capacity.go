package replica

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Every replica costs its shard some work in each beat, however idle its group is. If that work fills the time between two beats, no
// answer comes in time, and the elections which follow only add to it. So a shard takes no new group beyond a limit. It may still come
// to have more, by a repair or a shorter timeout. Its clock then slows until the beats leave time for the rest.
const (
	// For each second of the election timeout, a shard keeps its full pace with pacedGroups, and takes mostGroups. It always takes leastGroups.
	pacedGroups, mostGroups, leastGroups = 40_000, 50_000, 20_000
	// beatShare is how many times the work of a beat fits between two. Most of the rest goes to the messages that each beat causes.
	beatShare = 8
	// slowestReplica is the most of a beat that is put down to one replica. The rest may be a pause of the process.
	slowestReplica = 16 * time.Microsecond
)

// capacity returns how many groups the shard can carry at its full pace.
func (s *Shard) capacity() int { return int(pacedGroups * s.config.ElectionTimeout.Seconds()) }

// takesNoGroup reports whether the shard refuses to found another group at some level. One that can sleep is bounded by the host's Capacity alone.
func (s *Shard) takesNoGroup(level backend.Level) bool {
	crowded := len(s.ordered) >= max(leastGroups, int(mostGroups*s.config.ElectionTimeout.Seconds()))
	return crowded && !level.Covers(raft.LevelSleep) || !s.config.Capacity.hasRoomAt(level)
}

func tooManyGroups(host backend.HostID) error {
	return fmt.Errorf("host %d has as many groups as it can carry; choose other founders, give it more Config.Shards, "+
		"or give all hosts a longer Config.ElectionTimeout: %w: %w", host, ErrTooManyGroups, ErrInvalid)
}

// Flushed says how long the last Flush took.
func (s *Shard) Flushed(took time.Duration) {
	if s.timedBeats != s.host.Beats && len(s.ordered) > s.capacity() {
		s.timedBeats = s.host.Beats
		s.standstill = max(0, beatShare*min(took, time.Duration(len(s.ordered))*slowestReplica)-s.host.Span(raft.Beat))
	}
}

// passed returns how much of some time on the owner's clock passes on the shard's.
func (s *Shard) passed(elapsed time.Duration) time.Duration {
	still := min(elapsed, s.standstill)
	s.standstill -= still
	return elapsed - still
}
