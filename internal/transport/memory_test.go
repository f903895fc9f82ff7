package transport

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/internal/raft"
)

// process gives a transport a boot, and counts how often it is told that it was put back.
func process(boot uint64, told *atomic.Int64) setting {
	return func(o *Options, _ *limits) {
		o.Boot, o.PutBack = boot, func(error) { told.Add(1) }
	}
}

func TestAProcessThatHasForgottenAFrameIsToldBeforeAnyMessagePasses(t *testing.T) {
	for _, dials := range []bool{false, true} {
		var told atomic.Int64
		a, b := pair(t, process(7, &told), plain)
		a.reach(t, b, raft.MsgVote)
		must(t, a.Close())
		later := newHost(t, 1, process(8, &told)) // it has restarted since the moment to which it is put back
		later.SetPeer(2, b.addr)
		later.reach(t, b, raft.MsgHeartbeat)
		must(t, later.Close())

		back, other := newHost(t, 1, process(7, &told)), newHost(t, 3)
		from, to := b, back
		if dials {
			from, to = back, b
		}
		from.SetPeer(to.opts.Host, to.addr)
		if err := from.Greet(to.opts.Host); err == nil || told.Load() != 1 {
			t.Fatalf("the handshake ended with %v, and the process was told %d times", err, told.Load())
		}
		other.SetPeer(1, back.addr)
		if err := other.Greet(1); err == nil || told.Load() != 1 {
			t.Fatalf("the handshake with a host that knows nothing ended with %v, and the process was told %d times", err, told.Load())
		}
	}
}

func TestAHostOfAnotherClusterCannotSayThatAProcessWasPutBack(t *testing.T) {
	var told atomic.Int64
	in := func(cluster founded) setting { return func(o *Options, _ *limits) { o.Identity = cluster } }
	a, b := pair(t, both(process(7, &told), in(1)), in(1))
	a.reach(t, b, raft.MsgVote)
	stranger := newHost(t, 1, process(7, &told), in(2))
	stranger.SetPeer(2, b.addr)
	b.SetPeer(1, stranger.addr)
	if stranger.Greet(2) == nil || b.Greet(1) == nil || told.Load() != 0 {
		t.Fatalf("a handshake succeeded, or the process was told so %d times", told.Load())
	}
}

// Two machines run under one id, and all ends dial, send and close at once. Each new connection overtakes frames on the last.
func TestNoProcessIsTakenForOneThatWasPutBackThoughItsConnectionsComeAndGo(t *testing.T) {
	for _, release := range []setting{plain, old} {
		var told atomic.Int64
		b := newHost(t, 2, process(0, &told), brisk, release)
		ends := []*host{b, newHost(t, 1, process(0, &told), brisk), newHost(t, 1, process(0, &told), brisk)}
		b.SetPeer(1, ends[1].addr)
		ends[1].SetPeer(2, b.addr)
		ends[2].SetPeer(2, b.addr)
		var running sync.WaitGroup
		for _, h := range ends {
			peer := 3 - h.opts.Host
			running.Go(func() {
				for range 200 {
					_ = h.Greet(peer) // another connection may replace this one at once
					for range 10 {
						h.Send(peer, []raft.Message{{Type: raft.MsgVote}, {Type: raft.MsgVote}, {Type: raft.MsgAppend}, {Type: raft.MsgChunk}})
					}
				}
			})
		}
		if running.Wait(); told.Load() != 0 || len(b.messages()) == 0 {
			t.Fatalf("%d processes were told that they were put back, and %d messages arrived", told.Load(), len(b.messages()))
		}
	}
}
