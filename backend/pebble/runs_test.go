package pebble

import (
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/disk"
)

func withFormat(d backend.Driver, format func() int) backend.Driver {
	open := d.Open
	d.Open = func(o backend.Options) (backend.Backend, error) {
		o.StoreFormat = format
		return open(o)
	}
	return d
}

func withRuns(d backend.Driver) backend.Driver {
	return withFormat(d, func() int { return runsFormat })
}

func TestContractWithRuns(t *testing.T) {
	backendtest.Run(t, backendtest.Suite{Driver: withRuns(eager)})
}

// wantKeys checks the indexes that group 1 has keys for.
func (l *logs) wantKeys(want ...uint64) {
	l.tb.Helper()
	var got []uint64
	it := must(l.Backend.(*instance).db.NewIter(&pebble.IterOptions{LowerBound: entryKey(1, 0), UpperBound: endOfEntries(1)}))
	for valid := it.First(); valid; valid = it.Next() {
		got = append(got, indexOf(it.Key()))
	}
	if check(l.tb, it.Close()); !slices.Equal(got, want) {
		l.tb.Fatalf("the keys are %v, not %v", got, want)
	}
}

// cut puts a cut of group 1 in the next batch.
func (l *logs) cut(index uint64) {
	l.last[1], l.batch.Updates = index-1, append(l.batch.Updates, backend.Update{Group: 1, Cut: index})
}

func TestEachEntryHasItsOwnKeyUntilTheFormatShutsEarlierReleasesOut(t *testing.T) {
	var format atomic.Int32
	l, _ := simLogs(t, withFormat(small, func() int { return int(format.Load()) }))
	for _, now := range []int32{1, 1, runsFormat} {
		format.Store(now)
		l.add(1, 2, 10)
		l.add(2, 1, 10)
		l.add(1, 1, 10)
		check(t, l.commit())
	}
	l.wantKeys(1, 2, 3, 4, 5, 6, 9)
	if entries := must(l.Entries(1, 5, 8, 1<<20)); len(entries) != 4 || entries[3].Index != 8 {
		t.Fatalf("read %v", entries)
	}
}

func TestARunKeepsItsBytesAndItsBounds(t *testing.T) {
	l, _ := simLogs(t, withRuns(small))
	entries := []backend.Entry{{Index: 1, Term: 3, Data: []byte("hi")}, {Index: 2, Term: 3}}
	check(t, l.Apply(backend.Batch{Updates: []backend.Update{{Group: 1, State: &backend.State{Group: 1}, Entries: entries}}}))
	value, held, err := l.Backend.(*instance).db.Get(entryKey(1, 2))
	if check(t, err); string(value) != "\x01\x03\x00\x00\x00\x02hi"+"\x02\x03\x00\x00\x00\x00" {
		t.Fatalf("the run is %x", value)
	}
	l.last[1] = 2
	l.add(1, 3, runBytes*2/5)
	l.add(1, 1, 2*runBytes)
	l.add(1, 1, 0)
	check(t, held.Close(), l.commit())
	l.wantKeys(2, 4, 5, 6, 7)
}

// The runs are 1 to 4 and 5 to 8. Each base meets each pair of cuts, in one batch or in several, with an append after the first cut or none.
func TestCutsAndBasesInsideRunsLeaveTheModelsLog(t *testing.T) {
	l, _ := simLogs(t, withRuns(small))
	model, group := backendtest.NewMemory(), backend.GroupID(0)
	apply := func(updates ...backend.Update) {
		check(t, l.Apply(backend.Batch{Updates: updates}), model.Apply(backend.Batch{Updates: updates}))
	}
	entries := func(first, count, term uint64) (made []backend.Entry) {
		for i := range count {
			made = append(made, backend.Entry{Index: first + i, Term: term, Data: noise[first+i:][:40]})
		}
		return made
	}
	compare := func(r backend.Replica) {
		for first := r.Base.Index + 1; first <= r.Last; first++ {
			for last := first; last <= r.Last; last++ {
				if got := must(l.Entries(r.Group, first, last, 150)); !reflect.DeepEqual(got, must(model.Entries(r.Group, first, last, 150))) {
					t.Fatalf("entries %d to %d of group %d are %v", first, last, r.Group, got)
				}
			}
		}
		if got := must(l.Replica(r.Group)); got.Last != r.Last {
			t.Fatalf("group %d ends at %d, not %d", r.Group, got.Last, r.Last)
		}
	}
	for base := range uint64(6) {
		for cut := base + 1; cut <= 9; cut++ {
			for again := base + 1; again <= 9; again++ {
				for way := range 4 {
					group++
					apply(backend.Update{Group: group, State: &backend.State{Group: group}, Entries: entries(1, 4, 1)})
					apply(backend.Update{Group: group, Entries: entries(5, 4, 1)})
					for updates := range slices.Chunk([]backend.Update{
						{Group: group, Cut: cut, Entries: entries(cut, uint64(way&2), 2)},
						{Group: group, State: &backend.State{Group: group, Base: backend.Position{Index: base}}},
						{Group: group, Cut: again},
					}, 1+way&1*2) {
						apply(updates...)
					}
					compare(must(model.Replica(group)))
				}
			}
		}
	}
	check(t, l.Close())
	l.Backend = must(small.Open(l.options))
	for _, r := range must(model.Replicas()) {
		compare(r)
	}
}

