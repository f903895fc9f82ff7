package flat

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"slices"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// The index file is a preamble and a series of checkpoints, one frame each. The
// first is complete, and each later one holds what has changed since.
const (
	indexName     = "index"
	indexMagic    = "afloat flat 1\n"
	preambleBytes = len(indexMagic) + 8

	// stateWeight is the approximate size of a group's state in a checkpoint, as a multiple of the size of one entry's
	// location.
	stateWeight = 32
)

// checkpoint is the index, or what has changed in it, as of a durable position.
type checkpoint struct {
	at       position
	sequence uint64
	changes  []change
}

// weight estimates the checkpoint's size, in units of one entry's location.
func (cp *checkpoint) weight() int {
	weight := stateWeight
	for _, c := range cp.changes {
		if weight += 1 + len(c.spots); c.state != nil {
			weight += stateWeight
		}
	}
	return weight
}

// weight estimates the size of a complete checkpoint of the index, in units of one entry's location.
func (x *index) weight() int {
	return stateWeight + (1+stateWeight)*(len(x.groups)+x.savedTombstones.Len()+x.freshTombstones.Len()) + x.entries
}

// unsaved returns the changes that the next checkpoint must hold, and marks them as saved. The changes of one group are
// in order, but the groups are not.
func (x *index) unsaved(complete bool) (changes []change) {
	if !complete {
		for _, id := range x.erased {
			changes = append(changes, change{group: id, erase: true})
		}
	} else {
		for t := range x.savedTombstones.All() {
			changes = append(changes, change{group: t.Group, state: t.State()})
		}
	}
	for t := range x.freshTombstones.All() {
		changes = append(changes, change{group: t.Group, state: t.State()})
		x.savedTombstones.Put(t)
	}
	x.erased, x.freshTombstones = nil, tombstones.Set{}
	for _, g := range x.groups {
		b := g.bounds()
		c, saved := change{group: g.id, state: g.state}, 0
		if !complete && g.savedState != nil {
			saved = int(max(g.savedUpTo, b.base) - b.base)
			if g.savedUpTo < g.savedLast {
				c.cut = g.savedUpTo + 1
			}
			if g.savedState == g.state {
				c.state = nil
			}
		}
		for c.spots = range g.spots.runs(saved, g.spots.len()) {
			changes, c = append(changes, c), change{group: g.id}
		}
		if c.state != nil || c.cut != 0 {
			changes = append(changes, c)
		}
		g.savedState, g.savedUpTo, g.savedLast = g.state, b.last, b.last
	}
	return changes
}

// appendFrame appends the checkpoint as a frame. b[0] will lie at the given offset of the file.
func (cp *checkpoint) appendFrame(b []byte, instance uint64, offset uint32) []byte {
	start := len(b)
	b = append(slices.Grow(b, 5*cp.weight()), make([]byte, headerBytes)...)
	b = field.AppendUint(field.AppendUint(b, cp.at.segment), cp.at.offset)
	b = field.AppendUint(b, cp.sequence)
	slices.SortStableFunc(cp.changes, func(a, b change) int { return cmp.Compare(a.group, b.group) })
	for i := range cp.changes {
		c := &cp.changes[i]
		b = appendSpots(appendHead(b, c, len(c.spots)), c.spots)
	}
	offset += uint32(start)
	// A checkpoint has no use for the header's next field, so that field holds a second checksum with another
	// polynomial. It confirms the repair of a flipped bit.
	saltOf(instance, 0).putHeader(b[start:], offset, offset, crc32.ChecksumIEEE(b[start+headerBytes:]))
	return b
}

// indexFile returns an index file that holds only this checkpoint.
func (cp *checkpoint) indexFile(instance uint64) []byte {
	return cp.appendFrame(littleEndian.AppendUint64([]byte(indexMagic), instance), instance, 0)
}

// appendSpots encodes the locations of entries, each as its distance from the one before, where it can.
func appendSpots(b []byte, spots []spot) []byte {
	var before spot
	for _, at := range spots {
		if at.segment == before.segment && at.offset >= before.end() {
			b = field.AppendUint(b, uint64(at.offset-before.end())<<1)
		} else {
			b = field.AppendUint(field.AppendUint(b, uint64(at.segment)<<1|1), at.offset)
		}
		b, before = field.AppendUint(b, at.length), at
	}
	return b
}

func readSpots(spots []spot, r *field.Reader, n int) []spot {
	var at spot
	for range n {
		word := r.UpTo(math.MaxUint32<<1 | 1)
		offset := uint64(at.end()) + word>>1
		if word&1 == 1 {
			at.segment, offset = uint32(word>>1), r.UpTo(math.MaxUint32)
		}
		at.offset, at.length = uint32(offset), uint32(r.UpTo(maxBatchBytes))
		if at.length < minRecordBytes || offset+uint64(at.length) > math.MaxUint32 {
			r.Fail()
		}
		spots = append(spots, at)
	}
	return spots
}

