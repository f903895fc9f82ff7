// Package afloattest runs a cluster inside a test, so that an application can
// rehearse its own upgrade: old and new builds side by side, restarts, lost
// disks and partitions.
//
// The hosts are real, with temporary folders. [Start] connects them by loopback
// sockets, and [StartInMemory] by a network that allows a fake clock. Methods that
// wait do so for a condition, and fail the test if it does not come about.
package afloattest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// patience is the timeout of every wait. It is only reached when a test fails.
const patience = time.Minute

// Build is what a host runs: one version of an application.
type Build struct {
	Release afloat.Release
	Kinds   []afloat.Kind
	// Configure, unless nil, may change a host's settings before each start.
	Configure func(*afloat.Config)
}

// Cluster is a set of hosts numbered from 1. Its method Host may be called from any goroutine. The other methods may
// fail the test, so they must be called from the test's own goroutine.
type Cluster struct {
	t       testing.TB
	dir     string
	runtime string // holds each host's runtime folder
	size    int
	network network

	mu    sync.Mutex
	hosts map[afloat.HostID]*afloat.Host // the last to run under each id
}

// Start starts hosts 1 to size on a build, bootstraps their cluster, and closes them when the test ends.
func Start(t testing.TB, size int, build Build) *Cluster {
	t.Helper()
	return start(t, size, build, false)
}

// StartInMemory is like [Start], but the hosts talk through memory, with a round trip of a millisecond.
// Call it inside [testing/synctest.Test]. Elections and timeouts then take no real time, and a busy machine causes none.
//
// The fake clock stands still while any goroutine waits for a socket or a mutex. So a
// state machine that a test holds up must wait for a channel, and not for a mutex.
// For the same reason [afloat.Config.Budget] is off: backends wait for it while they hold mutexes.
func StartInMemory(t testing.TB, size int, build Build) *Cluster {
	t.Helper()
	return start(t, size, build, true)
}

func start(t testing.TB, size int, build Build, inMemory bool) *Cluster {
	t.Helper()
	c := &Cluster{t: t, dir: t.TempDir(), runtime: RuntimeDir(t), size: size, hosts: map[afloat.HostID]*afloat.Host{}}
	c.network.inMemory = inMemory
	t.Cleanup(func() {
		for _, id := range c.IDs() {
			c.Kill(id)
		}
	})
	for _, id := range c.IDs() {
		c.must(c.Start(id, build))
	}
	c.must(c.Host(1).Init(c.Context()))
	c.Accept(c.IDs()...) // Init accepts only the hosts that the first one knows
	return c
}

// Accept does for some running hosts what an operator does for a new disk: see [afloat.Host.Accept].
func (c *Cluster) Accept(ids ...afloat.HostID) {
	c.t.Helper()
	for _, id := range ids {
		if err := c.Host(id).Accept(c.Context()); !errors.Is(err, afloat.ErrUnconfirmed) {
			c.must(err)
		}
	}
}

// RuntimeDir returns a new folder for [afloat.Config.RuntimeDir], and removes it when the test ends. The folder is on a
// tmpfs, which a host requires before it trusts the sync watermark there. On a system that has none, or if TMPDIR puts
// the stores on the same one, every restart counts as a reboot.
func RuntimeDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "afloattest-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// IDs returns the ids of all hosts, running or not.
func (c *Cluster) IDs() (ids []afloat.HostID) {
	for i := range c.size {
		ids = append(ids, afloat.HostID(i+1))
	}
	return ids
}

// Host returns the host that last ran under an id. A host that is stopped refuses every call.
func (c *Cluster) Host(id afloat.HostID) *afloat.Host {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hosts[id]
}

// Dir returns the folder of a host's store.
func (c *Cluster) Dir(id afloat.HostID) string { return filepath.Join(c.dir, name(id)) }

func (c *Cluster) runtimeDir(id afloat.HostID) string { return filepath.Join(c.runtime, name(id)) }