func TestOneBatchMayAppendSkipAheadAndCut(t *testing.T) {
	l, _ := simLogs(t, withRuns(small))
	l.add(1, 2, 10)
	l.last[1], l.batch.Updates = 20, append(l.batch.Updates, backend.Update{Group: 1, State: &backend.State{Group: 1, Base: backend.Position{Index: 20}}})
	l.add(1, 2, 10)
	l.cut(21)
	l.add(1, 3, 10)
	check(t, l.commit())
	l.wantKeys(23)
}

// flushedRuns has the run 1 to 10 in one value file, and 11 to 20 in a newer one.
func flushedRuns(t *testing.T) (*logs, *disk.Sim) {
	l, sim := simLogs(t, withRuns(small))
	for range 2 {
		l.add(1, 10, 100)
		check(t, l.commit(), l.Backend.(backend.Flusher).Flush())
	}
	return l, sim
}

func TestACutInsideADamagedRunKeepsTheLogsLengthAndCostsOnlyThatRun(t *testing.T) {
	l, sim := flushedRuns(t)
	check(t, sim.FlipBit(newest(sim, valuesSuffix).Name, 500))
	for _, cut := range []uint64{18, 15} {
		l.cut(cut)
		check(t, l.commit(), l.Close())
		if l.Backend = must(withRuns(small).Open(l.options)); must(l.Replica(1)).Last != cut-1 {
			t.Fatalf("the log ends at %d", must(l.Replica(1)).Last)
		}
	}
	l.add(1, 5, 100)
	check(t, l.commit())
	for index := uint64(1); index < 20; index++ {
		if _, err := l.Entries(1, index, index, 0); index < 11 || index > 14 {
			check(t, err)
		} else if !errors.Is(err, backend.ErrDamaged) {
			t.Fatalf("entry %d gives %v", index, err)
		}
	}
}

func TestACutInsideARunThatTheDiskRefusesToReadLosesNothing(t *testing.T) {
	l, sim := flushedRuns(t)
	sim.SetFault(func(op disk.Op) error {
		if strings.HasSuffix(op.Path, valuesSuffix) {
			return syscall.EIO
		}
		return nil
	})
	l.cut(15)
	if err := l.commit(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the cut gave %v", err)
	}
	check(t, l.Close())
	sim.SetFault(nil)
	if l.Backend = must(small.Open(l.options)); len(must(l.Entries(1, 1, 20, 1<<20))) != 20 {
		t.Fatal("entries are missing")
	}
}

func TestAScanGivesTheShortLogsAsEntriesDoes(t *testing.T) {
	const maxBytes = 600
	for _, driver := range []backend.Driver{small, withRuns(small)} {
		l, _ := simLogs(t, driver)
		check(t, l.tangle(rand.New(rand.NewPCG(1, 2)), 10))
		want, leftOut := map[backend.GroupID][]backend.Entry{}, 0
		for _, r := range must(l.Replicas()) {
			r.Snapshot.Position = r.Base
			check(t, l.Apply(backend.Batch{Updates: []backend.Update{{Group: r.Group, State: &r.State}}}))
			if r.Last == r.Base.Index {
				continue
			}
			if entries := must(l.Entries(r.Group, r.Base.Index+1, r.Last, maxBytes)); entries[len(entries)-1].Index == r.Last {
				want[r.Group] = entries
			} else {
				leftOut++
			}
		}
		if got := maps.Collect(l.Backend.(backend.LogScanner).ShortLogs(maxBytes)); len(want) == 0 || leftOut == 0 || !reflect.DeepEqual(got, want) {
			t.Fatalf("%d logs are short and %d are not, and the scan's %d differ", len(want), leftOut, len(got))
		}
	}
}
