package pebble

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// keptUpdates bounds the lists that are kept for the next batch.
const keptUpdates = 1 << 16

// stager turns updates into a frame of runs, and a Pebble batch with few keys, in order.
// A key costs at every flush and compaction, and costs the memtable least when it follows the one before.
type stager struct {
	batch *pebble.Batch
	// keptBytes is the most that a buffer may take between calls.
	keptBytes int
	updates   []placed
	scratch   []byte
	// frame has room for its header, and then the bytes of the runs.
	frame []byte
	runs  []stagedRun
}

// placed is an update, and its place in the caller's batch.
type placed struct {
	group backend.GroupID
	place int
	*backend.Update
}

// stagedRun is a run that lies at frame[start:end]. It begins in the update at that place in the caller's batch.
type stagedRun struct {
	run
	start, end, place int
	sum               uint32
}

// begin sorts the updates by group, and encodes their entries. Those of one group
// keep their order, and the order between groups cannot be seen in an atomic batch.
func (s *stager) begin(db *pebble.DB, updates []backend.Update) {
	size := frameHeaderBytes + disk.PageBytes // which appendFrame may use
	for i := range updates {
		u := &updates[i]
		s.updates = append(s.updates, placed{u.Group, i, u})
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
	s.frame = slices.Grow(s.frame[:0], size)[:frameHeaderBytes]
	open := false // the last run may take more entries
	for _, u := range s.updates {
		open = open && !u.Erase && u.Cut == 0 // a deletion is meant to cover it
		for i := range u.Entries {
			s.add(u, &u.Entries[i], open)
			open = true
		}
	}
	for i := range s.runs {
		r := &s.runs[i]
		r.sum = crc32.Checksum(s.frame[r.start:r.end], castagnoli)
	}
	if s.batch == nil {
		s.batch = db.NewBatch(pebble.WithMaxRetainedSizeBytes(s.keptBytes))
	}
	s.batch.Reset()
}

// add puts an entry in the last run if it follows that, and else begins another.
func (s *stager) add(u placed, e *backend.Entry, open bool) {
	last := len(s.runs) - 1
	if !open || s.runs[last].group != u.group || s.runs[last].run.end() != e.Index || len(s.frame)-s.runs[last].start >= runBytes {
		s.runs = append(s.runs, stagedRun{run: run{group: u.group, first: e.Index}, start: len(s.frame), place: u.place})
		last++
	}
	s.frame = backend.AppendEntry(s.frame, e)
	s.runs[last].count++
	s.runs[last].end = len(s.frame)
}

// setRun adds a run's key to the batch, given where the frame was written.
func (s *stager) setRun(r *stagedRun, file fileID, frameOffset int64) {
	at := pointer{file, uint32(frameOffset) + uint32(r.start), uint32(r.end - r.start), r.sum}
	s.scratch = at.append(r.appendKey(s.scratch[:0]))
	_ = s.batch.Set(s.scratch[:runKeyBytes], s.scratch[runKeyBytes:], nil)
}

func (s *stager) setState(group backend.GroupID, state *backend.State) {
	s.scratch = backend.AppendState(s.scratch[:0], state)
	_ = s.batch.Set(stateKey(group), s.scratch, nil)
}

// end lets go of the caller's updates.
func (s *stager) end() {
	clear(s.updates)
	s.updates, s.runs = s.updates[:0], s.runs[:0]
	if cap(s.updates) > keptUpdates {
		s.updates, s.runs = nil, nil
	}
	if cap(s.frame) > s.keptBytes {
		s.frame = nil
	}
}
