package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

const sectorBytes = 512

// content is a simulated file's bytes. It keeps one copy of them, as readers
// see it, and how to undo what has not been synced.
type content struct {
	data []byte
	// zeros is the number of zero bytes that follow data. They are not allocated, since a store's reserve has up to 128
	// MiB of them, and a garbage collection stalls the whole process while Go copies that much in one call.
	zeros    int64
	unsynced []change // oldest first
	// abandoned are sectors that are clean in the cache, but differ on the device, as after a failed sync.
	abandoned []change
}

// change is a write or a truncation of the bytes from start to end.
type change struct {
	start, end int64
	old        []byte // what was there; zeros past its length
	oldSize    int64
	atomic     bool // a truncation is not torn
}

// undo restores the part of the change that lies between two offsets.
func (c change) undo(image []byte, start, end int64) {
	start, end = max(start, c.start), min(end, c.end)
	clear(image[start:end])
	copy(image[start:end], c.old[min(start-c.start, int64(len(c.old))):])
}

func (c *content) size() int64 { return int64(len(c.data)) + c.zeros }

// fillTo moves the zeros that lie before an offset into data. The file grows if it is shorter.
func (c *content) fillTo(offset int64) {
	if more := offset - int64(len(c.data)); more > 0 {
		c.data, c.zeros = resized(c.data, offset), max(0, c.zeros-more)
	}
}

// held returns what data has of the bytes between two offsets.
func (c *content) held(start, end int64) []byte {
	return c.data[min(start, int64(len(c.data))):min(end, int64(len(c.data)))]
}

// read fills p from an offset, as far as the file goes.
func (c *content) read(p []byte, offset int64) int {
	p = p[:max(0, min(int64(len(p)), c.size()-offset))]
	clear(p[copy(p, c.held(offset, offset+int64(len(p)))):])
	return len(p)
}

func (c *content) clone() content {
	return content{slices.Clone(c.data), c.zeros, slices.Clone(c.unsynced), slices.Clone(c.abandoned)}
}

func resized(b []byte, size int64) []byte {
	if size <= int64(len(b)) {
		return b[:size]
	}
	grown := slices.Grow(b, int(size)-len(b))[:size] // under the race detector, appending a new slice would allocate each time
	clear(grown[len(b):])
	return grown
}

func (c *content) write(p []byte, offset int64) {
	if len(p) == 0 {
		return
	}
	end := offset + int64(len(p))
	c.remember(offset, end, false)
	c.fillTo(end)
	copy(c.data[offset:], p)
}

func (c *content) truncate(size int64) {
	c.remember(min(size, c.size()), c.size(), true)
	c.data = c.held(0, size)
	c.zeros = size - int64(len(c.data))
}

// remember notes how to undo a change that is about to be made.
func (c *content) remember(start, end int64, atomic bool) {
	c.abandoned = slices.DeleteFunc(c.abandoned, func(sector change) bool {
		dirtyAgain := sector.start < end && start < sector.start+sectorBytes
		if dirtyAgain {
			sector.oldSize = c.size()
			c.unsynced = append(c.unsynced, sector)
		}
		return dirtyAgain
	})
	old := bytes.Clone(c.held(start, end))
	c.unsynced = append(c.unsynced, change{start, end, old, c.size(), atomic})
}

func (c *content) sync() {
	clear(c.unsynced)
	c.unsynced = c.unsynced[:0]
}

// evict makes reads show what the device has in the place of abandoned sectors.
func (c *content) evict() {
	for _, sector := range c.abandoned {
		c.fillTo(c.size())
		sector.undo(c.data, sector.start, c.size())
	}
	c.abandoned = nil
}

// afterPowerLoss returns the file with each sector, and its size, as they were
// at some moment since the last sync.
func (c *content) afterPowerLoss(random *rand.Rand, draw func(*rand.Rand) luck) content {
	if len(c.unsynced)+len(c.abandoned) == 0 {
		return content{data: c.data, zeros: c.zeros}
	}
	luck := draw(random)
	extent := c.size()
	for _, ch := range slices.Concat(c.unsynced, c.abandoned) {
		extent = max(extent, ch.end, ch.oldSize)
	}
	image := resized(slices.Clone(c.data), extent)
	for _, sector := range c.abandoned {
		sector.undo(image, sector.start, sector.end)
	}
	// The changes are visited from newest to oldest. The newest write of a sector that survives decides its contents.
	settled := make([]bool, extent/sectorBytes+1)
	size, sizeSettled := c.size(), false
	for _, ch := range slices.Backward(c.unsynced) {
		kept := luck.holds()
		for i := ch.start / sectorBytes; i*sectorBytes < ch.end; i++ {
			settled[i] = settled[i] || ch.atomic && kept || !ch.atomic && luck.holds()
			if !settled[i] {
				ch.undo(image, i*sectorBytes, (i+1)*sectorBytes)
			}
		}
		if sizeSettled = sizeSettled || kept; sizeSettled {
			continue
		}
		if !ch.atomic && size > ch.oldSize && luck.holds() { // the file grew part of the way
			size, sizeSettled = max(ch.oldSize, (ch.oldSize+random.Int64N(size-ch.oldSize))&^(sectorBytes-1)), true
		} else {
			size = ch.oldSize
		}
	}
	return content{data: image[:size]}
}

// failSync simulates a failed sync. It discards the sectors that a power loss would lose now, either at once or only on
// the device.
func (c *content) failSync(random *rand.Rand) {
	if len(c.unsynced) == 0 {
		return
	}
	c.fillTo(c.size())
	image := c.afterPowerLoss(random, drawLuck).data
	if random.IntN(2) == 0 {
		*c = content{data: image}
		return
	}
	c.unsynced, c.abandoned = []change{{oldSize: int64(len(image)), atomic: true}}, nil
	image = resized(image, max(c.size(), int64(len(image))))
	for start := int64(0); start < c.size(); start += sectorBytes {
		if end := min(start+sectorBytes, c.size()); !bytes.Equal(image[start:end], c.data[start:end]) {
			c.abandoned = append(c.abandoned, change{start: start, end: end, old: image[start:end], atomic: true})
		}
	}
}
