package transport

import "time"

// limits are the transport's timeouts and sizes, which bound what a peer, or an absent one, can cost. Only tests change
// them.
type limits struct {
	// tick is the watchdog's period. The limits on an open connection are counted in
	// ticks, so that a host that was itself paused does not blame its peers.
	tick           time.Duration
	keepaliveTicks int64 // say something at least this often
	silenceTicks   int64 // a peer that says nothing for this long is cut off
	frameTicks     int64 // so is one that takes this long over a single frame
	crowdedTicks   int64 // a lane that was given much at once may still be sending it for this long
	idleTicks      int64 // a connection that carries no messages for this long is closed

	dialTimeout        time.Duration // for connecting, and again for the dialler's handshake without TLS
	patientDialTimeout time.Duration // for the dial that goes on after that; it outlasts a resolver's usual retries
	acceptTimeout      time.Duration // for any other handshake
	minBackoff         time.Duration
	maxBackoff         time.Duration
	redials            int // how many dials may run at once, of the peers whose last handshake has timed out

	noteInterval time.Duration // between two saves of how far the peers have come
	noteTimeout  time.Duration // a reader waits this long for the save of a new run

	tellInterval time.Duration // between two points for a keeper
	noLinesPause time.Duration // between two dials of a keeper whose build takes no lines
	relayPause   time.Duration // between two frames of a relay on one line, so that many questions or answers share each
	relayLinger  time.Duration // a relay keeps a line that it has no question for

	// A peer has at most two connections of each of the three types, so these two limits also bound the number of
	// connections.
	handshakes int // accepted connections that have yet to say who they are
	peers      int // beyond this many, hosts that SetPeer has not named are refused

	// queueBytes limits the send queue of the control, data and bulk connection, measured by wire.Size. A queue may
	// exceed it by one message.
	queueBytes [laneCount]int
	// directBytes is the most that Send encodes and writes on its caller's goroutine.
	directBytes int
}

var defaultLimits = limits{
	tick: 250 * time.Millisecond, keepaliveTicks: 2, silenceTicks: 8, frameTicks: 240, crowdedTicks: 40, idleTicks: 1200,
	dialTimeout: 2 * time.Second, patientDialTimeout: 30 * time.Second, acceptTimeout: 5 * time.Second,
	minBackoff: 10 * time.Millisecond, maxBackoff: 250 * time.Millisecond,
	noteInterval: 5 * time.Second, noteTimeout: time.Second,
	tellInterval: time.Second, noLinesPause: 8 * time.Second, relayPause: 50 * time.Millisecond, relayLinger: 30 * time.Second,
	handshakes: 512, redials: 8, peers: 4096,
	queueBytes:  [laneCount]int{controlLane: 8 << 20, dataLane: 32 << 20, bulkLane: 16 << 20},
	directBytes: 256 << 10,
}

// stretched returns the limits for a link whose keepalives come less often than this host's own, because the peer has a
// longer election timeout. The watchdog's period stays the same, so the limits that are counted in its ticks are scaled
// up.
func (l *limits) stretched(own, link Pace) limits {
	stretched := *l
	for _, ticks := range []*int64{&stretched.keepaliveTicks, &stretched.silenceTicks, &stretched.frameTicks} {
		*ticks = *ticks * int64(link.WatchdogTick()) / int64(own.WatchdogTick())
	}
	return stretched
}
