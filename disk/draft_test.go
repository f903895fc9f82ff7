package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func TestANewDraftDeletesThoseOfDeadRunsAndNothingElse(t *testing.T) {
	dir := t.TempDir()
	live, err := NewDraft(dir, "out.partial-")
	if err != nil {
		t.Fatal(err)
	}
	defer live.Close()
	want := []string{live.Path}
	for name, stays := range map[string]bool{"out.partial-1/half": false, "out.partial-2": false, "out.partial-notes": true, "other.partial-3": true, "out": true} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("data"), 0o600)); err != nil {
			t.Fatal(err)
		}
		if stays {
			want = append(want, path)
		}
	}
	next, err := NewDraft(dir, "out.partial-")
	if err != nil {
		t.Fatal(err)
	}
	next.Close()
	slices.Sort(want)
	if got, err := filepath.Glob(filepath.Join(dir, "*")); err != nil || !slices.Equal(got, want) {
		t.Errorf("the folder has %v (%v), want %v", got, err, want)
	}
}

func TestRunsThatBeginTogetherKeepTheirDrafts(t *testing.T) {
	dir := t.TempDir()
	var runs sync.WaitGroup
	for range 8 {
		runs.Go(func() {
			for range 50 {
				d, err := NewDraft(dir, "draft-")
				if err != nil {
					t.Error(err)
					return
				}
				if err := os.WriteFile(filepath.Join(d.Path, "file"), nil, 0o600); err != nil {
					t.Error(err)
				}
				d.Close()
			}
		})
	}
	runs.Wait()
}
