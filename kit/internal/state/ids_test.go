package state

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

var dawn = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// countWithIDs applies a command at the key 0 for each id from one to just below another, and returns that key's count.
func countWithIDs(t *testing.T, m *Machine, at time.Duration, from, to int) uint64 {
	t.Helper()
	for from < to {
		var batch []*afloat.Command
		for ; from < to && len(batch) < 50; from++ {
			call := Call{Key: "0", ID: fmt.Sprint(from), Keep: time.Hour}
			batch = append(batch, &afloat.Command{Time: dawn.Add(at), Stamp: afloat.Stamp{1}, Data: call.Command(oneGroup)})
		}
		ok(t, m.Apply(batch))
	}
	count, err := countOf(m, 0)
	ok(t, err)
	return count
}

func TestNoIDIsMissedWhileFiltersAreBuiltOrLackMemory(t *testing.T) {
	t.Parallel()
	const ids = 6000
	for cacheBytes, mostErrors := range map[int64]int{8 << 20: 10, 8 << 10: 500, 1 << 10: 1000} {
		synctest.Test(t, func(t *testing.T) {
			db, m, _ := openSmall(t, disk.NewSim(1), cacheBytes)
			defer db.Close()
			for start := range 2 {
				for n := 0; n < ids; n += 200 {
					countWithIDs(t, m, 0, n, n+200)
					if got := countWithIDs(t, m, 0, n/2, n/2+200); got != uint64(max(n+200, start*ids)) {
						t.Fatalf("with a cache of %d, %d ids have run %d times", cacheBytes, n+200, got)
					}
				}
				synctest.Wait()
				wrong := 0
				for n := range 1000 {
					if m.filters[m.head.generations[0].end].mayHave(hashOfID(m.idKey(&Call{Key: "0", ID: fmt.Sprint("new", n)}))) {
						wrong++
					}
				}
				if wrong > mostErrors || db.filters.used.Load() > db.filters.limit {
					t.Fatalf("with a cache of %d, the filter has %d bytes, and errs for %d ids in 1000", cacheBytes, db.filters.used.Load(), wrong)
				}
				m.Close(false)
				m = tallyOn(t, db)
			}
		})
	}
}

func TestAGenerationLeavesTheDiskWholeOnceItsLastIDHasExpired(t *testing.T) {
	sim := disk.NewSim(1)
	db, m, _ := openSmall(t, sim, 64<<10)
	defer db.Close()
	const perStep, step = 100, 10 * time.Minute
	for i := range 30 {
		now := time.Duration(i) * step
		countWithIDs(t, m, now, i*perStep, (i+1)*perStep)
		ok(t, m.Apply([]*afloat.Command{{Time: dawn.Add(now), Stamp: afloat.Stamp{1}, Data: Tick(oneGroup, Horizon{time: Never})}}))
		ok(t, db.sync())

		image := sim.Clone()
		image.PowerLossKeeping(0)
		survivor, restarted, _ := openSmall(t, image, 64<<10)
		ok(t, survivor.scrubGroup(t.Context(), 1))
		stored := 0
		ok(t, restarted.scan(idSpace.key(), after(idSpace.key()), func(_, _ []byte) bool { stored++; return true }))
		ok(t, survivor.Close())

		young := max(0, i-int(time.Hour/step)) * perStep
		if got := countWithIDs(t, m, now, young, (i+1)*perStep); got != uint64((i+1)*perStep) || stored > 2*perStep*int(time.Hour/step) || len(m.filters) > 3 {
			t.Fatalf("after %v, %d commands have run, and the disk has %d ids in %d generations", now, got, stored, len(m.filters))
		}
	}
}
