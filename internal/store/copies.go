package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// After a power loss, a damaged last batch looks like one that was never synced. A stamp, which records that the batch
// was synced, can tell the two apart, but it must wait for the batch's sync. A copy of the batch need not wait. If the
// copy is intact, a start restores the batch from it (mend.go), and restoring a batch that was never acknowledged is
// harmless. If the copy is torn, the batch was not acknowledged. Like a stamp, this fails only if both files are
// damaged.
//
// So the writer syncs a copy concurrently with the log, and a write waits for one sync. For a large batch a stamp is
// cheaper, and goes into the same file. Two files are used in turn, so that a torn copy leaves the previous one intact.
// Each copy also shows that all earlier batches were synced, which is how wider damage is noticed. The copies serve the
// rollback mirror too, and lie outside the primary's folder so that they survive its loss. test/spec/switch.pml is a
// model, and docs/internals/formats/store.md has the bytes.

const (
	copyMagic = "AFLOATQ1"
	// mostCopiedBytes is the largest batch that is also saved to a backup file. Writing that much takes a disk about as
	// long as a sync does.
	mostCopiedBytes = 128 << 10
	// stateBytes is about the size of a group's state.
	stateBytes = 256
)

// batchCopy is the content of one of the two backup files: a copy of a batch, or only a stamp, which records that the
// batch was synced.
type batchCopy struct {
	backend.Batch
	// wayBack is the id of the backend, kept for a rollback, that also syncs this batch and relies on this file as the
	// record of that sync. It is 0 if there is none.
	wayBack uint64
	// stamp means that the batch was synced before this was written, and that its updates are left out.
	stamp bool
}

// encode returns the file's bytes, in b's memory. The checksum is xxHash, since entries may hold CRCs of their own,
// which could hide a torn write from another CRC.
func (c *batchCopy) encode(b []byte, authority uint64) []byte {
	b = append(append(b[:0], 0, 0, 0, 0), copyMagic...)
	b = field.AppendUint(field.AppendUint(field.AppendUint(b, authority), c.wayBack), c.Sequence)
	b = field.AppendUint(field.AppendBool(b, c.stamp), len(c.Updates))
	for i := range c.Updates {
		u := &c.Updates[i]
		var state []byte
		if u.State != nil {
			state = backend.AppendState(nil, u.State)
		}
		b = field.AppendUint(field.AppendBool(field.AppendUint(b, u.Group), u.Erase), u.Cut)
		b = field.AppendUint(field.AppendBytes(b, state), len(u.Entries))
		for j := range u.Entries {
			b = backend.AppendEntry(b, &u.Entries[j])
		}
	}
	binary.BigEndian.PutUint32(b, uint32(len(b)))
	return binary.BigEndian.AppendUint64(b, xxhash.Sum64(b))
}

// decodeCopy decodes a batch's backup file, which must belong to the backend whose id is authority. It ignores bytes
// after the checksum, which are left from an earlier, longer copy.
func decodeCopy(b []byte, authority uint64) (c batchCopy, whole bool) {
	const bodyAt, sumBytes = 4 + len(copyMagic), 8
	if len(b) < bodyAt+sumBytes {
		return c, false
	}
	end := int64(binary.BigEndian.Uint32(b))
	if end < int64(bodyAt) || end > int64(len(b)-sumBytes) || xxhash.Sum64(b[:end]) != binary.BigEndian.Uint64(b[end:]) || string(b[4:bodyAt]) != copyMagic {
		return c, false
	}
	in := field.NewReader(b[bodyAt:end])
	if in.Uint() != authority {
		return c, false
	}
	c.wayBack, c.Sequence, c.stamp = in.Uint(), in.Uint(), in.Bool()
	for range in.Count(5) {
		c.Updates = append(c.Updates, readUpdate(&in))
	}
	return c, in.End() == nil
}

func readUpdate(in *field.Reader) backend.Update {
	u := backend.Update{Group: backend.GroupID(in.Uint()), Erase: in.Bool(), Cut: in.Uint()}
	var err error
	if encoded := in.Bytes(); len(encoded) > 0 {
		u.State = new(backend.State)
		*u.State, err = backend.DecodeState(encoded)
	}
	u.Entries = make([]backend.Entry, in.Count(1))
	rest := in.Rest()
	for i := 0; i < len(u.Entries) && err == nil; i++ {
		u.Entries[i], rest, err = backend.DecodeEntry(rest)
	}
	if *in = field.NewReader(rest); err != nil {
		in.Fail()
	}
	return u
}

// copyPaths names the two files in which a backend's latest batches are backed up in turn. The first is for even batch
// numbers.
type copyPaths [2]string

func copyPathsOf(p record.Place, storeDir string) copyPaths {
	stem := filepath.Join(cmp.Or(p.Parent, storeDir), fmt.Sprintf("COPY-%016x", p.Instance))
	return copyPaths{stem + ".0", stem + ".1"}
}

// remove durably deletes both files.
func (paths copyPaths) remove(fsys disk.FS) error {
	first, second := fsys.Remove(paths[0]), fsys.Remove(paths[1])
	if err := cmp.Or(ignoreAbsent(first), ignoreAbsent(second)); err != nil {
		return err
	}
	return ignoreAbsent(fsys.SyncDir(filepath.Dir(paths[0])))
}

// removeCopies deletes the batch backup files of a backend that has been deleted.
func (s *Store) removeCopies(p record.Place) error {
	if !s.current().KeepsCopies() {
		return nil
	}
	return copyPathsOf(p, s.options.Dir).remove(s.fs)
}

