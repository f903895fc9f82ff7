//go:build known_failures

package bolt

import (
	"testing"

	"github.com/afloat-raft/afloat/backend"
)

// Every group of the host waits for that batch.
func TestToEraseALongLogTakesABatchOfBoltNoMoreWorkThanAStepOfReclaim(t *testing.T) {
	b, entries := create(t), make([]backend.Entry, 20*reclaimEntries)
	for i := range entries {
		entries[i] = backend.Entry{Index: uint64(i + 1), Level: backend.FirstLevel}
	}
	check(t, b.Apply(backend.Batch{Updates: []backend.Update{{Group: 1, State: &backend.State{Group: 1}, Entries: entries}}}), b.Sync())
	before := b.writtenBytes + b.heldBytes
	check(t, b.Apply(backend.Batch{Updates: []backend.Update{{Group: 1, Erase: true}}}))
	if keys := (b.writtenBytes + b.heldBytes - before) / keyBytes; keys > 2*reclaimEntries {
		t.Fatalf("the batch has deleted %d keys", keys)
	}
}
