package record

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Seal appends the CRC-32C of b, which begins with the magic string of its format.
func Seal(b []byte) []byte { return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)) }

// Unseal checks what Seal has returned, and returns the bytes between the magic and the checksum.
// It fails with [backend.ErrDamaged] for a wrong checksum, and with [ErrFloor] for another magic.
func Unseal(b []byte, magic string) ([]byte, error) {
	end := len(b) - crc32.Size
	switch {
	case end < len(magic) || crc32.Checksum(b[:end], castagnoli) != binary.BigEndian.Uint32(b[end:]):
		return nil, fmt.Errorf("%w: it fails its checksum", backend.ErrDamaged)
	case string(b[:len(magic)]) != magic:
		return nil, fmt.Errorf("%w: its format is %q, not %q", ErrFloor, b[:len(magic)], magic)
	}
	return b[len(magic):end], nil
}

// AppendNumbers encodes a sealed file of fixed size, which holds only numbers, into the empty buffer b.
func AppendNumbers(b []byte, magic string, numbers ...uint64) []byte {
	b = append(b, magic...)
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return Seal(b)
}

// DecodeNumbers reverses AppendNumbers. It reports false if b is damaged, or has another magic or count.
func DecodeNumbers(b []byte, magic string, count int) (numbers []uint64, ok bool) {
	body, err := Unseal(b, magic)
	if err != nil || len(body) != 8*count {
		return nil, false
	}
	for number := range slices.Chunk(body, 8) {
		numbers = append(numbers, binary.BigEndian.Uint64(number))
	}
	return numbers, true
}

// DecodeSealed checks the content of a sealed file, and calls decode, which must consume all that follows the magic.
// If b is nil, which stands for a missing file, it returns nil without calling decode.
func DecodeSealed(b []byte, magic string, decode func(*field.Reader)) error {
	if b == nil {
		return nil
	}
	body, err := Unseal(b, magic)
	if err != nil {
		return err
	}
	in := field.NewReader(body)
	decode(&in)
	return in.End()
}
