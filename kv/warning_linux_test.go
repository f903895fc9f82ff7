package kv

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// See journal/bugs/service/service-22-a-pipeline-that-goes-to-another-host.md.
func TestAPipelineThatTimedOutIsNotRunAgainByAnotherHost(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
	c := s.terminal(1).named("go-redis").send("INCR a", "GET b").expect(":1")
	time.Sleep(goRedisTimeout) // its link has not carried the value by then
	_ = c.Close()
	s.leader.Store(2)
	s.terminal(2).named("go-redis").send("INCR a", "GET b").expect("-")
}

// The value takes over 5 s to arrive. Meanwhile the counter's group gets another leader. So the addition would be sent
// again by itself, to a host that has never seen it.
func TestThePartOfAPipelineThatGoesToANewLeaderIsNotRunAgain(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			t.Parallel()
			var options ServerOptions
			var client *tls.Config
			if secure {
				host, guest, _ := credentials(t, "")
				options.TLS, client = host.OpenServerConfig(), guest.ClientConfig()
			}
			s := newStage(t, options)
			s.automatic.Store(true)
			s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
			var moved atomic.Bool
			c := redis.NewClusterClient(&redis.ClusterOptions{
				ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
					second := map[bool]afloat.HostID{false: 1, true: 2}[moved.Load()]
					return []redis.ClusterSlot{
						{Start: 0, End: Slots/2 - 1, Nodes: []redis.ClusterNode{{Addr: s.topology.Hosts[1]}}},
						{Start: Slots / 2, End: Slots - 1, Nodes: []redis.ClusterNode{{Addr: s.topology.Hosts[second]}}},
					}, nil
				},
				Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
					socket, err := new(net.Dialer).DialContext(ctx, network, addr)
					if err != nil {
						return nil, err
					}
					_ = socket.(*net.TCPConn).SetReadBuffer(64 << 10) // what a slow link has not carried is still at the server
					if socket = (slowReplies{socket}); secure {
						socket = tls.Client(socket, client)
					}
					return socket, nil
				},
			})
			defer c.Close()
			go func() {
				for s.servers[1].stats().Commands < 2 && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				moved.Store(true)
				c.ReloadState(t.Context())
				time.Sleep(warnAfter)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.machine.table.delete([]byte(keyOne)) // or each further attempt would take 5 s too
			}()

			pipe := c.Pipeline()
			pipe.Incr(t.Context(), keyTwo)
			pipe.Get(t.Context(), keyOne)
			_, err := pipe.Exec(t.Context())
			if count, _ := c.Get(t.Context(), keyTwo).Int(); count != 1 {
				t.Errorf("one increment was asked for, and the counter reads %d; the pipeline ended with: %v", count, err)
			}
		})
	}
}

func TestAPipelineWhoseRepliesHaveArrivedMayBeSentAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
	c := s.terminal(1).named("go-redis").send("INCR a", "GET b").expect(":1", "$", "xxx")
	time.Sleep(goRedisTimeout) // the passing of this time is what is tested
	c.send("INCR a", "GET b").expect(":2", "$", "xxx")
}

// The kernel has taken the replies, and would go on sending them after the host has gone.
func TestAStoppingHostStaysToWarnOfRepliesThatAreLate(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes/4))
	c := s.terminal(1)
	_ = c.Conn.(*net.TCPConn).SetReadBuffer(2 * ethernetBytes)
	c.named("go-redis").send("INCR a", "GET b").expect(":1")
	s.leader.Store(2)
	if err := s.servers[1].Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.terminal(2).named("go-redis").send("INCR a").expect("-UNKNOWN")
	s.terminal(2).named("go-redis").send("INCRBY a 2").expect(":3")
}

func TestAWarningChangesNoKeyAndMeansNothingInAnOldLog(t *testing.T) {
	m := Kind(1).New(1).(*machine)
	for age, heeded := range map[time.Duration]bool{0: true, 2 * warningLife: false} {
		digest := rand.Uint64()
		key := binary.BigEndian.AppendUint64([]byte(warningPrefix), digest)
		key = binary.BigEndian.AppendUint64(key, uint64(time.Now().Add(-age).Unix()))
		if reply := m.apply(afloat.Command{Data: appendCommand(nil, opDel, key), Level: 1}); string(reply) != ":0\r\n" || warned.expected(digest) != heeded {
			t.Errorf("a warning that was %v old got %q, and was heeded: %t", age, reply, !heeded)
		}
	}
}
