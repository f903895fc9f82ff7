package timeline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// ErrEmpty means that an archive has no usable restore point (cut).
var ErrEmpty = errors.New("there is no cut that can be restored")

// readsAtOnce is how many objects are read ahead.
const readsAtOnce = 8

// Last returns an archive's last restore point (cut), or nil if it has none. If the archive was closed by a standby's
// promotion, that is the closing record: see [Fence].
func Last(ctx context.Context, store Store) (*Cut, error) { return Head(ctx, store, nil) }

// lastNumber returns the number of an archive's last cut (restore point), or 0 if it has none. If known is not nil, it
// first lists only the cuts from known on, since listing a week's cuts takes over a hundred requests.
func lastNumber(ctx context.Context, store Store, known *Cut) (uint64, error) {
	var after string
	if known != nil {
		after = cutName(known.Number - 1)
	}
	names, err := store.List(ctx, cutsFolder, after)
	if err != nil {
		return 0, fmt.Errorf("list the archive in %s: %w", store, err)
	}
	for _, name := range slices.Backward(names) {
		if number, ok := numberIn(name); ok {
			return number, nil
		}
	}
	if known != nil {
		return lastNumber(ctx, store, nil)
	}
	return 0, nil
}

// Newest returns the last usable restore point (cut). known is nil, or a cut that the caller has read before. If the
// archive no longer reaches as far as known, Newest reports it as damaged.
func Newest(ctx context.Context, store Store, known *Cut) (*Cut, error) {
	last, err := End(ctx, store, known)
	if err == nil {
		last, err = last.orEarlier(ctx, store, last.Oldest)
	}
	if err == nil && known != nil && known.ClusterID == last.ClusterID && known.isLaterThan(last) {
		return nil, damage(store, cutName(known.Number), fs.ErrNotExist)
	}
	return last, err
}

// walk visits the restore points (cuts) numbered after+1 to upTo in order, and checks the chain of hashes between them.
// previous is the hash of the cut numbered after, or "" if that is unknown. It returns the hash of the last cut.
func walk(ctx context.Context, store Store, after uint64, previous string, upTo uint64, visit func(*Cut) error) (string, error) {
	err := readAhead(ctx, int(upTo-after), func(ctx context.Context, i int) (*Cut, error) { return ReadCut(ctx, store, after+1+uint64(i)) }, func(c *Cut) error {
		if previous != "" && c.Previous != previous {
			return damage(store, cutName(c.Number), fmt.Errorf("it does not follow %s", cutName(c.Number-1)))
		}
		previous = c.Hash
		return visit(c)
	})
	return previous, err
}

// readAhead calls read for 0 to n-1, several at a time, and passes the results to visit in order.
func readAhead[T any](ctx context.Context, n int, read func(context.Context, int) (T, error), visit func(T) error) error {
	all, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan T, readsAtOnce)
	all.Go(func() error {
		defer close(queue)
		for i := range n {
			result := make(chan T, 1)
			select {
			case queue <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
			all.Go(func() error {
				value, err := read(ctx, i)
				if err == nil {
					result <- value
				}
				return err
			})
		}
		return nil
	})
	all.Go(func() error {
		for result := range queue {
			select {
			case value := <-result:
				if err := visit(value); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return all.Wait()
}

// CheckExclusive fails unless the store refuses to create the same object twice. Fencing, and safety against concurrent
// archivers, depend on that, and some S3 servers ignore conditional writes.
func CheckExclusive(ctx context.Context, store Store) error {
	const name = dataFolder + "/exclusive"
	err := store.Create(ctx, name, []byte(name))
	if err == nil {
		err = store.Create(ctx, name, []byte(name))
	}
	switch {
	case errors.Is(err, fs.ErrExist):
		return nil
	case err == nil:
		return fmt.Errorf("%s has overwritten an object in spite of If-None-Match, so an archive there could not be fenced; use a server with conditional writes", store)
	}
	return fmt.Errorf("write to %s: %w", store, err)
}

// Floor returns the number of the oldest restore point (cut) to keep, so that the archive which ends with last can be
// restored to any time within keep. It also keeps at least leastCuts cuts, so that a clock which jumps ahead prunes
// nothing early.
func Floor(ctx context.Context, store Store, last *Cut, keep time.Duration, leastCuts uint64) (uint64, error) {
	if last.Number <= last.Oldest+leastCuts {
		return last.Oldest, nil
	}
	counted, err := ReadCut(ctx, store, last.Number-leastCuts)
	if err != nil {
		return 0, err
	}
	counted.Oldest = last.Oldest
	floor, rival, err := counted.nearest(ctx, store, last.Time.Add(-keep))
	if rival != nil && rival.Number < floor.Number {
		floor = rival
	}
	if err == nil {
		floor, err = floor.orEarlier(ctx, store, last.Oldest)
	}
	if errors.Is(err, ErrEmpty) {
		return last.Oldest, nil
	} else if err != nil {
		return 0, err
	}
	return floor.Number, nil
}

// Prune deletes every cut (restore point) and object that is not needed to restore the cuts from last.Oldest on. It
// deletes nothing unless the archive has last.
func Prune(ctx context.Context, store Store, last *Cut) error {
	return deleteBefore(ctx, store, last, last.Oldest, cutsFolder, dataFolder)
}

// MakeRoom is for a store that is too full for the cut which would record a new floor. It deletes the data objects that
// only cuts before floor need. Until a cut has recorded that floor, [Check] reports those as missing.
func MakeRoom(ctx context.Context, store Store, last *Cut, floor uint64) error {
	return deleteBefore(ctx, store, last, floor, dataFolder)
}

func deleteBefore(ctx context.Context, store Store, last *Cut, floor uint64, folders ...string) error {
	oldest, err := ReadCut(ctx, store, floor)
	if err != nil {
		return err
	}
	needsAfter := oldest.needsAfter()
	for _, folder := range folders {
		names, err := store.List(ctx, folder, "")
		if err == nil {
			err = Confirm(ctx, store, last)
		}
		if err == nil {
			err = store.Delete(ctx, slices.DeleteFunc(names, func(name string) bool {
				number, ok := numberIn(name)
				return !ok || number >= needsAfter
			}))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
