// Package load puts an open-loop load on the reference key-value service, checks every answer, and measures how a
// rollout affects latency.
//
// Requests are due on a schedule that no answer can delay, and latency counts from when they were due. So a stall is
// charged to every request that it delayed, and the generator's own lateness can only make a result worse.
//
// It assumes that nothing else writes to the keys that begin with [Options.Name].
package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
)

const (
	// longestSleep limits each sleep between requests, so that a slow load notices quickly that it was stopped.
	longestSleep = 50 * time.Millisecond
	// watchTimeout limits one call of Options.Watch, and so also the samples that queue up while it runs.
	watchTimeout = 5 * time.Second
	// sweepRequests and sweepBytes bound what a preload or the final check has in flight.
	sweepRequests = 512
	sweepBytes    = 16 << 20
)

// Generator is a load that is running.
type Generator struct {
	options  Options
	client   *kv.Client
	workload *workload
	ledger   *ledger
	recorder *recorder

	halt     context.CancelFunc
	running  sync.WaitGroup
	inFlight sync.WaitGroup
	behind   time.Duration // how overdue the next request was when the load stopped
	settled  chan struct{} // closed once every request has ended
}

// Start preloads, if asked to, and returns once the load runs. ctx bounds only
// the preload: the load goes on until Stop.
func Start(ctx context.Context, client *kv.Client, options Options) (*Generator, error) {
	g, err := newGenerator(client, options)
	if err != nil {
		return nil, err
	}
	o := g.options
	if o.Preload {
		if err := g.setKeys(ctx, 0, o.Keys); err != nil {
			return nil, fmt.Errorf("load: preload: %w", err)
		}
	}
	g.recorder = newRecorder(o, client.Topology, time.Now())
	var life context.Context
	life, g.halt = context.WithCancel(context.WithoutCancel(ctx))
	g.running.Go(func() {
		g.behind = g.generate(life)
		g.inFlight.Wait()
		close(g.settled)
	})
	g.running.Go(g.observe)
	return g, nil
}

func newGenerator(client *kv.Client, options Options) (*Generator, error) {
	o, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	return &Generator{options: o, client: client, workload: newWorkload(o), ledger: newLedger(o), settled: make(chan struct{})}, nil
}

// Enter records what is being done to the fleet from now on. A caller that does that work itself can use it instead of
// Options.Watch.
func (g *Generator) Enter(s Situation) { g.recorder.enter(s, time.Now()) }

// Stop ends the load, waits for the requests in flight, and reads back every key that was written, for as long as ctx
// allows. The report's Err says whether all answers were right.
func (g *Generator) Stop(ctx context.Context) *Report {
	g.halt()
	g.running.Wait()
	report := g.recorder.finish(time.Now())
	report.Behind = Millis(g.behind)
	report.Checks = g.readBack(ctx)
	return report
}

// readBack reads every key that was written, and returns what all the checks have found.
func (g *Generator) readBack(ctx context.Context) Checks {
	written := g.ledger.written()
	confirmed, _ := g.sweep(ctx, len(written), func(i int) request { return written[i] }) // what failed is counted below
	checks := g.ledger.checks()
	checks.ReadBack, checks.Unread = confirmed, len(written)-confirmed
	return checks
}

func (g *Generator) generate(ctx context.Context) (behind time.Duration) {
	start := time.Now()
	due := start
	for ctx.Err() == nil {
		if wait := time.Until(due); wait > 0 {
			sleep(min(wait, longestSleep))
			continue
		}
		g.issue(g.workload.next(), due)
		due = due.Add(g.workload.gap(due.Sub(start)))
	}
	return max(0, time.Since(due))
}

func (g *Generator) issue(r request, due time.Time) {
	op, promise := g.ledger.begin(r)
	s := sample{write: r.writes(), group: g.client.Topology().IndexOf(kv.Slot(promise.key)), due: due}
	g.recorder.begin(&s, time.Now())
	ctx, cancel := context.WithDeadline(context.Background(), due.Add(g.options.Timeout))
	g.inFlight.Add(1)
	g.client.Submit(ctx, op, func(reply kv.Reply, err error) {
		g.recorder.end(s, err, time.Now())
		g.ledger.end(promise, reply, err)
		cancel()
		g.inFlight.Done()
	})
}

// observe polls the fleet's situation until the load has ended, and after each poll adds the new samples to the report.
func (g *Generator) observe() {
	tick := time.NewTicker(g.options.WatchEvery)
	defer tick.Stop()
	for {
		for _, second := range g.recorder.book(g.look(), time.Now()) {
			g.options.OnSecond(second)
		}
		select {
		case <-tick.C:
		case <-g.settled:
			return
		}
	}
}

// look calls Options.Watch. It returns nil if that is not set, or fails.
func (g *Generator) look() *Situation {
	if g.options.Watch == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), watchTimeout)
	defer cancel()
	s, err := g.options.Watch(ctx)
	if err != nil {
		g.recorder.missedLook()
		return nil
	}
	return &s
}

// setKeys sets count keys in a row, and wraps around after the last.
func (g *Generator) setKeys(ctx context.Context, first, count int) error {
	_, err := g.sweep(ctx, count, func(i int) request {
		return request{kind: set, index: (first + i) % g.options.Keys, size: g.workload.size()}
	})
	return err
}

// sweep runs count requests as fast as they are served, checked but not timed. It stops at the first failure.
func (g *Generator) sweep(ctx context.Context, count int, nth func(int) request) (succeeded int, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	window := min(sweepRequests, sweepBytes/g.options.largestSize())
	results := make(chan error, window)
	collect := func() {
		if err := <-results; err != nil {
			fail(err)
		} else {
			succeeded++
		}
	}
	issued := 0
	for ; issued < count && ctx.Err() == nil; issued++ {
		if issued >= window {
			collect()
		}
		op, promise := g.ledger.begin(nth(issued))
		limited, cancel := context.WithTimeout(ctx, g.options.Timeout)
		g.client.Submit(limited, op, func(reply kv.Reply, err error) {
			g.ledger.end(promise, reply, err)
			cancel()
			results <- err
		})
	}
	for range min(issued, window) {
		collect()
	}
	return succeeded, context.Cause(ctx)
}

func notApplied(err error) bool { return errors.Is(err, afloat.ErrNotApplied) }
