package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Each batch that the second backend is given is read back, and compared in a backend-independent encoding. The process
// can be killed between the write and the comparison, and the old release cannot read the primary backend to make up
// for that. So a checksum of what the batch should leave (a note) is first written to a file that outlives the process.
// Whoever opens the second backend after a kill compares it with that note.
//
// For a backend with Driver.Previews, the bytes of each batch are compared before they are written, and only its group
// records are read back.

const lastBatchMagic = "AFLOATB1"

// lastBatchName returns the name of the file that holds a batch's checksum. Two files are used in turn, since a start
// that undoes a batch must keep that batch's checksum until the undo is done.
func lastBatchName(host backend.HostID, store, sequence uint64) string {
	return fmt.Sprintf("host-%d-%016x.%d.batch", host, store, sequence%2)
}

// portion is a part of what a batch leaves of one group: either some entries, or the group's record.
type portion struct {
	group   backend.GroupID
	entries []backend.Entry
	record  extent
}

// recordsAfter returns the resulting record of each group to which a batch does more than append.
func recordsAfter(updates []backend.Update, before func(backend.GroupID) extent) (records map[backend.GroupID]extent) {
	for i := range updates {
		if u := &updates[i]; changesRecord(u) {
			if records == nil {
				records = map[backend.GroupID]extent{}
			}
			records[u.Group] = before(u.Group)
		}
	}
	for i := range updates {
		if e, ok := records[updates[i].Group]; ok {
			records[updates[i].Group] = e.after(&updates[i])
		}
	}
	return records
}

// portionsOf returns the entries and group records that a batch leaves in a backend, without the entries that it drops
// again. records comes from recordsAfter.
func portionsOf(updates []backend.Update, records map[backend.GroupID]extent) []portion {
	portions := make([]portion, 0, len(updates))
	intact := map[backend.GroupID]uint64{} // how much of each log the later updates have left alone
	for n := len(updates) - 1; n >= 0; n-- {
		u := &updates[n]
		entries := u.Entries
		if record, changed := records[u.Group]; changed {
			last, seen := intact[u.Group]
			if !seen {
				last, portions = everything, append(portions, portion{group: u.Group, record: record})
			}
			entries, intact[u.Group] = record.holds(entries, last), min(last, leavesIntact(u))
		}
		if len(entries) > 0 {
			portions = append(portions, portion{group: u.Group, entries: entries})
		}
	}
	return portions
}

// span identifies a range of one group's log entries, or the group's state record if first is 0.
type span struct {
	group       backend.GroupID
	first, last uint64
}

func (p *portion) span() span {
	if n := len(p.entries); n > 0 {
		return span{p.group, p.entries[0].Index, p.entries[n-1].Index}
	}
	return span{group: p.group}
}

// append appends the portion's canonical form.
func (p *portion) append(b []byte) []byte {
	if p.record.state != nil {
		b = field.AppendUint(backend.AppendState(b, p.record.state), p.record.last)
	}
	for i := range p.entries {
		b = backend.AppendEntry(b, &p.entries[i])
	}
	return b
}

// readPortion reads what a second backend has in a span, up to about the given number of bytes.
func readPortion(mirror backend.Backend, at span, bytes int) (p portion, err error) {
	if p.group = at.group; at.first != 0 {
		p.entries, err = readMirror(mirror, at.group, at.first, at.last, bytes)
	} else if stored, err := mirror.Replica(at.group); err == nil {
		p.record = extentOf(stored)
	} else if !errors.Is(err, backend.ErrNotFound) {
		return p, unlessPassing(err, mismatchIn(at.group, "its record cannot be read: %v", err))
	}
	return p, err
}

