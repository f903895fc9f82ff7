package replay

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/internal/store"
)

// source is one group in a backup: a snapshot, and a log after it.
type source struct {
	kind   string
	header backend.Snapshot
	last   uint64
	// open opens the snapshot's bytes, and entries returns at least one entry of a range.
	open    func() (io.ReadCloser, error)
	entries func(first, last uint64) ([]backend.Entry, error)
}

// loadBytes bounds the entries that are read at a time.
const loadBytes = 1 << 20

// openHostBackup unpacks what `afloat storage backup` has written into a folder, and returns its groups and the store to close afterwards.
func openHostBackup(path, dir string) (map[backend.GroupID]source, io.Closer, error) {
	backup, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer backup.Close()
	b, err := flat.Driver().Open(backend.Options{Dir: dir, Create: true, FS: disk.OS(), Bulk: disk.OS()})
	if err != nil {
		return nil, nil, err
	}
	if err := store.Unpack(backup, b); err != nil {
		return nil, b, fmt.Errorf("%s: %w", path, err)
	}
	replicas, err := b.Replicas()
	sources := map[backend.GroupID]source{}
	for i := range replicas {
		if r := &replicas[i]; r.Removed == 0 && r.Snapshot.Index > 0 {
			sources[r.Group] = source{
				kind: r.Kind, header: r.Snapshot, last: r.Last,
				open: func() (io.ReadCloser, error) {
					return io.NopCloser(&blobReader{backend: b, blob: backend.BlobID{Group: r.Group, Number: r.Snapshot.Blob}, left: r.Snapshot.Size}), nil
				},
				entries: func(first, last uint64) ([]backend.Entry, error) { return b.Entries(r.Group, first, last, loadBytes) },
			}
		}
	}
	return sources, b, err
}

// fleetBackupAt checks whether path is a folder that `afloat backup` has written, or one group's file in such a folder.
// If so, it returns the folder, and that group or 0.
func fleetBackupAt(path string) (folder string, only backend.GroupID) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return path, 0
	}
	if _, err := fmt.Sscanf(filepath.Base(path), "group-%d", &only); err == nil {
		if _, err := archive.Open(filepath.Dir(path)); !errors.Is(err, archive.ErrNone) {
			return filepath.Dir(path), only
		}
	}
	return "", 0
}

// openFleetBackup checks the files of a fleet's backup, and returns its groups.
//
// A backup's sample of a group's traffic begins a little after the group's state was saved. The entries in between are
// left out, as if their clients had never sent them. That does no harm, since both builds are given the same entries.
func openFleetBackup(folder string, only backend.GroupID) (map[backend.GroupID]source, error) {
	b, err := archive.Open(folder)
	if err != nil {
		return nil, err
	}
	sources := map[backend.GroupID]source{}
	for i := range b.Groups {
		g := b.Groups[i].GroupBackup
		if only != 0 && g.Group != only {
			continue
		}
		s := source{kind: g.Kind, last: g.Index, open: func() (io.ReadCloser, error) { return b.OpenGroup(g.Group) }}
		state, err := s.open()
		if err != nil {
			return nil, err
		}
		if err := errors.Join(g.Copy(io.Discard, state), state.Close()); err != nil {
			return nil, err
		}
		s.header = headerOf(g)
		if j := slices.IndexFunc(b.Traffic, func(t afloat.GroupBackup) bool { return t.Group == g.Group && t.Level == g.Level }); j >= 0 {
			if err := s.addTraffic(b, b.Traffic[j]); err != nil {
				return nil, err
			}
		}
		sources[g.Group] = s
	}
	return sources, nil
}

func headerOf(g afloat.GroupBackup) backend.Snapshot {
	return backend.Snapshot{Position: backend.Position{Index: g.Index, Term: g.Term}, Levels: backend.Levels{Active: g.Level, Pending: g.Level}, Blob: 1, Size: g.Bytes}
}

func (s *source) addTraffic(b *archive.Backup, sample afloat.GroupBackup) error {
	read, err := b.ReadTraffic(sample)
	log := make([]backend.Entry, len(read))
	for i, e := range read {
		log[i] = backend.Entry(e)
	}
	s.header.Index, s.last = sample.Index, sample.Index+uint64(len(log))
	s.entries = func(first, last uint64) ([]backend.Entry, error) {
		return log[first-sample.Index-1 : last-sample.Index], nil
	}
	return err
}

// blobReader reads a stored snapshot, chunk by chunk.
type blobReader struct {
	backend backend.Backend
	blob    backend.BlobID
	left    int64
	next    int
	chunk   []byte
}

func (b *blobReader) Read(p []byte) (n int, err error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if len(b.chunk) == 0 {
		b.chunk, err = b.backend.Chunk(b.blob, b.next)
		b.next++
	}
	n = copy(p, b.chunk)
	b.chunk, b.left = b.chunk[n:], b.left-int64(n)
	return n, err
}
