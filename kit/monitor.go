package kit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

const (
	// samplePause is the time between two samples of the groups. Rates are computed over the last rateSamples samples.
	samplePause, rateSamples = time.Second, 5
	// steadyAfter is how long a group's slots must have stayed as they are before they are reported.
	steadyAfter = 10 * time.Second
	// maxConsumers is the most feed consumers that a host reports. There must be a limit, since callers choose the
	// consumers' names.
	maxConsumers = 100
)

// newCounter returns the number under which the machines count a handler's runs. The next number counts its refusals.
func (s *Service) newCounter(sort, name string) int {
	s.counted = append(s.counted, fleet.HandlerRuns{Sort: sort, Name: name})
	return 2 * (len(s.counted) - 1)
}

// monitor samples the groups that a host leads, for the host's status reports and its migrator. It works in the
// background, so that no report waits for a busy group.
type monitor struct {
	service    *Service
	migrations []string
	db         *state.DB
	leads      sync.Map // of afloat.GroupID
	report     atomic.Pointer[fleet.ServiceReport]
	// lagging has the groups with unfinished migrations: see [migrator.behind].
	lagging atomic.Pointer[map[afloat.GroupID]due]

	// The remaining fields belong to the goroutine of run. runs has each counter's total over the groups, for the time
	// in which this host led them.
	groups map[afloat.GroupID]*groupSample
	runs   []uint64
	recent []commandCount
	// held has the migrations that some group could begin, but for the open rollout.
	held map[string]bool
	// founding is the initial division of the slots. It is zero until the host knows its fleet.
	founding route.Map
}

// groupSample is the latest sample of one group.
type groupSample struct {
	state.Stats
	// timeSeen is when the monitor first saw the current value of Stats.Time.
	timeSeen time.Time
	// steadySince is since when every sample has been fresh, and has shown the same state of moves.
	steadySince time.Time
}

// steadySlots returns the group's slots, unless they are changing or have just changed.
func (g *groupSample) steadySlots(group afloat.GroupID, founding route.Map) (ranges [][2]int, steady bool) {
	s := g.Moves
	if founding.Founded == 0 || time.Since(g.steadySince) < steadyAfter || s.InDoubt || s.In.From != 0 || s.Out.Phase != move.Idle {
		return nil, false
	}
	owned := s.Owned
	if s.Version == 0 {
		owned = founding.RangesOf(group)
	}
	for _, slots := range owned {
		ranges = append(ranges, [2]int{int(slots.First), int(slots.Last)})
	}
	return ranges, true
}

// age returns how long ago a moment in the group's time was. An idle group's time stands still, so age adds the time
// since the monitor first saw its current value. It does not use the wall clock.
func (g *groupSample) age(then uint64) time.Duration {
	now := g.Time + uint64(time.Since(g.timeSeen))
	return time.Duration(now - min(then, now))
}

type commandCount struct {
	at             time.Time
	runs, refusals uint64
}

func newMonitor(s *Service, db *state.DB) *monitor {
	m := &monitor{service: s, migrations: s.migrationsUpTo(s.Level), db: db, runs: make([]uint64, 2*len(s.counted))}
	m.report.Store(&fleet.ServiceReport{})
	m.lagging.Store(new(map[afloat.GroupID]due))
	return m
}

func (m *monitor) setLeads(group afloat.GroupID, leads bool) {
	if leads {
		m.leads.Store(group, nil)
	} else {
		m.leads.Delete(group)
	}
}

func (m *monitor) behind() map[afloat.GroupID]due { return *m.lagging.Load() }

// levelOf returns a group's application level, or 0 if that is not known now.
type levelOf func(context.Context, afloat.GroupID) uint16

// run takes samples and updates the report until ctx ends. awaitsCommit is [fleet.Agent.AwaitsCommit].
func (m *monitor) run(ctx context.Context, groups groups, level levelOf, awaitsCommit func() bool) {
	for err := ctx.Err(); err == nil; err = sleep(ctx, samplePause) {
		if m.sample(); m.founding.Founded == 0 && len(m.groups) > 0 {
			brief, cancel := context.WithTimeout(ctx, samplePause)
			m.founding, _ = groups.Map(brief) // It stays zero after a failure.
			cancel()
		}
		m.findBehind(ctx, level, awaitsCommit())
		m.report.Store(m.summary())
	}
}

