package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// largePipeline is a number of steps, which go round some keys that no other pipeline uses. A step adds 1 to its
// key. If Bytes is set, it then reads a document in the key's slot, and writes one of that size.
//
// A script prints its library's version, and then for each of these that it reads as a line of JSON, a pipelineResult.
type largePipeline struct {
	Prefix string `json:"prefix"`
	Steps  int    `json:"steps"`
	Keys   int    `json:"keys"`
	Bytes  int    `json:"bytes"`
	// Node's one thread stands still before it sends, for as long as there is a file at Stall.
	Stall string `json:"stall"`
	// Node lets this many milliseconds pass between two steps, though it waits for no reply.
	Gap int `json:"gap"`
}

type pipelineResult struct {
	// Replies has an entry for each command: a minus sign and the error, or else the sum, or else nothing.
	Replies []string `json:"replies"`
}

var largePipelines = []largePipeline{
	{Prefix: "long", Steps: 12_000, Keys: 1},
	{Prefix: "wide", Steps: 12_000, Keys: 4000},
	{Prefix: "large both ways", Steps: 1000, Keys: 1, Bytes: 32_000},
	{Prefix: "beyond a connection's memory", Steps: 1500, Keys: 1, Bytes: 100_000},
}

// A pipeline may be refused from some point on. But each key must have counted exactly the additions that
// were acknowledged, in their order, and none of its commands may have run behind one that was refused.
func TestStockClientsRunLargePipelinesOnceAndInOrder(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this needs Node and Python clients; run `make test-full`")
	}
	for _, name := range []string{"go-redis", "redis-py", "ioredis", "node-redis"} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %t", name, secure), func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*patience) // one at a time, since each is a heavy load
				t.Cleanup(cancel)
				r := newStockRig(shell{t, ctx}, local.Options{Hosts: 3}, secure)
				send := r.pipelinesOf(name)
				for _, p := range largePipelines {
					r.checkPipeline(p, send)
				}

				var rolled atomic.Bool
				var sending sync.WaitGroup
				defer sending.Wait()
				defer rolled.Store(true)
				sending.Go(func() {
					for i := 0; !rolled.Load() && !t.Failed(); i++ {
						p := largePipelines[i%3] // the last would keep a migration from ever catching up
						p.Prefix, p.Steps, p.Keys = fmt.Sprint(p.Prefix, ", in a rollout, ", i), p.Steps/4, max(1, p.Keys/4)
						r.checkPipeline(p, send)
					}
				})
				r.rollForwardAndBack()
			})
		}
	}
}

func (p largePipeline) key(step int) string { return fmt.Sprintf("{%s:%d}", p.Prefix, step%p.Keys) }

// pipelinesOf returns a function that sends a pipeline through a library.
func (r *stockRig) pipelinesOf(library string) func(largePipeline) (pipelineResult, error) {
	if library == "go-redis" {
		client := r.newGoRedis("cluster")
		r.Cleanup(func() { client.Close() })
		r.Log(library, redis.Version())
		return func(p largePipeline) (pipelineResult, error) {
			return pipelineResult{Replies: r.sendGoRedis(client, p)}, nil
		}
	}
	program, args := "node", []any{stockScripts + "/pipelines.js", library}
	if library == "redis-py" {
		program, args = debianPython, []any{stockScripts + "/pipelines.py"}
	}
	host, port, _ := net.SplitHostPort(r.ClientAddrs()[0])
	if args = append(args, host, port); r.certs != "" {
		args = append(args, filepath.Join(r.certs, "client", "ca.crt"), stockPassword)
	}
	cmd := r.command(program, args...)
	cmd.Stderr = r.Output()
	stdin, err := cmd.StdinPipe()
	r.check(err)
	stdout, err := cmd.StdoutPipe()
	r.check(err)
	r.check(cmd.Start())
	r.Cleanup(func() { _ = cmd.Wait() }) // the test's context has ended it by then
	out := bufio.NewReader(stdout)
	version, err := out.ReadString('\n')
	if err != nil {
		r.Fatalf("%s did not start; `make test-full` installs it", library)
	}
	r.Log(library, strings.TrimSpace(version))
	orders, answers := json.NewEncoder(stdin), json.NewDecoder(out)
	return func(p largePipeline) (result pipelineResult, err error) {
		if err = orders.Encode(p); err == nil {
			err = answers.Decode(&result)
		}
		return result, err
	}
}

