// Package flat is a backend of plain files, and the one that every release links.
//
// All groups append to one log of segment files, so a batch costs one write and one sync. Each batch is one checksummed
// frame. An index in memory has the location (spot) of each live entry. Checkpoints save that index, so Open replays
// only the log after the last checkpoint. Older segments are then only containers of entries, which can be emptied and
// reused in any order.
//
// The package has no goroutine, clock or randomness: the same calls cause the same I/O. It assumes of the disk only
// what package disk says. The bytes and the recovery argument are in docs/internals/formats/flat.md.
package flat

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
)

const (
	defaultSegmentBytes = 32 << 20
	minSegmentBytes     = 64
	// These limits ensure that a file of twice the segment size, plus one batch, fits in a 32-bit offset.
	maxSegmentBytes = 1 << 30
	maxBatchBytes   = 1 << 30
)

var (
	errReadOnly = errors.New("flat: the instance is open for reading only")
	errClosed   = errors.New("flat: the instance is closed")
)

// Option tunes a driver. No option changes the format, so each may differ from one start to the next.
type Option func(*tuning)

type tuning struct{ segmentBytes int64 }

// SegmentBytes sets the size at which the log moves on to a new file, from 64 bytes to 1 GiB. The default is 32 MiB. A
// backend instance holds a file open for each segment, and keeps up to about eight segments more than its entries need.
func SegmentBytes(n int64) Option {
	return func(t *tuning) { t.segmentBytes = min(max(n, minSegmentBytes), maxSegmentBytes) }
}

// Driver returns the driver named "flat".
func Driver(options ...Option) backend.Driver {
	t := tuning{segmentBytes: defaultSegmentBytes}
	for _, option := range options {
		option(&t)
	}
	return backend.Driver{Name: "flat", SharesBlobs: true, ReadsFromFiles: true, Previews: true, Open: t.open, Salvage: t.salvage}
}

// instance is an open folder. Its locks are taken in the order reclaimer, writer, mu.
type instance struct {
	*blobdir.Dir
	tuning
	options   backend.Options
	fileBytes atomic.Int64 // of all files but the blobs

	mended    []mendedByte // the repairs that Open has made in memory
	dropsEnd  bool         // Open cuts synced batches off the log, since the store has copies of them
	reclaimer reclaimer
	writer    writer

	mu       sync.Mutex // guards what follows, and is never held across I/O
	index    index
	tail     position            // where the next frame goes
	segments map[uint32]*segment // all that the index or the last checkpoint may need
	spare    *segment            // the log's next segment, if it is ready
	failedAt position            // the tail at the last failed read of its segment
	lastID   uint32
	closed   bool
}

func (t tuning) newInstance(o backend.Options) *instance {
	o.Bulk = cmp.Or(o.Bulk, o.FS)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return &instance{tuning: t, options: o, index: newIndex(), segments: map[uint32]*segment{}}
}

func (t tuning) open(o backend.Options) (backend.Backend, error) {
	in := t.newInstance(o)
	if err := in.start(); err != nil {
		in.Close()
		return nil, fmt.Errorf("flat: open %s: %w", o.Dir, err)
	}
	return in, nil
}

func (in *instance) Sequence() uint64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.index.sequence
}

func (in *instance) Replicas() ([]backend.Replica, error) {
	in.mu.Lock()
	replicas := in.index.savedTombstones.Among(in.index.freshTombstones.Among(nil))
	replicas = slices.Grow(replicas, len(in.index.groups))
	for _, g := range in.index.groups {
		replicas = append(replicas, g.replica())
	}
	in.mu.Unlock()
	slices.SortFunc(replicas, func(a, b backend.Replica) int { return cmp.Compare(a.Group, b.Group) })
	return replicas, nil
}

// groups returns a copy of every group but the tombstones, in order.
func (in *instance) groups() []group {
	in.mu.Lock()
	groups := make([]group, 0, len(in.index.groups))
	for _, g := range in.index.groups {
		groups = append(groups, *g)
	}
	in.mu.Unlock()
	slices.SortFunc(groups, func(a, b group) int { return cmp.Compare(a.id, b.id) })
	return groups
}

func (in *instance) Replica(id backend.GroupID) (backend.Replica, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	g := in.index.find(id)
	if g == nil {
		return backend.Replica{}, fmt.Errorf("flat: group %d: %w", id, backend.ErrNotFound)
	}
	return g.replica(), nil
}

func (in *instance) DiskBytes() int64 { return in.fileBytes.Load() + in.Dir.DiskBytes() }

// Close waits for a Reclaim, an Apply or a Sync that is under way.
func (in *instance) Close() error {
	in.reclaimer.Lock()
	defer in.reclaimer.Unlock()
	in.writer.Lock()
	defer in.writer.Unlock()
	in.writer.failure = errClosed
	if f := in.writer.attested; f != nil {
		in.writer.attested, _ = nil, f.Close() // each write was synced
	}

	in.mu.Lock()
	segments, spare := in.segments, in.spare
	in.closed, in.segments, in.spare = true, nil, nil
	in.mu.Unlock()

	if spare != nil {
		in.reclaimer.retired = append(in.reclaimer.retired, spare)
	}
	for _, s := range in.reclaimer.retired {
		s.file.Close() // nothing in it matters
	}
	in.reclaimer.retired = nil
	var err error
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", backend.ErrDamaged, fmt.Sprintf(format, args...))
}
