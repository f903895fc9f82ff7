package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/load"
	"github.com/afloat-raft/afloat/internal/local"
	"github.com/afloat-raft/afloat/internal/supervise"
	"github.com/afloat-raft/afloat/kv"
)

const (
	// scenarioTimeout ends a scenario that hangs. It is for each GB of the large host, if that has more than one.
	scenarioTimeout = 5 * time.Minute
	// storedValueBytes is the size of the values that fill a store.
	storedValueBytes = 16 << 10
)

// wide has 33 replicas on each host.
var wide = local.Options{Hosts: 10, Groups: 66}

// rig is one scenario's cluster, its load, and what was measured. A scenario
// stops at its first error, and leaves the clearing up to close.
type rig struct {
	settings
	name string
	ctx  context.Context
	end  context.CancelFunc

	folder  string
	caps    *disks
	cluster *local.Cluster
	clients []*kv.Client
	// loads are timed. fillers only check, at the end, what they stored.
	loads, fillers []*load.Generator
	elections      electionCounter
	background     sync.WaitGroup

	figures figures
	line    []string
}

func newRig(ctx context.Context, name string, s settings, into figures) *rig {
	r := &rig{settings: s, name: name, figures: into, caps: &disks{}}
	r.folder = filepath.Join(s.dir, "afloat-"+name+"-"+rand.Text()[:6])
	r.ctx, r.end = context.WithTimeout(ctx, scenarioTimeout*time.Duration(max(s.largeMB, 1000))/1000)
	return r
}

func (r *rig) clusterFile() string { return filepath.Join(r.folder, "cluster", "cluster.json") }

// up starts a cluster on the old release, stores about storedMB on each host, and then caps the disks.
func (r *rig) up(o local.Options, storedMB int) (err error) {
	if err := os.Mkdir(r.folder, 0o755); err != nil {
		return err
	}
	// A host holds a snapshot and up to as much log, and some get a mirror.
	var space unix.Statfs_t
	if need := uint64(2*o.Hosts+2)*uint64(storedMB)*1e6 + 2e9; unix.Statfs(r.folder, &space) == nil && space.Bavail*uint64(space.Bsize) < need {
		return fmt.Errorf("this needs %d GB free in %s; choose another -dir, or a smaller size", need/1e9, r.dir)
	}
	if r.disks != "none" {
		if r.caps, err = newDisks(r.folder, o.Hosts, r.disks == "shared"); err != nil {
			fmt.Fprintln(os.Stderr, "mainjob: the disks cannot be capped:", err)
		}
	}
	if r.caps.root == "" {
		r.line, r.figures["uncapped"] = append(r.line, "uncapped"), 1
	}
	for _, release := range []supervise.Release{{Name: local.Old, Path: "afloat-v1"}, {Name: local.New, Path: "afloat"}} {
		if release.Path, err = filepath.Abs(filepath.Join(r.bin, release.Path)); err != nil {
			return err
		}
		if release.Path, err = r.caps.wrap(release.Path, r.folder); err != nil {
			return err
		}
		o.Releases = append(o.Releases, release)
	}
	o.Dir, o.Tied, o.HostArgs = filepath.Dir(r.clusterFile()), true, append(o.HostArgs, strings.Fields(r.hostArgs)...)
	if r.cluster, err = local.Up(r.ctx, o); err != nil {
		return err
	}
	if keys := storedMB * 1e6 / storedValueBytes * max(o.Hosts, 5) / 5; keys > 0 {
		if err := r.fill(2, keys, storedValueBytes); err != nil {
			return err
		}
	}
	return errors.Join(r.awaitQuiet(), r.caps.limit(r.diskMiB, r.diskOperations), r.awaitLeadersHome())
}

// fill sets some keys as fast as the fleet takes them.
func (r *rig) fill(clients, keys, valueBytes int) error {
	o := load.Options{
		Preload: true, Keys: keys / clients, Sizes: []load.Size{{Bytes: valueBytes, Weight: 1}},
		Rate: 0.001, Mix: load.Mix{Balance: 1}, Timeout: 2 * time.Minute,
	}
	fillers, err := r.generators(clients, o)
	r.fillers = append(r.fillers, fillers...)
	return err
}

// offer starts the payments: writes a second, and a quarter as many reads, with hot keys.
func (r *rig) offer(writes float64) error {
	return r.offerFrom(1, load.Options{
		Rate: writes * 1.25, Zipf: 0.99, HotShare: 0.1,
		Burst: load.Burst{Every: 5 * time.Second, For: 250 * time.Millisecond, Factor: 3},
	})
}

