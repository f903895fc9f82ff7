package transport

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"time"
)

func (t *Transport) accept() {
	lobby := lobby{room: t.limits.handshakes}
	for {
		raw, err := t.opts.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || (err != nil && t.ctx.Err() != nil) {
			return
		}
		if err != nil {
			// Most likely the process is out of file descriptors, and that can pass.
			t.log.warn("cannot accept connections", "reason", err)
			time.Sleep(t.limits.maxBackoff)
			continue
		}
		place := lobby.enter(raw)
		t.running.Go(func() {
			c, err := t.handshake(raw, t.limits.acceptTimeout, t.answer)
			lobby.leave(place)
			if err == nil {
				t.ensurePeer(c.hello.From).attach(c)
			} else if t.ctx.Err() == nil && !hungUp(err) && !errors.Is(err, ErrNoCluster) && !errors.Is(err, ErrNotJoined) {
				t.log.warn("refused a connection", "from", raw.RemoteAddr(), "reason", err)
			}
		})
	}
}

// lobby holds the connections that have yet to say who they are. When it is full the
// oldest is closed, not the newest, so strangers who sit there cannot keep peers out.
type lobby struct {
	room    int
	mu      sync.Mutex
	waiting list.List
}

func (l *lobby) enter(raw net.Conn) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() >= l.room {
		_ = l.waiting.Remove(l.waiting.Front()).(net.Conn).Close() // its handshake fails, and says so
	}
	return l.waiting.PushBack(raw)
}

func (l *lobby) leave(place *list.Element) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Remove(place)
}
