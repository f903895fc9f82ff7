package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// While a store has two backends, a snapshot is written to one, and passed to the other as soon as it is finished: by a
// hard link if they can share the file, and otherwise by a copy that is read back. So the second backend has the
// snapshot before any state refers to it, and a switch of backends need not wait for a snapshot that is being written.

const (
	// sharePatience is how long a snapshot waits for the other backend to take one chunk.
	sharePatience = 5 * time.Second
	// spareSnapshots bounds the obsolete snapshots that the second backend has yet to delete. It gets no new snapshots
	// while it has more of them than one for each group, plus spareSnapshots.
	spareSnapshots = 64
)

var errLeftBehind = fmt.Errorf("the store has switched backends since the snapshot began: %w", ErrBusy)

// arrival is how a snapshot has come into a backend.
type arrival int

const (
	arriving arrival = iota + 1
	written
	copied // copied, and read back from the device
	linked
	linkedAndRead // linked, and read from the device because a switch was pending
)

// hasWhole reports whether the backend instance is known to have all of a snapshot. It needs mu.
func (i *instance) hasWhole(id backend.BlobID) bool { return i != nil && i.arrivals[id] > arriving }

// inheritArrivals carries the list of complete snapshots over to the second backend after it was reopened. They count
// as not yet read back.
func (m *mirror) inheritArrivals(before *instance) {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	for id := range m.blobs {
		if before.hasWhole(id) {
			m.arrivals[id] = written
		}
	}
}

// share passes a finished snapshot to the other backend. It fails only if the primary then lacks the snapshot, which
// can happen if the backends have switched roles since the snapshot began.
func (w *SnapshotWriter) share(home *instance) error {
	s := w.s
	s.mu.Lock()
	defer s.mu.Unlock()
	home.arrivals[w.id] = written
	other := s.authority
	if home == other {
		other = s.follower
	}
	if other != nil && (other == s.authority || s.mirrorKeepsUp()) {
		s.sendSnapshot(backend.Blob{BlobID: w.id, Chunks: w.chunks}, home, other)
	}
	if !s.authority.hasWhole(w.id) || s.hold != nil && s.hold.replacing != nil && !s.follower.hasWhole(w.id) {
		return errLeftBehind
	}
	h := s.blobs.held[w.id]
	h.home, h.unfinished, h.unsaved = s.authority, false, !w.released
	return nil
}

// mirrorKeepsUp reports whether the second backend should be given new snapshots as they are finished. If not, it later
// copies those that it needs. A mirror that hangs deletes no snapshots, and must not accumulate them. It needs mu.
func (s *Store) mirrorKeepsUp() bool {
	m, dead := s.follower, len(s.follower.garbage)
	for id := range m.blobs {
		if !s.blobLives(id) {
			dead++
		}
	}
	return s.ledger.watched && !s.current().Paused && !m.closing && !m.slow && m.stalled == 0 && dead <= len(s.ledger.groups)+spareSnapshots
}

// sendSnapshot transfers a snapshot from one backend to the other. It returns once the transfer has finished, has
// failed, or has stalled for sharePatience. It needs mu, and releases it meanwhile.
func (s *Store) sendSnapshot(blob backend.Blob, from, to *instance) {
	to.blobs[blob.BlobID], to.arrivals[blob.BlobID] = true, arriving
	s.holdBlob(blob.BlobID)
	from.users++
	to.users++
	progress, stalled := make(chan struct{}, 1), false
	send := func() {
		defer close(progress)
		defer s.giveBack(from)
		defer s.giveBack(to)
		how, err := transferBlob(blob, from, to, func() { signal(progress) })
		s.mu.Lock()
		defer s.mu.Unlock()
		to.arrivals[blob.BlobID] = how
		if to == s.follower {
			to.fault = cmp.Or(to.fault, err)
		}
		if stalled {
			to.stalled--
		}
		s.letGo(blob.BlobID)
	}
	running := s.running
	s.mu.Unlock()
	if running {
		go send()
	} else {
		send()
	}
	for more := true; more; {
		select {
		case _, more = <-progress:
		case <-time.After(sharePatience):
			more = false
		}
	}
	s.mu.Lock()
	if stalled = to.arrivals[blob.BlobID] == arriving; stalled {
		to.stalled++
	}
}

