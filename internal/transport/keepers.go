package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A host regularly sends its store's watermark, called a point, to a few peers, its keepers, so that they can recognise
// an old copy of that store (see package runs). It sends the points over lines. A line is a separate connection that
// carries no Raft message. So it plays no part in failure detection, and makes no host join a cluster.
//
// The dialler of a line sends points. If it sends an empty frame, the other end syncs its records of them, and answers
// with an empty frame. The hosts that pass on a rebooted host's questions use lines too: see relay.go.

var (
	errNoLines   = errors.New("the peer's build takes no points but from its groups' members")
	errNoAddress = errors.New("the peer is banned, or has no address")
	errNotALine  = errors.New("the peer has sent a frame that only the other end of a line may send")
	errOtherLine = errors.New("the peer has opened newer lines")
)

// linesPerPeer is the most side connections, which carry no Raft message, that a host accepts from one peer. One is for
// the peer's regular watermarks, one for a watermark that must be synced at once, two for relaying rebooted hosts'
// questions (one in each direction), and one is spare.
const linesPerPeer = 5

// tellKeepers keeps a connection open to each of the peers that track this store's watermark, starting when the store
// first has a watermark to send.
func (t *Transport) tellKeepers() {
	ticker := time.NewTicker(t.limits.tellInterval)
	defer ticker.Stop()
	telling := map[backend.HostID]context.CancelFunc{}
	for t.awaitFirstPointOr(ticker.C) {
		if _, ok := t.opts.Notebook.Reached(); !ok {
			continue
		}
		keepers := runs.Keepers(t.opts.Host, t.Known())
		for host, cancel := range telling {
			if !slices.Contains(keepers, host) {
				cancel()
				delete(telling, host)
			}
		}
		for _, host := range keepers {
			if telling[host] == nil {
				ctx, cancel := context.WithCancel(t.ctx)
				telling[host] = cancel
				t.running.Go(func() { t.keepTelling(ctx, host) })
			}
		}
	}
}

// awaitFirstPointOr waits for the next tick, or until this process first sends its store's watermark to any peer, so
// that the peers that track the watermark get it just as soon. It returns false once the transport is closed.
func (t *Transport) awaitFirstPointOr(ticks <-chan time.Time) bool {
	select {
	case <-t.ctx.Done():
		return false
	case <-t.toldFirst:
	case <-ticks:
	}
	return true
}

// await waits for an item, and reports false if ctx ends first.
func await[T any](ctx context.Context, items <-chan T) bool {
	select {
	case <-ctx.Done():
		return false
	case <-items:
		return true
	}
}

// keepTelling sends this store's watermarks to one peer that tracks them, until ctx ends, and redials whenever the
// connection fails.
//
// It does not back off while the peer is down. The peer may return on an old disk that knows none of the newer hosts,
// and then only this host's handshake can show it that its disk is old. For the same reason a dial times out before
// TCP's own backoff grows, unless looking up the peer's name takes that long.
func (t *Transport) keepTelling(ctx context.Context, host backend.HostID) {
	for limit := t.limits.dialTimeout; ; {
		next := time.After(t.limits.tellInterval)
		c, err := t.openLine(ctx, host, limit)
		limit = t.limits.dialTimeout
		switch lookUp := new(net.DNSError); {
		case err == nil:
			t.succeedFormerStore(c.hello)
			t.tellOver(ctx, c)
		case errors.Is(err, errNoLines):
			next = time.After(t.limits.noLinesPause)
		case errors.As(err, &lookUp):
			limit = t.limits.patientDialTimeout
		}
		if !await(ctx, next) || ctx.Err() != nil {
			return
		}
	}
}

