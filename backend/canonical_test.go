package backend_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
)

func check(tb testing.TB, errs ...error) {
	tb.Helper()
	if err := errors.Join(errs...); err != nil {
		tb.Fatal(err)
	}
}

// sample has a replica with a snapshot and entries, a tombstone, and a blob that nothing names.
func sample(tb testing.TB) *backendtest.Memory {
	m := backendtest.NewMemory()
	check(tb, m.AppendChunk(backend.BlobID{Group: 300, Number: 13}, 0, []byte("snapshot")),
		m.AppendChunk(backend.BlobID{Group: 300, Number: 14}, 0, []byte("unfinished")),
		m.Apply(backend.Batch{Sequence: 5, Updates: []backend.Update{
			{Group: 301, State: &backend.State{Group: 301, Removed: backend.Dissolved}},
			{Group: 300, State: &sampleState, Entries: []backend.Entry{{Index: 7, Term: 4}, {Index: 8, Term: 4}, sampleEntry}},
		}}))
	return m
}

func export(tb testing.TB, src backend.Source) []byte {
	var b bytes.Buffer
	check(tb, backend.Export(&b, src))
	return b.Bytes()
}

func importError(stream []byte) error {
	return backend.Import(bytes.NewReader(stream), backendtest.NewMemory())
}

// Backups made by any release must stay readable, so this file is never regenerated.
func TestTheStreamKeepsItsBytes(t *testing.T) {
	text, err := os.ReadFile("testdata/canonical.hex")
	check(t, err)
	want, err := hex.DecodeString(strings.Join(strings.Fields(string(text)), ""))
	check(t, err)
	if got := export(t, sample(t)); !bytes.Equal(got, want) {
		t.Fatalf("the stream is %x", got)
	}
	m := backendtest.NewMemory()
	check(t, backend.Import(iotest.OneByteReader(bytes.NewReader(want)), m))
	if blobs, _ := m.Blobs(); !bytes.Equal(export(t, m), want) || len(blobs) != 1 {
		t.Fatalf("the import differs, with blobs %v", blobs)
	}
	if r, _ := m.Replica(300); !reflect.DeepEqual(r, backend.Replica{State: sampleState, Last: 9}) {
		t.Fatalf("imported %+v", r)
	}
}

// edited is a source whose entries pass through a function.
type edited struct {
	backend.Source
	edit func([]backend.Entry) []backend.Entry
}

func (s edited) Entries(group backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	entries, err := s.Source.Entries(group, first, last, maxBytes)
	return s.edit(entries), err
}

func TestTheStreamDoesNotDependOnBatching(t *testing.T) {
	single := edited{sample(t), func(e []backend.Entry) []backend.Entry { return e[:1] }}
	if !bytes.Equal(export(t, single), export(t, sample(t))) {
		t.Fatal("the streams differ")
	}
}

func TestAnIncompleteSourceIsNotExported(t *testing.T) {
	blob := backend.BlobID{Group: 300, Number: 13}
	short, missing := sample(t), sample(t)
	check(t, missing.DeleteBlob(blob), short.DeleteBlob(blob), short.AppendChunk(blob, 0, []byte("snap")))
	for name, src := range map[string]backend.Source{
		"no entries":       edited{sample(t), func([]backend.Entry) []backend.Entry { return nil }},
		"a gap":            edited{sample(t), func(e []backend.Entry) []backend.Entry { return e[1:] }},
		"a short snapshot": short,
		"no snapshot":      missing,
	} {
		if backend.Export(io.Discard, src) == nil {
			t.Errorf("a source with %s was exported", name)
		}
	}
}

func TestAWriteErrorFailsTheExport(t *testing.T) {
	_, closed := io.Pipe()
	check(t, closed.Close())
	if err := backend.Export(closed, sample(t)); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("got %v", err)
	}
}

func TestAnyCutFlipOrAdditionIsDamage(t *testing.T) {
	stream := export(t, sample(t))
	harmed := [][]byte{append(bytes.Clone(stream), 0)}
	for i := range stream {
		flipped := bytes.Clone(stream)
		flipped[i] ^= 1 << (i % 8)
		harmed = append(harmed, stream[:i], flipped)
	}
	for _, b := range harmed {
		if err := importError(b); !errors.Is(err, backend.ErrDamaged) {
			t.Fatalf("%x gave %v", b, err)
		}
	}
}

func TestAFalseLengthAllocatesLittle(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := importError([]byte("AFLOATC1R\xff\xff\xff\xff"))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, backend.ErrDamaged) || allocated > 8<<20 {
		t.Fatalf("got %v after allocating %d bytes", err, allocated)
	}
}

func TestImportRefusesABackendInUse(t *testing.T) {
	m := sample(t)
	if backend.Import(bytes.NewReader(export(t, backendtest.NewMemory())), m) == nil {
		t.Fatal("it was accepted")
	}
}

// watched is a backend that notes the largest batch, and whether it ends synced.
type watched struct {
	backend.Backend
	largest int
	synced  bool
}

func (w *watched) Apply(batch backend.Batch) error {
	size := 0
	for _, u := range batch.Updates {
		for i := range u.Entries {
			size += u.Entries[i].Size()
		}
	}
	w.largest, w.synced = max(w.largest, size), false
	return w.Backend.Apply(batch)
}

func (w *watched) Sync() error {
	w.synced = true
	return nil
}

func TestALargeLogIsImportedInBoundedBatchesAndSynced(t *testing.T) {
	u := backend.Update{Group: 1, State: &backend.State{Group: 1}}
	for index := range uint64(100) {
		u.Entries = append(u.Entries, backend.Entry{Index: index + 1, Data: make([]byte, 100<<10)})
	}
	u.Entries[50].Data = make([]byte, 2<<20)
	src, dst := backendtest.NewMemory(), &watched{Backend: backendtest.NewMemory()}
	check(t, src.Apply(backend.Batch{Updates: []backend.Update{u}}))
	stream := export(t, src)
	check(t, backend.Import(bytes.NewReader(stream), dst))
	if !bytes.Equal(export(t, dst), stream) || dst.largest > 3<<20 || !dst.synced {
		t.Fatalf("the largest batch had %d bytes; synced: %v", dst.largest, dst.synced)
	}
}

// resealed mends a stream's checksums, so that fuzzing reaches what lies behind them.
func resealed(stream []byte) []byte {
	stream = bytes.Clone(stream)
	var sum uint32
	for rest := stream[min(8, len(stream)):]; len(rest) >= 9; {
		end := 5 + int64(binary.BigEndian.Uint32(rest[1:]))
		if end+4 > int64(len(rest)) {
			break
		}
		sum = crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), rest[:end])
		binary.BigEndian.PutUint32(rest[end:], sum)
		rest = rest[end+4:]
	}
	return stream
}

func FuzzImport(f *testing.F) {
	f.Add(export(f, sample(f)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		m, again := backendtest.NewMemory(), backendtest.NewMemory()
		if err := backend.Import(bytes.NewReader(resealed(stream)), m); errors.Is(err, backend.ErrDamaged) {
			return
		} else if err != nil {
			t.Fatalf("Import broke the contract of its destination: %v", err)
		}
		check(t, backend.Import(bytes.NewReader(export(t, m)), again))
		if !bytes.Equal(export(t, m), export(t, again)) {
			t.Fatal("what was imported does not survive another round")
		}
	})
}
