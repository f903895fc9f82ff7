package legacy

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/internal/field"
)

// test/e2e/stored_test.go imports what the real programs wrote. These tests have the cases that small fixtures lack.

func TestASnapshotOfSeveralChunksIsConvertedWhole(t *testing.T) {
	for _, sizes := range [][2]int{{10, 0}, {10, backend.ChunkBytes - 22}, {3 * backend.ChunkBytes / 2, 2 * backend.ChunkBytes}} {
		result, state := bytes.Repeat([]byte{'r'}, sizes[0]), bytes.Repeat([]byte("state"), sizes[1])[:sizes[1]]
		snapshot := func(hash ...byte) []byte {
			session := slices.Concat([]byte{0, 1, 7, 0, 0, 9, 1, 3, 9}, hash, []byte{1})
			return append(field.AppendBytes(nil, field.AppendBytes(session, result)), state...)
		}
		old, want, dst, blob := snapshot(), snapshot(0), backendtest.NewMemory(), backend.BlobID{Group: 1, Number: 1}
		s := newSnapshotConverter(dst, int64(len(old)))
		for chunk := range slices.Chunk(old, backend.ChunkBytes) {
			if err := s.add(blob, chunk); err != nil {
				t.Fatal(err)
			}
		}
		var header backend.Snapshot
		s.describe(&header)
		var got []byte
		for n := range header.Chunks() {
			chunk, err := dst.Chunk(blob, n)
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, chunk...)
		}
		if !bytes.Equal(got, want) || header.Size != int64(len(want)) || header.Sum != sha256.Sum256(want) {
			t.Errorf("sizes %v: the snapshot or its header is wrong", sizes)
		}
	}
}

func TestAnAfterBeyondItsOwnEntryIsLowered(t *testing.T) {
	command := func(after uint64) []byte {
		return append(field.AppendUint([]byte{1, 8, 7, 6, 5, 4, 3, 2, 1, 5, 5}, after), "SET"...)
	}
	for after, want := range map[uint64]uint64{0: 0, 9: 9, 10: 9, 1 << 40: 9} {
		if got := capAfter(command(after), 10); !bytes.Equal(got, command(want)) {
			t.Errorf("an After of %d gave %x, want %x", after, got, command(want))
		}
	}
}

func TestADirectoryCommandWithoutTheClaimChangesNothing(t *testing.T) {
	on := func(group backend.GroupID, hosts ...backend.HostID) placement { return placement{group, hosts, true} }
	d := &directoryReplay{}
	for _, cmd := range []command{
		{Op: "adopt", Directory: &directory{Version: 1, Hosts: []host{{ID: 1}, {ID: 2}}, Own: on(1000000, 1), Groups: []placement{on(1, 1)}}},
		{Op: "take", Claim: claim{Held: true, Driver: "a"}},
		{Op: "take", Epoch: 1, Claim: claim{Held: true, Driver: "b"}},
		{Op: "place", Epoch: 2, Placements: []placement{on(1, 2)}},
		{Op: "place", Epoch: 1, Placements: []placement{on(1, 1, 2)}},
		{Op: "retire", Epoch: 2, Host: host{ID: 2}}, // a group is placed on it
	} {
		d.apply(cmd)
	}
	if got := d.Directory; got.Version != 2 || len(got.Hosts) != 2 || !slices.Equal(got.Groups[0].Hosts, []backend.HostID{2}) {
		t.Errorf("the directory is %+v", got)
	}
}