func (r *stockRig) sendGoRedis(client redis.UniversalClient, p largePipeline) (replies []string) {
	pipeline, document := client.Pipeline(), strings.Repeat("x", p.Bytes)
	for step := range p.Steps {
		if pipeline.Incr(r.ctx, p.key(step)); p.Bytes > 0 {
			pipeline.Get(r.ctx, p.key(step)+"document")
			pipeline.Set(r.ctx, p.key(step)+"document", document, 0)
		}
	}
	commands, _ := pipeline.Exec(r.ctx) // each has its own error
	for _, command := range commands {
		reply := ""
		if err := command.Err(); err != nil && !errors.Is(err, redis.Nil) {
			reply = "-" + err.Error()
		} else if sum, ok := command.(*redis.IntCmd); ok {
			reply = fmt.Sprint(sum.Val())
		}
		replies = append(replies, reply)
	}
	return replies
}

func (r *stockRig) checkPipeline(p largePipeline, send func(largePipeline) (pipelineResult, error)) {
	began := time.Now()
	result, err := send(p)
	replies := result.Replies
	took, perStep := time.Since(began).Round(time.Millisecond), 1+2*min(1, p.Bytes)
	if err != nil || len(replies) != p.Steps*perStep {
		r.Errorf("%s: %d replies, and %v", p.Prefix, len(replies), err)
		return
	}
	counts, refusals, reasons := map[string]int{}, map[string]string{}, map[string]int{}
	inDoubt := map[string]int{}
	for i, reply := range replies {
		key := p.key(i / perStep)
		switch {
		case strings.HasPrefix(reply, "-"):
			if refusals[key] == "" {
				refusals[key] = reply
			}
			if reasons[fmt.Sprintf("%.90s", reply)]++; strings.Contains(reply, "UNKNOWN") && i%perStep == 0 {
				inDoubt[key]++
			}
		case refusals[key] != "":
			r.Errorf("%s: command %d ran behind one of its slot that got %s", p.Prefix, i, refusals[key])
			return
		case i%perStep == 0:
			if counts[key]++; reply != strconv.Itoa(counts[key]) {
				r.Errorf("%s: addition %d to %s was answered with %s", p.Prefix, counts[key], key, reply)
				return
			}
		}
	}
	r.Logf("%s: %d commands in %v; errors: %v", p.Prefix, len(replies), took, reasons)
	for step, got := range r.readCounters(p) {
		if key := p.key(step); got < counts[key] || got > counts[key]+inDoubt[key] {
			r.Errorf("%s: %d additions to %s were acknowledged, and it reads %d", p.Prefix, counts[key], key, got)
			return
		}
	}
}

// readCounters tries again until all have been read, since it checks the pipeline, and not the reads.
func (r *stockRig) readCounters(p largePipeline) (counters []int) {
	client := r.newGoRedis("cluster")
	defer client.Close()
	for len(counters) < p.Keys && r.ctx.Err() == nil {
		pipeline := client.Pipeline()
		for step := len(counters); step < p.Keys; step++ {
			pipeline.Get(r.ctx, p.key(step))
		}
		commands, _ := pipeline.Exec(r.ctx)
		for _, command := range commands {
			n, err := command.(*redis.StringCmd).Int()
			if err != nil && !errors.Is(err, redis.Nil) {
				break
			}
			counters = append(counters, n)
		}
	}
	return counters
}
