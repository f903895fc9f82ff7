package pebble

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat/backend"
)

// openAfterTrial first opens the backend instance read-only, which changes nothing, and only then for writing. Pebble's
// recovery replaces its log and its manifest with as much as it could read of them, and only afterwards can the commits
// be counted. Without the trial, an instance that is refused for missing commits would already have lost everything
// after the damage, which a salvage needs.

func openAfterTrial(o backend.Options, s settings) (*instance, error) {
	read := readings{}
	if !o.Create && !o.ReadOnly {
		if err := tryOpen(o, s, read); err != nil {
			return nil, err
		}
	}
	return open(o, s, read)
}

func tryOpen(o backend.Options, s settings, read readings) error {
	// A read-only Open takes no locks, so they are taken here. Otherwise the trial would mistake another program's
	// changes for damage.
	for _, path := range []string{o.Dir, filepath.Join(o.Dir, "db", "LOCK")} {
		if lock, err := o.FS.Lock(path); err == nil {
			defer lock.Close()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	o.ReadOnly = true
	b, err := open(o, s, read)
	if err == nil {
		b.release()
	}
	return err
}

// readings has the checksum of each piece of a log or a manifest that was read. Only Open reads those files.
type readings map[reading]uint32

type reading struct {
	name   string
	offset int64
}

// check records the checksum of a piece, and fails if an earlier read of the same piece gave other bytes. The trial
// would then prove nothing about the real Open.
func (r readings) check(name string, offset int64, piece []byte) error {
	if filepath.Ext(name) != ".log" && !strings.HasPrefix(filepath.Base(name), "MANIFEST-") {
		return nil
	}
	at, sum := reading{name, offset}, crc32.ChecksumIEEE(piece)
	if before, again := r[at]; again && before != sum {
		return fmt.Errorf("two reads of %s from byte %d gave different bytes; nothing was lost, but check the disk", name, offset)
	}
	r[at] = sum
	return nil
}
