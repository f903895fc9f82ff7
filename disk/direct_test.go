package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

func TestWritesPastTheCacheAndThroughItMakeOneFile(t *testing.T) {
	dir := t.TempDir()
	f, err := disk.OS().Create(filepath.Join(dir, "before"))
	if err == nil {
		err = os.Rename(filepath.Join(dir, "before"), filepath.Join(dir, "after"))
	}
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()

	source := rand.NewChaCha8([32]byte{})
	rng, want, got := rand.New(source), make([]byte, 0, 8<<20), make([]byte, 8<<20)
	var buf []byte
	for range 60 {
		size, offset := 1+rng.IntN(1<<rng.IntN(21)), rng.IntN(min(len(want), 4<<20)+1)
		b := disk.Aligned(&buf, size, int64(offset))[:size]
		_, _ = source.Read(b)
		if n, err := f.WriteAt(b, int64(offset)); n != size || err != nil {
			t.Fatalf("wrote %d bytes of %d at %d: %v", n, size, offset, err)
		}
		want = want[:max(len(want), offset+size)]
		copy(want[offset:], b)
		if n, _ := f.ReadAt(got, 0); !bytes.Equal(got[:n], want) { // this also fills the cache
			t.Fatalf("the file is wrong after %d bytes at %d", size, offset)
		}
	}
}

func TestAFileThatIsOpenForReadingTakesNoAlignedWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := disk.OS().Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	_, err = f.WriteAt(disk.Aligned(new([]byte), 1<<20, 0)[:1<<20], 0)
	if size, _ := f.Size(); err == nil || size != 0 {
		t.Fatalf("the write gave %v, and the file has %d bytes", err, size)
	}
}

func TestAReadPastTheCacheGivesWhatAnyOtherWould(t *testing.T) {
	source, path := rand.NewChaCha8([32]byte{}), filepath.Join(t.TempDir(), "file")
	rng, want := rand.New(source), make([]byte, 2<<20+5)
	_, _ = source.Read(want)
	if err := disk.ReplaceFile(disk.OS(), path, want); err != nil {
		t.Fatal(err)
	}
	f, err := disk.OS().Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for i := range 60 {
		if i%3 > 0 {
			if err := f.Evict(); err != nil {
				t.Fatal(err)
			}
		}
		size, offset := 1+rng.IntN(1<<20), rng.IntN(len(want)+disk.PageBytes)
		got, rest := disk.ForOneReading(size, int64(offset)), want[min(offset, len(want)):]
		n, err := f.ReadAt(got, int64(offset))
		if !bytes.Equal(got[:n], rest[:min(size, len(rest))]) || (err != nil) != (n < size) || err != nil && !errors.Is(err, io.EOF) {
			t.Fatalf("%d bytes at %d gave %d that are wrong, or the wrong error: %v", size, offset, n, err)
		}
	}
}
