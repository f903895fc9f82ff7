// Package local runs a cluster of real processes on this machine.
//
// It owns one folder, in which it keeps everything except the hosts' watermarks:
//
//	cluster.json    every host, for operators
//	founding.json   the hosts that bootstrapped the cluster, for hosts
//	local.json      how hosts are started
//	founded         an empty file, once `afloat init` has run
//	host-N          the store, and nothing else
//	host-N.pid      the host's process id
//	host-N.log      what the host and its supervisor print
//	door-N.pid      the process id of the Redis proxy (door) on the host's client port
//	door-N.log      what that proxy prints
//
// All state is in that folder, so any process may open a cluster that another started, and the hosts outlive both. A
// host that is killed stays down until it is started. Its proxy keeps serving through the other hosts, until the
// cluster is taken down. No signal is ever sent to a process that is not the cluster's.
package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// Options describe a new cluster. Dir and Releases are required.
type Options struct {
	Dir string
	// Hosts defaults to 5, Groups to 64, Zones to 5, and Replicas to 5 or Hosts.
	Hosts, Groups, Zones, Replicas int
	// Policy says how the groups are placed.
	Policy fleet.Policy
	// Releases are installed on every host: see [FindReleases] and [Build].
	Releases []supervise.Release
	// Release is the release to start on. The default is the first of Releases. A cluster that is created on [New] is
	// committed to that release, as after a finished rollout.
	Release string
	// BasePort plus a host's id is its client port. With 0, free ports are found.
	BasePort int
	// HostArgs are added to every `afloat host`, and Env to its environment.
	HostArgs, Env []string
	// ArgsByHost are added to the `afloat host` command of one host.
	ArgsByHost map[afloat.HostID][]string
	// Prepare, if set, may change a new cluster's file before it is written, such as to give it certificates.
	Prepare func(*fleet.Cluster)
	// Tied makes the hosts and proxies that this handle starts stop when this process ends, even if it is killed.
	Tied bool
}

// Cluster is a handle on the cluster in a folder. It is safe for concurrent use.
type Cluster struct {
	// Dir is the folder, as an absolute path.
	Dir          string
	setup        setup
	tied         bool
	releasePorts func()

	mu     sync.Mutex
	spec   fleet.Cluster
	client *fleet.Client
}

// Up starts a cluster, and returns when every group has a leader. If Dir holds one already, that is started again, with
// each host on its last release. If Up fails, it leaves running only what was running before, unless the hosts wait for
// an operator to declare their disks current.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	c, err := Open(o.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		c, err = Create(o)
	} else if err == nil {
		err = c.matches(o)
	}
	if err != nil {
		return nil, err
	}
	c.tied = o.Tied
	var stopped []fleet.Host
	for _, h := range c.Hosts() {
		if !c.Running(h.ID) {
			stopped = append(stopped, h)
		}
	}
	if err := c.bringUp(ctx, stopped); errors.Is(err, errUnproven) {
		c.Close()
		return nil, err
	} else if err != nil {
		defer c.Close()
		return nil, errors.Join(err, c.takeDown(context.WithoutCancel(ctx), stopped)) // even after a failure
	}
	return c, nil
}

func (c *Cluster) bringUp(ctx context.Context, hosts []fleet.Host) error {
	starts, startCtx := errgroup.WithContext(ctx)
	for _, h := range hosts {
		starts.Go(func() error {
			err := c.Start(startCtx, h.ID, "")
			if err != nil && strings.Contains(err.Error(), fleet.ErrRetired.Error()) {
				return nil
			}
			return err
		})
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	if err := c.initOnce(ctx); err != nil {
		return err
	}
	if err := c.Fleet().AwaitLeaders(ctx); err != nil {
		return fmt.Errorf("not every group found a leader; see the logs in %s: %w", c.Dir, err)
	}
	c.awaitDoors(ctx, hosts)
	if c.setup.Release != New {
		return nil
	}
	status, err := c.Fleet().Status(ctx)
	if err == nil && status.Groups.MinProtocolLevel < 2 {
		err = c.Fleet().Commit(ctx, fleet.Rollout{NoRehearsal: true})
	}
	if err != nil {
		return fmt.Errorf("raise the level of the new cluster: %w", err)
	}
	return nil
}

// initOnce bootstraps the cluster, unless an earlier Up has done so. If the stores have disappeared since, it fails
// instead of creating an empty cluster.
func (c *Cluster) initOnce(ctx context.Context) error {
	done := filepath.Join(c.Dir, "founded")
	if _, err := os.Stat(done); err != nil {
		plan, err := c.Fleet().PlanInit(ctx)
		if err == nil {
			_, err = c.Fleet().Init(ctx, plan.Token)
		}
		if err != nil {
			return fmt.Errorf("found the cluster; see the logs in %s: %w", c.Dir, err)
		}
		return os.WriteFile(done, nil, 0o644)
	}
	status, err := c.Fleet().Status(ctx)
	if err == nil && !slices.ContainsFunc(status.Hosts, func(h fleet.HostStatus) bool { return h.Replicas.Total > 0 }) {
		return fmt.Errorf("the stores of the cluster in %s are gone; put them back, or delete the folder to begin again", c.Dir)
	}
	if err == nil && !c.outvotesOldDisks() && len(status.Groups.VouchFor) > 0 {
		return fmt.Errorf("%w. The hosts are running; if their folders are the newest, run the command that `afloat status --cluster %s` gives", errUnproven, c.File())
	}
	return err
}

var errUnproven = errors.New("the machine has rebooted, or the folder is a copy, and groups of fewer than three replicas cannot tell whether their disks are old")

// outvotesOldDisks reports whether the groups have enough replicas to serve after a reboot, without an operator
// declaring their disks current.
func (c *Cluster) outvotesOldDisks() bool { return cmp.Or(c.Spec().Replicas, c.setup.Founders) >= 3 }

// Open finds the cluster in a folder, whether or not its hosts are running.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir, releasePorts: func() {}}
	if c.setup, err = loadSetup(dir); err != nil {
		return nil, err
	}
	if c.spec, err = fleet.LoadCluster(c.File()); err != nil {
		return nil, err
	}
	if c.client, err = fleet.NewClient(c.spec, fleet.ClientOptions{}); err != nil {
		return nil, err
	}
	return c, nil
}

