package timeline

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
)

func filesIn(t *testing.T, dir string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(dir)
	check(t, err)
	files := map[string]string{}
	for _, e := range entries {
		data, err := os.ReadFile(filepath.Join(dir, e.Name()))
		check(t, err)
		files[e.Name()] = string(data)
	}
	return files
}

func TestACopyIsReplacedOnlyByALaterCutOfItsClusterEvenIfItIsDamaged(t *testing.T) {
	w, dir := newWriter(t), t.TempDir()
	earlier, held := w.cut(true), w.cut(false)
	check(t, w.restore(dir, nil, held.Number))
	foreign := *w.cut(true)
	foreign.ClusterID = 7
	for _, damaged := range []bool{false, true} {
		if damaged {
			parts, _ := filepath.Glob(filepath.Join(dir, filePrefix+"*"))
			check(t, os.WriteFile(parts[0], []byte("rotten"), 0o600))
		}
		before := filesIn(t, dir)
		for want, cut := range map[error]*Cut{ErrOtherCluster: &foreign, ErrOlderCut: earlier} {
			local, err := OpenCopy(dir)
			check(t, err)
			if err := local.ForgetIfDamaged(); (err != nil) != damaged {
				t.Fatalf("damaged is %v, and reading the copy gives %v", damaged, err)
			}
			err = local.Update(t.Context(), w.store, nil, cut)
			if check(t, local.Close()); !errors.Is(err, want) || !maps.Equal(filesIn(t, dir), before) {
				t.Errorf("an update to %s gives %v, or has changed the folder", cut, err)
			}
		}
	}
	check(t, w.restore(dir, nil, w.last.Number))
}

func TestAFileThatRotsInAnOpenCopyIsReplacedWithinOnePassOfItsScrub(t *testing.T) {
	w, dir := newWriter(t), t.TempDir()
	local, err := OpenCopy(dir)
	check(t, err)
	defer local.Close()
	check(t, local.Update(t.Context(), w.store, nil, w.cut(true)))
	check(t, local.Scrub(1))
	check(t, os.WriteFile(local.path(local.Groups[1].State), []byte("rotten"), 0o600))
	if early, due := local.Scrub(0.5), local.Scrub(0.5); early != nil || due == nil {
		t.Fatalf("half a pass gives %v, and the other half %v", early, due)
	}
	check(t, local.Update(t.Context(), w.store, nil, w.cut(false)))
	check(t, local.ForgetIfDamaged())
}

func TestNoWrongByteInACopysListLosesItsData(t *testing.T) {
	w, dir := newWriter(t), t.TempDir()
	cut := w.cut(true)
	check(t, w.restore(dir, nil, cut.Number))
	check(t, os.WriteFile(filepath.Join(dir, "part-notes"), []byte("the operator's"), 0o600))
	check(t, os.Remove(w.store.path(cut.Snapshots[0].name())))
	good := filesIn(t, dir)
	for i := range len(good[contentsFile]) {
		bad := []byte(good[contentsFile])
		bad[i] ^= 1
		check(t, os.WriteFile(filepath.Join(dir, contentsFile), bad, 0o600))
		local, err := OpenCopy(dir)
		check(t, err)
		if check(t, errors.Join(local.ForgetIfDamaged(), local.Close())); local.Cut == nil || !reflect.DeepEqual(local.Cut.Groups, cut.Groups) {
			t.Fatalf("with %s, the copy has %+v", bad, local.Cut)
		}
	}
	for _, name := range []string{contentsFile, spareFile} {
		good[name] = "z"
		check(t, os.WriteFile(filepath.Join(dir, name), []byte("z"), 0o600))
	}
	if _, err := OpenCopy(dir); err == nil || !maps.Equal(filesIn(t, dir), good) {
		t.Errorf("with both lists damaged, opening gives %v, or has changed the folder", err)
	}
}

func TestPruningDeletesOnlyNamesThatAnArchiverWrites(t *testing.T) {
	w := newWriter(t)
	stays := map[string]bool{
		"data/01-january.csv": true, "data/000000000001-notes": true, "cuts/1": true, "cuts/000000000001.bak": true,
		"data/000000000001.unfinished-12": false, "data/000000000001-0123456789abcdef0123456789abcdef.unfinished-3": false,
	}
	for name := range stays {
		check(t, os.WriteFile(w.store.path(name), nil, 0o600))
	}
	w.cut(true)
	w.floor = w.cut(true).Number
	check(t, Prune(t.Context(), w.store, w.cut(false)))
	for name, stays := range stays {
		if _, err := os.Stat(w.store.path(name)); (err == nil) != stays {
			t.Errorf("after pruning, %s gives %v", name, err)
		}
	}
}

// interrupted is a store that calls meanwhile before it reads any data object.
type interrupted struct {
	Store
	meanwhile func()
}

func (s interrupted) Read(ctx context.Context, name string) ([]byte, error) {
	if strings.HasPrefix(name, dataFolder) {
		s.meanwhile()
	}
	return s.Store.Read(ctx, name)
}

func TestACheckThatOutlastsAPruningFindsNoDamage(t *testing.T) {
	w := newWriter(t)
	w.cut(true)
	w.cut(false)
	last := w.cut(true)
	_, err := Check(t.Context(), interrupted{w.store, sync.OnceFunc(func() {
		w.floor = last.Number
		if err := Prune(t.Context(), w.store, w.cut(false)); err != nil {
			t.Error(err)
		}
	})}, nil)
	check(t, err)
}
