package kit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// ErrFellBehind means that a group has dropped events of a feed which a consumer had not handled. See [Feed.Skip].
var ErrFellBehind = errors.New("the consumer has fallen off the feed")

// A consumer that must poll pauses between tries. The pause doubles from minPoll to maxPoll.
const minPoll, maxPoll = 10 * time.Millisecond, time.Second

// Feed is a log of events that handlers publish, and that consumers outside the service follow. Each group keeps the
// newest 64 MiB of a feed, whether or not anybody has read them. [Feed.Retain] changes that.
type Feed[E any] struct {
	name   string
	events *codec[E]
}

// Event is what a handler has published.
type Event[E any] struct {
	// Name identifies the event, and is the same whenever the event is delivered again, so use it to drop duplicates.
	// No other event of the feed has it, even after a restore or a forced recovery. It has at most 58 letters, digits
	// and hyphens.
	Name string `json:"name"`
	// Group and Number are the event's position. Each group numbers its events from 1, without gaps. If a restore or
	// a forced recovery loses events, new events reuse their numbers.
	Group  afloat.GroupID `json:"group"`
	Number uint64         `json:"number"`
	// Time, Key, ID and TraceParent are those of the [Tx] in which the event was published.
	Time        time.Time `json:"time"`
	Key         string    `json:"key"`
	ID          string    `json:"id,omitempty"`
	TraceParent string    `json:"traceparent,omitempty"`
	Value       E         `json:"value"`
}

// NewFeed declares a feed.
func NewFeed[E any](s *Service, name string) *Feed[E] {
	events := newCodec[E]()
	declare(s, &s.feeds, "feed", name, struct{}{})
	return &Feed[E]{name, events}
}

// Publish adds an event of up to 4 MiB to the feed. A command that is refused publishes nothing, and nor does a retry.
func (f *Feed[E]) Publish(tx *Tx, event E) {
	tx.tx.Publish(f.name, f.events.encode(tx.tracedBuffer(), event))
}

