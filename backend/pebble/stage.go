package pebble

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

// keptUpdates bounds the list of updates that is kept for the next batch.
const keptUpdates = 1 << 16

// stager turns updates into a Pebble batch with few keys, in order, copying each
// entry once. A key costs at every flush and compaction, and costs the memtable
// least when it follows the one before.
type stager struct {
	batch *pebble.Batch
	// keptBytes is the most that a batch's buffer may take between calls.
	keptBytes int
	updates   []placed
	scratch   []byte

	// open is the run being gathered, and entries are its own. They take
	// encodedBytes, and their Size adds up to size.
	open               run
	entries            []*backend.Entry
	size, encodedBytes int
}

// placed is an update, and its place in the caller's batch.
type placed struct {
	group backend.GroupID
	place int
	*backend.Update
}

// begin empties the batch, and returns the updates by group. Those of one group
// keep their order, and the order between groups cannot be seen in an atomic batch.
func (s *stager) begin(db *pebble.DB, updates []backend.Update) []placed {
	size := 0
	for i := range updates {
		u := &updates[i]
		s.updates = append(s.updates, placed{u.Group, i, u})
		size += runKeyBytes
		for j := range u.Entries {
			size += u.Entries[j].Size()
		}
	}
	slices.SortFunc(s.updates, func(a, b placed) int {
		if a.group != b.group {
			return cmp.Compare(a.group, b.group)
		}
		return a.place - b.place
	})
	if s.batch != nil {
		s.batch.Reset()
	}
	// Left to grow by doubling, a batch would copy all its entries again.
	if s.batch == nil || cap(s.batch.Repr()) < size {
		s.batch = db.NewBatchWithSize(size, pebble.WithMaxRetainedSizeBytes(s.keptBytes))
	}
	return s.updates
}

// end completes the batch, and lets go of the caller's updates.
func (s *stager) end() {
	s.endRun()
	clear(s.updates)
	if s.updates = s.updates[:0]; cap(s.updates) > keptUpdates {
		s.updates = nil
	}
}

func (s *stager) setState(group backend.GroupID, state *backend.State) {
	s.scratch = backend.AppendState(s.scratch[:0], state)
	_ = s.batch.Set(stateKey(group), s.scratch, nil)
}

// append adds entries to the open run where they follow it, and else begins another.
func (s *stager) append(group backend.GroupID, entries []backend.Entry) {
	for i := range entries {
		e := &entries[i]
		if s.open.count == 0 || s.open.group != group || s.open.end() != e.Index || s.size >= runBytes {
			s.endRun()
			s.open = run{group: group, first: e.Index}
		}
		s.open.count++
		s.entries = append(s.entries, e)
		s.size += e.Size()
		s.encodedBytes += encodedBytes(e)
	}
}

// endRun encodes the open run straight into the batch. It must come before a
// deletion that is meant to cover the run.
func (s *stager) endRun() {
	if s.open.count == 0 {
		return
	}
	op := s.batch.SetDeferred(runKeyBytes, s.encodedBytes)
	s.open.appendKey(op.Key[:0])
	value := op.Value[:0]
	for _, e := range s.entries {
		value = backend.AppendEntry(value, e)
	}
	if len(value) != s.encodedBytes {
		panic("encodedBytes disagrees with backend.AppendEntry") // which use turns into an error
	}
	_ = op.Finish()
	clear(s.entries)
	s.open, s.entries, s.size, s.encodedBytes = run{}, s.entries[:0], 0, 0
}

// encodedBytes returns how many bytes backend.AppendEntry appends.
func encodedBytes(e *backend.Entry) int {
	varint := func(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }
	return varint(e.Index) + varint(e.Term) + varint(uint64(e.Kind)) +
		varint(uint64(e.Level.Protocol)) + varint(uint64(e.Level.App)) + varint(uint64(len(e.Data))) + len(e.Data)
}
