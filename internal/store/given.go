package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Each batch is read back from the second backend, but a backend may answer from its memory, and store something else.
// Verification finds that within seconds, by comparing the device with the primary backend. But a rollback may come
// first, perhaps because the primary is unreadable. So the store keeps checksums of what the second backend was given:
// one of all its group records, and one of the entries that the file VERIFIED does not cover yet. They are appended to
// each batch's checksum file (readback.go), in the same write, where earlier builds do not look. Whoever opens the
// second backend checks it against them.

const (
	givenMagic = "AFLOATU1"
	// maxTails is the most groups for which checksums of unverified entries are kept. It keeps them within the disk
	// page that is written for each batch anyway.
	maxTails = 200
)

// given has the checksums of what a second backend should hold. Each is a sum of hashes, modulo 2^64. It is under the
// backend instance's writing lock. A nil given has no checksums.
type given struct {
	records   map[backend.GroupID]givenRecord
	recordSum uint64
	tails     map[backend.GroupID]*tail
	buffer    []byte
}

type givenRecord struct{ stateHash, last uint64 }

// hash is 0 for a group that is not stored.
func (r givenRecord) hash() uint64 { return r.stateHash * (2*r.last + 1) }

// tail has the hashes of the newest entries of one group. It is never empty.
type tail struct {
	first   uint64
	entries []givenEntry
	sum     uint64
}

type givenEntry struct{ term, hash uint64 }

func (t *tail) last() uint64 { return t.first + uint64(len(t.entries)) - 1 }

// newGiven returns the checksums of the records that a second backend has now, with no entries covered.
func newGiven(mirror backend.Backend) (*given, error) {
	replicas, err := mirror.Replicas()
	g := &given{records: make(map[backend.GroupID]givenRecord, len(replicas)), tails: map[backend.GroupID]*tail{}}
	for _, r := range replicas {
		g.setRecord(r.Group, givenRecord{g.hashState(&r.State), r.Last})
	}
	return g, err
}

// beginGiven starts keeping checksums of what is written to this backend while it mirrors the primary, unless it has
// them or needs none. The caller holds i.writing.
func (i *instance) beginGiven() error {
	if i.given != nil || i.previews() {
		return nil
	}
	g, err := newGiven(i.Backend)
	if err == nil {
		i.given = g
	}
	return err
}

func (g *given) hashState(state *backend.State) uint64 {
	g.buffer = backend.AppendState(g.buffer[:0], state)
	return xxhash.Sum64(g.buffer)
}

func (g *given) hashEntry(group backend.GroupID, e *backend.Entry) uint64 {
	g.buffer = backend.AppendEntry(field.AppendUint(g.buffer[:0], group), e)
	return xxhash.Sum64(g.buffer)
}

func (g *given) setRecord(group backend.GroupID, r givenRecord) {
	g.recordSum += r.hash() - g.records[group].hash()
	if g.records[group] = r; r.stateHash == 0 {
		delete(g.records, group)
	}
}

// keep drops a group's entry hashes, except those with an index above after, and at most upTo.
func (g *given) keep(group backend.GroupID, after, upTo uint64) {
	t := g.tails[group]
	if t == nil {
		return
	}
	for ; len(t.entries) > 0 && t.last() > upTo; t.entries = t.entries[:len(t.entries)-1] {
		t.sum -= t.entries[len(t.entries)-1].hash
	}
	for ; len(t.entries) > 0 && t.first <= after; t.first, t.entries = t.first+1, t.entries[1:] {
		t.sum -= t.entries[0].hash
	}
	if len(t.entries) == 0 {
		delete(g.tails, group)
	}
}

// extend adds the hashes of entries to those of a group, in the place of any from their first index on.
func (g *given) extend(group backend.GroupID, entries []backend.Entry) {
	first := entries[0].Index
	g.keep(group, 0, first-1)
	t := g.tails[group]
	if t == nil && len(g.tails) >= maxTails {
		return
	} else if t == nil || t.last()+1 != first {
		t = &tail{first: first}
		g.tails[group] = t
	}
	for i := range entries {
		hash := g.hashEntry(group, &entries[i])
		t.entries, t.sum = append(t.entries, givenEntry{entries[i].Term, hash}), t.sum+hash
	}
}