// put applies a batch to a second (mirror) backend, and compares what the mirror has stored with the batch. records
// comes from recordsAfter. The caller holds i.writing.
func (i *instance) put(batch backend.Batch, records map[backend.GroupID]extent) error {
	s := i.store
	r, witnessed := s.current(), s.witness.syncing.Load() == i
	needsNote := batch.Sequence != 0 && batch.Sequence != i.Sequence() && !(witnessed && r.InStep && s.witnessFitsRecord(r))
	previews := i.previews() // once, since the store may be upgraded meanwhile
	if previews {
		i.given = nil
	}
	var portions []portion
	if needsNote || !previews || len(records) > 0 {
		portions = portionsOf(batch.Updates, records)
	}
	if err := i.beginGiven(); err != nil {
		return err
	}
	if i.given.add(portions, batch.Sequence == 0); needsNote {
		i.note = i.given.append(encodeNote(i.note[:0], batch.Sequence, portions, &i.ours), i.id, batch.Sequence)
		s.noteLastBatch(batch.Sequence, i.note)
		if witnessed && s.syncNote(batch.Sequence, i.note) != nil {
			s.witness.syncing.Store(nil) // so the writer removes the witness
		}
	}
	i.unsyncedBytes++
	for n := range batch.Updates {
		i.unsyncedBytes += entryBytes(batch.Updates[n].Entries) + 32
	}
	batch.SyncFollows = witnessed && previews
	if err := i.applyCompared(batch, previews); err != nil {
		return err
	}
	if err := i.compareReadBack(portions, previews); err != nil {
		return err
	}
	if s.witness.syncing.Load() == i {
		return i.syncLazily()
	}
	return nil
}

// applyCompared applies a batch. With previews, the backend writes it only if its encoded bytes decode to the same
// batch.
func (i *instance) applyCompared(batch backend.Batch, previews bool) error {
	if previews {
		ours := batch
		batch.Preview = func(theirs backend.Batch) error { return compareBatches(ours, theirs) }
	}
	err := i.Apply(batch)
	if where, differs := errors.AsType[mismatch](err); differs {
		return where
	}
	return spoiling(err)
}

func compareBatches(ours, theirs backend.Batch) error {
	for n := range ours.Updates {
		a := &ours.Updates[n]
		if n == len(theirs.Updates) || theirs.Updates[n].Group != a.Group {
			return mismatchIn(a.Group, "a change to it, which the mirror lacks")
		}
		b := &theirs.Updates[n]
		if a.Erase != b.Erase || a.Cut != b.Cut || len(a.Entries) != len(b.Entries) {
			return mismatchIn(a.Group, "first or last index")
		}
		if !slices.EqualFunc(a.Entries, b.Entries, sameEntry) {
			at := (&portion{entries: a.Entries}).span()
			return mismatchIn(a.Group, "entries %d to %d", at.first, at.last)
		}
		if err := compareRecords(extent{state: a.State}.replicas(), extent{state: b.State}.replicas()); err != nil {
			return err
		}
	}
	if len(theirs.Updates) != len(ours.Updates) || theirs.Sequence != ours.Sequence {
		return mismatch(fmt.Sprintf("the batch with the sync number %d", ours.Sequence))
	}
	return nil
}

func sameEntry(a, b backend.Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Kind == b.Kind && a.Level == b.Level && bytes.Equal(a.Data, b.Data)
}

// compareReadBack reads back what the second backend's last batch should have left, and compares it. With previews it
// skips the entries, which were compared before they were written.
func (i *instance) compareReadBack(portions []portion, previews bool) error {
	for n := range portions {
		ours, at := &portions[n], portions[n].span()
		if previews && at.first != 0 {
			continue
		}
		theirs, err := readPortion(i.Backend, at, entryBytes(ours.entries))
		if err != nil {
			return err
		}
		switch i.ours, i.theirs = ours.append(i.ours[:0]), theirs.append(i.theirs[:0]); {
		case bytes.Equal(i.ours, i.theirs):
		case at.first != 0:
			return mismatchIn(at.group, "entries %d to %d", at.first, at.last)
		default:
			return compareRecords(ours.record.replicas(), theirs.record.replicas())
		}
	}
	return nil
}

// lastBatchFiles are the two files, in the runtime folder, with the checksums of the last two batches that the second
// backend was given.
type lastBatchFiles struct {
	mu sync.Mutex
	// files are named after the store id in store, which a start may change. Each is nil until it is needed.
	store uint64
	files [2]disk.File
}

