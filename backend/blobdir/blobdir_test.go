package blobdir

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

var (
	blob   = backend.BlobID{Group: 3, Number: 9}
	chunks = [][]byte{bytes.Repeat([]byte("full"), backend.ChunkBytes/4), []byte("short")}
)

func open(t testing.TB, sim *disk.Sim) *Dir {
	d, err := Open(backend.Options{Dir: "/i", Create: true, FS: sim})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestACrashAtAnyStepLeavesAPrefixWithEveryAcknowledgedChunk(t *testing.T) {
	for seed := range 48 {
		sim := disk.NewSim(uint64(seed))
		d, steps := open(t, sim), seed%16
		sim.SetFault(func(disk.Op) error {
			if steps--; steps < 0 {
				return disk.ErrCrashed
			}
			return nil
		})
		least := 0
		for least < 2 && d.AppendChunk(blob, least, chunks[least]) == nil {
			least++
		}
		if least == 2 && steps > 0 {
			least = 0
			d.DeleteBlob(blob)
		}
		sim.SetFault(nil)
		sim.PowerLoss()
		d = open(t, sim)
		if stored := d.lookUp(blob).chunks; stored < least || stored == 0 && sim.Used() > 0 {
			t.Fatalf("seed %d: %d chunks in %d bytes, with %d acknowledged", seed, stored, sim.Used(), least)
		}
		for n, want := range chunks {
			if n == d.lookUp(blob).chunks {
				d.AppendChunk(blob, n, want)
			}
			if got, err := d.Chunk(blob, n); !bytes.Equal(got, want) {
				t.Fatalf("seed %d: chunk %d: %v", seed, n, err)
			}
		}
	}
}

func TestAReadThatRacesAChangeDoesNotReportDamage(t *testing.T) {
	sim := disk.NewSim(1)
	d := open(t, sim)
	d.AppendChunk(blob, 0, chunks[0])
	during := func(kind disk.OpKind, do func()) {
		sim.SetFault(func(op disk.Op) error {
			if op.Kind == kind {
				sim.SetFault(nil)
				do()
			}
			return nil
		})
	}
	err := errors.New("no read took place")
	during(disk.OpSyncDir, func() { _, err = d.Chunk(blob, 0) })
	if d.AppendChunk(blob, 1, chunks[1]); err != nil {
		t.Errorf("during an append: %v", err)
	}
	during(disk.OpOpen, func() { d.DeleteBlob(blob) })
	if _, err := d.Chunk(blob, 0); !errors.Is(err, backend.ErrNotFound) {
		t.Errorf("during a deletion: %v", err)
	}
}

func FuzzChunk(f *testing.F) {
	good := []byte("\x43\xbb\x4a\x7d\x08\x00\x00\x00snapshot")
	f.Add(good)
	for i := range good {
		f.Add(good[:i])
		f.Add(slices.Concat(good[:i], []byte{good[i] ^ 1}, good[i+1:]))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		sim := disk.NewSim(1)
		disk.ReplaceFile(sim, open(t, sim).path(blob, 1), file)
		got, err := open(t, sim).Chunk(blob, 0)
		if bytes.HasPrefix(file, good) && string(got) != "snapshot" || !bytes.HasPrefix(file, good) && !errors.Is(err, backend.ErrDamaged) {
			t.Errorf("got %q, %v", got, err)
		}
	})
}
