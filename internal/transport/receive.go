package transport

import (
	"crypto/tls"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

const (
	// A read buffer starts small, for a host may have hundreds, and doubles when a read
	// fills it: up to busyReadBytes, and further only for a frame that does not fit. So
	// it grows with the bytes that have come, never with a length that a peer claims.
	quietReadBytes = 4 << 10
	busyReadBytes  = 256 << 10

	// notWaiting is a tick that never comes. It marks a reader that is busy delivering, so that the watchdog does not
	// take that for the peer's silence.
	notWaiting = math.MaxInt64
)

// reader is the receiving half of a connection.
type reader struct {
	*conn
	from   *peer
	buf    []byte // holds the start of a frame that has not all arrived
	msgs   []raft.Message
	busyAt int64 // the last tick at which a quarter of buf was in use
}

// read delivers messages until the connection fails, and returns why.
func (c *conn) read(p *peer) error {
	if secured, ok := c.stream.(*tls.Conn); ok {
		defer certs.Watch(p.t.opts.TLS, secured.ConnectionState(), c.close)()
	}
	c.socket.heardMore = &p.lanes[c.lane].heardMessage
	r := reader{conn: c, from: p, buf: make([]byte, 0, quietReadBytes)}
	for {
		now := p.t.ticks.Load()
		c.waitingSince.Store(now)
		if c.frameSince.Load() == notWaiting {
			c.frameSince.Store(now)
		}
		c.socket.reads = 0
		n, readErr := c.stream.Read(r.buf[len(r.buf):cap(r.buf)])
		c.waitingSince.Store(notWaiting)
		p.lanes[c.lane].heard.Store(true)
		p.bytesReceived.Add(uint64(n))

		arrived := r.buf[:len(r.buf)+n]
		rest, err := r.deliver(arrived)
		if err != nil {
			return err
		}
		if readErr != nil {
			return readErr
		}
		r.keep(rest, len(arrived))
		if c.inFrame.Store(len(rest) > 0); len(rest) > 0 {
			p.lanes[c.lane].heardMessage.Store(true)
		}
	}
}

// deliver hands over the messages of all whole frames, and returns what is left.
func (r *reader) deliver(src []byte) (rest []byte, err error) {
	t := r.from.t
	for len(src) > 0 && !r.isClosed() {
		msgs, used, err := r.decoder.Decode(r.msgs[:0], src)
		if err != nil || used == 0 {
			return src, err
		}
		r.frameSince.Store(notWaiting)
		r.countRead(src[:used])
		if err := r.takePoint(src[:used]); err != nil {
			return nil, err
		}
		r.msgs, src = msgs, src[used:]
		if len(msgs) == 0 {
			continue
		}
		for i := range msgs {
			msgs[i].From, msgs[i].To = r.from.host, t.opts.Host
		}
		r.from.lanes[r.lane].heardMessage.Store(true)
		r.activeAt.Store(t.ticks.Load())
		r.from.received.Add(uint64(len(msgs)))
		r.handOver(r.takeReports(msgs))
		clear(msgs) // or they would keep their payloads alive
	}
	if r.isClosed() {
		return nil, r.cause
	}
	return src, nil
}

func (r *reader) handOver(msgs []raft.Message) {
	opts := &r.from.t.opts
	if len(msgs) > 0 && r.socket.Polled() {
		msgs = opts.Offer(msgs)
	}
	if len(msgs) > 0 {
		r.socket.LeavePoller()
		opts.Deliver(msgs)
	}
}

// takeReports handles and removes the messages that are for the transport itself: the peer's reports of how long it has
// heard nothing, and the returning probes that test a link.
func (r *reader) takeReports(msgs []raft.Message) []raft.Message {
	for i := len(msgs) - 1; i >= 0; i-- {
		if msgs[i].Type == raft.MsgSilence {
			r.from.reported.Store(max(r.from.reported.Load(), int64(msgs[i].Silence().Length)))
			msgs = slices.Delete(msgs, i, i+1)
		} else if msgs[i].IsLinkTrial() && !msgs[i].PathProbe().Outbound {
			r.from.passTrial(triedLane(&msgs[i]))
			msgs = slices.Delete(msgs, i, i+1)
		}
	}
	return msgs
}

// keep moves the start of the next frame to the front of a buffer of a fitting size.
func (r *reader) keep(rest []byte, inUse int) {
	size, now := cap(r.buf), r.from.t.ticks.Load()
	if inUse > size/4 {
		r.busyAt = now
	}
	switch {
	case len(rest) == size:
		size = min(2*size, wire.MaxFrameBytes) // a frame that fills even that has been refused
	case inUse == size && size < busyReadBytes:
		size *= 2
	case now-r.busyAt > r.from.t.limits.silenceTicks:
		size = max(size/4, quietReadBytes)
	}
	if size != cap(r.buf) {
		r.buf = append(make([]byte, 0, size), rest...)
	} else if len(rest) == inUse {
		r.buf = rest
	} else {
		r.buf = append(r.buf[:0], rest...)
	}
}
