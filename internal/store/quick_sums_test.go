package store

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

func withQuickSum(t *testing.T) *rig {
	r := newRig(t, 1, "flat", "pebble")
	r.options.ReserveBytes = 1 << 10
	r.open()
	r.write(r.create(1, 5, 10))
	r.snapshot(1, leastQuickChunks*backend.ChunkBytes)
	return r
}

// restore reads a snapshot of group 1, and reports whether that took its SHA-256.
func (r *rig) restore(header backend.Snapshot) (bySHA bool, err error) {
	reader, err := r.OpenSnapshot(1, header)
	r.must(err)
	defer reader.Release()
	n, err := io.Copy(io.Discard, reader)
	if _, again := reader.Read(make([]byte, 1)); err != nil && (n == header.Size || !errors.Is(again, err)) {
		r.t.Fatalf("a restore has read %d bytes, and failed with %v, and then with %v", n, err, again)
	}
	return reader.check.sha != nil, err
}

func TestARestoreTakesTheSHA256OnlyIfNoQuickSumWasKept(t *testing.T) {
	for name, harm := range map[string]func(r *rig) error{
		"kept": nil,
		"lost": func(r *rig) error { return r.disk.Remove(r.quickSumsPath()) },
		"torn": func(r *rig) error { return disk.ReplaceFile(r.disk, r.quickSumsPath(), []byte(quickSumsMagic+"\x01")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := withQuickSum(t)
			if harm != nil {
				r.must(harm(r))
			}
			for _, want := range []bool{harm != nil, false} {
				r.restart()
				if bySHA, err := r.restore(r.replica(1).Snapshot); err != nil || bySHA != want {
					t.Fatalf("the restore took the SHA-256: %v, %v", bySHA, err)
				}
			}
		})
	}
}

func TestAQuickSumVouchesForNoOtherHeader(t *testing.T) {
	r := withQuickSum(t)
	header := r.replica(1).Snapshot
	header.Sum[0] ^= 1
	if _, err := r.restore(header); !errors.Is(err, backend.ErrDamaged) {
		t.Fatalf("the restore ended with %v", err)
	}
}

// The other store has given the same number to other bytes, so each chunk passes its CRC.
func TestASoundFileOfAnotherSnapshotIsNeverRestored(t *testing.T) {
	r, other := withQuickSum(t), newRig(t, 2, "flat", "pebble")
	other.options.ReserveBytes = 1 << 10
	other.open()
	other.blobs.last = r.replica(1).Snapshot.Blob - 1
	writer, err := other.CreateSnapshot(1)
	r.must(err)
	defer writer.Release()
	_, err = writer.Write(bytes.Repeat([]byte{7}, leastQuickChunks*backend.ChunkBytes))
	r.must(errors.Join(err, writer.Finish(new(backend.Snapshot))))
	theirs, ours := other.fileOf(other.current().Authority, "blobs/"), r.fileOf(r.current().Authority, "blobs/")
	data, err := disk.ReadFile(other.disk, theirs)
	if r.must(errors.Join(err, disk.ReplaceFile(r.disk, ours, data))); filepath.Base(theirs) != filepath.Base(ours) {
		t.Fatalf("the files are %s and %s", theirs, ours)
	}
	for _, want := range []error{errWrongQuickSum, backend.ErrDamaged} {
		if _, err := r.restore(r.replica(1).Snapshot); !errors.Is(err, want) {
			t.Fatalf("the restore ended with %v, want %v", err, want)
		}
	}
}

func TestAWrongQuickSumCostsOneAttemptAndIsNoDamage(t *testing.T) {
	r := withQuickSum(t)
	header := r.replica(1).Snapshot
	r.keepSums(backend.BlobID{Group: 1, Number: header.Blob}, sumPair{sha: header.Sum, quick: [16]byte{1}})
	for _, want := range []error{errWrongQuickSum, nil, nil} {
		if _, err := r.restore(header); !errors.Is(err, want) {
			t.Fatalf("the restore ended with %v, want %v", err, want)
		}
	}
}

func TestTheQuickSumsOfDeadSnapshotsAreForgotten(t *testing.T) {
	r := withQuickSum(t)
	for range 3 {
		r.write(r.extend(1, 1, 10))
		r.snapshot(1, leastQuickChunks*backend.ChunkBytes)
	}
	if kept := len(r.quickSums.known); kept != 2 { // The one before the last was live while the last was written.
		t.Fatalf("%d sums are kept", kept)
	}
}