// replayCheckpoint applies the body of a frame of the index file, and returns its position.
func (x *index) replayCheckpoint(body []byte) (position, error) {
	r := field.NewReader(body)
	at := position{uint32(r.UpTo(math.MaxUint32)), uint32(r.UpTo(math.MaxUint32))}
	x.sequence = r.Uint()
	var spots []spot
	for r.Len() > 0 {
		c, entries := readHead(&r, 2)
		b, _ := x.find(c.group).bounds().after(&c) // replay reports the error
		spots = readSpots(spots[:0], &r, entries)
		c.first, c.spots = b.last+1, spots
		if err := x.replay(&c, r.Err()); err != nil {
			return at, err
		}
	}
	return at, r.Err()
}

// loadIndex reads the index file, and returns where in the log it leaves off.
func (in *instance) loadIndex() (at position, err error) {
	b, err := disk.ReadFile(in.options.FS, in.path(indexName))
	if err == nil && in.options.Mend {
		in.mendIndex(b)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return at, damaged("the index file is missing")
	case err != nil:
		return at, err
	case len(b) < preambleBytes || !bytes.HasPrefix(b, []byte(indexMagic)):
		return at, damaged("the index file does not start with %q", indexMagic)
	}
	in.setIndexBytes(int64(len(b)))
	instance := littleEndian.Uint64(b[len(indexMagic):])
	walk := frames{saltOf(instance, 0), uint32(preambleBytes), b[preambleBytes:]}
	for f, ok := walk.next(); ok; f, ok = walk.next() {
		if at, err = in.index.replayCheckpoint(f.body); err != nil {
			return at, damaged("the checkpoint before byte %d of the index file: %v", walk.offset, err)
		}
	}
	// A torn last checkpoint loses nothing, because the segment files that the previous checkpoint needs have not been
	// freed yet.
	if walk.offset == uint32(preambleBytes) || walk.syncedFurther() {
		return at, damaged("the checkpoint at byte %d of the index file fails its checksum", walk.offset)
	}
	if instance != in.options.Instance {
		return at, fmt.Errorf("it holds instance %#x, not %#x: check that the right disk is mounted", instance, in.options.Instance)
	}
	return at, nil
}

func (in *instance) setIndexBytes(n int64) {
	in.fileBytes.Add(n - in.reclaimer.indexBytes)
	in.reclaimer.indexBytes = n
}

// Renew implements [backend.Renewer] by saving a complete checkpoint. Open then replays nothing that was written before
// it.
func (in *instance) Renew() (bytes int, done bool, err error) {
	in.reclaimer.Lock()
	defer in.reclaimer.Unlock()
	in.reclaimer.indexWeight = 0
	return 0, true, in.saveCheckpoint()
}

// saveCheckpoint saves the index, and frees for reuse or deletion the segment files that it does not need.
func (in *instance) saveCheckpoint() error {
	r := &in.reclaimer
	var (
		cp       checkpoint
		complete bool
		unneeded []*segment
	)
	// The log is synced first, and writes are held off while the checkpoint is taken. Otherwise a crash could lose a
	// batch that the checkpoint includes.
	err := in.writing("sync", func() error {
		if err := in.sync(); err != nil {
			return err
		}
		in.mu.Lock()
		defer in.mu.Unlock()
		complete = r.indexWeight == 0 || r.indexWeight > 2*in.index.weight()
		cp = checkpoint{in.tail, in.index.sequence, in.index.unsaved(complete)}
		unneeded = in.unneeded()
		return nil
	})
	if err != nil {
		return err
	}
	before := r.indexWeight
	r.indexWeight = 0 // after a failure, nothing may be added to the file
	if complete {
		before, err = 0, in.replaceIndex(cp.indexFile(in.options.Instance))
	} else {
		err = in.extendIndex(cp.appendFrame(nil, in.options.Instance, uint32(r.indexBytes)))
	}
	if err != nil {
		return err
	}
	r.indexWeight, r.saved = before+cp.weight(), cp.at

	in.mu.Lock()
	defer in.mu.Unlock()
	for _, s := range unneeded {
		delete(in.segments, s.id)
	}
	r.retired = append(r.retired, unneeded...)
	return nil
}

func (in *instance) replaceIndex(b []byte) error {
	if err := disk.ReplaceFile(in.options.Bulk, in.path(indexName), b); err != nil {
		return err
	}
	in.setIndexBytes(int64(len(b)))
	return nil
}

func (in *instance) extendIndex(b []byte) error {
	f, err := in.options.Bulk.Edit(in.path(indexName))
	if err != nil {
		return err
	}
	n, err := f.WriteAt(b, in.reclaimer.indexBytes)
	in.setIndexBytes(in.reclaimer.indexBytes + int64(n))
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
