package transport

import (
	"errors"
	"net"
	"time"

	"github.com/afloat-raft/afloat/internal/lobby"
)

// descriptorShare limits unfinished handshakes to an eighth of the process's file descriptors.
const descriptorShare = 8

func (t *Transport) accept() {
	waiting := lobby.New(t.limits.handshakes, descriptorShare)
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
		guest := waiting.Enter(raw)
		if guest == nil {
			_ = raw.Close()
			continue
		}
		t.running.Go(func() {
			c, err := t.handshake(raw, t.limits.acceptTimeout, func(c *conn) error { return t.answer(c, guest) })
			defer guest.Leave() // the number of peers bounds the connections from here on
			if err == nil && t.isLine(c.hello) {
				guest.Admit()
				guest.Leave()
				t.ensurePeer(c.hello.From).serveLine(c)
			} else if err == nil && c.hello.OnlyAsks {
				c.close(errIdle)
			} else if err == nil {
				guest.Admit()
				t.ensurePeer(c.hello.From).attach(c)
			} else if t.ctx.Err() == nil && !hungUp(err) && !errors.Is(err, ErrNoCluster) && !errors.Is(err, ErrNotJoined) {
				t.log.warn("refused a connection", "from", raw.RemoteAddr(), "reason", err)
			}
		})
	}
}
