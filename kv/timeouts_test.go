package kv

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/clients/goredis"
)

// go-redis and redis-py 8 give up after 5 s.
func TestAClientIsAnsweredBeforeItTimesOutThoughAGroupIsNot(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"go-redis", "redis-py", "any"} {
		for _, viaDoor := range []bool{false, true} {
			t.Run(fmt.Sprint(library, ", door ", viaDoor), func(t *testing.T) {
				onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
					addr := s.topology.Hosts[1]
					if viaDoor {
						_, addr = s.door()
					}
					c, began := s.network.terminal(t, addr).named(library).send("INCR b", "INCR b", "GET a"), time.Now()
					slow := []asked{s.next(), s.next()}
					if c.expect("-UNKNOWN", behindFailure, "-ERR not run"); time.Since(began) > 4500*time.Millisecond {
						t.Errorf("it took %v", time.Since(began))
					}
					for _, a := range slow {
						a.answer(":1\r\n")
					}
					c.send("PING").expect("+PONG")
					s.refuseScouts()
				})
			})
		}
	}
}

// refuseScouts answers the reads with which a door has looked for another leader. Nothing else may have been started.
func (s *stage) refuseScouts() {
	s.t.Helper()
	for time.Sleep(time.Second); len(s.asked) > 0; {
		a := s.next()
		if a.fail(afloat.ErrUnavailable); !bytes.HasPrefix(a.Command, []byte(scoutPrefix)) {
			s.t.Errorf("%q was started", a.Command)
		}
	}
}

func TestALongPipelineInOneSlotIsNotCutShort(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const adds = 1000
		s.slowDown()
		s.atNewDoor().send(slices.Repeat([]string{"INCR b"}, adds)...).expect(slices.Repeat([]string{":"}, adds)...)
	})
}

// Its full-duplex mode, which is not the default, never waits for all of its replies.
func TestAStreamOfCommandsFromGoRedisIsNoOnePipeline(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		c := s.terminal(1).named("go-redis").send("INCR b", "INCR b")
		for began := time.Now(); time.Since(began) < 10*time.Second; c.expect(":1") {
			c.send("INCR b")
			time.Sleep(10 * time.Millisecond)
			s.next().answer(":1\r\n")
		}
		s.next().answer(":1\r\n")
		s.next().answer(":1\r\n")
		c.expect(":1", ":1")
	})
}

// A producer that writes through a buffer never ends its input between two commands.
func TestAStreamOfArraysIsAnsweredThoughItPausesOnlyWithinCommands(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		_, addr := s.door()
		c, commands := s.network.terminal(t, addr), strings.Repeat("*2\r\n$4\r\nINcR\r\n$1\r\nb\r\n", 100)
		var producer sync.WaitGroup
		defer producer.Wait()
		producer.Go(func() {
			for _, err := io.WriteString(c, commands[:1]); err == nil; _, err = io.WriteString(c, commands[1:]+commands[:1]) {
				time.Sleep(20 * time.Millisecond)
			}
		})
		_ = c.SetReadDeadline(time.Now().Add(time.Second))
		defer c.Close()
		c.expect(":1")
	})
}

// A client that sends more than a connection may hold is only slowed down.
func TestAPipelineBeyondTheMemoryRunsWholeAtTheGroupsPace(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(_ *testing.T, s *stage) {
		const adds = 3000
		s.slowDown()
		c := s.doorWith(ServerOptions{MaxBufferedBytes: 256 << 10}).connect().send(slices.Repeat([]string{"INCR b" + strings.Repeat(" ", 3000)}, adds)...)
		for sum := range adds {
			c.expect(fmt.Sprint(":", sum+1, "\r"))
		}
		s.terminal(1).send("INCRBY b 0").expect(fmt.Sprint(":", adds, "\r"))
	})
}

// A pool keeps its connections for long, and each pipeline has its own time.
func TestEachPipelineOfGoRedisHasItsOwnDeadlineWithAndWithoutTLS(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.automatic.Store(true)
				host, guest, _ := credentials(t, "")
				o := DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}}
				if secure {
					o.TLS = host.OpenServerConfig()
				}
				_, addr := openDoor(t, s.network, o)
				c := s.network.terminal(t, addr)
				if secure {
					stream := tls.Client(c.Conn, guest.ClientConfig())
					c = terminalOn(t, stream)
				}
				c.named("go-redis")
				for _, size := range []int{1, 1, 1, 2900, 2900, 2900, 1} {
					c.send(slices.Repeat([]string{"INCR b"}, size)...).expect(slices.Repeat([]string{":"}, size)...)
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

// slowReplies receives a packet every 10 ms, which is about 1 Mbit/s.
type slowReplies struct{ net.Conn }

func (c slowReplies) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 1448)])
}

// The value takes over 5 s to arrive, so go-redis would send the pipeline again.
func TestAPipelineCountsOnceThoughItsRepliesAreTooLargeForTheLink(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
	_, door := s.door()
	c := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{door}, ContextTimeoutEnabled: true, // The wrapper would otherwise renew the deadline.
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return slowReplies{socket}, nil
		},
	}))
	defer c.Close()

	pipe := c.Pipeline()
	pipe.Incr(t.Context(), keyTwo)
	pipe.Get(t.Context(), keyOne)
	_, err := pipe.Exec(t.Context())
	if count, _ := c.Get(t.Context(), keyTwo).Int(); count != 1 {
		t.Errorf("one increment was asked for, and the counter reads %d; the pipeline ended with: %v", count, err)
	}
}
