// Package onebit finds and corrects a single flipped bit in bytes that fail their CRC-32C.
//
// In up to 256 MiB, each single flipped bit changes the checksum differently, and no two flipped bits together look
// like one. Worse damage to n bytes looks like one flipped bit about once in 2^28/n times. So a caller must accept a
// correction only if a second checksum, of another kind, confirms it.
package onebit

import (
	"hash/crc32"
	"math/bits"
)

// Mend is given the XOR of b's actual and expected checksums. If one flipped bit explains that difference, Mend
// corrects the bit and returns the offset of its byte. The offset is len(b) if the bit is in the checksum itself.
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

// Try flips each bit of b in turn, keeps the first flip with which sound returns true, and returns the offset of its
// byte. It is for short headers, which say what a checksum covers.
func Try(b []byte, sound func() bool) (at int, ok bool) {
	for bit := range 8 * len(b) {
		if b[bit/8] ^= 1 << (bit % 8); sound() {
			return bit / 8, true
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	return 0, false
}
