package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/statemachine"
)

func TestATableKeepsEveryDirtyRowAndNeverGivesAnOldValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := rows{cached: table{first: 1<<32 - 20*placesInChunk}} // The places wrap around.
	tbl, want, unwritten, evicted := &r.cached, map[string][]byte{}, map[string]bool{}, 0
	for step := range 100_000 {
		key := fmt.Append(nil, random.IntN(1+random.IntN(3000)))
		switch n := random.IntN(1000); {
		case n == 0:
			r.takeChanges()
			clear(unwritten)
		case n < 10 && len(tbl.chunks) > 0:
			tbl.recycle(n > 2)
		case n < 500:
			value := [][]byte{nil, {}, noise(uint64(step), n%40), noise(uint64(step), n%40), noise(uint64(step), n*n/25)}[random.IntN(4)+n%2*(step%50/49)]
			tbl.put(key, value, dirty)
			want[string(key)], unwritten[string(key)] = value, true
		default:
			got := tbl.get(key)
			if value, known := want[string(key)]; got == nil && known && !unwritten[string(key)] {
				evicted++
			} else if known != (got != nil) || known && (!bytes.Equal(got.value(), value) || got.is(absent) != (value == nil)) {
				t.Fatalf("step %d: the row %s is wrong or lost", step, key)
			}
		}
		if step%100 == 0 {
			listed, size := tbl.flagged(nil, tbl.dirty, dirty), 0
			for _, c := range listed {
				size += c.bytes()
			}
			if len(listed) != len(unwritten) || size != tbl.dirtyBytes {
				t.Fatalf("step %d: %d of %d dirty rows are listed, with %d of %d bytes", step, len(listed), len(unwritten), size, tbl.dirtyBytes)
			}
		}
	}
	if evicted < 1000 {
		t.Fatalf("only %d reads have met an evicted row", evicted)
	}
}

// Command n of a history counts at one of historyKeys keys, and stores a value whose size varies.
const historyKeys = 1500

func keyOfCommand(n uint64) uint64 { return n * n % 7919 % historyKeys }

func commandNumbered(n uint64) *afloat.Command {
	c := &afloat.Command{Data: (&Call{Key: fmt.Sprint(keyOfCommand(n)), ID: fmt.Sprint(n), Payload: noise(n, int(n%97))}).Command(oneGroup)}
	binary.BigEndian.PutUint64(c.Stamp[:], n)
	return c
}

// applyUpTo applies the history in batches of ten. Each command comes twice, the second time much later.
func applyUpTo(m *Machine, from, to uint64) error {
	for n := from; n < to; {
		var batch []*afloat.Command
		for end := min(to, n+10); n < end; n++ {
			again := commandNumbered(n/2 + 1)
			again.Stamp = commandNumbered(n + 1).Stamp
			batch = append(batch, commandNumbered(n+1), again)
		}
		if err := m.Apply(batch); err != nil {
			return err
		}
	}
	return nil
}

func snapshotOf(t *testing.T, m *Machine) []byte {
	var b bytes.Buffer
	ok(t, m.Snapshot(afloat.Point{})(&b))
	return b.Bytes()
}

func openSmall(t *testing.T, files disk.FS, cacheBytes int64) (*DB, *Machine, uint64) {
	db, err := OpenDB(files, "/state", cacheBytes, discard)
	ok(t, err)
	m, stamp, err := db.Open(1, tally{}, func(afloat.GroupID, Work) {})
	ok(t, err)
	return db, m, binary.BigEndian.Uint64(stamp[:])
}

func TestAPowerLossAmongEvictionsAndWriteBacksLeavesAStateThatTheLogCompletes(t *testing.T) {
	t.Parallel()
	const commands = 3000
	roomy, reference, _ := openSmall(t, disk.NewSim(1), 64<<20)
	defer roomy.Close()
	ok(t, applyUpTo(reference, 0, commands))
	want := snapshotOf(t, reference)

	sim := disk.NewSim(1)
	db, m, _ := openSmall(t, sim, 32<<10)
	images := map[*disk.Sim]uint64{}
	for n, synced := uint64(0), uint64(0); n < commands; n += 125 {
		if ok(t, applyUpTo(m, n, n+125)); n%1000 == 500 {
			_, err := m.Sync(afloat.Point{Stamp: m.stamp})
			ok(t, err)
			synced = n + 125
		} else if n%250 == 0 {
			ok(t, db.sync()) // as another group's Sync would
		}
		if images[sim.Clone()] = synced; db.cached.used.Load() > db.cached.limit || db.pending.used.Load() > db.pending.limit {
			t.Fatalf("the pools hold %d and %d bytes", db.cached.used.Load(), db.pending.used.Load())
		}
	}
	if !bytes.Equal(snapshotOf(t, m), want) || m.cached.count >= reference.cached.count || m.writeBacks < 10 || reference.writeBacks > 0 {
		t.Fatalf("the states differ, or the small cache has %d rows of %d, after %d write-backs", m.cached.count, reference.cached.count, m.writeBacks)
	}
	ok(t, db.Close())
	for image, synced := range images {
		image.PowerLossKeeping(50)
		db, m, at := openSmall(t, image, 1<<20)
		ok(t, db.scrubGroup(t.Context(), 1))
		if ok(t, applyUpTo(m, at, commands)); at < synced || !bytes.Equal(snapshotOf(t, m), want) {
			t.Fatalf("of %d synced commands %d are left, or the rest of the log gives another state", synced, at)
		}
		ok(t, db.Close())
	}
}

