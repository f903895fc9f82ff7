package store

import (
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/afloat-raft/afloat/backend"
)

// blobHolds tracks the blobs that are being written or read. A blob is live while a reader or a writer holds it, or a
// durable state refers to it. A dead blob never becomes live again. blobHolds is under Store.mu.
type blobHolds struct {
	held map[backend.BlobID]*blobHold
	// writers counts the SnapshotWriters that have not been released.
	writers  int
	last     uint64 // the last number given out
	doubtful []backend.BlobID
	// mirrored lists the snapshots that the second backend keeps even when the primary no longer needs them, because
	// one of its own states refers to them, or is about to.
	mirrored map[backend.BlobID]bool
}

type blobHold struct {
	count int
	// home is the backend that has the snapshot. It is the primary, except for a snapshot that was unfinished, or no
	// longer referred to, when the backends switched roles. It is nil for an unfinished snapshot whose backend has been
	// closed.
	home *instance
	// unfinished is set until the blob's SnapshotWriter has finished it, and unsaved from then until that writer is
	// released.
	unfinished, unsaved bool
}

func (s *Store) blobLives(id backend.BlobID) bool {
	return s.ledger.names(id) || s.blobs.held[id] != nil
}

// review queues a snapshot for deletion if no reader, writer or durable state refers to it. It needs mu.
func (s *Store) review(id backend.BlobID) {
	if s.blobLives(id) {
		return
	}
	delete(s.restores.sound, id)
	for _, i := range [...]*instance{s.authority, s.follower} {
		if i != nil && i.blobs[id] && (i != s.follower || !s.blobs.mirrored[id]) {
			delete(i.blobs, id)
			delete(i.arrivals, id)
			i.garbage = append(i.garbage, id)
			signal(s.upkeepWake)
		}
	}
}

// holdBlob keeps a blob live until a matching letGo. Both need mu.
func (s *Store) holdBlob(id backend.BlobID) *blobHold {
	h := s.blobs.held[id]
	if h == nil {
		h = &blobHold{home: s.authority}
		s.blobs.held[id] = h
	}
	h.count++
	return h
}

func (s *Store) letGo(id backend.BlobID) {
	h := s.blobs.held[id]
	if h.count--; h.count == 0 {
		delete(s.blobs.held, id)
		s.review(id)
	}
}

// blobHandle is one reference to a stored snapshot, which keeps that from being deleted.
type blobHandle struct {
	s        *Store
	id       backend.BlobID
	released bool // under Store.mu
}

// use calls do with the backend instance that has the blob. It holds the blob during the call, so that a Release from
// another goroutine cannot get it deleted meanwhile.
func (b *blobHandle) use(do func(home *instance) error) error {
	s := b.s
	s.mu.Lock()
	if b.released || s.authority == nil {
		s.mu.Unlock()
		return fmt.Errorf("snapshot of group %d was released, or %w", b.id.Group, ErrClosed)
	}
	if s.blobs.held[b.id].home == nil {
		s.mu.Unlock()
		return errLeftBehind
	}
	home := s.holdBlob(b.id).home
	home.users++
	s.mu.Unlock()

	err := do(home)

	s.mu.Lock()
	s.letGo(b.id)
	s.mu.Unlock()
	s.giveBack(home)
	return err
}

// SnapshotWriter stores the bytes of a new snapshot.
type SnapshotWriter struct {
	blobHandle
	chunk  []byte
	chunks int
	size   int64
	sums   snapshotSums
	err    error
	// admitted is the size that the snapshot was expected to reach, for which space was set aside.
	admitted int64
}

// CreateSnapshot calls [Store.CreateSnapshotOf] with the largest size that was passed to [Store.ExpectSnapshot].
func (s *Store) CreateSnapshot(g backend.GroupID) (*SnapshotWriter, error) {
	s.mu.Lock()
	bytes := s.space.largestSnapshot()
	s.mu.Unlock()
	return s.CreateSnapshotOf(g, bytes)
}

// CreateSnapshotOf begins a snapshot of at most about the given size, and does no I/O. If the snapshot must wait for
// space or for its turn, the error is [ErrBusy], and the caller should soon ask again.
func (s *Store) CreateSnapshotOf(g backend.GroupID, bytes int64) (*SnapshotWriter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	if !s.admitSnapshot(g, bytes) {
		return nil, ErrBusy
	}
	s.blobs.last++
	s.blobs.writers++
	s.space.admittedBytes += bytes
	id := backend.BlobID{Group: g, Number: s.blobs.last}
	s.holdBlob(id).unfinished = true
	s.authority.blobs[id] = true
	return &SnapshotWriter{blobHandle: blobHandle{s: s, id: id}, admitted: bytes, sums: snapshotSums{sha256.New(), xxh3.New()}}, nil
}

// Write adds bytes. It waits for the disk's budget.
func (w *SnapshotWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && w.err == nil {
		n := min(len(p)-written, backend.ChunkBytes-len(w.chunk))
		w.chunk = append(w.chunk, p[written:written+n]...)
		w.sums.add(p[written : written+n]) // To hash a whole chunk at once would keep the processor from the writes.
		written += n
		if len(w.chunk) == backend.ChunkBytes {
			w.storeChunk()
		}
	}
	return written, w.err
}

