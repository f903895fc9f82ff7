package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store"
)

var errCancelled = errors.New("the snapshot is no longer wanted")

// snapshots decides when to take a snapshot, and how much log to drop after it.
type snapshots struct {
	taking *taking
	// wanted is an index that the application has asked to have in a snapshot, with no log left before it.
	wanted uint64

	// Sizes are counted in bytes of entries applied since the replica started.
	logBytes, bytesAtSnapshot int64
	// marks relate that count to indexes. The first leaves enough log after it.
	marks []mark
}

type mark struct {
	index uint64
	bytes int64
}

// taking is a snapshot that is being written.
type taking struct {
	header    backend.Snapshot
	writer    *store.SnapshotWriter
	cancelled atomic.Bool
}

func (t *taking) Write(p []byte) (int, error) {
	if t.cancelled.Load() {
		return 0, errCancelled
	}
	return t.writer.Write(p)
}

func (r *replica) keepBytes() int64 {
	c := &r.shard.config
	if c.KeepLogBytes > 0 {
		return c.KeepLogBytes
	}
	return min(max(c.SharedLogBytes/int64(max(1, len(r.shard.ordered))), r.shard.host.Limits.MinKeepBytes), r.shard.host.Limits.MaxKeepBytes)
}

// countLog notes entries that were applied.
func (r *replica) countLog(entries []backend.Entry) {
	if len(entries) == 0 {
		return
	}
	keep := r.keepBytes()
	if len(r.marks) == 0 || r.logBytes-r.marks[len(r.marks)-1].bytes >= keep/4 {
		r.marks = append(r.marks, mark{entries[0].Index - 1, r.logBytes})
	}
	for i := range entries {
		r.logBytes += int64(entries[i].Size())
	}
	for len(r.marks) > 1 && r.logBytes-r.marks[1].bytes >= keep {
		r.marks = r.marks[1:]
	}
}

// snapshotDue spaces snapshots so that they never cost more writing than the log
// does. Each replica waits a little longer by its own measure, so that a group's
// hosts, and a host's groups, do not all write at once.
func (r *replica) snapshotDue() bool {
	current, fresh := r.node.Snapshot(), r.logBytes-r.bytesAtSnapshot
	if fresh < current.Size || fresh == 0 {
		return false
	}
	spread := (uint64(r.group)*31 + uint64(r.shard.host.ID)) * 0x9e3779b97f4a7c15 >> 58 // 0 to 63
	threshold := max(r.keepBytes(), current.Size)
	return fresh >= threshold+threshold/128*int64(spread)
}

// beginSnapshot reports whether the job that applies up to index should then capture the state.
func (r *replica) beginSnapshot(index uint64) bool {
	due := r.snapshotDue() || r.repairDue(index) || (r.wanted > r.node.Snapshot().Index && index >= r.wanted)
	if !due || r.taking != nil || index < r.machine.kept || !r.mayUseDisk() || !r.enter(gateSnapshot) {
		return false
	}
	writer := r.createSnapshot(gateSnapshot)
	if writer != nil {
		r.taking = &taking{header: r.node.HeaderAt(index), writer: writer}
	}
	return writer != nil
}

// createSnapshot returns a writer, or else leaves the gate and lets some time pass.
func (r *replica) createSnapshot(id gateID) *store.SnapshotWriter {
	writer, err := r.shard.store.CreateSnapshot(r.group)
	if err != nil {
		r.leave(id)
		r.retryAt = r.shard.host.Now + r.shard.host.HeartbeatInterval()
		return nil
	}
	return writer
}

// writeSnapshot stores a capture while the group goes on, and then drops the log that it replaces.
func (r *replica) writeSnapshot(write func(io.Writer) error) {
	t, bytes, keepAfter := r.taking, r.logBytes, uint64(0)
	if len(r.marks) > 0 {
		keepAfter = r.marks[0].index
	}
	err := errCancelled
	r.background(func() {
		if write != nil {
			if err = write(t); err == nil {
				err = t.writer.Finish(&t.header)
			}
		}
	}, func() {
		r.taking = nil
		r.leave(gateSnapshot)
		r.shard.afterSync(t.writer.Release) // by then the state names the blob, or never will
		// An offer is held like a pull. Otherwise a peer would never get a snapshot
		// from a leader that replaces them faster than the peer can ask for one.
		if r.alive() && r.node.Offered() {
			r.serve(r.node.Snapshot().Blob)
		}
		switch {
		case !r.alive() || t.cancelled.Load():
		case err != nil:
			r.retryLater(fmt.Errorf("write a snapshot: %w", err))
		case r.wanted > r.node.Snapshot().Index:
			r.bytesAtSnapshot = bytes
			r.node.Compact(t.header, t.header.Index, false)
		default:
			r.bytesAtSnapshot = bytes
			r.node.Compact(t.header, keepAfter, true)
		}
	})
}

func (r *replica) cancelSnapshot() {
	if r.taking != nil {
		r.taking.cancelled.Store(true)
	}
}

// restore opens the state machine, and brings it up to the current snapshot.
func (r *replica) restore() {
	r.cancelSnapshot()
	if r.taking != nil || r.snapshotDamaged() || !r.node.Installed() || !r.mayUseDisk() || !r.enter(gateRestore) {
		return
	}
	header := *r.node.Snapshot()
	var source checkedReader
	if header.Index > r.applied {
		var err error
		if source.reader, err = r.shard.store.OpenSnapshot(r.group, header); err != nil {
			r.leave(gateRestore)
			r.retryLater(fmt.Errorf("open the snapshot at %d: %w", header.Index, err))
			return
		}
	}
	r.busy, r.loaded, r.marks, r.bytesAtSnapshot = true, nil, nil, r.logBytes
	var fault error
	r.background(func() {
		if source.reader != nil {
			defer source.reader.Release()
		}
		if fault = r.machine.open(); fault == nil && source.reader != nil {
			fault = r.machine.restore(&header, &source)
			_, _ = io.Copy(io.Discard, &source) // the checksum is at the end, and source keeps the error
		}
	}, func() {
		r.leave(gateRestore)
		if source.err == nil {
			r.machineReturned(fault)
			return
		}
		r.busy = false // applied has not moved, so it is restored again before any use
		r.retryLater(fmt.Errorf("read the snapshot at %d: %w", header.Index, source.err))
	})
}

// checkedReader remembers the disk's error, whatever the state machine makes of it.
type checkedReader struct {
	reader *store.SnapshotReader
	err    error
}

func (c *checkedReader) Read(p []byte) (int, error) {
	n, err := c.reader.Read(p)
	if !errors.Is(err, io.EOF) {
		c.err = cmp.Or(c.err, err)
	}
	return n, err
}
