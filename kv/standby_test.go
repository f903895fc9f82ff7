package kv

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

func TestAStandbyRedirectsPipelinesUntilItsReplicasCanAnswerARead(t *testing.T) {
	s := newService(t, ServerOptions{})
	for _, id := range []afloat.HostID{3, 4} { // so that group 2 has no quorum
		s.must(s.hosts[id].Close())
	}
	l := listen(t, "127.0.0.1:0")
	standby := NewStandby(2, s.options)
	serve(t, standby, l)
	c := dialTerminal(t, l.Addr().String())
	c.send("GET b", "GET b").expect("-MOVED", "-MOVED") // of group 1, which host 2 follows
	standby.Attach(s.hosts[2])
	dialTerminal(t, l.Addr().String()).send("GET b", "GET b").expect("-MOVED", "-MOVED")
	for _, id := range []afloat.HostID{3, 4} {
		s.must(s.servers[id].Shutdown(t.Context()))
		s.start(id, listen(t, s.peers[id]), listen(t, s.topology.Hosts[id]))
	}
	eventually(t, "it served", func() bool {
		c := dialTerminal(t, l.Addr().String())
		defer c.Close()
		line, _ := c.send("GET b", "GET b").in.ReadString('\n')
		return !strings.HasPrefix(line, "-MOVED")
	})
}

// This shows a limit of go-redis that docs/kv.md describes, and that the tests of rollouts allow for.
func TestAGoRedisPipelineOverTLSFailsUnsentIfItsPoolHoldsFourClosedConnections(t *testing.T) {
	if arrived, err := pipelineBehindFourClosedConnections(t); err == nil || arrived {
		t.Errorf("the pipeline got %v; if go-redis has learned to check its connections, tighten the tests and the document", err)
	}
}

func pipelineBehindFourClosedConnections(t *testing.T) (arrived bool, err error) {
	dir := t.TempDir()
	authority, err := certs.OpenAuthority(filepath.Join(dir, "authority"), "test")
	if err != nil {
		t.Fatal(err)
	}
	if err := authority.Issue(dir, certs.Request{Role: certs.Host, Host: 1}); err != nil {
		t.Fatal(err)
	}
	credential, err := certs.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	s := newStage(t, ServerOptions{TLS: credential.OpenServerConfig()})
	c := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{s.topology.Hosts[1]}, TLSConfig: credential.ClientConfig(), ReadTimeout: giveUpTime,
	})
	defer c.Close()
	pipeline := func() error {
		pipe := c.Pipeline()
		pipe.Incr(t.Context(), keyOne)
		_, err := pipe.Exec(t.Context())
		return err
	}
	ended := make(chan error)
	var held []asked
	for range 4 {
		go func() { ended <- pipeline() }()
		held = append(held, s.next())
	}
	for _, a := range held {
		a.answer(":1\r\n")
		if err := receive(t, ended); err != nil {
			t.Fatal(err)
		}
	}
	s.automatic.Store(true)
	s.servers[1].eachConn((*conn).stopReading)
	eventually(t, "they had closed", func() bool { return s.servers[1].stats().Connections == 0 })
	err = pipeline()
	return s.servers[1].stats().Commands != 4, err
}
