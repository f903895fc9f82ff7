package freshness

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

const (
	markMagic = "AFLOATM1"
	// voidMagic overwrites the start of a watermark file (the record in memory of how far the disk was synced) that was
	// restored together with the disk, and so proves nothing.
	voidMagic = "AFLOATX1"
)

// MarkName names the watermark file, in the runtime folder, that records how far a store's disk is synced. The name has
// the store's id and not its path. So a new store, created where a volume has failed to mount, does not overwrite the
// file of the store on that volume.
func MarkName(host backend.HostID, store uint64) string {
	return fileName(host, store, folder.MarkSuffix)
}

func fileName(host backend.HostID, store uint64, suffix string) string {
	return fmt.Sprintf("host-%d-%016x%s", host, store, suffix)
}

// AppendMark encodes a watermark, the record of how far the disk is synced, into the empty buffer b.
func AppendMark(b []byte, m record.Mark) []byte {
	return record.AppendNumbers(b, markMagic, m.Boot, m.Sequence, m.Generation, m.Mirrored)
}

// DecodeMark decodes what AppendMark has encoded. It reports false if b is torn or damaged.
func DecodeMark(b []byte) (record.Mark, bool) {
	n, ok := record.DecodeNumbers(b, markMagic, 4)
	if !ok {
		return record.Mark{}, false
	}
	return record.Mark{Boot: n[0], Sequence: n[1], Generation: n[2], Mirrored: n[3]}, true
}

// MarkFile keeps the watermark, a file in the memory-backed runtime folder that records how far the store's disk is
// synced, with the small files that go with it. The store advances the watermark after each sync and before the
// acknowledgement. Until Keep is called, that does nothing.
type MarkFile struct {
	// Folder is the memory-backed runtime folder, or nil if no watermark is kept. The store sets it before any other
	// call. After that only Renew replaces it.
	Folder folder.Runtime
	owner  *Owner
	// vmGeneration is the hypervisor's generation at this start, if hasVMGeneration. Both are set before the store serves.
	vmGeneration    uint64
	hasVMGeneration bool
	// acceptedLast says that this is the store which an operator has last confirmed as the host's real one, as
	// RecallAcceptance has found.
	acceptedLast bool

	mu   sync.Mutex
	name string
	file disk.File
	at   record.Mark // what the file holds
	buf  [48]byte
	// voided means that Void has been called, so the file is never written again.
	voided bool
	// missing means that the file was deleted, and that Renew has so far failed to make it again.
	missing bool
	closed  bool
	// acceptedID, unless 0, is the id of the store that an operator has confirmed last, for RememberAcceptance's file.
	acceptedID uint64
	// tallies and vm are the files with the transport's counters and the hypervisor's generation number (restored.go).
	// sealed has the counters as they were last saved, with their checksum.
	tallies, vm companion
	sealed      []byte
}

// NewMarkFile returns a MarkFile that has no folder yet.
func NewMarkFile(owner *Owner) *MarkFile {
	return &MarkFile{owner: owner, tallies: companion{suffix: TalliesSuffix}, vm: companion{suffix: VMSuffix}}
}

// nameWith names one of the store's files in the runtime folder.
func (f *MarkFile) nameWith(suffix string) string {
	r := f.owner.Record()
	return fileName(r.Host, r.ID, suffix)
}

// Read returns the watermark that the file holds, or nil if there is none that is intact. voided says that Void has
// invalidated the file. It fails with [disk.ErrLocked] if a copy of the store is running.
func (f *MarkFile) Read() (found *record.Mark, voided bool, err error) {
	b, err := folder.ReadFile(f.Folder, f.nameWith(folder.MarkSuffix))
	if err != nil {
		return nil, false, fmt.Errorf("read the mark: %w", err)
	}
	if m, ok := DecodeMark(b); ok {
		return &m, false, nil
	}
	return nil, bytes.HasPrefix(b, []byte(voidMagic)), nil
}

// Keep writes m to the watermark file, and holds the file open for Advance.
func (f *MarkFile) Keep(m record.Mark) error {
	if f.Folder == nil {
		return nil
	}
	// An existing watermark file is overwritten, and never emptied first. A crash in between would lose the evidence
	// that the disk is an old copy.
	name := f.nameWith(folder.MarkSuffix)
	file, err := f.Folder.Open(name, true)
	if errors.Is(err, disk.ErrLocked) {
		return err
	} else if err != nil {
		return fmt.Errorf("open the mark: %w; the runtime folder must be writable", err)
	}
	f.name, f.file, f.at = name, file, m
	if err := f.Advance(m); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(AppendMark(nil, m)))); err != nil {
		return fmt.Errorf("trim the mark: %w", err)
	}
	return nil
}

// Advance records that the disk is synced up to the given point. The counters never fall, and to.Mirrored is taken only
// together with a higher batch number.
func (f *MarkFile) Advance(to record.Mark) error {
	return f.change(func(m *record.Mark) {
		if m.Generation = max(m.Generation, to.Generation); to.Sequence > m.Sequence {
			m.Sequence, m.Mirrored = to.Sequence, to.Mirrored
		}
	})
}

