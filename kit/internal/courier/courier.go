// Package courier does what a host owes the groups that it leads: it delivers their messages, and writes a tick when something is due.
//
// All that it writes may be repeated, late or from a former leader without harm, so nothing here bears on safety but the order within a [lane].
// It runs a goroutine only while there is something to write, and keeps nothing for a group that has no work.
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
	// patience is how long one write is tried for, before the courier looks whether it is still needed.
	patience = 10 * time.Second
	// retryPause follows a write that has failed.
	retryPause = 100 * time.Millisecond
	// movePause follows one that has met a move of slots.
	movePause = 5 * time.Millisecond
	// closedPause is added after one to a group that waits for an operator, since each refused delivery takes room in its log.
	closedPause = 2 * time.Second
)

// Fleet is the courier's way to the groups.
type Fleet interface {
	Map(context.Context) (route.Map, error)
	Write(context.Context, afloat.GroupID, afloat.Request) ([]byte, error)
	// Now is [afloat.Group.Now] for a group of this host.
	Now(context.Context, afloat.GroupID) (time.Time, error)
	// Outbox is [state.DB.Outbox].
	Outbox(group afloat.GroupID, tenure, after, upTo uint64, visit func(state.Message) bool) error
}

// Courier is one host's. It is safe for concurrent use.
type Courier struct {
	log      *slog.Logger
	running  sync.WaitGroup
	complain rate.Sometimes

	// mu guards the rest, and every source, lane and destination.
	mu sync.Mutex
	// ctx, fleet and slots are set once Run has begun to work. The lanes of every source were filled by the present slots.
	ctx   context.Context
	fleet Fleet
	slots route.Map
	// sets has what the present slots give each group that was delivered to.
	sets map[afloat.GroupID]state.SlotSet
	// work has the last report of each replica with any, and leads the groups that this host leads.
	work         map[afloat.GroupID]state.Work
	leads        map[afloat.GroupID]bool
	sources      map[afloat.GroupID]*source
	destinations map[afloat.GroupID]*destination
	alarms       map[afloat.GroupID]*alarm
}

// New returns a courier that only takes notes until [Courier.Run] is called.
func New(log *slog.Logger) *Courier {
	return &Courier{
		log: log, complain: rate.Sometimes{Interval: patience}, work: map[afloat.GroupID]state.Work{}, leads: map[afloat.GroupID]bool{},
		sources: map[afloat.GroupID]*source{}, destinations: map[afloat.GroupID]*destination{}, alarms: map[afloat.GroupID]*alarm{},
		sets: map[afloat.GroupID]state.SlotSet{},
	}
}

// Run works until ctx ends, and returns once all of its goroutines have.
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

// Report takes what a replica on this host has to be done, whether or not it leads.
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

// SetLeads is for [afloat.Events.Leads], since the courier takes messages straight from this host's replica.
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

// spawn runs f on a goroutine of its own, with the lock held.
func (c *Courier) spawn(f func()) {
	c.running.Go(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		f()
	})
}

// unlocked runs f without the lock, which the caller holds.
func (c *Courier) unlocked(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
}

// try runs f without the lock, and reports whether it has succeeded. After a failure it pauses.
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
