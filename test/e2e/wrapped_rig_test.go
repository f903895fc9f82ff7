package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat/kv"
)

// Each wrapped library runs in a process of its own, with its default options, and only relays. It is given a batch in each line
// of its input, and prints a line with the replies. A reply begins with "=" and has the value, or with "-" if the command has not run, or with "?".
// RELAY_OPTIONS may give it other options, as a JSON object, and RELAY_BARE leaves its wrapper out.

// oldestGoRedis is the first version that docs/reference/redis.md names. testdata/clients has those of the other libraries.
const oldestGoRedis = "v9.7.3"

// batch is what one caller sends without waiting for a reply.
type batch struct {
	N        int
	Commands [][]string
	// Stream has Node issue the commands one by one, GapMs apart, and not in a pipeline of its library's.
	Stream  bool
	GapMs   int
	Replies []string
}

// wrappedClient is such a process.
type wrappedClient struct {
	shell
	name string

	mu      sync.Mutex
	orders  *json.Encoder
	waiting map[int]chan []string
	numbers int
}

// library says how to start a relay, but for its mode and its address.
type library struct {
	name       string
	command    []any
	hasCluster bool
}

// supportedLibraries returns the oldest and the newest version of each. Call it before the test's time begins, since it may compile.
func (s shell) supportedLibraries() []library {
	newestPython, err := filepath.Abs("../../bin/redis-py")
	s.check(err)
	for _, path := range []string{newestPython + "/redis", stockScripts + "/node_modules/redis-oldest", "/usr/lib/python3/dist-packages/redis"} {
		if _, err := os.Stat(path); err != nil {
			s.Skip("this needs python3-redis, and what testdata/clients/install.sh installs; .ci/run sees to both")
		}
	}
	python, node := stockScripts+"/relay.py", stockScripts+"/relay.js"
	return []library{
		{"oldest go-redis", []any{s.buildGoRelay(oldestGoRedis)}, true},
		{"newest go-redis", []any{s.buildGoRelay("")}, true},
		{"oldest redis-py", []any{debianPython, python, "blocking"}, true},
		{"newest redis-py", []any{"env", "PYTHONPATH=" + newestPython, debianPython, python, "blocking"}, true},
		{"newest redis-py for asyncio", []any{"env", "PYTHONPATH=" + newestPython, debianPython, python, "asyncio"}, true},
		{"oldest ioredis", []any{"node", node, "ioredis-oldest"}, true},
		{"newest ioredis", []any{"node", node, "ioredis"}, true},
		{"oldest node-redis", []any{"node", node, "redis-oldest"}, false},
		{"newest node-redis", []any{"node", node, "redis"}, false},
	}
}

// with returns the library with a variable in its environment.
func (l library) with(variable string) library {
	l.command = append([]any{"env", variable}, l.command...)
	return l
}

// withOptions returns the library with some members of a JSON object for its options.
func (l library) withOptions(members ...string) library {
	return l.with("RELAY_OPTIONS={" + strings.Join(members, ",") + "}")
}

var buildingRelay sync.Mutex

// buildGoRelay uses the module's own go-redis, unless it is given a version.
func (s shell) buildGoRelay(version string) (program string) {
	program = filepath.Join(filepath.Dir(newProgram), "relay"+version)
	buildingRelay.Lock()
	defer buildingRelay.Unlock()
	if _, err := os.Stat(program); err == nil {
		return program
	}
	s.succeeds("cp", "../../go.mod", program+".mod")
	s.succeeds("cp", "../../go.sum", program+".sum")
	if version != "" {
		s.succeeds("go", "mod", "edit", "-replace", "github.com/redis/go-redis/v9=github.com/redis/go-redis/v9@"+version, program+".mod")
	}
	s.succeeds("env", "CGO_ENABLED=0", "go", "build", "-mod=mod", "-modfile", program+".mod", "-buildvcs=false", "-o", program, "./"+stockScripts+"/relay")
	return program
}

// startWrapped returns the libraries' clients in those modes that they have, once each has had a reply.
func (r *stockRig) startWrapped(libraries []library, addr string, modes ...string) (clients []*wrappedClient) {
	host, port, _ := net.SplitHostPort(addr)
	for _, l := range libraries {
		for _, mode := range modes {
			if mode == "cluster" && !l.hasCluster {
				continue
			}
			args := append(slices.Clone(l.command[1:]), mode, host, port)
			if r.certs != "" {
				args = append(args, filepath.Join(r.certs, "client", "ca.crt"), r.password())
			}
			clients = append(clients, r.startRelay(l.name+", "+mode, fmt.Sprint(l.command[0]), args))
		}
	}
	for _, c := range clients {
		r.eventually(c.name+" has had a reply", func() bool { return c.send(batch{Commands: [][]string{{"GET", "warm-up"}}})[0] == "=" })
	}
	return clients
}

func (s shell) startRelay(name, program string, args []any) *wrappedClient {
	cmd := s.command(program, args...)
	cmd.Stderr = s.Output()
	stdin, err := cmd.StdinPipe()
	s.check(err)
	stdout, err := cmd.StdoutPipe()
	s.check(err)
	s.check(cmd.Start())
	s.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	c := &wrappedClient{shell: s, name: name, orders: json.NewEncoder(stdin), waiting: map[int]chan []string{}}
	go func() {
		for lines, b := json.NewDecoder(stdout), (batch{}); lines.Decode(&b) == nil; b = (batch{}) {
			c.mu.Lock()
			c.waiting[b.N] <- b.Replies
			delete(c.waiting, b.N)
			c.mu.Unlock()
		}
	}()
	return c
}

