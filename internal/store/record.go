package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/legacy"
)

const (
	recordName    = "STORE"
	recordSumName = "STORE.sum"
	stagedName    = "STORE.tmp"
	recordMagic   = "AFLOATS1"
	// anchoredMagic begins a record that ends with the anchor's folder. A build that would not keep the anchor refuses it.
	anchoredMagic = "AFLOATSA"
	// maxMendedBytes bounds the search for a wrong byte, whose time grows with the square of the size. A record has a few hundred bytes.
	maxMendedBytes = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// record is the content of STORE, which alone says what the folder's files mean.
// Its bytes are frozen: see docs/internals/formats/store.md. A record that the store has
// published is never changed: amend makes the next one.
type record struct {
	cluster string
	host    backend.HostID
	release string // the last to write
	// id is random, and names the store's mark. Copies of the store share it, until
	// one is found to be behind. clusterID is 0 until it is set, and never changes after.
	id, clusterID uint64
	// accepted means that an operator has said that this store is the host's real one.
	accepted bool

	// generation counts the writes of the record. sequence is a sync number that
	// the authority had reached before this one.
	generation, sequence uint64
	// boot names the last start. priorBoot is that of the mark which the start
	// found and matched, or 0: a crash may have come before the mark was replaced.
	boot, priorBoot uint64
	// leftMarks, oldest first, say where the store stood at each start that did not
	// find its mark. They tell a mark that the disk has outrun from one that it has missed.
	leftMarks []mark
	// anchorDir, unless "", holds the store's anchor: see anchor.go.
	anchorDir string

	authority, mirror place
	// dropping lists former mirrors whose files are not yet all deleted.
	dropping []place
	// kept lists the former authorities that may hold the last copy of a write, oldest first.
	kept []kept

	pending   bool // the mirror is to become the authority
	paused    bool
	wayBack   bool // the mirror has been the authority; or the evicted one had, and is to be made again
	inStep    bool // the mirror has synced every batch that was acknowledged: see in_step.go
	importing bool
	mismatch  string
	// evicted is the backend of a mirror that was dropped to make room, until there is
	// another. abandoned means that a switch to it was pending, until the next command.
	evicted   string
	abandoned bool
	// checksum is the one that matched when the authority became so, or "".
	checksum string

	protocolFloor uint16
	appFloors     map[string]uint16

	// extensions is never changed in place.
	extensions []extension
}

// place names one instance of a backend. The zero place is none.
type place struct {
	backend  string
	instance uint64
	// parent holds the instance's folder. "" is the store's own folder.
	parent string
	// created is false until the instance is known to be complete on disk. What
	// its folder holds before that is the wreck of an attempt, and may be wiped.
	created bool
}

func (p place) exists() bool { return p.backend != "" }

// dir is unique to the instance, so a new one never meets an old one's files.
func (p place) dir(storeDir string) string {
	if p.parent != "" {
		storeDir = p.parent
	}
	return filepath.Join(storeDir, fmt.Sprintf("%s-%016x", p.backend, p.instance))
}

// places returns every instance that the record names.
func (r *record) places() []place {
	all := append([]place{r.authority, r.mirror}, r.dropping...)
	for _, k := range r.kept {
		all = append(all, k.place)
	}
	return slices.DeleteFunc(all, func(p place) bool { return !p.exists() })
}

// dropMirror gives the mirror up, leaving its files to be deleted.
func (r *record) dropMirror() {
	if r.mirror.exists() {
		r.dropping = append(r.dropping, r.mirror)
	}
	r.mirror, r.mismatch = place{}, ""
	r.pending, r.paused, r.wayBack, r.inStep = false, false, false, false
	r.evicted, r.abandoned = "", false
}

// swapRoles makes the mirror the authority, and keeps the authority as the way back.
func (r *record) swapRoles(checksum string) {
	r.authority, r.mirror = r.mirror, r.authority
	r.pending, r.wayBack, r.inStep = false, true, false
	r.checksum = checksum
}

func (r *record) floor(kind string) backend.Level {
	return backend.FirstLevel.Join(backend.Level{Protocol: r.protocolFloor, App: r.appFloors[kind]})
}

func (r *record) floors() map[string]backend.Level {
	floors := make(map[string]backend.Level, len(r.appFloors))
	for kind := range r.appFloors {
		floors[kind] = r.floor(kind)
	}
	return floors
}

func (r *record) pin(p Pin) {
	if !r.floor(p.Kind).Covers(p.Level) {
		level := r.floor(p.Kind).Join(p.Level)
		r.appFloors[p.Kind] = level.App
		r.raiseProtocolFloor(level.Protocol)
	}
}

func (r *record) clone() *record {
	next := *r
	next.dropping = slices.Clone(r.dropping)
	next.kept = slices.Clone(r.kept)
	next.leftMarks = slices.Clone(r.leftMarks)
	next.appFloors = map[string]uint16{}
	maps.Copy(next.appFloors, r.appFloors)
	return &next
}

func (r *record) flags() []*bool {
	return []*bool{&r.pending, &r.paused, &r.wayBack, &r.inStep, &r.importing, &r.abandoned, &r.accepted}
}

func (r *record) encode() []byte {
	b := field.AppendBytes([]byte(recordMagic), r.cluster)
	b = field.AppendBytes(field.AppendUint(b, r.host), r.release)
	for _, n := range []uint64{r.id, r.clusterID, r.generation, r.sequence, r.boot, r.priorBoot} {
		b = field.AppendUint(b, n)
	}
	b = field.AppendUint(b, len(r.leftMarks))
	for _, m := range r.leftMarks {
		b = field.AppendUint(field.AppendUint(field.AppendUint(b, m.boot), m.sequence), m.generation)
	}
	b = appendPlace(appendPlace(b, r.authority), r.mirror)
	b = field.AppendUint(b, len(r.dropping))
	for _, p := range r.dropping {
		b = appendPlace(b, p)
	}
	b = field.AppendUint(b, len(r.kept))
	for _, k := range r.kept {
		b = field.AppendUint(field.AppendUint(field.AppendUint(appendPlace(b, k.place), k.limit), k.sequence), k.boot)
	}
	for _, flag := range r.flags() {
		b = field.AppendBool(b, *flag)
	}
	b = field.AppendBytes(b, r.evicted)
	b = field.AppendBytes(b, r.checksum)
	b = field.AppendUint(field.AppendBytes(b, r.mismatch), r.protocolFloor)
	b = field.AppendUint(b, len(r.appFloors))
	for _, kind := range slices.Sorted(maps.Keys(r.appFloors)) {
		b = field.AppendUint(field.AppendBytes(b, kind), r.appFloors[kind])
	}
	if len(r.extensions) > 0 {
		copy(b, extendedMagic)
		b = appendExtensions(field.AppendBytes(b, r.anchorDir), r.extensions)
	} else if r.anchorDir != "" {
		copy(b, anchoredMagic)
		b = field.AppendBytes(b, r.anchorDir)
	}
	return seal(b)
}

func appendPlace(b []byte, p place) []byte {
	b = field.AppendUint(field.AppendBytes(b, p.backend), p.instance)
	return field.AppendBool(field.AppendBytes(b, p.parent), p.created)
}

// seal appends the checksum of b, and unseal checks and removes it and the magic.
func seal(b []byte) []byte { return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)) }

