package clientport

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/internal/lobby"
	"github.com/afloat-raft/afloat/kv"
)

const (
	// peekTime is how long to wait for a connection's first bytes. It equals a kv.Client's timeout for connecting.
	peekTime = 10 * time.Second
	// At most maxPeeks connections may wait for their first bytes, and they may use at most 1/peekShare of the
	// process's file descriptors.
	maxPeeks, peekShare = 1024, 16

	// A TLS record begins with its type, a version, and its length in two bytes.
	tlsHandshake, tlsHeaderBytes = 22, 5
	// maxPeekBytes is enough for the TLS ClientHello of a kv.Client, which has about 1,500 bytes.
	maxPeekBytes = 4 << 10
)

// destination says whether the host or the proxy should serve a connection, judging by its first bytes.
type destination int

const (
	undecided destination = iota
	toDoor
	toHost
)

// classify chooses a destination from the bytes that have arrived so far. It searches a TLS ClientHello for kv.Client's
// identifying bytes (the mark) without parsing it. That is safe, since a caller that puts the mark in the wrong place
// only reaches the host, which requires the same credential as the proxy.
func classify(first []byte) destination {
	switch {
	case bytes.HasPrefix(first, []byte(kv.DirectMark)):
		return toHost
	case bytes.HasPrefix([]byte(kv.DirectMark), first):
		return undecided
	case first[0] != tlsHandshake:
		return toDoor
	case bytes.Contains(first, []byte(kv.DirectProtocol)):
		return toHost
	case len(first) < tlsHeaderBytes, len(first) < min(maxPeekBytes, tlsHeaderBytes+int(binary.BigEndian.Uint16(first[3:]))):
		return undecided
	}
	return toDoor
}

// splitter routes each connection to the host or to the proxy (door), without consuming any of its bytes. It never
// closes a connection. One that stays silent, or is the oldest of too many silent ones, goes to the proxy, which has
// its own limits.
type splitter struct {
	host, door func(*net.TCPConn)
	// unsorted takes the connections that are still silent when stop is called.
	unsorted func(*net.TCPConn)

	// places holds a token for each connection until host or door has taken it. So a full proxy slows down accepting.
	places  chan struct{}
	running sync.WaitGroup

	mu      sync.Mutex
	silent  list.List // of *net.TCPConn, oldest first
	stopped bool
}

func newSplitter(host, door, unsorted func(*net.TCPConn)) *splitter {
	return &splitter{host: host, door: door, unsorted: unsorted, places: make(chan struct{}, lobby.New(maxPeeks, peekShare).Limit())}
}

// accept passes each connection from l to take, until l is closed.
func accept[C net.Conn](l net.Listener, log *slog.Logger, take func(C)) {
	for {
		switch conn, err := l.Accept(); {
		case err == nil:
			take(conn.(C))
		case errors.Is(err, net.ErrClosed):
			return
		default: // such as too many open files, which passes
			log.Warn("cannot accept a connection", "err", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// add routes a new connection in the background. It must not be called after stop.
func (s *splitter) add(conn *net.TCPConn) {
	select {
	case s.places <- struct{}{}:
	default:
		s.interrupt(1)
		s.places <- struct{}{}
	}
	_ = conn.SetReadDeadline(time.Now().Add(peekTime))
	s.mu.Lock()
	entry := s.silent.PushBack(conn)
	s.mu.Unlock()
	s.running.Go(func() {
		defer func() { <-s.places }()
		to := peek(conn)
		s.mu.Lock()
		s.silent.Remove(entry)
		stopped := s.stopped
		s.mu.Unlock()
		_ = conn.SetReadDeadline(time.Time{})
		switch {
		case to == toHost:
			s.host(conn)
		case stopped:
			s.unsorted(conn)
		default:
			s.door(conn)
		}
	})
}

// interrupt stops waiting for the first bytes of the count oldest silent connections.
func (s *splitter) interrupt(count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; count > 0 && s.silent.Len() > 0; count-- {
		_ = s.silent.Remove(s.silent.Front()).(*net.TCPConn).SetReadDeadline(time.Now())
	}
}

// stop ends all waits for first bytes, and returns when every connection has been passed on.
func (s *splitter) stop() {
	s.mu.Lock()
	s.stopped = true
	s.mu.Unlock()
	s.interrupt(cap(s.places))
	s.running.Wait()
}

// peek waits until the connection's destination is known, or its read deadline has passed.
func peek(conn *net.TCPConn) (to destination) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return toDoor
	}
	first := make([]byte, maxPeekBytes)
	look := func(fd uintptr) bool {
		switch n, _, err := syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK); {
		case n > 0:
			to = classify(first[:n])
		case !errors.Is(err, syscall.EAGAIN):
			to = toDoor // the connection has ended, which the proxy will notice
		}
		return to != undecided
	}
	if raw.Read(look) != nil {
		_ = raw.Control(func(fd uintptr) { look(fd) }) // the deadline may have passed while this process was not running
	}
	return to
}
