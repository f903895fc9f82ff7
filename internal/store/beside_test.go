package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// slowCopyFile is a real file, as far as disk.Overlaps can tell. Its own Save, which only a copy that is not taken along reaches, takes a set time.
type slowCopyFile struct {
	disk.File
	takes time.Duration
	err   error
	saves atomic.Int32
}

func (f *slowCopyFile) Beneath() disk.File { return f.File }

func (f *slowCopyFile) Save([]byte, int64) error {
	time.Sleep(f.takes)
	f.saves.Add(1)
	return f.err
}

func newRealFile(t *testing.T) (disk.File, string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	f, err := disk.OS().Create(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	if !disk.Overlaps(f) {
		t.Skip("on this system a second thread saves every copy")
	}
	return f, path
}

func newSideBySide(t *testing.T) *sideBySide {
	b := &sideBySide{offer: newCopyOffer(), patience: mostPatience}
	t.Cleanup(b.close)
	return b
}

func TestTheLogsSyncTakesTheCopyAlongFromAnyGoroutine(t *testing.T) {
	log, _ := newRealFile(t)
	file, path := newRealFile(t)
	b, copyFile := newSideBySide(t), &slowCopyFile{File: file}
	err := b.save(disk.Write{File: copyFile, Bytes: []byte("copy")}, func() error {
		done := make(chan error)
		go func() { done <- b.offer.saveLog(disk.Write{File: log, Bytes: []byte("log")}) }()
		return <-done
	})
	if got, _ := os.ReadFile(path); err != nil || string(got) != "copy" || copyFile.saves.Load() != 0 {
		t.Fatalf("the copy's file holds %q, after %d saves of its own: %v", got, copyFile.saves.Load(), err)
	}
}

func TestACopysFailureCountsEvenIfTheBackendSwallowsIt(t *testing.T) {
	log, _ := newRealFile(t)
	closed, _ := newRealFile(t)
	closed.Close()
	b := newSideBySide(t)
	err := b.save(disk.Write{File: closed, Bytes: []byte("copy")}, func() error {
		_ = b.offer.saveLog(disk.Write{File: log})
		return nil
	})
	if !errors.Is(err, os.ErrClosed) {
		t.Errorf("a copy that was taken along gave %v", err)
	}
	for _, b.apart = range []int{0, 1} {
		if err := b.save(disk.Write{File: &slowCopyFile{File: log, err: os.ErrInvalid}}, func() error { return nil }); !errors.Is(err, os.ErrInvalid) {
			t.Errorf("a copy that was left gave %v", err)
		}
	}
}

func TestASecondThreadSavesTheCopiesOnlyWhileTheyWouldDelayTheLog(t *testing.T) {
	file, _ := newRealFile(t)
	synctest.Test(t, func(t *testing.T) {
		const batches = 4 * apartBatches
		b, copyFile := newSideBySide(t), &slowCopyFile{File: file}
		inTurn := func(batches int, takes time.Duration) (count int) {
			copyFile.takes = takes
			for range batches {
				began, saves := time.Now(), copyFile.saves.Load()
				err := b.save(disk.Write{File: copyFile}, func() error { time.Sleep(takes); return nil })
				if err != nil || copyFile.saves.Load() != saves+1 {
					t.Fatalf("a copy was saved %d times: %v", copyFile.saves.Load()-saves, err)
				}
				if time.Since(began) > takes {
					count++
				}
			}
			return count
		}
		inTurn(1, time.Second)
		if n := inTurn(batches, worthAThread/2); n != batches {
			t.Errorf("after one stall, only %d of %d quick copies did without a thread", n, batches)
		}
		if n := inTurn(batches, time.Millisecond); n > batches/100 {
			t.Errorf("%d of %d slow copies waited for the log", n, batches)
		}
		if n := inTurn(batches, worthAThread/2); n < batches-apartBatches {
			t.Errorf("once the disk was quick again, only %d of %d copies did without a thread", n, batches)
		}
		b.contended = func() bool { return true }
		if n := inTurn(batches, time.Millisecond); n != batches {
			t.Errorf("on contended processors, only %d of %d slow copies did without a thread", n, batches)
		}
		if n := inTurn(batches, 20*time.Millisecond); n > batches/100 {
			t.Errorf("on contended processors, %d of %d very slow copies waited for the log", n, batches)
		}
	})
}
