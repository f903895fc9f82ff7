package store

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// A verification says what the device held when it was read, which may be days ago. So a switch of backends reads again
// everything that was verified before the switch was requested. That reads only the second backend: the entries after
// the snapshot are compared with the checksums that were found equal earlier, and everything else with its own
// checksums. The earlier results stay valid meanwhile, so that backend keeps getting every batch, and the file VERIFIED
// is unchanged.

// doubtAll marks all of the second backend to be read again from the device.
func (m *mirror) doubtAll() {
	for _, c := range m.shadows {
		c.blob.linked = c.blob.linked && m.sharesFile(c.blob.id)
		c.doubt()
	}
	m.emptyCacheFirst()
}

// doubtUnshared is doubtAll, but leaves out the snapshots that both backends share. If one of those has been damaged since
// it was read, a switch gives up no sound copy of it.
func (m *mirror) doubtUnshared() {
	for _, c := range m.shadows {
		read := c.blob
		if c.doubt(); read.linked {
			c.blob = read
		}
	}
	m.emptyCacheFirst()
}

// emptyCacheFirst makes the second backend leave the page cache before any more of it is verified.
func (m *mirror) emptyCacheFirst() {
	if m.cached = true; m.phase == verifying {
		m.enter(copying)
	}
}

// doubt marks everything that is verified so far to be read again.
func (c *shadow) doubt() {
	c.reread, c.doubted = 0, c.checked
	b := &c.blob
	if b.checked == b.chunks {
		b.copied = b.chunks // so that the SHA-256 in the header is checked, in place of reading the authority
	}
	b.checked = 0
}

// toReread returns the range of entries that have yet to be read again. If there are none, first > last.
func (c *shadow) toReread() (first, last uint64) {
	return max(c.reread, c.want.state.Base.Index) + 1, c.doubted
}

func (c *shadow) inDoubt() bool {
	first, last := c.toReread()
	return first <= last
}

// rereadNext reads the next of the verified entries that must be read again before a switch of backends: about maxBytes
// of them, or more if one checksum covers more.
func (c *shadow) rereadNext(mirror backend.Source, maxBytes int) (count, bytes int, err error) {
	first, last := c.toReread()
	if i := slices.IndexFunc(c.sums, func(d digest) bool { return d.last >= first }); i >= 0 {
		d := c.sums[i]
		if d.first <= first {
			if err = compareEntries(mirror, c.group, d); err == nil {
				c.reread = d.last
			}
			return int(d.last - d.first + 1), d.bytes, err
		}
		last = min(last, d.first-1)
	}
	entries, err := readMirror(mirror, c.group, first, min(last, endOfRange(first)), maxBytes)
	if err == nil {
		c.reread = entries[len(entries)-1].Index
	}
	return len(entries), entryBytes(entries), err
}

func (m *mirror) rereadEntries(c *shadow) error {
	first, _ := c.toReread()
	count, bytes, err := c.rereadNext(m, min(m.stride-m.spent, pieceBytes))
	if err != nil {
		if m.moved(c.group, min(first, c.want.state.Snapshot.Index+1), c.checked) { // a sum may reach beyond what is in doubt
			return errMoved
		}
		return err
	}
	m.noteRead(count, bytes)
	m.tally.verifiedBytes += int64(bytes)
	return nil
}
