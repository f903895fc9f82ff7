package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"testing"

	"go.uber.org/goleak"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
	"github.com/afloat-raft/afloat/internal/wire/wiretest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var laneTypes = []raft.Type{raft.MsgRead, raft.MsgAppend, raft.MsgChunk}

func TestEachLaneKeepsEachSendersOrderFromTheFirstMessage(t *testing.T) {
	tls := secured(t, newAuthority(t))
	for name, set := range map[string]setting{"v1": old, "v2": plain, "tls": tls, "wrapped": new(network).use, "polled": polled, "polled tls": both(tls, polled)} {
		t.Run(name, func(t *testing.T) {
			const senders, rounds = 4, 300
			a, b := pair(t, set, set)
			b.SetPeer(1, a.addr) // so that both dial at once
			var wg sync.WaitGroup
			for sender := range backend.GroupID(senders) {
				wg.Go(func() { sendNumbered(a, 2, sender, rounds) })
				wg.Go(func() { sendNumbered(b, 1, sender, rounds) })
			}
			wg.Wait()
			for _, h := range []*host{a, b} {
				var next [senders][laneCount]uint64
				for _, m := range h.await(t, senders*rounds*len(laneTypes)) {
					want := &next[m.Group][laneOf(&m, false)]
					if m.Token != *want || m.To != h.opts.Host || m.From != 3-m.To {
						t.Fatalf("got %v %d from %d to %d, want number %d", m.Type, m.Token, m.From, m.To, *want)
					}
					if m.Type == raft.MsgAppend && !bytes.Equal(m.Entries[0].Data, payload(*want)) {
						t.Fatalf("entry %d is wrong", *want)
					}
					*want++
				}
			}
		})
	}
}

func payload(n uint64) []byte { return bytes.Repeat([]byte{byte(n)}, int(n*n%9000)) }

// sendNumbered reuses its slices, as Send allows.
func sendNumbered(h *host, to backend.HostID, sender backend.GroupID, rounds uint64) {
	msgs, entries := make([]raft.Message, len(laneTypes)), make([]backend.Entry, 1)
	for n := range rounds {
		for i, typ := range laneTypes {
			msgs[i] = raft.Message{Type: typ, Group: sender, Token: n}
		}
		entries[0].Data, msgs[1].Entries = payload(n), entries
		h.Send(to, msgs)
	}
}

func TestWhatTheSocketCannotTakeAtOnceFollowsInOrder(t *testing.T) {
	for name, set := range map[string]setting{"plain": plain, "tls": secured(t, newAuthority(t))} {
		t.Run(name, func(t *testing.T) {
			block, release := blocking(dataLane)
			defer release()
			a, b := pair(t, set, both(set, block))
			a.sendOne(b, raft.MsgAppend)
			eventually(t, "the lane is up", func() bool { return a.link().MessagesSent == 1 })
			sizes := append(slices.Repeat([]int{100 << 10}, 150), 16<<20, 1)
			for i, size := range sizes {
				a.Send(2, []raft.Message{{Type: raft.MsgAppend, Data: bytes.Repeat([]byte{byte(i)}, size)}})
			}
			release()
			for i, m := range b.await(t, 1+len(sizes))[1:] {
				if len(m.Data) != sizes[i] || bytes.Count(m.Data, []byte{byte(i)}) != sizes[i] {
					t.Fatalf("message %d is wrong", i)
				}
			}
		})
	}
}

func TestAStuckLaneDropsItsOwnMessagesAndHoldsUpNoOther(t *testing.T) {
	for stuck, free := range map[raft.Type][]raft.Type{raft.MsgChunk: {raft.MsgAppend, raft.MsgVote}, raft.MsgAppend: {raft.MsgHeartbeat}} {
		block, release := blocking(laneOf(&raft.Message{Type: stuck}, false))
		defer release()
		a, b := pair(t, plain, block)
		big := wiretest.Chunk(false)
		big[0].Type = stuck
		for range 200 {
			a.Send(2, big)
		}
		if dropped := a.link().MessagesDropped; dropped < 100 {
			t.Fatalf("only %d of 200 MiB were dropped", dropped)
		}
		for _, typ := range free {
			a.reach(t, b, typ)
		}
	}
}

func TestAMessageThatNoDialectCanCarryIsDroppedAlone(t *testing.T) {
	a, b := pair(t, plain, plain)
	a.Send(2, []raft.Message{{Type: raft.MsgAppend, Data: make([]byte, wire.MaxMessageBytes)}, {}, {Type: raft.MsgAppend, Token: 1}})
	if got := b.await(t, 1); got[0].Token != 1 || a.link().MessagesDropped != 2 || a.logCount("no dialect can carry") != 2 {
		t.Fatalf("got %+v; %+v", got[0].Token, a.link())
	}
}

