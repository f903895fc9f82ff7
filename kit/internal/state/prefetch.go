package state

// A host's tables and filters are far larger than the CPU's caches, so a command stalls on memory once for each that it
// uses. But the commands of a pack, and the messages of a delivery, are known in advance. So their rows are first
// prefetched in one tight loop, in which the cache misses overlap. The row that a handler will read is guessed: the
// same table and id, under its own key, that the previous handler read first.
//
// Nothing here changes a row or a flag, so a wrong guess only costs time.

// prefetcher collects the rows that a machine expects to read next.
type prefetcher struct {
	// firstRow is the table and id that the previous handler read first, encoded as in a row's key.
	firstRow []byte
	key      []byte
	// These are the key hashes to prefetch: cached and pending in the machine's two in-memory hash tables, and ids in
	// the Bloom filters of idempotency keys.
	cached, pending []uint32
	ids             []uint64
	// sink keeps the compiler from dropping the reads.
	sink uint64
}

// maxGuessBytes is the longest table name and id for which the next handler's row is predicted and prefetched.
const maxGuessBytes = 64

func (p *prefetcher) expectHandlerAt(key string) {
	p.key = append(appendOwner(append(p.key[:0], byte(valueSpace)), key), p.firstRow...)
	p.cached = append(p.cached, tagOf(p.key))
}

func (m *Machine) expectCommand(call *Call) {
	p := &m.prefetcher
	p.expectHandlerAt(call.Key)
	if all := m.head.generations; len(all) > 0 {
		key := m.idKey(call)
		setEnd(key, all[len(all)-1].end)
		p.pending, p.ids = append(p.pending, tagOf(key)), append(p.ids, hashOfID(key))
	}
}

// prefetch reads the expected rows and filter blocks into the CPU's cache, and clears the lists.
func (m *Machine) prefetch() {
	p := &m.prefetcher
	p.sink += m.cached.touch(p.cached) + m.pending.touch(p.pending)
	for _, g := range m.head.generations {
		f := m.filters[g.end].bitset
		for _, hash := range p.ids {
			p.sink += uint64(f.Touch(hash))
		}
	}
	p.cached, p.pending, p.ids = p.cached[:0], p.pending[:0], p.ids[:0]
}

// touch prefetches into the CPU cache the index positions of some key hashes (tags), and then the records that match
// them. It returns a meaningless sum of what it read.
func (t *table) touch(tags []uint32) (sum uint64) {
	if t.index == nil {
		return 0
	}
	mask := len(t.index) - 1
	for _, tag := range tags {
		sum += t.index[int(tag)&mask]
	}
	var places [64]place
	for len(tags) > 0 {
		n := 0
		for ; len(tags) > 0 && n < len(places); tags = tags[1:] {
			for i := int(tags[0]); t.index[i&mask] != 0; i++ {
				if entry := t.index[i&mask]; uint32(entry>>32) == tags[0] {
					places[n], n = place(entry), n+1
					break
				}
			}
		}
		for _, p := range places[:n] {
			r := t.at(p)
			sum += uint64(r[0] + r[min(55, len(r)-1)])
		}
	}
	return sum
}
