package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
)

// counter is the state machine. It counts its commands.
type counter struct{ n uint64 }

func (c *counter) Apply(batch []*afloat.Command) error {
	c.n += uint64(len(batch))
	return nil
}

func (c *counter) Query(context.Context, []byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, c.n), nil
}

func (c *counter) Restore(_ afloat.Point, r io.Reader) error {
	return binary.Read(r, binary.BigEndian, &c.n)
}

func (c *counter) Snapshot(afloat.Point) func(io.Writer) error {
	n := c.n
	return func(w io.Writer) error { return binary.Write(w, binary.BigEndian, n) }
}

// host is one host's process.
type host struct {
	*afloat.Host
	settings
	leaders []atomic.Uint32 // by group
	watcher *watcher
}

// serve runs one host, and carries out orders until its input ends.
func serve(s settings) (err error) {
	h := &host{settings: s, leaders: make([]atomic.Uint32, s.groups+1)}
	config := afloat.Config{
		ID: afloat.HostID(s.host), Dir: s.dir, RuntimeDir: s.marks, Peers: map[afloat.HostID]string{},
		Release: afloat.V2(flat.Driver(), pebble.Driver()),
		Kinds:   []afloat.Kind{{Name: "counter", New: func(afloat.GroupID) afloat.StateMachine { return &counter{} }}},
		Logger:  slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
		Events: afloat.Events{Leader: func(g afloat.GroupID, leader afloat.HostID, _ uint64) {
			if int(g) <= s.groups { // not the directory
				h.leaders[g].Store(uint32(leader))
			}
		}},
	}
	for i, address := range strings.Split(s.peers, ",")[:s.hosts] {
		config.Peers[afloat.HostID(i+1)] = address
	}
	if s.host == 1 && s.profiles != "" { // The first order to profile a step ends this one.
		if err := profile(filepath.Join(s.profiles, "start.pprof")); err != nil {
			return err
		}
	}
	if s.fleet {
		h.Host, err = startInFleet(s, config)
	} else {
		h.Host, err = afloat.Start(config)
	}
	if err != nil {
		return err
	}
	orders, replies := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for o := (order{}); err == nil && orders.Decode(&o) == nil; {
		ctx, cancel := context.WithTimeout(context.Background(), s.limit)
		r := reply{Figures: figures{}}
		if err := h.obey(ctx, o, r.Figures); err != nil {
			r.Err = err.Error()
		}
		cancel()
		err = replies.Encode(r)
	}
	return err
}

func (h *host) obey(ctx context.Context, o order, result figures) error {
	switch o.Do {
	case "init":
		return h.Init(ctx)
	case "create one":
		return h.create(ctx, h.Group(1))
	case "create":
		return h.forGroups(ctx, func(g *afloat.Group) bool { return h.isHome(g) && g.ID() != 1 }, h.create)
	case "raise":
		return h.forGroups(ctx, h.isHome, func(ctx context.Context, g *afloat.Group) error { return g.Upgrade(ctx, h.Supports("counter")) })
	case "spread":
		return h.spread(ctx)
	case "read":
		return h.read(ctx, result)
	case "await leaders":
		return await(ctx, 5*time.Millisecond, "have no leader", func() (int, error) { return h.leaderless(uint32(o.Host)), nil })
	case "await health":
		return await(ctx, time.Second, "have a member that is not healthy", func() (int, error) { return h.unhealthy(ctx) })
	case "drain":
		return h.Drain(ctx)
	case "undrain":
		return h.Undrain(ctx)
	case "switch":
		if err := h.Storage().Migrate("pebble", ""); err != nil {
			return err
		}
		return h.Storage().Wait(ctx, nil)
	case "count":
		return h.count(ctx, result)
	case "idle":
		h.idle(result)
	case "busy":
		busy(h.Group(1), result)
	case "scatter":
		scatter(h.Host, h.groups, result)
	case "watch":
		h.watcher = watch(h.Host, h.groups)
	case "unwatch":
		h.watcher.end(result)
	case "profile":
		return profile(o.Path)
	}
	return nil
}

// home returns a group's first initial member, which is meant to lead it.
func (h *host) home(g *afloat.Group) afloat.HostID {
	return afloat.HostID((int(g.ID())-1)%h.hosts + 1)
}

func (h *host) isHome(g *afloat.Group) bool { return h.home(g) == h.ID() }

