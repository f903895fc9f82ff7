package transport

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// keepUntilSilent has a keep its connections to b, until neither has sent a byte for longer than either listens.
func keepUntilSilent(t *testing.T, a, b *host) {
	eventually(t, "the connections are silent", func() bool {
		before := a.link().BytesSent + b.link().BytesSent
		for range 2 {
			a.KeepConnected([]backend.HostID{2})
			a.awaitTicks(t, a.limits.silenceTicks)
		}
		return a.link().Connected && a.link().BytesSent+b.link().BytesSent == before
	})
}

func TestKeptConnectionsAreSilentAndNeedNoDialWhenTheyAreUsed(t *testing.T) {
	var network network
	tidy := func(_ *Options, l *limits) { l.idleTicks = 4 * l.silenceTicks }
	a, b := pair(t, both(both(brisk, tidy), network.use), brisk)
	keepUntilSilent(t, a, b)
	keepUntilSilent(t, a, b) // by now they would have been closed as idle
	a.sendOne(b, raft.MsgVote)
	a.sendOne(b, raft.MsgAppend)
	b.await(t, 2)
	if a.awaitTicks(t, 2*a.limits.silenceTicks); network.dials.Load() != 2 || a.logCount("gone silent")+b.logCount("gone silent") > 0 {
		t.Fatalf("%d dials for two lanes; the logs are %q and %q", network.dials.Load(), &a.logged, &b.logged)
	}
}

func TestASilentConnectionThatHasBecomeABlackHoleIsReplacedWhenItIsUsed(t *testing.T) {
	var network network
	a, b := pair(t, both(brisk, network.use), brisk)
	keepUntilSilent(t, a, b)
	network.deadUpTo.Store(network.dials.Load())
	a.reach(t, b, raft.MsgVote)
	a.reach(t, b, raft.MsgAppend)
	eventually(t, "the log tells of the silence", func() bool { return a.logCount("gone silent") > 0 })
	if len(a.hints()) > 0 {
		t.Fatalf("hints %v", a.hints())
	}
}

// The tests above are of a host with too many peers to keep a rhythm. Here the control lane is never silent.
func TestUnderARhythmKeptConnectionsNeedNoDialAndBlackHolesAreReplaced(t *testing.T) {
	var network network
	rhythmic := both(brisk, func(o *Options, l *limits) { o.ElectionTimeout, l.idleTicks = time.Second, 4*l.silenceTicks })
	a, b := pair(t, both(rhythmic, network.use), rhythmic)
	for range 10 { // by then they would have been closed as idle
		a.KeepConnected([]backend.HostID{2})
		b.KeepConnected([]backend.HostID{1})
		a.awaitTicks(t, a.limits.silenceTicks)
	}
	a.sendOne(b, raft.MsgVote)
	a.sendOne(b, raft.MsgAppend)
	if b.await(t, 2); network.dials.Load() != 2 || a.logCount("gone silent")+b.logCount("gone silent") > 0 {
		t.Fatalf("%d dials for two lanes; the logs are %q and %q", network.dials.Load(), &a.logged, &b.logged)
	}
	network.deadUpTo.Store(network.dials.Load())
	a.reach(t, b, raft.MsgVote)
	a.reach(t, b, raft.MsgAppend)
}
