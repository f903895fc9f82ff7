package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// draftOf writes a draft of cluster 1 with one group, and returns its manifest too.
func draftOf(t *testing.T, folder, state string, began time.Time) (*Draft, Manifest) {
	d, err := Begin(folder, 1)
	check(t, err)
	check(t, d.WriteGroup(1, func(w io.Writer) error { _, err := io.WriteString(w, state); return err }))
	saved := afloat.GroupBackup{Group: 1, Bytes: int64(len(state)), SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(state)))}
	return d, Manifest{ClusterID: 1, Began: began, Groups: []Group{{GroupBackup: saved}}}
}

func finish(d *Draft, m Manifest) (*Backup, error) { return d.Finish(m) }

func TestTheCheckFindsAnyFileThatIsMissingCutShortOrChanged(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "new [folder]")
	saved, err := finish(draftOf(t, folder, "state", time.Now()))
	check(t, err)
	verdict := func() error {
		b, err := Open(folder)
		if err != nil {
			return err
		}
		return b.Check(t.Context())
	}
	for _, name := range []string{manifestFile, sumFile, "group-1"} {
		path := filepath.Join(saved.Path, name)
		whole, err := os.ReadFile(path)
		check(t, errors.Join(err, os.Remove(path)))
		if verdict() == nil {
			t.Errorf("the backup passes without %s", name)
		}
		for i := range whole {
			flipped := slices.Clone(whole)
			flipped[i] ^= 1
			for _, wrong := range [][]byte{whole[:i], flipped} {
				if check(t, os.WriteFile(path, wrong, 0o600)); verdict() == nil {
					t.Fatalf("the backup passes with %q in %s", wrong, name)
				}
			}
		}
		check(t, errors.Join(os.WriteFile(path, whole, 0o600), verdict()))
	}
}

func TestOnlyFinishedBackupsCountAndTheClockDoesNotOrderThem(t *testing.T) {
	folder := t.TempDir()
	overtaken, itsManifest := draftOf(t, folder, "overtaken", time.Now())
	if _, err := Open(folder); !errors.Is(err, ErrNone) {
		t.Fatalf("a folder with only a draft gives %v", err)
	}
	first, err := finish(draftOf(t, folder, "first", time.Now().AddDate(1, 0, 0)))
	check(t, err)
	second, err := finish(draftOf(t, folder, "second", time.Now()))
	check(t, err)
	if _, err := overtaken.Finish(itsManifest); err == nil {
		t.Error("an older backup has taken the place of the last")
	}
	for path, want := range map[string]*Backup{folder: second, first.Path: first} {
		got, err := Open(path)
		check(t, err)
		if check(t, got.Check(t.Context())); got.ID != want.ID {
			t.Errorf("%s gives %s, and not %s", path, got.Path, want.Path)
		}
	}
	if left, _ := os.ReadDir(folder); len(left) != 2 {
		t.Errorf("the folder has %v", left)
	}
	if _, err := Begin(first.Path, 1); err == nil {
		t.Error("a backup can be written into another")
	}
}

func TestAFolderThatAnOperatorHasNamedIsNeitherTheLastBackupNorDeleted(t *testing.T) {
	folder := t.TempDir()
	theirs := []string{"backup-2026-12-31", "backup-000009-20261231T000000Z.kept", draftPrefix + "notes"}
	for _, name := range theirs {
		check(t, os.Mkdir(filepath.Join(folder, name), 0o700))
	}
	saved, err := finish(draftOf(t, folder, "state", time.Unix(0, 0)))
	check(t, err)
	if last, err := Open(folder); err != nil || last.ID != saved.ID || filepath.Base(last.Path) != "backup-000001-19700101T000000Z" {
		t.Errorf("the last backup is %+v (%v)", last, err)
	}
	for _, name := range theirs {
		_, err := os.Stat(filepath.Join(folder, name))
		check(t, err)
	}
}
