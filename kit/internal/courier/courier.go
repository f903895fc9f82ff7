// Package courier does a host's background work for the kit groups that it leads. It delivers the messages in their
// outboxes to other groups. It also writes a tick, an entry that advances a group's time, when a timer or the expiry of
// idempotency keys is due.
//
// Every entry that it writes is harmless if it is repeated, late or from a former leader. So the only thing here that
// safety depends on is the order of the messages within a [lane]. The courier runs a goroutine only while there is
// something to write, and keeps nothing for a group that has no work.
package courier

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

const (
	// patience is the timeout of one write. After it, the courier checks whether the write is still needed.
	patience = 10 * time.Second
	// retryPause is the pause after a failed write.
	retryPause = 100 * time.Millisecond
	// movePause is the pause after a write that was refused because slots are moving.
	movePause = 5 * time.Millisecond
	// closedPause is a further pause after a write to a group that waits for an operator after a forced recovery. It is
	// long because each refused delivery takes room in that group's log.
	closedPause = 2 * time.Second
)

// Fleet is the courier's access to the service's groups.
type Fleet interface {
	Replicas
	Map(context.Context) (route.Map, error)
	Write(context.Context, afloat.GroupID, afloat.Request) ([]byte, error)
	// Now returns the current time of a group that has a replica on this host: see [afloat.Group.Now].
	Now(context.Context, afloat.GroupID) (time.Time, error)
	// Outbox visits, in order, the undelivered messages of this host's replica of a group: see [state.DB.Outbox].
	Outbox(group afloat.GroupID, tenure, after, upTo uint64, visit func(state.Message) bool) error
}

// Courier delivers messages and fires timers for the groups that one host leads. It is safe for concurrent use.
type Courier struct {
	log      *slog.Logger
	running  sync.WaitGroup
	complain rate.Sometimes
	scout    Scout

	// mu guards the fields below, and every source, lane and destination.
	mu sync.Mutex
	// ctx, fleet and slots are set once Run has started. slots maps slots to groups. When it changes, every source is
	// rebuilt, so all lanes always follow the current map.
	ctx   context.Context
	fleet Fleet
	slots route.Map
	// sets caches the slots that each receiving group has according to the current map.
	sets map[afloat.GroupID]state.SlotSet
	// work has the latest report of each replica that has work to do. leads has the groups that this host leads.
	work         map[afloat.GroupID]state.Work
	leads        map[afloat.GroupID]bool
	sources      map[afloat.GroupID]*source
	destinations map[afloat.GroupID]*destination
	alarms       map[afloat.GroupID]*alarm
}

// New returns a courier. Until [Courier.Run] is called, it only records what is reported to it.
func New(log *slog.Logger) *Courier {
	return &Courier{
		log: log, complain: rate.Sometimes{Interval: patience}, work: map[afloat.GroupID]state.Work{}, leads: map[afloat.GroupID]bool{},
		sources: map[afloat.GroupID]*source{}, destinations: map[afloat.GroupID]*destination{}, alarms: map[afloat.GroupID]*alarm{},
		sets: map[afloat.GroupID]state.SlotSet{},
	}
}

// Run delivers messages and writes ticks until ctx ends. It returns once all of its goroutines have exited.
func (c *Courier) Run(ctx context.Context, fleet Fleet) {
	slots, err := fleet.Map(ctx)
	if err != nil { // No command can have run in a fleet that has no slots.
		<-ctx.Done()
		return
	}
	c.mu.Lock()
	c.ctx, c.fleet, c.slots = ctx, fleet, slots
	for group, w := range c.work {
		c.attend(group, w)
	}
	c.mu.Unlock()

	<-ctx.Done()
	c.mu.Lock()
	for group := range c.leads {
		c.abandon(group)
	}
	c.mu.Unlock()
	c.running.Wait()
}

// Report records the work that a replica on this host has for its leader, and starts on it if this host leads the
// group. Followers report too, so that the work is known if they are elected.
func (c *Courier) Report(group afloat.GroupID, w state.Work) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := w
	if kept.Sent, kept.SentAfter, kept.WasEmpty = nil, w.Seq, false; w.Queued || w.Due != state.Never {
		c.work[group] = kept
	} else {
		delete(c.work, group)
	}
	c.attend(group, w)
}

// SetLeads records whether this host leads a group. Call it from [afloat.Events.Leads], which implies a trusted state,
// because the courier reads messages directly from this host's replica.
func (c *Courier) SetLeads(group afloat.GroupID, leads bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.abandon(group); !leads {
		return
	}
	c.leads[group] = true
	if w, found := c.work[group]; found {
		c.attend(group, w)
	}
}

func (c *Courier) abandon(group afloat.GroupID) {
	delete(c.leads, group)
	c.dropSource(group)
	c.dropAlarm(group)
}

func (c *Courier) attend(group afloat.GroupID, w state.Work) {
	if c.ctx != nil && c.leads[group] && c.ctx.Err() == nil {
		c.takeMessages(group, w)
		c.setAlarm(group, w.Due)
	}
}

// spawn runs f on a new goroutine, with c.mu held.
func (c *Courier) spawn(f func()) {
	c.running.Go(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		f()
	})
}

// unlocked releases c.mu, which the caller holds, while it runs f.
func (c *Courier) unlocked(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
}

// try runs f with a timeout and without c.mu, and reports whether it succeeded. After a failure it pauses before it
// returns.
func (c *Courier) try(what string, group afloat.GroupID, f func(context.Context) error) (succeeded bool) {
	c.unlocked(func() {
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		defer cancel()
		err := f(ctx)
		if succeeded = err == nil; succeeded || c.ctx.Err() != nil {
			return
		}
		if errors.Is(err, state.ErrElsewhere) || errors.Is(err, state.ErrStaleTenure) {
			sleep(c.ctx, movePause)
			return
		}
		c.complain.Do(func() { c.log.Warn("cannot "+what+" yet, and will go on trying", "group", group, "err", err) })
		if errors.Is(err, move.ErrClosed) {
			sleep(c.ctx, closedPause)
		}
		sleep(c.ctx, retryPause)
	})
	return succeeded
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
