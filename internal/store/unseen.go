package store

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/disk"
)

// A start that could not see its mirror leaves the comparison of their sync numbers (newer_mirror.go) for later. The mirror's volume may come
// only after further starts, whose mark vouches for the authority, and by then that may have outrun the mirror. So a file carries the authority's
// number from start to start, until the mirror has been seen. It names STORE's boot, since an earlier build may advance the mirror and leave the file.

const unseenName, unseenMagic = "UNSEEN", "AFLOATU2"

// unseenMirror is one whose sync number a start could not read, with the number that the authority had then.
type unseenMirror struct{ instance, authority uint64 }

func (s *Store) unseenPath() string { return filepath.Join(s.options.Dir, unseenName) }

// mirrorsOutside returns the instances in other folders that a record has as its mirror, or is about to delete.
func (r *record) mirrorsOutside() []place {
	return slices.DeleteFunc(append([]place{r.mirror}, r.dropping...), func(p place) bool { return p.parent == "" })
}

func (r *record) hasMirrorOutside(instance uint64) bool {
	return slices.ContainsFunc(r.mirrorsOutside(), func(p place) bool { return p.instance == instance })
}

// recallUnseen comes before STORE is changed. A store that is found behind has the boot 0 for a moment.
func (s *Store) recallUnseen() error {
	r := s.current()
	if !slices.ContainsFunc(r.places(), func(p place) bool { return p.parent != "" }) {
		return nil
	}
	b, _ := disk.ReadFile(retryingFS{s.fs, s}, s.unseenPath())
	n, ok := decodeNumbers(b, unseenMagic, 4)
	if !ok {
		return nil
	} else if !slices.Contains([]uint64{n[0], n[1], 0}, r.boot) || !r.hasMirrorOutside(n[2]) {
		return s.removeUnseen()
	}
	s.mirror.unseen = unseenMirror{n[2], n[3]}
	return nil
}

// carryUnseen comes before STORE names the next boot. A full disk must not hinder a start, so a failure costs only evidence.
func (s *Store) carryUnseen(nextBoot uint64) {
	r, u := s.current(), s.mirror.unseen
	if !r.hasMirrorOutside(u.instance) {
		return
	}
	if err := disk.ReplaceFile(s.fs, s.unseenPath(), appendNumbers(nil, unseenMagic, r.boot, nextBoot, u.instance, u.authority)); err != nil {
		s.log.Warn("could not note that the mirror has yet to be seen; mount its volume before the next restart", "err", err)
	}
}

// forgetUnseen comes before the first write to a mirror that has been found no newer, which would make it look so.
func (m *mirror) forgetUnseen() error {
	if m.unseen.instance != m.place.instance {
		return nil
	}
	if m.place.parent != "" {
		if err := m.s.removeUnseen(); err != nil {
			return err
		}
	}
	m.unseen = unseenMirror{}
	return nil
}

func (s *Store) removeUnseen() error {
	if err := cmp.Or(ignoreAbsent(s.fs.Remove(s.unseenPath())), s.fs.SyncDir(s.options.Dir)); err != nil {
		return fmt.Errorf("remove %s: %w", unseenName, err)
	}
	return nil
}