func (m *monitor) sample() {
	groups := map[afloat.GroupID]*groupSample{}
	for led := range m.leads.Range {
		group := led.(afloat.GroupID) //nolint:forcetypeassert // nothing else is put there
		g := cmp.Or(m.groups[group], &groupSample{})
		stats, err := m.db.Stats(group, m.migrations, g.Stats)
		if err != nil && (g.Machine == nil || !errors.Is(err, state.ErrBusy)) { // The group is of another kind, or its replica is being restored.
			continue
		}
		if stats.Machine != g.Machine {
			g = &groupSample{Stats: stats, timeSeen: time.Now(), steadySince: time.Now()}
		} else if stats.Time != g.Time {
			g.timeSeen = time.Now()
		}
		if err != nil || stats.Moves != g.Moves {
			g.steadySince = time.Now()
		}
		for i, runs := range stats.Runs {
			if m.runs[i] += runs; i < len(g.Runs) {
				m.runs[i] -= g.Runs[i]
			}
		}
		g.Stats, groups[group] = stats, g
	}
	m.groups = groups
}

// findBehind works out which migrations the migrator is to advance in each group. While the host's build may still be
// rolled back, those are only the ones that another build has begun.
func (m *monitor) findBehind(ctx context.Context, levelOf levelOf, awaitsCommit bool) {
	behind := map[afloat.GroupID]due{}
	m.held = map[string]bool{}
	for group, g := range m.groups {
		first := slices.IndexFunc(g.Migrations, func(d state.Migrated) bool { return d.Pending })
		if first < 0 {
			continue
		}
		level := levelOf(ctx, group)
		names := m.service.migrationsUpTo(level)
		for i, name := range names {
			if d := g.Migrations[i]; awaitsCommit && d.Pending && d.Visited == 0 && len(d.Finished) == 0 {
				m.held[name], names = true, names[:min(i, len(names))]
			}
		}
		if first < len(names) {
			behind[group] = due{level, names}
		}
	}
	m.lagging.Store(&behind)
}

func (m *monitor) summary() *fleet.ServiceReport {
	r := &fleet.ServiceReport{Handlers: slices.Clone(m.service.counted), DiskBytes: m.db.DiskBytes(), Slots: map[afloat.GroupID][][2]int{}}
	now := commandCount{at: time.Now()}
	for i := range r.Handlers {
		h := &r.Handlers[i]
		if h.Runs, h.Refusals = m.runs[2*i], m.runs[2*i+1]; h.Sort == commandSort {
			now.runs, now.refusals = now.runs+h.Runs, now.refusals+h.Refusals
		}
	}
	if m.recent = append(m.recent[max(len(m.recent)-rateSamples, 0):], now); len(m.recent) > 1 {
		then := m.recent[0]
		seconds := now.at.Sub(then.at).Seconds()
		r.CommandsPerSecond, r.RefusalsPerSecond = float64(now.runs-then.runs)/seconds, float64(now.refusals-then.refusals)/seconds
	}
	for _, name := range m.migrations {
		r.Migrations = append(r.Migrations, fleet.Migration{Name: name, Level: m.service.migrations[name].level, Held: m.held[name]})
	}
	lags, finished := map[state.Consumer]fleet.ConsumerLag{}, make([][]route.Range, len(m.migrations))
	for group, g := range m.groups {
		if ranges, steady := g.steadySlots(group, m.founding); steady {
			r.Slots[group] = ranges
		}
		r.Outbox.Add(fleet.Outbox{Messages: g.Queued, Bytes: g.QueuedBytes, Age: g.age(g.OldestSent)})
		r.TimersLate = max(r.TimersLate, g.age(g.NextTimer))
		for _, lag := range g.Lags {
			sum := lags[lag.Consumer]
			sum.Add(fleet.ConsumerLag{Events: lag.Events, Lost: lag.Lost, Age: g.age(lag.Oldest)})
			sum.Feed, sum.Consumer = printable(lag.Feed), printable(lag.Name)
			lags[lag.Consumer] = sum
		}
		for i, d := range g.Migrations {
			r.Migrations[i].Keys += d.Visited
			finished[i] = route.Union(finished[i], d.Finished)
		}
	}
	for i := range r.Migrations {
		for _, slots := range finished[i] {
			r.Migrations[i].Finished = append(r.Migrations[i].Finished, [2]int{int(slots.First), int(slots.Last)})
		}
	}
	r.Consumers = slices.SortedFunc(maps.Values(lags), fleet.ConsumerLag.Compare)
	r.Consumers = r.Consumers[:min(len(r.Consumers), maxConsumers)]
	return r
}

// printable quotes a name if it is not safe for a terminal or a metric's label. Different names stay different.
func printable(name string) string {
	if quoted := strconv.Quote(name); quoted[1:len(quoted)-1] != name || name == "" {
		return quoted
	}
	return name
}
