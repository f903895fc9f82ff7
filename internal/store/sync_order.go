package store

import (
	"cmp"
	"time"

	"github.com/afloat-raft/afloat/backend"
)

// proof is how a start after a power loss will tell damage to a batch from a write that was never synced.
type proof int

const (
	// unproved is for the batches of a start or an offline tool, which acknowledge nothing.
	unproved proof = iota
	// byBackendsStamp is a second sync of each backend, after its first. A store of the first format has no other way.
	byBackendsStamp
	// byCopy is a copy that is synced beside the logs: see copies.go.
	byCopy
	// byStampInCopy is one stamp in the copy's place, once both logs are synced.
	byStampInCopy
)

// syncOrder says what waits for what in saving one batch.
type syncOrder struct {
	proof proof
	// mirrorAtOnce has an attached mirror given the batch beside the authority, and not after its sync.
	mirrorAtOnce bool
	// overlap is set if the store has goroutines.
	overlap bool
	bytes   int
}

// orderSyncs needs mu.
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
	// A start must take back a batch that only the mirror has. Appends it just cuts, but for a compaction it copies the group's log again.
	// That is worth a sync for each vote and snapshot only beside a copy, which leaves the mirror ahead after few power losses.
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

// syncBatch makes a batch durable in the authority, and starts to give it to an attached mirror. It returns how long the authority's log took.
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
	mirrorFirst := order.mirrorAtOnce && (order.overlap || batch.Sequence%2 == 0)                                                  // Without Run they take turns, so that a crash can leave either ahead.
	if r := s.current(); order.overlap && order.proof == byCopy && toMirror.wayBack() != 0 && r.InStep && s.witnessFitsRecord(r) { // so no note is synced first
		toMirror.flush = authority.copier.beside.shareFlush(authority.copier.files[0], toMirror.to.mirror.offer)
		defer toMirror.flush.End()
	}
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
	case order.proof == byStampInCopy && toMirror.wayBack() == 0: // Otherwise the stamp must wait for the way back too.
		err = authority.copier.stamp(batch.Sequence, 0)
	}
	return toMirror, took, err
}
