package kit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit/internal/courier"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// groupsAtOnce is how many groups a client calls concurrently in an operation on all groups.
const groupsAtOnce = 16

// Client sends commands and queries to any key of a service. It is safe for concurrent use, and need not be closed.
type Client struct {
	groups groups
	admin  *fleet.Client // nil in a sandbox
	// moves has the moved slots that the client has learned of, from refusals or by its scout. learning is held to
	// change it.
	moves    atomic.Pointer[knownMoves]
	learning sync.Mutex
	scout    courier.Scout
	clocks   groupClocks
	lanes    sync.Map // laneID to *lane
}

// groups is what a client needs of a [route.Client].
type groups interface {
	Map(context.Context) (route.Map, error)
	Groups(context.Context) ([]afloat.GroupID, error)
	Write(context.Context, afloat.GroupID, afloat.Request) ([]byte, error)
	Read(context.Context, afloat.GroupID, []byte) ([]byte, error)
	Do(context.Context, afloat.GroupID, afloat.Request) (afloat.Result, error)
	Peek(ctx context.Context, group afloat.GroupID, minIndex uint64, query []byte) (afloat.Result, error)
	SetZone(string)
}

// Dial returns a client for a process that is not a host. cluster needs to list only some of the hosts. The client
// calls their admin ports with the certificate in the folder cluster.Certs, which may be a client's, a consumer's or
// an operator's. A call that the certificate does not allow fails with [fleet.ErrDenied]. Inside a host,
// [Host.Client] is faster.
func Dial(ctx context.Context, cluster fleet.Cluster) (*Client, error) {
	admin, err := fleet.NewClient(cluster, fleet.ClientOptions{})
	if err != nil {
		return nil, err
	}
	groups, err := route.Dial(ctx, admin)
	if err != nil {
		return nil, err
	}
	return &Client{groups: groups, admin: admin}, nil
}

// Before a client retries a refused call, it pauses for a quarter of the time that it has waited so far, within these
// bounds.
const minRefusedPause, maxRefusedPause = 2 * time.Millisecond, 250 * time.Millisecond

// atKey sends a call to the group that serves a key, and returns its outcome. It follows the key's slot if that has
// moved. It waits while no group serves the slot at the end of a move, or while the group's outbox is full, and retries
// an attempt that was refused as late. If ctx ends meanwhile, the error matches gaveUp.
func (c *Client) atKey(ctx context.Context, slots route.Map, key string, gaveUp error, send func(destination) ([]byte, error)) ([]byte, error) {
	slot, wasLate := route.SlotOf(key), false
	for waited := time.Duration(0); ; {
		known := c.knownMoves()
		slots.Moves = known.Moves
		group := slots.GroupOf(slot)
		outcome, err := state.Outcome(send(destination{group, known.generation}))
		switch {
		case err == nil:
			return outcome, nil
		case errors.Is(err, state.ErrElsewhere):
			slots.Moves = c.learn(func(moves route.Moves) route.Moves { return move.Learn(moves, group, outcome) }).Moves
		case errors.Is(err, state.ErrLate):
			if !wasLate { // The first late attempt usually just tells the client the time, so retry at once.
				wasLate = true
				continue
			}
		case errors.Is(err, state.ErrPutOff) || errors.Is(err, errRerouted):
			continue
		case !errors.Is(err, state.ErrOutboxFull):
			return outcome, err
		}
		pause := min(max(waited/4, minRefusedPause), maxRefusedPause)
		if waited += pause; slots.GroupOf(slot) != group && waited < maxRefusedPause {
			continue
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, fmt.Errorf("group %d: %w: %w: %w", group, err, ctx.Err(), gaveUp)
		}
	}
}

// Undelivered counts the messages between groups that are not yet known to have arrived. If it returns 0, every message
// that was sent before the call has arrived. Alert if it keeps growing: some group is down, or cannot keep up.
func (c *Client) Undelivered(ctx context.Context) (uint64, error) {
	slots, before, err := c.survey(ctx)
	for err == nil {
		var total atomic.Uint64
		err = eachGroup(ctx, before, func(ctx context.Context, group afloat.GroupID) error {
			queued, err := state.Number(c.groups.Read(ctx, group, state.Queued(slots)))
			total.Add(queued)
			return err
		})
		if err != nil || total.Load() > 0 {
			return total.Load(), err
		}
		var after move.Layout // A message may have moved to a group that was counted already.
		if _, after, err = c.survey(ctx); maps.EqualFunc(before, after, func(a, b move.State) bool { return a.Version == b.Version }) {
			break
		}
		before = after
	}
	return 0, err
}

// eachGroup calls f for every group of a layout, until one call fails.
func eachGroup(ctx context.Context, layout move.Layout, f func(context.Context, afloat.GroupID) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(groupsAtOnce)
	for group := range layout {
		all.Go(func() error {
			if err := f(ctx, group); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			}
			return nil
		})
	}
	return all.Wait()
}
