//go:build known_failures

package kv

import (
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
