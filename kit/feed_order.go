package kit

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
)

// This file keeps a key's events in order across a move. [Feed.Follow] reads each group on a goroutine of its own, and
// that of the taker waits until the giver's earlier events have been handled, or are gone and may be skipped.

// hands settles, among the goroutines of one call of Follow, whether dropped events are skipped. A giver's goroutine may
// have read them just before they were dropped.
type hands struct {
	mu sync.Mutex
	// holding has the groups of which some events are on their way to the handler. skipped has, for each group, the last
	// event that another group's goroutine has gone on without.
	holding map[afloat.GroupID]bool
	skipped map[afloat.GroupID]uint64
}

// take reports whether the events after a number may still be handled. If so, none is skipped until release.
func (h *hands) take(group afloat.GroupID, after uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.holding[group] = after >= h.skipped[group]
	delete(h.skipped, group) // The next read is a later one.
	return h.holding[group]
}

func (h *hands) release(group afloat.GroupID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.holding, group)
}

// skip reports whether the dropped events up to a number are certain not to be handled.
func (h *hands) skip(group afloat.GroupID, upTo uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.holding[group] {
		h.skipped[group] = max(h.skipped[group], upTo)
	}
	return !h.holding[group]
}

// order is what one group's goroutine knows of the events that must come before its own.
type order struct {
	*hands
	// met has, for each other group, the highest event that needs no waiting.
	met map[afloat.GroupID]uint64
}

// await returns once the consumer has handled or skipped the events in other groups that must come before those in u.
func (o order) await(ctx context.Context, c *cursor, u state.Unread) (hasPaused bool, _ error) {
	for waits, pause := slices.Clone(u.Waits), minPoll; len(waits) > 0; {
		wait, other := waits[0], *c
		if other.group = wait.Group; wait.Group == c.group || o.met[wait.Group] >= wait.Number {
			waits = waits[1:]
			continue
		}
		giver, err := other.next(ctx)
		// After a forced recovery, the giver may have lost the awaited events, and given their numbers to new ones, which
		// may be waiting for these. Every event that is really awaited is no later than these.
		areAhead := giver.After < wait.Number && len(giver.Events) > 0 && giver.Events[0].Time <= u.Events[0].Time
		switch {
		// A cursor seems to be behind while the oldest events are being handled. Only the giver's goroutine can tell.
		case errors.Is(err, ErrFellBehind) || err == nil && (areAhead || giver.Lost > 0 && !o.skip(wait.Group, giver.After)):
			hasPaused, err = true, rest(ctx, &pause)
		case err == nil && giver.Lost > 0:
			// The consumer skips the awaited events. So it has not waited for those that come before them, in yet other groups.
			var earlier []state.Wait
			earlier, err = other.waitsBefore(ctx, min(wait.Number, giver.After+1))
			waits, o.met[wait.Group] = append(waits, earlier...), wait.Number
		case err == nil:
			o.met[wait.Group] = wait.Number
		}
		if err != nil {
			return hasPaused, err
		}
	}
	return hasPaused, nil
}
