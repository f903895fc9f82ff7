package kv

import (
	"bufio"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAnUnfinishedPipelineIsKnownByThePacketsOfItsOwnLink(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1300) })
	}}
	socket, err := dialer.Dial("tcp", s.topology.Hosts[1])
	if err != nil {
		t.Fatal(err)
	}
	c := (&terminal{t, socket, bufio.NewReader(socket)}).named("go-redis")
	c.send("INCR b", "SET a "+strings.Repeat("x", packetBytes(socket)-len("INCR b\r\nSET a \r\n")))
	time.Sleep(100 * time.Millisecond) // the link's time for a packet
	_ = c.sendSlowly([]string{"INCR b\r\nIN"}).Close()
	eventually(t, "the connection has ended", func() bool { return s.servers[1].stats().Connections == 0 })
	s.terminal(1).send("GET b").expect("$-1")
}
