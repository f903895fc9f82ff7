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
	// blameTime is the longest that a host is unfit to lead because its links were too slow.
	blameTime = 600 * ticks.Timeout
)
