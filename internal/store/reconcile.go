package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// shadow tracks how much of one group has been copied to the second backend and verified there.
type shadow struct {
	group backend.GroupID
	// want is what the primary backend held when the writer's changes were last collected. have is what the second
	// backend holds, counting the batch that is not yet applied.
	want, have extent
	// intact is the last index that no truncation in the primary has touched, and erased says that the primary has
	// erased the group. Both accumulate (see change) until mend has applied those changes to the second backend.
	intact uint64
	erased bool
	// unrelated is set for a group that the second backend had when it was opened, until relate has found how much of
	// that log matches the primary backend's.
	unrelated bool
	// inherited is the last index of the entries that the second backend had when it was opened, if those are not known
	// to have been compared.
	inherited uint64
	// checked is the index up to which entries were read from the device and found equal. checkedTerm is that entry's
	// term, or 0.
	checked, checkedTerm uint64
	// onceChecked is the highest index that had been verified before forgetVerified discarded the results.
	onceChecked uint64
	// sums has the checksums of the verified entries after the snapshot. A checksum is dropped when a truncation or a
	// snapshot falls inside its range.
	sums digests
	// doubted is the last index that had been verified when the pending switch of backends was requested. Those entries
	// must be read again, and reread is the index up to which they have been.
	doubted, reread uint64
	// synced is how much of the log was on the device when this pass began to verify.
	synced uint64
	// askFrom is set after the replica has ignored a request to compact its log. It is not asked again, for the sake of
	// a backend that is kept for a rollback, until it has a snapshot at that index or later.
	askFrom uint64
	// digests has the checksums of the ranges that the copy read from the primary backend, so that verification need
	// not read them again.
	digests digests
	blob    shadowBlob
}

// shadowBlob is how much of a group's current snapshot has been copied to the second backend and verified.
type shadowBlob struct {
	id              backend.BlobID
	chunks, checked int
	sum             *snapshotCheck // of the checked chunks
	// copied counts the chunks that have been read from the primary backend since the second backend was opened.
	copied int
	// linked means that both backends are known to have the same file. wantsSHA means that it has failed its quick sum.
	linked, wantsSHA bool
}

func (c *shadow) wantChunks() int {
	if c.want.blob().Number == 0 {
		return 0
	}
	return c.want.state.Snapshot.Chunks()
}

// awaitsSnapshot reports whether the second backend lacks some of the primary's current snapshot of the group.
func (c *shadow) awaitsSnapshot() bool { return c.blob.chunks < c.wantChunks() }

func (c *shadow) dirty() bool { return c.unrelated || c.have != c.want || c.awaitsSnapshot() }

// current reports whether the second backend has the primary backend's state, and so a prefix of its log.
func (c *shadow) current() bool { return c.have.state != nil && c.have.state == c.want.state }

func (c *shadow) unchecked() bool {
	if c.want.state == nil {
		return false
	}
	first, last := c.toCheck(c.want.last)
	return first <= last || c.inDoubt() || c.blob.checked < c.wantChunks()
}

// toCheck returns the next range of entries to compare between the two backends: those whose checksum was dropped,
// or else those after c.checked and up to limit. If there are none, first > last.
func (c *shadow) toCheck(limit uint64) (first, last uint64) {
	base, snapshot := c.want.state.Base.Index, c.want.state.Snapshot.Index
	if first = max(c.checked, base) + 1; first <= snapshot {
		return first, min(limit, snapshot)
	}
	if first, last = c.sums.gap(max(base, snapshot), c.checked); first <= last {
		return first, last
	}
	return first, limit
}

// keepUpTo forgets what was verified or read of the entries after index.
func (c *shadow) keepUpTo(index uint64) {
	if index < c.checked {
		c.checked, c.checkedTerm = index, 0
	}
	c.synced, c.doubted = min(c.synced, index), min(c.doubted, index)
	c.sums = c.sums.within(0, index)
	c.digests = c.digests.within(0, index)
}

// forgetVerified forgets everything that was verified of the group. A snapshot file that both backends share still
// counts as equal.
func (c *shadow) forgetVerified() {
	if c.inherited <= c.checked { // the inherited entries have been compared once, which is enough for attaching
		c.inherited = 0
	}
	c.onceChecked = max(c.onceChecked, c.checked)
	c.keepUpTo(0)
	if c.blob = (shadowBlob{id: c.blob.id, chunks: c.blob.chunks, linked: c.blob.linked}); c.blob.linked {
		c.blob.checked = c.blob.chunks
	}
}

