package timeline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet/archive"
)

const (
	contentsFile = "afloat-copy.json"
	// wantedFile names a marker file, which asks the process that has the copy open to close it.
	wantedFile = contentsFile + ".wanted"
	// filePrefix and a number, which is never reused, make the name of each data file in a copy.
	filePrefix = "part-"
	// bufferBytes is how much a copy gathers in memory, over all groups, before it writes to their files.
	bufferBytes = 64 << 20
)

// errStaleCopy means that a copy cannot be updated, and must be rebuilt from the archive.
var errStaleCopy = errors.New("the local copy cannot be used")

// Copy is a local, unencrypted folder that holds every group as of one restore point of an archive, as a snapshot and
// the log that follows it.
//
// It can be rebuilt from the archive, and so is never synced. Its list of contents has a hash of each file, and is
// replaced last. After any error the Copy must be closed, and can then be opened again.
type Copy struct {
	dir  string
	lock io.Closer
	contents
	// buffers has the data that is yet to be appended to each file, and sizes has the offset at which it goes.
	buffers       map[string][]byte
	sizes         map[string]int64
	bufferedBytes int
}

type contents struct {
	// Cut is the restore point that the copy holds, or nil if the copy is empty.
	Cut    *Cut                      `json:"cut"`
	Hash   string                    `json:"hash"`
	Groups map[afloat.GroupID]*Files `json:"groups"`
	Named  uint64                    `json:"named"`
	// Promoted means that the copy's restore point is being put into service, so a standby must no longer update the
	// copy.
	Promoted bool `json:"promoted,omitempty"`
}

// Files describes one group in a [Copy]. Different builds exchange it, so no field may change its meaning.
type Files struct {
	// Saved describes the snapshot in the file State.
	Saved afloat.GroupBackup `json:"saved"`
	State string             `json:"state"`
	// The first LogBytes of the file Log hold the entries after the snapshot, in pages that are each prefixed with
	// their length. LogCRC is the CRC-32 of those bytes. The file may be missing if LogBytes is 0.
	Log      string `json:"log"`
	LogBytes int64  `json:"log_bytes"`
	LogCRC   uint32 `json:"log_crc"`
}

