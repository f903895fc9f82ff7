package faulty

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// outcomes does some work and cuts the power, many times over, and returns all that look then found.
func outcomes(t *testing.T, work func(fsys disk.FS, store string), look func(store string) string) map[string]bool {
	found := map[string]bool{}
	for seed := range uint64(120) {
		dir := t.TempDir()
		panel, store := PanelOf(dir, 1), filepath.Join(dir, "store")
		orders := &standing{panel: panel}
		orders.Store(new(Orders))
		undo, err := openUndo(panel)
		fsys := &faultyFS{FS: disk.OS(), orders: orders, undo: undo}
		check(t, err, fsys.MkdirAll(store))
		work(fsys, store)
		_, err = panel.CutPower(store, rand.New(rand.NewPCG(seed, 0)))
		check(t, err)
		found[look(store)] = true
	}
	return found
}

func expect(t *testing.T, found map[string]bool, want ...string) {
	t.Helper()
	for _, outcome := range want {
		if !found[outcome] {
			t.Errorf("%q never came", outcome)
		}
		delete(found, outcome)
	}
	if len(found) > 0 {
		t.Errorf("these should not come: %v", found)
	}
}

func content(path string) string {
	b, err := os.ReadFile(path)
	if err != nil {
		return "-"
	}
	return string(b)
}

func TestAPowerCutKeepsWhatIsSyncedAndLosesOrTearsTheRest(t *testing.T) {
	sectors := func(letters string) (b []byte) {
		for _, letter := range []byte(letters) {
			b = append(b, bytes.Repeat([]byte{letter}, sectorBytes)...)
		}
		return b
	}
	found := outcomes(t, func(fsys disk.FS, store string) {
		path := filepath.Join(store, "log")
		check(t, disk.ReplaceFile(fsys, path, sectors("aa")))
		f, err := fsys.Edit(path)
		check(t, err)
		_, err = f.WriteAt(sectors("bb"), sectorBytes)
		check(t, err, f.Close())
	}, func(store string) (letters string) {
		for b := content(filepath.Join(store, "log")); b != ""; b = b[sectorBytes:] {
			letters += b[:1]
		}
		return letters
	})
	expect(t, found, "aa", "abb", "aab", "ab\x00", "aa\x00")
}

func TestARenameWithoutASyncOfItsFolderIsLostOrKeptWhole(t *testing.T) {
	found := outcomes(t, func(fsys disk.FS, store string) {
		a, b := filepath.Join(store, "a"), filepath.Join(store, "b")
		check(t, disk.ReplaceFile(fsys, a, []byte("old")), disk.ReplaceFile(fsys, b, []byte("new")), fsys.Rename(b, a))
	}, func(store string) string {
		return fmt.Sprint(content(filepath.Join(store, "a")), " ", content(filepath.Join(store, "b")))
	})
	expect(t, found, "old new", "new -")
}

func TestASyncedFileNeedsASyncedName(t *testing.T) {
	found := outcomes(t, func(fsys disk.FS, store string) {
		f, err := fsys.Create(filepath.Join(store, "a"))
		check(t, err)
		_, err = f.WriteAt([]byte("saved"), 0)
		check(t, err, f.Sync(), f.Close())
	}, func(store string) string { return content(filepath.Join(store, "a")) })
	expect(t, found, "saved", "-")
}