// forGroups calls do for each group that pick accepts, for many groups at a time.
func (h *host) forGroups(ctx context.Context, pick func(*afloat.Group) bool, do func(context.Context, *afloat.Group) error) error {
	const atOnce = 1024
	var next atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	for range atOnce {
		all.Go(func() (err error) {
			for id := next.Add(1); id <= int64(h.groups) && err == nil; id = next.Add(1) {
				if g := h.Group(afloat.GroupID(id)); pick(g) {
					err = do(ctx, g)
				}
			}
			return err
		})
	}
	return all.Wait()
}

func (h *host) create(ctx context.Context, g *afloat.Group) error {
	founders := make([]afloat.HostID, h.hosts)
	for i := range founders {
		founders[i] = afloat.HostID((h.host-1+i)%h.hosts + 1)
	}
	level := afloat.Level{Protocol: uint16(h.level), App: 1}
	_, err := h.CreateGroup(ctx, afloat.NewGroup{ID: g.ID(), Kind: "counter", Founders: founders, Level: level, NeverServed: true})
	return err
}

// spread has each host lead its share of the groups again.
func (h *host) spread(ctx context.Context) error {
	strayed := func(g *afloat.Group) bool { return g.Leader() == h.ID() && !h.isHome(g) }
	return h.forGroups(ctx, strayed, func(ctx context.Context, g *afloat.Group) error {
		_ = g.Transfer(ctx, h.home(g)) // One that fails changes little.
		return ctx.Err()
	})
}

// read adds up the counters of this host's share of the groups, by linearizable reads. It asks at all of them at once, and retries as clients do.
func (h *host) read(ctx context.Context, result figures) error {
	const retryPause = 100 * time.Millisecond
	var sum atomic.Uint64
	var failure atomic.Pointer[error]
	var reads sync.WaitGroup
	var ask func(*afloat.Group)
	ask = func(g *afloat.Group) {
		g.SubmitRead(nil, func(answer afloat.Result, err error) {
			switch {
			case err == nil:
				sum.Add(binary.BigEndian.Uint64(answer.Data))
			case ctx.Err() == nil && (errors.Is(err, afloat.ErrUnavailable) || errors.Is(err, afloat.ErrBusy)):
				time.AfterFunc(retryPause, func() { ask(g) })
				return
			default:
				failure.Store(&err)
			}
			reads.Done()
		})
	}
	for id := h.host; id <= h.groups; id += h.hosts {
		reads.Add(1)
		ask(h.Group(afloat.GroupID(id)))
	}
	reads.Wait()
	result["applied"] = float64(sum.Load())
	return *cmp.Or(failure.Load(), new(error))
}

// await polls count until it returns 0 or an error, or ctx ends. count returns how many groups still have the named
// trouble.
func await(ctx context.Context, poll time.Duration, trouble string, count func() (int, error)) error {
	for ; ; time.Sleep(poll) {
		if left, err := count(); left == 0 || err != nil {
			return err
		} else if ctx.Err() != nil {
			return fmt.Errorf("%d groups %s", left, trouble)
		}
	}
}

// leaderless counts the replicas that know no leader, or only one on a host that is gone.
func (h *host) leaderless(gone uint32) (count int) {
	for g := 1; g <= h.groups; g++ {
		if leader := h.leaders[g].Load(); leader == 0 || leader == gone {
			count++
		}
	}
	return count
}

func (h *host) unhealthy(ctx context.Context) (count int, err error) {
	groups, err := h.Groups(context.WithoutCancel(ctx))
	for i := range groups {
		if g := &groups[i]; g.Leader == 0 || g.Leader == h.ID() && slices.ContainsFunc(g.Members, func(m afloat.MemberStatus) bool { return !m.Healthy }) {
			count++
		}
	}
	return count, err
}

func cpuSeconds() float64 {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use) // It cannot fail for the calling process.
	return float64(use.Utime.Nano()+use.Stime.Nano()) / 1e9
}

// count reports the host's counters, and a number that changes when they start afresh.
func (h *host) count(ctx context.Context, result figures) error {
	st, err := h.Status(ctx)
	result["cpu_s"], result["boots"] = cpuSeconds(), float64(uint32(st.Boot))
	for cause, n := range st.Replicas.Elections {
		if cause != "handover" {
			result["unplanned"] += float64(n)
		}
	}
	return err
}

// idle measures what an idle host costs. It collects the garbage only after measuring the CPU, since Go then spends
// seconds on giving the memory back.
func (h *host) idle(result figures) {
	before := cpuSeconds()
	took := seconds(func() { time.Sleep(h.idleFor) })
	result["cores"] = (cpuSeconds() - before) / took
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	result["heap_kB_a_group"] = float64(memory.HeapAlloc) / float64(h.groups) / 1000
}

// profile ends the CPU profile that is being taken, and begins another unless path is "".
func profile(path string) error {
	if pprof.StopCPUProfile(); path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}
