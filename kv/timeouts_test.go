package kv

import (
	"bufio"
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
	_, door := s.door()
	c := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{door},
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
	if count, _ := c.Get(t.Context(), keyTwo).Int(); count != 1 {
		t.Errorf("one increment was asked for, and the counter reads %d; the pipeline ended with: %v", count, err)
	}
}

// timeOut closes a connection as go-redis does when a pipeline has taken too long.
func timeOut(t *testing.T, door *Door, c *terminal) {
	time.Sleep(5 * time.Second)
	_ = c.Close()
	eventually(t, "the connection has ended", func() bool { return door.Stats().Connections == 0 })
}

// The head of the pipeline has run, and the rest does not come in time. go-redis sends all of it again.
func TestTheHeadOfAPipelineThatRanEarlyIsNotRunAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		door, addr := s.door()
		client := func() *terminal { return s.network.terminal(t, addr).named("go-redis") }
		head := slices.Repeat([]string{"INCR b"}, 1448/len("INCR b\r\n"))
		c := client().send(head...).expect(slices.Repeat([]string{":"}, len(head))...)
		timeOut(t, door, c.sendSlowly([]string{"INCR b\r\nIN"}))
		client().send(append(head, "INCR b", "INCR a")...).expect(slices.Repeat([]string{"-UNKNOWN"}, len(head)+2)...)
		client().send("INCR a", "INCR a").expect(":1", ":2").send("INCR b").expect(fmt.Sprint(":", len(head)+2))
		time.Sleep(21 * time.Second)
		client().send(head...).expect(fmt.Sprint(":", len(head)+3))
	})
}

// The pipeline came in time, though it was taken for two. It is the values that the link is too slow for.
func TestAPipelineThatRanInTwoPartsCountsOnceThoughItsRepliesAreTooLargeForTheLink(t *testing.T) {
	t.Parallel()
	adds := slices.Repeat([]string{"INCR a"}, 100)
	for name, parts := range map[string][2][]string{"first": {append([]string{"GET b"}, adds...), {"INCR a"}}, "last": {adds, {"GET b"}}} {
		t.Run("the read comes "+name, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.automatic.Store(true)
				s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), 8<<10))
				door, addr := s.door()
				c := s.network.terminal(t, addr).named("go-redis").send(parts[0]...)
				time.Sleep(200 * time.Millisecond)
				timeOut(t, door, c.send(parts[1]...))
				again := s.network.terminal(t, addr).named("go-redis").send(slices.Concat(parts[:]...)...)
				if name == "first" {
					again.expect("$8192", "xxx") // A read may run twice.
				}
				again.expect(slices.Repeat([]string{"-UNKNOWN"}, 101)...)
			})
		})
	}
}

func TestAPipelineWhoseRepliesHaveArrivedMayBeSentAgain(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		door, addr := s.door()
		timeOut(t, door, s.network.terminal(t, addr).named("go-redis").send("INCR a", "INCR a").expect(":1", ":2"))
		s.network.terminal(t, addr).named("go-redis").send("INCR a", "INCR a").expect(":3", ":4")

		// Large replies might have been late, but a client that had timed out would not use this connection again.
		s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
		c := s.network.terminal(t, addr).named("go-redis").send("INCR a", "GET b").expect(":5", "$", "xxx")
		time.Sleep(5 * time.Second)
		c.send("INCR a", "GET b").expect(":6", "$", "xxx")
	})
}

// go-redis and redis-py 8 send a pipeline again after 5 s, and redis-py 4 gives no name.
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

// Below level 3 one slot's writes commit one after another. go-redis gives all replies 5 s, and other clients give each that long.
func TestALongPipelineIsCutShortOnlyForAClientThatWouldTimeOut(t *testing.T) {
	t.Parallel()
	const adds = 1000
	for library, whole := range map[string]bool{"go-redis": false, "redis-py": true, "node-redis": true} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.slowDown()
				_, addr := s.door()
				c, began, sum := s.network.terminal(t, addr).named(library).send(slices.Repeat([]string{"INCR b"}, adds)...), time.Now(), 0
				for range adds {
					if line, _ := c.in.ReadString('\n'); line == fmt.Sprint(":", sum+1, "\r\n") {
						sum++
					} else if !strings.HasPrefix(line, "-ERR ") {
						t.Fatalf("after %d sums it read %q", sum, line)
					}
				}
				if (sum == adds) != whole || !whole && time.Since(began) > 4*time.Second {
					t.Errorf("%d ran, in %v", sum, time.Since(began))
				}
				s.terminal(1).send("INCRBY b 0").expect(fmt.Sprint(":", sum, "\r"))
			})
		})
	}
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
		c, commands := s.network.terminal(t, addr), strings.Repeat("*2\r\n$4\r\nINCR\r\n$1\r\nb\r\n", 100)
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

// redis-py 8 gives each write to its socket 5 s. Any other client that sends more than a connection may hold is only slowed down.
func TestAPipelineBeyondTheMemoryIsReadBeforeRedisPyTimesOut(t *testing.T) {
	const adds = 3000
	for library, whole := range map[string]bool{"redis-py": false, "any": true} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.slowDown()
				_, addr := openDoor(t, s.network, DoorOptions{Hosts: ClientOptions{Addrs: []string{s.topology.Hosts[1]}}, MaxBufferedBytes: 256 << 10})
				c, began, sum := s.network.terminal(t, addr).named(library), time.Now(), 0
				if c.send(slices.Repeat([]string{"INCR b" + strings.Repeat(" ", 3000)}, adds)...); !whole && time.Since(began) > 4*time.Second {
					t.Errorf("it took %v to send", time.Since(began))
				}
				for range adds {
					if line, _ := c.in.ReadString('\n'); line == fmt.Sprint(":", sum+1, "\r\n") {
						sum++
					} else if whole || !strings.HasPrefix(line, "-ERR ") {
						t.Fatalf("after %d sums it read %q", sum, line)
					}
				}
				s.terminal(1).send("INCRBY b 0").expect(fmt.Sprint(":", sum, "\r"))
			})
		})
	}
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
					c = &terminal{t, stream, bufio.NewReader(stream)}
				}
				c.goRedis("9.24.0")
				for _, size := range []int{1, 1, 1, 2900, 2900, 2900, 1} {
					c.send(slices.Repeat([]string{"INCR b"}, size)...).expect(slices.Repeat([]string{":"}, size)...)
					time.Sleep(2 * time.Second)
				}
			})
		})
	}
}

// The client's machine has taken the replies, so only its close shows that it timed out. The door may notice that late.
func TestARepeatThatOvertakesItsCloseIsNotRunButAnotherCallersPipelineIs(t *testing.T) {
	for want, closes := range map[string]bool{"-UNKNOWN": true, ":2": false} {
		t.Run(want, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.automatic.Store(true)
				s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), 8<<10))
				_, addr := s.door()
				first := s.network.terminal(t, addr).named("go-redis").send("INCR a", "GET b")
				time.Sleep(5 * time.Second)
				second := s.network.terminal(t, addr).named("go-redis").send("INCR a", "GET b")
				if time.Sleep(100 * time.Millisecond); closes {
					_ = first.Close()
				}
				second.expect(want)
			})
		})
	}
}