// transferBlob links or copies a snapshot. It returns only the receiving backend's errors. If the sender cannot be
// read, it returns 0 and no error.
func transferBlob(blob backend.Blob, from, to *instance, progressed func()) (arrival, error) {
	if ok, err := linkBlob(blob, from, to); err != nil {
		return 0, err
	} else if ok && to.store.current().Pending {
		return to.readLinked(blob, progressed), nil
	} else if ok {
		return linked, nil
	}
	for n := range blob.Chunks {
		ours, err := from.Chunk(blob.BlobID, n)
		if err != nil {
			return 0, nil //nolint:nilerr // the store has noted any damage
		}
		if err := to.AppendChunk(blob.BlobID, n, ours); err != nil {
			return 0, spoiling(err)
		}
		theirs, err := readMirrorChunk(to, blob.BlobID, n)
		if err == nil {
			err = compareChunks(blob.BlobID, n, ours, theirs)
		}
		if err != nil {
			return 0, err
		}
		to.store.budget.Spend(len(theirs))
		progressed()
	}
	return copied, nil
}

// readLinked verifies a newly hard-linked snapshot by reading it from the device at once, so that a series of new
// snapshots cannot keep delaying a switch of backends. If the read fails, the regular verification finds out why.
func (i *instance) readLinked(blob backend.Blob, progressed func()) arrival {
	i.evictBlob(blob.BlobID)
	for n := range blob.Chunks {
		chunk, err := i.Chunk(blob.BlobID, n)
		if err != nil {
			return linked
		}
		i.store.payForReading(len(chunk))
		progressed()
	}
	return linkedAndRead
}

// evictBlob drops a shared snapshot from the page cache, and reports whether it has. It ignores errors, which the next
// read will report.
func (i *instance) evictBlob(id backend.BlobID) (evicted bool) {
	if file, err := i.sharer.BlobFile(id); err == nil {
		if f, err := i.store.fs.Open(file.Path); err == nil {
			return errors.Join(f.Evict(), f.Close()) == nil
		}
	}
	return false
}

// linkBlob hard-links a snapshot's file from one backend into the other, and reports false if they cannot share it.
func linkBlob(blob backend.Blob, from, to *instance) (bool, error) {
	if from.sharer == nil || to.sharer == nil {
		return false, nil
	}
	file, err := from.sharer.BlobFile(blob.BlobID)
	if err != nil || file.Blob != blob {
		return false, nil //nolint:nilerr // a copy finds out whether it is superseded or damaged
	}
	if err = to.sharer.LinkBlob(file); errors.Is(err, backend.ErrNotLinked) {
		return false, nil
	}
	return err == nil, spoiling(err)
}

// sharesFile reports whether the second backend's file of a snapshot is the primary backend's.
func (m *mirror) sharesFile(id backend.BlobID) bool { return m.sharesFileWith(m.s.authority, id) }

func (i *instance) sharesFileWith(other *instance, id backend.BlobID) bool {
	if i.sharer == nil || other.sharer == nil {
		return false
	}
	ours, ourErr := i.sharer.BlobFile(id)
	theirs, theirErr := other.sharer.BlobFile(id)
	return ourErr == nil && theirErr == nil && disk.SameFile(i.store.options.FS, ours.Path, theirs.Path)
}

// hasLinked reports whether a snapshot's file has more than one hard link. It stands in for sharesFile when the other
// backend is not open.
func (i *instance) hasLinked(id backend.BlobID) bool {
	if i.sharer == nil {
		return false
	}
	file, err := i.sharer.BlobFile(id)
	return err == nil && disk.Linked(i.store.fs, file.Path)
}

// mirrorHasUnsavedSnapshots reports whether the second backend has every finished snapshot that a coming write may
// refer to. It needs mu.
func (s *Store) mirrorHasUnsavedSnapshots() bool {
	for id, h := range s.blobs.held {
		if h.unsaved && !s.ledger.names(id) && !s.follower.hasWhole(id) {
			return false
		}
	}
	return true
}
