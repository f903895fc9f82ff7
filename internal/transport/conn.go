package transport

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// origin says which end dialled a connection.
type origin uint8

const (
	dialled origin = iota
	accepted
)

// writeBytes is roughly how many bytes of messages are encoded for one write.
const writeBytes = 256 << 10

// Write buffers are shared by all connections, so that a quiet one holds none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// recycleBuffer returns a write buffer to the pool. It drops a huge one, which steady traffic would otherwise keep
// alive for ever.
func recycleBuffer(buf *[]byte) {
	if *buf = (*buf)[:0]; cap(*buf) <= 4<<20 {
		writeBuffers.Put(buf)
	}
}

// conn is a connection whose handshake is done.
type conn struct {
	socket  *socket
	stream  io.ReadWriter // the socket, or TLS on top of it
	hello   *wire.Hello   // the peer's
	lane    laneID
	origin  origin
	dialect uint16
	decoder wire.Decoder
	tally   *tally       // nil if the peer has no lineage: see memory.go
	shown   []runs.Point // the notes in our half of the handshake

	// writing is the exclusive right to write to the connection, and is guarded by the peer's lock. The goroutine that
	// has set it also owns the fields that follow it here.
	writing     bool
	encoder     wire.Encoder
	lastEcho    uint64
	lastPoint   runs.Point
	nextPointAt int64 // a tick

	// These are timestamps for the watchdog that closes dead connections, counted in its periods. wroteAt is the last
	// write. waitingSince is when the reader began to wait for bytes, or notWaiting. frameSince is when it began to
	// wait for the current frame. activeAt is when a message last passed.
	wroteAt, waitingSince, frameSince, activeAt atomic.Int64
	// inFrame means that a part of a frame has arrived.
	inFrame atomic.Bool
	// listeningSince is the last watchdog period in which the peer was not expected to send anything. Its silence is
	// measured from then. The peer's lock guards it.
	listeningSince int64

	closing sync.Once
	closed  atomic.Bool
	cause   error // why it was closed; it can be read after any call to close
}

// close closes the connection and records why. It never blocks, because it sends no TLS close alert.
func (c *conn) close(cause error) {
	c.closing.Do(func() {
		c.cause = cause
		c.closed.Store(true)
		_ = c.socket.Close() // nothing more can be done with it
	})
}

func (c *conn) isClosed() bool { return c.closed.Load() }

// hungUp reports whether err says that the other end closed the connection.
func hungUp(err error) bool {
	return slices.ContainsFunc(
		[]error{io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe, syscall.ECONNRESET, syscall.EPIPE},
		func(target error) bool { return errors.Is(err, target) })
}

// routine reports whether this host closed a connection for an ordinary reason, which is not worth logging.
func routine(err error) bool {
	return errors.Is(err, errShut) || errors.Is(err, errReplaced) || errors.Is(err, errIdle)
}

// write sends msgs piece by piece, and waits for the socket to take each.
func (c *conn) write(p *peer, msgs []raft.Message) {
	for len(msgs) > 0 {
		n := 0
		for bytes := 0; n < len(msgs) && bytes < writeBytes; n++ {
			bytes += wire.Size(&msgs[n])
		}
		c.tryWrite(p, msgs[:n])
		c.finishWrite()
		msgs = msgs[n:]
	}
}

// tryWrite encodes msgs, which it may overwrite, and gives the bytes to the socket without blocking. Every outgoing
// message passes through here, so this is where those that need a higher feature level than the peer supports are
// dropped.
func (c *conn) tryWrite(p *peer, msgs []raft.Message) {
	offered := len(msgs)
	msgs = c.readable(msgs)
	if len(msgs) > 0 && !c.isClosed() {
		buf := writeBuffers.Get().(*[]byte)
		*buf = c.encoder.Encode(c.appendPoint(p.t, c.appendEcho(*buf)), msgs)
		c.activeAt.Store(p.t.ticks.Load())
		if c.tryWriteFrames(p, *buf) {
			p.sent.Add(uint64(len(msgs)))
			offered -= len(msgs)
		}
		recycleBuffer(buf)
	}
	if offered > 0 {
		p.dropped.Add(uint64(offered))
	}
}

// readable removes the messages that need a higher protocol or application level than the peer announced in its
// handshake.
func (c *conn) readable(msgs []raft.Message) []raft.Message {
	kept := 0
	for i := range msgs {
		if m := &msgs[i]; c.hello.Reads(m.Kind, m.Needs) {
			if kept != i {
				msgs[kept] = *m
			}
			kept++
		}
	}
	return msgs[:kept]
}

// tryWriteKeepalive writes a keepalive without blocking. If either is due, it carries the count of bytes read from the
// peer (memory.go), or the watermark of this host's store (notes.go). Otherwise it is an empty frame.
func (c *conn) tryWriteKeepalive(p *peer) {
	buf := writeBuffers.Get().(*[]byte)
	if *buf = c.appendPoint(p.t, c.appendEcho(*buf)); len(*buf) == 0 {
		*buf = append(*buf, keepalive...)
	}
	c.tryWriteFrames(p, *buf)
	recycleBuffer(buf)
}

func (c *conn) tryWriteFrames(p *peer, frames []byte) bool {
	c.wroteAt.Store(p.t.ticks.Load())
	if _, err := c.stream.Write(frames); err != nil {
		c.close(err)
		return false
	}
	p.lanes[c.lane].spoke.Store(true)
	p.bytesSent.Add(uint64(len(frames)))
	return true
}

// finishWrite waits until the socket has taken all that it was given.
func (c *conn) finishWrite() {
	if err := c.socket.flush(); err != nil {
		c.close(err)
	}
}
