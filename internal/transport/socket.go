package transport

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/internal/rawtcp"
)

// socket is a connection whose Write, once the handshake is over, never blocks: what the kernel will not take at once
// waits in a backlog until flush. It lies under TLS, so Send can write directly with or without TLS. The backlog is
// bounded, since the transport writes no more to a socket until it has been flushed.
type socket struct {
	*rawtcp.Conn

	// mu is needed only because TLS may write an alert from the reader.
	mu       sync.Mutex
	deferred bool
	flushing bool
	// eager makes a blocked write retry every eagerTime, and not wait for the kernel to wake it. It is set on the bulk
	// connection, which carries snapshots: see writePiece.
	eager   bool
	backlog *[]byte
	// heardMore, unless nil, is set whenever one read of the stream takes more than one read of the socket. Under TLS,
	// that shows that part of a record has arrived. reads counts those reads of the socket.
	heardMore *atomic.Bool
	reads     int
}

func (s *socket) Read(b []byte) (int, error) {
	if s.reads++; s.reads > 1 && s.heardMore != nil {
		s.heardMore.Store(true)
	}
	return s.Conn.Read(b)
}

// deferWrites makes Write non-blocking. It is called when the handshake, which uses blocking writes, has ended.
func (s *socket) deferWrites() { s.deferred = true }

func (s *socket) Write(b []byte) (int, error) {
	if !s.deferred {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := b
	if s.backlog == nil && !s.flushing {
		rest = b[s.TryWrite(b):]
	}
	if len(rest) > 0 {
		if s.backlog == nil {
			s.backlog = writeBuffers.Get().(*[]byte)
		}
		*s.backlog = append(*s.backlog, rest...)
	}
	return len(b), nil
}

func (s *socket) backlogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog != nil
}

// pieceBytes bounds a write that may block. A connection that limits its rate may send
// nothing of a write until it has paid for all, and the peer would take that for silence.
const pieceBytes = 64 << 10

// eagerTime is how long a write to the bulk connection blocks before it is tried again.
const eagerTime = 3 * time.Millisecond

// writePiece blocks until a piece is written. Linux wakes a blocked writer only once a third of the socket's buffer is
// free, and on a long-distance link that buffer limits the bytes in flight. So an eager socket does not wait to be
// woken, and tries again every eagerTime.
func (s *socket) writePiece(piece []byte) error {
	for {
		if s.eager {
			_ = s.SetWriteDeadline(time.Now().Add(eagerTime)) // If the connection is closed, the write says so.
		}
		n, err := s.Conn.Write(piece)
		if piece = piece[n:]; !s.eager || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

// flush blocks until the backlog is written.
func (s *socket) flush() (err error) {
	for err == nil {
		s.mu.Lock()
		backlog := s.backlog
		s.backlog, s.flushing = nil, backlog != nil
		s.mu.Unlock()
		if backlog == nil {
			break
		}
		for piece := range slices.Chunk(*backlog, pieceBytes) {
			if err = s.writePiece(piece); err != nil {
				break
			}
		}
		recycleBuffer(backlog)
	}
	return err
}
