package pebble

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// tabled is an idle instance whose keys are in two tables, of several pages each.
type tabled struct {
	*logs
	sim *disk.Sim
	// states and entries are the paths of the tables, and want is what they hold.
	states, entries string
	want            []byte
}

// newTabled leaves no room for duplicates, which would do the parity's work.
func newTabled(t *testing.T) *tabled { return newTabledOn(t, duplicateSlackBytes) }

func newTabledOn(t *testing.T, capacity int64) *tabled {
	l, sim := simLogs(t, Driver(WithMemory(4<<20)))
	sim.SetCapacity(capacity)
	for group := range backend.GroupID(200) {
		l.add(group, 3, 40)
	}
	b, want := l.Backend.(*instance), new(bytes.Buffer)
	check(t, l.commit(), b.Flush(), backend.Export(want, b))
	tables := find(sim, ".sst")
	if len(tables) != 2 || tables[0].Size <= disk.PageBytes || tables[1].Size <= 2*disk.PageBytes {
		t.Fatalf("the tables are %v", tables)
	}
	return &tabled{l, sim, tables[0].Name, tables[1].Name, want.Bytes()}
}

func (x *tabled) renew() {
	_, _, err := x.Backend.(*instance).Renew()
	check(x.tb, err)
}

// wantWhole restarts the instance, and has it read and compact everything.
func (x *tabled) wantWhole() {
	x.tb.Helper()
	check(x.tb, x.Close())
	x.sim.PowerLoss()
	b, err := openSim(x.sim)
	check(x.tb, err)
	x.Backend = b
	var got bytes.Buffer
	if check(x.tb, backend.Export(&got, b)); !bytes.Equal(got.Bytes(), x.want) {
		x.tb.Fatal("it holds something else")
	}
}

func TestOneDamagedPageOfATableIsMendedByWhoeverMeetsItFirst(t *testing.T) {
	meets := map[string]func(*tabled){
		"the scrub": (*tabled).renew,
		"a compaction": func(x *tabled) { // which may still stop the instance
			b := x.Backend.(*instance)
			b.scheduler.Start()
			_ = b.write(func() error {
				_ = b.db.DeleteRange(entryKey(0, 100), endOfEntries(0), pebble.NoSync)
				_ = b.db.DeleteRange(entryKey(199, 100), endOfEntries(199), pebble.NoSync)
				return b.compactEntries(x.tb.Context(), sweepTables)
			})
		},
	}
	harms := map[string]func(*disk.Sim, string, int64) error{
		"a bit": (*disk.Sim).FlipBit, "a sector": (*disk.Sim).LoseSector, "a bad sector": (*disk.Sim).BreakSector,
	}
	for who, meet := range meets {
		for what, harm := range harms {
			t.Run(who+"/"+what, func(t *testing.T) {
				for _, share := range []int64{0, 50, 100} {
					if share == 100 && what == "a bad sector" { // only a write of a whole sector mends one
						continue
					}
					x := newTabled(t)
					check(t, harm(x.sim, x.entries, (newest(x.sim, ".sst").Size-1)*share/100))
					meet(x)
					x.wantWhole()
				}
			})
		}
	}
	t.Run("a read", func(t *testing.T) {
		x := newTabled(t)
		check(t, x.sim.FlipBit(x.entries, 100))
		_, _ = x.Entries(0, 1, 3, 1)
		x.wantWhole()
	})
}

func TestATableOfAnEarlierProcessIsMendedOnceTheScrubHasSeenItSound(t *testing.T) {
	x := newTabled(t)
	x.wantWhole()
	x.renew()
	check(t, x.sim.FlipBit(x.entries, 100))
	x.renew()
	x.wantWhole()
}

func TestATableOfStatesIsReplacedIfItsParityCannotMendIt(t *testing.T) {
	t.Run("two pages", func(t *testing.T) {
		x := newTabled(t)
		check(t, x.sim.FlipBit(x.states, 100), x.sim.FlipBit(x.states, disk.PageBytes))
		x.renew()
		x.wantWhole()
	})
	t.Run("the file", func(t *testing.T) {
		x := newTabled(t)
		check(t, x.sim.Remove(x.states))
		x.renew()
		x.wantWhole()
	})
}

func TestTwoDamagedPagesInATableOfEntriesDoNotCostTheInstance(t *testing.T) {
	x := newTabled(t)
	check(t, x.sim.FlipBit(x.entries, 100), x.sim.FlipBit(x.entries, disk.PageBytes))
	x.renew()
	x.wantWhole()
}

func TestParityMakesAnyThreePagesAgain(t *testing.T) {
	const pages = 11
	sound, p := make([]byte, pages*disk.PageBytes-100), new(parity)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sound)
	for piece := range slices.Chunk(sound, 1000) {
		p.add(piece)
	}
	for lost := range uint(1 << pages) {
		if bits.OnesCount(lost) > 3 {
			continue
		}
		sim, b := disk.NewSim(1), bytes.Clone(sound)
		for number := range pages {
			b[number*disk.PageBytes] ^= byte(lost >> number & 1)
		}
		check(t, disk.ReplaceFile(sim, "/table", b))
		f, err := sim.Open("/table")
		check(t, err)
		for offset, content := range p.lostPages(f) {
			copy(b[offset:], content)
		}
		if !bytes.Equal(b, sound) {
			t.Fatalf("the pages %b were not made again", lost)
		}
	}
}
