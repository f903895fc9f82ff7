package fleet

import (
	"context"
	"net/http/httptrace"
	"sync"
	"time"
)

// On some large networks, the first packet between two machines after a long silence takes seconds, while a route or a
// tunnel is set up. A client keeps no idle connection for that long, so the delay hits the next connect. A request's
// timeout therefore starts only once it is connected, and connecting may take up to wakeTime. A machine without power
// looks the same, so an address whose last request timed out gets no extra time until it has answered again. See
// journal/design/wide-fleets.md.

// wakeTime is how long connecting to an admin port may take.
const wakeTime = 8 * time.Second

// links remembers which admin addresses timed out on their last request. It is safe for concurrent use. A nil *links
// gives no extra time for connecting.
type links struct {
	mu     sync.Mutex
	silent map[string]bool // by address
}

func newLinks() *links { return &links{silent: map[string]bool{}} }

// limit is like [context.WithTimeout] for one request to addr, but allows extra time for connecting. After a timeout,
// the context's cause is [context.DeadlineExceeded].
func (l *links) limit(ctx context.Context, addr string, timeout time.Duration) (context.Context, context.CancelFunc) {
	if l == nil {
		return context.WithTimeout(ctx, timeout)
	}
	toConnect, toWake := timeout, wakeTime
	if deadline, ok := ctx.Deadline(); ok { // A dead machine must leave the caller time to use the others' answers.
		toWake = min(toWake, time.Until(deadline)/3)
	}
	l.mu.Lock()
	if !l.silent[addr] {
		toConnect = max(timeout, toWake)
	}
	l.mu.Unlock()

	limited, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(toConnect, func() { cancel(context.DeadlineExceeded) })
	connected := sync.OnceFunc(func() {
		if timer.Stop() {
			timer.Reset(timeout)
		}
	})
	trace := &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { connected() },
		ConnectDone: func(_, _ string, err error) { // this comes before the TLS handshake, which a frozen host never finishes
			if err == nil {
				connected()
			}
		},
	}
	return httptrace.WithClientTrace(limited, trace), func() {
		inTime := timer.Stop()
		if cancel(nil); ctx.Err() == nil {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.silent[addr] = !inTime
		}
	}
}
