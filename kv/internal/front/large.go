package front

import "github.com/cespare/xxhash/v2"

const (
	// largeValueBytes is the least size of a value that is remembered, and maxLargeValues how many are.
	largeValueBytes, maxLargeValues = 32 << 10, 1024
)

// largeValues has the sizes of the large replies that a connection's tagged reads have had, by a digest of each read.
//
// A read is a few bytes, but its group copies the value, and applies no write meanwhile. So the next such read
// is charged for its reply before it starts, and is refused at no cost to the group if there is no room for that.
type largeValues map[uint64]int

func (l largeValues) expect(entry []byte) int {
	if len(l) == 0 {
		return 0
	}
	return l[xxhash.Sum64(entry)]
}

func (l *largeValues) note(entry []byte, replyBytes int) {
	switch {
	case replyBytes >= largeValueBytes:
		if *l == nil || len(*l) >= maxLargeValues {
			*l = largeValues{}
		}
		(*l)[xxhash.Sum64(entry)] = replyBytes
	case len(*l) > 0:
		delete(*l, xxhash.Sum64(entry))
	}
}
