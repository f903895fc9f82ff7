// Package testenv decides how this repository's tests run: on the fake clock
// or the real one, and with all of a sweep or a sample of it. Only tests import it.
package testenv

import (
	"context"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/internal/memnet"
)

// RealClock is set by AFLOAT_REAL_CLOCK=1. Tests then use the real clock and real sockets, which shows what
// the fake ones hide: the time that computing takes, and the direct writes to sockets. It is off by default,
// since it is five times slower and needs idle cores. `make test-ci` sets it. See journal/design/test-tiers.md.
var RealClock = os.Getenv("AFLOAT_REAL_CLOCK") != ""

// Run runs the body of a test on the fake clock of testing/synctest, unless RealClock is set.
//
// The fake clock moves only while every goroutine of the test waits for a channel, a timer, a sync.Cond or a
// sync.WaitGroup. So the body must use [Listen], [Dial] and [RWMutex], and t.Parallel and t.Run go outside it.
func Run(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if RealClock {
		body(t)
		return
	}
	RunOnFakeClock(t, body)
}

// RunOnFakeClock is like [Run], but always uses the fake clock. It is for a test of a time limit, which on the real
// clock would measure the machine's speed. The body must use only the in-memory network.
func RunOnFakeClock(t *testing.T, body func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops when the test ends, so goroutines that are in their last sleep are given time to finish it.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		body(t)
	})
}

// Listen listens on a TCP address: a real one with RealClock, and otherwise one of the in-memory network.
func Listen(address string) (net.Listener, error) {
	if RealClock {
		return net.Listen("tcp", address)
	}
	return memnet.Listen(address)
}

// Dial connects to a listener of [Listen].
func Dial(ctx context.Context, address string) (net.Conn, error) {
	if RealClock {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return memnet.Dial(ctx, address)
}
