package state

// A host's tables and filters are far larger than the processor's caches, and a command that misses those waits for memory once for each.
// The commands of a pack, and the messages of a delivery, are known together. So their rows are touched first in one tight loop,
// whose waits overlap. Which row a handler will read is a guess: the same table and id at its key as the last handler read first.
//
// Nothing here changes a row or a flag, so a wrong guess only costs time.

// prefetcher is a machine's room for that.
type prefetcher struct {
	// firstRow is what follows the owner in the key of that last first row.
	firstRow []byte
	key      []byte
	// These are what is to be touched: tags in the two tables, and hashes in the filters.
	cached, pending []uint32
	ids             []uint64
	// sink keeps the compiler from dropping the reads.
	sink uint64
}

// maxGuessBytes is the longest table and id that is guessed.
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

// prefetch touches what is expected.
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

// touch reads the index at some tags' homes, and then the records that seem to have them.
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
