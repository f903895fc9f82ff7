package leadership

import "github.com/afloat-raft/afloat/internal/ticks"

// These are the policy's own durations. Package ticks has those that it shares with the protocol.
const (
	// probeGap is the first wait before a path is probed again, if the last probe has not come back.
	probeGap = 5 * ticks.Timeout
	// partitionTime is how long a member must miss its leader before the leadership moves to a follower that reaches
	// it. Replacing a connection that has stalled on a saturated link takes less time. It is also the usual interval
	// between two measurements of a path.
	partitionTime = 3 * ticks.Timeout
	// slowLinkTime is how long a leader whose writes fail may get no entry acknowledged, before it resigns. A forwarded
	// write that crosses the leader's link twice in less time still meets its deadline.
	slowLinkTime = 2 * ticks.Timeout
	// timingTime is how long one measurement of a path lasts. retimingGap is the interval between a leader's
	// measurements of a path that stays slow.
	timingTime, retimingGap = ticks.Timeout / 4, 15 * ticks.Timeout
	// longestTrip caps a measured round trip. Any time beyond it is assumed to be queueing.
	longestTrip = ticks.Patience
	// echoPeriod is the time within which returning pings count as one sample of the round-trip time. Pings that a
	// stall has delayed return together, and so do not raise the estimate.
	echoPeriod = ticks.Beat / 2
	// backlogLagTime is how long a leader's disk may lag behind a follower's while its host's writes queue.
	backlogLagTime = 2 * ticks.Timeout
	// comparingTime is how long the latency that a follower would add as leader must stay under half of the leader's
	// before a transfer. The leader asks for that figure every askingGap meanwhile.
	comparingTime, askingGap = ticks.Timeout, 2 * ticks.Beat
	// losingTime is the period over which a host's lost time is summed. One stall counts for longestLoss at most, which
	// is not enough to make a host starved. A starved host stays so for starvedTime.
	losingTime, longestLoss, starvedTime = 2 * ticks.Timeout, 4 * ticks.Beat, 10 * ticks.Timeout
	// starvedTransferTime is how long a starved leader tries a transfer before it resigns.
	starvedTransferTime = 2 * ticks.Beat
	// After a stall, a host looks closely for lookingTime whether it loses time. If it does not, it waits lookingGap
	// before it looks again, and readingGap between two readings of the kernel's figures.
	lookingTime, lookingGap, readingGap = 3 * ticks.Beat, 2 * ticks.Timeout, ticks.Timeout / 2
	// blameTime is the longest that a host stays unfit to lead because its links were too slow. It is also how long a
	// group must have had no slow leader before its replicas forget how slow they were as leaders.
	blameTime = 600 * ticks.Timeout
)
