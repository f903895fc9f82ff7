// Package onebit finds the one bit by which some bytes fail their CRC-32C.
//
// In up to 256 MiB, each wrong bit changes the checksum in a way of its own, which no two wrong bits do together. Worse
// damage to n bytes passes for one bit about once in 2^28/n times. So a caller believes
// the result only if a second checksum, of another kind, confirms it.
package onebit

import (
	"hash/crc32"
	"math/bits"
)

// Mend is given the exclusive or of the checksum that b has and the one that it should have. If one bit explains
// that, Mend turns it and returns the offset of its byte. That is len(b) if the bit is in the checksum itself.
func Mend(b []byte, difference uint32) (at int, ok bool) {
	if bits.OnesCount32(difference) == 1 {
		return len(b), true
	}
	// A wrong bit enters the checksum's register as a 1, and is then shifted once for itself and for each later bit.
	effect := uint32(1)
	for bit := 8*len(b) - 1; bit >= 0; bit-- {
		if effect = effect>>1 ^ crc32.Castagnoli&-(effect&1); effect == difference {
			b[bit/8] ^= 1 << (bit % 8)
			return bit / 8, true
		}
	}
	return 0, false
}

// Try turns each bit of b in turn, and leaves the first with which sound holds. It is for the few bytes that say what a checksum covers.
func Try(b []byte, sound func() bool) (at int, ok bool) {
	for bit := range 8 * len(b) {
		if b[bit/8] ^= 1 << (bit % 8); sound() {
			return bit / 8, true
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	return 0, false
}
