package timeline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// Summary describes an archive that [Check] has found intact.
type Summary struct {
	// First and Last are the first and the last usable restore point, and Cuts is how many are usable.
	First, Last *Cut
	Cuts        int
	// Uneven, unless it is nil, is the last restore point after Last in which some groups had no quorum: see
	// [Cut.Behind].
	Uneven *Cut
	// Unserved, unless it is nil, is the last restore point after Last that lacks only a program: see [ErrNoProgram].
	Unserved *Cut
	// LongestGap is the longest time between two consecutive usable restore points.
	LongestGap time.Duration
	Objects    int
	Bytes      int64
	// Keys lists every public key that some object is encrypted to. Clear means that some object is not encrypted.
	Keys   []string
	Clear  bool
	Fenced bool
	// Opened means that the last restore point's snapshots and entries were read too, as a restore would.
	Opened bool
}

// Check reads every object that any restore point (cut) needs, and verifies it against the chain of hashes. That needs
// no key. If opener is not nil, or the last cut is not encrypted, it also reads that cut as a restore would, and checks
// that each group's entries lead from its snapshot to the cut.
func Check(ctx context.Context, store Store, opener archive.Opener) (Summary, error) {
	var s Summary
	last, err := Last(ctx, store)
	if err != nil {
		return s, err
	} else if last == nil {
		return s, fmt.Errorf("%w in %s", ErrEmpty, store)
	}
	oldest, err := ReadCut(ctx, store, last.Oldest)
	if err != nil {
		return s, err
	}
	needsAfter := oldest.needsAfter()
	var parts []part
	var previous *Cut
	_, err = walk(ctx, store, needsAfter-1, "", last.Number, func(c *Cut) error {
		c.traceFrom(previous)
		previous = c
		for _, p := range partsOf(c, slices.Concat(c.Snapshots, c.Log)) {
			if p.After >= needsAfter {
				parts = append(parts, p)
				s.countObject(p)
			}
		}
		switch {
		case c.Number < oldest.Number || !c.HasSnapshots():
		case len(c.Behind) > 0:
			s.Uneven = c
		case !c.hasRestorer():
			s.Uneven, s.Unserved = nil, c
		default:
			s.countCut(c)
			s.Uneven, s.Unserved = nil, nil
		}
		return nil
	})
	if err == nil {
		err = readAhead(ctx, len(parts), func(ctx context.Context, i int) ([]byte, error) {
			data, err := readStored(ctx, store, parts[i])
			if errors.Is(err, fs.ErrNotExist) && wasPruned(ctx, store, last, parts[i].Object) {
				return nil, nil
			}
			return data, err
		}, func([]byte) error { return nil })
	}
	if s.Fenced = last.Fence; err != nil {
		return s, err
	} else if s.Last == nil && s.Unserved != nil {
		return s, fmt.Errorf("%w in %s, except with --any-program: for %s, %w", ErrEmpty, store, s.Unserved, ErrNoProgram)
	} else if s.Last == nil {
		return s, fmt.Errorf("%w in %s, since its first snapshots were not finished", ErrEmpty, store)
	}
	err = read(ctx, store, opener, nil, s.Last, nowhere{})
	if s.Opened = err == nil; errors.Is(err, archive.ErrNeedsKey) {
		return s, nil
	}
	return s, err
}

// wasPruned reports whether the archive, which ended with known when a check began, has since let an object expire.
func wasPruned(ctx context.Context, store Store, known *Cut, o Object) bool {
	end, err := End(ctx, store, known)
	if err == nil {
		end, err = ReadCut(ctx, store, end.Oldest)
	}
	return err == nil && o.After < end.needsAfter()
}

func (s *Summary) countObject(p part) {
	s.Objects, s.Bytes, s.Clear = s.Objects+1, s.Bytes+p.Bytes, s.Clear || len(p.keys) == 0
	for _, key := range p.keys {
		if !slices.Contains(s.Keys, key) {
			s.Keys = append(s.Keys, key)
		}
	}
}

func (s *Summary) countCut(c *Cut) {
	if s.First == nil {
		s.First, s.Last = c, c
	}
	s.Cuts, s.Last, s.LongestGap = s.Cuts+1, c, max(s.LongestGap, c.Time.Sub(s.Last.Time))
}

// nowhere is a sink that keeps nothing.
type nowhere struct{}

func (nowhere) beginSnapshot(afloat.GroupID, uint64)       {}
func (nowhere) goesOnWith(*Cut, *Group) bool               { return false }
func (nowhere) addToSnapshot(afloat.GroupID, []byte) error { return nil }
func (nowhere) endSnapshot(afloat.GroupBackup)             {}
func (nowhere) addEntries(afloat.GroupID, []byte) error    { return nil }
