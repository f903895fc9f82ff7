package state

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// Another program fills the disk to its last byte.
func TestAFullDiskMakesWritesWaitAndLetsTheDatabaseOpenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		db := openOn(t, sim)
		m := tallyOn(t, db)
		db.WaitForSpace(true)
		n := uint64(0)
		write := func() error {
			n++
			// The last write-back ends by taking the machine's mutex. The fake clock stands still while it waits for that.
			synctest.Wait()
			return errors.Join(countOnce(m, n, noise(n, 20<<10)), db.sync())
		}
		for range 50 {
			ok(t, write())
			time.Sleep(weighInterval)
			db.Room()
		}
		sim.SetCapacity(sim.Used())
		if room := db.Room(); room > 0 {
			t.Fatalf("a full disk has %d bytes of room", room)
		}
		ended := make(chan error)
		fill := func() {
			go func() {
				var err error
				for waited := false; err == nil && !waited; {
					began := time.Now()
					err = write()
					waited = time.Since(began) > time.Minute
				}
				ended <- err
			}()
			if time.Sleep(2 * time.Minute); db.Err() != nil || db.waiters.Load() == 0 {
				t.Errorf("no write waits, and the database says %v", db.Err())
			}
		}
		fill()
		sim.SetCapacity(sim.Used() + 8<<20)
		ok(t, <-ended)
		time.Sleep(time.Minute)
		if room := db.Room(); room <= 0 {
			t.Fatalf("with free space, the room is %d bytes", room)
		}

		sim.SetCapacity(sim.Used())
		fill()
		db.WaitForSpace(false)
		<-ended
		db.Close()
		for range 5 {
			if commands, err := rowsBehindTheStamp(t, sim, "a full disk"); err != nil || commands < n-1 {
				t.Fatalf("a start finds %d of %d commands, %v", commands, n-1, err)
			}
		}
	})
}

func TestAMergeWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := disk.NewSim(1)
		db := openOn(t, sim)
		m := tallyOn(t, db)
		db.maxLoose = 1
		n := uint64(0)
		runsAfterAWrite := func() int {
			n++
			ok(t, countOnce(m, n, noise(n, 1<<20)))
			synctest.Wait()
			return len(shelfIn(m.series.shelving.shelves, valueSpace.key()).runs)
		}
		for range valueGrowth {
			runsAfterAWrite()
		}
		db.Room()
		sim.SetCapacity(sim.Used() + 2<<20)
		if room := db.Room(); room >= 0 {
			t.Errorf("the room is %d bytes, though no merge fits", room)
		}
		if runs := runsAfterAWrite(); runs != valueGrowth+1 || db.Err() != nil {
			t.Fatalf("there are %d runs, and the database says %v", runs, db.Err())
		}
		sim.SetCapacity(1 << 30)
		db.Room()
		if runs := runsAfterAWrite(); runs != 1 {
			t.Fatalf("with room there are %d runs", runs)
		}
	})
}
