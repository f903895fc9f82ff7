package pebble

import (
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// The refusal tells the operator to keep the files, since they may hold the last copy of a write. And the fault
// may have been in the read, as with a bad cable, and not on the disk: then a later start should find all that was synced.
func TestAStartThatIsRefusedForDamageDestroysNothing(t *testing.T) {
	for _, refusals := range []int{1, 10} { // a supervisor tries again and again
		l, sim := simLogs(t, Driver())
		for range 100 {
			l.add(1, 1, 50)
			check(t, l.commit())
		}
		check(t, l.Close())
		log := newest(sim, ".log").Name
		check(t, sim.FlipBit(log, 600))
		for range refusals {
			if b, err := Driver().Open(l.options); err == nil {
				t.Fatalf("it opened at sequence %d (%v)", b.Sequence(), b.Close())
			}
		}
		if err := sim.FlipBit(log, 600); err != nil {
			t.Errorf("one bit of %s was wrong. After %d refused starts the file is gone, with its 97 sound commits", filepath.Base(log), refusals)
			continue
		}
		b, err := Driver().Open(l.options)
		if err != nil {
			t.Errorf("the bit reads well again, but %d refused starts have made the loss final: %v", refusals, err)
			continue
		}
		l.Backend = b
		l.readAll()
	}
}

// garbling is a disk on which one opening of a file, the nth, reads a byte wrongly.
type garbling struct {
	disk.FS
	path string
	at   int64
	nth  *int
}

type garbledFile struct {
	disk.File
	at int64
}

func (g garbling) Open(path string) (disk.File, error) {
	f, err := g.FS.Open(path)
	if path == g.path && err == nil {
		if *g.nth--; *g.nth == 0 {
			f = garbledFile{f, g.at}
		}
	}
	return f, err
}

func (f garbledFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if i := f.at - offset; i >= 0 && i < int64(n) {
		b[i] ^= 1
	}
	return n, err
}

func TestOneBadReadAtAnyPointOfAStartLosesNothing(t *testing.T) {
	for _, word := range []string{".log", "MANIFEST"} {
		for nth, left := 1, 0; left <= 0; nth++ {
			l, sim := simLogs(t, Driver())
			for i := range 100 {
				l.add(1, 1, 50)
				if check(t, l.commit()); i == 50 {
					check(t, l.Backend.(*instance).Flush())
				}
			}
			check(t, l.Close())
			o, f := l.options, newest(sim, word)
			left, o.FS = nth, garbling{sim, f.Name, min(600, f.Size-10), &left}
			if b, err := Driver().Open(o); err == nil {
				check(t, b.Close())
			}
			b, err := Driver().Open(l.options)
			if err != nil {
				t.Fatalf("reading number %d of %s was wrong, and since then: %v", nth, f.Name, err)
			}
			l.Backend = b
			l.readAll()
		}
	}
}
