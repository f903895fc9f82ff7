package pebble

import (
	"crypto/subtle"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/afloat-raft/afloat/disk"
)

// A table has the keys of many groups' entries. No replica can replace it, and every compaction of it would fail once it is
// damaged. Memory has no room for a copy, so it has each table's parity, from which any one page can be made again.

// parity has the checksum of each page of a table, and the exclusive or of them all.
type parity struct {
	size int
	sums []uint32
	xor  [disk.PageBytes]byte
}

// add takes in the table's next bytes.
func (p *parity) add(b []byte) {
	for len(b) > 0 {
		at := p.size % disk.PageBytes
		if at == 0 {
			p.sums = append(p.sums, 0)
		}
		n, sum := subtle.XORBytes(p.xor[at:], p.xor[at:], b), &p.sums[len(p.sums)-1]
		*sum = crc32.Update(*sum, crc32.IEEETable, b[:n])
		p.size, b = p.size+n, b[n:]
	}
}

// lostPage returns what a page should hold, if it is the only one that reads otherwise, or else nil.
func (p *parity) lostPage(f disk.File) (content []byte, offset int64) {
	xor, lost, buffer := p.xor, -1, make([]byte, disk.PageBytes)
	for i, sum := range p.sums {
		page := buffer[:min(disk.PageBytes, p.size-i*disk.PageBytes)]
		switch n, _ := f.ReadAt(page, int64(i)*disk.PageBytes); {
		case n == len(page) && crc32.ChecksumIEEE(page) == sum:
			subtle.XORBytes(xor[:], xor[:], page)
		case lost >= 0:
			return nil, 0
		default:
			lost, content = i, xor[:len(page)]
		}
	}
	if lost < 0 || crc32.ChecksumIEEE(content) != p.sums[lost] {
		return nil, 0
	}
	return content, int64(lost) * disk.PageBytes
}

// mendTable writes a table's one damaged page again. It only ever writes the bytes that the table was made with, so it
// may overlap with anything, and a crash in it changes no sound byte. Whoever reads the table next finds what it could not mend.
func (b *instance) mendTable(path string) {
	known, _ := b.files.parities.Load(path)
	p, ok := known.(*parity)
	if !ok || b.fuse.err() != nil {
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
	if content, offset := p.lostPage(f); content != nil {
		// A failure leaves the page no worse, so it does not blow the fuse.
		if _, err = f.WriteAt(content, offset); err == nil {
			err = f.Sync()
		}
		b.options.Logger.Error("a page of a table is damaged, and is written again from its parity; check the disk", "path", path, "err", err)
	}
}

// mendTables is for a failure that names no table.
func (b *instance) mendTables() {
	for path := range b.files.parities.Range {
		b.mendTable(path.(string)) //nolint:forcetypeassert // only paths are stored
	}
}
