package timeline

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"
)

// This file extends the chain of cuts. A free name does not prove that a writer is at the chain's head: pruning frees
// the names behind a writer that was frozen, and a volume that is mounted late puts another chain in the same place.

// ErrLeftBehind means that a writer's last cut is not the head of the archive's chain. It must read the archive again.
// The error also matches [fs.ErrExist].
var ErrLeftBehind = fmt.Errorf("the archive does not end with this writer's last cut%.0w", fs.ErrExist)

// Append stores c as the successor of last, which is nil in an empty archive, and sets the fields that chain the two.
// It succeeds only if c is then the archive's last cut, and follows last. If last was not the head, the error matches
// [fs.ErrExist].
func Append(ctx context.Context, store Store, last, c *Cut) error {
	c.follow(last)
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	data := compress(text)
	c.Hash = hashOf(data)
	if err := Confirm(ctx, store, last); err != nil {
		return err
	}
	if err := store.Create(ctx, cutName(c.Number), data); err != nil {
		return err
	}
	// The writer may have been frozen since its first look, so only a look after the write proves anything.
	head, err := lastNumber(ctx, store, c)
	if err != nil {
		return err
	} else if head != c.Number {
		return fmt.Errorf("%w: %s ends with cut %d, and not with cut %d", ErrLeftBehind, store, head, c.Number)
	}
	if err = Confirm(ctx, store, last); errors.Is(err, ErrLeftBehind) && Confirm(ctx, store, c) == nil {
		return errors.Join(err, store.Delete(ctx, []string{cutName(c.Number)})) // It would hide the head of the chain.
	}
	return err
}

// follow sets the fields that c takes over from the cut before it, which is nil for an archive's first.
func (c *Cut) follow(last *Cut) {
	c.Format, c.Number, c.Oldest = format, 1, max(c.Oldest, 1)
	defer c.trackPrograms(last)
	if last == nil {
		return
	}
	c.Number, c.Previous, c.Oldest = last.Number+1, last.Hash, max(c.Oldest, last.Oldest)
	if len(c.Behind) > 0 {
		c.LastInStep = cmp.Or(last.LastInStep, last.Number)
	}
	if c.ClockSetBack = last.ClockSetBack; c.Time.Before(last.Time) {
		c.ClockSetBack = c.Number
	}
}

// Confirm fails with [ErrLeftBehind] unless the archive has c, byte for byte. c may be nil.
func Confirm(ctx context.Context, store Store, c *Cut) error {
	if c == nil {
		return nil
	}
	data, err := store.Read(ctx, cutName(c.Number))
	if errors.Is(err, fs.ErrNotExist) || err == nil && hashOf(data) != c.Hash {
		return fmt.Errorf("%w: %s no longer has %s", ErrLeftBehind, store, c)
	}
	return err
}

// Head returns the archive's last cut, or nil if it has none. known is nil, or a cut that the caller has read or
// written. Head fails with [ErrLeftBehind] if the archive no longer has that.
func Head(ctx context.Context, store Store, known *Cut) (*Cut, error) {
	number, err := lastNumber(ctx, store, known)
	if err == nil {
		err = Confirm(ctx, store, known)
	}
	if err != nil || number == 0 || known != nil && number == known.Number {
		return known, err
	}
	return ReadCut(ctx, store, number)
}

// End is like [Last], but is quicker given a cut that the archive may still have. It fails if the archive is empty.
func End(ctx context.Context, store Store, known *Cut) (*Cut, error) {
	number, err := lastNumber(ctx, store, known)
	if err != nil {
		return nil, err
	} else if number == 0 {
		return nil, fmt.Errorf("%w in %s", ErrEmpty, store)
	}
	return ReadCut(ctx, store, number)
}

// Fence ends the archive to which known belongs, so that no archiver can add another cut (restore point). It is
// idempotent, and works even if the last cut is damaged. Call [Newest] afterwards, to find any cut that was added
// before the fence.
func Fence(ctx context.Context, store Store, known *Cut) error {
	for {
		number, err := lastNumber(ctx, store, known)
		if err != nil {
			return err
		} else if number == 0 {
			return fmt.Errorf("%w in %s", ErrEmpty, store)
		}
		last, err := ReadCut(ctx, store, number)
		switch {
		case errors.Is(err, ErrDamaged):
			data, err := store.Read(ctx, cutName(number))
			if err != nil {
				return err
			}
			last = &Cut{Number: number, Hash: hashOf(data), Oldest: known.Oldest, Time: known.Time, ClockSetBack: known.ClockSetBack}
		case err != nil:
			return err
		case last.ClusterID != known.ClusterID:
			return fmt.Errorf("%s has the archive of cluster %s, and %s is of cluster %s", store, last.ClusterID, known, known.ClusterID)
		case last.Fence:
			return nil
		}
		fence := &Cut{Fence: true, StopsFleet: true, Time: time.Now().UTC(), Cluster: known.Cluster, ClusterID: known.ClusterID}
		if fence.Time.Before(last.Time) { // This is not the archiver's clock.
			fence.Time = last.Time
		}
		err = Append(ctx, store, last, fence)
		if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}
