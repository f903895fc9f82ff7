package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
)

// rangeEntries is the width of the aligned ranges that entries are compared in.
const rangeEntries = 1024

// verifySome reads the next piece of a group, up to goal, back from both backends, and compares it. It takes only what
// the second backend has synced, since only that has been evicted from the page cache. A store does not know what is
// committed. It verifies whatever is there, and the result is forgotten for entries that are later replaced.
func (m *mirror) verifySome(c *shadow, goal extent) (done bool, err error) {
	if !c.current() {
		return true, nil
	}
	switch first, last := c.toCheck(c.synced); {
	case c.inDoubt():
		err = m.rereadEntries(c)
	case first <= last:
		err = m.verifyEntries(c, first, last)
	case c.want.blob() == goal.blob() && c.blob.checked < min(c.blob.chunks, c.wantChunks()):
		err = m.verifyChunk(c)
	default:
		return true, nil
	}
	return false, err
}

// verifyEntries compares the next range. If the copy has read that range from the primary backend, it need not be read
// a second time. Entries that the writer gave to both backends are read from both.
func (m *mirror) verifyEntries(c *shadow, first, last uint64) error {
	if first > c.checked {
		c.digests = c.digests.within(first-1, everything)
	}
	var ours digest
	if len(c.digests) > 0 && c.digests[0].first == first && c.digests[0].last <= last {
		ours = c.digests[0]
		m.passBytes += ours.bytes
	} else {
		last = min(endOfRange(first), last)
		if len(c.digests) > 0 && c.digests[0].first > first {
			last = min(last, c.digests[0].first-1)
		}
		most := min((m.stride-m.spent)/2, pieceBytes)
		entries, err := m.readAuthority(c.group, first, last, most)
		upTo := m.standsInUpTo(c, first)
		if upTo == everything && errors.Is(err, syscall.EIO) { // the confirmed damage may be another group's, so this read gets a second try
			entries, err = m.readAuthority(c.group, first, last, most)
		}
		if first <= upTo && m.passesOver(err) {
			entries, err = m.readStandIn(c.group, first, min(last, upTo), most)
		}
		if err != nil {
			return err
		}
		ours = digestOf(entries)
	}
	if err := compareEntries(m, c.group, ours); err != nil {
		if m.moved(c.group, ours.first, ours.last) { // the writer may have changed an attached mirror too
			return errMoved
		}
		return err
	}
	c.matched(ours)
	m.spent += ours.bytes
	m.tally.verifiedBytes += int64(ours.bytes)
	return nil
}

// matched records that both backends have the same entries in a range that toCheck gave.
func (c *shadow) matched(d digest) {
	if d.last >= c.checked {
		c.checked, c.checkedTerm = d.last, d.term
	}
	if d.first > c.want.state.Snapshot.Index {
		c.sums = c.sums.with(d)
	}
}

func endOfRange(index uint64) uint64 { return index | (rangeEntries - 1) }

// verifyChunk reads the next chunk of a snapshot back from the second backend, and after the last one checks the
// SHA-256 in the primary's header. If the two share the file by a hard link, or it was just copied, a correct SHA-256
// covers both, and the primary is read again only to locate a fault. A shared file is read only for a switch of
// backends, or for a verification that the operator has requested.
func (m *mirror) verifyChunk(c *shadow) error {
	b := &c.blob
	if m.wasRestored(b) {
		b.checked = b.chunks
		return nil
	}
	readBoth := b.copied < c.wantChunks() && !b.linked
	chunk, err := m.chunkInto(b.id, b.checked, &m.chunkBuffer)
	if err = unreadableChunk(b.id, b.checked, err); err != nil {
		// Damage to a file that both backends share counts as the primary's, and the replica's repair replaces it in
		// both.
		_, damage := m.readAuthorityChunk(b.id, b.checked)
		if b.linked && m.passesOver(damage) {
			b.checked = b.chunks
			return nil
		}
		return cmp.Or(damage, err)
	}
	m.spent += len(chunk) + 8*turnCostBytes
	m.passBytes += len(chunk)
	if readBoth {
		ours, err := m.readAuthorityChunk(b.id, b.checked)
		if err == nil {
			err = compareChunks(b.id, b.checked, ours, chunk)
		}
		if err != nil && !m.passesOver(err) { // if the authority is damaged, the SHA-256 alone checks the mirror's copy
			return err
		}
	}
	if b.checked == 0 {
		b.sum = m.beginCheck(c)
	}
	for piece := range slices.Chunk(chunk, pieceBytes) {
		m.yield()
		b.sum.add(piece)
	}
	m.tally.verifiedBytes += int64(len(chunk))
	switch b.checked++; {
	case b.checked < c.wantChunks() || b.sum.matches():
		return nil
	case b.sum.sha == nil: // Only the SHA-256 gives a verdict, and the next reading takes that.
		b.checked, b.wantsSHA = 0, true
		m.evictBlob(b.id)
		return nil
	case readBoth || b.linked:
		return mismatchIn(c.group, "snapshot: in both backends its bytes fail the SHA-256 in its header")
	}
	b.checked, b.copied = 0, 0
	return nil
}

