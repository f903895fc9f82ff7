package pebble

import (
	"crypto/subtle"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/disk"
)

// A table has the keys of many groups' entries. No replica can replace it, and once it is damaged every compaction of
// it would fail. A copy of each table would not fit in memory, so the backend instance keeps each table's parity there,
// from which any three pages can be reconstructed.

// parity has the checksum of each page of a table, and XORs of its pages.
type parity struct {
	size int
	sums []uint32
	xors
}

type page = [disk.PageBytes]byte

// xors has the XOR of all pages and, for each bit of the page number, the XOR of the pages whose number has that bit
// set. Among any three pages, one differs from both others in some bit, so it can be isolated.
type xors struct {
	all   page
	byBit []page
}

// fold XORs b into the parity, as the bytes at offset at of the page with the given number. Folding the same bytes
// again removes them.
func (x *xors) fold(number, at int, b []byte) {
	subtle.XORBytes(x.all[at:], x.all[at:], b)
	for bit := range bits.Len(uint(number)) {
		if bit == len(x.byBit) {
			x.byBit = append(x.byBit, page{})
		}
		if number>>bit&1 == 1 {
			subtle.XORBytes(x.byBit[bit][at:], x.byBit[bit][at:], b)
		}
	}
}

// isolate reconstructs one of the pages in left, after all other pages have been folded out. It needs a page that
// differs from all the others in left in some bit of its number.
func (x *xors) isolate(left []int) (number int, content page, ok bool) {
	if len(left) == 1 {
		return left[0], x.all, true
	}
	for bit, content := range x.byBit {
		var sides [2][]int
		for _, n := range left {
			sides[n>>bit&1] = append(sides[n>>bit&1], n)
		}
		if len(sides[1]) == 1 {
			return sides[1][0], content, true
		} else if len(sides[0]) == 1 {
			subtle.XORBytes(content[:], content[:], x.all[:])
			return sides[0][0], content, true
		}
	}
	return 0, page{}, false
}

// add takes in the table's next bytes.
func (p *parity) add(b []byte) {
	for len(b) > 0 {
		number, at := p.size/disk.PageBytes, p.size%disk.PageBytes
		if at == 0 {
			p.sums = append(p.sums, 0)
		}
		n := min(len(b), disk.PageBytes-at)
		p.fold(number, at, b[:n])
		p.sums[number] = crc32.Update(p.sums[number], crc32.IEEETable, b[:n])
		p.size, b = p.size+n, b[n:]
	}
}

// lostPages finds the pages of f that are unreadable or fail their checksum. It returns the correct contents of those
// that it can reconstruct, by offset.
func (p *parity) lostPages(f disk.File) map[int64][]byte {
	pageLength := func(number int) int { return min(disk.PageBytes, p.size-number*disk.PageBytes) }
	rest, buffer := xors{p.all, slices.Clone(p.byBit)}, make([]byte, disk.PageBytes)
	var lost []int
	for number, sum := range p.sums {
		b := buffer[:pageLength(number)]
		if n, _ := f.ReadAt(b, int64(number)*disk.PageBytes); n == len(b) && crc32.ChecksumIEEE(b) == sum {
			rest.fold(number, 0, b)
		} else {
			lost = append(lost, number)
		}
	}
	made := map[int64][]byte{}
	for {
		number, content, ok := rest.isolate(lost)
		b := content[:pageLength(number)]
		if !ok || crc32.ChecksumIEEE(b) != p.sums[number] {
			return made
		}
		made[int64(number)*disk.PageBytes] = b
		rest.fold(number, 0, b)
		lost = slices.DeleteFunc(lost, func(n int) bool { return n == number })
	}
}

// mendTable repairs a table's damaged pages, from its duplicate or its parity. It writes only the table's original
// bytes, so it may overlap with anything, and a crash during it changes no intact byte. Damage that it cannot repair is
// reported by the next read.
func (b *instance) mendTable(path string) {
	b.restoreTable(path) // the parity below is for a table without a duplicate, as on a nearly full disk
	known, _ := b.files.parities.Load(path)
	p, ok := known.(*parity)
	if !ok || b.fuse.Cause() != nil {
		return
	}
	f, err := b.options.FS.Edit(path)
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			b.files.parities.Delete(path)
		}
		return
	}
	defer f.Close()
	for offset, content := range p.lostPages(f) {
		// A failed write leaves the page no worse, so it does not stop the backend instance.
		if _, err = f.WriteAt(content, offset); err == nil {
			err = f.Sync()
		}
		b.options.Logger.Error("a page of a table is damaged, and is written again from its parity; check the disk", "path", path, "err", err)
	}
}

// mendTables tries to repair every table, after a failure that does not say which one is damaged.
func (b *instance) mendTables() {
	list, _ := b.options.FS.List(b.files.Dir) // if this fails, the next Open or read finds the duplicate
	for _, info := range list {
		if table, ok := tableOf(info.Name); ok {
			b.restoreTable(filepath.Join(b.files.Dir, table))
		}
	}
	for path := range b.files.parities.Range {
		b.mendTable(path.(string)) //nolint:forcetypeassert // only paths are stored
	}
}
