package transport

import (
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

func TestAFullTableOfPeersKeepsOutOnlyHostsThatAreNotInIt(t *testing.T) {
	a, b := pair(t, plain, func(_ *Options, l *limits) { l.peers = 2 })
	b.Ban(9)
	a.reach(t, b, raft.MsgHeartbeat)
	late := newHost(t, 3)
	late.SetPeer(2, b.addr)
	eventually(t, "a third host is refused", func() bool {
		late.sendOne(b, raft.MsgVote)
		return late.logCount("too many peers") > 0
	})
	if b.peerCount() != 2 || !b.peer(9).isClosed() {
		t.Fatalf("it has %d peers, and has kept the ban: %v", b.peerCount(), b.peer(9).isClosed())
	}
	a.reach(t, b, raft.MsgChunk) // on a lane that it has yet to connect
	b.SetPeer(3, late.addr)
	late.reach(t, b, raft.MsgVote)
}

// Without certificates, only the handshake stands between a mistaken address and a vote in another host's name.
func TestADiallerBelievesNoHostButTheOneThatItWanted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	a := newHost(t, 1)
	a.SetPeer(2, listener.Addr().String())
	a.Send(2, []raft.Message{{Type: raft.MsgVote}})
	conn, err := listener.Accept()
	must(t, err)
	defer conn.Close()
	hello, err := wire.ReadHello(conn)
	must(t, err)
	hello.From, hello.To = 3, 1
	_, err = conn.Write(wire.AppendHello(nil, hello))
	must(t, err)
	eventually(t, "it says who answered", func() bool { return a.logCount("host 3 answered in place of host 2") > 0 })
}

func TestAHelloWithAnImpossibleHostOrLaneIsRefused(t *testing.T) {
	h := newHost(t, 1)
	for _, c := range []struct {
		from backend.HostID
		lane laneID
	}{{0, controlLane}, {1, controlLane}, {2, laneCount}} {
		conn := stranger(t, h, false)
		_, err := conn.Write(wire.AppendHello(nil, &wire.Hello{Cluster: "pay", From: c.from, To: 1, Lane: uint8(c.lane), Dialects: []uint16{1}}))
		must(t, err)
		if answer, err := wire.ReadHello(conn); err != nil || answer.Refusal == "" {
			t.Errorf("%+v was answered with %+v, %v", c, answer, err)
		}
	}
}

// In a fleet of 600, looking at every known host at every beat took most of an idle host's processor time.
func TestAHostThatIsOnlyKnownByItsAddressIsNotWatched(t *testing.T) {
	a, b := pair(t, both(brisk, func(o *Options, _ *limits) { o.ElectionTimeout = 100 * time.Millisecond }), brisk)
	a.SetPeer(9, "127.0.0.1:1")
	a.reach(t, b, raft.MsgHeartbeat)
	a.peer(9).mu.Lock() // whoever looks at it stops here
	defer a.peer(9).mu.Unlock()
	a.awaitTicks(t, 5)
	a.KeepConnected([]backend.HostID{2})
	for range 3 {
		sent := a.peer(2).bytesSent.Load()
		eventually(t, "the rhythm is kept", func() bool { return a.peer(2).bytesSent.Load() > sent })
	}
}
