package kit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// silence is how long a request waits for its group before the client checks whether the key has moved elsewhere.
const silence = 3 * time.Second

// errRerouted ends a request that waits for a silent group, because the client has since heard of moves.
var errRerouted = errors.New("the group is silent, and slots have moved")

// knownMoves are the moves that a client has heard of. Each new value has a higher generation.
type knownMoves struct {
	route.Moves
	generation uint64
}

// learn replaces the known moves by what update makes of them.
func (c *Client) learn(update func(route.Moves) route.Moves) knownMoves {
	c.learning.Lock()
	defer c.learning.Unlock()
	known := c.knownMoves()
	if moves := update(known.Moves); !slices.Equal(moves, known.Moves) {
		known = knownMoves{moves, known.generation + 1}
		c.moves.Store(&known)
	}
	return known
}

func (c *Client) knownMoves() knownMoves {
	if known := c.moves.Load(); known != nil {
		return *known
	}
	return knownMoves{}
}

// destination is the group that has a key, according to one generation of the known moves.
type destination struct {
	group      afloat.GroupID
	generation uint64
}

// unlessMoved sends a request, and gives it up with errRerouted if its group is silent and the client has heard of later
// moves. A write may then still take effect.
func unlessMoved[R any](ctx context.Context, c *Client, slots route.Map, to destination, send func(context.Context) (R, error)) (R, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watch := time.AfterFunc(silence, func() {
		for ; ctx.Err() == nil; _ = sleep(ctx, silence) {
			found := c.scout.Moves(context.WithoutCancel(ctx), c.groups, slots)
			if c.learn(found.Merge).generation != to.generation {
				cancel(errRerouted)
			}
		}
	})
	defer watch.Stop()
	answer, err := send(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errRerouted) {
		err = errRerouted
	}
	return answer, err
}
