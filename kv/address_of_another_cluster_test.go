//go:build known_failures

package kv

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// One host is gone, and a host of another cluster now has its address. The client may fail or go elsewhere,
// but what it acknowledges must be in its own cluster, and what it reads must come from there.
func TestAClientIsNotServedByAnotherClusterAtAnOldAddress(t *testing.T) {
	ours, theirs := newService(t, ServerOptions{}), newService(t, ServerOptions{})
	c := ours.dial(ClientOptions{})
	const keys = 40
	for i := range keys {
		ours.must(c.Set(ours.context(), fmt.Sprint("old", i), []byte("saved")))
	}
	ours.must(ours.hosts[1].Drain(ours.context()))
	ours.must(errors.Join(ours.servers[1].Shutdown(ours.context()), ours.hosts[1].Close()))
	serve(t, NewServer(theirs.hosts[1], theirs.options), listen(t, ours.topology.Hosts[1]))

	witness := dial(t, ClientOptions{Addrs: []string{ours.topology.Hosts[2]}, Dial: dialAllBut(ours.topology.Hosts[1])})
	lost, missed := 0, 0
	for i := range keys {
		if i%4 == 0 { // connections break now and then, and the client tries another member
			ours.servers[afloat.HostID(2+i/4%3)].eachConn((*conn).cut)
			time.Sleep(2 * probeGap)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if _, found, err := c.Get(ctx, fmt.Sprint("old", i)); err == nil && !found {
			missed++
		}
		if key := fmt.Sprint("new", i); c.Set(ctx, key, []byte("saved")) == nil {
			_, found, err := witness.Get(ours.context(), key)
			if ours.must(err); !found {
				lost++
			}
		}
		cancel()
	}
	if lost+missed > 0 {
		t.Errorf("of %d acknowledged writes %d are not in the cluster, and %d reads did not find a saved key", keys, lost, missed)
	}
}

func dialAllBut(foreign string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == foreign {
			return nil, errors.New("no route")
		}
		return dialTCP(ctx, addr)
	}
}
