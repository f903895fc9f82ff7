package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/afloat-raft/afloat"
)

func TestTableActsAsAMapAndFrozenCopiesNeverChange(t *testing.T) {
	t.Run("one table", func(t *testing.T) { compareTableWithMap(t, false) })
	t.Run("with restores", func(t *testing.T) { compareTableWithMap(t, true) })
}

func compareTableWithMap(t *testing.T, restores bool) {
	random := rand.New(rand.NewPCG(1, 2))
	sizes := []int{0, 1, 20, inlineBytes, inlineBytes + 1, 2 * pageBytes}
	table, model := newTable(), map[string][]byte{}
	checked := make(chan error, 100)
	for round := range cap(checked) {
		for range 500 {
			key := bytes.Repeat([]byte(strconv.Itoa(random.IntN(600))), []int{0, 1, 1, 1, 1, 900}[random.IntN(6)])
			old, had := model[string(key)]
			if got, found := table.get(key); found != had || !bytes.Equal(got, old) {
				t.Fatalf("%.20q holds %d bytes, %t; want %d, %t", key, len(got), found, len(old), had)
			}
			if random.IntN(20) < round%21 { // the table fills and empties in turn
				if delete(model, string(key)); table.delete(key) != had {
					t.Fatalf("deleting %.20q did not report %t", key, had)
				}
				continue
			}
			value := bytes.Repeat([]byte{byte(random.Uint32())}, sizes[random.IntN(len(sizes))])
			model[string(key)] = bytes.Clone(value)
			table.set(key, value)
			clear(key) // the table must have copied both
			clear(value)
		}
		frozen, want := table.freeze(), maps.Clone(model)
		go func() { checked <- sameContents(frozen, want) }()
		if restores && round%3 == 0 { // The next rounds change pages that a restore has built.
			m := &machine{table: table}
			if err := m.Restore(afloat.Point{}, strings.NewReader(snapshotOf(t, m))); err != nil {
				t.Fatal(err)
			}
			table = m.table
		}
	}
	for range cap(checked) {
		if err := <-checked; err != nil {
			t.Fatal(err)
		}
	}
}

func TestASnapshotWhoseKeysAreOutOfOrderIsRefused(t *testing.T) {
	for _, second := range []string{"a", "b"} {
		snapshot := snapshotMagic + "\x01\x01b\x00\x01\x01" + second + "\x00\x00"
		for _, r := range []io.Reader{strings.NewReader(snapshot), iotest.OneByteReader(strings.NewReader(snapshot))} {
			if err := new(machine).Restore(afloat.Point{}, r); !errors.Is(err, errBadSnapshot) {
				t.Errorf("with %q after \"b\", the error is %v", second, err)
			}
		}
	}
}

func sameContents(got iter.Seq2[[]byte, []byte], want map[string][]byte) error {
	keys := slices.Sorted(maps.Keys(want))
	for key, value := range got {
		if len(keys) == 0 || string(key) != keys[0] || !bytes.Equal(value, want[keys[0]]) {
			return fmt.Errorf("a frozen copy is wrong at %.20q", key)
		}
		keys = keys[1:]
	}
	if len(keys) > 0 {
		return fmt.Errorf("a frozen copy lacks %d keys", len(keys))
	}
	return nil
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func accountKey(b []byte, i int) []byte {
	return strconv.AppendInt(append(b[:0], "account:"...), int64(10_000_000+i), 10)
}

// filled returns a table whose every key was written twice, and its memory for each byte of keys and values.
func filled(keys, valueBytes int) (*table, float64) {
	value, order := make([]byte, valueBytes), rand.New(rand.NewPCG(1, 2)).Perm(keys)
	var key []byte
	before, table := liveBytes(), newTable()
	for range 2 {
		table.freeze()
		for _, i := range order {
			key = accountKey(key, i)
			table.set(key, value)
		}
	}
	ratio := (liveBytes() - before) / float64(keys*(len(key)+valueBytes))
	runtime.KeepAlive(order)
	runtime.KeepAlive(value)
	return table, ratio
}

func TestMemoryStaysCloseToTheData(t *testing.T) {
	for valueBytes, limit := range map[int]float64{100: 1.2, 1024: 1.08, MaxValueBytes: 1.02} {
		if _, ratio := filled(min(20_000, 32<<20/valueBytes), valueBytes); ratio > limit {
			t.Errorf("values of %d bytes take %.2f times their size, over %.2f", valueBytes, ratio, limit)
		}
	}
}

func TestAnEmptyMachineTakesUnderAKilobyte(t *testing.T) {
	machines := make([]any, 4000)
	before := liveBytes()
	for i := range machines {
		machines[i] = Kind(2).New(1)
	}
	if each := (liveBytes() - before) / float64(len(machines)); each > 1024 {
		t.Errorf("each takes %.0f bytes", each)
	}
	runtime.KeepAlive(machines)
}

func BenchmarkOverwrite(b *testing.B) {
	for _, valueBytes := range []int{8, 100, 256, 1000, 1024, 5000} {
		keys := min(1<<20, 128<<20/valueBytes)
		table, ratio := filled(keys, valueBytes)
		b.Run(strconv.Itoa(valueBytes), func(b *testing.B) {
			var key []byte
			value := make([]byte, valueBytes)
			for b.Loop() {
				key = accountKey(key, rand.IntN(keys))
				table.set(key, value)
			}
			b.ReportMetric(ratio, "memory/data")
		})
	}
}

func BenchmarkFreeze(b *testing.B) {
	table, _ := filled(1<<20, 8)
	for b.Loop() {
		table.freeze()
	}
}

func BenchmarkRestore(b *testing.B) {
	for _, valueBytes := range []int{8, 64, 256, 4096} {
		table, _ := filled(min(1<<20, 128<<20/valueBytes), valueBytes)
		var snapshot bytes.Buffer
		if err := (&machine{table: table}).Snapshot(afloat.Point{})(&snapshot); err != nil {
			b.Fatal(err)
		}
		b.Run(strconv.Itoa(valueBytes), func(b *testing.B) {
			b.SetBytes(int64(snapshot.Len()))
			for b.Loop() {
				if err := new(machine).Restore(afloat.Point{}, bytes.NewReader(snapshot.Bytes())); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