// Follow calls handle with the events that a consumer has not handled yet. It returns when ctx ends, when handle
// fails, or with [ErrFellBehind]. The calls come one at a time, and each has events of one group, in order. Each
// key's events are in order too, even if the key has moved to another group.
//
// Delivery is at least once. The groups keep a cursor under the consumer's name, and advance it after handle has
// returned nil. After a crash or a restore, or while two processes follow under one name, some events come again:
// recognise them by [Event.Name].
//
// A new consumer begins with the oldest events that are kept, once every group has answered. A field that this
// build's E lacks is left out. The hosts tell Follow which groups have new events, so an idle group costs almost
// nothing.
func (f *Feed[E]) Follow(ctx context.Context, client *Client, consumer string, handle func([]Event[E]) error) error {
	slots, err := client.groups.Map(ctx)
	if err != nil {
		return err
	}
	isNew, err := f.enrol(ctx, client, slots, consumer)
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	turn := make(chan struct{}, 1)
	inTurn := func(events []Event[E]) error {
		select {
		case turn <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := handle(events)
		if err == nil { // After an error nobody else gets a turn.
			<-turn
		}
		return err
	}
	shared := &hands{holding: map[afloat.GroupID]bool{}, skipped: map[afloat.GroupID]uint64{}}
	var followed sync.Map // afloat.GroupID to the channel that tells its follower of news
	var follow func(afloat.GroupID) chan struct{}
	follow = func(group afloat.GroupID) chan struct{} {
		found, known := followed.LoadOrStore(group, make(chan struct{}, 1))
		news := found.(chan struct{}) //nolint:forcetypeassert // nothing else is put there
		if !known {
			all.Go(func() error {
				return followGroup(ctx, f.cursorIn(client, slots, group, consumer), isNew, shared, news, follow, inTurn)
			})
		}
		return news
	}
	for group := range afloat.GroupID(slots.Founded) {
		follow(group + 1)
	}
	if client.admin != nil {
		all.Go(func() error {
			client.hearNews(ctx, f.name, func(group afloat.GroupID) {
				select {
				case follow(group) <- struct{}{}:
				default:
				}
			})
			return ctx.Err()
		})
	}
	return all.Wait()
}

var errEnrolled = errors.New("the consumer has a cursor")

// enrol starts a new consumer at the oldest events that are kept. A consumer is new if none of the service's initial
// groups has a cursor for it. Once it is enrolled, it is owed every event of any group that has no cursor for it, such
// as a group that a split adds. So it is told if such a group has dropped events, and no cursor needs to move with a
// slot.
func (f *Feed[E]) enrol(ctx context.Context, client *Client, slots route.Map, consumer string) (isNew bool, _ error) {
	all, asking := errgroup.WithContext(ctx)
	for group := range afloat.GroupID(slots.Founded) {
		all.Go(func() error {
			u, err := f.cursorIn(client, slots, group+1, consumer).unread(asking)
			if err == nil && !u.New {
				return errEnrolled
			}
			return err
		})
	}
	switch err := all.Wait(); {
	case errors.Is(err, errEnrolled):
		return false, nil
	case err != nil:
		return false, err
	}
	return true, f.Skip(ctx, client, consumer)
}

// rest sleeps for *pause, and then doubles *pause, up to maxPoll.
func rest(ctx context.Context, pause *time.Duration) error {
	defer func() { *pause = min(2**pause, maxPoll) }()
	return sleep(ctx, *pause)
}

// awaitNews returns once the group may have more events. In a sandbox, which has no hosts to announce new events, it
// just pauses.
func (c *cursor) awaitNews(ctx context.Context, news <-chan struct{}, pause *time.Duration) error {
	if c.client.admin == nil {
		return rest(ctx, pause)
	}
	select {
	case <-news:
	case <-time.After(longestQuiet/2 + rand.N(longestQuiet/2)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// followGroup follows one group's part of a feed, and calls follow for each group that has taken slots from it. isNew
// means that the consumer has just been enrolled.
func followGroup[E any](ctx context.Context, c *cursor, isNew bool, shared *hands,
	news <-chan struct{}, follow func(afloat.GroupID) chan struct{}, handle func([]Event[E]) error,
) error {
	before := order{shared, map[afloat.GroupID]uint64{}}
	for pause := minPoll; ; {
		u, err := c.next(ctx)
		if isNew && !u.New && errors.Is(err, ErrFellBehind) { // The feed has filled up since the consumer was enrolled.
			if err = c.pardon(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		for _, taker := range u.Takers {
			follow(taker)
		}
		if len(u.Events) == 0 {
			isNew = false
			if err := c.awaitNews(ctx, news, &pause); err != nil {
				return err
			}
			continue
		}
		if hasPaused, err := before.await(ctx, c, u); err != nil {
			return err
		} else if hasPaused || !shared.take(c.group, u.After) { // Those events may have been dropped by now.
			continue
		}
		isNew = false
		if err := c.usePardon(ctx, u); err != nil {
			return err
		}
		if pause, err = minPoll, handleUnread(ctx, c, u, handle); err != nil {
			return err
		}
		shared.release(c.group)
	}
}

// handleUnread hands some events to the consumer, and moves its cursor past them.
func handleUnread[E any](ctx context.Context, c *cursor, u state.Unread, handle func([]Event[E]) error) error {
	events, number := make([]Event[E], len(u.Events)), u.After
	for i, e := range u.Events {
		number++
		trace, value := state.SplitTrace(e.Payload)
		events[i] = Event[E]{
			Name: fmt.Sprintf("%d-%d-%016x", c.group, number, e.Origin), Group: c.group, Number: number,
			Time: time.Unix(0, int64(e.Time)).UTC(), Key: e.Key, ID: e.ID, TraceParent: formatTrace(trace),
		}
		if err := clientDecoder.Unmarshal(value, &events[i].Value); err != nil {
			return fmt.Errorf("this build's %T cannot hold event %s: %w", events[i].Value, events[i].Name, err)
		}
	}
	if err := handle(events); err != nil {
		return err
	}
	return c.advance(ctx, number, u.Events[len(events)-1].Origin)
}

// Skip lets a consumer that has fallen behind go on with the oldest events that are kept when it next follows the feed. It
// never gets those that were dropped.
func (f *Feed[E]) Skip(ctx context.Context, client *Client, consumer string) error {
	if err := f.eachCursor(ctx, client, consumer, func(ctx context.Context, c *cursor) error { return c.pardon(ctx) }); err != nil {
		return err
	}
	// A new consumer gets its cursors only now, since the first of them ends its being new, even if this call is interrupted.
	return f.eachCursor(ctx, client, consumer, func(ctx context.Context, c *cursor) error { return c.advance(ctx, 0, 0) })
}

// Drop deletes the cursors of a consumer that has stopped for good, so that status and the metrics no longer show it.
// A later consumer of the same name starts as a new one.
func (f *Feed[E]) Drop(ctx context.Context, client *Client, consumer string) error {
	return f.eachCursor(ctx, client, consumer, func(ctx context.Context, c *cursor) error {
		if err := c.dropPardon(ctx); err != nil {
			return err
		}
		return c.delete(ctx, consumer)
	})
}

// Retain sets how many bytes of the feed each group keeps from now on. The groups store that, so one call is enough.
func (f *Feed[E]) Retain(ctx context.Context, client *Client, bytes uint64) error {
	// These writes are ordered as those to a cursor are, so that a late one cannot undo this.
	return f.eachCursor(ctx, client, state.Retainer, func(ctx context.Context, c *cursor) error {
		return c.apply(ctx, state.Retain(c.slots, f.name, bytes))
	})
}