// Start starts a stopped host on a build. It returns the host's refusal, if the build cannot open the store.
func (c *Cluster) Start(id afloat.HostID, build Build) error {
	listener, err := c.network.listen(id)
	if err != nil {
		return err
	}
	config := afloat.Config{
		ID: id, Dir: c.Dir(id), RuntimeDir: c.runtimeDir(id), Release: build.Release, Kinds: build.Kinds,
		Peers: map[afloat.HostID]string{}, Listener: listener, Dial: c.network.dialer(id),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
	}
	config.Budget.Off = c.network.inMemory
	for _, peer := range c.IDs() {
		config.Peers[peer] = name(peer)
	}
	if build.Configure != nil {
		build.Configure(&config)
	}
	host, err := afloat.Start(config)
	if err != nil {
		c.network.unplug(id)
		_ = listener.Close() // it may be closed already
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hosts[id] = host
	return nil
}

// Stop stops a host gracefully: it transfers its leaderships away first.
func (c *Cluster) Stop(id afloat.HostID) {
	c.t.Helper()
	c.must(c.Host(id).Drain(c.Context()))
	c.Kill(id)
}

// Kill stops a host without warning its peers.
func (c *Cluster) Kill(id afloat.HostID) {
	c.network.unplug(id)
	if host := c.Host(id); host != nil {
		_ = host.Close() // a test may have broken its disk on purpose
	}
}

// Restart stops a host gracefully, starts it on a build, and waits until it is healthy in all of its groups.
func (c *Cluster) Restart(id afloat.HostID, build Build) {
	c.t.Helper()
	c.Stop(id)
	c.must(c.Start(id, build))
	groups, err := c.Host(id).Groups(c.Context())
	c.must(err)
	for _, g := range groups {
		c.WaitHealthy(g.Group, id)
	}
}

// Reboot deletes a stopped host's sync watermark, as a reboot of its machine would. Its replicas are then unproven when
// it starts.
func (c *Cluster) Reboot(id afloat.HostID) { c.must(os.RemoveAll(c.runtimeDir(id))) }

// Wipe deletes a stopped host's store.
func (c *Cluster) Wipe(id afloat.HostID) { c.must(os.RemoveAll(c.Dir(id))) }

// Isolate partitions some hosts from the others, and replaces any earlier partition. Traffic across it is dropped
// silently.
func (c *Cluster) Isolate(ids ...afloat.HostID) { c.network.isolate(ids) }

// Heal ends the partition.
func (c *Cluster) Heal() { c.network.isolate(nil) }

// Create bootstraps a group on some hosts, or on all if none are named, and waits until it is healthy.
func (c *Cluster) Create(group afloat.GroupID, kind string, founders ...afloat.HostID) {
	c.t.Helper()
	if len(founders) == 0 {
		founders = c.IDs()
	}
	_, err := c.Host(founders[0]).Create(c.Context(), group, kind, founders...)
	c.must(err)
	c.WaitHealthy(group, founders...)
}

// Leader waits until a group has a leader with a quorum, and returns its handle.
func (c *Cluster) Leader(group afloat.GroupID) *afloat.Group {
	c.t.Helper()
	var leader *afloat.Group
	c.Eventually(fmt.Sprintf("group %d has a leader", group), func() bool {
		leader = c.findLeader(group)
		return leader != nil
	})
	return leader
}

// findLeader returns the leader that most hosts follow, if it knows that it leads.
func (c *Cluster) findLeader(group afloat.GroupID) *afloat.Group {
	followers, best := map[afloat.HostID]int{}, afloat.HostID(0)
	for _, id := range c.IDs() {
		if leader := c.Host(id).Group(group).Leader(); c.network.connects(id, leader) {
			if followers[leader]++; followers[leader] > followers[best] {
				best = leader
			}
		}
	}
	if best == 0 {
		return nil
	}
	g := c.Host(best).Group(group)
	st, err := g.Status(c.t.Context())
	if err != nil || st.Leader != best {
		return nil
	}
	voters := len(slices.DeleteFunc(st.Members, func(m afloat.MemberStatus) bool { return m.Role == status.Learner }))
	if followers[best] <= voters/2 {
		return nil
	}
	return g
}

// Lead calls f on a group's leader, and again if leadership moves meanwhile. It
// suits Change, Upgrade and Transfer, which are safe to repeat.
func (c *Cluster) Lead(group afloat.GroupID, f func(context.Context, *afloat.Group) error) error {
	c.t.Helper()
	for ctx := c.Context(); ; {
		err := f(ctx, c.Leader(group))
		var moved *afloat.NotLeaderError
		if ctx.Err() != nil || (!errors.As(err, &moved) && !errors.Is(err, afloat.ErrUnknown)) {
			return err
		}
	}
}

// WaitHealthy waits until a group's replicas on the given hosts are healthy, and follow its leader.
func (c *Cluster) WaitHealthy(group afloat.GroupID, ids ...afloat.HostID) {
	c.t.Helper()
	c.Eventually(fmt.Sprintf("group %d is healthy on hosts %v", group, ids), func() bool {
		leader := c.findLeader(group)
		if leader == nil {
			return false
		}
		st, _ := leader.Status(c.t.Context())
		healthy := 0
		for _, m := range st.Members {
			if m.Healthy && slices.Contains(ids, m.Host) && c.Host(m.Host).Group(group).Leader() == st.Leader {
				healthy++
			}
		}
		return healthy == len(ids)
	})
}

// Eventually waits for a condition.
func (c *Cluster) Eventually(what string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, id := range c.IDs() {
				groups, err := c.Host(id).Groups(c.t.Context())
				c.t.Logf("host %d: %+v %v", id, groups, err)
			}
			c.t.Fatalf("afloattest: gave up waiting until %s", what)
		}
	}
}

// Context returns a context with a timeout that only a failing test reaches.
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("afloattest: %v", err)
	}
}
