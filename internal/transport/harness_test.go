package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
	v1 "github.com/afloat-raft/afloat/internal/wire/v1"
	v2 "github.com/afloat-raft/afloat/internal/wire/v2"
)

// host is a transport, with a record of all that it has reported.
type host struct {
	*Transport
	addr string

	mu     sync.Mutex
	got    []raft.Message
	downs  []int // how many messages had been delivered at each hint
	logged bytes.Buffer
}

type setting func(*Options, *limits)

func newHost(t testing.TB, id backend.HostID, settings ...setting) *host {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	h := &host{addr: listener.Addr().String()}
	opts := Options{
		Cluster: "pay", Host: id, Release: "new", Listener: listener, Advertise: h.addr,
		Dialects: []wire.Dialect{v1.Dialect(), v2.Dialect()}, Protocol: 2, AppLevels: map[string]uint16{"kv": 2},
		Deliver: func(msgs []raft.Message) { h.locked(func() { h.got = append(h.got, msgs...) }) },
		Down:    func(backend.HostID) { h.locked(func() { h.downs = append(h.downs, len(h.got)) }) },
		Logger:  slog.New(slog.NewTextHandler(h, nil)),
	}
	limits := defaultLimits
	limits.silenceTicks = 1000 // a starved test must not lose its connections
	for _, apply := range settings {
		apply(&opts, &limits)
	}
	h.Transport, err = start(opts, limits)
	must(t, err)
	t.Cleanup(func() { must(t, h.Close()) })
	return h
}

// pair returns hosts 1 and 2. Only the first has the other's address.
func pair(t testing.TB, first, second setting) (a, b *host) {
	a, b = newHost(t, 1, first), newHost(t, 2, second)
	a.SetPeer(2, b.addr)
	return a, b
}

func plain(*Options, *limits) {}

func old(o *Options, _ *limits) {
	o.Release, o.Dialects, o.Protocol, o.AppLevels = "old", []wire.Dialect{v1.Dialect()}, 1, map[string]uint16{"kv": 1}
}

func brisk(_ *Options, l *limits) { l.tick, l.silenceTicks = 5*time.Millisecond, 40 }

// polled has quiet connections share a goroutine. Now and then only the first message of an offer is taken.
func polled(o *Options, _ *limits) {
	offers := 0
	o.Offered = func() {}
	o.Offer = func(msgs []raft.Message) (rest []raft.Message) {
		if offers++; offers%50 == 0 {
			msgs, rest = msgs[:1], msgs[1:]
		}
		o.Deliver(msgs)
		return rest
	}
}

func both(a, b setting) setting { return func(o *Options, l *limits) { a(o, l); b(o, l) } }

// blocking makes each delivery on a lane wait until the returned function is called.
func blocking(lanes ...laneID) (setting, func()) {
	gate := make(chan struct{})
	return func(o *Options, _ *limits) {
		deliver := o.Deliver
		o.Deliver = func(msgs []raft.Message) {
			if slices.Contains(lanes, laneOf(&msgs[0], false)) {
				<-gate
			}
			deliver(msgs)
		}
	}, sync.OnceFunc(func() { close(gate) })
}

func newAuthority(t testing.TB) *certs.Authority {
	a, err := certs.OpenAuthority(t.TempDir(), "pay")
	must(t, err)
	return a
}

func peerConfig(t testing.TB, a *certs.Authority, dir string, req certs.Request) *tls.Config {
	must(t, a.Issue(dir, req))
	c, err := certs.Load(dir)
	must(t, err)
	return c.PeerConfig()
}

func secured(t testing.TB, a *certs.Authority) setting {
	return func(o *Options, _ *limits) {
		o.TLS = peerConfig(t, a, t.TempDir(), certs.Request{Role: certs.Host, Host: o.Host})
	}
}

func (h *host) locked(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *host) Write(line []byte) (n int, err error) {
	h.locked(func() { n, err = h.logged.Write(line) })
	return n, err
}

func (h *host) messages() (got []raft.Message) {
	h.locked(func() { got = h.got })
	return got
}

func (h *host) hints() (downs []int) {
	h.locked(func() { downs = h.downs })
	return downs
}

func (h *host) logCount(text string) (n int) {
	h.locked(func() { n = strings.Count(h.logged.String(), text) })
	return n
}

// link describes h's one peer.
func (h *host) link() PeerStatus { return append(h.Peers(), PeerStatus{})[0] }

func (h *host) sendOne(to *host, typ raft.Type) { h.Send(to.opts.Host, []raft.Message{{Type: typ}}) }

// reach keeps sending, as Raft would, until a message gets through.
func (h *host) reach(t testing.TB, to *host, typ raft.Type) {
	t.Helper()
	before := len(to.messages())
	eventually(t, "a message gets through", func() bool {
		h.sendOne(to, typ)
		return slices.ContainsFunc(to.messages()[before:], func(m raft.Message) bool { return m.Type == typ })
	})
}

func (h *host) await(t testing.TB, count int) []raft.Message {
	t.Helper()
	eventually(t, "the messages arrive", func() bool { return len(h.messages()) >= count })
	return h.messages()
}

func (h *host) awaitTicks(t testing.TB, ticks int64) {
	until := h.ticks.Load() + ticks
	eventually(t, "the watchdog has had its chance", func() bool { return h.ticks.Load() > until })
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// network counts dials, and can turn the connections made so far into black holes.
type network struct{ dials, deadUpTo atomic.Int64 }

func (n *network) use(o *Options, _ *limits) {
	o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		number := n.dials.Add(1)
		conn, err := DialTCP(ctx, addr)
		return &lossyConn{conn, func() bool { return number <= n.deadUpTo.Load() }}, err
	}
}

type lossyConn struct {
	net.Conn
	dead func() bool
}

func (c *lossyConn) Write(b []byte) (int, error) {
	if c.dead() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *lossyConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		switch {
		case !c.dead() || (err != nil && !hungUp(err)):
			return n, err
		case err != nil:
			time.Sleep(time.Millisecond) // not even the hang-up gets through
		}
	}
}
