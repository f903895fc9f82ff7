package state

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// Replicas are compared by a running checksum of their rows (head.sum), and not by the rows themselves. The scrub
// checks that the stored rows really add up to that checksum. It also reads every row, so that a damaged file is found
// while the peers still have a good copy.

// Scrub checks every group once in each interval, until ctx ends. The first pass comes after a hundredth of the
// interval, as in the host's store. It calls found for each group whose rows are wrong. Every query and write of that
// group then fails with [afloat.ErrStateDamaged], until its state is replaced.
func (db *DB) Scrub(ctx context.Context, interval time.Duration, found func(afloat.GroupID)) {
	for next := time.Now().Add(interval / 100); interval > 0; next = next.Add(interval) {
		select {
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return
		}
		if now := time.Now(); now.After(next) {
			next = now
		}
		var groups []afloat.GroupID
		for group := range db.series.Range {
			groups = append(groups, group.(afloat.GroupID)) //nolint:forcetypeassert // nothing else is put there
		}
		slices.Sort(groups)
		for _, group := range groups {
			if err := db.scrubGroup(ctx, group); errors.Is(err, afloat.ErrStateDamaged) {
				found(group)
			} else if ctx.Err() != nil {
				return
			} else if err != nil {
				db.log.Warn("the scrub could not read a group's state", "group", group, "err", err)
			}
		}
	}
}

func (db *DB) scrubGroup(ctx context.Context, group afloat.GroupID) error {
	s := db.seriesOf(group)
	s.mu.RLock()
	clears := s.clears
	s.mu.RUnlock()
	if err := errors.Join(db.Err(), s.damaged()); err != nil {
		return err
	}
	from := db.storedOf(group).snapshot()
	defer from.close()
	h, stamp, err := from.head()
	if err != nil || stamp == (afloat.Stamp{}) { // Rows without a head are being restored.
		return err
	}
	sum, err := writeSnapshot(pacedDiscard{ctx, db.budget.Load()}, from, h)
	if err != nil || sum == h.sum {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.clears == clears { // Otherwise those rows are gone.
		s.isWrong.Store(true)
		db.log.Error("the scrub has found a group's rows wrong, so they are set aside, and will be refilled", "group", group)
	}
	return s.damaged()
}

// pacedDiscard is a writer that drops its input, and charges it to an I/O budget in order to pace the scrub. The budget
// may be nil.
type pacedDiscard struct {
	ctx    context.Context //nolint:containedctx // it lasts for one call
	budget *disk.Budget
}

func (p pacedDiscard) Write(b []byte) (int, error) {
	if p.budget != nil {
		p.budget.Spend(len(b))
	}
	return len(b), p.ctx.Err()
}
