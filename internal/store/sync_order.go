package store

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// proof is the means by which a start after a power loss will tell a damaged batch from one that was never synced.
type proof int

const (
	// unproved is for the batches of a start or an offline tool, which acknowledge nothing.
	unproved proof = iota
	// byBackendsStamp means that each backend records, with a second sync, that the batch was synced (Attest). A store
	// of on-disk format 1 has no other way.
	byBackendsStamp
	// byCopy means that a copy of the batch is synced concurrently with the logs: see copies.go.
	byCopy
	// byStampInCopy means that, once both logs are synced, a short record of that fact (a stamp) is synced to the
	// copy's file.
	byStampInCopy
)

// syncOrder is the plan for saving one batch: which writes and syncs wait for which.
type syncOrder struct {
	proof proof
	// mirrorAtOnce means that the second backend gets the batch concurrently with the primary, and not after the
	// primary's sync.
	mirrorAtOnce bool
	// overlap is set if the store runs its own goroutines, so that the writes can be concurrent.
	overlap bool
	bytes   int
}

// orderSyncs chooses the syncOrder for a batch. It needs mu.
func (s *Store) orderSyncs(authority *instance, batch backend.Batch, bytes int) syncOrder {
	order := syncOrder{overlap: s.running, bytes: bytes}
	switch {
	case !s.serving:
		order.proof = unproved
	case !s.current().KeepsCopies():
		order.proof = byBackendsStamp
	case authority.copier.takes(batch, cmp.Or(s.options.CopiedBytes, mostCopiedBytes), s.Space().Pressure > scarcePressure):
		order.proof = byCopy
	default:
		order.proof = byStampInCopy
	}
	// After a crash, a start must undo a batch that only the second backend has. It undoes appends by truncation, but
	// to undo a compaction it must copy the group's log again. So the second backend normally gets anything but appends
	// after the primary's sync.
	//
	// When the batch is also saved to a backup file, few power losses leave the second backend ahead. A backend that is
	// kept for a rollback then gets new states at once too, which saves a sync for each vote and snapshot.
	mustFollow := changesRecord
	if order.proof == byCopy && s.attached != nil && s.witness.syncing.Load() == s.attached.mirror {
		mustFollow = rewritesLog
	}
	order.mirrorAtOnce = true
	for i := range batch.Updates {
		order.mirrorAtOnce = order.mirrorAtOnce && !mustFollow(&batch.Updates[i])
	}
	return order
}

// syncBatch makes a batch durable in the primary backend, and starts to write it to the second backend, if that gets
// every batch. It returns how long the primary's log took.
func (s *Store) syncBatch(authority *instance, batch backend.Batch, order syncOrder) (toMirror *delivery, took time.Duration, err error) {
	usesCopier := order.proof == byCopy || order.proof == byStampInCopy
	if usesCopier {
		if err := authority.copier.open(s.Space().Pressure > scarcePressure); err != nil {
			return nil, 0, err
		}
	}
	if order.mirrorAtOnce {
		toMirror = s.planDelivery(batch, usesCopier)
	}
	mirrorFirst := order.mirrorAtOnce && (order.overlap || batch.Sequence%2 == 0) // Without Run they take turns, so that a crash can leave either ahead.
	if mirrorFirst {
		s.deliver(toMirror, order.overlap)
	}
	log := func() error {
		s.budget.SyncStarted()
		defer func() { took = s.budget.SyncEnded(order.bytes) }()
		return applyAndSync(authority, batch)
	}
	if order.proof == byCopy {
		err = authority.copier.saveBeside(batchCopy{Batch: batch, wayBack: toMirror.wayBack()}, order.overlap, log)
	} else {
		err = log()
	}
	if !order.mirrorAtOnce && err == nil {
		toMirror = s.planDelivery(batch, order.proof == byStampInCopy)
	}
	if !mirrorFirst {
		s.deliver(toMirror, order.overlap)
	}
	switch {
	case err != nil:
	case order.proof == byBackendsStamp:
		err = authority.Attest()
	case order.proof == byStampInCopy && toMirror.wayBack() == 0: // Otherwise the stamp must wait for the rollback mirror too.
		err = authority.copier.stamp(batch.Sequence, 0)
	}
	return toMirror, took, err
}
