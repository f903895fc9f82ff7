// Package timeline keeps the continuous archive of a fleet in a folder or a bucket. An archive is a chain of consistent
// cuts, with the snapshots and the log that lead to each. The package writes, checks, prunes and fences an archive, and
// brings a local copy up to any cut. docs/internals/formats/archive.md gives the format.
//
// It assumes only that a [Store] creates an object atomically, durably and exclusively. No object is ever changed. A
// cut is written after all objects that it names, and under the next number. So the chain has one writer at a time, and
// never refers to a missing object. A reader verifies every byte against a hash in the chain, and every entry against
// the previous one, and refuses anything that does not match.
package timeline

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// Store holds an archive's objects, which have names of the form "folder/file". It is safe for concurrent use.
type Store interface {
	// Create creates an object atomically and durably. If the name exists, it changes nothing, and the error matches
	// [fs.ErrExist].
	Create(ctx context.Context, name string, data []byte) error
	// Read returns an object. If there is none, the error matches [fs.ErrNotExist].
	Read(ctx context.Context, name string) ([]byte, error)
	// List returns the full names of the objects in a folder, in order. It omits the names up to and including after,
	// which may be "".
	List(ctx context.Context, folder, after string) ([]string, error)
	// Delete deletes the named objects, and ignores names that do not exist.
	Delete(ctx context.Context, names []string) error
	// String says where the objects are, for messages.
	String() string
}

const cutsFolder, dataFolder = "cuts", "data"

// Folder is a [Store] in a folder, on a file system with hard links.
type Folder string

// MakeFolder creates the folders of an archive, unless they exist. No other call creates them, so a writer fails if its
// archive is deleted or unmounted.
func MakeFolder(path string) (Folder, error) {
	err := errors.Join(os.MkdirAll(filepath.Join(path, cutsFolder), 0o700), os.MkdirAll(filepath.Join(path, dataFolder), 0o700)) // even after a failure
	if err == nil {
		err = errors.Join(disk.OS().SyncDir(path), disk.OS().SyncDir(filepath.Dir(path))) // even after a failure
	}
	return Folder(path), err
}

// IsFolder reports whether a path is the folder of a continuous archive.
func IsFolder(path string) bool {
	_, err := os.Stat(filepath.Join(path, cutsFolder))
	return err == nil
}

func (f Folder) String() string { return string(f) }

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// Create implements [Store]. Its temporary file's name begins with the object's number, so that pruning also deletes
// the files that a crash has left.
func (f Folder) Create(_ context.Context, name string, data []byte) error {
	if _, err := os.Lstat(f.path(name)); err == nil { // This answer needs no room on the volume.
		return cmp.Or(disk.OS().SyncDir(filepath.Dir(f.path(name))), fs.ErrExist)
	}
	draft, err := os.CreateTemp(f.path(dataFolder), filepath.Base(name)+".unfinished-")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(archive.WriteSynced(draft, data), draft.Close()); err != nil {
		return err
	}
	err = os.Link(draft.Name(), f.path(name))
	if syncErr := disk.OS().SyncDir(filepath.Dir(f.path(name))); syncErr != nil { // An earlier attempt may have linked it, and not synced.
		return syncErr
	}
	return err
}

// Read implements [Store].
func (f Folder) Read(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(f.path(name))
}

// List implements [Store].
func (f Folder) List(_ context.Context, folder, after string) (names []string, err error) {
	dir, err := os.Open(f.path(folder))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	all, err := dir.Readdirnames(0) // The archiver lists a week's cuts after each new one, so only the few that it wants are sorted.
	for _, name := range all {
		if name = folder + "/" + name; name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// Delete implements [Store].
func (f Folder) Delete(_ context.Context, names []string) error {
	for _, name := range names {
		if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
