package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/bench/caps"
	"github.com/afloat-raft/afloat/internal/cli/load"
	"github.com/afloat-raft/afloat/kv"
)

// rig is one scenario's cluster, its load, and what was measured. A scenario
// stops at its first error, and leaves the clearing up to close.
type rig struct {
	settings
	name  string
	ctx   context.Context
	end   context.CancelFunc
	began time.Time

	folder  string
	shape   shape
	cluster cluster
	caps    *caps.Caps
	// volumes are the subject's, and inMemory are the folders on which a tmpfs is mounted.
	volumes  []*volume
	inMemory []string

	clients []*kv.Client
	// loads are running, and reports are of those that have ended.
	loads   []*load.Generator
	reports []*load.Report
	// fillers write the stored values, and are not timed. At the end they check what they have stored.
	fillers     []*load.Filler
	elections   electionCounter
	background  sync.WaitGroup
	stopProxies func()

	figures figures
	line    []string
}

func newRig(ctx context.Context, name string, s settings, into figures) *rig {
	r := &rig{settings: s, name: name, began: time.Now(), figures: into, caps: &caps.Caps{}, stopProxies: func() {}}
	r.folder = filepath.Join(s.dir, "afloat-"+name+"-"+rand.Text()[:6])
	r.cluster = cluster{bin: s.bin, dir: filepath.Join(r.folder, "cluster")}
	r.ctx, r.end = context.WithTimeout(ctx, s.timeout)
	return r
}

// inTurn runs steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// command is a step that runs a command of afloat.
func (r *rig) command(args ...any) func() error {
	return func() error { return r.cluster.run(r.ctx, args...) }
}

// start starts a host, or restarts it on another release. With "" it keeps its last.
func (r *rig) start(id afloat.HostID, release string) error {
	return r.cluster.local(r.ctx, "start", "--host", id, "--release", release)
}

func (r *rig) stop(id afloat.HostID) error { return r.cluster.local(r.ctx, "stop", "--host", id) }

func (r *rig) dial() (*kv.Client, error) {
	var addrs []string
	for _, h := range r.cluster.hosts() {
		addrs = append(addrs, h.Client)
	}
	client, err := kv.Dial(r.ctx, kv.ClientOptions{Addrs: addrs})
	if err == nil {
		r.clients = append(r.clients, client)
	}
	return client, err
}

// offer is a step that starts the payments: writes a second, and a quarter as many reads, with hot keys and bursts.
func (r *rig) offer(writes float64) func() error {
	return func() error {
		return r.offerFrom(1, load.Options{
			Rate: writes * 1.25, Zipf: 0.99, HotShare: 0.1,
			Burst: load.Burst{Every: 5 * time.Second, For: 250 * time.Millisecond, Factor: 3},
		})
	}
}

func (r *rig) offerFrom(clients int, o load.Options) error {
	if r.everySecond {
		o.OnSecond = func(s load.Second) { fmt.Fprintln(os.Stderr, s) }
	}
	r.countElections()
	for range clients {
		client, err := r.dial()
		if err != nil {
			return err
		}
		g, err := load.Start(r.ctx, client, o)
		if err != nil {
			return err
		}
		g.Enter(load.Situation{Phase: between})
		r.loads = append(r.loads, g)
	}
	return r.hold("", time.Second) // connections are made
}

// withdraw ends the loads, and reads back what they wrote.
func (r *rig) withdraw() error {
	if len(r.loads) > 0 {
		r.countElections()
	}
	r.reports = append(r.reports, sideBySide(r.ctx, r.loads, (*load.Generator).Stop)...)
	r.loads = nil
	return nil
}

// sideBySide gets the reports of several loads at once.
func sideBySide[L any](ctx context.Context, loads []L, report func(L, context.Context) *load.Report) []*load.Report {
	reports := make([]*load.Report, len(loads))
	var running sync.WaitGroup
	for i, l := range loads {
		running.Go(func() { reports[i] = report(l, ctx) })
	}
	running.Wait()
	return reports
}

// between is the name of the time between measured phases. No target covers it, but its failed requests still count.
const between = "between"

// enter begins a phase in which some hosts are worked on. With none, all writes count.
func (r *rig) enter(phase string, hosts ...afloat.HostID) {
	if phase == "" {
		phase = between
	} else {
		r.say("%s %v", phase, hosts)
	}
	for _, g := range r.loads {
		g.Enter(load.Situation{Phase: phase, Hosts: hosts})
	}
}

// say reports progress, if that was asked for.
func (r *rig) say(format string, args ...any) {
	if r.verbose {
		fmt.Fprintf(os.Stderr, "%s %4.0f s: %s\n", r.name, time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// hold spends some time in a phase.
func (r *rig) hold(phase string, d time.Duration, hosts ...afloat.HostID) error {
	r.enter(phase, hosts...)
	defer r.enter("")
	return r.sleep(d)
}

// steady is a step that measures the fleet as it is, and what each host writes to its disk.
func (r *rig) steady(phase string) func() error { return r.steadyFor(phase, r.duration) }

func (r *rig) steadyFor(phase string, d time.Duration) func() error {
	return func() error {
		before, disks := r.caps.Written(), r.shape.hosts-len(r.inMemory)
		err := r.hold(phase, d)
		if written := r.caps.Written() - before; phase != "" && written > 0 {
			r.note(phase+"_disk_mib_s", written/(1<<20)/d.Seconds()/float64(max(1, disks)))
		}
		return err
	}
}

// timed runs a step as a phase, and notes the seconds that it took, or took to fail.
func (r *rig) timed(phase string, step func() error, hosts ...afloat.HostID) error {
	r.enter(phase, hosts...)
	defer r.enter("")
	start := time.Now()
	err := step()
	r.note(phase+"_s", time.Since(start).Seconds())
	return err
}

func (r *rig) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// await polls the fleet's status until wanted returns true.
func (r *rig) await(what string, wanted func(status) bool) error {
	for {
		if s, err := r.cluster.status(r.ctx); err == nil && wanted(s) {
			return nil
		}
		if err := r.sleep(200 * time.Millisecond); err != nil {
			return fmt.Errorf("wait until %s: %w", what, err)
		}
	}
}

func (r *rig) awaitLeadersHome() error {
	return r.await("every group is whole, and led by its preferred host", func(s status) bool {
		return s.Healthy && s.Groups.Displaced == 0
	})
}

// each does something to every host at once.
func (r *rig) each(do func(afloat.HostID) error) error {
	var all errgroup.Group
	for _, h := range r.cluster.hosts() {
		all.Go(func() error { return do(h.ID) })
	}
	return all.Wait()
}
