package e2e

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/afloat-raft/afloat/kv"
)

// The keys are many enough to reach every group, and few enough to be fought over.
const trafficKeys, trafficWorkers = 96, 8

// call is a request on a key. Every key holds a number. Even keys are only added
// to, so that one lost or repeated write shows in every later answer.
type call struct {
	key     int
	verb    string // get, set, swap or add
	old, to int64
}

// numbers is the service, one key at a time. A missing key reads as 0.
var numbers = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byKey := map[int][]porcupine.Operation{}
		for _, op := range history {
			byKey[op.Input.(call).key] = append(byKey[op.Input.(call).key], op)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return int64(0) },
	Step: func(state, input, output any) (bool, any) {
		held, c, answer := state.(int64), input.(call), output.(int64)
		switch {
		case c.verb == "get":
			return answer == held, held
		case c.verb == "add":
			return answer == held+c.to, held + c.to
		case c.verb == "swap" && (held != c.old || held == 0):
			return answer == 0, held
		}
		return answer == 1, c.to
	},
}

func (c call) send(ctx context.Context, client *kv.Client) (answer int64, err error) {
	key, text := fmt.Sprint("number-", c.key), func(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
	switch c.verb {
	case "add":
		return client.IncrBy(ctx, key, c.to)
	case "set":
		return 1, client.Set(ctx, key, text(c.to))
	case "swap":
		if swapped, err := client.CompareAndSwap(ctx, key, text(c.old), text(c.to)); !swapped {
			return 0, err
		}
		return 1, nil
	}
	value, found, err := client.Get(ctx, key)
	if !found {
		return 0, err
	}
	return strconv.ParseInt(string(value), 10, 64)
}

// traffic is a load through the Go client, of which every request must succeed.
type traffic struct {
	rig
	client  *kv.Client
	began   time.Time
	stop    context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	history []porcupine.Operation
	written [trafficKeys]int // how often
	last    [trafficKeys]int64
}

// startTraffic returns once every key has been written.
func (r rig) startTraffic() *traffic { return r.startTrafficWith(r.dial()) }

func (r rig) startTrafficWith(client *kv.Client) *traffic {
	running, stop := context.WithCancel(r.ctx)
	t := &traffic{rig: r, client: client, began: time.Now(), stop: stop}
	for range trafficWorkers {
		t.workers.Go(func() {
			for running.Err() == nil && t.record(t.draw()) {
				time.Sleep(2 * time.Millisecond) // leaves two cores some time for the hosts
			}
		})
	}
	r.Cleanup(func() { stop(); t.workers.Wait() })
	t.flows()
	return t
}

func (t *traffic) draw() call {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := rand.N(trafficKeys)
	verbs := [][]string{{"get", "add", "add"}, {"get", "set", "swap"}}[key%2]
	return call{key: key, verb: verbs[rand.N(len(verbs))], old: t.last[key], to: 1 + rand.Int64N(1<<40)}
}

func (t *traffic) record(c call) (ok bool) {
	sent := time.Since(t.began)
	answer, err := c.send(t.ctx, t.client)
	answered := time.Since(t.began)
	if err != nil {
		t.Errorf("%+v failed after %v: %v", c, answered-sent, err)
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.history = append(t.history, porcupine.Operation{Input: c, Output: answer, Call: int64(sent), Return: int64(answered)})
	if c.verb != "get" {
		t.written[c.key]++
		t.last[c.key] = c.to
	}
	return true
}

// flows waits until every key has taken another write.
func (t *traffic) flows() {
	t.Helper()
	counts := func() [trafficKeys]int {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.written
	}
	before := counts()
	t.eventually("every key is written again", func() bool {
		if t.Failed() {
			t.FailNow()
		}
		for key, n := range counts() {
			if n == before[key] {
				return false
			}
		}
		return true
	})
}

// verify ends the load, reads every key, and checks the whole history. A checker that gives up fails.
func (t *traffic) verify() {
	t.Helper()
	t.flows()
	t.stop()
	t.workers.Wait()
	for key := range trafficKeys {
		t.record(call{key: key, verb: "get"})
	}
	var slowest int64
	for _, op := range t.history {
		slowest = max(slowest, op.Return-op.Call)
	}
	t.Logf("%d requests, of which the slowest took %v", len(t.history), time.Duration(slowest))
	for _, ofKey := range numbers.Partition(t.history) {
		if result := porcupine.CheckOperationsTimeout(numbers, ofKey, time.Minute); result != porcupine.Ok {
			t.Fatalf("this history of one key is %s:\n%+v", result, ofKey)
		}
	}
}

func TestTheHistoryCheckRejectsWrongAnswers(t *testing.T) {
	add, get, set := call{verb: "add", to: 5}, call{verb: "get"}, call{verb: "set", to: 7}
	type step struct {
		call
		answer int64
	}
	for fault, steps := range map[string][]step{
		"a lost write":      {{add, 5}, {add, 5}},
		"a repeated write":  {{add, 5}, {get, 10}},
		"a stale read":      {{add, 5}, {set, 1}, {get, 5}},
		"a groundless swap": {{set, 1}, {call{verb: "swap", old: 6, to: 8}, 1}},
	} {
		var history []porcupine.Operation
		for i, s := range steps {
			history = append(history, porcupine.Operation{Input: s.call, Output: s.answer, Call: int64(2 * i), Return: int64(2*i + 1)})
		}
		if last := len(history) - 1; !porcupine.CheckOperations(numbers, history[:last]) || porcupine.CheckOperations(numbers, history) {
			t.Errorf("%s was not found at the last step", fault)
		}
	}
}
