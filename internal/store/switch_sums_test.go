package store

import (
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

const quickBytes = leastQuickChunks * backend.ChunkBytes

// sharingQuickSum returns a store that has switched to twin, and whose backends share a snapshot that has a quick sum.
func sharingQuickSum(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed).shareBlobs(true)
	r.options.ScrubInterval = -1
	r.open()
	r.write(r.create(1, 5, 10))
	r.blobs.last = 0
	r.snapshot(1, quickBytes)
	r.migrate("twin")
	r.idle()
	return r
}

func TestASwitchTakesTheSHA256OfASharedSnapshotOnlyIfItsQuickSumIsUnknownOrWrong(t *testing.T) {
	for name, c := range map[string]struct {
		kept     func(header backend.Snapshot) sumPair
		bySHA    bool
		readings int64
	}{
		"right":   {nil, false, 1},
		"unknown": {func(backend.Snapshot) sumPair { return sumPair{} }, true, 1},
		"wrong":   {func(h backend.Snapshot) sumPair { return sumPair{sha: h.Sum, quick: [16]byte{1}} }, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := sharingQuickSum(t, 1)
			if header := r.replica(1).Snapshot; c.kept != nil {
				r.keepSums(backend.BlobID{Group: 1, Number: header.Blob}, c.kept(header))
			}
			_, verified := r.timed(func() { r.readEarly() })
			if bySHA := r.mirror.shadows[1].blob.sum.sha != nil; bySHA != c.bySHA || verified/quickBytes != c.readings {
				t.Fatalf("it has verified %d bytes; by SHA-256: %v", verified, bySHA)
			}
			r.migrate("flat")
			r.check()
		})
	}
}

func TestAVerificationTakesTheSHA256OfASharedSnapshot(t *testing.T) {
	r := sharingQuickSum(t, 1)
	r.must(r.Verify())
	if r.reach(Following); r.mirror.shadows[1].blob.sum.sha == nil {
		t.Fatal("it has relied on the quick sum")
	}
}

// The other store has given the same number to other bytes, so each chunk passes its CRC.
func TestNoSwitchIsMadeOnASoundFileOfAnotherSnapshot(t *testing.T) {
	r, other := sharingQuickSum(t, 1), sharingQuickSum(t, 2)
	data, err := disk.ReadFile(other.disk, other.fileOf(other.current().Authority, "blobs/"))
	r.must(err)
	f, err := r.disk.Edit(r.fileOf(r.current().Authority, "blobs/"))
	r.must(err)
	_, err = f.WriteAt(data, 0)
	r.must(errors.Join(err, f.Sync(), f.Close()))
	r.must(r.Migrate("flat", ""))
	if r.drain(); r.Status().Authority != "twin" || r.Status().Mismatch == "" {
		t.Fatalf("%+v", r.Status())
	}
}
