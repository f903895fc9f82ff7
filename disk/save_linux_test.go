package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// countingLayer counts the calls that do not pass it by. It takes every write for a success.
type countingLayer struct {
	File
	opaque        bool
	writes, syncs int
}

func (l *countingLayer) Beneath() File {
	if l.opaque {
		return nil
	}
	return l.File
}

func (l *countingLayer) WriteAt(b []byte, offset int64) (int, error) {
	l.writes++
	_, _ = l.File.WriteAt(b, offset)
	return len(b), nil
}

func (l *countingLayer) Sync() error {
	l.syncs++
	return nil
}

func openToSave(t *testing.T, path string, flags int) File {
	t.Helper()
	f, err := openOS(path, flags)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func newFileToSave(t *testing.T) (File, string) {
	path := filepath.Join(t.TempDir(), "file")
	return openToSave(t, path, os.O_RDWR|os.O_CREATE), path
}

func TestTwoWritesAreSavedPastTheLayersThatAllowIt(t *testing.T) {
	for _, opaque := range []bool{false, true} {
		first, firstPath := newFileToSave(t)
		second, secondPath := newFileToSave(t)
		layer := &countingLayer{File: second, opaque: opaque}
		if _, err := (Write{File: first, Bytes: []byte("log"), Offset: 2}).SaveWith(Write{File: layer, Bytes: []byte("copy")}); err != nil {
			t.Fatal(err)
		}
		for path, want := range map[string]string{firstPath: "\x00\x00log", secondPath: "copy"} {
			if got, err := os.ReadFile(path); string(got) != want {
				t.Errorf("a file holds %q, not %q: %v", got, want, err)
			}
		}
		passed := canSaveAtOnce && !opaque
		if Overlaps(layer) != passed || (layer.writes == 0) != passed || layer.syncs != layer.writes {
			t.Errorf("a layer that is opaque=%v saw %d writes and %d syncs", opaque, layer.writes, layer.syncs)
		}
	}
}

// /dev/null takes every write, and refuses every sync.
func TestASaveFailsIfEitherFileDoes(t *testing.T) {
	sound, path := newFileToSave(t)
	closed, _ := newFileToSave(t)
	closed.Close()
	for want, faulty := range map[error]File{
		syscall.EINVAL: openToSave(t, "/dev/null", os.O_RDWR),
		syscall.ENOSPC: openToSave(t, "/dev/full", os.O_RDWR),
		syscall.EBADF:  openToSave(t, path, os.O_RDONLY),
		os.ErrClosed:   closed,
	} {
		good, bad := Write{File: sound, Bytes: []byte("x")}, Write{File: faulty, Bytes: []byte("x")}
		_, asFirst := bad.SaveWith(good)
		_, asSecond := good.SaveWith(bad)
		for i, err := range []error{bad.Save(), asFirst, asSecond} {
			if !errors.Is(err, want) {
				t.Errorf("save %d gave %v, not %v", i, err, want)
			}
		}
	}
}

func TestAWriteThatFindsTheDiskFullIsMadeAgainThroughItsLayer(t *testing.T) {
	layer := &countingLayer{File: openToSave(t, "/dev/full", os.O_RDWR)}
	if err := (Write{File: layer, Bytes: []byte("x")}).Save(); err != nil || layer.writes != 1 || layer.syncs != 1 {
		t.Fatalf("the layer saw %d writes and %d syncs: %v", layer.writes, layer.syncs, err)
	}
}
