package store

import "github.com/afloat-raft/afloat/backend"

// backlog is how much is left to copy to the second backend and to verify there. Its bytes are estimates.
type backlog struct {
	dirty, unchecked                 int // groups
	totalBytes, leftBytes, blobBytes int64
	lagBytes                         int64 // the part of leftBytes that has yet to be copied
}

// bytesPerEntry estimates the size of an entry, from the entries that the mirror has handled so far.
func (m *mirror) bytesPerEntry() int64 { return max(m.entrySum, 256) / max(m.entries, 1) }

// survey adds up the backlog of all groups. Each byte counts twice, once for copying it and once for verifying it.
func (m *mirror) survey() backlog {
	left := backlog{totalBytes: m.approach.rereadBytes} // which counts as done, so that whoever waits sees progress
	perEntry := m.bytesPerEntry()
	for _, c := range m.shadows {
		if c.dirty() {
			left.dirty++
		}
		if c.unchecked() {
			left.unchecked++
		}
		if c.want.state == nil {
			continue
		}
		base, size := c.want.state.Base.Index, c.want.state.Snapshot.Size
		after := func(index uint64) int64 { return perEntry * int64(c.want.last-min(max(index, base), c.want.last)) }
		blobBytes := max(0, size-int64(c.blob.chunks)*backend.ChunkBytes) + max(0, size-int64(c.blob.checked)*backend.ChunkBytes)
		left.totalBytes += 2 * (after(base) + size)
		left.leftBytes += after(c.have.last) + after(c.checked) + blobBytes
		if c.inDoubt() {
			left.leftBytes += after(c.reread) - after(c.doubted)
		}
		left.blobBytes += blobBytes
		left.lagBytes += after(c.have.last) + max(0, size-int64(c.blob.chunks)*backend.ChunkBytes)
	}
	return left
}
