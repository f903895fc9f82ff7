// Package torture tries to make a fleet of real processes break its promises.
//
// A run is a series of rounds. In each, an operator changes the fleet while a fault strikes it, and then the fault is
// lifted and the fleet must heal. At the end, one host is impaired in some lasting way, and no group may pause for
// long. Clients work throughout, and record what they send and get. The seed decides the rounds, their victims and
// their timing. The machine decides the rest, so the same seed makes a failure likely to come again, but not certain.
//
// The faults stay within what Afloat assumes: one host at a time has a restored disk. P1 to P8 are the promises of
// docs/concepts/promises.md, and docs/internals/torture.md says how each is checked.
package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

const (
	hostCount, groupCount = 5, 6
	mostHosts             = 12 // with those that have been replaced
	electionTimeout       = 500 * time.Millisecond
	// pauseLimit is P5's "one election": up to two timeouts to notice a silent leader, one
	// to elect the next, and two for a client that waits on silent hosts to find it.
	pauseLimit = 5 * electionTimeout
	// patience is the timeout for any step of a fleet that no fault holds up.
	patience = time.Minute
	tick     = 10 * time.Millisecond
)

// Options describe a run.
type Options struct {
	Seed uint64
	// For is the time after which no new round begins. However short it is, the fleet rolls forward, back and forward,
	// and commits.
	For time.Duration
	// Releases are the two programs, built with [local.FaultsTag].
	Releases []supervise.Release
	// Dir is where the run makes its folder. The default is the temporary folder.
	Dir string
	// Log, unless nil, receives a line for each step.
	Log io.Writer
	// HostArgs are added to every host's flags.
	HostArgs []string
	// Fault, if set, names the only fault to strike, besides those that are aimed at the rollout.
	Fault string
	// Impairment, if set, names the lasting impairment that ends the run, in place of those drawn.
	Impairment string
}

// run is the state of one run. Its steps return no errors: the first failure ends
// ctx, and after that every step returns at once.
type run struct {
	Options
	*record
	ctx     context.Context //nolint:containedctx // the run's lifetime
	cluster *local.Cluster
	dir     string
	runtime string // holds the hosts' runtime folders
	clients *clients

	// members are the hosts that are not retired, and leaving is the one that is being replaced.
	members []afloat.HostID
	leaving afloat.HostID
	// committing is set just before the operator first asks to commit.
	committing atomic.Bool
	// unmounted is set while some hosts may be running without their volumes.
	unmounted atomic.Bool
	operator  sync.WaitGroup
	// connectTime is a time.Duration that is added to every dial of every host.
	connectTime atomic.Int64
	// read is how many bytes of each host's log readLogs has checked.
	read map[afloat.HostID]int
}

// Run tortures a new fleet. It returns an error only if ctx ends or no fleet could
// be started: broken promises are in the report. It leaves no process behind, and
// no file unless the report names a folder of evidence.
func Run(ctx context.Context, o Options) (*Report, error) {
	if _, ok := findFault(o.Fault); !ok && o.Fault != "" {
		return nil, fmt.Errorf("there is no fault %q; choose from %q", o.Fault, Faults())
	}
	if o.Impairment != "" && !slices.Contains(Impairments(), o.Impairment) {
		return nil, fmt.Errorf("there is no impairment %q; choose from %q", o.Impairment, Impairments())
	}
	dir, err := os.MkdirTemp(o.Dir, fmt.Sprintf("afloat-torture-%d-", o.Seed))
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	r := &run{Options: o, record: newRecord(o.Log, stop), ctx: running, dir: dir, read: map[afloat.HostID]int{}}
	if err := r.setUp(); err != nil {
		return nil, errors.Join(err, r.tearDown(), os.RemoveAll(dir))
	}
	r.followPlan()
	r.impair()
	r.clients.finish()
	r.inspectAll()
	stop()
	r.operator.Wait()
	if err = r.tearDown(); ctx.Err() != nil {
		err = errors.Join(errors.New("the run was interrupted, so it has no verdict"), err)
	}
	if err != nil && !r.failed() {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	picture := r.clients.history.check(r.record)
	report := r.report(o.Seed)
	if report.Err() == nil {
		return report, os.RemoveAll(dir)
	}
	report.Evidence = dir
	return report, r.keepEvidence(picture)
}

func (r *run) setUp() (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	// If hosts keep little log, one that was down for a moment needs snapshots. If they keep more, a migration has
	// entries to copy.
	random := rand.New(rand.NewPCG(r.Seed, 3<<32))
	flags := []string{"--keep-log", pick(random, []string{"4KiB", "24KiB", "24KiB", "1MiB"}), "--shards", pick(random, []string{"1", "3"})}
	if r.runtime, err = os.MkdirTemp("/dev/shm", "afloat-torture-"); err != nil {
		r.runtime = filepath.Join(r.dir, "run") // on a disk, where hosts keep no marks
	}
	byHost := map[afloat.HostID][]string{}
	for id := range afloat.HostID(mostHosts) {
		byHost[id+1] = []string{"--runtime-dir", r.runtimeDir(id + 1)}
	}
	r.cluster, err = local.Up(ctx, local.Options{
		Dir: r.dir, Hosts: hostCount, Groups: groupCount, Releases: r.Releases, Release: local.Old, Tied: true,
		HostArgs: slices.Concat([]string{"--faults", r.faultsDir(), "--election-timeout", electionTimeout.String()}, flags, r.HostArgs),
		Env:      []string{"GOMAXPROCS=2"}, ArgsByHost: byHost,
	})
	if err != nil {
		return err
	}
	for _, h := range r.cluster.Hosts() {
		r.members = append(r.members, h.ID)
	}
	r.clients, err = startClients(r)
	return err
}

func (r *run) faultsDir() string { return filepath.Join(r.dir, "faults") }

func (r *run) tearDown() error {
	defer os.RemoveAll(r.runtime)
	if r.cluster == nil {
		return nil
	}
	defer r.cluster.Close()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, h := range r.cluster.Hosts() {
		_ = r.cluster.Kill(ctx, h.ID) // Down says if one is left
	}
	return r.cluster.Down(ctx)
}

func (r *run) keepEvidence(picture func(path string) error) error {
	return errors.Join(
		os.WriteFile(filepath.Join(r.dir, storyFile), r.storyText(), 0o644),
		picture(filepath.Join(r.dir, pictureFile)),
	)
}

// must fails the run as unchecked if err, which is an error of the harness and not of the fleet, is not nil.
func (r *run) must(err error) {
	if err != nil {
		r.broke(Unchecked, "%v", err)
	}
}

// broke records a broken promise, unless the run is ending, which may itself have caused the failure.
func (r *run) broke(p Promise, format string, args ...any) {
	if r.ctx.Err() == nil {
		r.fail(p, format, args...)
	}
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
}

// within reports whether a condition comes to hold in time.
func (r *run) within(limit time.Duration, condition func() bool) bool {
	for end := time.Now().Add(limit); r.ctx.Err() == nil && time.Now().Before(end); r.sleep(tick) {
		if condition() {
			return true
		}
	}
	return false
}

// insist repeats a step until it succeeds, and reports whether it did. If that takes longer than patience, the promise
// p counts as broken.
func (r *run) insist(p Promise, what string, step func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	var reason error
	for ctx.Err() == nil {
		err := step(ctx)
		if err == nil {
			return true
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		r.sleep(5 * tick)
	}
	r.broke(p, "%s did not come about in %v: %v", what, patience, reason)
	return false
}
