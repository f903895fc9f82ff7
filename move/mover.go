package move

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// Groups is how movers and operators reach a service's groups.
type Groups interface {
	// Step writes a request to a group, wrapped so that the group's state machine passes the command to
	// [Replica.Apply]. The command may be applied more than once.
	Step(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error)
	// State reads a group's [Replica.Encoded] linearizably.
	State(ctx context.Context, group afloat.GroupID) ([]byte, error)
	// Map returns the map of slots to groups, and Groups lists the service's groups, as the methods of [route.Client]
	// do.
	Map(ctx context.Context) (route.Map, error)
	Groups(ctx context.Context) ([]afloat.GroupID, error)
}

const (
	// After a failed attempt, the mover pauses. The pause doubles from minPause to maxPause.
	minPause, maxPause = 5 * time.Millisecond, time.Second
	// maxFailures is how many attempts one host makes before it undoes a move.
	maxFailures = 6
)

// Mover carries out the moves of slots out of the groups that its host leads, and makes those groups delete the rows
// that they no longer own. The only thing in it that safety depends on is the order of the steps in an attempt. It is
// safe for concurrent use.
type Mover struct {
	// BeforeSettling, unless nil, is called for a recovered group that holds its messages ([HoldMessages]), before the
	// group serves again. all has the service's groups. If it fails, it is called again later. Set it before
	// [Mover.Run].
	BeforeSettling func(ctx context.Context, recovered afloat.GroupID, all Layout) error

	log     *slog.Logger
	running sync.WaitGroup

	mu sync.Mutex
	// ctx and groups are set by Run.
	ctx    context.Context
	groups Groups
	// pending has the replicas that have work for a mover, such as a move or rows to delete. working has the function
	// that cancels the work on each of those groups that this host leads.
	pending map[afloat.GroupID]*Replica
	leads   map[afloat.GroupID]bool
	working map[afloat.GroupID]context.CancelFunc
	// closed has the state of each replica that, after a forced recovery, does not yet know its slots, or waits for an
	// operator to reopen them.
	closed map[afloat.GroupID]*State
}

// NewMover returns a mover. Until [Mover.Run] is called, it only records what is reported to it.
func NewMover(log *slog.Logger) *Mover {
	return &Mover{
		log: log, pending: map[afloat.GroupID]*Replica{}, leads: map[afloat.GroupID]bool{},
		working: map[afloat.GroupID]context.CancelFunc{}, closed: map[afloat.GroupID]*State{},
	}
}

// Run carries out moves until ctx ends. It returns once all of its goroutines have exited.
func (m *Mover) Run(ctx context.Context, groups Groups) {
	m.mu.Lock()
	m.ctx, m.groups = ctx, groups
	for group := range m.pending {
		m.attend(group)
	}
	m.mu.Unlock()
	<-ctx.Done()
	m.mu.Lock()
	m.ctx = nil
	m.mu.Unlock()
	m.running.Wait()
}

// Report tells the mover to look at a replica on this host. Call it when the replica has been opened or closed, and
// when [Replica.Written] returns true. It does not block.
func (m *Mover) Report(r *Replica) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if old := m.pending[r.group]; old != nil && old != r { // A machine in memory may be dropped without being closed.
		delete(m.pending, r.group)
		m.attend(r.group)
	}
	s := r.written.Load()
	if delete(m.closed, r.group); s != nil && (s.InDoubt || s.awaitsOperator()) {
		m.closed[r.group] = s
	}
	if s != nil && (s.InDoubt || s.Out.Phase != Idle || len(s.Trash) > 0) {
		m.pending[r.group] = r
	} else {
		delete(m.pending, r.group)
	}
	m.attend(r.group)
}

// SetLeads records whether this host leads a group. Call it from [afloat.Events.Leads], which implies a trusted state,
// because the mover copies rows directly from this host's replica. It does not block.
func (m *Mover) SetLeads(group afloat.GroupID, leads bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.leads, group); leads {
		m.leads[group] = true
	}
	m.attend(group)
}

// attend starts a group's goroutine if the group has work and this host leads it, and otherwise stops that goroutine.
// The caller holds m.mu.
func (m *Mover) attend(group afloat.GroupID) {
	r, stop := m.pending[group], m.working[group]
	switch wanted := m.ctx != nil && r != nil && m.leads[group]; {
	case wanted && stop == nil:
		ctx, stop := context.WithCancel(m.ctx)
		m.working[group] = stop
		m.running.Go(func() { m.work(ctx, r) })
	case !wanted && stop != nil:
		stop()
		delete(m.working, group)
	}
}

// work takes a group's steps until ctx ends. attend cancels ctx once there is nothing left to do.
func (m *Mover) work(ctx context.Context, r *Replica) {
	failures, pause := 0, minPause
	var undoFor error
	for s := r.written.Load(); s != nil && ctx.Err() == nil; s = r.written.Load() {
		if s.InDoubt && len(s.Trash) == 0 {
			m.settle(ctx, r.group)
			continue
		}
		a := attempt{writer: writer{groups: m.groups}, replica: r}
		var err error
		if s.InDoubt || s.Out.Phase == Idle || len(s.Trash) > 0 && s.Out.Phase != Frozen && s.Out.Phase != Given {
			_, err = a.write(ctx, r.group, entry{Step: sweep})
		} else if err = a.run(ctx, undoFor); err == nil {
			failures, undoFor = 0, nil
		}
		if err == nil || ctx.Err() != nil {
			pause = minPause
			continue
		}
		if !errors.Is(err, errBusy) {
			m.log.Warn("an attempt to move slots has failed", "group", r.group, "err", err)
			if failures++; failures >= maxFailures {
				undoFor = err
			}
		}
		if s = r.written.Load(); s != nil && s.Out.Phase == Frozen { // Retry soon, since the next attempt unfreezes the slots.
			pause = minPause
		}
		sleep(ctx, pause)
		pause = min(2*pause, maxPause)
	}
}

func (m *Mover) settle(ctx context.Context, group afloat.GroupID) {
	w := writer{groups: m.groups}
	switch before, after, err := w.settle(ctx, group, time.Now(), m.BeforeSettling); {
	case err == nil && before.InDoubt:
		m.log.Warn("a recovered group has learned which slots are its own", "group", group, "had", before.Owned, "has", after.Owned, "closed", after.Closed)
	case err != nil && ctx.Err() == nil:
		m.log.Warn("a recovered group serves no slot until every other group has answered it", "group", group, "err", err)
		sleep(ctx, maxPause)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