// Create prepares a new cluster's folder, and starts nothing.
func Create(o Options) (*Cluster, error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	hosts := cmp.Or(o.Hosts, 5)
	if hosts < 0 || o.Zones < 0 || len(o.Releases) == 0 {
		return nil, errors.New("a cluster needs at least one host, one zone and one release")
	}
	s := setup{
		Releases: o.Releases, Release: cmp.Or(o.Release, o.Releases[0].Name), Founders: hosts,
		Zones: cmp.Or(o.Zones, 5), HostArgs: o.HostArgs, ArgsByHost: o.ArgsByHost, Env: o.Env, Unmarked: os.Getenv(UnmarkedWritesEnv),
	}
	if _, err := s.program(s.Release); err != nil {
		return nil, err
	}
	var releasePorts func()
	if s.Ports, releasePorts, err = ChoosePorts(o.BasePort, hosts); err != nil {
		return nil, err
	}
	c, err := layOut(dir, s, o)
	if err != nil {
		releasePorts()
		return nil, err
	}
	c.releasePorts = releasePorts
	return c, nil
}

func layOut(dir string, s setup, o Options) (*Cluster, error) {
	// A random name keeps this cluster's hosts, and their in-memory records of how far they have synced (watermarks),
	// apart from those of any other cluster.
	spec := fleet.Cluster{Name: "local-" + strings.ToLower(rand.Text()[:10]), Groups: cmp.Or(o.Groups, 64), Replicas: o.Replicas}
	spec.Placement.Policy = o.Policy
	spec.FirstRollout = &fleet.Ends{From: fleet.Goal{Release: Old, Backend: "flat"}, To: fleet.Goal{Release: New, Backend: "pebble"}}
	if s.Release == New {
		spec.Backend = spec.FirstRollout.To.Backend
	}
	c := &Cluster{Dir: dir, setup: s}
	for id := range afloat.HostID(s.Founders) {
		spec.Hosts = append(spec.Hosts, c.describe(id+1, ""))
	}
	if o.Prepare != nil {
		o.Prepare(&spec)
	}
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if _, err := os.Stat(c.File()); err == nil {
		return nil, fmt.Errorf("%s belongs to a cluster that was not made by `afloat local`; choose another folder", c.File())
	}
	if err := s.save(dir); err != nil {
		return nil, err
	}
	if err := spec.Save(c.foundingFile()); err != nil {
		return nil, err
	}
	if err := spec.Save(c.File()); err != nil {
		return nil, err
	}
	return Open(dir)
}

// matches returns an error if the existing cluster in the folder differs from the one that o asks for.
func (c *Cluster) matches(o Options) error {
	differs := func(asked, is int) bool { return asked != 0 && asked != is }
	if differs(o.Hosts, c.setup.Founders) || differs(o.Groups, c.spec.Groups) || differs(o.Zones, c.setup.Zones) ||
		differs(o.Replicas, cmp.Or(c.spec.Replicas, min(5, c.setup.Founders))) ||
		(o.Policy != fleet.Policy{} && o.Policy != c.spec.Placement.Policy) ||
		!slices.Contains([]string{"", c.setup.Release, c.Release(1)}, o.Release) {
		return fmt.Errorf("%s holds another cluster, of %d hosts and %d groups on %s; leave out those flags to start it again, "+
			"or choose another folder", c.Dir, c.setup.Founders, c.spec.Groups, c.Release(1))
	}
	return nil
}

func (c *Cluster) describe(id afloat.HostID, zone string) fleet.Host {
	h := c.setup.Ports.Host(id)
	h.Zone = cmp.Or(zone, zoneName((int(id)-1)%c.setup.Zones))
	h.Data, h.Pidfile = c.file(id, ""), c.file(id, ".pid")
	return h
}

