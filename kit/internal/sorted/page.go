package sorted

import (
	"encoding/binary"
	"math/bits"
)

// A page is a series of rows. A row is three numbers, the end of its key, and its value. The numbers say how many bytes its key
// shares with the one before it in the page, how many more it has, and one more than the value's length, or 0 for a deletion.

func appendRow(page []byte, shared int, key, value []byte) []byte {
	length := 0
	if value != nil {
		length = 1 + len(value)
	}
	page = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(page, uint64(shared)), uint64(len(key)-shared)), uint64(length))
	return append(append(page, key[shared:]...), value...)
}

// readRow reads the first row of a page whose checksum was right.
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

// findInPage compares a key with few rows, and puts none of theirs together.
func findInPage(page, key []byte) (value []byte, found bool) {
	// matched is how much of the key the last row has, which was below it. A row that shares more with that row is below it too.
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
