package kv

import (
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
)

// takesACommit is a replica whose writes take 7 ms, as they do on separate machines.
type takesACommit struct{ replica }

func (r takesACommit) Submit(req afloat.Request, done func(afloat.Result, error)) {
	time.AfterFunc(7*time.Millisecond, func() { r.replica.Submit(req, done) })
}

// A pipeline's writes to one slot commit one after another, and go-redis gives the whole pipeline 5 s. Then it sends
// all of it again, four times in all. Nothing has failed, and every reply came within milliseconds of the last.
// The server may run the pipeline in time, or refuse its tail.
func TestAThousandPipelinedIncrementsCountOnceEachWithDefaultOptions(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l := listen(t, "127.0.0.1:0")
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{1}}}, Hosts: map[afloat.HostID]string{1: l.Addr().String()}}
	options := ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond}
	serve(t, newServer(1, func(afloat.GroupID) replica { return takesACommit{stageReplica{s, 1}} }, options), l)
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{l.Addr().String()}})
	defer c.Close()

	pipe := c.Pipeline()
	for range 1000 {
		pipe.Incr(t.Context(), keyOne)
	}
	_, err := pipe.Exec(t.Context())
	if count, _ := c.Get(t.Context(), keyOne).Int(); count > 1000 {
		t.Fatalf("1000 increments were asked for, and the counter reads %d; the pipeline ended with: %v", count, err)
	}
}

// go-redis sends a pipeline again if it cannot write it in time, so none of one may run before all of it has come.
func TestNothingRunsOfAPipelineThatGoRedisCouldNotSendWhole(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	// Each piece ends in the middle of a command.
	c := s.terminal(1).named("go-redis").sendSlowly([]string{"INCR b\r\nINCR a\r\nIN", "CR b\r\nIN", "CR b\r\nIN"})
	_ = c.Close()
	eventually(t, "the connection has ended", func() bool { return s.servers[1].stats().Connections == 0 })
	s.terminal(1).send("GET b", "GET a").expect("$-1", "$-1")
}

// Its first packet happens to end with a command. go-redis then times out, and will send all of it again.
func TestNothingRunsOfAnUnfinishedPipelineWhoseFirstPacketEndsWithACommand(t *testing.T) {
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	c := s.terminal(1).named("go-redis").send(slices.Repeat([]string{"INCR b"}, 1448/len("INCR b\r\n"))...)
	time.Sleep(100 * time.Millisecond) // the link's time for a packet
	_ = c.sendSlowly([]string{"INCR b\r\nIN"}).Close()
	eventually(t, "the connection has ended", func() bool { return s.servers[1].stats().Connections == 0 })
	s.terminal(1).send("GET b").expect("$-1")
}

func TestGoRedisIsAnsweredBeforeItTimesOutThoughAGroupIsNot(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).named("go-redis").send("INCR a", "INCR b", "INCR b")
	s.next().answer(":1\r\n")
	slow := s.next()
	c.expect(":1", "-UNKNOWN", "-ERR an earlier")
	slow.answer(":1\r\n")
	if c.send("PING").expect("+PONG"); len(s.asked) > 0 {
		t.Fatalf("%q was started", s.next().Command)
	}
}

func TestACommandIsNotStartedWhenNodeRedisIsAboutToGiveUpOnIt(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).named("node-redis").send("INCR b", "INCR b", "INCR b", "TAG 1 PING").expect("*4", ":1", ":0", ":0", "+PONG")
	first := s.next()
	time.Sleep(startWithin) // the passing of this time is what is tested
	s.automatic.Store(true)
	first.answer(":1\r\n")
	c.expect(":1", "-ERR not run", "-ERR not run")
}

// Its full-duplex mode, which is not the default, never waits for all of its replies.
func TestAStreamOfCommandsFromGoRedisIsNoOnePipeline(t *testing.T) {
	t.Parallel()
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).named("go-redis").send("INCR b", "INCR b")
	for began := time.Now(); time.Since(began) < answerWithin; c.expect(":1") {
		c.send("INCR b")
		s.next().answer(":1\r\n")
	}
	s.next().answer(":1\r\n")
	s.next().answer(":1\r\n")
	c.expect(":1", ":1")
}
