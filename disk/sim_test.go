package disk_test

import (
	"bytes"
	"errors"
	"maps"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/disk"
)

// sectors returns 512 copies of each letter.
func sectors(letters string) (b []byte) {
	for _, letter := range []byte(letters) {
		b = append(b, bytes.Repeat([]byte{letter}, 512)...)
	}
	return b
}

// letters is the reverse of sectors, with "_" for zeros and "?" for a mixed sector.
func letters(t *testing.T, sim *disk.Sim, path string) (s string) {
	for sector := range slices.Chunk([]byte(contentOf(t, sim, path)), 512) {
		if !bytes.Equal(sector, sectors(string(sector[:1]))) {
			sector[0] = '?'
		}
		s += strings.ReplaceAll(string(sector[:1]), "\x00", "_")
	}
	return s
}

// expectOutcomes runs a story on many disks, each with a durable file /f of
// sectors "aa". It must end in each of the given ways, and in no other.
func expectOutcomes(t *testing.T, want string, story func(*disk.Sim, disk.File) string) {
	t.Helper()
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		sim := disk.NewSim(seed)
		succeed(t, disk.ReplaceFile(sim, "/f", sectors("aa")))
		f, _ := sim.Edit("/f")
		seen[story(sim, f)] = true
	}
	if got := strings.Join(slices.Sorted(maps.Keys(seen)), " "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func failNext(sim *disk.Sim, err error) {
	sim.SetFault(func(disk.Op) error {
		sim.SetFault(nil)
		return err
	})
}

func TestAPowerLossLosesTearsAndReordersUnsyncedWrites(t *testing.T) {
	expectOutcomes(t, "aa aa_ aab ab ab_ abb ac ac_ acb", func(sim *disk.Sim, f disk.File) string {
		succeed(t, errOf(f.WriteAt(sectors("bb"), 512)), errOf(f.WriteAt(sectors("c"), 512)))
		sim.Kill() // which makes nothing durable
		sim.PowerLoss()
		return letters(t, sim, "/f")
	})
}

func TestAPowerLossKeepsSyncedWritesAndMayUndoATruncation(t *testing.T) {
	expectOutcomes(t, "a abb", func(sim *disk.Sim, f disk.File) string {
		succeed(t, errOf(f.WriteAt(sectors("bb"), 512)), f.Sync(), f.Truncate(512))
		sim.PowerLoss()
		return letters(t, sim, "/f")
	})
}

func TestNamesAreDurableOnlyOnceTheirFolderIsSynced(t *testing.T) {
	for want, synced := range map[string]string{"f fh g gh": "/d", "gh": "/"} {
		expectOutcomes(t, want, func(sim *disk.Sim, _ disk.File) (names string) {
			succeed(t, sim.MkdirAll("/d"), sim.Rename("/f", "/g"), errOf(sim.Create("/h")), sim.SyncDir(synced))
			sim.PowerLoss()
			list, _ := sim.List("/")
			for _, info := range list[1:] {
				names += info.Name
			}
			return names
		})
	}
}

func TestASecondSyncDoesNotSaveWhatAFailedOneGaveUp(t *testing.T) {
	for want, again := range map[string]string{"aa>aa ba>aa ba>ba": "", "ca>ca": "c"} {
		expectOutcomes(t, want, func(sim *disk.Sim, f disk.File) string {
			succeed(t, errOf(f.WriteAt(sectors("b"), 0)))
			if failNext(sim, syscall.EIO); !errors.Is(f.Sync(), syscall.EIO) {
				t.Fatal("the sync did not fail")
			}
			succeed(t, errOf(f.WriteAt(sectors(again), 0)), f.Sync())
			before := letters(t, sim, "/f")
			sim.PowerLoss()
			return before + ">" + letters(t, sim, "/f")
		})
	}
}

func TestReplaceFileLeavesTheOldOrTheNewAtAnyCrash(t *testing.T) {
	story := 0
	expectOutcomes(t, "aa bbb bbb!", func(sim *disk.Sim, _ disk.File) (done string) {
		story++
		steps := story % 7
		sim.SetFault(func(disk.Op) error {
			if steps--; steps < 0 {
				return disk.ErrCrashed
			}
			return nil
		})
		if disk.ReplaceFile(sim, "/f", sectors("bbb")) == nil {
			done = "!"
		}
		sim.SetFault(nil)
		sim.PowerLoss()
		return letters(t, sim, "/f") + done
	})
}

func TestACloneGoesItsOwnWayWithTheSameLuck(t *testing.T) {
	expectOutcomes(t, "aa ab ba bb", func(sim *disk.Sim, f disk.File) string {
		succeed(t, errOf(f.WriteAt(sectors("bb"), 0)))
		clone := sim.Clone()
		sim.PowerLoss()
		original := letters(t, sim, "/f")
		succeed(t, sim.FlipBit("/f", 0), sim.Remove("/f"))
		if clone.PowerLoss(); letters(t, clone, "/f") != original {
			return "different"
		}
		return original
	})
}

func TestFilesAndLocksEndWithTheProcess(t *testing.T) {
	sim := disk.NewSim(1)
	f, _ := sim.Create("/f")
	old, _ := sim.Lock("/")
	sim.Kill()
	succeed(t, errOf(sim.Lock("/")), old.Close())
	if !errors.Is(f.Sync(), disk.ErrCrashed) || !errors.Is(errOf(sim.Lock("/")), disk.ErrLocked) {
		t.Error("a dead process could still sync, or release its successor's lock")
	}
}

func TestAFullDiskTakesWhatFitsUntilSpaceIsFreed(t *testing.T) {
	sim := disk.NewSim(1)
	sim.SetCapacity(1000)
	succeed(t, disk.ReplaceFile(sim, "/old", sectors("a")))
	f, _ := sim.Create("/new")
	if n, err := f.WriteAt(sectors("b"), 0); n != 488 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %d, %v", n, err)
	}
	succeed(t, sim.Remove("/old"), errOf(f.WriteAt(sectors("b"), 0)))
	if free, _ := sim.Free("/"); free != 488 {
		t.Errorf("%d bytes are free", free)
	}
}

// Each store on such a disk has a reserve. To copy that as it grew stalled every test in the process.
func TestRoomThatIsOnlyAllocatedTakesNoMemory(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sim := disk.NewSim(1)
	succeed(t, disk.ReplaceFile(sim, "/f", sectors("aa")))
	f, _ := sim.Edit("/f")
	succeed(t, f.Allocate(64<<20), f.Sync(), f.Truncate(32<<20), errOf(f.WriteAt(sectors("b"), 3*512)), f.Sync())
	sim.PowerLoss()
	sim = sim.Clone()
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 8<<20 || sim.Used() != 32<<20 {
		t.Errorf("%d bytes of disk took %d of memory", sim.Used(), after.TotalAlloc-before.TotalAlloc)
	}
	f, _ = sim.Edit("/f")
	succeed(t, f.Truncate(6*512))
	if got := letters(t, sim, "/f"); got != "aa_b__" {
		t.Errorf("the file has %s", got)
	}
}
