package kv

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Host 2 is dead, and this host has no replica of its group. See journal/bugs/service/service-24-redirects-to-a-dead-host.md.
func TestAHostOfAnotherCellRedirectsOnlyToAHostThatRuns(t *testing.T) {
	topology := &Topology{
		Groups: []Group{{ID: 1, Members: []afloat.HostID{2, 3, 4}, Leader: 2}},
		Hosts:  map[afloat.HostID]string{1: "self:1", 2: "down:2", 3: "up:3", 4: "up:4"},
	}
	for name, leaders := range map[string]map[afloat.GroupID]afloat.HostID{"the group has a leader": {1: 3}, "it has none yet": {7: 3}} {
		for _, leaving := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, stopping %t", name, leaving), func(t *testing.T) {
				server := NewStandby(1, ServerOptions{
					Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond,
					Leaders: func(context.Context) map[afloat.GroupID]afloat.HostID { return leaders },
				})
				server.leaving.Store(leaving)
				l := listen(t, "127.0.0.1:0")
				serve(t, server, l)
				for range 30 {
					c := dialTerminal(t, l.Addr().String()).send("SET b 1")
					if line, _ := c.in.ReadString('\n'); !strings.HasSuffix(line, " up:3\r\n") {
						t.Fatalf("it said %q", line)
					}
					_ = c.Close()
				}
			})
		}
	}
}

func TestRedirectsShareASurveyThatFindsNothing(t *testing.T) {
	const reads = 20
	topology := &Topology{Groups: []Group{{ID: 1, Members: []afloat.HostID{2}}}, Hosts: map[afloat.HostID]string{2: "other:2"}}
	var surveys atomic.Int64
	server := NewStandby(1, ServerOptions{
		Topology: func() *Topology { return topology }, RedirectTime: time.Nanosecond,
		Leaders: func(ctx context.Context) map[afloat.GroupID]afloat.HostID {
			surveys.Add(1)
			<-ctx.Done()
			return nil
		},
	})
	l := listen(t, "127.0.0.1:0")
	serve(t, server, l)
	c := dialTerminal(t, l.Addr().String())
	for i := range reads {
		c.send(fmt.Sprint("GET ", i))
	}
	for range reads {
		c.expect("-MOVED")
	}
	if surveys.Load() == reads {
		t.Errorf("each of %d redirects waited for a survey of its own", reads)
	}
}
