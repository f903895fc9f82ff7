package store

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A rival disk has another program take what the reserve gives up, before the store can use it, so many times.
type rival struct {
	disk.FS
	r    *rig
	wins *atomic.Int64
}

func (f rival) Edit(path string) (disk.File, error) {
	file, err := f.FS.Edit(path)
	if err != nil || filepath.Base(path) != record.ReserveName {
		return file, err
	}
	return contested{file, f}, nil
}

type contested struct {
	disk.File
	rival rival
}

func (f contested) Truncate(size int64) error {
	err := f.File.Truncate(size)
	if f.rival.wins.Add(-1) >= 0 {
		f.rival.r.fill()
	}
	return err
}

// A program that waits for room wins many races in a row. They take a millisecond each, so this is a tenth of a second.
func TestAStartOutlastsAProgramThatTakesWhatItFreesAHundredTimes(t *testing.T) {
	eachBackend(t, func(r *rig) {
		r.open()
		r.write(r.create(1, 100, 5000))
		r.drain()
		r.crash(true)
		r.fill()
		greedy, wins := r.options, new(atomic.Int64)
		wins.Store(100)
		greedy.FS = rival{r.options.FS, r, wins}
		r.openAs(greedy)
		r.check()
	})
}

// Eight such writes would take the whole reserve.
func TestALargeWriteLosesItsRoomToAnotherProgramOnlyOnce(t *testing.T) {
	r := newRig(t, 1)
	r.options.ReserveBytes = 2 << 20
	r.open()
	r.write(r.create(1, 100, 5000))
	r.drain()
	r.stopCleanly()
	wins := new(atomic.Int64)
	greedy := r.options
	greedy.FS = rival{r.options.FS, r, wins}
	r.openAs(greedy)
	f, err := r.fs.Create("/data/large")
	r.must(err)
	r.fill()
	wins.Store(100)
	_, err = f.WriteAt(make([]byte, 256<<10), 0)
	r.must(err)
}

// Another program takes what a start first gives up. A reserve is this small only in the simulator.
func TestAReserveOfLessThanAPageIsNotGivenUpAllAtOnce(t *testing.T) {
	r := newRig(t, 1)
	r.options.ReserveBytes = 2 << 10
	r.open()
	r.drain()
	r.crash(false)
	r.fill()
	greedy, wins := r.options, new(atomic.Int64)
	wins.Store(1)
	greedy.FS = rival{r.options.FS, r, wins}
	r.openAs(greedy)
	if wins.Load() > 0 {
		t.Fatal("could not set up: the start did not need the reserve")
	}
}

// Deletes need room too, and what the other program has taken does not come back when the snapshot is done.
func TestRoomThatASnapshotLosesToAnotherProgramDoesNotComeOutOfTheEntriesShare(t *testing.T) {
	r := newRig(t, 1)
	r.options.ReserveBytes = 32 << 20
	r.open()
	r.write(r.create(1, 100, 5000))
	r.drain()
	for r.fill(); r.reserve.Release(folder.BulkAllowance, 1); {
		r.fill()
	}
	if r.watchSpace(); !r.Space().Full || r.Space().Exhausted {
		t.Fatalf("the verdict is %+v", r.Space())
	}
	r.write(r.extend(1, 10, 100))
	r.check()
}
