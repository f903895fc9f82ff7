package timeline

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// This file finds a cut by its time. Times rise, except where the archiver's clock was set back. So an archive is a
// series of stretches, each with rising times, and several of them may have a cut from before a given time.

// longestStep is the longest time between two cuts of an archiver that runs. A longer one is an outage, or a jump of
// its clock.
const longestStep = 2 * time.Minute

// Before returns the last usable restore point (cut) whose time is not after at. If at is zero, it returns the last
// usable one of all. It fails if the archiver's clock has passed that time twice while it stored cuts.
func Before(ctx context.Context, store Store, at time.Time) (*Cut, error) {
	last, err := Last(ctx, store)
	if err != nil {
		return nil, err
	} else if last == nil {
		return nil, fmt.Errorf("%w in %s", ErrEmpty, store)
	} else if at.IsZero() {
		return last.orEarlier(ctx, store, last.Oldest)
	}
	found, rival, err := last.nearest(ctx, store, at)
	if err != nil {
		return nil, err
	} else if rival != nil {
		return nil, fmt.Errorf("the archiver's clock was set back, so both %s and %s are the last before that time; choose one with --cut", found, rival)
	}
	return found.orEarlier(ctx, store, last.Oldest)
}

// nearest returns the cut with the latest time that is not after at, in the archive that ends with c. rival, unless it
// is nil, is another cut that the archiver stored just before its clock passed that time.
func (c *Cut) nearest(ctx context.Context, store Store, at time.Time) (found, rival *Cut, _ error) {
	var passing []*Cut
	for end := c; ; {
		first := max(end.ClockSetBack, c.Oldest)
		before, after, err := end.around(ctx, store, first, at)
		if err != nil {
			return nil, nil, err
		}
		if before != nil && (found == nil || before.Time.After(found.Time)) {
			found = before
		}
		if before != nil && after != nil && after.Time.Sub(before.Time) <= longestStep {
			passing = append(passing, before)
		}
		if first <= c.Oldest {
			break
		}
		if end, err = ReadCut(ctx, store, first-1); err != nil {
			return nil, nil, err
		}
	}
	if found == nil {
		return nil, nil, fmt.Errorf("%w in %s from before %s", ErrEmpty, store, at.Format(time.RFC3339))
	}
	if i := slices.IndexFunc(passing, func(other *Cut) bool { return other != found }); i >= 0 {
		rival = passing[i]
	}
	return found, rival, nil
}

// around returns the cuts on both sides of a time, among those from the number first up to c, whose times rise. Each is
// nil if there is none.
func (c *Cut) around(ctx context.Context, store Store, first uint64, at time.Time) (before, after *Cut, _ error) {
	if !c.Time.After(at) {
		return c, nil, nil
	}
	after = c
	for low := first; low < after.Number; {
		middle, err := ReadCut(ctx, store, low+(after.Number-low)/2)
		switch {
		case err != nil:
			return nil, nil, err
		case middle.Time.After(at):
			after = middle
		default:
			before, low = middle, middle.Number+1
		}
	}
	return before, after, nil
}

// orEarlier returns c if it is usable, and otherwise the last usable cut before it, down to the number oldest.
func (c *Cut) orEarlier(ctx context.Context, store Store, oldest uint64) (found *Cut, err error) {
	for found = c; err == nil && !found.Restorable(); {
		earlier := cmp.Or(found.LastInStep, found.Number-1)
		if earlier < max(oldest, 1) {
			return nil, fmt.Errorf("%w in %s up to %s, since its first snapshots were not finished", ErrEmpty, store, c)
		}
		found, err = ReadCut(ctx, store, earlier)
	}
	return found, err
}