func unseal(b []byte, magic string) ([]byte, error) {
	end := len(b) - crc32.Size
	switch {
	case end < len(magic) || crc32.Checksum(b[:end], castagnoli) != binary.BigEndian.Uint32(b[end:]):
		return nil, fmt.Errorf("%w: it fails its checksum", backend.ErrDamaged)
	case string(b[:len(magic)]) != magic:
		return nil, fmt.Errorf("%w: its format is %q, not %q", ErrFloor, b[:len(magic)], magic)
	}
	return b[len(magic):end], nil
}

func decodeRecord(b []byte) (*record, error) {
	magic := recordMagic
	for _, other := range []string{anchoredMagic, extendedMagic} {
		if bytes.HasPrefix(b, []byte(other)) {
			magic = other
		}
	}
	body, err := unseal(b, magic)
	if err != nil {
		return nil, err
	}
	in := field.NewReader(body)
	r := &record{
		cluster: string(in.Bytes()), host: backend.HostID(in.Uint()), release: string(in.Bytes()),
		id: in.Uint(), clusterID: in.Uint(),
		generation: in.Uint(), sequence: in.Uint(), boot: in.Uint(), priorBoot: in.Uint(),
		leftMarks: readMarks(&in),
		authority: readPlace(&in), mirror: readPlace(&in), appFloors: map[string]uint16{},
	}
	for range in.Count(4) {
		r.dropping = append(r.dropping, readPlace(&in))
	}
	for range in.Count(7) {
		r.kept = append(r.kept, kept{readPlace(&in), backend.Standing(in.UpTo(uint64(backend.Proven))), in.Uint(), in.Uint()})
	}
	for _, flag := range r.flags() {
		*flag = in.Bool()
	}
	r.evicted = string(in.Bytes())
	r.checksum = string(in.Bytes())
	r.mismatch, r.protocolFloor = string(in.Bytes()), uint16(in.UpTo(math.MaxUint16))
	for range in.Count(2) {
		kind := string(in.Bytes())
		r.appFloors[kind] = uint16(in.UpTo(math.MaxUint16))
	}
	if magic != recordMagic {
		r.anchorDir = string(in.Bytes())
	}
	if magic == extendedMagic {
		r.extensions = readExtensions(&in)
	}
	if in.End() != nil || !r.authority.exists() {
		if format, ok := legacy.OfRecord(body); ok {
			return nil, fmt.Errorf("%w, that of build %s", ErrEarlierFormat, format)
		}
		return nil, fmt.Errorf("%w: its fields are malformed", backend.ErrDamaged)
	}
	if err := r.checkExtensions(); err != nil {
		return nil, err
	}
	return r, nil
}