// add updates the checksums with what a batch leaves. The batches by which a second backend catches up may be huge, so
// their entries are not hashed.
func (g *given) add(portions []portion, catchingUp bool) {
	if g == nil {
		return
	}
	for _, p := range slices.Backward(portions) { // A group's record then comes after its entries.
		switch n := len(p.entries); {
		case n > 0:
			g.setRecord(p.group, givenRecord{g.records[p.group].stateHash, p.entries[n-1].Index})
			if catchingUp {
				delete(g.tails, p.group)
			} else {
				g.extend(p.group, p.entries)
			}
		case p.record.state == nil:
			g.setRecord(p.group, givenRecord{})
			delete(g.tails, p.group)
		default:
			g.setRecord(p.group, givenRecord{g.hashState(p.record.state), p.record.last})
			g.keep(p.group, p.record.state.Base.Index, p.record.last)
		}
	}
}

// dropVerified drops the hashes of the entries that VERIFIED now covers. It compares terms, since the writer may have
// replaced an entry after it was verified.
func (g *given) dropVerified(v *verified) {
	if g == nil {
		return
	}
	for group, t := range g.tails {
		if saved := v.groups[group]; t.first <= saved.checked && saved.checked <= t.last() && t.entries[saved.checked-t.first].term == saved.term {
			g.keep(group, saved.checked, everything)
		}
	}
}

// firstSummed returns the index from which a group's entries have hashes, or everything if none has. g may be nil.
func (g *given) firstSummed(group backend.GroupID) uint64 {
	if g == nil || g.tails[group] == nil {
		return everything
	}
	return g.tails[group].first
}

// check compares entries that were read from the second backend with their hashes, where they have any.
func (g *given) check(group backend.GroupID, entries []backend.Entry) error {
	for i := range entries {
		e := &entries[i]
		if first := g.firstSummed(group); e.Index >= first && e.Index <= g.tails[group].last() {
			if want := g.tails[group].entries[e.Index-first]; want.term != e.Term {
				return errMoved
			} else if want.hash != g.hashEntry(group, e) {
				return mismatchIn(group, "entry %d, which is not what it was given", e.Index)
			}
		}
	}
	return nil
}

// append appends the checksums to the content of a batch's checksum file. They name the backend and the batch number,
// since an earlier build overwrites only the start of that file, and may leave old checksums behind it.
func (g *given) append(note []byte, instance, sequence uint64) []byte {
	if g == nil {
		return note
	}
	b := append(g.buffer[:0], givenMagic...)
	for _, n := range [...]uint64{instance, sequence, g.recordSum, uint64(len(g.tails))} {
		b = field.AppendUint(b, n)
	}
	var entrySum uint64
	for _, group := range slices.Sorted(maps.Keys(g.tails)) {
		t := g.tails[group]
		b, entrySum = field.AppendUint(field.AppendUint(b, group), len(t.entries)), entrySum+t.sum
	}
	g.buffer = record.Seal(field.AppendUint(b, entrySum))
	return field.AppendBytes(note, g.buffer)
}

// recallGiven checks a newly opened second backend against the checksums that were saved with its last batch, and
// returns them. It returns nil if there are none, and an error that matches [ErrMismatch] if the backend differs from
// them.
func (s *Store) recallGiven(mirror *instance) (*given, error) {
	sequence := mirror.Sequence()
	beside, err := folder.ReadFile(s.mark.Folder, lastBatchName(s.options.Host, s.current().ID, sequence))
	if err != nil {
		return nil, err
	}
	synced, err := s.readEvidence(s.notePathOf(sequence))
	if errors.Is(err, folder.ErrUnread) {
		return nil, err
	}
	for _, note := range [...][]byte{beside, synced} {
		file := field.NewReader(note)
		file.Bytes()
		body, err := record.Unseal(file.Bytes(), givenMagic)
		if in := field.NewReader(body); err == nil && in.Uint() == mirror.id && in.Uint() == sequence && sequence != 0 && !mirror.previews() {
			return readGiven(mirror.Backend, &in)
		}
	}
	return nil, nil //nolint:nilnil // there are none
}

func readGiven(mirror backend.Backend, in *field.Reader) (*given, error) {
	g, err := newGiven(mirror)
	if err != nil {
		return nil, err
	} else if in.Uint() != g.recordSum {
		return nil, mismatch("its records are not those that it was given")
	}
	var entrySum uint64
	for range in.Count(2) {
		group := backend.GroupID(in.Uint())
		last := g.records[group].last
		for next := last + 1 - in.UpTo(last); next <= last; {
			entries, err := readMirror(mirror, group, next, last, stepBytes)
			if err != nil {
				return nil, err
			}
			g.extend(group, entries)
			next += uint64(len(entries))
		}
		if t := g.tails[group]; t != nil {
			entrySum += t.sum
		}
	}
	if in.Uint() != entrySum || in.End() != nil {
		return nil, mismatch("its newest entries are not those that it was given")
	}
	return g, nil
}
