package replica

import (
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Every replica costs its event loop (shard) some work in each slow timer tick (beat), however idle its group is. If
// that work fills the time between two beats, no reply comes in time, and the elections which follow only add to the
// work. So a shard bootstraps no new group beyond a limit. It may still come to exceed the limit, through a repair or a
// shorter election timeout. Its clock then slows down until the beats leave time for other work.
const (
	// Per second of the election timeout, an event loop runs up to pacedGroups groups without slowing its clock, and
	// accepts up to mostGroups. It accepts leastGroups whatever the timeout.
	pacedGroups, mostGroups, leastGroups = 40_000, 50_000, 20_000
	// beatShare is how many times the work of one slow timer tick (beat) must fit between two such ticks. Most of the
	// remaining time goes to the messages that each tick causes.
	beatShare = 8
	// slowestReplica is the most time per replica that counts as the work of a timer tick. Anything longer may be a
	// pause of the process.
	slowestReplica = 16 * time.Microsecond
)

// capacity returns how many groups the event loop can run before it must slow its clock, to leave time between timer
// ticks.
func (s *Shard) capacity() int { return int(pacedGroups * s.config.ElectionTimeout.Seconds()) }

// takesNoGroup reports whether the event loop is too full to bootstrap another group at the given feature level. Groups
// whose level lets them stop their heartbeats when idle are bounded only by the host's Capacity.
func (s *Shard) takesNoGroup(level backend.Level) bool {
	crowded := len(s.ordered) >= max(leastGroups, int(mostGroups*s.config.ElectionTimeout.Seconds()))
	return crowded && !level.Covers(raft.LevelSleep) || !s.config.Capacity.hasRoomAt(level)
}

func tooManyGroups(host backend.HostID) error {
	return fmt.Errorf("host %d has as many groups as it can carry; choose other founders, give it more Config.Shards, "+
		"or give all hosts a longer Config.ElectionTimeout: %w: %w", host, ErrTooManyGroups, ErrInvalid)
}

// Flushed tells the event loop how long the last Flush took. If it has more groups than its capacity, it then holds its
// clock still for a while, so that timer ticks leave time for other work.
func (s *Shard) Flushed(took time.Duration) {
	if s.timedBeats != s.host.Beats && len(s.ordered) > s.capacity() {
		s.timedBeats = s.host.Beats
		s.standstill = max(0, beatShare*min(took, time.Duration(len(s.ordered))*slowestReplica)-s.host.Span(raft.Beat))
	}
}

// passed returns how far the protocol's clock advances while elapsed passes on the real clock. It subtracts any pause
// that Flushed has ordered for an event loop with too many groups.
func (s *Shard) passed(elapsed time.Duration) time.Duration {
	still := min(elapsed, s.standstill)
	s.standstill -= still
	return elapsed - still
}
