package kv

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

func TestADoorAmongHundredsOfSlowLinksLearnsTheTopologyFromItsOwnHost(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		own := s.topology.Hosts[1]
		hosts := ClientOptions{Addrs: []string{own}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != own {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return s.network.dial(ctx, addr)
		}}
		for i := range 600 {
			hosts.Addrs = append(hosts.Addrs, fmt.Sprint("far-", i))
		}
		d, _ := openDoor(t, s.network, DoorOptions{Self: own, Hosts: hosts})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := d.Ready(ctx); err != nil {
			t.Fatal(err)
		}
	})
}

func TestADoorsFirstCommandSendsNoBurstOfReadsToThousandsOfGroups(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		var reads atomic.Int64
		s.topology.Groups = slices.Repeat(s.topology.Groups[:1], 4000)
		s.servers[1].replica = func(afloat.GroupID) replica { return countingReads{stageReplica{s, 1}, &reads} }
		_, addr := s.door()
		s.network.terminal(t, addr).send("GET a").expect("$-1")
		if time.Sleep(time.Second); reads.Load() > 800 {
			t.Errorf("the door made %d reads in its first second", reads.Load())
		}
	})
}
