package record

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/legacy"
)

const (
	// FirstMagic begins a STORE record that has neither an AnchorDir nor extensions.
	FirstMagic = "AFLOATS1"
	// anchoredMagic begins a STORE record that ends with AnchorDir. A build that would not keep the files in that
	// folder up to date refuses it.
	anchoredMagic = "AFLOATSA"
	// maxMendedBytes bounds the search for a wrong byte, whose time grows with the square of the size. A record has a few hundred bytes.
	maxMendedBytes = 4 << 10
)

// Errors of [Decode], besides [backend.ErrDamaged].
var (
	ErrFloor         = errors.New("the store needs a newer release")
	ErrEarlierFormat = errors.New("the store is in an earlier format")
)

// flags returns the boolean fields in the order in which they are encoded.
func (r *Record) flags() []*bool {
	return []*bool{&r.Pending, &r.Paused, &r.WayBack, &r.InStep, &r.Importing, &r.Abandoned, &r.Accepted}
}

// Encode returns the bytes of STORE, in the oldest layout that can hold the record, so that earlier builds can read it where possible.
func (r *Record) Encode() []byte {
	b := field.AppendBytes([]byte(FirstMagic), r.Cluster)
	b = field.AppendBytes(field.AppendUint(b, r.Host), r.Release)
	for _, n := range []uint64{r.ID, r.ClusterID, r.Generation, r.Sequence, r.Boot, r.PriorBoot} {
		b = field.AppendUint(b, n)
	}
	b = field.AppendUint(b, len(r.LeftMarks))
	for _, m := range r.LeftMarks {
		b = field.AppendUint(field.AppendUint(field.AppendUint(b, m.Boot), m.Sequence), m.Generation)
	}
	b = appendPlace(appendPlace(b, r.Authority), r.Mirror)
	b = field.AppendUint(b, len(r.Dropping))
	for _, p := range r.Dropping {
		b = appendPlace(b, p)
	}
	b = field.AppendUint(b, len(r.Kept))
	for _, k := range r.Kept {
		b = field.AppendUint(field.AppendUint(field.AppendUint(appendPlace(b, k.Place), k.Limit), k.Sequence), k.Boot)
	}
	for _, flag := range r.flags() {
		b = field.AppendBool(b, *flag)
	}
	b = field.AppendBytes(b, r.Evicted)
	b = field.AppendBytes(b, r.Checksum)
	b = field.AppendUint(field.AppendBytes(b, r.Mismatch), r.ProtocolFloor)
	b = field.AppendUint(b, len(r.AppFloors))
	for _, kind := range slices.Sorted(maps.Keys(r.AppFloors)) {
		b = field.AppendUint(field.AppendBytes(b, kind), r.AppFloors[kind])
	}
	if len(r.Extensions) > 0 {
		copy(b, extendedMagic)
		b = appendExtensions(field.AppendBytes(b, r.AnchorDir), r.Extensions)
	} else if r.AnchorDir != "" {
		copy(b, anchoredMagic)
		b = field.AppendBytes(b, r.AnchorDir)
	}
	return Seal(b)
}

func appendPlace(b []byte, p Place) []byte {
	b = field.AppendUint(field.AppendBytes(b, p.Backend), p.Instance)
	return field.AppendBool(field.AppendBytes(b, p.Parent), p.Created)
}

// Decode reads the bytes of STORE. It fails with [backend.ErrDamaged], with [ErrFloor] if only a later build
// can open the store, or with [ErrEarlierFormat] if the store must first be exported by the build that wrote it.
func Decode(b []byte) (*Record, error) {
	magic := FirstMagic
	for _, other := range []string{anchoredMagic, extendedMagic} {
		if bytes.HasPrefix(b, []byte(other)) {
			magic = other
		}
	}
	body, err := Unseal(b, magic)
	if err != nil {
		return nil, err
	}
	in := field.NewReader(body)
	r := &Record{
		Cluster: string(in.Bytes()), Host: backend.HostID(in.Uint()), Release: string(in.Bytes()),
		ID: in.Uint(), ClusterID: in.Uint(),
		Generation: in.Uint(), Sequence: in.Uint(), Boot: in.Uint(), PriorBoot: in.Uint(),
		LeftMarks: readMarks(&in),
		Authority: readPlace(&in), Mirror: readPlace(&in), AppFloors: map[string]uint16{},
	}
	for range in.Count(4) {
		r.Dropping = append(r.Dropping, readPlace(&in))
	}
	for range in.Count(7) {
		r.Kept = append(r.Kept, Kept{readPlace(&in), backend.Standing(in.UpTo(uint64(backend.Proven))), in.Uint(), in.Uint()})
	}
	for _, flag := range r.flags() {
		*flag = in.Bool()
	}
	r.Evicted = string(in.Bytes())
	r.Checksum = string(in.Bytes())
	r.Mismatch, r.ProtocolFloor = string(in.Bytes()), uint16(in.UpTo(math.MaxUint16))
	for range in.Count(2) {
		kind := string(in.Bytes())
		r.AppFloors[kind] = uint16(in.UpTo(math.MaxUint16))
	}
	if magic != FirstMagic {
		r.AnchorDir = string(in.Bytes())
	}
	if magic == extendedMagic {
		r.Extensions = readExtensions(&in)
	}
	if in.End() != nil || !r.Authority.Exists() {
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

func readMarks(in *field.Reader) (marks []Mark) {
	for range in.Count(3) {
		marks = append(marks, Mark{Boot: in.Uint(), Sequence: in.Uint(), Generation: in.Uint()})
	}
	return marks
}

func readPlace(in *field.Reader) Place {
	p := Place{Backend: string(in.Bytes()), Instance: in.Uint(), Parent: string(in.Bytes()), Created: in.Bool()}
	if strings.ContainsAny(p.Backend, `/\`) { // The name becomes part of a path that may be deleted.
		in.Fail()
	}
	return p
}

// Mend decodes a record in which one byte is wrong. It tries every value of every byte, in place, until b has the SHA-256
// that was noted in [SumName]. The file need not be repaired, since each start writes the record again.
func Mend(b, noted []byte) (*Record, bool) {
	if len(b) > maxMendedBytes {
		return nil, false
	}
	for i := range b {
		for range 256 { // After 256 steps the byte is as it was.
			b[i]++
			if sum := sha256.Sum256(b); bytes.Equal(sum[:], noted) {
				r, err := Decode(b)
				return r, err == nil
			}
		}
	}
	return nil, false
}
