package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// Two thin streams run beside the ordinary clients, and reach what small single
// commands do not. Neither counts as progress when pauses are measured.
// A third, the flood, runs only when it is turned on, and does count.

const (
	leastLargeValue = 200 << 10 // and up to twice that
	largeKeys       = 2         // in each group

	floodValue = 64 << 10

	pipedKey = "piped"
	// pipedTimeout outlasts the host's own, so that its verdicts on slow writes are heard.
	pipedTimeout = 12 * time.Second
)

// pipedAmounts are added to one key by each pipeline. Their sum is 7, and any
// subset has a sum of its own, so the remainder by 7 tells which of them ran.
var pipedAmounts = []string{"1", "2", "4"}

// rest waits for a random time with the given mean, and reports whether to go on.
func (c *client) rest(ctx context.Context, mean time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(c.random.Int64N(2*int64(mean) + 1))):
	}
	return ctx.Err() == nil
}

// runLarge overwrites a few keys with values that fill many pages of a log.
// It reads each first, so that a lost or damaged value is seen before it is replaced.
func (c *client) runLarge(ctx context.Context, think time.Duration) {
	for c.rest(ctx, think) {
		key := fmt.Sprint(c.group.tag, "large", c.random.IntN(largeKeys))
		c.deliver(ctx, c.request(opGet, key, ""))
		c.deliver(ctx, c.identify(c.request(opSet, key, c.noise(leastLargeValue+c.random.IntN(leastLargeValue)))))
	}
}

// flood writes at a fixed rate, whatever the answers, so it takes a new connection whenever all
// are waiting. Each write has its own key, so the read-back shows what became of every one.
func flood(ctx context.Context, rec *recorder, g *group, load Load) {
	var writes sync.WaitGroup
	idle := make(chan *client, 1024)
	ticker := time.NewTicker(load.FloodGap)
	defer ticker.Stop()
	for n := uint64(0); ctx.Err() == nil; n++ {
		if <-ticker.C; !load.Flooding() {
			continue
		}
		writes.Go(func() {
			var c *client
			select {
			case c = <-idle:
			default:
				c = newClient(rec, g, g.members[0], true, rand.New(rand.NewPCG(load.Seed+uint64(g.index), n)))
				c.stream = streamFlood
			}
			c.send(c.request(opSet, fmt.Sprint(g.tag, "flood", n), c.noise(floodValue)), c.home)
			idle <- c
		})
	}
	writes.Wait()
}

// runPiped sends pipelines without request ids. After any failure it takes a
// new connection and a new key, so a key has at most one pipeline that is not whole.
func (c *client) runPiped(ctx context.Context, think time.Duration) {
	host, keys := c.home, 0
	for c.rest(ctx, think) {
		failure, text := c.pipeline(fmt.Sprint(c.group.tag, pipedKey, keys), host)
		if failure == "" {
			continue
		}
		c.line(host).close()
		keys++
		if words := strings.Fields(text); failure == "MOVED" && len(words) == 3 {
			host = words[2]
		} else {
			host = c.group.members[c.random.IntN(len(c.group.members))]
		}
	}
}

// pipeline returns the first error, and its whole text.
func (c *client) pipeline(key, host string) (failure, text string) {
	var requests []*request
	var commands [][]string
	for _, amount := range pipedAmounts {
		r := c.request(opAdd, key, amount)
		requests, commands = append(requests, r), append(commands, r.args)
	}
	c.group.mu.Lock()
	c.group.keys[key] = true
	c.group.mu.Unlock()
	call := c.rec.now()
	err := c.line(host).send(pipedTimeout, commands...)
	for _, r := range requests {
		var got reply
		if err == nil {
			got, err = c.line(host).receive()
		}
		r.Host, r.Call, r.Return = host, call, c.rec.now()
		r.conclude(got, err)
		c.rec.write(&r.Attempt)
		if failure == "" {
			failure, text = r.Error, got.text
		}
	}
	return failure, text
}

// inOrder reports whether an answer fits pipelines whose commands ran in order, and none after a failure.
func (a *Attempt) inOrder() bool {
	if a.Error != "" || !strings.Contains(a.Object, pipedKey) {
		return true
	}
	left := number(a.Reply) % 7
	if a.Op == opAdd {
		return left == (2*number(a.Value)-1)%7
	}
	return left == 0 || left == 1 || left == 3
}
