//go:build known_failures

package fleet

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// greeting returns the first bytes of a TLS client.
func greeting() []byte {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go func() {
		_ = tls.Client(theirs, &tls.Config{ServerName: "host", MinVersion: tls.VersionTLS13}).Handshake()
	}()
	bytes := make([]byte, 16<<10)
	n, _ := ours.Read(bytes)
	return bytes[:n]
}

// Each greeting costs its sender nothing, and the host a key exchange and a signature. The host has one processor,
// which they fill. The operator shares the strangers' address, and gives the host as long as `afloat status` does.
func TestAnOperatorIsAnsweredInAFloodOfTLSGreetings(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The flood dials real sockets, so the host must listen on them however the test is run.
	was := testenv.RealClock
	t.Cleanup(func() { testenv.RealClock = was })
	testenv.RealClock = true
	f := newFleet(t, 1, 0, 1)
	f.secure()
	f.up("v1")
	hello := greeting()
	flood, end := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer end()
	for i := range 4000 {
		addr := []string{f.file.Hosts[0].Admin, f.file.Hosts[0].Raft}[i%2]
		strangers.Go(func() {
			for flood.Err() == nil {
				if conn, err := new(net.Dialer).DialContext(flood, "tcp", addr); err == nil {
					_ = conn.(*net.TCPConn).SetLinger(0)
					_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
					_, _ = conn.Write(hello)
					_, _ = io.CopyN(io.Discard, conn, 1)
					_ = conn.Close()
				}
			}
		})
	}
	failures := 0
	for range 10 {
		c, err := NewClient(f.file, ClientOptions{})
		f.must(err)
		second, cancel := context.WithTimeout(f.ctx, time.Second)
		if _, err := c.Report(second, 1); err != nil {
			t.Log(err)
			failures++
		}
		cancel()
		c.Close()
	}
	if failures > 0 {
		t.Fatalf("the host did not answer %d times of 10", failures)
	}
}
