package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
)

// Each batch that a mirror is given is read back, and compared in its canonical form. A kill can
// come in between, and the old program cannot read the authority to make up for that. So what the batch
// should leave is first noted beside the mark, and whoever finds the mirror ahead of the mark compares it then.

const lastBatchMagic = "AFLOATB1"

func lastBatchName(host backend.HostID, store uint64) string {
	return fmt.Sprintf("host-%d-%016x.batch", host, store)
}

// portion is part of what a batch leaves of a group: some entries, or else its record.
type portion struct {
	group   backend.GroupID
	entries []backend.Entry
	record  extent
}

// recordsAfter returns what a batch leaves of each group to which it does more than append.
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

// portionsOf returns all that a batch leaves. It is given what recordsAfter returns.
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

// span says where a portion is. The first index of a record is 0.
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

// readPortion reads what a mirror has in a span, up to about so many bytes.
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

// put applies a batch to a mirror, reads it back, and compares it with the portions that it should leave. It needs the lock for writing.
func (i *instance) put(batch backend.Batch, portions []portion) error {
	if batch.Sequence > i.Sequence() {
		if err := i.store.noteLastBatch(batch.Sequence, portions); err != nil {
			return err
		}
	}
	i.unsyncedBytes++
	for n := range batch.Updates {
		i.unsyncedBytes += entryBytes(batch.Updates[n].Entries) + 32
	}
	if err := i.Apply(batch); err != nil {
		return spoiling(err)
	}
	for n := range portions {
		ours, at := &portions[n], portions[n].span()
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

// lastBatchFile is the open file that describes the last batch which a mirror was given.
type lastBatchFile struct {
	mu        sync.Mutex
	file      disk.File
	note, buf []byte
}

// noteLastBatch writes a length, and then the sync number, the span of each portion and the checksum of them all.
func (s *Store) noteLastBatch(sequence uint64, portions []portion) (err error) {
	f := &s.lastBatch
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.runtime == nil {
		return nil
	} else if f.file == nil {
		if f.file, err = s.runtime.open(lastBatchName(s.options.Host, s.current().id), true); err != nil {
			return fmt.Errorf("open the note of the last batch: %w", err)
		}
	}
	b, sum := field.AppendUint(field.AppendUint(append(f.note[:0], lastBatchMagic...), sequence), len(portions)), uint32(0)
	for i := range portions {
		at := portions[i].span()
		b = field.AppendUint(field.AppendUint(field.AppendUint(b, at.group), at.first), at.last)
		f.buf = portions[i].append(f.buf[:0])
		sum = crc32.Update(sum, castagnoli, f.buf)
	}
	f.note = seal(field.AppendUint(b, sum))
	f.buf = field.AppendBytes(f.buf[:0], f.note)
	if _, err = f.file.WriteAt(f.buf, 0); err != nil {
		return fmt.Errorf("note the last batch: %w", err)
	}
	return nil
}

// comparedUpTo reports whether a mirror has all up to the mark's sync number, and has stored rightly what it was given beyond that.
func (s *Store) comparedUpTo(mirror backend.Backend, marked uint64) bool {
	if mirror.Sequence() <= marked {
		return mirror.Sequence() == marked
	}
	b, _ := readRuntimeFile(s.runtime, lastBatchName(s.options.Host, s.current().id))
	file := field.NewReader(b)
	body, err := unseal(file.Bytes(), lastBatchMagic)
	in, sum := field.NewReader(body), uint32(0)
	if err != nil || in.Uint() != mirror.Sequence() {
		return false
	}
	for range in.Count(3) {
		p, err := readPortion(mirror, span{backend.GroupID(in.Uint()), in.Uint(), in.Uint()}, math.MaxInt32)
		if err != nil {
			return false
		}
		sum = crc32.Update(sum, castagnoli, p.append(nil))
	}
	return in.Uint() == uint64(sum) && in.End() == nil
}

func (f *lastBatchFile) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
