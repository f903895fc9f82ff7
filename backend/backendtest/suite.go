// Package backendtest checks that a backend keeps the contract of package backend.
//
//	func TestContract(t *testing.T) {
//		backendtest.Run(t, backendtest.Suite{Driver: mine.Driver()})
//	}
//
// It runs random histories of calls on the backend and on [Memory], the model, and compares their answers: in plain
// use, under concurrency, and after crashes, failed I/O, a full disk and flipped bits. The seeds are fixed, and each
// failure reports its seed.
package backendtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Suite describes a backend to be checked.
type Suite struct {
	// Driver should be set to use small files and buffers. A history writes about
	// a MiB, and that ought to be enough to make it rotate, flush and compact.
	Driver backend.Driver
	// RealFiles is for an engine that cannot do its I/O through a disk.FS. The engine then runs in temporary folders,
	// and the rules that need the simulated disk are reported as skipped. The suite still kills it, exhausts its space
	// and damages its files, but does not show that it survives a power loss or a failed sync.
	//
	// The option is off by default because it checks less, and it has no gain to measure. No journal entry is about it;
	// journal/design/damage.md says what the suite does to the files.
	RealFiles bool
	// Thorough crashes at every I/O step, not a sample, and tries many more
	// seeds. The environment variable AFLOAT_LONG=1 also turns it on.
	//
	// It found a loss in Pebble that the sample had missed. It is off because it takes 9 minutes for bolt, and more for the
	// others (journal/testing/make-test.md). Turn it on before you ship a backend. See journal/design/pebble-failures.md.
	Thorough bool
}

// rule is one promise of the contract. Its check is run once for each seed.
type rule struct {
	name     string
	check    func(*rig) error
	seeds    int
	needsSim bool
}

var rules = []rule{
	{"UpdatesTakeEffectInTheDeclaredOrder", checkUpdates, 1, false},
	{"ReadsStayWithinBoundsAndLimits", checkReads, 1, false},
	{"BlobsGrowByChunksAndOutliveTheirGroup", checkBlobs, 1, false},
	{"ASharedBlobOutlivesEitherInstance", checkSharing, 4, false},
	{"OnlyItsOwnInstanceOpens", checkIdentity, 1, false},
	{"ReadOnlyChangesNoByte", checkReadOnly, 1, false},
	{"HistoriesGiveTheModelsCanonicalBytes", checkCanonical, 2, false},
	{"ConcurrentReadsSeeWholeBatches", checkConcurrency, 1, false},
	{"FlippedBitsNeverGiveAWrongAnswer", checkFlippedBits, 1, false},
	{"OneFlippedBitNeverHidesAVoteOrAnEntry", checkEveryByte, 2, false},
	{"LostFilesNeverGiveAWrongAnswer", checkLostFiles, 1, false},
	{"WritesDoNotWaitForBulkIO", checkStalledBulk, 1, true},
	{"ACrashDuringCreationLeavesNothingOrAnEmptyInstance", checkCrashedCreation, 1, true},
	{"ACrashAtAnyStepKeepsAWholeSyncedPrefix", checkCrashes, 2, true},
	{"AFailedSyncIsNeverAcknowledged", checkFailedSync, 8, true},
	{"AFailedWriteStopsItForGood", checkFailedWrite, 8, true},
	{"AFullDiskLosesNothing", checkFullDisk, 4, true},
	{"AFailedReadIsAnErrorNotAnAnswer", checkFailedReads, 2, true},
}

// thoroughFactor is how many times more seeds a thorough suite tries.
const thoroughFactor = 10

// Run checks every rule, each as a subtest of t.
func Run(t *testing.T, s Suite) {
	s.Thorough = s.Thorough || os.Getenv("AFLOAT_LONG") == "1"
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			if rule.needsSim && s.RealFiles {
				t.Skip("this needs the simulated disk, on which the backend cannot run")
			}
			t.Parallel()
			if err := s.try(t, rule); err != nil {
				t.Fatal(err)
			}
		})
	}
	t.Run("AKilledProcessKeepsAWholeSyncedPrefix", func(t *testing.T) { s.runProcesses(t, killed) })
	t.Run("AProcessOutOfSpaceLosesNothing", func(t *testing.T) { s.runProcesses(t, outOfSpace) })
}

func (s Suite) seeds(n int) uint64 {
	if s.Thorough {
		n *= thoroughFactor
	}
	return uint64(n)
}

func (s Suite) try(t *testing.T, rule rule) error {
	for seed := range s.seeds(rule.seeds) {
		r := &rig{Suite: s, seed: seed, sim: disk.NewSim(seed), dir: "/store/instance"}
		if r.fs = r.sim; s.RealFiles {
			r.sim, r.fs, r.dir = nil, disk.OS(), filepath.Join(t.TempDir(), "instance")
		}
		if err := rule.check(r); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

// rig is the test fixture for one backend instance: its disk, its folder and the seed.
type rig struct {
	Suite
	seed uint64
	fs   disk.FS
	sim  *disk.Sim // the same as fs, or nil if the files are real
	dir  string
}

const instanceID = 0x5eed_1234_5678_9abc

func (r *rig) options() backend.Options {
	return backend.Options{Dir: r.dir, Instance: instanceID, FS: r.fs, Bulk: r.fs}
}

// on returns a copy of the rig that uses another simulated disk.
func (r *rig) on(sim *disk.Sim) *rig {
	moved := *r
	moved.fs, moved.sim = sim, sim
	return &moved
}

// beside returns a copy of the rig that uses a sibling folder on the same disk.
func (r *rig) beside(name string) *rig {
	moved := *r
	moved.dir = filepath.Join(filepath.Dir(r.dir), name)
	return &moved
}

// errOpen marks a failure of Open, as opposed to a failure of the opened instance.
var errOpen = errors.New("open")

// with opens the backend instance, runs f on it and closes it.
func (r *rig) with(o backend.Options, f func(backend.Backend) error) error {
	b, err := r.Driver.Open(o)
	if err != nil {
		return fmt.Errorf("%w: %w", errOpen, err)
	}
	defer b.Close() // Close may fail on a failing disk, so its error is ignored
	return f(b)
}

func (r *rig) create(f func(backend.Backend) error) error {
	o := r.options()
	o.Create = true
	return r.with(o, f)
}

func (r *rig) reopen(f func(backend.Backend) error) error { return r.with(r.options(), f) }

func nothing(backend.Backend) error { return nil }

// files returns the content of every file of the backend instance, by relative path.
func (r *rig) files() (map[string][]byte, error) {
	files := map[string][]byte{}
	for folders := []string{"."}; len(folders) > 0; folders = folders[1:] {
		list, err := r.fs.List(filepath.Join(r.dir, folders[0]))
		if err != nil {
			return nil, err
		}
		for _, info := range list {
			name := filepath.Join(folders[0], info.Name)
			if info.IsDir {
				folders = append(folders, name)
			} else if files[name], err = disk.ReadFile(r.fs, filepath.Join(r.dir, name)); err != nil {
				return nil, err
			}
		}
	}
	return files, nil
}
