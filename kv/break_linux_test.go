package kv

import (
	"net"
	"testing"
)

// A proxy has taken the reply, and fails before it has passed that on.
func TestAWriteWhoseConnectionIsResetBehindItsReplyIsNotRunAgain(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"go-redis", "redis-py", "ioredis"} {
		s := newStage(t, ServerOptions{})
		s.automatic.Store(true)
		first := s.terminal(1).named(library).send("INCR a").expect(":1")
		_ = first.Conn.(*net.TCPConn).SetLinger(0)
		_ = first.Close()
		eventually(t, "the connection has ended", func() bool { return s.servers[1].Stats().Connections == 0 })
		_ = s.terminal(1).named(library).send("INCR a").expect("-UNKNOWN").Close()
	}
}