func (m *mirror) shadow(g backend.GroupID) *shadow {
	c := m.shadows[g]
	if c == nil {
		c = &shadow{group: g, intact: everything}
		m.shadows[g] = c
	}
	return c
}

// follow updates each group's copy progress with the writer's changes since the last call, and returns the size of the
// new entries. It returns errMoved, and collects nothing, while a batch that the writer has stopped waiting for may
// still reach the second backend.
func (m *mirror) follow() (bytes int, err error) {
	type changed struct {
		group backend.GroupID
		account
	}
	s, a := m.s, m.attachment
	s.mu.Lock()
	detached, fault := a != s.attached, m.fault
	if fault != nil || detached && a.unsettled > 0 {
		s.mu.Unlock()
		return 0, cmp.Or(fault, errMoved)
	}
	changes, retired := make([]changed, 0, len(s.ledger.changed)), s.ledger.retired
	bytes, m.sequence = s.ledger.bytes, s.sequence
	s.ledger.collect(func(g backend.GroupID, a *account) {
		changes = append(changes, changed{g, *a})
		s.blobs.mirrored[a.blob()] = true
	})
	s.mu.Unlock()

	if detached {
		m.noteDetached(a.ended)
	}
	for i := range changes {
		if err := m.followGroup(m.shadow(changes[i].group), &changes[i].account); err != nil {
			return bytes, err
		}
	}
	for _, id := range retired {
		m.retire(id)
	}
	return bytes, nil
}

func (m *mirror) followGroup(c *shadow, a *account) error {
	c.want, c.intact, c.erased = a.extent, min(c.intact, a.intact), c.erased || a.erased
	if a.given {
		c.have = a.mirrored
	}
	if id := c.want.blob(); id != c.blob.id {
		superseded := c.blob.id
		c.blob = shadowBlob{id: id}
		m.retire(superseded)
		// The new snapshot is linked at once, or the old one would keep its space until the next pass.
		if _, err := m.findSnapshot(c); err != nil {
			return err
		}
	}
	switch {
	case !a.withheld:
		m.noteMended(c, c.intact)
	case !c.unrelated && !c.awaitsSnapshot():
		m.mend(c, nil)
	}
	return nil
}

// mend queues the update that gives the second backend the primary's state for a group, and truncates the second
// backend's log to a prefix of the primary's. The update also appends those of the given entries that come next. Every
// change to the log of a backend that is catching up goes through here.
//
// The backend must already have the state's snapshot. Until it does, it keeps the group as it was, with the old
// snapshot. So each of its records refers to a complete snapshot, and has a prefix of the log that it describes. It is
// therefore a valid, if older, replica, once staleUpTo has trimmed the description.
func (m *mirror) mend(c *shadow, entries []backend.Entry) {
	u, before := backend.Update{Group: c.group}, c.have
	if before.state != nil {
		u.Erase = c.erased || !continues(before.state, c.want.state)
		if keep := max(c.intact, before.state.Base.Index); !u.Erase && keep < before.last {
			u.Cut = keep + 1
		}
	}
	if u.Erase || before.state != c.want.state {
		u.State = c.want.state
	}
	kept := c.intact
	if u.Erase || before.state == nil {
		kept = 0
	}
	if next := before.after(&u).last + 1; len(entries) > 0 && entries[0].Index <= next {
		u.Entries = entries[min(next-entries[0].Index, uint64(len(entries))):]
	}
	c.have = before.after(&u)
	m.noteMended(c, kept)
	m.retire(before.blob())
	if changesRecord(&u) || len(u.Entries) > 0 {
		m.batch = append(m.batch, u)
	}
}

// noteMended updates a group's copy progress after the second backend was given the primary's state, by a change that
// left its entries up to index kept as they were.
func (m *mirror) noteMended(c *shadow, kept uint64) {
	m.overstated = m.overstated || kept < c.checked
	c.keepUpTo(kept)
	c.intact, c.erased, c.inherited, c.onceChecked = everything, false, min(c.inherited, kept), min(c.onceChecked, kept)
	if c.want.state == nil {
		delete(m.shadows, c.group)
		return
	}
	c.sums = c.sums.within(c.want.state.Snapshot.Index, everything)
	c.digests = c.digests.within(c.want.state.Base.Index, everything)
}

