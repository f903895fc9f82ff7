package pebble

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"

	"github.com/afloat-raft/afloat/backend"
)

// With Pebble's value separation, a flush writes entries to value files (Pebble
// calls them blob files), and compactions move only keys. So no compaction reads an
// entry that has been dropped, and a damaged entry can be replaced by a snapshot.
// In a table it would fail every compaction of that table, and cost the instance.
//
// Pebble v2.1.7 has two panics here, both on its own goroutines. Its job for
// rewriting a value file panics on a failed read, so it is off, and sweeps do that
// work. And it panics on opening a damaged value file, so it is never given one.

const (
	valuesSuffix = ".blob"
	// valuesDepth is how many value files a range of keys may be spread over before a compaction copies its values.
	valuesDepth = 4096
)

// valuePolicy is asked by each compaction as it begins. Values are copied only into
// the bottom level: higher up they are young, and writes wait for them. A compaction
// that gets the answer meant for another costs only time.
func (b *instance) valuePolicy() pebble.ValueSeparationPolicy {
	depth := valuesDepth
	if b.sweeper.copying.Load() && b.sweeper.toBottom.Load() {
		depth = 1
	}
	return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 32, MaxBlobReferenceDepth: depth, TargetGarbageRatio: 1}
}

// checkValueFiles makes sure that every value file in use exists, as Pebble does only for tables.
//
// Stock Pebble may have rewritten one under a higher number, and its interface does not say which. So a later
// file that no table names may stand in for a missing one. If that is wrong, the damage is found when it is read.
func (b *instance) checkValueFiles() error {
	list, err := b.options.FS.List(b.files.dir)
	if err != nil {
		return err
	}
	levels, err := b.db.SSTables()
	if err != nil {
		return classify(err)
	}
	missing := map[uint64]bool{}
	for _, table := range slices.Concat(levels...) {
		for _, number := range table.GetBlobReferenceFiles() {
			missing[uint64(number)] = true
		}
	}
	var unnamed []uint64
	for _, info := range list {
		digits, isValues := strings.CutSuffix(info.Name, valuesSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isValues && err == nil {
			if !missing[number] {
				unnamed = append(unnamed, number)
			}
			delete(missing, number)
		}
	}
	slices.Sort(unnamed)
	for _, number := range slices.Sorted(maps.Keys(missing)) {
		standIn, _ := slices.BinarySearch(unnamed, number)
		if standIn == len(unnamed) {
			return fmt.Errorf("%w: %06d%s is missing", backend.ErrDamaged, number, valuesSuffix)
		}
		unnamed = unnamed[standIn+1:]
	}
	return nil
}

// tryValueFile opens a value file with Pebble's own reader. It reports damage as a
// failed read, which Pebble passes on without a panic.
func (fsys *files) tryValueFile(name string) error {
	f, err := fsys.open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return readError{classify(err)}
	} else if err != nil {
		return err
	}
	defer f.Close()
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if err != nil {
		return readError{classify(err)}
	}
	return nil
}
