package transport

import (
	"net"
	"sync"
	"syscall"
)

// socket is a connection whose Write, once the handshake is over, never blocks: what
// the kernel will not take at once waits in a backlog until flush. It lies under TLS,
// so Send can write directly with or without that. The backlog is bounded, since a
// lane writes no more until it has been flushed.
type socket struct {
	net.Conn
	raw syscall.RawConn // nil unless this is plain TCP underneath; all writes then wait for flush

	// mu is needed only because TLS may write an alert from the reader.
	mu       sync.Mutex
	deferred bool
	flushing bool
	backlog  *[]byte
	// attempt passes bytes to writeOnce and back, so that no closure is made a write.
	attempt   []byte
	writeOnce func(fd uintptr) bool
}

// deferWrites ends the handshake's ordinary, blocking writes.
func (s *socket) deferWrites() {
	s.deferred = true
	// Only the very type will do: a wrapper's own Write must not be bypassed.
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		s.raw, _ = tcp.SyscallConn() // if it fails there is no direct writing
	}
	s.writeOnce = func(fd uintptr) bool {
		// On any error the bytes go to the backlog, and flush finds out what is wrong.
		if n, err := syscall.Write(int(fd), s.attempt); err == nil {
			s.attempt = s.attempt[n:]
		}
		return true
	}
}

// canTry reports whether Write can reach the kernel by itself.
func (s *socket) canTry() bool { return s.raw != nil }

func (s *socket) Write(b []byte) (int, error) {
	if !s.deferred {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.attempt = b
	defer func() { s.attempt = nil }()
	if s.canTry() && s.backlog == nil && !s.flushing {
		if err := s.raw.Write(s.writeOnce); err != nil {
			return 0, err
		}
	}
	if len(s.attempt) > 0 {
		if s.backlog == nil {
			s.backlog = writeBuffers.Get().(*[]byte)
		}
		*s.backlog = append(*s.backlog, s.attempt...)
	}
	return len(b), nil
}

func (s *socket) backlogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog != nil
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
		_, err = s.Conn.Write(*backlog)
		recycleBuffer(backlog)
	}
	return err
}