func TestAQueryHasEveryAppliedCommandWhileOtherGroupsTakeItsMemory(t *testing.T) {
	db, m, _ := openSmall(t, disk.NewSim(1), 64<<10)
	defer db.Close()
	const commands = 3000
	var counts [historyKeys][]uint64 // the commands at each key
	for n := uint64(1); n <= commands; n++ {
		counts[keyOfCommand(n)] = append(counts[keyOfCommand(n)], n)
	}
	var applied atomic.Uint64
	var others sync.WaitGroup
	defer others.Wait()
	defer applied.Store(commands)
	for range 3 {
		others.Go(func() {
			for least := applied.Load(); least < commands; least = applied.Load() {
				key := keyOfCommand(least - min(least, rand.Uint64N(1+rand.Uint64N(500))))
				got, err := countOf(m, key)
				if all := counts[key]; err != nil || got > uint64(len(all)) || got < uint64(len(all)) && all[got] <= least {
					t.Errorf("after command %d, the key of the commands %v has a count of %d, %v", least, all, got, err)
					return
				}
			}
		})
	}
	others.Go(func() {
		for applied.Load() < commands {
			for range 4 { // as another group would
				db.cached.used.Add(db.cached.limit / 2)
				db.trim(nil)
				db.cached.used.Add(-db.cached.limit / 2)
			}
		}
	})
	for n := uint64(0); n < commands; n += 5 {
		ok(t, applyUpTo(m, n, n+5))
		applied.Store(n + 5)
	}
}

// panicky fails behind its write, if the command has a name.
type panicky struct{ tally }

func (p panicky) Command(tx *Tx, name string, payload []byte) ([]byte, bool, error) {
	if p.tally.Command(tx, name, payload); name != "" {
		panic(name)
	}
	return nil, false, nil
}

func TestHalfACommandIsNeitherReadNorWrittenBack(t *testing.T) {
	db := openOn(t, disk.NewSim(1))
	m, _, err := db.Open(1, panicky{}, func(afloat.GroupID, Work) {})
	ok(t, err)
	ok(t, countOnce(m, 1, nil))
	func() {
		defer func() { _ = recover() }()
		m.Apply([]*afloat.Command{commandNumbered(2), {Data: (&Call{Key: "1", ID: "other", Name: "fails"}).Command(oneGroup)}})
	}()
	db.pending.used.Add(db.pending.limit)
	db.trim(nil)
	if got, err := countOf(m, 1); err == nil {
		t.Fatalf("a machine that has failed answers %d", got)
	}
	m.Close(false)
	if got, err := countOf(tallyOn(t, db), 1); got != 1 || err != nil {
		t.Fatalf("the next machine has a count of %d, %v", got, err)
	}
}

func TestAnIdleGroupGivesUpItsMemoryAndLosesNothing(t *testing.T) {
	db, idle, _ := openSmall(t, disk.NewSim(1), 1<<20)
	defer db.Close()
	ok(t, applyUpTo(idle, 0, 1000))
	want := snapshotOf(t, idle)
	busy, _, err := db.Open(2, tally{}, func(afloat.GroupID, Work) {})
	ok(t, err)
	busy.head.founded, busy.head.owned = 1, oneGroup.RangesOf(1)
	for n := range uint64(3000) {
		ok(t, busy.Apply([]*afloat.Command{{Data: (&Call{Key: fmt.Sprint(n), ID: "id", Payload: noise(n, 2000)}).Command(oneGroup)}}))
	}
	if idle.cachedNoted > 0 || idle.pendingNoted > 0 || !bytes.Equal(snapshotOf(t, idle), want) {
		t.Fatalf("the idle group holds %d and %d bytes, or has another state", idle.cachedNoted, idle.pendingNoted)
	}
}

func TestASyncThatLagsPromisesOnlyWhatSurvivesAPowerLoss(t *testing.T) {
	synctest.Test(t, syncsThatLag)
}

func syncsThatLag(t *testing.T) {
	sim := disk.NewSim(1)
	db, m, _ := openSmall(t, sim, 64<<20)
	defer db.Close()
	var promised uint64
	lags := 0
	for n := uint64(0); n < 20_000; n += 5000 {
		ok(t, applyUpTo(m, n, n+5000))
		stamp, err := m.Sync(afloat.Point{Stamp: m.stamp})
		if errors.Is(err, statemachine.ErrLags) {
			lags++
		} else {
			ok(t, err)
		}
		image := sim.Clone()
		image.PowerLossKeeping(0)
		survivor, _, at := openSmall(t, image, 64<<20)
		ok(t, errors.Join(survivor.scrubGroup(t.Context(), 1), survivor.Close()))
		if promised = binary.BigEndian.Uint64(stamp[:]); at < promised {
			t.Fatalf("Sync has promised command %d, and a power loss leaves %d", promised, at)
		}
		synctest.Wait()
	}
	if lags != 4 || promised != 15_000 {
		t.Fatalf("%d syncs have lagged, and the last has promised command %d", lags, promised)
	}
}

// A host never does this, but the tests that stand in for one do.
func TestAQueryBesideARestoreWaitsForIt(t *testing.T) {
	db := openOn(t, disk.NewSim(1))
	m := tallyOn(t, db)
	ok(t, countOnce(m, 1, nil))
	saved := snapshotOf(t, m)
	var restoring sync.WaitGroup
	var restores atomic.Int64
	defer restoring.Wait()
	restoring.Go(func() {
		for ; restores.Load() < 20; restores.Add(1) {
			if err := m.Restore(afloat.Point{Stamp: afloat.Stamp{1}}, bytes.NewReader(saved)); err != nil {
				t.Error(err)
			}
		}
	})
	for restores.Load() < 20 {
		if got, err := countOf(m, 1); got != 1 || err != nil {
			t.Fatalf("the query gives %d, %v", got, err)
		}
	}
}