// VouchFor records that both of the store's backends, which pair identifies, have been given every batch up to the
// number sequence. It changes nothing if the file already records a later batch. A pair of 0 withdraws the claim.
func (f *MarkFile) VouchFor(pair, sequence uint64) error {
	return f.change(func(m *record.Mark) {
		if m.Sequence <= sequence {
			m.Mirrored = pair
		}
	})
}

// change rewrites the watermark file with one small write, which killing the process cannot tear.
func (f *MarkFile) change(change func(*record.Mark)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil || f.voided {
		return nil
	}
	change(&f.at)
	if _, err := f.file.WriteAt(AppendMark(f.buf[:0], f.at), 0); err != nil {
		return fmt.Errorf("write the mark: %w", err)
	}
	return nil
}

// Void invalidates the record of how far the disk was synced, in a way that tells the next start that the machine was
// restored together with its memory.
func (f *MarkFile) Void() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.voided = true; f.file == nil {
		return nil
	}
	_, err := f.file.WriteAt([]byte(voidMagic), 0)
	return err
}

// Forget deletes the watermark file and the files that go with it, as a reboot would. The store must not be serving.
func (f *MarkFile) Forget() error {
	for _, suffix := range [...]string{folder.MarkSuffix, TalliesSuffix, VMSuffix} { // The mark goes first, since the others can refute it.
		if err := f.remove(suffix); err != nil {
			return err
		}
	}
	return f.RecallAcceptance(Unknown)
}

func (f *MarkFile) remove(suffix string) error {
	return ignoreAbsent(f.Folder.Remove(f.nameWith(suffix)))
}

// Rename moves the watermark file, and the files that go with it, to the names of the store's new id, after a peer has
// shown the disk to be an old copy. Under the former id, the watermark would make the newer copy of the disk look old
// if that came back.
func (f *MarkFile) Rename(formerID uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil || f.voided || f.closed {
		return nil
	}
	name := f.nameWith(folder.MarkSuffix)
	file, err := f.Folder.Open(name, true)
	if errors.Is(err, fs.ErrNotExist) { // The folder was deleted, and Renew makes it again.
		f.name = name
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(AppendMark(nil, f.at), 0)
	err = errors.Join(err, f.file.Close(), ignoreAbsent(f.Folder.Remove(f.name))) // even after a failure
	f.name, f.file = name, file
	for _, c := range f.companions() {
		c.abandon()
		_ = f.Folder.Remove(fileName(f.owner.Record().Host, formerID, c.suffix)) // it is empty, or was never written
	}
	f.renewCompanions()
	return err
}

// Renew recreates the watermark file, and the real runtime folder dir, if either was deleted or moved while the store
// is open. systemd-logind, for one, deletes a user's files in /dev/shm when that user logs out. The new file is as true
// as the old one: it is written from memory, under the lock that each acknowledgement waits for.
//
// The caller keeps all others from using Folder meanwhile. closeOthers closes their files in it, just before it is
// replaced.
func (f *MarkFile) Renew(dir string, closeOthers func() error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil || f.voided || f.closed {
		return
	}
	defer f.renewCompanions()
	if !f.Folder.Lost(f.name) {
		return
	}
	err := f.replaceFolder(dir, closeOthers)
	if err == nil {
		f.writeAcceptance()
		f.owner.Log.Warn("the mark was deleted, and has been made again; keep other programs from cleaning the runtime folder, "+
			"such as systemd-logind with RemoveIPC", "folder", dir)
	} else if !f.missing {
		f.owner.Log.Warn("the mark was deleted, and cannot be made again yet; until it is, a restart counts as a reboot", "err", err)
	}
	f.missing = err != nil
}

// replaceFolder opens the runtime folder anew, and moves the watermark file there. The caller holds mu.
func (f *MarkFile) replaceFolder(dir string, closeOthers func() error) error {
	next, err := folder.OpenPrivate(dir, f.owner.Dir, true)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	content := AppendMark(nil, f.at)
	file, err := next.Open(f.name, true)
	if err != nil { // A copy of the store may have locked it.
		return errors.Join(err, next.Close())
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Truncate(int64(len(content)))
	}
	if err == nil {
		// The former file is emptied, since it may only have been moved. If it came back, it would show an older disk
		// to be current.
		err = f.file.Truncate(0)
	}
	if err != nil {
		return errors.Join(err, next.Remove(f.name), next.Close()) // even after a failure
	}
	_ = errors.Join(closeOthers(), f.file.Close(), f.Folder.Close()) // nothing reads them again
	for _, c := range f.companions() {
		c.abandon()
	}
	f.Folder, f.file = next, file
	return nil
}

// Close closes the files. The caller closes Folder afterwards, which releases the lock on the watermark file.
func (f *MarkFile) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	for _, file := range []disk.File{f.file, f.tallies.file, f.vm.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
