package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

// An outcome is what a stock client told its caller of one command of a pipeline.
type outcome struct {
	Count   int64 // the reply to INCR
	Error   string
	Refused bool // the error is the server's, and means "not applied"
}

type stockClient struct {
	name string
	send func(ctx context.Context, through *host, commands [][]string) ([]outcome, error)
}

func sendWithGoRedis(ctx context.Context, through *host, commands [][]string) (outcomes []outcome, _ error) {
	client := goredis.Wrap(redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{through.ip() + ":7001"}}))
	defer client.Close()
	pipe := client.Pipeline()
	for _, c := range commands {
		switch c[0] {
		case "INCR":
			pipe.Incr(ctx, c[1])
		case "GET":
			pipe.Get(ctx, c[1])
		default:
			pipe.Set(ctx, c[1], c[2], 0)
		}
	}
	sent, _ := pipe.Exec(ctx) // each command has its own error
	for _, c := range sent {
		var o outcome
		if err := c.Err(); err != nil && !errors.Is(err, redis.Nil) {
			_, said := errors.AsType[redis.Error](err)
			word, _, _ := strings.Cut(err.Error(), " ")
			o.Error, o.Refused = err.Error(), said && (&attempt{Error: word}).refused()
		} else if incr, ok := c.(*redis.IntCmd); ok {
			o.Count = incr.Val()
		}
		outcomes = append(outcomes, o)
	}
	return outcomes, ctx.Err()
}

//go:embed pipeline.py
var pipelineScript string

func sendWithRedisPy(ctx context.Context, through *host, commands [][]string) (outcomes []outcome, _ error) {
	input, err := json.Marshal(commands)
	must(err)
	cmd := exec.CommandContext(ctx, "/usr/bin/python3", "-c", pipelineScript, through.ip())
	var complaints bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	printed, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, tail(complaints.String()))
	}
	return outcomes, json.Unmarshal(printed, &outcomes)
}

const inRollout = "in a rollout"

// A plan is a pipeline of incrs INCRs, which go to so many counters in turn. If bytes is not 0, a GET and a SET of that
// size follow each INCR.
type plan struct{ incrs, counters, bytes int }

// pipeline has a stock client carry out a plan on fresh keys. The server may refuse any part of it, but a counter must
// read what the client was told: each INCR that was answered once and in order, and none that was refused.
func (r *run) pipeline(client stockClient, p plan, when string) {
	what := fmt.Sprintf("%s, %s, %d INCRs of %d counters with values of %d bytes", when, client.name, p.incrs, p.counters, p.bytes)
	c := r.load.newClient(r.load.groups[0], r.hosts[0], true, "")
	defer c.close()
	counter := func(i int) string { return fmt.Sprint(keyMark, "stock", c.name, "-", i%p.counters) }
	value := c.noise(p.bytes)
	var commands [][]string
	for i := range p.incrs {
		if commands = append(commands, []string{"INCR", counter(i)}); p.bytes > 0 {
			large := "{" + counter(i) + "}large"
			commands = append(commands, []string{"GET", large}, []string{"SET", large, value})
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), healLimit)
	defer cancel()
	from := now()
	r.count("stock pipeline")
	told, err := client.send(ctx, r.hosts[int(c.name)%len(r.hosts)], commands)
	took := round(now() - from)
	if ctx.Err() != nil {
		n, _ := r.readCounter(c, counter(0))
		r.expect(pStockPipelines, false, "%s: the pipeline did not end in %v, and its first counter reads %d", what, healLimit, n)
		return
	} else if err != nil || len(told) != len(commands) {
		r.doubt("%s: the client did not run: %v", what, err)
		return
	}

	type sums struct{ done, unknown, last int64 }
	counters, ended, example, swapped, ahead := make([]sums, p.counters), map[string]int{}, "", 0, 0
	for i := range p.incrs {
		switch o, s := told[i*len(commands)/p.incrs], &counters[i%p.counters]; {
		case o.Error == "":
			if ended["done"]++; o.Count <= s.last {
				swapped++
			}
			if o.Count > int64(i/p.counters+1) {
				ahead++
			}
			s.done, s.last = s.done+1, max(s.last, o.Count)
		case o.Refused:
			ended["refused"]++
			example = o.Error
		default:
			ended["unknown"]++
			s.unknown, example = s.unknown+1, o.Error
		}
	}
	sleep(0.5) // for what a dropped connection has left behind
	var wrong []string
	for i, s := range counters {
		n, ok := r.readCounter(c, counter(i))
		if !ok {
			r.giveUp([]promise{pHeals}, "%s: a counter cannot be read", what)
		}
		if n < max(s.done, s.last) || n > s.done+s.unknown {
			wrong = append(wrong, fmt.Sprintf("%d INCRs were answered and %d unknown, and the counter reads %d", s.done, s.unknown, n))
		}
	}
	tell := r.note
	if when == inRollout && example == "" { // there are many of those
		tell = r.logf
	}
	tell("%s: %s, in %v %.80s", what, show(ended), took, example)
	r.expect(pStockPipelines, wrong == nil, "%s: %d counters are wrong: %v", what, len(wrong), wrong[:min(1, len(wrong))])
	r.expect(pStockPipelines, swapped == 0, "%s: %d INCRs ran before an earlier one of their key", what, swapped)
	r.expect(pStockPipelines, ahead == 0, "%s: %d INCRs got a sum above their place in the pipeline", what, ahead)
	r.expectInTime(pBehindDoors, interval{from, now()}, example == "", "%s: %s: %.80s", what, show(ended), example)
	// What is larger than a connection's memory may be refused whole, but then nothing may be left in doubt.
	refusedWhole := p.incrs*p.bytes > 64<<20 && ended["refused"] == p.incrs
	if ended["done"] == 0 && wrong == nil && !refusedWhole {
		r.expectInTime(pStockPipelines, interval{from, now()}, false, "%s: not one was answered: %s", what, example)
	}
}