func (r *rig) offerFrom(clients int, o load.Options) (err error) {
	if r.verbose {
		o.OnSecond = func(s load.Second) { fmt.Fprintln(os.Stderr, s) }
	}
	r.countElections()
	if r.loads, err = r.generators(clients, o); err != nil {
		return err
	}
	return r.hold("", time.Second) // connections are made
}

func (r *rig) generators(count int, o load.Options) ([]*load.Generator, error) {
	var starts errgroup.Group
	var mu sync.Mutex
	var started []*load.Generator
	for range count {
		starts.Go(func() error {
			client, err := kv.Dial(r.ctx, kv.ClientOptions{Addrs: r.cluster.ClientAddrs()})
			if err != nil {
				return err
			}
			g, err := load.Start(r.ctx, client, o)
			mu.Lock()
			defer mu.Unlock()
			if r.clients = append(r.clients, client); err == nil {
				g.Enter(load.Situation{Phase: between})
				started = append(started, g)
			}
			return err
		})
	}
	err := starts.Wait()
	return started, err
}

// between is the phase that no target is about. Its failures still count.
const between = "between"

// enter begins a phase in which some hosts are worked on. With none, all writes count.
func (r *rig) enter(phase string, hosts ...afloat.HostID) {
	if phase == "" {
		phase = between
	}
	if r.verbose {
		fmt.Fprintln(os.Stderr, time.Now().Format("15:04:05.000"), phase, hosts)
	}
	for _, g := range r.loads {
		g.Enter(load.Situation{Phase: phase, Hosts: hosts})
	}
}

// hold spends some time in a phase.
func (r *rig) hold(phase string, d time.Duration, hosts ...afloat.HostID) error {
	r.enter(phase, hosts...)
	defer r.enter("")
	return r.sleep(d)
}

// timed runs a step as a phase, and notes the seconds that it took.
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

// await polls the fleet until it is as wanted.
func (r *rig) await(what string, wanted func(fleet.Status) bool) error {
	for {
		if status, err := r.cluster.Fleet().Status(r.ctx); err == nil && wanted(status) {
			return nil
		}
		if err := r.sleep(200 * time.Millisecond); err != nil {
			return fmt.Errorf("wait until %s: %w", what, err)
		}
	}
}

func (r *rig) awaitLeadersHome() error {
	return r.await("every group is whole, and led by its preferred host", func(s fleet.Status) bool {
		return s.Groups.Leaderless+s.Groups.Degraded+s.Groups.Displaced == 0
	})
}

// awaitQuiet waits for the snapshots that filling has made due.
func (r *rig) awaitQuiet() error {
	var last int64
	changed := time.Now()
	return r.await("the stores stop changing", func(s fleet.Status) bool {
		var bytes int64
		for _, h := range s.Hosts {
			bytes += h.Storage.DiskBytes
		}
		if max(bytes-last, last-bytes) > 1<<20 {
			last, changed = bytes, time.Now()
		}
		return time.Since(changed) > 1500*time.Millisecond
	})
}

// each does something to every host at once.
func (r *rig) each(do func(afloat.HostID) error) error {
	var all errgroup.Group
	for _, h := range r.cluster.Hosts() {
		all.Go(func() error { return do(h.ID) })
	}
	return all.Wait()
}

// close checks every answer, books the figures, and removes the cluster.
func (r *rig) close() (err error) {
	if len(r.loads) > 0 {
		r.countElections()
		err = r.caps.limit(0, 0)
		report := r.stop(r.loads)
		r.book(report)
		err = errors.Join(err, report.Err())
	}
	if len(r.fillers) > 0 {
		err = errors.Join(err, r.stop(r.fillers).Err())
	}
	for _, client := range r.clients {
		err = errors.Join(err, client.Close())
	}
	if r.cluster != nil {
		err = errors.Join(err, r.cluster.Down(context.WithoutCancel(r.ctx)))
		r.cluster.Close()
	}
	r.end()
	r.background.Wait()
	if !r.keepFolders {
		err = errors.Join(err, os.RemoveAll(r.folder))
	}
	return errors.Join(err, r.caps.remove())
}

func (r *rig) stop(generators []*load.Generator) *load.Report {
	reports := make([]*load.Report, len(generators))
	var stops sync.WaitGroup
	for i, g := range generators {
		stops.Go(func() { reports[i] = g.Stop(r.ctx) })
	}
	stops.Wait()
	return load.Merge(reports...)
}