// openLine dials a side connection to a host, which carries watermarks and no Raft message. As in any handshake, that
// host's records of this host's store show whether the store is an old copy.
func (t *Transport) openLine(ctx context.Context, host backend.HostID, dialTimeout time.Duration) (_ *conn, err error) {
	addr := t.Address(host)
	if addr == "" {
		return nil, errNoAddress
	}
	endTurn := t.awaitTurn(ctx, host)
	defer func() { endTurn(err) }()
	raw, err := t.ensurePeer(host).openToAsk(ctx, addr, dialTimeout)
	if err != nil {
		return nil, err
	}
	if tcp, ok := raw.(*net.TCPConn); ok { // An idle line sends nothing else that would show its other end to have lost power.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}) // The defaults only take longer.
	}
	ours := t.helloFor(host, controlLane)
	ours.Idle, ours.Founding, ours.OnlyAsks = true, false, true
	makeLine(ours)
	c, err := t.call(raw, ours, addr)
	if err == nil && !c.hello.Line {
		c.close(errNoLines)
		return nil, errNoLines
	}
	return c, err
}

func (t *Transport) isLine(caller *wire.Hello) bool { return caller.Line && t.opts.Notebook != nil }

// makeLine turns a handshake into that of a side connection, which carries no Raft message. It leaves out the lineage,
// so that the peer keeps no byte counts for the connection (tally.go). There is room for only so many of those, and the
// members of the host's groups need them.
func makeLine(ours *wire.Hello) { ours.Line, ours.Lineage, ours.Echoes = true, 0, nil }

// tellOver sends each new watermark of this host's store over a side connection, until that fails or ctx ends.
func (t *Transport) tellOver(ctx context.Context, c *conn) {
	ctx, cancel := t.whileSilent(ctx, c)
	defer cancel()
	ticker := time.NewTicker(t.limits.tellInterval)
	defer ticker.Stop()
	for more := true; more; more = await(ctx, ticker.C) {
		if point, ok := t.opts.Notebook.Reached(); ok && point != c.lastPoint {
			c.lastPoint = point
			c.writeLineFrame(wire.LineFrame{Kind: wire.LinePoint, Point: point})
		}
	}
}

// whileSilent watches a side connection on which the other end should send nothing more. The returned context ends if
// that end closes the connection or sends anything, and the connection is closed when the context ends.
func (t *Transport) whileSilent(ctx context.Context, c *conn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { c.close(errShut) })
	t.running.Go(func() {
		_, _ = c.stream.Read(make([]byte, 1))
		cancel()
	})
	return ctx, cancel
}

func (c *conn) writeLineFrame(f wire.LineFrame) { c.writeOnLine(wire.AppendLineFrame(nil, f)) }

// writeOnLine writes frames to a side connection, and waits for the socket to take them. It closes the connection on an
// error.
func (c *conn) writeOnLine(frames []byte) {
	if _, err := c.stream.Write(frames); err != nil {
		c.close(err)
	}
	c.finishWrite()
}

// serveLine reads a side connection that the peer has opened for watermarks or relayed questions, until the connection
// closes.
func (p *peer) serveLine(c *conn) {
	p.mu.Lock()
	if p.lines = append(p.lines, c); p.closed {
		c.close(errShut)
	}
	if len(p.lines) > linesPerPeer {
		p.lines[0].close(errOtherLine)
		p.lines = p.lines[1:]
	}
	p.mu.Unlock()
	if secured, ok := c.stream.(*tls.Conn); ok {
		defer certs.Watch(p.t.opts.TLS, secured.ConnectionState(), c.close)()
	}
	c.close(p.readLine(c))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lines = slices.DeleteFunc(p.lines, func(other *conn) bool { return other == c })
}

func (p *peer) readLine(c *conn) error {
	t := p.t
	for {
		f, err := wire.ReadLineFrame(c.stream)
		if err != nil {
			return err
		}
		switch f.Kind {
		case wire.LinePoint:
			f.Point.Ancestry = c.hello.Ancestry
			_, err = t.saver.note(t.opts.Notebook, p.host, f.Point, c.shown)
		case wire.LineSync:
			if err = t.saver.saveNow(t.ctx); err == nil {
				c.writeLineFrame(f)
			}
		case wire.LineAskers:
			err = t.answerAskers(c, f.Askers)
		case wire.LineQuestion:
			t.serveQuestion(p.host, c)
			err = errIdle
		case wire.LineAnswers:
			err = errNotALine
		}
		if err != nil {
			return err
		}
	}
}