func (w *SnapshotWriter) storeChunk() {
	w.err = w.use(func(home *instance) error { return home.AppendChunk(w.id, w.chunks, w.chunk) })
	w.s.mu.Lock()
	if w.size += int64(len(w.chunk)); !w.released {
		w.s.space.unfinishedBytes += int64(len(w.chunk))
	}
	w.s.mu.Unlock()
	w.chunk = w.chunk[:0]
	w.chunks++
}

// Finish makes the bytes durable, in the second backend too if it can, and fills in h.Blob, h.Size and h.Sum.
func (w *SnapshotWriter) Finish(h *backend.Snapshot) error {
	if len(w.chunk) > 0 && w.err == nil {
		w.storeChunk()
	}
	if w.chunk = nil; w.err == nil {
		w.err = w.use(w.share)
	}
	if w.err != nil {
		return w.err
	}
	pair := w.sums.pair()
	h.Blob, h.Size, h.Sum = w.id.Number, w.size, pair.sha
	if w.chunks >= leastQuickChunks {
		w.s.keepSums(w.id, pair)
	}
	return nil
}

// Release must be called once the write whose state refers to the blob is done, or to abandon the blob. It does no I/O.
func (w *SnapshotWriter) Release() {
	s := w.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.released {
		return
	}
	w.released = true
	s.space.unfinishedBytes -= w.size
	s.space.admittedBytes -= w.admitted
	s.blobs.held[w.id].unsaved = false
	s.letGo(w.id)
	s.blobs.writers--
}

// SnapshotReader reads the bytes of a snapshot. They stay readable until Release, even if a newer snapshot is taken or
// the store switches backends.
type SnapshotReader struct {
	blobHandle
	header backend.Snapshot
	next   int
	unread []byte
	// buffer is the memory that Read uses for one chunk after another.
	buffer []byte
	check  *snapshotCheck // nil until the first Read
	err    error          // what check has found
	// fromDevice means that the snapshot left the page cache before the first Read.
	fromDevice bool
}

// OpenSnapshot returns a reader that keeps a snapshot from being deleted, and does no I/O. It returns
// [backend.ErrNotFound] if the snapshot is gone.
func (s *Store) OpenSnapshot(g backend.GroupID, h backend.Snapshot) (*SnapshotReader, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.openSnapshot(g, h)
}

func (s *Store) openSnapshot(g backend.GroupID, h backend.Snapshot) (*SnapshotReader, error) {
	id := backend.BlobID{Group: g, Number: h.Blob}
	switch {
	case s.authority == nil:
		return nil, ErrClosed
	case h.Size > 0 && !s.blobLives(id):
		return nil, fmt.Errorf("snapshot %d of group %d: %w", h.Index, g, backend.ErrNotFound)
	}
	s.holdBlob(id)
	return &SnapshotReader{blobHandle: blobHandle{s: s, id: id}, header: h}, nil
}

// Chunk returns chunk n, for sending. It waits for the disk's budget.
func (r *SnapshotReader) Chunk(n int) ([]byte, error) {
	chunk, err := r.chunk(n, nil)
	r.s.budget.Spend(len(chunk))
	return chunk, err
}

func (r *SnapshotReader) chunk(n int, buf *[]byte) (chunk []byte, err error) {
	err = r.use(func(home *instance) (err error) {
		chunk, err = home.chunkInto(r.id, n, buf)
		return err
	})
	return chunk, err
}

// Read reads the bytes in order and without pacing, for a restore. If the snapshot fails its checksum, Read returns
// an error in place of the last chunk, so that a caller that never reads up to io.EOF sees the error too. That is
// [backend.ErrDamaged] if the checksum was the SHA-256, as it always is after a failure: see quick_sums.go.
func (r *SnapshotReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		if r.next == r.header.Chunks() {
			return 0, io.EOF
		}
		if r.next == 0 {
			r.fromDevice, r.check = r.leaveCache(), r.s.beginCheck(r.id, &r.header)
		}
		chunk, err := r.nextChunk()
		if err != nil {
			return 0, fmt.Errorf("read snapshot %d of group %d: %w", r.header.Index, r.id.Group, asDamage(err))
		}
		if r.check.add(chunk); r.next+1 == r.header.Chunks() {
			if r.err = r.check.finish(r.header.Index); r.err != nil {
				return 0, r.err
			}
		}
		r.unread = chunk
		if r.next++; r.next == r.header.Chunks() && r.fromDevice {
			r.s.noteRestored(r.id)
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// nextChunk reads the next chunk. Concurrent restores take turns, so that the log's sync waits behind one read and not
// one for each restore. A last chunk is often tiny, and need not wait.
func (r *SnapshotReader) nextChunk() ([]byte, error) {
	if r.next+1 < r.header.Chunks() {
		r.s.restoreMu.Lock()
		defer r.s.restoreMu.Unlock()
	}
	if r.header.Chunks() == 1 { // A host may have very many small snapshots, and a buffer for reuse has room to spare.
		return r.chunk(0, nil)
	}
	return r.chunk(r.next, &r.buffer)
}

// Release ends the reading, and allows the snapshot's deletion. It does no I/O.
func (r *SnapshotReader) Release() {
	r.s.mu.Lock()
	defer r.s.mu.Unlock()
	if !r.released {
		r.released = true
		r.s.letGo(r.id)
	}
}