func zoneName(n int) string {
	if n < 26 {
		return string(rune('a' + n))
	}
	return fmt.Sprint("z", n)
}

// Add starts one more host, which joins the fleet and holds no replica yet.
// Zone and release default to the next zone in turn and the first host's release.
func (c *Cluster) Add(ctx context.Context, zone, release string) (afloat.HostID, error) {
	id, err := c.enlist(zone)
	if err != nil {
		return 0, err
	}
	if err := c.Start(ctx, id, cmp.Or(release, c.Release(1))); err != nil {
		return id, err
	}
	c.awaitEnrolment(ctx, id)
	return id, nil
}

// awaitEnrolment waits until the directory lists a host, so that the next command can use
// it. It waits only briefly: while the directory has no quorum, the host enrols later by itself.
func (c *Cluster) awaitEnrolment(ctx context.Context, id afloat.HostID) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for ; ; time.Sleep(20 * time.Millisecond) {
		dir, err := c.Fleet().Directory(ctx)
		if err != nil {
			return
		}
		if _, ok := dir.Host(id); ok {
			return
		}
	}
}

func (c *Cluster) enlist(zone string) (afloat.HostID, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	id := afloat.HostID(len(c.spec.Hosts) + 1)
	if int(id) >= c.setup.Ports.Stride {
		return 0, fmt.Errorf("this cluster has ports for %d hosts only", c.setup.Ports.Stride-1)
	}
	spec := c.spec
	spec.Hosts = append(slices.Clip(spec.Hosts), c.describe(id, zone))
	client, err := fleet.NewClient(spec, fleet.ClientOptions{})
	if err != nil {
		return 0, err
	}
	c.client.Close()
	c.spec, c.client = spec, client
	return id, spec.Save(c.File())
}

// Down stops every host and proxy, and removes the hosts' in-memory records of how far they have synced (watermarks).
// The stores stay, so a later Up sees the same state as after a reboot.
func (c *Cluster) Down(ctx context.Context) error {
	if err := c.takeDown(ctx, c.Hosts()); err != nil {
		return err
	}
	var errs []error
	for _, h := range c.Hosts() {
		// A folder whose store is gone or unreadable has no sync watermark to remove.
		err := afloat.ForgetMark(afloat.Config{Cluster: c.Spec().Name, ID: h.ID, Dir: h.Data})
		if !errors.Is(err, afloat.ErrNotStore) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, afloat.ErrStoreDamaged) && !errors.Is(err, afloat.ErrStoreTooOld) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// DownForNow is Down for a cluster that may be started again. It keeps the hosts' in-memory records of how far they
// have synced, if without them an operator would have to declare the disks current.
func (c *Cluster) DownForNow(ctx context.Context) error {
	if c.outvotesOldDisks() {
		return c.Down(ctx)
	}
	return c.takeDown(ctx, c.Hosts())
}

func (c *Cluster) takeDown(ctx context.Context, hosts []fleet.Host) error {
	var stops errgroup.Group
	for _, h := range hosts {
		stops.Go(func() error {
			patience, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			if c.end(patience, h.ID, StopAtOnce, syscall.SIGTERM, syscall.SIGCONT) != nil {
				if err := c.Kill(ctx, h.ID); err != nil {
					return err
				}
			}
			return errors.Join(c.StopDoor(ctx, h.ID), removeFiles(h.Pidfile)) // even after a failure
		})
	}
	return stops.Wait()
}

// Close releases the handle. The hosts keep running.
func (c *Cluster) Close() {
	c.Fleet().Close()
	c.releasePorts()
}

// Fleet returns an operator's client.
func (c *Cluster) Fleet() *fleet.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.client
}

// Spec returns what the cluster file says.
func (c *Cluster) Spec() fleet.Cluster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.spec
}

// Hosts lists the hosts by id, running or not.
func (c *Cluster) Hosts() []fleet.Host { return c.Spec().Hosts }

// Host finds a host.
func (c *Cluster) Host(id afloat.HostID) (fleet.Host, error) {
	h, ok := c.Spec().Host(id)
	if !ok {
		return h, fmt.Errorf("there is no host %d; this cluster has hosts 1 to %d", id, len(c.Hosts()))
	}
	return h, nil
}

// ClientAddrs lists the addresses that serve the Redis protocol.
func (c *Cluster) ClientAddrs() []string {
	var addrs []string
	for _, h := range c.Hosts() {
		addrs = append(addrs, h.Client)
	}
	return addrs
}

// File returns the path of the cluster file.
func (c *Cluster) File() string { return filepath.Join(c.Dir, "cluster.json") }

// LogFile returns the path of a host's log.
func (c *Cluster) LogFile(id afloat.HostID) string { return c.file(id, ".log") }

func (c *Cluster) foundingFile() string { return filepath.Join(c.Dir, "founding.json") }

func (c *Cluster) file(id afloat.HostID, suffix string) string {
	return filepath.Join(c.Dir, fmt.Sprint("host-", id, suffix))
}
