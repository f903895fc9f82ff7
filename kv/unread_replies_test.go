//go:build known_failures

package kv

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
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
	s := newStage(t, ServerOptions{})
	s.automatic.Store(true)
	l := listen(t, "127.0.0.1:0")
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{1}}}, Hosts: map[afloat.HostID]string{1: l.Addr().String()}}
	options := ServerOptions{Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond}
	serve(t, newServer(1, func(afloat.GroupID) replica { return answersLater{stageReplica{s, 1}} }, options), fixedBuffers{l})
	// The defaults are 5 s and three retries. These keep a slow machine from failing the test, and the test short.
	c := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{l.Addr().String()}, WriteTimeout: 10 * time.Second, ReadTimeout: giveUpTime, MaxRedirects: 1,
	})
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
