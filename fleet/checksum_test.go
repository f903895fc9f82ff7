package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestChecksumsAgreeUnderLoadAndAreOfTheState(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		verify := f.write()
		for range 20 {
			if sums, err := f.Checksum(f.ctx, 1); err != nil || !sums.Equal || len(sums.Replicas) != 3 {
				t.Fatalf("%+v, %v", sums, err)
			}
		}
		verify()
		n, err := f.count(1)
		f.must(err)
		f.stop(3)
		sums, err := f.Checksum(f.ctx, 1)
		f.must(err)
		want := fmt.Sprintf("%x", sha256.Sum256(binary.BigEndian.AppendUint64(nil, n)))
		if r := sums.Replicas; sums.Equal || sums.Differ() || r[0].Checksum != want || r[1].Checksum != want || r[2].Error == "" {
			t.Fatalf("with host 3 down: %+v, want %s", sums, want)
		}
	})
}

func TestAChecksumFindsAReplicaThatHasDiverged(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 3)
		f.skewed = 2
		f.up("v1")
		sums, err := f.Checksum(f.ctx, 1)
		f.must(err)
		if r := sums.Replicas; sums.Equal || !sums.Differ() || r[0].Checksum != r[2].Checksum || r[1].Checksum == r[0].Checksum {
			t.Fatalf("%+v", sums)
		}
	})
}
