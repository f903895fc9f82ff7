package disk

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
)

func TestRemovingOneNameOfALargeFileLeavesItWholeUnderTheOther(t *testing.T) {
	data := bytes.Repeat([]byte("x"), 3*freePieceBytes)
	for dir, fsys := range map[string]FS{t.TempDir(): OS(), "/": NewSim(1)} {
		first, second := filepath.Join(dir, "a", "file"), filepath.Join(dir, "file")
		err := errors.Join(fsys.MkdirAll(filepath.Dir(first)), ReplaceFile(fsys, first, data),
			fsys.Link(first, second), RemoveAll(fsys, filepath.Dir(first)))
		if got, _ := ReadFile(fsys, second); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("%d of %d bytes are left: %v", len(got), len(data), err)
		}
	}
}

func TestASimulatedLinkTakesNoSpaceAndLastsOnlyIfItsFolderIsSynced(t *testing.T) {
	lost := 0
	for seed := range uint64(16) {
		s := NewSim(seed)
		err := errors.Join(s.MkdirAll("/a"), s.MkdirAll("/b"), ReplaceFile(s, "/file", []byte("abc")),
			s.Link("/file", "/a/synced"), s.SyncDir("/a"), s.Link("/file", "/b/unsynced"))
		s = s.Clone()
		s.PowerLoss()
		if err = errors.Join(err, s.Remove("/file")); err != nil || s.Used() != 3 {
			t.Fatalf("%d bytes are used: %v", s.Used(), err)
		}
		if got, err := ReadFile(s, "/a/synced"); string(got) != "abc" {
			t.Fatalf("read %q, %v", got, err)
		}
		if s.Remove("/b/unsynced") != nil {
			lost++
		}
		if err := s.Remove("/a/synced"); err != nil || s.Used() != 0 {
			t.Fatalf("%d bytes are used by a file with no name: %v", s.Used(), err)
		}
	}
	if lost == 0 || lost == 16 {
		t.Fatalf("%d of 16 unsynced links were lost", lost)
	}
}

func TestALostSectorShowsOnlyOnceTheCacheIsEmptied(t *testing.T) {
	s, data := NewSim(1), bytes.Repeat([]byte("x"), 3*sectorBytes)
	err := errors.Join(s.MkdirAll("/a/b"), ReplaceFile(s, "/a/b/file", data), s.LoseSector("/a/b/file", sectorBytes))
	if got, _ := ReadFile(s, "/a/b/file"); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the cache has lost it too: %v", err)
	}
	clear(data[sectorBytes : 2*sectorBytes])
	err = EvictAll(s, "/a")
	if got, _ := ReadFile(s, "/a/b/file"); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("the device has it still: %v", err)
	}
}
