package kit

import (
	"context"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// A write to a cursor can be held up for any time, as in the socket of a frozen host, and its sender may be long gone. It
// must not then undo a later Seek, Skip or Drop, which may come from another process. So all writes to one cursor share
// one client id, and each is numbered by an index that the group's log had reached before it was sent. A later write has
// no lower number, and tells the group that all lower ones are done. The group's table of request ids then refuses the
// late write, also after it has forgotten that client.

// cursor is one consumer's place in one group's part of a feed. It is not safe for concurrent use.
type cursor struct {
	client         *Client
	slots          route.Map
	group          afloat.GroupID
	feed, consumer string
	// index is that of the answer to the last write, or 0.
	index uint64
}

func (f *Feed[E]) cursorIn(client *Client, slots route.Map, group afloat.GroupID, consumer string) *cursor {
	return &cursor{client: client, slots: slots, group: group, feed: f.name, consumer: consumer}
}

// eachCursor calls visit with a consumer's cursor in every group that has or has had slots.
func (f *Feed[E]) eachCursor(ctx context.Context, client *Client, consumer string, visit func(context.Context, *cursor) error) error {
	slots, layout, err := client.survey(ctx)
	if err != nil {
		return err
	}
	return eachGroup(ctx, layout, func(ctx context.Context, group afloat.GroupID) error {
		return visit(ctx, f.cursorIn(client, slots, group, consumer))
	})
}

func (c *cursor) unread(ctx context.Context) (state.Unread, error) {
	return c.unreadBy(ctx, c.consumer)
}

func (c *cursor) unreadBy(ctx context.Context, consumer string) (state.Unread, error) {
	return state.UnreadIn(c.client.groups.Read(ctx, c.group, state.UnreadQuery(c.slots, c.feed, consumer)))
}

// waitsBefore returns what a consumer must have handled before one of the group's events. A host of version 0.1.0 cannot
// tell, and denies the query or calls it malformed.
func (c *cursor) waitsBefore(ctx context.Context, event uint64) ([]state.Wait, error) {
	waits, err := state.WaitsIn(c.client.groups.Read(ctx, c.group, state.WaitsBefore(c.slots, c.feed, c.consumer, event)))
	if errors.Is(err, afloat.ErrInvalid) {
		return nil, nil
	}
	return waits, err
}

// write writes an entry, after which no earlier write to the cursor takes effect. The entry may be applied more than once
// during the call.
func (c *cursor) write(ctx context.Context, req afloat.Request) (result []byte, _ error) {
	for {
		isFresh := c.index == 0
		if isFresh {
			reached, err := c.client.groups.Peek(ctx, c.group, route.Latest, state.Queued(c.slots))
			if err != nil {
				return nil, err
			}
			c.index = reached.Index
		}
		req.ID = afloat.RequestID{Client: state.WriterOf(c.feed, c.consumer), Seq: c.index + 1, Done: c.index + 1, After: c.index}
		res, err := c.client.groups.Do(ctx, c.group, req)
		if c.index = res.Index; err == nil {
			return res.Data, nil
		}
		c.index = 0
		// Another write may have taken the number or a higher one. After a forced recovery, an old index is invalid.
		overtaken := errors.Is(err, afloat.ErrTooOld) || errors.Is(err, afloat.ErrIDReused) || errors.Is(err, afloat.ErrResultLost)
		if !overtaken && (isFresh || ctx.Err() != nil) {
			return nil, err
		}
	}
}

func (c *cursor) apply(ctx context.Context, entry []byte) error {
	_, err := state.Outcome(c.write(ctx, afloat.Request{Command: entry}))
	return err
}

func (c *cursor) advance(ctx context.Context, past, origin uint64) error {
	return c.apply(ctx, state.Advance(c.slots, c.feed, c.consumer, past, origin))
}

func (c *cursor) delete(ctx context.Context, consumer string) error {
	_, err := state.Outcome(c.write(ctx, afloat.Request{Command: state.DropConsumer(c.slots, c.feed, consumer), Frees: true}))
	return err
}

// In a full feed, each new event drops the oldest. A cursor that was set to the oldest event would have fallen behind
// again before its consumer had read it. So Skip leaves the cursor where it is, and stores a pardon: a second cursor at
// the same place, under a name of its own. When the consumer next reads, it uses the pardon up, and begins with the
// events of that very read. A pardon counts only while the cursor has not moved.

// pardon lets the consumer skip the events that are dropped until it next reads them, if it has fallen behind.
func (c *cursor) pardon(ctx context.Context) error {
	u, err := c.unread(ctx)
	if err == nil && u.Lost > 0 { // No origin is needed to seek an event that is gone.
		err = c.apply(ctx, state.Seek(c.slots, c.feed, state.PardonOf(c.consumer), state.Place{Number: u.Cursor()}))
	}
	return err
}

// next returns the consumer's next events. It fails with [ErrFellBehind] if the consumer has missed some, and has no
// pardon for that.
func (c *cursor) next(ctx context.Context) (state.Unread, error) {
	u, err := c.unread(ctx)
	for err == nil && u.Lost > 0 {
		var pardon state.Unread
		at := u.Cursor()
		if pardon, err = c.unreadBy(ctx, state.PardonOf(c.consumer)); err != nil || !pardon.New && pardon.Cursor() == at {
			break
		}
		if u, err = c.unread(ctx); err == nil && u.Cursor() == at { // Otherwise the pardon has just been used.
			err = fmt.Errorf("%w: group %d has dropped events %d to %d", ErrFellBehind, c.group, at+1, u.After)
		}
	}
	return u, err
}

// usePardon moves the cursor past the events that the consumer has missed, if any.
func (c *cursor) usePardon(ctx context.Context, u state.Unread) error {
	if u.Lost == 0 {
		return nil
	} else if err := c.advance(ctx, u.After, u.DroppedOrigin); err != nil {
		return err
	}
	return c.dropPardon(ctx)
}

func (c *cursor) dropPardon(ctx context.Context) error {
	return c.delete(ctx, state.PardonOf(c.consumer))
}
