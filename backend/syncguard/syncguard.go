// Package syncguard helps the author of a backend to notice that its storage
// engine has lost synced commits, as many engines quietly do when their
// write-ahead log is damaged.
//
// It keeps two small files beside the engine's own. INSTANCE says whose folder
// this is, and that its creation finished. SYNCED says how many commits are
// known to have been durable. The backend counts its commits inside the engine,
// calls [Claim] before it opens the engine, [Folder.Recovered] with the count
// that the engine came back with, and [Folder.Raise] after each sync.
//
// SYNCED is written after each sync, but is not itself synced until the close or [Folder.Attest].
// It is therefore never ahead of the truth, exact unless power was lost, and
// costs no wait for the disk. The bytes are described in docs/internals/formats/pebble.md.
package syncguard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/onebit"
)

const (
	// StampMagic begins every record that [AppendStamp] writes.
	StampMagic = "AFLSTMP1"
	// StampBytes is the size of a record that [AppendStamp] writes.
	StampBytes = len(StampMagic) + 8 + 8 + crc32.Size
	// SyncedName is the file that records how much was synced.
	SyncedName = "SYNCED"

	instanceName = "INSTANCE"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// AppendStamp appends a stamp: a checksummed record that a backend instance has synced the given number of commits.
func AppendStamp(b []byte, instance, commits uint64) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint64(append(b, StampMagic...), instance)
	b = binary.BigEndian.AppendUint64(b, commits)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// DecodeStamp reads, from the front of b, the record of a backend's id and synced commits that [AppendStamp] wrote.
func DecodeStamp(b []byte) (instance, commits uint64, ok bool) {
	const sumAt = StampBytes - crc32.Size
	if len(b) < StampBytes || string(b[:len(StampMagic)]) != StampMagic ||
		binary.BigEndian.Uint32(b[sumAt:]) != crc32.Checksum(b[:sumAt], castagnoli) {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(b[len(StampMagic):]), binary.BigEndian.Uint64(b[len(StampMagic)+8:]), true
}

// Folder is a backend instance's folder, as [Claim] returns it. It is for one goroutine at a time.
type Folder struct {
	options backend.Options
	lock    io.Closer // nil if read-only
	file    disk.File // SYNCED; nil if read-only
	synced  uint64
}

// Claim locks the folder, unless it is only to be read, and checks that it is this backend instance's. With o.Create,
// it checks that the folder is empty instead.
func Claim(o backend.Options) (_ *Folder, err error) {
	if o.Create {
		if o.ReadOnly {
			return nil, errors.New("an instance cannot be created read-only")
		}
		if err := o.FS.MkdirAll(o.Dir); err != nil {
			return nil, err
		}
	} else if err := checkInstance(o); err != nil {
		return nil, err
	}
	f := &Folder{options: o}
	path := filepath.Join(o.Dir, SyncedName)
	defer func() {
		if err != nil {
			f.release()
		}
	}()
	if !o.ReadOnly {
		if f.lock, err = o.FS.Lock(o.Dir); err != nil {
			return nil, err
		}
	}
	if o.Create {
		if list, err := o.FS.List(o.Dir); err != nil {
			return nil, err
		} else if len(list) > 0 {
			return nil, fmt.Errorf("cannot create an instance in %s: it is not empty", o.Dir)
		}
		f.file, err = o.FS.Create(path)
		return f, err
	}
	data, err := disk.ReadFile(o.FS, path)
	if err != nil && !errors.Is(err, disk.ErrLasting) {
		return nil, missing(err)
	}
	err = nil
	// SYNCED is usually written without a sync, so a crash may have left garbage in it. An invalid stamp proves
	// nothing, and is ignored. So is one in a bad sector, once the store knows of that.
	if instance, commits, ok := DecodeStamp(data); ok && instance == o.Instance {
		f.synced = commits
	}
	if !o.ReadOnly {
		if f.file, err = o.FS.Edit(path); err == nil {
			err = o.FS.SyncDir(o.Dir) // its creator may have been killed just before this
		}
	}
	return f, err
}

func checkInstance(o backend.Options) error {
	path := filepath.Join(o.Dir, instanceName)
	data, err := disk.ReadFile(o.FS, path)
	if err != nil {
		return missing(err)
	}
	instance, _, ok := DecodeStamp(data)
	if !ok && o.Mend { // what it should hold is known, so one wrong bit leaves no doubt
		want := AppendStamp(nil, o.Instance, 0)
		if _, mended := onebit.Try(data[:min(len(data), StampBytes)], func() bool { return bytes.Equal(data, want) }); mended {
			return nil
		}
	}
	if !ok {
		return fmt.Errorf("%w: %s fails its checksum", backend.ErrDamaged, path)
	}
	return refuseOther(o, instance)
}

// RefuseOther fails if the folder is known to be another backend instance's. It is for a salvage, which goes on if
// INSTANCE is lost.
func RefuseOther(o backend.Options) error {
	data, err := disk.ReadFile(o.FS, filepath.Join(o.Dir, instanceName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if instance, _, ok := DecodeStamp(data); ok {
		return refuseOther(o, instance)
	}
	return nil
}

func refuseOther(o backend.Options, instance uint64) error {
	if instance != o.Instance {
		return fmt.Errorf("%w: %s holds instance %x, not %x", backend.ErrDamaged, o.Dir, instance, o.Instance)
	}
	return nil
}

func missing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %v", backend.ErrDamaged, err)
	}
	return err
}

// Synced returns how many commits are known to have been durable.
func (f *Folder) Synced() uint64 { return f.synced }

// Raise records in SYNCED that the given number of commits is durable. It does not sync that file.
func (f *Folder) Raise(commits uint64) error {
	if commits <= f.synced {
		return nil
	}
	f.synced = commits
	return f.write()
}

// Attest makes the last Raise durable, for a [backend.Attester].
func (f *Folder) Attest() error { return f.file.Sync() }

func (f *Folder) write() error {
	if f.file == nil {
		return nil
	}
	return disk.Overwrite(f.file, AppendStamp(make([]byte, 0, StampBytes), f.options.Instance, f.synced))
}

// Recovered completes an Open in which the engine recovered the given number of durable commits. It returns ErrDamaged
// if more were known to be synced, unless [backend.Options.Copies] makes up for them: call
// [backend.Options.CheckSequence] first. For a new backend instance it writes INSTANCE, and only from then on does the
// instance exist.
func (f *Folder) Recovered(commits uint64) error {
	o := f.options
	if commits < f.synced && len(o.Copies) == 0 {
		return fmt.Errorf("%w: %s holds %d commits, but %d were synced", backend.ErrDamaged, o.Dir, commits, f.synced)
	}
	f.synced = commits
	if err := f.write(); err != nil || o.ReadOnly || !o.Create && !o.Mend {
		return err
	}
	if err := o.FS.SyncDir(o.Dir); err != nil {
		return err
	}
	return f.Renew()
}

// Reread checks that the next [Claim] can read both files. It may overlap with any other call.
func (f *Folder) Reread() error {
	if err := checkInstance(f.options); err != nil {
		return err
	}
	synced, err := f.options.FS.Open(filepath.Join(f.options.Dir, SyncedName)) // Its content may be anything.
	if err != nil {
		return missing(err)
	}
	return synced.Close()
}

// Renew rewrites the file INSTANCE, in which damage would otherwise go unnoticed until the next Open. It may overlap
// with any other call.
func (f *Folder) Renew() error {
	o := f.options
	return disk.ReplaceFile(o.FS, filepath.Join(o.Dir, instanceName), AppendStamp(nil, o.Instance, 0))
}

// Close makes SYNCED durable if it can, and unlocks the folder.
func (f *Folder) Close() {
	if f.file != nil {
		_ = f.file.Sync() // an older count is still a true one
	}
	f.release()
}

func (f *Folder) release() {
	if f.file != nil {
		_ = f.file.Close()
	}
	if f.lock != nil {
		_ = f.lock.Close()
	}
}
