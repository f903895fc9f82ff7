package backendtest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// toDamage fills an instance, and returns its files for a test to damage. The history ends with one separately synced
// batch. A backend may mistake damage to that batch for a torn write. A later sync covers everything else, so damage
// there must not be mistaken for one.
func (r *rig) toDamage() (*history, map[string][]byte, error) {
	h := newHistory(r.seed)
	err := r.create(func(b backend.Backend) error {
		return errors.Join(h.run(b, 100), h.appendChunk(b), h.sync(b), h.apply(b), b.Sync())
	})
	if err != nil {
		return nil, nil, err
	}
	files, err := r.files()
	return h, files, err
}

// checkDamaged replaces the backend instance's files with the given ones, and checks that every read returns either the
// right answer or ErrDamaged.
func (r *rig) checkDamaged(h *history, files map[string][]byte) error {
	if err := disk.RemoveAll(r.fs, r.dir); err != nil {
		return err
	}
	for name, data := range files {
		path := filepath.Join(r.dir, name)
		if err := r.fs.MkdirAll(filepath.Dir(path)); err != nil {
			return err
		}
		f, err := r.fs.Create(path)
		if err != nil {
			return err
		}
		if _, err = f.WriteAt(data, 0); errors.Join(err, f.Close()) != nil {
			return fmt.Errorf("cannot write %s: %v", path, err)
		}
	}
	damaged := func(err error) bool { return errors.Is(err, backend.ErrDamaged) }
	return unless(damaged, r.reopen(func(b backend.Backend) error { return h.check(b, damaged) }))
}

// checkUnharmed checks that an undamaged copy of the files opens. A backend that refused every copy would otherwise
// pass the damage checks.
func (r *rig) checkUnharmed(h *history, files map[string][]byte) error {
	if err := errors.Join(r.checkDamaged(h.fork(0, func() {}), files), r.reopen(nothing)); err != nil {
		return fmt.Errorf("an unharmed copy: %w", err)
	}
	return nil
}

// checkFlip flips some bits of one byte, in a copy of the files.
func (r *rig) checkFlip(h *history, files map[string][]byte, name string, offset int, bits byte) error {
	if r.sim != nil { // a simulated disk remembers every name that it has held, and would grow slow
		r = r.on(disk.NewSim(r.seed))
	}
	harmed := maps.Clone(files)
	harmed[name] = bytes.Clone(files[name])
	harmed[name][offset] ^= bits
	if err := r.checkDamaged(h.fork(0, func() {}), harmed); err != nil {
		return fmt.Errorf("byte %d of %s changed from %#x to %#x: %w", offset, name, files[name][offset], harmed[name][offset], err)
	}
	return nil
}

func checkFlippedBits(r *rig) error {
	h, files, err := r.toDamage()
	if err != nil {
		return err
	}
	if err := r.checkUnharmed(h, files); err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(files))
	for i := range max(40, len(names)) {
		name := names[i%len(names)]
		used := len(bytes.TrimRight(files[name], "\x00"))
		if used == 0 {
			continue
		}
		// Headers are small and matter most, so a third of the flips go to the start of a page.
		offset := h.IntN(used)
		if h.oneIn(3) {
			offset = min(offset&^4095+h.IntN(64), used-1)
		}
		if err := r.checkFlip(h, files, name, offset, 1<<h.IntN(8)); err != nil {
			return err
		}
	}
	return nil
}

// checkEveryByte flips bits all over a very small instance. Random flips in a large one mostly hit entries, which have
// checksums. What an engine tends to leave unprotected is the few bytes that say how many records there are and where,
// and damage to those silently drops a vote or the end of a log.
func checkEveryByte(r *rig) error {
	h := newHistory(r.seed)
	err := r.create(func(b backend.Backend) error {
		votes := backend.Batch{Sequence: 1}
		for _, group := range groups[1:4] {
			votes.Updates = append(votes.Updates, backend.Update{
				Group: group, State: &backend.State{Group: group, Kind: "k", Term: 5, Vote: 2},
				Entries: []backend.Entry{h.entry(1, 2), h.entry(2, 2), h.entry(3, 2)},
			})
		}
		// The final, empty batch is the only one whose damage may be mistaken for a torn write.
		return errors.Join(h.appendTo(b, backend.BlobID{Group: 1, Number: 1}, 2), h.applyBatch(b, votes), h.sync(b),
			h.applyBatch(b, backend.Batch{Sequence: 2}), b.Sync())
	})
	if err == nil && r.seed%2 == 1 { // a recovery may move the records to other files
		err = r.reopen(nothing)
	}
	if err != nil {
		return err
	}
	files, err := r.files()
	if err == nil {
		err = r.checkUnharmed(h, files)
	}
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for _, offset := range r.offsetsToFlip(files[name]) {
			if err := r.checkFlip(h, files, name, offset, bitToFlip(files[name][offset], r.seed/2)); err != nil {
				return err
			}
		}
	}
	return nil
}

// offsetsToFlip returns the bytes of a file that are in use, which are taken to be those near one that is not zero.
// Unless the suite is thorough it keeps only the start of each page, and an even sample of the rest.
func (r *rig) offsetsToFlip(data []byte) []int {
	const near, headerBytes, sample = 4, 24, 100
	var used []int
	for offset := range data {
		if len(bytes.Trim(data[max(0, offset-near):min(offset+near, len(data))], "\x00")) > 0 {
			used = append(used, offset)
		}
	}
	if r.Thorough {
		return used
	}
	var kept []int
	for i, offset := range used {
		if offset%disk.PageBytes < headerBytes || i%(1+len(used)/sample) == 0 {
			kept = append(kept, offset)
		}
	}
	return kept
}

// bitToFlip chooses which bit of b to flip in the given round. Round 0 clears the lowest set bit, since a count that
// has shrunk is the likeliest damage to go unnoticed. Later rounds take the bits in turn.
func bitToFlip(b byte, round uint64) byte {
	if round == 0 {
		return max(b&-b, 1)
	}
	return 1 << (round % 8)
}

// checkLostFiles deletes each file in turn. A backend need not report a blob that vanishes with its file, since the
// store notices the loss from the state that refers to the blob.
func checkLostFiles(r *rig) error {
	h, files, err := r.toDamage()
	if err != nil {
		return err
	}
	clear(h.owed)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		harmed := maps.Clone(files)
		delete(harmed, name)
		if err := r.checkDamaged(h.fork(0, func() {}), harmed); err != nil {
			return fmt.Errorf("without %s: %w", name, err)
		}
	}
	return nil
}
