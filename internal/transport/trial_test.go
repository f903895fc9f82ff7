package transport

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// These hosts keep no rhythm, like those with many peers. So only a trial can find the cut.
func TestAnIdleLinkThatIsCutFailsATrialUntilItHeals(t *testing.T) {
	var network network
	peers := []backend.HostID{2}
	a, b := pair(t, both(brisk, network.use), brisk)
	keepUntilSilent(t, a, b)
	network.deadUpTo.Store(math.MaxInt64)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	a.KeepConnected(peers)
	if a.TryLinks(ctx, peers); !a.link().Unreachable {
		t.Fatalf("after the trial, the link is %+v", a.link())
	}
	network.deadUpTo.Store(0)
	awaitPassedTrial(t, a, b, func() {})
}

// Nothing but a trial needs the bulk lane, so the end that can dial has not opened it.
func TestALinkThatOnlyTheOtherEndCanDialPassesATrial(t *testing.T) {
	peers := []backend.HostID{2}
	a, b := pair(t, both(brisk, func(o *Options, _ *limits) {
		o.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") }
	}), brisk)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	b.SetPeer(1, a.addr)
	eventually(t, "a trial has begun", func() bool {
		b.KeepConnected([]backend.HostID{1})
		a.KeepConnected(peers)
		a.TryLinks(ctx, peers)
		link := a.link()
		return link.Connected && link.Unreachable
	})
	awaitPassedTrial(t, a, b, func() { b.KeepConnected([]backend.HostID{1}) })
}

// awaitPassedTrial returns probes for b, as its shard would. It calls meanwhile before each look at the link.
func awaitPassedTrial(t *testing.T, a, b *host, meanwhile func()) {
	peers, returned := []backend.HostID{2}, 0
	eventually(t, "the link passes", func() bool {
		meanwhile()
		for a.KeepConnected(peers); returned < len(b.messages()); returned++ {
			var m [1]raft.Message
			raft.PathProbe{Timing: b.messages()[returned].PathProbe().Timing}.Pack(&m[0])
			b.Send(1, m[:])
		}
		return returned > 0 && !a.link().Unreachable
	})
}

func TestATrialPassesOnlyOnceEachLaneHasReturnedItsProbe(t *testing.T) {
	peers := []backend.HostID{2}
	a, b := pair(t, brisk, brisk)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	a.KeepConnected(peers)
	a.TryLinks(ctx, peers)
	for _, id := range []laneID{bulkLane, controlLane, dataLane} {
		var back [1]raft.Message
		eventually(t, "a probe arrives on the "+id.String()+" lane", func() bool {
			a.KeepConnected(peers)
			return slices.ContainsFunc(b.messages(), func(m raft.Message) bool {
				raft.PathProbe{Timing: m.PathProbe().Timing}.Pack(&back[0])
				return m.IsLinkTrial() && laneOf(&m, false) == id
			})
		})
		if !a.link().Unreachable {
			t.Fatalf("the trial has passed without the %s lane", id)
		}
		b.Send(1, back[:])
	}
	awaitPassedTrial(t, a, b, func() {})
}
