package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

func stopInBackground(ctx context.Context, server *Server) <-chan error {
	stopped := make(chan error, 1)
	go func() { stopped <- server.Shutdown(ctx) }()
	return stopped
}

func TestShutdownAnswersWhatWasReadAndStartsNothingElse(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		c, idle := s.terminal(1).send("SET b 1", "SET b 2"), s.terminal(1).send("PING").expect("+PONG")
		first, stopped := s.next(), stopInBackground(t.Context(), s.servers[1])
		idle.expectEnd()
		time.Sleep(time.Second)
		c.send("SET a 3")
		first.answer("+OK\r\n")
		s.next().answer("+OK\r\n")
		c.expect("+OK", "+OK").expectEnd()
		if err := receive(t, stopped); err != nil || len(s.asked) > 0 {
			t.Fatalf("Shutdown returned %v, and %d more commands were started", err, len(s.asked))
		}
	})
}

// If the connection ended before that, the client would send all of it again, with the commands that were applied.
func TestShutdownReadsAPipelineToItsEnd(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const pieces, each = 400, 100
		s.automatic.Store(true)
		piece := strings.Repeat("INcR b\r\n", each)
		c := s.terminal(1).sendSlowly([]string{piece}).expect(slices.Repeat([]string{":"}, each)...)
		stopped := stopInBackground(t.Context(), s.servers[1])
		c.sendSlowly(slices.Repeat([]string{piece}, pieces)).expect(slices.Repeat([]string{":"}, pieces*each)...).expectEnd()
		if err := receive(t, stopped); err != nil {
			t.Error(err)
		}
	})
}

// The client sends its next pipeline as soon as it has the last one's replies, so it is never silent by itself.
func TestShutdownEndsABusyConnectionBetweenTwoPipelines(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		c, sum := s.terminal(1).send("PING").expect("+PONG"), 0
		stopped := stopInBackground(t.Context(), s.servers[1])
		for {
			for range 7 {
				_, _ = io.WriteString(c, "INcR b\r\n")
				time.Sleep(5 * time.Millisecond)
			}
			if _, err := c.in.Peek(1); err != nil {
				break
			}
			c.expect(slices.Repeat([]string{":"}, 7)...)
			sum += 7
		}
		if err := receive(t, stopped); err != nil {
			t.Error(err)
		}
		s.terminal(2).send("INCRBY b 0").expect(fmt.Sprint(":", sum, "\r"))
	})
}

// takesACommit is a replica whose writes take 7 ms, as they do on separate machines.
type takesACommit struct{ replica }

func (r takesACommit) Submit(req afloat.Request, done func(afloat.Result, error)) {
	time.AfterFunc(7*time.Millisecond, func() { r.replica.Submit(req, done) })
}

// slowDown must be called before any command is sent.
func (s *stage) slowDown() {
	s.automatic.Store(true)
	for id, server := range s.servers {
		server.replica = func(afloat.GroupID) replica { return takesACommit{stageReplica{s, id}} }
	}
}

// The host has more to run than it has time for. If the connection were cut, the client would send again what has run.
func TestShutdownAnswersAllThatRanThoughItsTimeRunsOut(t *testing.T) {
	t.Parallel()
	for library, send := range map[string]func(*terminal){
		"redis-py": func(c *terminal) { _, _ = io.WriteString(c, strings.Repeat("INcR b\r\n", 5000)) },
		"ioredis": func(c *terminal) { // Its callers never pause.
			for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
				_, err = io.WriteString(c, strings.Repeat("INcR b\r\n", 100))
			}
		},
	} {
		t.Run(library, func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				s.slowDown()
				c := s.terminal(1).named(library)
				var sender sync.WaitGroup
				defer sender.Wait()
				sender.Go(func() { send(c) })
				c.expect(":1")
				ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
				defer cancel()
				stopped := stopInBackground(ctx, s.servers[1])
				replies, _ := io.ReadAll(c.in)
				_ = c.Close()
				if err := receive(t, stopped); err != nil {
					t.Error(err)
				}
				acknowledged := 1 + strings.Count("\n"+string(replies), "\n:")
				s.terminal(2).send("GET b").expect("$", fmt.Sprint(acknowledged, "\r"))
			})
		})
	}
}

