//go:build known_failures

package afloattest_test

import (
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/examples/upgrade"
)

// The system may give that port to a new host of another test, which would then join this cluster.
func TestNobodyDialsThePortOfAHostThatHasStoppedWithoutKill(t *testing.T) {
	addrs := map[afloat.HostID]string{}
	c := afloattest.Start(t, 3, afloattest.Build{
		Kinds:     []afloat.Kind{upgrade.Version2},
		Configure: func(config *afloat.Config) { addrs[config.ID] = config.Listener.Addr().String() },
	})
	c.Create(1, "account")
	if err := c.Host(3).Close(); err != nil { // as when its disk fails
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", addrs[3])
	if err != nil {
		t.Skip("the port is taken already:", err)
	}
	defer time.AfterFunc(2*time.Second, func() { listener.Close() }).Stop()
	defer listener.Close()
	if conn, err := listener.Accept(); err == nil {
		conn.Close()
		t.Fatal("a peer has dialled the port")
	}
}
