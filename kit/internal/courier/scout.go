package courier

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

const (
	// scoutTime is how long a scout waits for one group's answer, and scoutsAtOnce how many groups it asks at a time.
	scoutTime, scoutsAtOnce = time.Second, 16
	// scoutGap is the least time between two inquiries after one group. No slot leaves a group while that is down, so
	// a second inquiry only makes up for replicas that lagged.
	scoutGap = 30 * time.Second
)

// Replicas is a [Scout]'s access to the service's groups.
type Replicas interface {
	Groups(context.Context) ([]afloat.GroupID, error)
	Peek(ctx context.Context, group afloat.GroupID, minIndex uint64, query []byte) (afloat.Result, error)
}

// Scout finds out where the slots of a group that is down have gone. A process usually learns of a move when the slot's
// earlier group refuses a request, and such a group refuses nothing. The zero Scout is ready, and safe for concurrent use.
type Scout struct {
	mu      sync.Mutex
	askedAt map[afloat.GroupID]time.Time
}

// Moves returns the moves that any replica of a silent group knows of, or else those that the other groups know of. It
// returns none if it has asked recently. The reads are stale, so they need no quorum and wake no group. A move that is out
// of date only costs a refusal.
func (s *Scout) Moves(ctx context.Context, replicas Replicas, slots route.Map, silent afloat.GroupID) (known route.Moves) {
	if !s.isDue(silent) {
		return nil
	}
	var mu sync.Mutex
	ask := func(group afloat.GroupID) error {
		ctx, cancel := context.WithTimeout(ctx, scoutTime)
		defer cancel()
		res, err := replicas.Peek(ctx, group, 0, state.Moves(slots))
		encoded, err := state.Outcome(res.Data, err)
		if err != nil {
			return err
		}
		theirs, err := move.Decode(encoded)
		mu.Lock()
		defer mu.Unlock()
		known = known.Merge(theirs.Moves)
		return err
	}
	if ask(silent) == nil {
		return known
	}
	others, _ := replicas.Groups(ctx) // Without them, nothing is learned.
	var asking errgroup.Group
	asking.SetLimit(scoutsAtOnce)
	for _, group := range others {
		if group != silent {
			asking.Go(func() error { return ask(group) })
		}
	}
	_ = asking.Wait() // Any answer helps.
	return known
}

func (s *Scout) isDue(group afloat.GroupID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, asked := s.askedAt[group]; asked && time.Since(at) < scoutGap {
		return false
	} else if s.askedAt == nil {
		s.askedAt = map[afloat.GroupID]time.Time{}
	}
	s.askedAt[group] = time.Now()
	return true
}