// retire lets the second backend delete a blob after its next sync, unless the group still needs it.
func (m *mirror) retire(id backend.BlobID) {
	if c := m.shadows[id.Group]; id.Number != 0 && (c == nil || id != c.have.blob() && id != c.blob.id) {
		m.retired = append(m.retired, id)
	}
}

// continues reports whether truncating and appending can turn the replica whose state is have into the one whose state
// is want.
func continues(have, want *backend.State) bool {
	return want != nil && have.Incarnation == want.Incarnation && have.Kind == want.Kind && have.Since == want.Since && have.Base.Index <= want.Base.Index
}

// copySome copies the next piece of a group to the second backend, and reports whether that backend now has all of
// goal.
func (m *mirror) copySome(c *shadow, goal extent) (done bool, err error) {
	switch {
	case c.awaitsSnapshot() && c.want.blob() != goal.blob(), m.s.awaitsCompaction(c.group):
		return true, nil
	case c.awaitsSnapshot():
		return m.copySnapshot(c)
	case c.unrelated:
		err = m.relate(c)
	case c.have.state != c.want.state:
		m.mend(c, nil)
	case c.have.last < min(goal.last, c.want.last):
		err = m.copyEntries(c)
	default:
		return true, nil
	}
	return false, err
}

// relate compares a group that the second backend already had with the primary backend's log, and cuts whatever
// differs.
func (m *mirror) relate(c *shadow) error {
	if !c.erased && continues(c.have.state, c.want.state) {
		agreed, err := lastAgreed(c.want.state.Base.Index, min(c.have.last, c.want.last), func(index uint64) (bool, error) {
			m.spent += turnCostBytes
			ours, err := m.readAuthority(c.group, index, index, 1)
			if m.passesOver(err) { // each state describes its own backend's log
				return termAt(c.have.state, index) == termAt(c.want.state, index), nil
			} else if err != nil {
				return false, err
			}
			return sameTerm(m, c.group, &ours[0])
		})
		if err != nil {
			return err
		}
		c.intact = min(c.intact, agreed)
	}
	c.unrelated = false
	m.mend(c, nil)
	return nil
}

func sameTerm(mirror backend.Source, g backend.GroupID, ours *backend.Entry) (bool, error) {
	theirs, err := readMirror(mirror, g, ours.Index, ours.Index, ours.Size())
	return err == nil && theirs[0].Term == ours.Term, err
}

// lastAgreed returns the last index in (base, last] at which two logs have the
// same term, or base. By Log Matching they agree on all before it, and on
// nothing after. It tries the end first, since they seldom differ.
func lastAgreed(base, last uint64, agree func(index uint64) (bool, error)) (uint64, error) {
	for index := last; base < last; index = last - (last-base)/2 {
		same, err := agree(index)
		switch {
		case err != nil:
			return 0, err
		case same:
			base = index
		default:
			last = index - 1
		}
	}
	return base, nil
}

func (m *mirror) copyEntries(c *shadow) error {
	entries, err := m.readAuthority(c.group, c.have.last+1, min(endOfRange(c.have.last+1), c.want.last), min(m.stride-m.spent, pieceBytes))
	if err != nil {
		return err
	}
	m.mend(c, entries)
	c.digests = append(c.digests, digestOf(entries))
	m.tally.copiedBytes += int64(entryBytes(entries))
	return nil
}

// copySnapshot hard-links the snapshot into the second (mirror) backend, or else copies its next chunk. It skips a
// snapshot that its SnapshotWriter is still sending to the mirror.
func (m *mirror) copySnapshot(c *shadow) (done bool, err error) {
	m.spent += 8 * turnCostBytes
	if busy, err := m.findSnapshot(c); busy || err != nil || !c.awaitsSnapshot() {
		return busy, err
	}
	return false, m.copyChunk(c)
}

