package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// The file VERIFIED says what has been read back from the second backend and found equal to the primary. After a
// restart that need not be compared again, and a release which cannot read the primary knows how much of the second
// backend to trust.
//
// The file lists only what is synced, and may be missing. A log may have been truncated since the file was written, so
// a group's part counts only if the second backend still has the last entry that it names. Copying can bring that very
// entry back, so after a truncation the file is updated before anything is copied.

const (
	verifiedName  = "VERIFIED"
	verifiedMagic = "AFLOATV1"
)

// verified is the content of VERIFIED. The zero value says that nothing is verified.
type verified struct {
	// mirror is the id of the second backend, whose data was verified.
	mirror uint64
	// records is the checksum of the primary backend's group records as of the batch with the number sequence.
	sequence uint64
	records  string
	groups   map[backend.GroupID]verifiedGroup
}

// verifiedGroup says how much of one group is verified: the index and term of the last verified entry, and the
// checksums of the entries. blob is the number of a verified snapshot, or 0.
type verifiedGroup struct {
	incarnation         backend.Incarnation
	checked, term, blob uint64
	sums                digests
}

func (v *verified) encode() []byte {
	b := field.AppendUint(field.AppendUint([]byte(verifiedMagic), v.mirror), v.sequence)
	b = field.AppendUint(field.AppendBytes(b, v.records), len(v.groups))
	for _, id := range slices.Sorted(maps.Keys(v.groups)) {
		g := v.groups[id]
		for _, n := range [...]uint64{uint64(id), uint64(g.incarnation), g.checked, g.term, g.blob, uint64(len(g.sums))} {
			b = field.AppendUint(b, n)
		}
		for _, d := range g.sums {
			for _, n := range [...]uint64{d.first, d.last, d.term, uint64(d.bytes)} {
				b = field.AppendUint(b, n)
			}
			b = append(b, d.sum[:]...)
		}
	}
	return record.Seal(b)
}

func decodeVerified(b []byte) (v verified, ok bool) {
	body, err := record.Unseal(b, verifiedMagic)
	if err != nil {
		return verified{}, false
	}
	in := field.NewReader(body)
	v = verified{mirror: in.Uint(), sequence: in.Uint(), records: string(in.Bytes()), groups: map[backend.GroupID]verifiedGroup{}}
	for range in.Count(6) {
		id := backend.GroupID(in.Uint())
		g := verifiedGroup{incarnation: backend.Incarnation(in.Uint()), checked: in.Uint(), term: in.Uint(), blob: in.Uint()}
		for range in.Count(len(entrySum{})) {
			d := digest{first: in.Uint(), last: in.Uint(), term: in.Uint(), bytes: int(in.UpTo(math.MaxInt))}
			copy(d.sum[:], in.Take(len(d.sum)))
			g.sums = append(g.sums, d)
		}
		v.groups[id] = g
	}
	return v, in.End() == nil
}

func (s *Store) verifiedPath() string { return filepath.Join(s.options.Dir, verifiedName) }

// readVerified reads the file VERIFIED. It returns the zero value if the file is missing, is unreadable, or describes
// another backend than the present second one.
func (s *Store) readVerified() verified {
	if v, ok := decodeVerified(s.readPermit(s.verifiedPath())); ok && v.mirror == s.current().Mirror.Instance {
		return v
	}
	return verified{}
}

// forgetVerified durably removes the file VERIFIED, which works even on a full disk.
func (s *Store) forgetVerified() error {
	err := s.fs.Remove(s.verifiedPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = s.fs.SyncDir(s.options.Dir)
	}
	if err != nil {
		return fmt.Errorf("remove %s: %w", verifiedName, err)
	}
	return nil
}

// recall restores into c what was verified of its group before the second backend was reopened. It checks only the last
// verified entry: by Log Matching, a log that has that entry has all the earlier ones.
func (v *verified) recall(c *shadow, mirror backend.Source) {
	saved, state := v.groups[c.group], c.have.state
	if state == nil || saved.incarnation != state.Incarnation {
		return
	}
	if saved.blob == c.blob.id.Number && !c.awaitsSnapshot() {
		c.blob.checked = c.wantChunks()
	}
	if saved.checked <= state.Base.Index || saved.checked > c.have.last {
		return
	}
	if same, _ := sameTerm(mirror, c.group, &backend.Entry{Index: saved.checked, Term: saved.term}); same {
		c.checked, c.checkedTerm, c.sums = saved.checked, saved.term, saved.sums.within(state.Snapshot.Index, saved.checked)
	}
}

// saveVerified rewrites the file VERIFIED. If that fails it removes the file, so that it never lists entries that are
// no longer verified.
func (m *mirror) saveVerified() error {
	v := verified{mirror: m.place.Instance, sequence: m.sequence, groups: map[backend.GroupID]verifiedGroup{}}
	records := newChecksummer()
	for _, g := range slices.Sorted(maps.Keys(m.shadows)) {
		c := m.shadows[g]
		if c.want.state != nil {
			records.add(c.want.state, c.want.last, entrySum{})
		}
		if c.have.state == nil {
			continue
		}
		saved := verifiedGroup{incarnation: c.have.state.Incarnation, checked: c.checked, term: c.checkedTerm, sums: c.sums}
		if c.blob.checked == c.wantChunks() {
			saved.blob = c.blob.id.Number
		}
		v.groups[g] = saved
	}
	v.records = records.String()
	m.overstated, m.saveAt = false, m.s.options.Now()+verifyInterval
	if err := disk.ReplaceFile(m.s.options.FS, m.s.verifiedPath(), v.encode()); err != nil {
		m.s.log.Warn("could not save what is verified; after a restart it will be read again", "err", err)
		return m.s.forgetVerified()
	}
	m.writing.Lock()
	defer m.writing.Unlock()
	m.given.dropVerified(&v)
	return nil
}