func TestShutdownReturnsWhenItsContextEndsThoughAGroupIsStuck(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	s.terminal(1).send("SET b 1")
	stuck := s.next()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := s.servers[1].Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	stuck.fail(afloat.ErrUnknown)
}

func TestAStrangerDelaysAStopOnlySoLong(t *testing.T) {
	t.Parallel()
	host, _, _ := credentials(t, "")
	for _, config := range []*tls.Config{nil, host.OpenServerConfig()} {
		s := newStage(t, ServerOptions{TLS: config, Password: "sesame", StallTimeout: time.Hour})
		c := s.terminal(2)
		eventually(t, "it was accepted", func() bool { return s.servers[2].Stats().Connections == 1 })
		stopInBackground(t.Context(), s.servers[2])
		c.expectEnd()
	}
}

// The link needs 20 s for the values. If a reply were missing, the client would send its write again.
func TestValuesThatHoldUpAStopGiveWay(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		const reads = 40
		s.automatic.Store(true)
		s.machine.table.set([]byte(keyOne), []byte(strings.Repeat("x", MaxValueBytes)))
		c := s.terminal(1).send(append([]string{"INCR a"}, slices.Repeat([]string{"GET b"}, reads)...)...).expect(":1")
		ctx, cancel := context.WithTimeout(t.Context(), 13*time.Second)
		defer cancel()
		stopped := stopInBackground(ctx, s.servers[1])
		for range reads {
			if line, err := c.in.ReadString('\n'); strings.HasPrefix(line, "$") {
				c.expect("xxx")
				time.Sleep(500 * time.Millisecond)
			} else if !strings.HasPrefix(line, "-RESULTLOST") {
				t.Fatalf("read %q, %v", line, err)
			}
		}
		if err := receive(t, stopped); err != nil {
			t.Error(err)
		}
	})
}

func TestAStopRunsAWholePipelineWhoseEndItWasStillWaitingFor(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		adds := strings.Repeat("INcR b\r\n", 200)
		c := s.terminal(1).named("redis-py").sendSlowly([]string{adds[:801]})
		time.Sleep(100 * time.Millisecond)
		c.sendSlowly([]string{adds[801:]})
		stopped := stopInBackground(t.Context(), s.servers[1])
		c.expect(slices.Repeat([]string{":"}, 200)...).expectEnd()
		if err := receive(t, stopped); err != nil {
			t.Error(err)
		}
	})
}

// A wrapped client reports the commands without a reply as UNKNOWN, and never sends them again.
func TestOfAPipelineThatOutlastsAStopOnlyWhatWasAnsweredHasRun(t *testing.T) {
	onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
		s.automatic.Store(true)
		piece := "cR b\r\n" + strings.Repeat("INcR b\r\n", 100) + "IN"
		c, answered := s.terminal(1).sendSlowly([]string{"IN", piece}), make(chan int)
		go func() {
			replies, _ := io.ReadAll(c.in)
			answered <- strings.Count("\n"+string(replies), "\n:")
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 13*time.Second)
		defer cancel()
		stopped := stopInBackground(ctx, s.servers[1])
		for _, err := io.WriteString(c, piece); err == nil; _, err = io.WriteString(c, piece) {
			time.Sleep(50 * time.Millisecond)
		}
		_ = receive(t, stopped)
		s.terminal(2).send("INCRBY b 0").expect(fmt.Sprint(":", receive(t, answered), "\r"))
	})
}

// The client reads nothing of 20 MiB until its server has stopped. If a reply were missing, it would send its write again.
func TestAPipelineWhoseRepliesOutlastAStopIsAnswered(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{MaxValueBytes, 16 << 10} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			onFakeClock(t, ServerOptions{}, func(t *testing.T, s *stage) {
				reads := 20 * MaxValueBytes / valueBytes
				s.automatic.Store(true)
				s.machine.table.set([]byte(keyOne), []byte(strings.Repeat("x", valueBytes)))
				c := s.terminal(1).send(append([]string{"INCR a"}, slices.Repeat([]string{"GET b"}, reads)...)...).expect(":1")
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_ = s.servers[1].Shutdown(ctx)
				replies, _ := io.ReadAll(c.in)
				if answers := strings.Count(string(replies), "x\r\n") + strings.Count(string(replies), "\n-"); answers != reads {
					t.Errorf("%d reads got %d answers", reads, answers)
				}
			})
		})
	}
}