// send returns a reply for each command.
func (c *wrappedClient) send(b batch) []string {
	replies := make(chan []string, 1)
	c.mu.Lock()
	c.numbers++
	b.N, c.waiting[c.numbers] = c.numbers, replies
	_ = c.orders.Encode(b) // If the process has ended, no reply comes.
	c.mu.Unlock()
	select {
	case got := <-replies:
		return got
	case <-c.ctx.Done():
		return slices.Repeat([]string{"?the test has ended"}, len(b.Commands))
	}
}

// ledger has callers add to a new key in each batch. Command i adds 10 to the power of i, so the key's digits show how often each has run.
// Some batches begin by reading the key, and some have a mistake.
type ledger struct {
	*stockRig
	mistakes bool
	stopping atomic.Bool
	callers  sync.WaitGroup

	mu      sync.Mutex
	batches map[*wrappedClient][]batch
	whole   map[*wrappedClient]int // how many have had no error
}

func (r *stockRig) startLedger(clients []*wrappedClient, mistakes bool) *ledger {
	l := &ledger{stockRig: r, mistakes: mistakes, batches: map[*wrappedClient][]batch{}, whole: map[*wrappedClient]int{}}
	for _, c := range clients {
		l.whole[c] = 0
	}
	for _, c := range clients {
		for _, size := range []int{1, 3, 8} {
			l.callers.Go(func() { l.call(c, size) })
		}
	}
	r.Cleanup(l.stop)
	l.flow()
	return l
}

func (l *ledger) call(c *wrappedClient, size int) {
	for round := 0; !l.stopping.Load() && l.ctx.Err() == nil; round++ {
		key, b := fmt.Sprint(c.name, " ", size, " ", round), batch{Stream: round%4 > 0, GapMs: round % 2 * 2}
		for i := range size {
			b.Commands = append(b.Commands, []string{"INCRBY", key, "1" + strings.Repeat("0", i)})
		}
		if size > 1 && round%3 == 0 {
			b.Commands[0] = []string{"GET", key}
		}
		if l.mistakes && size == 8 && round%5 == 0 {
			b.Commands[rand.IntN(size)] = []string{"INCRBY", key, "mistake"}
		}
		b.Replies = c.send(b)
		l.mu.Lock()
		if l.batches[c] = append(l.batches[c], b); !slices.ContainsFunc(b.Replies, isFailure) {
			l.whole[c]++
		}
		l.mu.Unlock()
		time.Sleep(40 * time.Millisecond)
	}
}

func isFailure(reply string) bool { return reply[0] != '=' }

// flow waits until every client has had some more batches without an error.
func (l *ledger) flow() {
	l.Helper()
	count := func(c *wrappedClient) int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.whole[c]
	}
	l.mu.Lock()
	before := maps.Clone(l.whole)
	l.mu.Unlock()
	for c, had := range before {
		l.eventually(c.name+" makes progress", func() bool { return count(c) >= had+6 })
	}
}

func (l *ledger) stop() {
	l.stopping.Store(true)
	l.callers.Wait()
}

// verify ends the load, and holds each batch's replies against its key. It returns the errors that the callers saw, by client.
func (l *ledger) verify() (failures map[string][]string) {
	l.flow()
	l.stop()
	o := kv.ClientOptions{Addrs: l.ClientAddrs()}
	o.TLS, o.Password = l.credentials()
	reader, err := kv.Dial(l.ctx, o)
	l.check(err)
	defer reader.Close()
	failures = map[string][]string{}
	var checks sync.WaitGroup
	for c, batches := range l.batches {
		for _, b := range batches {
			if at := slices.IndexFunc(b.Replies, isFailure); at >= 0 {
				failures[c.name] = append(failures[c.name], b.Replies[at])
			}
		}
		l.Logf("%s: %d batches, %d with an error", c.name, len(batches), len(failures[c.name]))
		checks.Go(func() {
			for _, b := range batches {
				stored, _, err := reader.Get(l.ctx, b.Commands[0][1])
				if err = cmp.Or(err, b.agreesWith(string(stored))); err != nil {
					l.Errorf("%s: %v: %q got %q, and the key has %q", c.name, err, b.Commands, b.Replies, stored)
					return
				}
			}
		})
	}
	checks.Wait()
	return failures
}

func (b batch) agreesWith(stored string) error {
	digits, _ := strconv.Atoi(stored)
	sum, stopped, failed := 0, false, false
	for i, args := range b.Commands {
		amount, _ := strconv.Atoi(args[len(args)-1])
		times, reply := digits%10, b.Replies[i]
		digits, sum = digits/10, sum+times*amount
		want := "=" + strings.TrimPrefix(strconv.Itoa(sum), "0")
		switch {
		case times > 1:
			return fmt.Errorf("command %d ran %d times", i, times)
		case times == 1 && (stopped || reply[0] == '-'), failed && !isFailure(reply):
			return fmt.Errorf("command %d ran, though it was refused or is behind a failure", i)
		case !isFailure(reply) && (reply != want || args[0] != "GET" && times == 0):
			return fmt.Errorf("command %d has a wrong reply", i)
		}
		failed = failed || isFailure(reply)
		stopped = stopped || reply[0] == '-' || args[0] != "GET" && times == 0
	}
	return nil
}
