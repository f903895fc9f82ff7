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
)

// The file VERIFIED says what has been read back from the mirror and found equal
// to the authority. After a restart that need not be read again, and a release
// which cannot read the authority knows how much of the mirror to believe.
//
// The file may say less than is true, or be missing, but it never says more: it
// lists only what is synced, and it is rewritten before any of that is replaced.

const (
	verifiedName  = "VERIFIED"
	verifiedMagic = "AFLOATV1"
)

// verified is the content of VERIFIED. The zero value vouches for nothing.
type verified struct {
	// pair names the two instances, whichever of them is the authority.
	pair uint64
	// checksum, unless "", is that of both when the authority's sync number was equalAt.
	checksum string
	equalAt  uint64
	groups   map[backend.GroupID]verifiedGroup
}

// verifiedGroup repeats a shadow's checked and sums. blob is the number of a verified snapshot, or 0.
type verifiedGroup struct {
	checked, blob uint64
	sums          digests
}

func (v *verified) encode() []byte {
	b := field.AppendUint([]byte(verifiedMagic), v.pair)
	b = field.AppendUint(field.AppendBytes(b, v.checksum), v.equalAt)
	b = field.AppendUint(b, len(v.groups))
	for _, id := range slices.Sorted(maps.Keys(v.groups)) {
		g := v.groups[id]
		b = field.AppendUint(field.AppendUint(field.AppendUint(b, id), g.checked), g.blob)
		b = field.AppendUint(b, len(g.sums))
		for _, d := range g.sums {
			b = field.AppendUint(field.AppendUint(field.AppendUint(b, d.first), d.last), d.bytes)
			b = append(b, d.sum[:]...)
		}
	}
	return seal(b)
}

func decodeVerified(b []byte) (v verified, ok bool) {
	body, err := unseal(b, verifiedMagic)
	if err != nil {
		return verified{}, false
	}
	in := field.NewReader(body)
	v = verified{pair: in.Uint(), checksum: string(in.Bytes()), equalAt: in.Uint(), groups: map[backend.GroupID]verifiedGroup{}}
	for range in.Count(4) {
		id := backend.GroupID(in.Uint())
		g := verifiedGroup{checked: in.Uint(), blob: in.Uint()}
		for range in.Count(len(entrySum{})) {
			d := digest{first: in.Uint(), last: in.Uint(), bytes: int(in.UpTo(math.MaxInt))}
			copy(d.sum[:], in.Take(len(d.sum)))
			g.sums = append(g.sums, d)
		}
		v.groups[id] = g
	}
	return v, in.End() == nil
}

func (s *Store) verifiedPath() string { return filepath.Join(s.options.Dir, verifiedName) }

// readVerified returns the zero value for a file that is missing, damaged or of another mirror.
func (s *Store) readVerified() (verified, error) {
	b, err := disk.ReadFile(s.fs, s.verifiedPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		// It may be readable later, and by then be wrong.
		return verified{}, s.forgetVerified()
	}
	if v, ok := decodeVerified(b); ok && v.pair == s.current().pair() {
		return v, nil
	}
	return verified{}, nil
}

// forgetVerified durably removes the file, which takes no free space.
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

// recall gives the shadows of a mirror that was just opened what was verified
// before. A small store is read again instead, in case it has decayed meanwhile.
func (m *mirror) recall() error {
	v, err := m.s.readVerified()
	for g, saved := range v.groups {
		m.shadow(g).saved = saved.checked
	}
	if len(v.groups) == 0 || m.isSmall() {
		return err
	}
	for g, saved := range v.groups {
		c := m.shadows[g]
		if c.have.state == nil || c.have.last < saved.checked {
			continue
		}
		c.checked, c.sums = saved.checked, saved.sums.within(c.have.state.Snapshot.Index, saved.checked)
		if saved.blob == c.blob.id.Number && !c.awaitsSnapshot() {
			c.blob.checked = c.wantChunks()
		}
	}
	m.mustReopen = false
	return nil
}

// saveVerified rewrites the file. If that fails it removes it, so that it never says too much.
func (m *mirror) saveVerified(checksum string) error {
	v := verified{pair: m.pair, checksum: checksum, equalAt: m.sequence, groups: map[backend.GroupID]verifiedGroup{}}
	for g, c := range m.shadows {
		saved := verifiedGroup{checked: c.checked, sums: c.sums}
		if c.blob.checked == c.wantChunks() {
			saved.blob = c.blob.id.Number
		}
		v.groups[g], c.saved = saved, c.checked
	}
	m.overstated, m.saveAt = false, m.s.options.Now()+verifyInterval
	err := disk.ReplaceFile(m.s.options.FS, m.s.verifiedPath(), v.encode())
	if err != nil {
		m.s.log.Warn("could not save what is verified; after a restart it will be read again", "err", err)
		return m.s.forgetVerified()
	}
	return nil
}

// noteProgress saves what is verified. If that is everything, the file also shows
// that the mirror is complete, for as long as the authority takes no more writes.
func (m *mirror) noteProgress() error {
	if left := m.survey(); left.dirty+left.unchecked > 0 {
		return m.saveVerified("")
	}
	if err := m.settle(); err != nil {
		return err
	}
	m.equalAt = m.sequence
	return m.saveVerified(m.checksum())
}