// encodeNote appends the content of a batch's checksum file: a length, and then the batch number, the group and index
// range of each portion, and one checksum of all portions.
func encodeNote(to []byte, sequence uint64, portions []portion, scratch *[]byte) []byte {
	b, sum := field.AppendUint(field.AppendUint([]byte(lastBatchMagic), sequence), len(portions)), uint32(0)
	for i := range portions {
		at := portions[i].span()
		b = field.AppendUint(field.AppendUint(field.AppendUint(b, at.group), at.first), at.last)
		*scratch = portions[i].append((*scratch)[:0])
		sum = crc32.Update(sum, castagnoli, *scratch)
	}
	return field.AppendBytes(to, record.Seal(field.AppendUint(b, sum)))
}

// noteLastBatch writes a batch's checksum file to the runtime folder. If that fails, it only removes the old file. A
// missing file makes a rollback impossible only after a kill during this very batch.
func (s *Store) noteLastBatch(sequence uint64, note []byte) {
	f := &s.lastBatch
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.mark.Folder == nil {
		return
	} else if id := s.current().ID; f.store != id {
		f.store, _ = id, f.close()
	}
	var err error
	file := &f.files[sequence%2]
	if *file == nil {
		*file, err = s.mark.Folder.Open(lastBatchName(s.options.Host, f.store, sequence), true)
	}
	if err == nil {
		_, err = (*file).WriteAt(note, 0)
	} else {
		*file = nil
	}
	if err != nil {
		_, _ = f.close(), s.mark.Folder.Remove(lastBatchName(s.options.Host, f.store, sequence))
	} else if s.witness.syncing.Load() != nil {
		_ = f.close() // saves a descriptor: the witness keeps its own notes open, and next to its syncs reopening costs nothing
	}
}

// removeLastBatchNotes deletes the batch checksum files after the second backend has been deleted. It ignores failures,
// since a leftover file does no harm.
func (s *Store) removeLastBatchNotes() {
	f := &s.lastBatch
	f.mu.Lock()
	defer f.mu.Unlock()
	if _ = f.close(); s.mark.Folder != nil {
		for sequence := range uint64(len(f.files)) {
			_ = s.mark.Folder.Remove(lastBatchName(s.options.Host, s.current().ID, sequence))
		}
	}
}

// comparedUpTo reports whether the second backend has every batch up to the number marked, and has stored its last
// batch correctly. marked comes from the watermark file, or is the constant witnessed.
func (s *Store) comparedUpTo(mirror *instance, marked uint64) bool {
	sequence := mirror.Sequence()
	if marked == witnessed {
		if lacks, err := s.lacksCopied(mirror); lacks || err != nil {
			return false
		}
	}
	switch {
	case marked != everything && s.recordVouchesFor(mirror) && (marked == witnessed || sequence >= marked):
		return true
	case marked == witnessed:
		return (s.witness.stood || s.witnessStands()) && s.matchesSyncedNote(mirror)
	case sequence < marked:
		return false
	}
	b, err := folder.ReadFile(s.mark.Folder, lastBatchName(s.options.Host, s.current().ID, sequence))
	if err != nil {
		return false
	}
	noted, same := matchesNote(mirror, b)
	return same || !noted && sequence == marked // without a note, the last batch was acknowledged, and so was compared
}

// openNote reports whether the content of a batch's checksum file is intact and is for the given batch number, and
// returns a reader of the rest of it.
func openNote(note []byte, sequence uint64) (field.Reader, bool) {
	file := field.NewReader(note)
	body, err := record.Unseal(file.Bytes(), lastBatchMagic)
	in := field.NewReader(body)
	matches := err == nil && in.Uint() == sequence
	return in, matches
}

// matchesNote reports whether note, the content of a batch's checksum file, is for the backend's last batch, and if so
// whether the backend holds what that batch should have left.
func matchesNote(mirror backend.Backend, note []byte) (noted, same bool) {
	in, noted := openNote(note, mirror.Sequence())
	if !noted {
		return false, false
	}
	var sum uint32
	for range in.Count(3) {
		p, err := readPortion(mirror, span{backend.GroupID(in.Uint()), in.Uint(), in.Uint()}, math.MaxInt32)
		if err != nil {
			return true, false
		}
		sum = crc32.Update(sum, castagnoli, p.append(nil))
	}
	return true, in.Uint() == uint64(sum) && in.End() == nil
}

// close closes both files. It needs mu, unless the store has stopped.
func (f *lastBatchFiles) close() (err error) {
	for i, file := range f.files {
		if f.files[i] = nil; file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
