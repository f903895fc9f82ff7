package kit

import (
	"context"
	"errors"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// Position is a point in the history of a key, with which [Query.Peek] reads your own writes. It may be stored, or
// passed to another process. It is not valid across a restore or a forced recovery.
type Position struct {
	Group afloat.GroupID `json:"group"`
	Index uint64         `json:"index"`
}

// DoWithPosition is [Command.Do], and also returns a position that covers the command, for [Query.Peek].
func (c *Command[C, R]) DoWithPosition(ctx context.Context, client *Client, key, id string, command C) (result R, at Position, err error) {
	result, err = c.do(ctx, client, key, id, command, &at)
	return result, at, err
}

// Peek is a stale read on the nearest replica, which may be a read-only one: see [route.Client.Peek]. It sees
// everything up to atLeast, which must be a position of the same key, and may miss anything later. With the zero
// position, its answer may be arbitrarily old.
//
// It returns a position that covers what it saw. Pass that to the next call, and the key's state never seems to go
// back.
func (q *Query[Q, R]) Peek(ctx context.Context, client *Client, key string, atLeast Position, query Q) (result R, at Position, err error) {
	at, refused := atLeast, false
	result, err = q.ask(ctx, client, key, query, func(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
		// If the key has moved, the position's index belongs to another group's log, and a lagging replica may not know
		// where the key is. A linearizable read solves both.
		minIndex := atLeast.Index
		if refused || atLeast.Group != group && atLeast.Group != 0 {
			minIndex = route.Latest
		}
		res, err := client.groups.Peek(ctx, group, minIndex, query)
		if refused = true; err == nil {
			at = Position{group, res.Index}
		}
		return res.Data, err
	})
	if _, isAnswer := errors.AsType[Refusal](err); err != nil && !isAnswer {
		at = atLeast
	}
	return result, at, err
}

// SetZone says where a client from [Dial] is, so that [Query.Peek] prefers the replicas in that zone.
func (c *Client) SetZone(zone string) { c.groups.SetZone(zone) }
