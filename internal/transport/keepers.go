package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A host tells its points to its keepers (see package runs) over lines. A line is a connection that belongs to no lane and carries
// no message, so it has no part in judging paths, and makes no host join a cluster. The dialler sends points. If it sends an empty
// frame, the other end syncs its notes, and answers with an empty frame.

var (
	errNoLines   = errors.New("the peer's build takes no points but from its groups' members")
	errNoAddress = errors.New("the peer is banned, or has no address")
	errNotALine  = errors.New("the peer has sent something other than a point")
	errOtherLine = errors.New("the peer has opened newer lines")
)

// linesPerPeer bounds the lines that a host accepts from another.
const linesPerPeer = 3

// tellKeepers keeps a line to each of the host's keepers, from when its store first has a point to tell.
func (t *Transport) tellKeepers() {
	ticker := time.NewTicker(t.limits.tellInterval)
	defer ticker.Stop()
	telling := map[backend.HostID]context.CancelFunc{}
	for awaitTick(t.ctx, ticker.C) {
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

func awaitTick(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-ticks:
		return true
	}
}

// keepTelling opens one line after the other to a keeper, until ctx ends.
// The pause does not grow while the keeper is down: it may return on an old disk that knows no newer host, and only this call shows it so.
func (t *Transport) keepTelling(ctx context.Context, host backend.HostID) {
	for {
		pause := t.limits.tellInterval
		if c, err := t.openLine(ctx, host, t.limits.patientDialTimeout); err == nil {
			t.succeedFormerStore(c.hello)
			t.tellOver(ctx, c)
		} else if errors.Is(err, errNoLines) {
			pause = t.limits.noLinesPause
		}
		if !awaitTick(ctx, time.After(pause)) {
			return
		}
	}
}

// openLine has this host's store checked against another host's notes, as any handshake does.
func (t *Transport) openLine(ctx context.Context, host backend.HostID, dialTimeout time.Duration) (*conn, error) {
	addr := t.Address(host)
	if addr == "" {
		return nil, errNoAddress
	}
	raw, err := t.open(ctx, addr, dialTimeout)
	if err != nil {
		return nil, err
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

// makeLine leaves out the lineage, since only so many peers have tallies, and the members of the host's groups need them.
func makeLine(ours *wire.Hello) { ours.Line, ours.Lineage, ours.Echoes = true, 0, nil }

// tellOver sends each new point over a line, until that fails or ctx ends.
func (t *Transport) tellOver(ctx context.Context, c *conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { c.close(errShut) })
	t.running.Go(func() {
		_, _ = c.stream.Read(make([]byte, 1)) // The keeper sends nothing, so this returns when the line has closed.
		cancel()
	})
	ticker := time.NewTicker(t.limits.tellInterval)
	defer ticker.Stop()
	for more := true; more; more = awaitTick(ctx, ticker.C) {
		if point, ok := t.opts.Notebook.Reached(); ok && point != c.lastPoint {
			c.lastPoint = point
			c.writeOnLine(wire.AppendPoint(nil, point))
		}
	}
}

// writeOnLine closes the line if it fails.
func (c *conn) writeOnLine(frames []byte) {
	if _, err := c.stream.Write(frames); err != nil {
		c.close(err)
	}
	c.finishWrite()
}

// readOnLine returns the next frame's point, or false for an empty frame.
func (c *conn) readOnLine() (runs.Point, bool, error) {
	frame := make([]byte, wire.PointFrameBytes)
	if _, err := io.ReadFull(c.stream, frame[:wire.FrameHeaderBytes]); err != nil {
		return runs.Point{}, false, err
	}
	size := wire.FrameSize(frame)
	if size != wire.FrameHeaderBytes && size != wire.PointFrameBytes {
		return runs.Point{}, false, errNotALine
	}
	if _, err := io.ReadFull(c.stream, frame[wire.FrameHeaderBytes:size]); err != nil {
		return runs.Point{}, false, err
	}
	if body, _, err := wire.NextFrame(frame[:size]); err != nil || len(body) > 0 {
		return runs.Point{}, false, errors.Join(errNotALine, err)
	}
	point, ok := wire.LastPoint(frame[:size])
	return point, ok, nil
}

// serveLine notes the points on a line that the peer has opened, until that closes.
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
	c.close(p.notePoints(c))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lines = slices.DeleteFunc(p.lines, func(other *conn) bool { return other == c })
}

func (p *peer) notePoints(c *conn) error {
	t := p.t
	for {
		point, isPoint, err := c.readOnLine()
		if err != nil {
			return err
		}
		if isPoint {
			point.Ancestry = c.hello.Ancestry
			_, err = t.saver.note(t.opts.Notebook, p.host, point, c.shown)
		} else if err = t.saver.saveNow(t.ctx); err == nil {
			c.writeOnLine(keepalive)
		}
		if err != nil {
			return err
		}
	}
}
