package kv

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/clients/goredis"
)

// answersLater is a replica that, like a real one, answers after Submit has returned.
type answersLater struct{ replica }

func (r answersLater) Submit(req afloat.Request, done func(afloat.Result, error)) {
	go r.replica.Submit(req, done)
}

func (r answersLater) SubmitRead(query []byte, done func(afloat.Result, error)) {
	go r.replica.SubmitRead(query, done)
}

// fixedBuffers keeps the outcome from depending on how far the kernel grows its socket buffers.
type fixedBuffers struct{ net.Listener }

func (l fixedBuffers) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if tcp, ok := socket.(*net.TCPConn); ok {
		_, _ = tcp.SetReadBuffer(128<<10), tcp.SetWriteBuffer(128<<10)
	}
	return socket, err
}

// go-redis and redis-py write a whole pipeline before they read. This one has 12 MiB each way, a fifth of what
// a connection may hold, and nothing fails. If the server stops reading it, the client times out and sends all of it again.
func TestAPipelineThatIsWrittenWholeBeforeItIsReadRunsOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l := listen(t, "127.0.0.1:0")
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{1}}}, Hosts: map[afloat.HostID]string{1: l.Addr().String()}}
	options := ServerOptions{Topology: func() *Topology { return topology }}
	serve(t, newServer(1, func(afloat.GroupID) replica { return answersLater{stageReplica{s, 1}} }, options), fixedBuffers{l})
	// The defaults are 5 s and three retries. These keep a slow machine from failing the test, and the test short.
	c := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{l.Addr().String()}, WriteTimeout: 10 * time.Second, ReadTimeout: giveUpTime, MaxRedirects: 1,
	}))
	defer c.Close()

	ctx, document := t.Context(), strings.Repeat("x", 16<<10)
	if err := c.Set(ctx, "{t}document", document, 0).Err(); err != nil {
		t.Fatal(err)
	}
	pipe := c.Pipeline()
	var adds []*redis.IntCmd
	for range 750 {
		adds = append(adds, pipe.Incr(ctx, "{t}count"))
		pipe.Get(ctx, "{t}document")
		pipe.Set(ctx, "{t}document", document, 0)
	}
	began := time.Now()
	_, err := pipe.Exec(ctx)
	if _, refusal := errors.AsType[redis.Error](err); err != nil && !refusal {
		t.Errorf("after %v the pipeline ended without an answer: %v", time.Since(began).Round(time.Second), err)
	}
	acknowledged := 0
	for _, add := range adds {
		if add.Err() == nil {
			acknowledged++
		}
	}
	if count, _ := c.Get(ctx, "{t}count").Int(); count != acknowledged {
		t.Errorf("%d of %d increments were acknowledged, and the counter reads %d", acknowledged, len(adds), count)
	}
}

// serveWithLateAnswers starts a further server for the stage.
func (s *stage) serveWithLateAnswers(options ServerOptions) entrance {
	l := s.network.mustListen(s.t, "127.0.0.1:0")
	options.Topology = func() *Topology { return &s.topology }
	server := newServer(1, func(afloat.GroupID) replica { return answersLater{stageReplica{s, 1}} }, options)
	serve(s.t, server, l)
	return entrance{s, l.Addr().String(), server.Stats}
}

func TestAPipelineBeyondTheMemoryIsReadToItsEndAndItsTailRefused(t *testing.T) {
	t.Parallel()
	const budget, steps = 1 << 20, 3000
	for _, library := range []string{"redis-py", "go-redis"} {
		t.Run(library, func(t *testing.T) {
			withLateAnswers(t, ServerOptions{MaxBufferedBytes: budget}, func(t *testing.T, s entrance) {
				s.automatic.Store(true)
				c := s.connect().named(library)
				c.send(slices.Repeat([]string{"INCR b", "ECHO " + strings.Repeat("x", 8000)}, steps)...)
				if held := s.stats().BufferedBytes; held > budget/2 {
					t.Errorf("%s holds %d bytes", library, held)
				}
				acknowledged := 0
				for step := range steps {
					if line, _ := c.in.ReadString('\n'); line == fmt.Sprint(":", step+1, "\r\n") && acknowledged == step {
						acknowledged++
					} else if !strings.HasPrefix(line, "-ERR ") {
						t.Fatalf("%s: after %d sums, addition %d got %q", library, acknowledged, step, line)
					}
					if line, _ := c.in.ReadString('\n'); strings.HasPrefix(line, "$") {
						c.expect("xxx")
					}
				}
				s.terminal(1).send("INCR b").expect(fmt.Sprint(":", acknowledged+1, "\r"))
				_ = c.Close()
			})
		})
	}
}

