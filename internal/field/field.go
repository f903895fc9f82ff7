// Package field reads and writes the variable-length fields that Afloat's byte
// formats are made of. A [Reader] never panics and never trusts a length, so a
// decoder is a straight list of fields with one error check at its end.
package field

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that end early, run over, or hold a value out of range.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends an unsigned varint.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// AppendBytes appends a length and that many bytes.
func AppendBytes[T ~[]byte | ~string](b []byte, v T) []byte {
	return append(AppendUint(b, len(v)), v...)
}

// Reader consumes fields. After its first failure every field reads as zero.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b. The slices that it returns point into b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err reports whether any field so far was malformed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// End is Err, and also fails if bytes are left over.
func (r *Reader) End() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// UpTo reads an unsigned varint that must not exceed limit.
func (r *Reader) UpTo(limit uint64) uint64 {
	v := r.Uint()
	if v > limit {
		r.Fail()
		return 0
	}
	return v
}

// Count reads the length of a list whose items take at least itemBytes each,
// and fails if they cannot all be there. It is safe to allocate by its result.
func (r *Reader) Count(itemBytes int) int {
	n := r.Uint()
	if n > uint64(len(r.rest)/itemBytes) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take reads exactly n bytes. It returns nil for none, and on failure.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return nil
	}
	if n == 0 {
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Bytes reads a length and that many bytes.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// AppendBool appends a flag as one byte.
func AppendBool(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.UpTo(1) == 1 }
