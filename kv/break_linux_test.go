package kv

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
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

// redis-py 4 gives no name. The reader of the first connection waits for room, and so does not meet the reset.
func TestAResendWithoutANameIsRefusedThoughItComesBeforeTheReaderHasSeenTheBreak(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{MaxBufferedBytes: 64 << 10})
	first := s.terminal(1).sendArrays(slices.Repeat([]string{"INCR a"}, 100)...)
	defer s.next().fail(afloat.ErrDiskFull)
	eventually(t, "the connection is full", func() bool { return s.servers[1].Stats().BufferedBytes > 16<<10 })
	s.automatic.Store(true)
	_ = first.Conn.(*net.TCPConn).SetLinger(0)
	_ = first.Close()
	_ = s.terminal(1).sendArrays("INCR a").expect("-UNKNOWN").Close()
}

// The first is a proxy that has dropped redis-py 4, and the second a script.
func TestAClientWithoutANameThatClosesAheadOfItsRepliesIsExpectedBackOnlyIfTheyDrawAReset(t *testing.T) {
	t.Parallel()
	for want, end := range map[string]func(*net.TCPConn) error{"-UNKNOWN": (*net.TCPConn).Close, ":": (*net.TCPConn).CloseWrite} {
		s := newStage(t, ServerOptions{})
		first := s.terminal(1).sendArrays("PING").expect("+PONG").sendArrays("INCR a")
		s.answerBehindClose(first, end)
		_ = s.terminal(1).sendArrays("INCR a").expect(want).Close()
	}
}

func TestAScriptThatSendsAWriteAndReadsNothingMayRunAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.answerBehindClose(s.terminal(1).sendArrays("INCR a"), (*net.TCPConn).Close)
	_ = s.terminal(1).sendArrays("INCR a").expect(":").Close()
}

func (s *stage) answerBehindClose(first *terminal, end func(*net.TCPConn) error) {
	write := s.next()
	_ = end(first.Conn.(*net.TCPConn))
	time.Sleep(50 * time.Millisecond) // If the server has not met the close by then, less is tested.
	s.automatic.Store(true)
	write.answer(":1\r\n")
	eventually(s.t, "the connection has ended", func() bool { return s.servers[1].Stats().Connections == 0 })
}

func TestAPipelineWithoutANameIsExpectedOneByOneIfItIsResetWithRepliesOnTheirWay(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	_ = s.terminal(1).sendArrays("SET b " + strings.Repeat("x", 300_000)).expect("+OK").Close()
	first := s.terminal(1)
	socket := first.Conn.(*net.TCPConn)
	_, _ = socket.SetReadBuffer(4096), socket.SetLinger(0)
	first.sendArrays("INCR a", "GET b").expect(":1", "$300000")
	_ = first.Close()
	eventually(t, "the connection has ended", func() bool { return s.servers[1].Stats().Connections == 0 })
	_ = s.terminal(1).sendArrays("INCR a").expect("-UNKNOWN").Close()
}
