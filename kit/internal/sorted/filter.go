package sorted

import "math/bits"

// FilterBlockBytes is the unit of a filter's size, and is one CPU cache line. All bitsPerKey bits of a key are in one
// block, so a lookup misses the cache at most once.
const FilterBlockBytes = 64

const bitsPerKey, blockBits = 6, 8 * FilterBlockBytes

// Filter is a blocked Bloom filter of hashes. A filter of length 0 ignores Add, and reports that it may have every
// hash.
type Filter []byte

// filterBytes returns the size of a filter with ten bits for each key, which gives about 1% of false positives.
func filterBytes(keys int) int { return (10*keys + blockBits - 1) / blockBits * FilterBlockBytes }

// NewFilter returns an empty filter that is sized for the given number of keys.
func NewFilter(keys int) Filter { return make(Filter, filterBytes(keys)) }

// spot returns a hash's block, and a number whose digits in base blockBits are the positions of the hash's bits in that
// block.
func (f Filter) spot(hash uint64) (_ *[FilterBlockBytes]byte, digits uint64) {
	block, rest := bits.Mul64(hash, uint64(len(f)/FilterBlockBytes))
	high, low := bits.Mul64(rest, 0x9e3779b185ebca87)
	return (*[FilterBlockBytes]byte)(f[block*FilterBlockBytes:]), high ^ low
}

// Add adds a hash.
func (f Filter) Add(hash uint64) {
	if len(f) == 0 {
		return
	}
	block, digits := f.spot(hash)
	for range bitsPerKey {
		block[digits%blockBits/8] |= 1 << (digits % 8)
		digits /= blockBits
	}
}

// MayHave is false only for a hash that was not added.
func (f Filter) MayHave(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	block, digits := f.spot(hash)
	found := byte(1)
	for range bitsPerKey {
		found &= block[digits%blockBits/8] >> (digits % 8)
		digits /= blockBits
	}
	return found != 0
}

// Touch reads and returns one byte of a hash's block, to prefetch the block into the CPU cache.
func (f Filter) Touch(hash uint64) byte {
	if len(f) == 0 {
		return 0
	}
	block, _ := f.spot(hash)
	return block[0]
}
