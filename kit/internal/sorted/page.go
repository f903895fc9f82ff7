package sorted

import (
	"encoding/binary"
	"math/bits"
)

// A page is a series of prefix-compressed rows. A row is three varints, the suffix of its key, and its value. The
// varints are the length of the prefix that the key shares with the page's previous key, the length of the suffix, and
// the value's length plus one, or 0 for a deletion.

func appendRow(page []byte, shared int, key, value []byte) []byte {
	length := 0
	if value != nil {
		length = 1 + len(value)
	}
	page = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(page, uint64(shared)), uint64(len(key)-shared)), uint64(length))
	return append(append(page, key[shared:]...), value...)
}

// readRow decodes the first row of page, and returns the remaining rows in rest. The page's checksum must have been
// verified.
func readRow(page []byte) (shared int, suffix, value, rest []byte) {
	numbers, at := [3]int{int(page[0]), int(page[1]), int(page[2])}, 3
	if numbers[0]|numbers[1]|numbers[2] >= 0x80 {
		at = 0
		for i := range numbers {
			n, size := binary.Uvarint(page[at:])
			numbers[i], at = int(n), at+size
		}
	}
	keyEnd := at + numbers[1]
	if numbers[2] == 0 {
		return numbers[0], page[at:keyEnd], nil, page[keyEnd:]
	}
	end := keyEnd + numbers[2] - 1
	return numbers[0], page[at:keyEnd], page[keyEnd:end:end], page[end:]
}

func sharedBytes(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// findInPage looks up a key in a page. It rebuilds no row's key, and skips most rows by the length of their shared
// prefix alone.
func findInPage(page, key []byte) (value []byte, found bool) {
	// matched is the length of the prefix that key shares with the previous row, which sorts below key. A row that
	// shares a longer prefix with that row sorts below key too.
	for matched := 0; len(page) > 0; {
		var shared int
		var suffix []byte
		if shared, suffix, value, page = readRow(page); shared < matched {
			break
		} else if shared > matched {
			continue
		}
		n := sharedBytes(suffix, key[matched:])
		if matched += n; matched == len(key) && n == len(suffix) {
			return value, true
		} else if matched == len(key) || n < len(suffix) && suffix[n] > key[matched] {
			break
		}
	}
	return nil, false
}
