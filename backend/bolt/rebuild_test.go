package bolt

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// The harm is done through the page cache, so the mapped file shows it, as it does for a page that was not in memory when it rotted.
func withRottenBranch(t *testing.T) *instance {
	b := create(t)
	check(t, b.Apply(logOf(1, 0, 40)), b.Apply(logOf(2, 0, 40)), b.Sync())
	f := must(os.OpenFile(b.path, os.O_WRONLY, 0))
	check(t, second(f.WriteAt(make([]byte, 512), int64(b.bucket.Root())*pageBytes)), f.Close())
	return b
}

func TestRotInThePageOfABranchDoesNotCostTheInstance(t *testing.T) {
	b := withRottenBranch(t)
	renew(t, b)
	check(t, second(exportImage(t, b, b.image())))
}

func TestAReadThatMeetsARottenBranchGetsItsEntries(t *testing.T) {
	b := withRottenBranch(t)
	check(t, second(b.Entries(2, 1, 40, 1<<20)), b.Apply(logOf(1, 40, 1)), b.Sync())
	check(t, second(exportImage(t, b, b.image())))
}

// The free pages still hold the entries that were replaced, with sound checksums.
func TestALostPageCostsAtMostItsEntriesAndRevivesNone(t *testing.T) {
	replaced := logOf(1, 0, 12)
	replaced.Updates[0].Cut, replaced.Updates[0].State.Vote = 1, 2
	for i := range replaced.Updates[0].Entries {
		replaced.Updates[0].Entries[i].Data[0] = 0xff
	}
	harmful := 0
	for page, pages := int64(2), int64(3); page < pages; page++ {
		b := create(t)
		check(t, b.Apply(logOf(1, 0, 12)), b.Sync(), b.Apply(replaced), b.Sync())
		pages = b.tx.Size() / pageBytes
		if info := must(b.tx.Page(int(page))); info.Type != "leaf" && info.Type != "branch" {
			continue
		}
		f := must(os.OpenFile(b.path, os.O_WRONLY, 0))
		check(t, second(f.WriteAt(make([]byte, 512), page*pageBytes)), f.Close())
		renew(t, b)
		check(t, b.Apply(logOf(2, 0, 1)), b.Close())
		b = must(open(backend.Options{Dir: b.options.Dir, Instance: 1, FS: disk.OS()}))
		if r := must(b.Replica(1)); r.Vote != 2 || r.Last != 12 {
			t.Fatalf("page %d: the record is %+v", page, r)
		}
		lost := 0
		for _, want := range replaced.Updates[0].Entries {
			if got, err := b.Entries(1, want.Index, want.Index, 1); errors.Is(err, backend.ErrDamaged) {
				lost++
			} else if err != nil || !bytes.Equal(got[0].Data, want.Data) {
				t.Fatalf("page %d: entry %d is wrong (%v)", page, want.Index, err)
			}
		}
		if kept := must(filepath.Glob(b.path + ".damaged-*")); len(kept) != min(lost, 1) {
			t.Fatalf("page %d cost %d entries, and the files kept are %v", page, lost, kept)
		}
		if harmful += min(lost, 1); lost > 4 {
			t.Fatalf("page %d cost %d entries", page, lost)
		}
		check(t, b.Close())
	}
	if harmful == 0 {
		t.Fatal("no leaf was lost")
	}
}

func TestAWriteThatMeetsARottenBranchDoesNotCostTheInstance(t *testing.T) {
	b := withRottenBranch(t)
	_ = b.Apply(logOf(1, 40, 1))
	check(t, second(exportImage(t, b, b.image())))
}

// wantNothingOld fails if a copy of b's file has other records than a sound instance, or reads an entry otherwise without calling it damaged.
func wantNothingOld(t *testing.T, b, sound *instance) {
	t.Helper()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(b.options.Dir)))
	b = must(open(backend.Options{Dir: dir, Instance: 1, FS: disk.OS()}))
	defer b.Close()
	if got, want := must(b.Replicas()), must(sound.Replicas()); b.Sequence() != sound.Sequence() || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("the records are %+v, not %+v", got, want)
	}
	for _, r := range must(b.Replicas()) {
		for i := r.Base.Index + 1; i <= r.Last; i++ {
			got, err := b.Entries(r.Group, i, i, 1)
			if !errors.Is(err, backend.ErrDamaged) && !reflect.DeepEqual(got, must(sound.Entries(r.Group, i, i, 1))) {
				t.Fatalf("entry %d is not the one that was stored last (%v)", i, err)
			}
		}
	}
}

// The list has no checksum. Without it the file has two versions of each entry, and only the older of those on the lost page.
func TestADamagedListOfFreePagesRevivesNoEntry(t *testing.T) {
	for page, pages := int64(2), int64(3); page < pages; page++ {
		b, sound := create(t), create(t)
		for n := range uint64(2) {
			check(t, b.Apply(round(n)), b.Sync(), sound.Apply(round(n)))
		}
		if pages = b.tx.Size() / pageBytes; must(b.tx.Page(int(page))).Type != "leaf" {
			continue
		}
		f := must(os.OpenFile(b.path, os.O_RDWR, 0))
		list := int64(native.Uint64(must(newestMeta(f, b.tx.Size())).bytes[32:]))
		check(t, second(f.WriteAt(make([]byte, 2), list*pageBytes+10)), second(f.WriteAt(make([]byte, 512), page*pageBytes)), f.Close())
		if _, _, err := b.Renew(); !errors.Is(err, backend.ErrDamaged) {
			wantNothingOld(t, b, sound)
		}
	}
}

// The page is lost while batches wait for their commit, which have replaced entries that the file still has.
func TestAPageThatIsLostAmidstWritesCostsNoBatchAndRevivesNoEntry(t *testing.T) {
	rebuilt := 0
	for page, pages := int64(2), int64(3); page < pages; page++ {
		for _, last := range []backend.Batch{round(3), {Sequence: 9, Updates: []backend.Update{{Group: 1, Erase: true}, round(0).Updates[0]}}} {
			b, sound := create(t), create(t)
			for _, x := range []*instance{b, sound} {
				check(t, x.Apply(round(0)), x.Apply(round(1)), x.Sync(), x.Apply(round(2)))
			}
			pages = b.tx.Size() / pageBytes
			if kind := must(b.tx.Page(int(page))).Type; kind != "leaf" && kind != "branch" {
				continue
			}
			f, before := must(os.OpenFile(b.path, os.O_WRONLY, 0)), b.db
			check(t, second(f.WriteAt(make([]byte, headerBytes), page*pageBytes)), f.Close())
			check(t, sound.Apply(last), b.Apply(last), second(b.Reclaim()), b.Sync())
			if renew(t, b); b.db != before {
				rebuilt++
			}
			wantNothingOld(t, b, sound)
			u := last.Updates[len(last.Updates)-1]
			check(t, second(b.Entries(1, u.Cut, u.Cut+29, 1<<20)))
		}
	}
	if rebuilt == 0 {
		t.Fatal("the file was never made again")
	}
}
