// Package machinetest checks that a kind of state machine keeps Afloat's rules. It works for any kind, in memory or on disk,
// and needs no cluster.
//
// It draws a history of commands, and applies them one at a time. That run is the reference. It then applies the same history
// in the other ways that a replica may meet it, and demands the same results and the same state:
//
//   - once more, in the same way;
//   - in batches that are cut elsewhere;
//   - through snapshots, which are written while later commands are applied, and restored over an older state or none;
//   - through restarts, and power cuts at any point, also within Apply, Sync and Restore;
//   - with an old build and a new one, which take over each other's files and snapshots.
package machinetest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// Suite says what to check. Build and Command are required.
type Suite struct {
	// Build is the build under test. Its history begins at the kind's MinLevel, and rises to its Level.
	Build Build
	// Old, unless nil, is the build that Build replaces in a rollout. The two must agree at Old's highest level.
	Old Build
	// Command generates a random command, using no randomness but its argument. A command whose Level is not active yet
	// is skipped. Use few keys and ids, so that commands affect each other.
	Command func(*rand.Rand) afloat.Request
	// Histories is the number of random histories, and Length the number of commands in each. The defaults are 5 and
	// 200.
	Histories, Length int
	// MaxPause is the most time that passes between two timed commands. The default is an hour. Most pauses are much shorter.
	MaxPause time.Duration
}

// Build does what one build of an application does when its process starts: it opens what its
// groups share, and returns its kind. The closer, which may be nil, is called when that process ends.
type Build func(Disk) (afloat.Kind, io.Closer, error)

// Disk is where a build keeps its files.
type Disk struct {
	// Dir is an existing folder, both in FS and on the real disk.
	Dir string
	// FS is a simulated disk, which loses some or all unsynced writes in a power cut. A build that uses the real disk
	// instead loses only its memory, and only between calls or while Restore reads. The check then still finds a stamp
	// that is ahead of the state or behind it, but not a missing fsync.
	FS disk.FS
}

// Run checks a kind, and fails the test with the first rule that it breaks.
func Run(t testing.TB, s Suite) {
	t.Helper()
	if err := s.Check(t.TempDir()); err != nil {
		t.Fatal(err)
	}
}

// Check is [Run] for a caller that wants the error. It keeps its files in the given folder.
func (s Suite) Check(dir string) error {
	if s.Build == nil || s.Command == nil {
		return errors.New("machinetest: a Suite needs Build and Command")
	}
	s.Length, s.MaxPause = cmp.Or(s.Length, 200), cmp.Or(s.MaxPause, time.Hour)
	for seed := range uint64(cmp.Or(s.Histories, 5)) {
		c := &check{Suite: s, dir: dir, random: rand.New(rand.NewPCG(seed, 0))}
		if err := c.run(); err != nil {
			return fmt.Errorf("history %d, %s: %w", seed, c.doing, err)
		}
	}
	return nil
}
