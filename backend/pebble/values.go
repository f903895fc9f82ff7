package pebble

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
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
func (b *instance) checkValueFiles() error {
	list, err := b.options.FS.List(b.files.dir)
	if err != nil {
		return err
	}
	present := map[string]bool{}
	for _, info := range list {
		present[info.Name] = true
	}
	levels, err := b.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		for _, number := range table.GetBlobReferenceFiles() {
			if name := fmt.Sprintf("%06d%s", uint64(number), valuesSuffix); !present[name] && !b.wasRewritten(uint64(number), present) {
				return fmt.Errorf("%w: %s is missing", backend.ErrDamaged, name)
			}
		}
	}
	return classify(err)
}

// wasRewritten reports whether a value file is needed no more, or another that is present holds its contents. Only stock
// Pebble rewrites one, and nothing but Pebble's description of its tree tells of that.
func (b *instance) wasRewritten(id uint64, present map[string]bool) bool {
	pin, err := b.db.NewIter(nil) // the description takes no hold on the tree, which a deletion may replace meanwhile
	if err != nil {
		return false
	}
	defer pin.Close()
	_, rest, needed := strings.Cut(b.db.DebugString(), fmt.Sprintf("B%06d physical:{", id))
	number, _, _ := strings.Cut(rest, " ")
	return !needed || present[number+valuesSuffix]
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
