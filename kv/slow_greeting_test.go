package kv

import (
	"bufio"
	"crypto/tls"
	"io"
	"testing"
	"time"
)

// redis-py loads its authorities between connecting and greeting, which takes seconds if many of its threads
// do so on a busy machine. And it gives its caller the error if the greeting or the password meets a closed connection.
func TestAStopWaitsForAClientThatIsSlowToGetIn(t *testing.T) {
	t.Parallel()
	const round = 500 * time.Millisecond
	host, client, _ := credentials(t, "")
	s := newStage(t, ServerOptions{TLS: host.OpenServerConfig(), Password: "sesame", RedirectTime: round})
	secure := tls.Client(s.terminal(2).Conn, client.ClientConfig())
	eventually(t, "it was accepted", func() bool { return s.servers[2].stats().Connections == 1 })
	stopped := make(chan error, 1)
	go func() { stopped <- s.servers[2].Shutdown(t.Context()) }()
	time.Sleep(2 * round)
	c := (&terminal{t, secure, bufio.NewReader(secure)}).send("AUTH sesame").expect("+OK")
	_, _ = io.Copy(io.Discard, c)
	if err := receive(t, stopped); err != nil {
		t.Fatal(err)
	}
}

func TestAStrangerDelaysAStopOnlySoLong(t *testing.T) {
	s := newStage(t, ServerOptions{Password: "sesame", RedirectTime: 10 * time.Millisecond, StallTimeout: time.Hour})
	c := s.terminal(2)
	eventually(t, "it was accepted", func() bool { return s.servers[2].stats().Connections == 1 })
	go func() { _ = s.servers[2].Shutdown(t.Context()) }()
	c.expectEnd()
}