// findSnapshot finds out how much of the wanted snapshot the second backend has. If it has nothing, findSnapshot tries
// to hard-link the primary backend's file.
func (m *mirror) findSnapshot(c *shadow) (busy bool, err error) {
	s, b := m.s, &c.blob
	if b.chunks > 0 || !c.awaitsSnapshot() {
		return false, nil
	}
	s.mu.Lock()
	how, exists := m.arrivals[b.id], m.blobs[b.id]
	s.mu.Unlock()
	switch {
	case how == arriving:
		return true, nil
	case how > written:
	case exists:
		blobs, err := m.Blobs()
		m.noteBlobs(slices.DeleteFunc(blobs, func(found backend.Blob) bool { return found.BlobID != b.id }))
		return false, err
	default:
		if ok, err := linkBlob(backend.Blob{BlobID: b.id, Chunks: c.wantChunks()}, s.authority, m.instance); !ok {
			return false, err
		}
		how = linked
		s.mu.Lock()
		m.blobs[b.id] = true
		s.mu.Unlock()
	}
	if b.chunks, b.linked = c.wantChunks(), how != copied; how == linked {
		m.noteShared(b)
	} else {
		b.checked = b.chunks
	}
	if size := c.want.state.Snapshot.Size; b.linked {
		m.tally.linkedBytes += size
	} else {
		m.tally.copiedBytes += size
		m.tally.verifiedBytes += size
	}
	return false, nil
}

// noteBlobs records, for each group, how much of its snapshot was found in the second backend.
func (m *mirror) noteBlobs(found []backend.Blob) {
	for _, b := range found {
		if c := m.shadows[b.Group]; c != nil && c.blob.id == b.BlobID {
			if c.blob.chunks, c.blob.linked = b.Chunks, m.sharesFile(b.BlobID); c.blob.linked {
				m.noteShared(&c.blob)
			}
		}
	}
}

// noteShared records a snapshot file that both backends share. It counts as verified, unless readsShared says that it
// must be read.
func (m *mirror) noteShared(b *shadowBlob) {
	if b.checked = b.chunks; m.readsShared() {
		b.checked = 0
		m.evictBlob(b.id)
	}
}

func (m *mirror) copyChunk(c *shadow) error {
	id := c.want.blob()
	chunk, err := m.readAuthorityChunk(id, c.blob.chunks)
	if err != nil {
		return err
	}
	if err := m.AppendChunk(id, c.blob.chunks, chunk); err != nil {
		return spoiling(err)
	}
	c.blob.chunks++
	c.blob.copied++
	m.tally.copiedBytes += int64(len(chunk))
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	m.blobs[id] = true
	return nil
}

// readAuthority reads entries from the primary backend with readUnmoved, and counts them towards the size of the
// current step and pass.
func (m *mirror) readAuthority(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries, err := m.readUnmoved(g, first, last, maxBytes)
	m.noteRead(len(entries), entryBytes(entries))
	return entries, err
}

func (m *mirror) noteRead(entries, bytes int) {
	m.spent += bytes
	m.passBytes += bytes
	m.entries += int64(entries)
	m.entrySum += int64(bytes)
}

// readUnmoved reads entries that the primary backend held when its changes were last collected (follow), and returns
// errMoved if they may have been replaced since. If it returned the replacements, the second backend could begin with
// one log and end with another, and comparing terms after a crash would not reveal that.
func (m *mirror) readUnmoved(g backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries, err := m.s.authority.Entries(g, first, last, max(maxBytes, 1))
	switch {
	case m.moved(g, first, last):
		return nil, errMoved
	case err != nil:
		return nil, fmt.Errorf("read entries %d to %d of group %d from the authority: %w", first, last, g, asDamage(err))
	}
	return entries, nil
}

func (m *mirror) moved(g backend.GroupID, first, last uint64) bool {
	m.s.mu.Lock()
	defer m.s.mu.Unlock()
	return m.s.ledger.moved(g, first, last)
}

// readAuthorityChunk reads a chunk of a snapshot, or returns errMoved if that snapshot has been superseded. It does not
// keep the blob alive, since the rest of a superseded snapshot is not needed.
func (m *mirror) readAuthorityChunk(id backend.BlobID, n int) ([]byte, error) {
	s := m.s
	chunk, err := s.authority.Chunk(id, n)
	s.mu.Lock()
	named := s.ledger.names(id)
	s.mu.Unlock()
	switch {
	case !named:
		return nil, errMoved
	case err != nil:
		return nil, fmt.Errorf("read chunk %d of the snapshot of group %d from the authority: %w", n, id.Group, asDamage(err))
	}
	m.spent += len(chunk) + 8*turnCostBytes
	m.passBytes += len(chunk)
	return chunk, nil
}