func (r *run) readCounter(c *client, key string) (int64, bool) {
	for deadline := now() + readBackLimit; now() < deadline; sleep(0.05) {
		if got, err := c.line(c.home).do("TAG", "1", "GET", key); err == nil && len(got.items) == 4 && !got.items[3].failed {
			return number(got.items[3].text), true
		}
	}
	return 0, false
}

// age has so many clients write that every group forgets the earlier ones.
func (l *load) age() {
	r := l.r
	each(slices.Repeat(l.groups, 8), func(g *group) {
		c := l.newClient(g, r.hosts[0], true, streamBallast)
		defer c.close()
		for after, i := "0", 0; i < 600; i++ { // a group remembers 4,096 clients
			c.id++
			for deadline := now() + healLimit; now() < deadline; {
				got, _ := c.line(c.home).do("TAG", "1", "ONCE", fmt.Sprint(c.id), "1", "0", after, "SET", g.tag+"aged", "1")
				if len(got.items) != 4 {
					continue
				}
				if after = got.items[1].text; !got.items[3].failed {
					break
				}
				c.home = r.all[c.random.IntN(len(r.all))]
			}
		}
	})
}

// goClient has new clients of the Go package, which `afloat bench` uses, write to groups that have forgotten earlier ones, while a host is silent.
func goClient(r *run) {
	r.found(shape{groups: 4, size: 6, voters: 3, start: pick(r, "v1", "v2")})
	l := r.connect()
	l.age()
	// The rig's own clients never say what index they have seen, so these groups would refuse their request ids. So
	// here they send no ids.
	for _, g := range l.groups {
		for _, h := range r.hosts {
			l.spawn(l.newClient(g, h, false, ""), func(c *client) {
				for c.rest(think) {
					c.send(c.draw(), c.home)
				}
			})
		}
	}
	const line = "bench --for 2s --rate 100 --keys 50 --accounts 50 --watch=false --quiet --request-timeout %v"
	if err := r.afloat(line, replyTimeout); err != nil {
		r.doubt("the Go client fails with no fault: %v", err)
	}
	for _, group := range shuffled(r, 1, 2, 3, 4)[:2] {
		r.settle()
		h := r.leader(group)
		s := r.mark(fmt.Sprint("host ", h, " is frozen"), pImpaired)
		r.count(paused.name)
		r.signal(syscall.SIGSTOP, h)
		sleep(2.5)
		each(make([]int, 4), func(int) {
			err := r.afloat(line, replyTimeout)
			r.expectInTime(pFirstWrite, interval{s.From, now()}, err == nil, "with host %d frozen, a new Go client's requests were not all done in %v: %v", h.id, replyTimeout, err)
		})
		r.signal(syscall.SIGCONT, h)
	}
}

// stockPipelines has go-redis and redis-py, with their default options, send long, large and wide pipelines beside the ordinary
// load: to a fleet at rest, to one whose commits take as long as on separate machines, through a planned rollout, and in the batches of level 3.
func stockPipelines(r *run) {
	r.found(shape{groups: 4, start: "v1"})
	r.ordinaryLoad(1)
	clients := []stockClient{{"go-redis", sendWithGoRedis}, {"redis-py", sendWithRedisPy}}
	all := func(when string, plans ...plan) {
		r.mark(when, pOneElection)
		for _, p := range plans {
			each(clients, func(c stockClient) { r.attempt(func() { r.pipeline(c, p, when) }) })
		}
	}
	all("at rest", plan{12000, 1, 0}, plan{1000, 1, 32000}, plan{3000, 1, 32000}, plan{20000, 2000, 0})

	op := r.begin("rollout forward")
	for rolling := true; rolling && now() < stageLimit/2; {
		all(inRollout, plan{3000, 50, 0}, plan{300, 3, 32000})
		select {
		case <-op.done:
			rolling = false
		default:
		}
	}
	op.finish(pRunAgain)
	r.heal()

	setRoundTrip := r.delay()
	setRoundTrip(6 * time.Millisecond)
	all("with a round trip of 6 ms", plan{1000, 1, 0})

	r.featuresFrom = now()
	r.insist(pRunAgain, "rollout commit --yes")
	all("at level 3, with that round trip", plan{12000, 1, 0}, plan{1000, 1, 32000}, plan{3000, 1, 32000}, plan{20000, 2000, 0})
	setRoundTrip(0)
}
