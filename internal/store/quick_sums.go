package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The chunks' CRCs have only 32 bits, and miss whatever happened before they were computed, as in a copy between backends. So a
// restore checks the whole snapshot, and its SHA-256 would be a third of the restore's time. The store therefore
// remembers the XXH3-128 of the same bytes whenever it has computed the SHA-256 of a large snapshot, and a later restore
// checks that in its place. The file of those sums is only a cache. It is not synced, and without it a restore computes
// the SHA-256. See journal/design/loading.md.
const (
	quickSumsName, quickSumsMagic = "afloat-quick-sums.bin", "AFLOATQ1"
	// Only snapshots of at least leastQuickChunks get a quick sum, and only mostQuickSums of them, since the file is
	// rewritten for each.
	leastQuickChunks, mostQuickSums = 4, 4096
)

// errWrongQuickSum is no verdict of damage, which only the SHA-256 gives.
var errWrongQuickSum = errors.New("it fails the quick checksum that was kept for it, so the next attempt checks its SHA-256")

// sumPair is two checksums of the same bytes.
type sumPair struct {
	sha   [sha256.Size]byte
	quick [16]byte
}

// quickSums is the cache. Its lock is held across I/O, and is taken before Store.mu.
type quickSums struct {
	sync.Mutex
	known map[backend.BlobID]sumPair // nil until the file has been read
}

func (s *Store) quickSumsPath() string {
	return filepath.Join(s.options.Dir, notesFolder, quickSumsName)
}

// knownSums returns the cache, whose lock the caller holds.
func (s *Store) knownSums() map[backend.BlobID]sumPair {
	if s.quickSums.known == nil {
		s.quickSums.known = map[backend.BlobID]sumPair{}
		sealed, _ := disk.ReadFile(s.options.FS, s.quickSumsPath()) // A file that cannot be read counts as empty.
		body, _ := record.Unseal(sealed, quickSumsMagic)
		for in := field.NewReader(body); in.Len() > 0; {
			id, pair := backend.BlobID{Group: backend.GroupID(in.Uint()), Number: in.Uint()}, sumPair{}
			copy(pair.sha[:], in.Take(len(pair.sha)))
			if copy(pair.quick[:], in.Take(len(pair.quick))); in.Err() == nil {
				s.quickSums.known[id] = pair
			}
		}
	}
	return s.quickSums.known
}

// keepSums records the sums of a snapshot, or forgets them if pair is zero. It also forgets those of dead snapshots.
func (s *Store) keepSums(id backend.BlobID, pair sumPair) {
	s.quickSums.Lock()
	defer s.quickSums.Unlock()
	known := s.knownSums()
	s.mu.Lock()
	maps.DeleteFunc(known, func(other backend.BlobID, _ sumPair) bool { return other == id || !s.blobLives(other) })
	closed := s.authority == nil
	s.mu.Unlock()
	if closed || len(known) >= mostQuickSums {
		return
	}
	if pair != (sumPair{}) {
		known[id] = pair
	}
	b := []byte(quickSumsMagic)
	for _, id := range slices.SortedFunc(maps.Keys(known), func(a, b backend.BlobID) int { return cmp.Compare(a.Number, b.Number) }) {
		pair := known[id]
		b = append(append(field.AppendUint(field.AppendUint(b, id.Group), id.Number), pair.sha[:]...), pair.quick[:]...)
	}
	_ = s.options.FS.MkdirAll(filepath.Dir(s.quickSumsPath())) // Failures cost only a later SHA-256.
	if f, err := s.options.FS.Create(s.quickSumsPath()); err == nil {
		_, _ = f.WriteAt(record.Seal(b), 0)
		_ = f.Close()
	}
}

// snapshotSums computes the checksums of a snapshot's bytes. A nil field is a sum that is not needed.
type snapshotSums struct {
	sha   hash.Hash
	quick *xxh3.Hasher
}

func (h snapshotSums) add(p []byte) {
	if h.sha != nil {
		h.sha.Write(p)
	}
	if h.quick != nil {
		_, _ = h.quick.Write(p)
	}
}

func (h snapshotSums) pair() (pair sumPair) {
	if h.sha != nil {
		h.sha.Sum(pair.sha[:0])
	}
	if h.quick != nil {
		pair.quick = h.quick.Sum128().Bytes()
	}
	return pair
}

// snapshotCheck checks the bytes of a stored snapshot against its header, by the quickest sum that is known for it.
type snapshotCheck struct {
	snapshotSums
	s    *Store
	id   backend.BlobID
	want sumPair
}

// beginCheck may read the cache's file.
func (s *Store) beginCheck(id backend.BlobID, header *backend.Snapshot) *snapshotCheck {
	c := &snapshotCheck{s: s, id: id, want: sumPair{sha: header.Sum}}
	if header.Chunks() >= leastQuickChunks {
		s.quickSums.Lock()
		defer s.quickSums.Unlock()
		c.quick = xxh3.New()
		if known, ok := s.knownSums()[id]; ok && known.sha == header.Sum {
			c.want = known
			return c
		}
	}
	c.sha = sha256.New()
	return c
}

// matches reports whether the bytes that were added are the snapshot's, and brings the cache up to date.
func (c *snapshotCheck) matches() bool {
	got := c.pair()
	switch {
	case c.sha == nil && got.quick != c.want.quick:
		c.s.keepSums(c.id, sumPair{})
		return false
	case c.sha != nil && got.sha != c.want.sha:
		return false
	case c.sha != nil && c.quick != nil:
		c.s.keepSums(c.id, got)
	}
	return true
}

// finish is matches for a restore, and reports damage. index is the snapshot's, for the error.
func (c *snapshotCheck) finish(index uint64) error {
	switch {
	case c.matches():
		return nil
	case c.sha == nil:
		return errWrongQuickSum
	}
	return c.s.wrongSum(c.id, index)
}
