package pebble

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/afloat-raft/afloat/backend"
)

// A flush writes runs to value files (Pebble calls them blob files), and
// compactions then move only keys. Entries die in about the order of their
// birth, so those files mostly empty by themselves.
//
// Pebble v2.1.7 has two panics here, both on background goroutines. Its job for
// rewriting a value file panics on any failed read, so it is off, and
// sweeps do that work. And it panics on opening a value file that is
// missing or has a bad footer, so it is never left to find that out for itself.

const (
	valuesSuffix      = ".blob"
	valuesFooterBytes = 38
	// valuesDepth is how many value files a key range may be spread over.
	valuesDepth = 512
)

// valuePolicy is asked by each compaction just after it begins. Values are copied
// only into the bottom level: higher up they are young, and writes wait for them.
// Two that begin together may get each other's answer, which costs only time.
func (b *instance) valuePolicy() pebble.ValueSeparationPolicy {
	depth := valuesDepth
	if b.sweeper.copying.Load() && b.scheduler.toBottom.Load() {
		depth = 1
	}
	return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 64, MaxBlobReferenceDepth: depth, TargetGarbageRatio: 1}
}

// checkValueFiles makes sure that every value file in use exists. It runs before
// any write or compaction, so none is being made.
func (b *instance) checkValueFiles() error {
	list, err := b.options.FS.List(b.files.dir)
	if err != nil {
		return err
	}
	present := map[uint64]bool{}
	for _, info := range list {
		if number, err := strconv.ParseUint(strings.TrimSuffix(info.Name, valuesSuffix), 10, 64); err == nil {
			present[number] = true
		}
	}
	levels, err := b.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		for _, number := range table.GetBlobReferenceFiles() {
			if !present[uint64(number)] {
				return damagedValues(fmt.Sprintf("%06d%s", uint64(number), valuesSuffix), "is missing")
			}
		}
	}
	return classify(err)
}

// damagedValues makes an error that Pebble takes for a failed read.
func damagedValues(name, how string) error {
	return readError{fmt.Errorf("%w: %s %s", backend.ErrDamaged, name, how)}
}

// valuesFile is a value file, open for reading.
type valuesFile struct{ *file }

func (fsys *files) openValues(name string) (valuesFile, error) {
	f, err := fsys.openToRead(name)
	if errors.Is(err, fs.ErrNotExist) {
		return valuesFile{}, damagedValues(name, "is missing")
	} else if err == nil && f.size < valuesFooterBytes {
		_ = f.Close()
		return valuesFile{}, damagedValues(name, "is cut short")
	}
	return valuesFile{f}, err
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ReadAt checks the footer, which begins with its checksum, as Pebble reads it.
func (f valuesFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(p, offset)
	if err == io.EOF {
		return 0, damagedValues(f.name, "is cut short")
	}
	if err == nil && n == valuesFooterBytes && offset == f.size-valuesFooterBytes {
		const mask = 0xa282ead8 // as LevelDB stores its checksums
		if bits.RotateLeft32(crc32.Checksum(p[crc32.Size:], castagnoli), -15)+mask != binary.LittleEndian.Uint32(p) {
			return 0, damagedValues(f.name, "has a footer that fails its checksum")
		}
	}
	return n, err
}
