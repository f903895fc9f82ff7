package front

import "github.com/cespare/xxhash/v2"

const (
	// largeValueBytes is the size from which a reply's size is remembered, and maxLargeValues is how many are
	// remembered.
	largeValueBytes, maxLargeValues = 32 << 10, 1024
)

// largeValues has the sizes of the large replies to the reads on a connection from the Go client or a proxy, by a hash
// of each read. A read is only a few bytes, but its group copies the value, and applies no write meanwhile. So the next
// read of the same key is charged for its expected reply before it starts. If there is no room for that reply, the read
// is refused at no cost to the group.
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
