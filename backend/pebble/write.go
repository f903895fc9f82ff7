package pebble

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/internal/stamp"
)

// write is use for changes: any error is the instance's last.
func (b *instance) write(f func() error) error {
	if b.options.ReadOnly {
		return errReadOnly
	}
	return b.use(func() error {
		if err := f(); err != nil {
			b.fuse.blow(fmt.Errorf("pebble has stopped: %w", err))
		}
		return nil
	})
}

func (b *instance) Apply(batch backend.Batch) error {
	b.scheduler.awaitRoom(b.fuse.Done())
	return b.write(func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		for i := range batch.Updates {
			if err := b.stage(&batch.Updates[i]); err != nil {
				b.fuse.blow(err) // before the lock goes, since the roster is now wrong
				return err
			}
		}
		return b.commit(batch.Sequence)
	})
}

// stage adds an update to the batch. A batch without an index returns no errors.
func (b *instance) stage(u *backend.Update) error {
	effect, err := b.roster.Apply(u)
	if err != nil {
		return err
	}
	b.sweeper.liveEntries += uint64(len(u.Entries)) - effect.Dropped
	b.sweeper.droppedEntries += effect.Dropped
	if effect.Erased {
		_ = b.batch.Delete(stateKey(u.Group), nil)
		b.dropRuns(run{group: u.Group}, endOfRuns(u.Group))
		delete(b.garbage, u.Group)
		b.erasures++
	}
	if effect.Cut != 0 {
		cut := run{group: u.Group, first: effect.Cut}
		b.dropRuns(cut, endOfRuns(u.Group))
		_ = b.batch.Set(cut.key(), nil, nil)
	}
	if u.State != nil {
		b.scratch = backend.AppendState(b.scratch[:0], u.State)
		_ = b.batch.Set(stateKey(u.Group), b.scratch, nil)
	}
	if effect.Compacted {
		b.garbage[u.Group] = struct{}{}
	}
	for entries := u.Entries; len(entries) > 0; {
		r := run{group: u.Group, first: entries[0].Index}
		b.scratch = b.scratch[:0]
		for size := 0; size < runBytes && len(entries) > 0; entries = entries[1:] {
			b.scratch = backend.AppendEntry(b.scratch, &entries[0])
			size += entries[0].Size()
			r.count++
		}
		var key [runKeyBytes]byte
		_ = b.batch.Set(r.appendKey(key[:0]), b.scratch, nil)
	}
	return nil
}

func (b *instance) dropRuns(from, before run) { _ = b.batch.DeleteRange(from.key(), before.key(), nil) }

// commit makes the staged batch visible. The caller holds mu.
func (b *instance) commit(sequence uint64) error {
	next := head{tally: 1, commits: b.head.commits + 1, sequence: sequence}
	_ = b.batch.Merge(headKey, next.append(b.scratch[:0]), nil)
	b.scheduler.applied.Add(int64(b.batch.Len()))
	if err := b.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	b.head = next
	b.batch.Reset()
	return nil
}

func (b *instance) Sync() error {
	b.syncing.Lock()
	defer b.syncing.Unlock()
	return b.write(func() error {
		b.mu.RLock()
		commits := b.head.commits
		b.mu.RUnlock()
		if commits == b.folder.Synced() {
			return nil
		}
		// The record that forces the sync bears witness to the one before it: see
		// lastWitness. It is written twice, as a block of the log may split one.
		witness := stamp.Append(make([]byte, 0, 2*stamp.Bytes), b.options.Instance, b.folder.Synced())
		if err := b.db.LogData(append(witness, witness...), pebble.Sync); err != nil {
			return err
		}
		b.fuse.change(func() error { return b.folder.Raise(commits) })
		return nil
	})
}
