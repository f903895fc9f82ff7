package kit

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// Sandbox runs a service in memory, for tests of its rules. It has eight groups, so most messages arrive only after
// their command is answered, as in a fleet. The groups are at the service's highest application level, unless
// [Sandbox.SetLevel] says otherwise. Its clock moves only when it is told to.
type Sandbox struct {
	fleet   *memoryFleet
	stop    context.CancelFunc
	running sync.WaitGroup
	// settings counts the calls of Set, and gives each setting its version. fleet.mu guards it.
	settings uint64
}

// NewSandbox starts a sandbox, whose clock shows the given time. It panics if the service has no name.
func NewSandbox(s *Service, now time.Time) *Sandbox {
	ctx, stop := context.WithCancel(context.Background())
	duties := newDuties(slog.Default())
	b := &Sandbox{fleet: newMemoryFleet(s, now, duties.report), stop: stop}
	for group := range b.fleet.machines {
		duties.setLeads(group, true)
	}
	b.running.Go(func() { duties.run(ctx, b.fleet) })
	return b
}

// Client returns a client of the sandbox.
func (b *Sandbox) Client() *Client { return &Client{groups: b.fleet} }

// Advance moves the clock forward by d, and returns once every message has arrived and every timer that is due has
// fired. Pass 0 just to wait for that.
func (b *Sandbox) Advance(d time.Duration) {
	f := b.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	f.now, f.elapsed = f.now.Add(d), f.elapsed+d
	for busy := true; busy; {
		busy = false
		for group := afloat.GroupID(1); group <= sandboxGroups; group++ {
			if w := f.work[group]; w.Due <= uint64(f.now.UnixNano()) {
				f.apply(group, state.Tick(sandboxSlots, w.Horizon))
				busy = true
			} else if w.Queued {
				f.applied.Wait()
				busy = true
			}
		}
	}
}

// Close stops the sandbox.
func (b *Sandbox) Close() error {
	b.stop()
	b.running.Wait()
	return b.fleet.close()
}

const sandboxGroups = 8

var sandboxSlots = route.Map{Founded: sandboxGroups}

// memoryFleet is a sandbox's stand-in for a fleet. It has one replica of each group, and applies every write at once.
type memoryFleet struct {
	*state.DB
	service  *Service
	level    uint16
	machines map[afloat.GroupID]*state.Machine

	mu      sync.Mutex
	applied sync.Cond
	now     time.Time
	elapsed time.Duration
	work    map[afloat.GroupID]state.Work
}

func newMemoryFleet(s *Service, now time.Time, report func(afloat.GroupID, state.Work)) *memoryFleet {
	_, db, err := s.open(Storage{Dir: "sandbox", CacheBytes: 4 << 20, FS: disk.NewSim(0)}, slog.Default(), report)
	f := &memoryFleet{DB: must(db, err), service: s, level: max(s.Level, 1), now: now, machines: map[afloat.GroupID]*state.Machine{}, work: map[afloat.GroupID]state.Work{}}
	f.applied.L, db.Elapsed = &f.mu, func() time.Duration { return f.elapsed }
	for group := afloat.GroupID(1); group <= sandboxGroups; group++ {
		m, _, err := db.Open(group, rules{s}, func(group afloat.GroupID, w state.Work) {
			f.work[group] = w
			report(group, w)
		})
		f.machines[group] = must(m, err)
	}
	return f
}

func (f *memoryFleet) close() error {
	for _, m := range f.machines {
		m.Close(false)
	}
	return f.Close()
}

func (f *memoryFleet) Map(context.Context) (route.Map, error) { return sandboxSlots, nil }

func (f *memoryFleet) Groups(context.Context) ([]afloat.GroupID, error) {
	return slices.Sorted(maps.Keys(f.machines)), nil
}

func (f *memoryFleet) Now(context.Context, afloat.GroupID) (time.Time, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.now, nil
}

func (f *memoryFleet) Write(_ context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if req.Level > f.level {
		return nil, fmt.Errorf("the sandbox is at level %d: %w", f.level, afloat.ErrLevel)
	}
	return f.apply(group, bytes.Clone(req.Command)), nil
}

func (f *memoryFleet) WriteAt(_ context.Context, group afloat.GroupID, entry []byte, at time.Time) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.applyAt(group, entry, at), nil
}

func (f *memoryFleet) apply(group afloat.GroupID, entry []byte) []byte {
	return f.applyAt(group, entry, f.now)
}

// applyAt applies one entry to a group. It panics on an error that would stop a real replica, since nothing would
// restart this one.
func (f *memoryFleet) applyAt(group afloat.GroupID, entry []byte, at time.Time) []byte {
	defer f.applied.Broadcast()
	c := &afloat.Command{Time: at, Level: f.level, Stamp: afloat.Stamp{1}, Data: entry}
	err := f.machines[group].Apply([]*afloat.Command{c})
	return must(c.Result, err)
}

func (f *memoryFleet) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	if f.machines[group] == nil {
		return nil, fmt.Errorf("a sandbox has groups 1 to %d: %w", sandboxGroups, afloat.ErrInvalid)
	}
	return f.machines[group].Query(ctx, query)
}

// Do and Peek return no index and ignore the minimum one, since a group's only replica is never behind.
func (f *memoryFleet) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (res afloat.Result, err error) {
	res.Data, err = f.Write(ctx, group, req)
	return res, err
}

func (f *memoryFleet) Peek(ctx context.Context, group afloat.GroupID, _ uint64, query []byte) (res afloat.Result, err error) {
	res.Data, err = f.Read(ctx, group, query)
	return res, err
}

func (*memoryFleet) SetZone(string) {}
