//go:build known_failures

package kv

import (
	"bufio"
	"crypto/tls"
	"strings"
	"testing"
)

// A proxy passes on a pipeline in two short records, and the head has been redirected when the tail comes. go-redis
// sends the head on only once it has both replies, so the tail must follow it. See journal/service-15-closed-tls-connections.md.
func TestTheTailOfAGoRedisPipelineFollowsItsRedirectedHeadWhateverBecomesOfTheHost(t *testing.T) {
	host, guest, _ := credentials(t, "")
	connect := func(s *stage) *terminal {
		secure := tls.Client(s.terminal(2).Conn, guest.ClientConfig())
		return (&terminal{s.t, secure, bufio.NewReader(secure)}).named("go-redis")
	}
	for _, c := range []struct {
		name      string
		head      []string
		meanwhile func(*stage)
	}{
		{"it has caught up", []string{"INCR b"}, func(s *stage) { s.servers[2].catchingUp.Store(false) }},
		{"it stops, and redirects another connection", []string{"INCR b"}, func(s *stage) {
			s.servers[2].leaving.Store(true)
			connect(s).send("GET b").expect(s.movedTo(1))
		}},
		{"it leads", []string{"INCR b", "INCR b"}, func(s *stage) { s.leader.Store(2) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, ServerOptions{TLS: host.OpenServerConfig()})
			s.automatic.Store(true)
			s.servers[2].catchingUp.Store(true)
			client := connect(s).send(c.head...)
			for range c.head {
				client.expect(s.movedTo(1))
			}
			c.meanwhile(s)
			if reply, err := client.send("INCR b").in.ReadString('\n'); !strings.HasPrefix(reply, "-") {
				t.Errorf("the tail got %q, %v, before its head had run", reply, err)
			}
			s.servers[2].eachConn((*conn).cut) // or its stop would wait for go-redis
		})
	}
}
