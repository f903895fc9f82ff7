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

// toDamage makes an instance, and returns its files. The history ends with a
// batch of its own, synced, which may pass for a torn tail if it is the one
// harmed. Everything else lies before a later sync, and may not.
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

// checkDamaged replaces the instance's files, and demands right answers or ErrDamaged.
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

func checkFlippedBits(r *rig) error {
	h, files, err := r.toDamage()
	if err != nil {
		return err
	}
	if err := errors.Join(r.checkDamaged(h.fork(0, func() {}), files), r.reopen(nothing)); err != nil {
		return fmt.Errorf("an unharmed copy: %w", err)
	}
	names := slices.Sorted(maps.Keys(files))
	for i := range max(40, len(names)) {
		name := names[i%len(names)]
		data := bytes.Clone(files[name])
		used := len(bytes.TrimRight(data, "\x00"))
		if used == 0 {
			continue
		}
		// Headers are small and matter most, so they get more than their share.
		offset := h.IntN(used)
		if h.oneIn(3) {
			offset = min(offset&^4095+h.IntN(64), used-1)
		}
		data[offset] ^= 1 << h.IntN(8)
		harmed := maps.Clone(files)
		harmed[name] = data
		if err := r.checkDamaged(h.fork(0, func() {}), harmed); err != nil {
			return fmt.Errorf("a bit flipped in byte %d of %s: %w", offset, name, err)
		}
	}
	return nil
}

// checkLostFiles takes each file away in turn. A blob may vanish with its file,
// since the state that names it tells the store so.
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