// readCopies returns the intact content of the batch backup files that a primary backend has left, oldest first. If
// the error matches [folder.ErrBadSector], it still returns what the other file holds.
func (s *Store) readCopies(authority record.Place) (copies lastCopies, lost error) {
	if !s.current().KeepsCopies() {
		return nil, nil
	}
	for _, path := range copyPathsOf(authority, s.options.Dir) {
		b, err := s.readEvidence(path)
		if errors.Is(err, folder.ErrUnread) {
			return nil, err
		}
		lost = errors.Join(lost, err)
		if c, whole := decodeCopy(b, authority.Instance); whole {
			copies = append(copies, c)
		} else if b != nil && len(bytes.Trim(b, "\x00")) == 0 {
			copies = append(copies, batchCopy{stamp: true})
		}
	}
	slices.SortFunc(copies, func(a, b batchCopy) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return copies, lost
}

// copier backs up each batch of the primary backend in one of two files, so that a damaged last batch can be restored.
// Only the writer uses it while that backend is the primary.
type copier struct {
	fs        disk.FS
	paths     copyPaths
	authority uint64

	// files are nil until open is called, and sizes say how much of each has been written and synced.
	files  [2]disk.File
	sizes  [2]int
	buffer []byte
	beside sideBySide
}

// open creates the two backup files, or empties them. Everything that they held must already be synced in the primary
// backend, and counted in the STORE file. They are emptied so that a copy in a bad sector cannot reappear
// after its number has been given to another batch.
func (c *copier) open(roomIsShort bool) (err error) {
	if c.files[1] != nil {
		return nil
	}
	for i := 0; i < len(c.files) && err == nil; i++ {
		if c.files[i], err = c.fs.Edit(c.paths[i]); errors.Is(err, fs.ErrNotExist) {
			c.files[i], err = c.fs.Create(c.paths[i])
		} else if err == nil {
			if err = c.files[i].Truncate(0); err == nil {
				err = c.files[i].Sync()
			}
		}
		if err == nil && !roomIsShort && disk.Overlaps(c.files[i]) {
			_ = c.files[i].Allocate(mostCopiedBytes) // A file that grows a page at a time is scattered, and each copy then takes several operations.
		}
	}
	if err == nil {
		err = c.fs.SyncDir(filepath.Dir(c.paths[0]))
	}
	if err != nil {
		c.close()
		return fmt.Errorf("make the files for the last batches: %w", err)
	}
	return nil
}

// takes reports whether a batch is small enough to be copied. While the disk is nearly full, a copy must also fit in
// the file's current size.
func (c *copier) takes(batch backend.Batch, limit int, roomIsShort bool) bool {
	bytes := 0
	for i := 0; i < len(batch.Updates) && bytes <= limit; i++ {
		u := &batch.Updates[i]
		if bytes += 16 + entryBytes(u.Entries); u.State != nil {
			bytes += stateBytes + entryBytes(u.State.Changes)
		}
	}
	return bytes <= limit && (!roomIsShort || bytes <= c.sizes[batch.Sequence%2])
}

// prepare returns the write for a copy, which is valid until the next call.
func (c *copier) prepare(content batchCopy) disk.Write {
	turn := content.Sequence % 2
	c.buffer = content.encode(c.buffer, c.authority)
	if disk.Overlaps(c.files[turn]) { // To write part of a page the kernel may have to read it, which a bad sector prevents.
		c.buffer = append(c.buffer, make([]byte, -len(c.buffer)&(disk.PageBytes-1))...)
	}
	return disk.Write{File: c.files[turn], Bytes: c.buffer}
}

// noteSize records the file's new size if the last prepared copy was saved, and returns err.
func (c *copier) noteSize(sequence uint64, err error) error {
	if err == nil {
		c.sizes[sequence%2] = max(c.sizes[sequence%2], len(c.buffer))
	}
	return err
}

func (c *copier) save(content batchCopy) error {
	return c.noteSize(content.Sequence, c.prepare(content).Save())
}

// stamp records that a batch has been synced by the primary backend, and also by the second backend with the id
// wayBack, unless that is 0.
func (c *copier) stamp(sequence, wayBack uint64) error {
	return c.save(batchCopy{Batch: backend.Batch{Sequence: sequence}, wayBack: wayBack, stamp: true})
}

// saveBeside saves a batch's backup copy while it calls log, and fails if either does. Without overlap the two run one
// after the other, in alternating order, so that a crash can leave either ahead. Both always run, as they do
// with overlap.
func (c *copier) saveBeside(content batchCopy, overlap bool, log func() error) error {
	if !overlap {
		if content.Sequence/2%2 == 0 { // the order of the two backends alternates by the lowest bit, so this uses the next
			return cmp.Or(c.save(content), log())
		}
		return cmp.Or(log(), c.save(content)) // even after a failure
	}
	return c.noteSize(content.Sequence, c.beside.save(c.prepare(content), log))
}

func (c *copier) close() {
	c.beside.close()
	for _, f := range c.files {
		if f != nil {
			_ = f.Close() // each write was synced
		}
	}
	*c = copier{fs: c.fs, paths: c.paths, authority: c.authority, beside: c.beside}
}

// discard deletes the batch backup files of a former primary backend. It must be called before that backend is written
// as the second one, since its batch number can then fall below those in the files.
func (c *copier) discard() error {
	c.close()
	return c.paths.remove(c.fs)
}
