package kv

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// slowReplies receives a packet every 10 ms, which is about 1 Mbit/s.
type slowReplies struct{ net.Conn }

func (c slowReplies) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 1448)])
}

// The value takes over 5 s to arrive, so go-redis sends the pipeline again.
func TestAPipelineCountsOnceThoughItsRepliesAreTooLargeForTheLink(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
	c := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{s.topology.Hosts[1]},
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return slowReplies{socket}, nil
		},
	})
	defer c.Close()

	pipe := c.Pipeline()
	pipe.Incr(t.Context(), keyTwo)
	pipe.Get(t.Context(), keyOne)
	_, err := pipe.Exec(t.Context())
	if count, _ := c.Get(t.Context(), keyTwo).Int(); count > 1 {
		t.Errorf("one increment was asked for, and the counter reads %d; the pipeline ended with: %v", count, err)
	}
}

// The first packet happens to end with a command, and is taken for a whole pipeline. The rest does not come
// in time, and go-redis sends all of it again: in the same packets, or over a link that has recovered.
func TestTheHeadOfAPipelineThatRanEarlyIsNotRunAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	head := slices.Repeat([]string{"INCR b"}, 1448/len("INCR b\r\n"))
	c := s.terminal(1).named("go-redis").send(head...).expect(slices.Repeat([]string{":"}, len(head))...)
	c.sendSlowly([]string{"INCR b\r\nIN"})
	time.Sleep(goRedisTimeout)
	_ = c.Close()
	eventually(t, "the connection has ended", func() bool { return s.servers[1].stats().Connections == 0 })
	s.terminal(1).named("go-redis").send(head...).expect("-UNKNOWN")
	s.terminal(1).named("go-redis").send(append(head, "INCR b", "INCR b")...).expect("-UNKNOWN")
	s.terminal(1).named("go-redis").send("INCR b", "INCR b").expect(fmt.Sprint(":", len(head)+1))
}

// The pipeline came in time, though it was taken for two. It is the values that the link is too slow for.
func TestAPipelineThatRanInTwoPartsCountsOnceThoughItsRepliesAreTooLargeForTheLink(t *testing.T) {
	t.Parallel()
	adds := slices.Repeat([]string{"INCR a"}, 100)
	for name, parts := range map[string][2][]string{"first": {append([]string{"GET b"}, adds...), {"INCR a"}}, "last": {adds, {"GET b"}}} {
		t.Run("the read comes "+name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, ServerOptions{})
			s.automatic.Store(true)
			s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), 2*slowReplyBytes))
			c := s.terminal(1).named("go-redis").send(parts[0]...)
			eventually(t, "the head has run", func() bool { return s.servers[1].stats().Commands == uint64(len(parts[0])) })
			c.send(parts[1]...)
			time.Sleep(goRedisTimeout)
			_ = c.Close()
			eventually(t, "the connection has ended", func() bool { return s.servers[1].stats().Connections == 0 })
			s.terminal(1).named("go-redis").send(slices.Concat(parts[:]...)...).expect("-UNKNOWN")
		})
	}
}
