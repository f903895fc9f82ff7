package kv

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// One host is gone, and a host of another cluster now has its address. The client may fail or go elsewhere,
// but what it acknowledges must be in its own cluster, and what it reads must come from there.
func TestAClientIsNotServedByAnotherClusterAtAnOldAddress(t *testing.T) {
	t.Parallel()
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
			cut(ours.servers[afloat.HostID(2+i/4%3)])
			time.Sleep(2 * dispatch.PingGap)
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

// The connection to host 1 breaks, and the next one to its address reaches a host of the same cluster or of another.
func TestAClientKnowsItsOwnHostsFromOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		foreign      bool
		cluster      uint64 // of the foreign host
		sameTopology bool
		password     string
	}{
		"its own":                            {},
		"another's, with the same addresses": {foreign: true, cluster: 2, sameTopology: true},
		"one with no cluster yet":            {foreign: true, sameTopology: true},
		"another's, with another password":   {foreign: true, cluster: 2, password: "other"},
	} {
		t.Run(name, func(t *testing.T) {
			ours, theirs := newStage(t, ServerOptions{}), newStage(t, ServerOptions{Password: c.password})
			addr, foreignAddr := ours.topology.Hosts[1], theirs.topology.Hosts[1]
			if theirs.topology.Hosts[1] = addr; c.sameTopology {
				theirs.topology = ours.topology
			}
			theirs.cluster.Store(c.cluster)
			theirs.automatic.Store(true)
			var broken atomic.Bool
			client := ours.dial(ClientOptions{Dial: func(ctx context.Context, to string) (net.Conn, error) {
				if to == addr && broken.Load() && c.foreign {
					to = foreignAddr
				}
				return dialTCP(ctx, to)
			}})
			broken.Store(true)
			cut(ours.servers[1])
			link := client.linkTo(addr)
			eventually(t, "the client noticed", func() bool {
				link.mu.Lock()
				defer link.mu.Unlock()
				return link.session == nil
			})
			link.Heard() // as if it had never needed that host

			call := background(t.Context(), client, Get(keyOne))
			select {
			case o := <-call:
				t.Fatalf("its own cluster was not asked, and it got %+v", o)
			case a := <-ours.asked:
				if a.answer("$-1\r\n"); (a.host != 1) != c.foreign {
					t.Errorf("it asked host %d", a.host)
				}
			}
			ours.succeeds(call)
		})
	}
}
