//go:build known_failures

package kv

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// steadyLink sends a packet every 5 ms, which is about 2 Mbit/s. It never stalls.
type steadyLink struct{ net.Conn }

func (c steadyLink) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[sent:min(sent+1448, len(p))])
		sent += n
		time.Sleep(5 * time.Millisecond)
	}
	return sent, err
}

// leaderlessOnce is a replica that finds no leader for its first write, as in an election.
type leaderlessOnce struct {
	replica
	refused *atomic.Bool
}

func (r leaderlessOnce) Submit(req afloat.Request, done func(afloat.Result, error)) {
	if r.refused.CompareAndSwap(false, true) {
		done(afloat.Result{}, afloat.ErrUnavailable)
		return
	}
	r.replica.Submit(req, done)
}

// One pipeline sets a key to 1, 2, ... 500, and takes two seconds to arrive. Its first command is refused, so the
// client sends the refused ones to another host. If the tail has run here meanwhile, the head overwrites it.
func TestTheTailOfAPipelineOnASlowLinkDoesNotOvertakeItsRefusedHead(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l, refused := listen(t, "127.0.0.1:0"), new(atomic.Bool)
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{1, 2}}},
		Hosts:  map[afloat.HostID]string{1: l.Addr().String(), 2: s.topology.Hosts[2]},
	}
	options := ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond}
	serve(t, newServer(1, func(afloat.GroupID) replica { return leaderlessOnce{stageReplica{s, 1}, refused} }, options), l)
	c := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{l.Addr().String()}, ReadTimeout: giveUpTime,
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return steadyLink{socket}, nil
		},
	})
	defer c.Close()

	pipe := c.Pipeline()
	var sets []*redis.StatusCmd
	for version := 1; version <= 500; version++ {
		sets = append(sets, pipe.Set(t.Context(), keyOne, fmt.Sprintf("%-1001d", version), 0))
	}
	_, err := pipe.Exec(t.Context())
	last := "" // nothing, if all were refused
	for i, set := range sets {
		if set.Err() == nil {
			last = fmt.Sprint(i + 1)
		}
	}
	if got := strings.TrimSpace(c.Get(t.Context(), keyOne).Val()); got != last {
		t.Errorf("the pipeline ended with error %v. The last SET that was acknowledged wrote version %s, and the key holds version %s", err, last, got)
	}
}
