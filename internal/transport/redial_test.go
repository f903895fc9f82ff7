package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/memnet"
	"github.com/afloat-raft/afloat/internal/raft"
)

// inMemory puts a host at an address of the network in memory.
func inMemory(t *testing.T, address *string) setting {
	return func(o *Options, _ *limits) {
		must(t, o.Listener.Close())
		listener, err := memnet.Listen("127.0.0.1:0")
		must(t, err)
		o.Listener, o.Dial, *address = listener, memnet.Dial, listener.Addr().String()
	}
}

// amongStarved runs a host with 100 peers, from id 2 on, which take connections and finish no handshake. It counts the
// connections to them.
func amongStarved(t *testing.T, test func(t *testing.T, a *host, dials *atomic.Int64)) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		a := newHost(t, 1, inMemory(t, new(string)), func(o *Options, _ *limits) {
			o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				if addr != "starved" {
					return memnet.Dial(ctx, addr)
				}
				dials.Add(1)
				ours, theirs := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, theirs) }()
				return ours, nil
			}
		})
		for id := range backend.HostID(100) {
			a.SetPeer(2+id, "starved")
		}
		test(t, a, &dials)
	})
}

// pester sends to each starved peer and asks it, twice a second, and waits for no answer.
func pester(a *host, long time.Duration) (asks *sync.WaitGroup) {
	asks = new(sync.WaitGroup)
	for began := time.Now(); time.Since(began) < long; time.Sleep(500 * time.Millisecond) {
		for id := range backend.HostID(100) {
			a.Send(2+id, []raft.Message{{Type: raft.MsgVote}})
			asks.Go(func() { a.AskForNotesPatiently(2 + id) })
		}
	}
	return asks
}

func TestHandshakesThatTimeOutAreRepeatedOnlyAFewAtATime(t *testing.T) {
	amongStarved(t, func(t *testing.T, a *host, dials *atomic.Int64) {
		pester(a, 3*time.Second)
		first := dials.Swap(0)
		asks := pester(a, 20*time.Second)
		if again := dials.Load(); first > 220 || again > 90 || !a.Congested() {
			t.Errorf("it made %d connections at first, and %d in the next 20 s", first, again)
		}
		began := time.Now()
		if asks.Wait(); time.Since(began) > time.Minute {
			t.Errorf("the questions had piled up for %v", time.Since(began))
		}
	})
}

func TestAPeerThatAnswersOrHasCalledWaitsForNoTurn(t *testing.T) {
	amongStarved(t, func(t *testing.T, a *host, _ *atomic.Int64) {
		var sound, returned string
		b, c := newHost(t, 200, inMemory(t, &sound)), newHost(t, 2, inMemory(t, &returned))
		a.SetPeer(200, sound)
		pester(a, 5*time.Second)
		began := time.Now()
		a.reach(t, b, raft.MsgVote)
		c.SetPeer(1, a.opts.Listener.Addr().String())
		c.reach(t, a, raft.MsgVote)
		a.reach(t, c, raft.MsgVote)
		if took := time.Since(began); took > time.Second {
			t.Errorf("they were reached after %v", took)
		}
	})
}

// lateConn delivers what is written to it only after a delay.
type lateConn struct {
	net.Conn
	delay time.Duration
}

func (c lateConn) Write(p []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(p)
}

func TestHandshakesGetLongerOnlyWhileOthersSucceedSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var address string
		var delay atomic.Int64
		a := newHost(t, 1, inMemory(t, new(string)), func(o *Options, _ *limits) {
			o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := memnet.Dial(ctx, addr)
				return lateConn{conn, time.Duration(delay.Load())}, err
			}
		})
		newHost(t, 2, inMemory(t, &address))
		a.SetPeer(2, address)
		succeedsIn := func(took time.Duration) bool {
			delay.Store(int64(took))
			return a.AskForNotes(2)
		}
		if succeedsIn(4*time.Second) || succeedsIn(3*time.Second) {
			t.Error("timeouts have made a handshake longer")
		}
		if !succeedsIn(1500*time.Millisecond) || !succeedsIn(8*time.Second) || !a.Congested() {
			t.Error("a slow success has not made the next handshake longer")
		}
		if time.Sleep(time.Minute); a.Congested() || succeedsIn(3*time.Second) {
			t.Error("a slow success is remembered for long")
		}
	})
}