// beginCheck begins the checksum of a group's snapshot. A shared file that is read for a switch is checked as a restore
// would check it, by its quick sum if that is known (quick_sums.go). Anything else gets its SHA-256.
func (m *mirror) beginCheck(c *shadow) *snapshotCheck {
	header := &c.want.state.Snapshot
	if c.blob.linked && !c.blob.wantsSHA && !m.requested {
		return m.s.beginCheck(c.blob.id, header)
	}
	return &snapshotCheck{snapshotSums: snapshotSums{sha: sha256.New()}, want: sumPair{sha: header.Sum}}
}

// verifyRecords checks that the second backend reads back the records that it was given, and no others.
func (m *mirror) verifyRecords() error {
	stored, err := m.records()
	if err != nil {
		return err
	}
	given := make([]backend.Replica, 0, len(m.shadows))
	for _, g := range slices.Sorted(maps.Keys(m.shadows)) {
		if have := m.shadows[g].have; have.state != nil {
			given = append(given, have.replica())
		}
	}
	return compareRecords(given, stored)
}

// verifyBlobs checks that the second backend, after being reopened, has found all the snapshots that it was given.
func (m *mirror) verifyBlobs(found []backend.Blob) error {
	chunks := map[backend.BlobID]int{}
	for _, b := range found {
		chunks[b.BlobID] = b.Chunks
	}
	for _, g := range slices.Sorted(maps.Keys(m.shadows)) {
		if b := &m.shadows[g].blob; chunks[b.id] < b.chunks {
			return mismatchIn(g, "snapshot: its file is missing")
		}
	}
	return nil
}

func (m *mirror) records() ([]backend.Replica, error) {
	stored, err := m.Replicas()
	if err != nil {
		return nil, unlessPassing(err, mismatch("its records cannot be read: "+err.Error()))
	}
	return stored, nil
}

// unlessPassing returns verdict for a failed read. If the read failed only for lack of file descriptors or memory,
// which says nothing about the data, it returns err.
func unlessPassing(err, verdict error) error {
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return err
	}
	return verdict
}

// rereadForSwitch does one step of verifying the files that the second backend's next Open would need, such as those
// with the votes. It does nothing unless a switch to that backend is pending.
func (m *mirror) rereadForSwitch() (done bool, err error) {
	if !m.approach.pending {
		return true, nil
	}
	m.tidying.Lock()
	defer m.tidying.Unlock()
	bytes, done, err := m.rereadSome(&m.approach.reread, m.stride)
	m.approach.rereadBytes += int64(bytes)
	m.spent += bytes
	return done, unopenable(err)
}

