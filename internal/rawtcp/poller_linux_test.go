package rawtcp_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/rawtcp"
)

// echoes has a Poller serve connections that send back whatever they read.
type echoes struct {
	rawtcp.Poller
	t *testing.T
	// beforeEcho, unless nil, is called by each reader with what it has read.
	beforeEcho func(c *rawtcp.Conn, read []byte)
	readers    sync.WaitGroup
}

// echo is one such connection, and its other end.
type echo struct {
	client, served *rawtcp.Conn
	polled         atomic.Bool // at the last read
	ended          chan error
}

func newEchoes(t *testing.T) *echoes {
	e := &echoes{Poller: rawtcp.Poller{AfterSweep: func() {}}, t: t}
	t.Cleanup(func() {
		e.readers.Wait()
		e.Close()
	})
	return e
}

func (e *echoes) connect() *echo {
	c := &echo{ended: make(chan error, 1)}
	c.client, c.served = pair(e.t)
	e.t.Cleanup(func() { _ = c.served.Close() })
	e.readers.Go(func() {
		var err error
		e.Serve(c.served, func() {
			for buf := make([]byte, 4096); err == nil; {
				var n int
				n, err = c.served.Read(buf)
				if c.polled.Store(c.served.Polled()); e.beforeEcho != nil {
					e.beforeEcho(c.served, buf[:n])
				}
				if rest := buf[c.served.TryWrite(buf[:n]):n]; len(rest) > 0 {
					c.served.LeavePoller()
					_, _ = c.served.Write(rest)
				}
			}
		})
		c.ended <- err
	})
	return c
}

func (c *echo) exchange(t *testing.T, size int) {
	sent, got := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	var writer sync.WaitGroup
	writer.Go(func() { _, _ = c.client.Write(sent) })
	defer writer.Wait()
	if _, err := io.ReadFull(c.client, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("the echo of %d bytes differs: %v", size, err)
	}
}

func TestABusyConnectionLeavesThePollerAndAQuietOneReturns(t *testing.T) {
	c := newEchoes(t).connect()
	if c.exchange(t, 10); !c.polled.Load() {
		t.Fatal("a new connection is not polled")
	}
	for c.polled.Load() {
		c.exchange(t, 1<<20)
	}
	for !c.polled.Load() {
		c.exchange(t, 10)
	}
}

func TestEveryByteArrivesInOrderWhileManyConnectionsComeAndGo(t *testing.T) {
	e := newEchoes(t)
	var clients sync.WaitGroup
	for n := range 80 { // more than one sweep takes
		c := e.connect()
		clients.Go(func() {
			for i := range 150 {
				if c.exchange(t, 1+i); i%100 == n {
					c.exchange(t, 4096*(1+n%8))
				}
			}
		})
	}
	clients.Wait()
}

// The first connection keeps the poller in its sweep until the second has both its bytes and its end.
func TestAnEndThatComesWithTheLastBytesIsSeen(t *testing.T) {
	e, held, release := newEchoes(t), make(chan struct{}), make(chan struct{})
	e.beforeEcho = func(_ *rawtcp.Conn, read []byte) {
		if string(read) == "hold" {
			close(held)
			<-release
		}
	}
	first, second := e.connect(), e.connect()
	second.exchange(t, 1)
	_, _ = first.client.Write([]byte("hold"))
	<-held
	_, _ = second.client.Write([]byte("last"))
	_ = second.client.CloseWrite()
	close(release)
	if err := <-second.ended; !errors.Is(err, io.EOF) {
		t.Fatalf("the reader ended with %v", err)
	}
}

func TestClosingAPolledConnectionEndsItsReader(t *testing.T) {
	c := newEchoes(t).connect()
	c.exchange(t, 1)
	_ = c.served.Close()
	if err := <-c.ended; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("the reader ended with %v", err)
	}
}

func TestAReaderThatLeavesThePollerToWaitHoldsUpNoOther(t *testing.T) {
	e, held, release := newEchoes(t), make(chan struct{}), make(chan struct{})
	defer close(release)
	e.beforeEcho = func(c *rawtcp.Conn, read []byte) {
		if string(read) == "hold" {
			c.LeavePoller()
			close(held)
			<-release
		}
	}
	first, second := e.connect(), e.connect()
	_, _ = first.client.Write([]byte("hold"))
	<-held
	if second.exchange(t, 1); !second.polled.Load() {
		t.Fatal("the other connection is not polled")
	}
}

func TestConnectionsAreReadThoughASweepNeverEnds(t *testing.T) {
	e, held, release := newEchoes(t), make(chan struct{}), make(chan struct{})
	defer close(release)
	e.AfterSweep = sync.OnceFunc(func() {
		close(held)
		<-release
	})
	c := e.connect()
	c.exchange(t, 1)
	<-held
	_ = c.client.SetReadDeadline(time.Now().Add(time.Minute))
	e.Relieve()
	e.Relieve()
	for range 200 { // enough to try to join again
		c.exchange(t, 1)
	}
}
