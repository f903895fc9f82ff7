package sorted

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mapRows has nil for a deletion.
type mapRows struct {
	rows map[string][]byte
	keys []string
}

func rowsOf(rows map[string][]byte) *mapRows {
	return &mapRows{rows, append([]string{""}, slices.Sorted(maps.Keys(rows))...)}
}

func (m *mapRows) Next() bool               { m.keys = m.keys[1:]; return len(m.keys) > 0 }
func (m *mapRows) Row() (key, value []byte) { return []byte(m.keys[0]), m.rows[m.keys[0]] }
func (*mapRows) Err() error                 { return nil }

func folderOn(t *testing.T, sim *disk.Sim, failed func(error)) *Folder {
	ok(t, sim.MkdirAll("/runs"))
	files := &pebbledb.Files{Dir: "/runs", FS: sim, Bulk: sim}
	pebbledb.New(files, slog.New(slog.DiscardHandler))
	f := NewFolder(files, 20<<10, failed)
	f.opens.limit = 2
	return f
}

// anyKey is often the beginning of another, and sometimes longer than a page.
func anyKey(random *rand.Rand) string {
	key := fmt.Sprintf("%b", random.IntN(1+random.IntN(20_000)))
	if strings.HasSuffix(key, "0101010") {
		key = strings.Repeat("1", 1500) + key
	}
	return strings.NewReplacer("0", "\x00", "1", "\xff").Replace(key)
}

func same(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

func TestRunsAndTheirMergesGiveEachKeysNewestRow(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 2)), folderOn(t, disk.NewSim(1), func(err error) { t.Error(err) })
	var runs []*Run
	want := map[string][]byte{}
	merged := func(runs []*Run, from []byte) Rows {
		var sources []Rows
		for _, r := range runs {
			sources = append(sources, r.From(from))
		}
		return Merge(sources...)
	}
	for round, size := range []int{8000, 1, 3000, 50, 5000, 2, 700, 2000} {
		rows := map[string][]byte{}
		for range size {
			n := random.IntN(100)
			rows[anyKey(random)] = [][]byte{{}, bytes.Repeat([]byte{byte(n)}, n), bytes.Repeat([]byte{byte(round)}, 1+n*n*n*n/20_000), nil}[random.IntN(4)]
		}
		maps.Copy(want, rows)
		run, err := f.Write(rowsOf(rows), Placing{Oldest: round == 0, Paced: round%2 == 0})
		ok(t, err)
		if runs = append([]*Run{run}, runs...); round == 3 || round == 6 {
			n := round/2 + 2 // first all but the oldest, and then all
			run, err = f.Write(merged(runs[:n], nil), Placing{Oldest: n == len(runs)})
			ok(t, err)
			runs = append([]*Run{run}, runs[n:]...)
		}
		for range 1000 {
			key := anyKey(random)
			if got, err := Get(runs, []byte(key)); err != nil || !same(got, want[key]) {
				t.Fatalf("round %d: %x has %x, %v, and should have %x", round, key, got, err, want[key])
			}
		}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(key string) bool { return want[key] == nil })
		for _, from := range []string{"", anyKey(random), anyKey(random), keys[len(keys)-1], keys[len(keys)-1] + "\x00"} {
			next, _ := slices.BinarySearch(keys, from)
			rows := merged(runs, []byte(from))
			for rows.Next() {
				if key, value := rows.Row(); value != nil {
					if next == len(keys) || string(key) != keys[next] || !same(value, want[keys[next]]) {
						t.Fatalf("round %d: from %x, row %d is %x", round, from, next, key)
					}
					next++
				}
			}
			if ok(t, rows.Err()); next != len(keys) {
				t.Fatalf("round %d: from %x, the rows end at %d of %d", round, from, next, len(keys))
			}
		}
	}
	if open := len(slices.Collect(f.files.OpenFiles())); open > f.opens.limit || f.guides.used > f.guides.limit || runs[1].Deletions > 0 {
		t.Fatalf("%d files are open, the guides take %d bytes, and the oldest run has %d deletions", open, f.guides.used, runs[1].Deletions)
	}
}

func TestAWrongBitAnywhereInARunIsReportedAndGivesNoWrongRow(t *testing.T) {
	sound, rows := disk.NewSim(1), map[string][]byte{}
	for n := range 150 {
		rows[fmt.Sprint(n)] = fmt.Append(nil, "the value of ", n)
	}
	written, err := folderOn(t, sound, nil).Write(rowsOf(rows), Placing{})
	ok(t, err)
	for at := int64(written.Bytes) - 1; at >= 0; at -= 7 {
		sim, reports := sound.Clone(), 0
		ok(t, sim.FlipBit(written.path(), at))
		run := folderOn(t, sim, func(error) { reports++ }).Run(written.Info)
		for key, want := range rows {
			if got, err := Get([]*Run{run}, []byte(key)); err == nil && !same(got, want) {
				t.Fatalf("with a wrong bit in byte %d, %s has %q", at, key, got)
			}
		}
		if _, err := run.folder.Write(Merge(rowsOf(nil), run.From(nil)), Placing{}); !errors.Is(err, errChecksum) || reports < 2 {
			t.Fatalf("with a wrong bit in byte %d, a merge gives %v, and %d failures were reported", at, err, reports)
		}
	}
}

func TestASweepDeletesOtherRunsOnlyIfNoneIsMissing(t *testing.T) {
	sim := disk.NewSim(1)
	f := folderOn(t, sim, nil)
	kept, keptErr := f.Write(rowsOf(map[string][]byte{"a": {}}), Placing{})
	_, err := f.Write(rowsOf(map[string][]byte{"b": {}}), Placing{})
	ok(t, errors.Join(keptErr, err))
	for files, runs := range [...][]*Run{2: {kept, f.Run(Info{Number: 1, Bytes: 1})}, 1: {kept}} {
		if runs != nil {
			sim := sim.Clone()
			err := folderOn(t, sim, nil).Sweep(runs)
			if list, _ := sim.List("/runs"); len(list) != files || errors.Is(err, backend.ErrDamaged) != (files == 2) {
				t.Fatalf("the sweep gives %v, and leaves %v", err, list)
			}
		}
	}
}