func TestAHostWithNoAddressForAPeerDialsItBackOnAnyLane(t *testing.T) {
	a, b := pair(t, plain, plain)
	a.reach(t, b, raft.MsgHeartbeat)
	b.sendOne(a, raft.MsgAppendReply)
	a.await(t, 1)

	b.SetPeer(1, "127.0.0.1:1")
	b.reach(t, a, raft.MsgChunk) // and so does one whose address for it is out of date
}

func TestOnlyLanesWithSomethingToSendAreDialledAndIdleOnesCloseWithoutAHint(t *testing.T) {
	var network network
	tidy := func(_ *Options, l *limits) { l.idleTicks = 40 }
	a, b := pair(t, both(both(brisk, tidy), network.use), both(brisk, tidy))
	a.SetPeer(3, b.addr)
	a.sendOne(b, raft.MsgHeartbeat)
	b.await(t, 1)
	eventually(t, "both ends have closed", func() bool { return !a.link().Connected && !b.link().Connected })
	if network.dials.Load() != 1 || len(a.hints())+len(b.hints()) > 0 {
		t.Fatalf("%d dials, and hints %v and %v", network.dials.Load(), a.hints(), b.hints())
	}
	a.reach(t, b, raft.MsgHeartbeat)
}

func TestEachConnectionChoosesItsDialectAfresh(t *testing.T) {
	third := func(o *Options, _ *limits) { o.Release, o.Dialects = "newer", append(o.Dialects, jsonDialect{}) }
	a := newHost(t, 1, third)
	for _, step := range []struct {
		set     setting
		release string
		dialect uint16
	}{{old, "old", 1}, {plain, "new", 2}, {third, "newer", 3}, {old, "old", 1}} {
		b := newHost(t, 2, step.set)
		a.SetPeer(2, b.addr)
		a.reach(t, b, raft.MsgHeartbeat)
		b.reach(t, a, raft.MsgHeartbeatReply)
		if got := a.link(); got.Dialect != step.dialect || got.Release != step.release || b.link().Dialect != step.dialect {
			t.Fatalf("got %+v, want %s and dialect %d", got, step.release, step.dialect)
		}
		must(t, b.Close())
	}
}

// jsonDialect shows that a dialect is an addition: nothing else knows of it.
type jsonDialect struct{}

func (jsonDialect) Number() uint16             { return 3 }
func (d jsonDialect) NewEncoder() wire.Encoder { return d }
func (d jsonDialect) NewDecoder() wire.Decoder { return d }

func (jsonDialect) Encode(dst []byte, msgs []raft.Message) []byte {
	body, _ := json.Marshal(msgs)
	return append(dst, wiretest.Frame(body)...)
}

func (jsonDialect) Decode(dst []raft.Message, src []byte) ([]raft.Message, int, error) {
	var msgs []raft.Message
	body, size, err := wire.NextFrame(src)
	if len(body) > 0 {
		err = json.Unmarshal(body, &msgs)
	}
	return append(dst, msgs...), size, err
}

func TestNothingQueuedForANewPeerReachesTheOldOneThatReplacedIt(t *testing.T) {
	addrs := make(chan string, 1)
	gated := func(o *Options, _ *limits) {
		o.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			select {
			case addr := <-addrs:
				return DialTCP(ctx, addr)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	msgs := []raft.Message{
		{Type: raft.MsgAppend, Kind: "kv", Needs: backend.Level{Protocol: 2, App: 1}},
		{Type: raft.MsgAppend, Kind: "kv", Needs: backend.Level{Protocol: 1, App: 2}},
		{Type: raft.MsgAppend, Kind: "kv", Needs: backend.FirstLevel},
	}
	a, upgraded := pair(t, gated, plain)
	addrs <- upgraded.addr
	a.Send(2, msgs)
	upgraded.await(t, 3)
	must(t, upgraded.Close())
	eventually(t, "the connection has gone", func() bool { return !a.link().Connected })

	rolledBack := newHost(t, 2, old)
	a.Send(2, msgs) // queued while all that is known of the peer is that it reads them
	addrs <- rolledBack.addr
	rolledBack.await(t, 1)
	a.Send(2, msgs) // and sent on the open connection
	for _, m := range rolledBack.await(t, 2) {
		if m.Needs != backend.FirstLevel {
			t.Fatalf("the old release was sent level %v", m.Needs)
		}
	}
}

// Heartbeats may share the packets of a few entries, but never their queue.
func TestAHeartbeatThatIsSentWithEntriesDoesNotWaitInAStuckLane(t *testing.T) {
	block, release := blocking(dataLane)
	defer release()
	a, b := pair(t, plain, block)
	big := wiretest.Chunk(false)
	big[0].Type = raft.MsgAppend
	for range 200 {
		a.Send(2, big)
	}
	a.Send(2, []raft.Message{{Type: raft.MsgAppend}, {Type: raft.MsgHeartbeat}})
	if got := b.await(t, 1); got[0].Type != raft.MsgHeartbeat {
		t.Fatalf("got %v", got[0].Type)
	}
}