// OpenCopy opens and locks a copy's folder, and creates it if necessary. If another process holds the lock, the error
// matches [disk.ErrLocked].
func OpenCopy(dir string) (*Copy, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	c := &Copy{dir: dir, buffers: map[string][]byte{}, sizes: map[string]int64{}}
	if c.lock, err = disk.OS().Lock(dir); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	data, err := os.ReadFile(c.path(contentsFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = c.checkEmpty()
	}
	if err == nil && (json.Unmarshal(data, &c.contents) != nil || c.Cut == nil) {
		err = c.Clear()
	} else if err == nil {
		c.Cut.Hash, err = c.Hash, c.sweep()
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// AskForCopy asks the process that has the copy in dir open to close it. That process sees the request through
// [Copy.IsAskedFor].
func AskForCopy(dir string) error { return os.WriteFile(filepath.Join(dir, wantedFile), nil, 0o600) }

// IsAskedFor reports whether [AskForCopy] has been called since the last call of IsAskedFor. It is safe to call
// concurrently with any other method.
func (c *Copy) IsAskedFor() bool { return os.Remove(c.path(wantedFile)) == nil }

// MarkPromoted sets Promoted, and saves it in the folder.
func (c *Copy) MarkPromoted() error {
	c.Promoted = true
	return c.save()
}

// checkEmpty refuses a folder that holds other files, so that a copy never deletes files that are not its own.
func (c *Copy) checkEmpty() error {
	entries, err := os.ReadDir(c.dir)
	if err == nil && slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return e.Name() != "lost+found" && !strings.HasPrefix(e.Name(), contentsFile)
	}) {
		return fmt.Errorf("%s holds other files; name an empty folder", c.dir)
	}
	return err
}

// Close unlocks the folder, and leaves its files.
func (c *Copy) Close() error { return c.lock.Close() }

// Clear empties the copy.
func (c *Copy) Clear() error {
	c.contents = contents{Groups: map[afloat.GroupID]*Files{}}
	return c.save()
}

// ForgetIfDamaged reads all of the copy. If a file cannot be read or has changed, as one may have in a power cut, it
// returns the cause and sets Cut to nil. It deletes nothing, since the archive may be lost too: the files stay until
// [Copy.Update] has replaced them.
func (c *Copy) ForgetIfDamaged() error {
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, f := range c.Groups {
		all.Go(func() error {
			whole := c.withPaths(f)
			state, err := os.Open(whole.State)
			if err != nil {
				return err
			}
			return errors.Join(f.Saved.Copy(io.Discard, state), state.Close(), whole.ReadLog(func([]backend.Entry) error { return nil }))
		})
	}
	err := all.Wait()
	if err != nil {
		c.Cut = nil
	}
	return err
}

// Update brings the copy to the restore point (cut) target, which must be usable. It reads only what is new, unless the
// copy is at a later cut, is from another archive, or is older than target's snapshots. If it fails, the folder keeps
// its previous cut.
func (c *Copy) Update(ctx context.Context, store Store, opener archive.Opener, target *Cut) error {
	if c.Cut != nil && c.Cut.Hash == target.Hash {
		return nil
	}
	err := errStaleCopy
	if c.Cut != nil && c.Cut.ClusterID == target.ClusterID && c.Cut.Number < target.Number && c.Cut.Number >= target.needsAfter() {
		err = read(ctx, store, opener, c.Cut, target, c)
	}
	if errors.Is(err, errStaleCopy) {
		c.Groups = map[afloat.GroupID]*Files{}
		err = read(ctx, store, opener, nil, target, c)
	}
	if err == nil {
		err = c.flush()
	}
	if err != nil {
		return err
	}
	for group := range c.Groups {
		if target.Find(group) == nil {
			delete(c.Groups, group)
		}
	}
	c.Cut, c.Hash = target, target.Hash
	return c.save()
}

func (c *Copy) path(name string) string { return filepath.Join(c.dir, name) }

func (c *Copy) newName() string {
	c.Named++
	return filePrefix + strconv.FormatUint(c.Named, 10)
}

// save replaces the list of contents, and then deletes the files that it does not name.
func (c *Copy) save() error {
	data, err := json.Marshal(c.contents)
	if err == nil {
		err = os.WriteFile(c.path(contentsFile+".new"), data, 0o600)
	}
	if err == nil {
		err = os.Rename(c.path(contentsFile+".new"), c.path(contentsFile))
	}
	if err != nil {
		return err
	}
	return c.sweep()
}

func (c *Copy) sweep() error {
	named := map[string]bool{}
	for _, f := range c.Groups {
		named[f.State], named[f.Log] = true, true
	}
	entries, err := os.ReadDir(c.dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), filePrefix) && !named[e.Name()] {
			err = errors.Join(err, os.RemoveAll(c.path(e.Name())))
		}
	}
	return err
}

// write appends data to a file whose valid length is size. Any bytes beyond size are from an interrupted update, and
// are overwritten.
func (c *Copy) write(name string, size int64, data []byte) error {
	if _, begun := c.buffers[name]; !begun {
		c.sizes[name] = size
	}
	c.buffers[name], c.bufferedBytes = append(c.buffers[name], data...), c.bufferedBytes+len(data)
	if c.bufferedBytes < bufferBytes {
		return nil
	}
	return c.flush()
}

func (c *Copy) flush() error {
	for name, data := range c.buffers {
		f, err := os.OpenFile(c.path(name), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(data, c.sizes[name])
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	c.buffers, c.sizes, c.bufferedBytes = map[string][]byte{}, map[string]int64{}, 0
	return nil
}

func (c *Copy) beginSnapshot(group afloat.GroupID) {
	c.Groups[group] = &Files{State: c.newName(), Log: c.newName()}
}

func (c *Copy) addToSnapshot(group afloat.GroupID, data []byte) error {
	f := c.Groups[group]
	f.Saved.Bytes += int64(len(data))
	return c.write(f.State, f.Saved.Bytes-int64(len(data)), data)
}

func (c *Copy) endSnapshot(saved afloat.GroupBackup) { c.Groups[saved.Group].Saved = saved }

func (c *Copy) addEntries(group afloat.GroupID, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	f, page := c.Groups[group], appendPage(nil, encoded)
	f.LogBytes, f.LogCRC = f.LogBytes+int64(len(page)), crc32.Update(f.LogCRC, crc32.IEEETable, page)
	return c.write(f.Log, f.LogBytes-int64(len(page)), page)
}
