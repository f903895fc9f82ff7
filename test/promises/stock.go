package main

// This file has the stock clients that use proxies. Each caller is the only writer of two keys in one slot, so every
// command has one right answer, however many are sent together.

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

var (
	//go:embed stock.js
	stockNode string
	//go:embed stock.py
	stockPython string
)

// resendTimeout is the shortest time after which the newest version of any of these libraries sends a command again.
const resendTimeout = 5 * time.Second

// A pipeline of up to this many commands must be done at any level.
const shortPipeline = 40

// A route is a stock client, and the proxy that it is given.
type route struct {
	Library  string
	Cluster  bool
	Host     string
	Port     int
	Password string // go-redis asks for the current one instead
}

func (w route) String() string {
	return fmt.Sprintf("%s (%s, at %s)", w.Library, map[bool]string{true: "cluster", false: "plain"}[w.Cluster], w.Host)
}

// An exchange is one pipeline, and what came of it. An error is its text, behind a minus.
type exchange struct {
	route
	N            int64
	Caller       int
	Commands     [][]string
	Replies      []string
	Call, Return time.Duration
}

// startLibrary runs a script that drives a client library, and returns a function that has the script carry out one
// exchange.
func (r *run) startLibrary(command ...string) func(*exchange) []string {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "NODE_PATH="+r.bin+"/node_modules", "CERTS="), r.commands
	if r.tls {
		cmd.Env = append(cmd.Env, "CERTS="+r.certs()+"/client")
	}
	in, err := cmd.StdinPipe()
	must(err)
	out, err := cmd.StdoutPipe()
	must(errors.Join(err, cmd.Start()))
	var waiting sync.Map
	go func() {
		for answers := json.NewDecoder(out); ; {
			var e exchange
			if err := answers.Decode(&e); err != nil {
				r.doubt("%s has ended: %v", command[0], cmd.Wait())
				return
			}
			caller, _ := waiting.LoadAndDelete(e.N)
			caller.(chan []string) <- e.Replies
		}
	}()
	var calls atomic.Int64
	return func(e *exchange) []string {
		answered := make(chan []string, 1)
		e.N = calls.Add(1)
		waiting.Store(e.N, answered)
		json.NewEncoder(in).Encode(e) // if it has ended, there is no answer
		select {
		case replies := <-answered:
			return replies
		case <-time.After(readBackLimit):
			return slices.Repeat([]string{"-the client did not return"}, len(e.Commands))
		}
	}
}

func (r *run) goRedis(w route) func(*exchange) []string {
	addr := fmt.Sprint(w.Host, ":", w.Port)
	options := &redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: w.Cluster}
	if currentPassword() != "" {
		options.CredentialsProvider = func() (_, _ string) { return "", currentPassword() }
	}
	if r.tls {
		options.TLSConfig = r.credential("client")
	}
	client, ctx := goredis.Wrap(redis.NewUniversalClient(options)), context.Background()
	return func(e *exchange) (replies []string) {
		var sent []*redis.Cmd
		for _, args := range e.Commands {
			var words []any
			for _, arg := range args {
				words = append(words, arg)
			}
			sent = append(sent, redis.NewCmd(ctx, words...))
		}
		if len(sent) == 1 {
			client.Process(ctx, sent[0]) // each command has its own error
		} else {
			pipe := client.Pipeline()
			for _, cmd := range sent {
				pipe.Process(ctx, cmd)
			}
			pipe.Exec(ctx)
		}
		for _, cmd := range sent {
			switch err := cmd.Err(); {
			case errors.Is(err, redis.Nil):
				replies = append(replies, "")
			case err != nil:
				replies = append(replies, "-"+err.Error())
			default:
				replies = append(replies, fmt.Sprint(cmd.Val()))
			}
		}
		return replies
	}
}

// A crowd is all the stock clients of a stage.
type crowd struct {
	r            *run
	node, python func(*exchange) []string
	callers      atomic.Int64

	mu     sync.Mutex
	record []*exchange
}