func TestReadsWhoseRepliesExceedTheMemoryKeepToTheClientsPace(t *testing.T) {
	const budget, reads = 8 << 20, 200
	withLateAnswers(t, ServerOptions{MaxBufferedBytes: budget}, func(t *testing.T, s entrance) {
		s.automatic.Store(true)
		var gets []string
		for i := range reads {
			s.machine.table.set(fmt.Append(nil, i), bytes.Repeat([]byte("x"), 100_000))
			gets = append(gets, fmt.Sprint("GET ", i))
		}
		c := s.connect().send(gets...)
		eventually(t, "its replies took all that they may", func() bool { return s.stats().BufferedBytes > budget/8 })
		for range reads {
			if c.expect("$100000", "xxx"); s.stats().BufferedBytes > budget/2 {
				t.Fatalf("it holds %d bytes", s.stats().BufferedBytes)
			}
		}
	})
}

// redis-py reads one host's replies to their end before it turns to the next host's.
func TestAClientThatHasWrittenIsNotDroppedForBeingBusyElsewhere(t *testing.T) {
	const stall, reads = 500 * time.Millisecond, 20
	withLateAnswers(t, ServerOptions{StallTimeout: stall}, func(_ *testing.T, s entrance) {
		s.automatic.Store(true)
		s.machine.table.set([]byte(keyOne), bytes.Repeat([]byte("x"), MaxValueBytes))
		c := s.connect().send(append([]string{"INCR a"}, slices.Repeat([]string{"GET b"}, reads)...)...)
		time.Sleep(3 * stall) // the passing of this time is what is tested
		c.expect(":1").expect(slices.Repeat([]string{"$1048576", "xxx"}, reads)...)
	})
}

// Reads are put off while the client takes no replies. It reads nothing until it has sent all the commands behind them.
func TestReadsThatWerePutOffDoNotStopTheReaderOrLoseTheirPlace(t *testing.T) {
	const budget, reads, adds = 32 << 20, 20, 5000
	withLateAnswers(t, ServerOptions{MaxBufferedBytes: budget}, func(_ *testing.T, s entrance) {
		s.automatic.Store(true)
		c := s.connect()
		for i := range reads {
			s.mu.Lock()
			s.machine.table.set(fmt.Append(nil, i), bytes.Repeat([]byte("x"), MaxValueBytes))
			s.mu.Unlock()
			c.send(fmt.Sprint("GET ", i), fmt.Sprint("DEL ", i))
		}
		c.send(slices.Repeat([]string{"INCRBY e 1" + strings.Repeat(" ", 4000)}, adds)...)
		c.expect(slices.Repeat([]string{"$1048576", "xxx", ":1"}, reads)...)
		for sum := range adds {
			c.expect(fmt.Sprint(":", sum+1, "\r"))
		}
	})
}

// redis-py writes to every host before it reads from any, so the connection is still full when its pipeline ends.
func TestAPipelineBeyondTheMemoryDoesNotCostTheNextOne(t *testing.T) {
	onFakeClock(t, ServerOptions{MaxBufferedBytes: 1 << 20}, func(t *testing.T, s *stage) {
		const echoes = 4000
		s.automatic.Store(true)
		c, refused := s.terminal(1).send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 8000)}, echoes)...), 0
		time.Sleep(time.Second)
		for range echoes {
			if line, _ := c.in.ReadString('\n'); strings.HasPrefix(line, "$") {
				c.expect("xxx")
			} else {
				refused++
			}
		}
		time.Sleep(2 * time.Second)
		if c.send("INCR a", "INCR a").expect(":1", ":2"); refused == 0 {
			t.Error("the pipeline was within the memory")
		}
	})
}