// mendRecord decodes a record in which one byte is wrong, if it then has the SHA-256 that was noted beside it. Each start writes the record again.
func mendRecord(b, noted []byte) (*record, bool) {
	if len(b) > maxMendedBytes {
		return nil, false
	}
	for i := range b {
		for range 256 { // which leaves the byte as it was
			b[i]++
			if sum := sha256.Sum256(b); bytes.Equal(sum[:], noted) {
				r, err := decodeRecord(b)
				return r, err == nil
			}
		}
	}
	return nil, false
}

// noteRecordSum writes the second checksum that mendRecord needs. Without it nothing is mended, so it is not synced, and may fail.
func (s *Store) noteRecordSum(r *record) {
	if f, err := s.options.FS.Create(filepath.Join(s.options.Dir, recordSumName)); err == nil {
		sum := sha256.Sum256(r.encode())
		_, _ = f.WriteAt(sum[:], 0)
		_ = f.Close()
	}
}

func readMarks(in *field.Reader) (marks []mark) {
	for range in.Count(3) {
		marks = append(marks, mark{boot: in.Uint(), sequence: in.Uint(), generation: in.Uint()})
	}
	return marks
}

func readPlace(in *field.Reader) place {
	p := place{backend: string(in.Bytes()), instance: in.Uint(), parent: string(in.Bytes()), created: in.Bool()}
	if strings.ContainsAny(p.backend, `/\`) { // it becomes part of a path that may be deleted
		in.Fail()
	}
	return p
}

// current returns the record that is on disk.
func (s *Store) current() *record { return s.record.Load() }

// errUnchanged lets a change tell amend that there is nothing to write.
var errUnchanged = errors.New("unchanged")

// amend durably replaces the record with a changed copy, unless change fails.
func (s *Store) amend(change func(*record) error) error {
	s.recordMu.Lock()
	defer s.recordMu.Unlock()
	next, err := s.stage(change)
	if err == nil {
		err = s.install(next)
	}
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// stage writes the next record beside the present one. Nothing reads it there,
// so a failure, such as a full disk, leaves the store running. It needs recordMu.
func (s *Store) stage(change func(*record) error) (*record, error) {
	s.mu.Lock()
	sequence, err := s.sequence, s.err
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	next := s.current().clone()
	if err := change(next); err != nil {
		return nil, err
	}
	next.generation++
	next.sequence = max(next.sequence, sequence)
	if s.options.Release != "" {
		next.release = s.options.Release
	}
	f, err := s.fs.Create(filepath.Join(s.options.Dir, stagedName))
	if err == nil {
		if _, err = f.WriteAt(next.encode(), 0); err == nil {
			err = f.Sync()
		}
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("write the next %s, leaving the store as it was: %w", recordName, err)
	}
	return next, nil
}

// install makes the staged record the record. After a failure nobody knows
// which of the two a restart will find, so the store stops. It needs recordMu.
func (s *Store) install(next *record) error {
	s.carryUnseen(next)
	s.mu.Lock()
	s.newestPair = next.pair()
	s.mu.Unlock()
	dir := s.options.Dir
	err := s.fs.Rename(filepath.Join(dir, stagedName), filepath.Join(dir, recordName))
	if err == nil {
		err = s.fs.SyncDir(dir)
	}
	if err == nil {
		err = s.advanceMarks(mark{sequence: next.sequence, generation: next.generation})
	}
	if err != nil {
		return s.stop(fmt.Errorf("replace %s: %w", recordName, err))
	}
	s.record.Store(next)
	signal(s.mirrorWake)
	s.noteRecordSum(next)
	return nil
}
