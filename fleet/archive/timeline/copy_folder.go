package timeline

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

// This file keeps the folder of a [Copy]. That may be the last copy of its cluster, so a file is deleted only once a
// durable list of contents names a whole set of others.

const (
	// contentsFile has the list of contents, and spareFile has the same, in case the first is damaged.
	contentsFile = "afloat-copy.json"
	spareFile    = contentsFile + ".spare"
	// wantedFile names a marker file, which asks the process that has the copy open to close it.
	wantedFile = contentsFile + ".wanted"
	// filePrefix and a number, which is never reused, make the name of each data file in a copy.
	filePrefix = "part-"
	// sumPrefix begins a list of contents, and is followed by the SHA-256 of all that comes after the hash. The lists
	// of version 0.1.0 have none.
	sumPrefix = `{"sha256":"`
	// syncsAtOnce lets the file system combine the syncs of many small files.
	syncsAtOnce = 32
)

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

// OpenCopy opens and locks a copy's folder, and creates it if necessary. If another process holds the lock, the error
// matches [disk.ErrLocked].
func OpenCopy(dir string) (*Copy, error) { return openCopy(dir, false) }

// OpenScratchCopy is like [OpenCopy], for a folder that is deleted after use. Its files are never synced.
func OpenScratchCopy(dir string) (*Copy, error) { return openCopy(dir, true) }

func openCopy(dir string, scratch bool) (*Copy, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	c := &Copy{dir: dir, scratch: scratch, buffers: map[string][]byte{}, sizes: map[string]int64{}, unsynced: map[string]bool{}}
	if c.lock, err = disk.OS().Lock(dir); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	if err := c.load(); err != nil {
		return nil, errors.Join(err, c.lock.Close())
	}
	return c, nil
}

func (c *Copy) load() error {
	entries, err := os.ReadDir(c.dir)
	if err != nil {
		return err
	}
	summed, firstErr := c.readContents(contentsFile)
	if firstErr != nil {
		switch _, spareErr := c.readContents(spareFile); {
		case spareErr == nil:
		case !slices.ContainsFunc(entries, isData):
			c.contents = contents{Groups: map[afloat.GroupID]*Files{}}
			if err := disk.OS().SyncDir(filepath.Dir(c.dir)); err != nil {
				return err
			}
			return c.save()
		case errors.Is(firstErr, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist):
			return fmt.Errorf("%s holds other files; name an empty folder", c.dir)
		default:
			return fmt.Errorf("the list of contents in %s cannot be read, so its files are left as they are; name an empty folder: %w", c.dir, firstErr)
		}
	}
	for _, e := range entries {
		c.Named = max(c.Named, partNumber(e.Name()))
	}
	if c.held, c.namedAtSave = c.Cut, c.Named; !summed { // Only a first list that matches its checksum can tell which files are unused.
		return nil
	}
	return c.sweep()
}

func isData(e fs.DirEntry) bool {
	return e.Name() != "lost+found" && !strings.HasPrefix(e.Name(), contentsFile)
}

func (c *Copy) readContents(name string) (summed bool, _ error) {
	data, err := os.ReadFile(c.path(name))
	if err != nil {
		return false, err
	}
	rest, summed := bytes.CutPrefix(data, []byte(sumPrefix))
	if summed {
		if sum, rest, _ := bytes.Cut(rest, []byte(`",`)); string(sum) != hashOf(rest) {
			return false, fmt.Errorf("%s does not match its checksum", name)
		}
	}
	var read contents
	if err := json.Unmarshal(data, &read); err != nil {
		return false, fmt.Errorf("%s: %w", name, err)
	}
	if read.Groups == nil || read.Cut == nil && len(read.Groups) > 0 ||
		read.Cut != nil && slices.ContainsFunc(read.Cut.Groups, func(g Group) bool { return read.Groups[g.Group] == nil }) {
		return false, fmt.Errorf("%s is incomplete", name)
	}
	if c.contents = read; c.Cut != nil {
		c.Cut.Hash = c.Hash
	}
	return summed, nil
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

// Close deletes the files of any change that was not saved, and unlocks the folder.
func (c *Copy) Close() error {
	return errors.Join(c.deleteParts(func(name string) bool { return partNumber(name) > c.namedAtSave }), c.lock.Close())
}

func (c *Copy) path(name string) string { return filepath.Join(c.dir, name) }

func partName(number uint64) string { return filePrefix + strconv.FormatUint(number, 10) }

// partNumber returns the number in a name that partName has made, and 0 for any other name.
func partNumber(name string) uint64 {
	if number, _ := strconv.ParseUint(strings.TrimPrefix(name, filePrefix), 10, 64); name == partName(number) {
		return number
	}
	return 0
}

func (c *Copy) newName() string {
	c.Named++
	return partName(c.Named)
}

// save makes the files durable, then replaces both lists of contents, and only then deletes the files that those do not
// name.
func (c *Copy) save() error {
	listed := c.contents
	if listed.Cut == nil { // The cut of a damaged copy is only hidden.
		listed.Cut = c.held
	}
	data, err := json.Marshal(listed)
	if err != nil {
		return err
	}
	data = fmt.Appendf(nil, `%s%s",%s`, sumPrefix, hashOf(data[1:]), data[1:])
	for _, name := range []string{spareFile, contentsFile} {
		if err := os.WriteFile(c.path(name+".new"), data, 0o600); err != nil {
			return err
		}
		c.unsynced[name+".new"] = true
	}
	if err := c.sync(); err != nil {
		return err
	}
	c.held, c.namedAtSave = listed.Cut, c.Named
	for _, name := range []string{spareFile, contentsFile} {
		if err := os.Rename(c.path(name+".new"), c.path(name)); err != nil {
			return err
		}
	}
	if err := c.sync(); err != nil {
		return err
	}
	return c.sweep()
}

// sync makes the folder, and the files that have changed, durable.
func (c *Copy) sync() error {
	defer clear(c.unsynced)
	if c.scratch {
		return nil
	}
	var all errgroup.Group
	all.SetLimit(syncsAtOnce)
	for name := range c.unsynced {
		all.Go(func() error {
			f, err := os.OpenFile(c.path(name), os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(f.Sync(), f.Close())
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return disk.OS().SyncDir(c.dir)
}

func (c *Copy) sweep() error {
	named := map[string]bool{}
	for _, f := range c.Groups {
		named[f.State], named[f.Log] = true, true
	}
	return c.deleteParts(func(name string) bool { return !named[name] })
}

func (c *Copy) deleteParts(chosen func(name string) bool) error {
	entries, err := os.ReadDir(c.dir)
	for _, e := range entries {
		if partNumber(e.Name()) != 0 && chosen(e.Name()) {
			err = errors.Join(err, os.RemoveAll(c.path(e.Name()))) // even after a failure
		}
	}
	return err
}