func (r *run) newCrowd() *crowd {
	c := &crowd{r: r, node: r.startLibrary("node", "-e", stockNode), python: r.startLibrary("/usr/bin/python3", "-c", stockPython)}
	r.judges = append(r.judges, func([]*attempt) {
		c.judge()
		c.control()
		keep(r, "stock.jsonl.gz", c.record)
	})
	return c
}

// enter starts two callers of each library, plain and in cluster mode, at one of these proxies. They end with the load,
// or when leave is called.
func (c *crowd) enter(port int, doors ...string) (leave func()) {
	ctx, cancel := context.WithCancel(c.r.load.ctx)
	var running sync.WaitGroup
	for _, library := range []string{"go-redis", "redis-py", "ioredis", "node-redis"} {
		for _, cluster := range []bool{false, true} {
			if cluster && library == "node-redis" { // Its wrapper refuses that mode.
				continue
			}
			w, send := route{library, cluster, pick(c.r, doors...), port, currentPassword()}, c.node
			switch library {
			case "go-redis":
				send = c.r.goRedis(w)
			case "redis-py":
				send = c.python
			}
			for range 2 {
				running.Go(func() {
					for ctx.Err() == nil {
						c.call(ctx, w, send)
					}
				})
			}
		}
	}
	c.r.load.running.Go(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}

// call repeats the cycle INCR a, GET a, SET b to that sum, and GET b, in pipelines of 1 to 400 commands, until one
// fails. Now and then, and at its end, it reads both keys directly from a host.
func (c *crowd) call(ctx context.Context, w route, send func(*exchange) []string) {
	caller := int(c.callers.Add(1))
	random := rand.New(rand.NewPCG(c.r.Seed, uint64(caller)))
	key := func(name string) string { return fmt.Sprint("{", keyMark, "behind", caller, "}", name) }
	step := 0
	for ctx.Err() == nil {
		e := &exchange{route: w, Caller: caller, Call: now()}
		for range []int{1, 1, 1, 1, 2, 3, 5, 8, 13, shortPipeline, 1 + random.IntN(400)}[random.IntN(11)] {
			e.Commands = append(e.Commands, [][]string{{"INCR", key("a")}, {"GET", key("a")}, {"SET", key("b"), fmt.Sprint(step/4 + 1)}, {"GET", key("b")}}[step%4])
			step++
		}
		var watching sync.WaitGroup
		if len(e.Commands) > 10 {
			h := c.r.all[random.IntN(len(c.r.all))]
			watching.Go(func() { c.watch(w, h, key) })
		}
		replies := send(e)
		e.Replies, e.Return = replies, now()
		c.mu.Lock()
		c.record = append(c.record, e)
		c.mu.Unlock()
		if watching.Wait(); slices.ContainsFunc(replies, failed) {
			sleep(0.5)
			return
		}
		time.Sleep(time.Duration(random.Int64N(int64(4 * think))))
	}
	reader := c.r.load.newClient(c.r.load.groups[0], c.r.hosts[0], false, "")
	defer reader.close()
	for name, want := range map[string]int{"a": (step + 3) / 4, "b": (step + 1) / 4} {
		got, ok := c.r.readCounter(reader, key(name))
		c.r.expect(pBehindDoors, ok && got == int64(want), "after %d commands of %v that were all answered, %s reads %d, and not %d", step, w, key(name), got, want)
	}
}

func failed(reply string) bool { return strings.HasPrefix(reply, "-") }

// watch reads b and then a while a pipeline is under way. If its commands take effect in order across keys, a is never behind.
func (c *crowd) watch(w route, h *host, key func(string) string) {
	l := c.r.lineTo(h)
	defer l.close()
	var read [2]int64
	for i, name := range []string{"b", "a"} {
		err := l.send(300*time.Millisecond, []string{"TAG", "1", "GET", key(name)})
		if err != nil {
			return
		}
		got, err := l.receive()
		if err != nil || len(got.items) != 4 || got.items[3].failed {
			return
		}
		read[i] = number(got.items[3].text)
	}
	c.r.expect(pBehindDoors, read[0] <= read[1], "behind %v, host %v read %s as %d, and then %s as %d", w, h, key("b"), read[0], key("a"), read[1])
}

// judge replays each caller's commands, and checks their replies. An error ends a caller, so each error is counted
// once.
func (c *crowd) judge() {
	r, values, told := c.r, map[string]string{}, map[string]bool{}
	first := func(kind string, e *exchange) bool {
		kind += e.Library + r.spanAt(e.Return).Text
		defer func() { told[kind] = true }()
		return !told[kind]
	}
	answers, misled, longest := map[string]int{}, map[int]bool{}, time.Duration(0)
	for _, e := range c.record {
		during, where := interval{e.Call, e.Return}, fmt.Sprintf("in %q, from %.3f to %.3f s, in a pipeline of %d, %v", r.spanAt(e.Return).Text, e.Call.Seconds(), e.Return.Seconds(), len(e.Commands), e.route)
		failure := slices.IndexFunc(e.Replies, failed)
		for i, args := range e.Commands {
			a := &attempt{Op: map[string]string{"INCR": opAdd, "GET": opGet, "SET": opSet}[args[0]], Value: "1"}
			if a.Op == opSet {
				a.Value = args[2]
			}
			next, want := apply(values[args[1]], a)
			switch got := e.Replies[i]; {
			case failed(got):
				if r.Counts["errors of stock clients"]++; i == failure && first("error", e) {
					r.expectInTime(pBehindDoors, during, false, "%s failed at %v: %.200s", where, args, got)
				}
				continue
			case (got != want || 0 <= failure && failure < i) && !misled[e.Caller]:
				misled[e.Caller] = true
				r.broke([]promise{pBehindDoors, pRightAnswers}, "%s got %q for command %d, %v, and not %q; the first error is at %d", where, got, i, args, want, failure)
			}
			values[args[1]] = next
			answers[e.Library]++
			r.Counts["answers"]++
			r.Counts["answers to stock clients"]++
		}
		// The timeout of redis-py is for each reply, and a Node client's command may wait behind another caller's pipeline.
		if took := e.Return - e.Call; e.Library == "go-redis" || e.Library == "redis-py" && len(e.Commands) == 1 {
			if longest = max(longest, took); took < resendTimeout || first("wait", e) {
				r.expectInTime(pNoLongWait, during, took < resendTimeout, "%s waited %v", where, round(took))
			}
		}
	}
	if r.note("answers: %s; the longest wait that counts against a timeout: %v", show(answers), round(longest)); len(answers) < 4 {
		r.doubt("some library had no answer")
	}
}

// control forges the first pipeline of five commands in two ways, and has the judge find each.
func (c *crowd) control() {
	at := slices.IndexFunc(c.record, func(e *exchange) bool { return len(e.Commands) == 5 && !slices.ContainsFunc(e.Replies, failed) })
	if at < 0 {
		c.r.doubt("no pipeline of five commands was done")
		return
	}
	incr := slices.IndexFunc(c.record[at].Commands, func(args []string) bool { return args[0] == "INCR" })
	for name, forge := range map[string]func(replies []string){
		"an INCR that counted twice": func(replies []string) { replies[incr] = fmt.Sprint(number(replies[incr]) + 1) },
		"an error":                   func(replies []string) { replies[4] = "-ERR not run" },
	} {
		forged := *c.record[at]
		forged.Replies = slices.Clone(forged.Replies)
		forge(forged.Replies)
		own := slices.DeleteFunc(slices.Clone(c.record[:at]), func(e *exchange) bool { return e.Caller != forged.Caller })
		trial := &crowd{r: &run{result: result{Exercised: map[promise]bool{}, Counts: map[string]int{}}}, record: append(own, &forged)}
		if trial.judge(); slices.ContainsFunc(trial.r.Broken, func(f finding) bool { return slices.Contains(f.Promises, pBehindDoors) }) {
			c.r.Counts["forgeries caught"]++
		} else {
			c.r.doubt("the judge of stock clients missed %s", name)
		}
	}
}
