package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// rangeEntries is the width of the aligned ranges that entries are compared in.
const rangeEntries = 1024

// verifySome reads a piece of goal back from both backends, and compares it.
//
// A store does not know what is committed. It verifies whatever is there, and
// mend takes back the verdict on entries that are later replaced.
func (m *mirror) verifySome(c *shadow, goal extent) (done bool, err error) {
	if c.have.state == nil {
		return true, nil
	}
	switch from := max(c.checked, c.have.state.Base.Index); {
	case from < min(goal.last, c.have.last):
		err = m.verifyEntries(c, from+1)
	case c.want.blob() == goal.blob() && c.blob.checked < min(c.blob.chunks, c.wantChunks()):
		err = m.verifyChunk(c)
	default:
		return true, nil
	}
	return false, err
}

func (m *mirror) verifyEntries(c *shadow, first uint64) error {
	ours, err := m.readAuthority(c.group, first, min(endOfRange(first), c.have.last), stepBytes/2)
	if err != nil {
		return err
	}
	if err := compareEntries(m, c.group, ours); err != nil {
		return err
	}
	c.checked = ours[len(ours)-1].Index
	m.verified(entryBytes(ours))
	return nil
}

func endOfRange(index uint64) uint64 { return index | (rangeEntries - 1) }

func (m *mirror) verifyChunk(c *shadow) error {
	b := &c.blob
	ours, err := m.readAuthorityChunk(b.id, b.checked)
	if err != nil {
		return err
	}
	if err := compareChunk(m, b.id, b.checked, ours); err != nil {
		return err
	}
	if b.sum == nil {
		b.sum = sha256.New()
	}
	b.sum.Write(ours)
	m.verified(len(ours))
	if b.checked++; b.checked < c.wantChunks() {
		return nil
	}
	sum := b.sum.Sum(nil)
	if b.sum = nil; !bytes.Equal(sum, c.want.state.Snapshot.Sum[:]) {
		return mismatchIn(c.group, "snapshot: in both backends its bytes fail the SHA-256 in its header")
	}
	return nil
}

func (m *mirror) verified(bytes int) {
	m.spent += bytes // for the second read
	m.tally.verifiedBytes += int64(bytes)
}

// verifyRecords checks that the mirror reads back the records that it was given, and no others.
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

func (m *mirror) records() ([]backend.Replica, error) {
	stored, err := m.Replicas()
	if err != nil {
		return nil, mismatch("its records cannot be read: " + err.Error())
	}
	return stored, nil
}

// readMirror reads the mirror's entries in the place of ours. A checksum that
// cannot be computed is a mismatch.
func readMirror(mirror backend.Source, g backend.GroupID, ours []backend.Entry) ([]backend.Entry, error) {
	first, last := ours[0].Index, ours[len(ours)-1].Index
	theirs, err := mirror.Entries(g, first, last, entryBytes(ours)+1)
	if err != nil || len(theirs) == 0 {
		return nil, mismatchIn(g, "entries %d to %d cannot be read: %v", first, last, err)
	}
	return theirs, nil
}

func compareEntries(mirror backend.Source, g backend.GroupID, ours []backend.Entry) error {
	theirs, err := readMirror(mirror, g, ours)
	if err == nil && sumEntries(theirs) != sumEntries(ours) {
		return mismatchIn(g, "entries %d to %d", ours[0].Index, ours[len(ours)-1].Index)
	}
	return err
}

// sumEntries returns the SHA-256 of the entries' canonical bytes.
func sumEntries(entries []backend.Entry) [sha256.Size]byte {
	sum := sha256.New()
	b := make([]byte, 0, 8<<10)
	for i := range entries {
		if b = backend.AppendEntry(b, &entries[i]); len(b) >= 4<<10 {
			sum.Write(b)
			b = b[:0]
		}
	}
	sum.Write(b)
	return [sha256.Size]byte(sum.Sum(b[:0]))
}

// compareChunk compares the bytes themselves. The caller sums the whole snapshot.
func compareChunk(mirror backend.Source, id backend.BlobID, n int, ours []byte) error {
	first := n * backend.ChunkBytes
	theirs, err := mirror.Chunk(id, n)
	switch {
	case err != nil:
		return mismatchIn(id.Group, "snapshot bytes %d to %d cannot be read: %v", first, first+len(ours)-1, err)
	case !bytes.Equal(ours, theirs):
		return mismatchIn(id.Group, "snapshot bytes %d to %d", first, first+len(ours)-1)
	}
	return nil
}

// compareRecords compares two lists of records, both by group, in their canonical bytes.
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
