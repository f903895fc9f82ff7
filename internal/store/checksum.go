package store

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// A store's checksum is a SHA-256 over all groups. For each group it covers the record, which includes the SHA-256 of
// the snapshot, and the sum of the entries after that snapshot. The entries before the snapshot are compared too, but
// are left out of the checksum, since they are dropped a few at a time as new ones come.
//
// The sum of some entries is the XOR of their SHA-256s. Unlike a chain of hashes, it can be put together from ranges
// that were read at different times, and it survives the loss of ranges at either end of the log.

// mergedBytes bounds the range of entries that one checksum covers after smaller ranges are merged. If a truncation or
// a snapshot falls inside a range, the rest of that range must be read again.
const mergedBytes = 4 << 20

type entrySum [sha256.Size]byte

func (s *entrySum) add(other entrySum) { subtle.XORBytes(s[:], s[:], other[:]) }

// digest is the checksum of a range of entries, as they were read from a backend.
type digest struct {
	first, last uint64
	term        uint64 // the term of the last entry
	bytes       int
	sum         entrySum
}

func digestOf(entries []backend.Entry) digest {
	last := &entries[len(entries)-1]
	d := digest{first: entries[0].Index, last: last.Index, term: last.Term, bytes: entryBytes(entries)}
	b := make([]byte, 0, 1<<10)
	for i := range entries {
		b = backend.AppendEntry(b[:0], &entries[i])
		d.sum.add(sha256.Sum256(b))
	}
	return d
}

// digests lists the checksums of ranges of a log, in order. The ranges do not overlap, but there may be gaps between
// them.
type digests []digest

// within drops the ranges that are not wholly after base and at or before last.
func (ds digests) within(base, last uint64) digests {
	for len(ds) > 0 && ds[0].first <= base {
		ds = ds[1:]
	}
	for len(ds) > 0 && ds[len(ds)-1].last > last {
		ds = ds[:len(ds)-1]
	}
	return ds
}

// gap returns the first range of entries from base+1 to last that no digest covers.
// It is empty, with from > to, if there is none.
func (ds digests) gap(base, last uint64) (from, to uint64) {
	for _, d := range ds {
		if d.first > base+1 {
			return base + 1, d.first - 1
		}
		base = d.last
	}
	return base + 1, last
}

// with adds a digest that lies in a gap.
func (ds digests) with(d digest) digests {
	at := len(ds)
	for at > 0 && ds[at-1].first > d.first {
		at--
	}
	if at == 0 || ds[at-1].last+1 != d.first || ds[at-1].bytes+d.bytes > mergedBytes {
		return slices.Insert(ds, at, d)
	}
	before := &ds[at-1]
	before.last, before.term = d.last, d.term
	before.bytes += d.bytes
	before.sum.add(d.sum)
	return ds
}

func (ds digests) sum() (sum entrySum) {
	for _, d := range ds {
		sum.add(d.sum)
	}
	return sum
}

// checksummer computes a store's checksum. It must be given the groups in order.
type checksummer struct {
	hash   hash.Hash
	buffer []byte
}

func newChecksummer() *checksummer { return &checksummer{hash: sha256.New()} }

func (c *checksummer) add(state *backend.State, last uint64, entries entrySum) {
	c.buffer = backend.AppendState(field.AppendUint(c.buffer[:0], last), state)
	c.buffer = append(c.buffer, entries[:]...)
	c.hash.Write(c.buffer)
}

func (c *checksummer) String() string { return hex.EncodeToString(c.hash.Sum(nil)) }

// checksum returns the store's checksum, which is the same for both backends. Everything must have been copied and
// verified.
func (m *mirror) checksum() string {
	sum := newChecksummer()
	for _, g := range slices.Sorted(maps.Keys(m.shadows)) {
		if c := m.shadows[g]; c.want.state != nil {
			sum.add(c.want.state, c.want.last, c.sums.sum())
		}
	}
	return sum.String()
}
