package pebble

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// The first byte of each kind of key. Numbers in keys are big-endian.
const (
	headPrefix  = 1 // alone: the head
	statePrefix = 2 // group: its State
	runPrefix   = 3 // group, first index, count: a pointer to that many entries
	filePrefix  = 4 // file id: nothing. The file holds runs, so it must be there
)

const (
	stateKeyBytes = 1 + 8
	runKeyBytes   = 1 + 8 + 8 + 2
	// runBytes is the length at which a run ends. It bounds what must be read to
	// get one entry, and keeps a run's count within its two bytes.
	runBytes = 32 << 10
)

var headKey = []byte{headPrefix}

func stateKey(group backend.GroupID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, stateKeyBytes), statePrefix), uint64(group))
}

func fileKey(id fileID) []byte { return binary.BigEndian.AppendUint64([]byte{filePrefix}, uint64(id)) }

// run names consecutive entries that were appended together. It is never
// rewritten: it ends where its count says or the next run begins, whichever is
// first. So a cut is an empty run, and needs no read.
type run struct {
	group backend.GroupID
	first uint64
	count uint16
}

// endOfRuns sorts after every run of a group.
func endOfRuns(group backend.GroupID) run { return run{group, math.MaxUint64, math.MaxUint16} }

func (r run) key() []byte { return r.appendKey(make([]byte, 0, runKeyBytes)) }

func (r run) appendKey(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, runPrefix), uint64(r.group))
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(b, r.first), r.count)
}

// end returns the index after the run's last entry, going by its count.
func (r run) end() uint64 { return r.first + uint64(r.count) }

func decodeRun(key []byte) (run, error) {
	if len(key) != runKeyBytes || key[0] != runPrefix {
		return run{}, fmt.Errorf("%w: the key %x does not name a run", backend.ErrDamaged, key)
	}
	return run{
		group: backend.GroupID(binary.BigEndian.Uint64(key[1:])),
		first: binary.BigEndian.Uint64(key[9:]),
		count: binary.BigEndian.Uint16(key[17:]),
	}, nil
}

// head is merged into every commit. Its tally is summed, and its other fields
// are those of the latest commit. So tally falls short of commits exactly when
// Pebble has lost a commit from the middle of its history.
type head struct {
	tally    uint64
	commits  uint64
	sequence uint64
}

func (h head) append(b []byte) []byte {
	return field.AppendUint(field.AppendUint(field.AppendUint(b, h.tally), h.commits), h.sequence)
}

func decodeHead(b []byte) (head, error) {
	r := field.NewReader(b)
	h := head{tally: r.Uint(), commits: r.Uint(), sequence: r.Uint()}
	if err := r.End(); err != nil {
		return head{}, fmt.Errorf("%w: the head: %v", backend.ErrDamaged, err)
	}
	return h, nil
}

var headMerger = &pebble.Merger{
	Name: "afloat.head",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		h, err := decodeHead(value)
		return &h, err
	},
}

func (h *head) MergeOlder(value []byte) error { return h.MergeNewer(value) }

func (h *head) MergeNewer(value []byte) error {
	other, err := decodeHead(value)
	if h.tally += other.tally; other.commits > h.commits {
		h.commits, h.sequence = other.commits, other.sequence
	}
	return err
}

func (h *head) Finish(bool) ([]byte, io.Closer, error) { return h.append(nil), nil, nil }