// rereadIfDue does one step of verifying the files that the second backend's next Open would need. That is due after a
// switch of backends and in each periodic scan for damage, both of which read the entries separately. A step reads more
// than was written since the last one, so that it ends under any load. It reports whether it did anything.
func (m *mirror) rereadIfDue(written int) (bool, error) {
	switch {
	case m.full || m.approach.pending, !m.rereadDue && !m.rereadBegun:
		return false, nil
	case !m.rereadBegun:
		m.rereadDue, m.rereadBegun, m.routineReread, m.cached = false, true, nil, true
		return true, m.leaveMemory()
	}
	m.tidying.Lock()
	bytes, done, err := m.rereadSome(&m.routineReread, m.stepBytes()+2*written)
	m.tidying.Unlock()
	m.s.budget.Spend(bytes)
	if m.rereadBegun = !done; err != nil && hindersStart(err) == nil { // A verification shows whether any entry that is still needed is harmed.
		m.s.ask(&m.s.asked.verifies)
	}
	return true, unopenable(hindersStart(err))
}

// unopenable turns an error in the files that the second backend's next Open needs into a mismatch.
func unopenable(err error) error {
	if err == nil {
		return nil
	}
	return unlessPassing(err, mismatch("it could not be opened again: "+err.Error()))
}

// readMirror reads entries from the second backend that should add up to the given number of bytes. A failed read
// counts as a mismatch.
func readMirror(mirror backend.Source, g backend.GroupID, first, last uint64, bytes int) ([]backend.Entry, error) {
	theirs, err := mirror.Entries(g, first, last, bytes+1)
	if err != nil || len(theirs) == 0 {
		return nil, unlessPassing(err, mismatchIn(g, "entries %d to %d cannot be read: %v", first, last, err))
	}
	return theirs, nil
}

func compareEntries(mirror backend.Source, g backend.GroupID, ours digest) error {
	theirs, err := readMirror(mirror, g, ours.first, ours.last, ours.bytes)
	if err == nil && digestOf(theirs) != ours {
		return mismatchIn(g, "entries %d to %d", ours.first, ours.last)
	}
	return err
}

func readMirrorChunk(mirror backend.Source, id backend.BlobID, n int) ([]byte, error) {
	chunk, err := mirror.Chunk(id, n)
	return chunk, unreadableChunk(id, n, err)
}

// unreadableChunk turns the error of reading a chunk from the second backend, if there is one, into a mismatch.
func unreadableChunk(id backend.BlobID, n int, err error) error {
	if err == nil {
		return nil
	}
	return unlessPassing(err, mismatchIn(id.Group, "snapshot bytes from %d cannot be read: %v", n*backend.ChunkBytes, err))
}

func compareChunks(id backend.BlobID, n int, ours, theirs []byte) error {
	if first := n * backend.ChunkBytes; !bytes.Equal(ours, theirs) {
		return mismatchIn(id.Group, "snapshot bytes %d to %d", first, first+len(ours)-1)
	}
	return nil
}

// compareRecords compares two lists of group records, both sorted by group, in their canonical bytes.
func compareRecords(ours, theirs []backend.Replica) error {
	var a, b []byte
	for i := range max(len(ours), len(theirs)) {
		switch {
		case i == len(theirs) || i < len(ours) && ours[i].Group < theirs[i].Group:
			return mismatchIn(ours[i].Group, "which the mirror lacks")
		case i == len(ours) || ours[i].Group > theirs[i].Group:
			return mismatchIn(theirs[i].Group, "which only the mirror has")
		}
		a, b = backend.AppendState(a[:0], &ours[i].State), backend.AppendState(b[:0], &theirs[i].State)
		if !bytes.Equal(a, b) || ours[i].Last != theirs[i].Last {
			return mismatchIn(ours[i].Group, "%s", nameDifference(&ours[i], &theirs[i]))
		}
	}
	return nil
}

func nameDifference(a, b *backend.Replica) string {
	differs := func(name string, same bool) string {
		if same {
			return ""
		}
		return name
	}
	return cmp.Or(
		differs("tombstone", a.Removed == b.Removed),
		differs("term and vote", a.Term == b.Term && a.Vote == b.Vote),
		differs("standing", a.Standing == b.Standing),
		differs("membership", slices.Equal(a.Snapshot.Members, b.Snapshot.Members)),
		differs("levels", a.Snapshot.Levels == b.Snapshot.Levels),
		differs("first or last index", a.Base == b.Base && a.Last == b.Last),
		"state",
	)
}
