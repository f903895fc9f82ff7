package leadership

import "github.com/afloat-raft/afloat/internal/ticks"

// The policy's own lengths of time. Package ticks has those that it shares with the protocol.
const (
	// probeGap is the first wait before a path is probed again, if the last probe has not come back.
	probeGap = 5 * ticks.Timeout
	// partitionTime is how long a member misses its leader before another follower takes over for its sake. It takes less than that
	// to replace a connection that has stalled on a full link. It is also the usual gap between two timings of a path.
	partitionTime = 3 * ticks.Timeout
	// slowLinkTime is how long a leader whose writes fail may get no entry through. A forwarded write that crosses its link twice in less is in time.
	slowLinkTime = 2 * ticks.Timeout
	// timingTime is how long a path is timed, and retimingGap lies between a leader's timings of a path that stays slow.
	timingTime, retimingGap = ticks.Timeout / 4, 15 * ticks.Timeout
	// longestTrip is the most that counts of a round trip. What a longer one has beyond that is taken for a queue.
	longestTrip = ticks.Patience
	// echoPeriod is the time within which returning echoes count as one. Those that a stall has held up return together, and so show no rise.
	echoPeriod = ticks.Beat / 2
	// backlogLagTime is how far a leader's disk may be behind a follower's while it has a backlog.
	backlogLagTime = 2 * ticks.Timeout
	// comparingTime is how long a follower must be twice as good as its leader, which asks for its cost every askingGap meanwhile.
	comparingTime, askingGap = ticks.Timeout, 2 * ticks.Beat
	// blameTime is the longest that a host is unfit to lead because its links were too slow. It is also how long a group must have had
	// no slow leader, before its replicas forget what they cost as leaders.
	blameTime = 600 * ticks.Timeout
)
