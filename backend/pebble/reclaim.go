package pebble

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

// reclaimGroups is how many groups one step of Reclaim looks at.
const reclaimGroups = 256

// Reclaim deletes the runs that lie wholly before their group's base. Apply
// leaves them, because it would have to read to learn where they end. It then
// takes a step towards giving their space back.
func (b *instance) Reclaim() (more bool, err error) {
	if b.options.ReadOnly {
		return false, nil
	}
	b.scheduler.beginUse()
	if err := b.write(b.leaveUnsoundLog); err != nil {
		return false, err
	}
	err = b.write(func() error {
		b.cache.emptyIfIdle()
		replicas, erasures, it, err := b.takeGarbage()
		if it == nil {
			return err
		}
		var kept []run
		for i := range replicas {
			if r, found := firstKept(it, &replicas[i]); found {
				kept = append(kept, r)
			}
			if it.Error() != nil {
				break
			}
		}
		if err := it.Close(); err != nil {
			return classify(err)
		}

		b.mu.Lock()
		defer b.mu.Unlock()
		// A base never moves back, so what was garbage still is, unless its
		// group has been erased and begun again.
		if erasures != b.erasures {
			for _, r := range kept {
				b.garbage[r.group] = struct{}{}
			}
			kept = nil
		}
		if more = len(b.garbage) > 0; len(kept) == 0 {
			return nil
		}
		batch := b.db.NewBatch()
		for _, r := range kept {
			dropRuns(batch, run{group: r.group}, r)
		}
		return b.commit(batch, b.head.sequence, pebble.NoSync)
	})
	if err != nil {
		return false, err
	}
	worked, err := b.giveSpaceBack()
	if _, onlyOneEntry := errors.AsType[*backend.EntryError](err); err != nil && !onlyOneEntry {
		return false, err
	}
	return more || worked, err
}

// leaveUnsoundLog flushes the memtable if a run could not be read from a file that a start
// would replay. There the damage would cost the whole instance; after a flush it costs that run.
func (b *instance) leaveUnsoundLog() error {
	if !b.files.values.mustFlush.Swap(false) {
		return nil
	}
	flushed, err := b.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-time.After(idleTime): // it may be waiting for room that only the caller can make
	}
	return nil
}

// takeGarbage returns some groups that may have garbage, and an iterator that
// agrees with their records. The iterator is nil if there are none.
func (b *instance) takeGarbage() (replicas []backend.Replica, erasures uint64, it *pebble.Iterator, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for group := range b.garbage {
		if len(replicas) == reclaimGroups {
			break
		}
		if delete(b.garbage, group); b.groups[group] != nil {
			replicas = append(replicas, *b.groups[group])
		}
	}
	if len(replicas) > 0 {
		it, err = b.db.NewIter(nil)
	}
	return replicas, b.erasures, it, err
}

// firstKept returns where the runs that a replica needs begin, if others come before.
func firstKept(it *pebble.Iterator, r *backend.Replica) (kept run, found bool) {
	kept = run{group: r.Group, first: r.Base.Index + 1}
	it.SetBounds(run{group: r.Group}.key(), run{group: r.Group, first: kept.first + 1}.key())
	if r.Last > r.Base.Index {
		if !it.Last() {
			return run{}, false
		}
		holder, err := decodeRun(it.Key())
		if err != nil {
			return run{}, false // a read will report it
		}
		// Not its count: a cut may replace it meanwhile with a shorter run.
		kept.first = holder.first
	}
	return kept, it.SeekLT(kept.key())
}
