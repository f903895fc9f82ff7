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
	// scoutGap is the least time between two inquiries. No slot leaves a group while that is down, so one is usually
	// enough.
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
	askedAt time.Time
}

// Moves returns the moves that the groups know of, or none if it has asked recently. It asks all groups, since a silent
// group's last replica may have missed a move. The reads are stale, so they need no quorum and wake no group. A move that
// is out of date only costs a refusal.
func (s *Scout) Moves(ctx context.Context, replicas Replicas, slots route.Map) (known route.Moves) {
	if !s.isDue() {
		return nil
	}
	var mu sync.Mutex
	var heard route.Moves
	var asking errgroup.Group
	asking.SetLimit(scoutsAtOnce)
	groups, _ := replicas.Groups(ctx) // Without them, nothing is learned.
	for _, group := range groups {
		asking.Go(func() error {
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
			heard = append(heard, theirs.Moves...)
			return err
		})
	}
	_ = asking.Wait() // Any answer helps.
	known, _ = known.Update(heard)
	return known
}

func (s *Scout) isDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.askedAt.IsZero() && time.Since(s.askedAt) < scoutGap {
		return false
	}
	s.askedAt = time.Now()
	return true
}
