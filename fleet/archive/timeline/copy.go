package timeline

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// bufferBytes is how much a copy gathers in memory, over all groups, before it writes to their files.
const bufferBytes = 64 << 20

var (
	// ErrOtherCluster and ErrOlderCut mean that a [Copy] was left as it is, since the cut that it was to be brought to
	// would not replace what it holds.
	ErrOtherCluster = errors.New("correct --from, or name an empty folder")
	ErrOlderCut     = errors.New("the folder's later writes would be lost; correct --from, or name an empty folder")

	// errStaleCopy means that a copy cannot be updated, and must be rebuilt from the archive.
	errStaleCopy = errors.New("the local copy cannot be used")
)

// Copy is a local, unencrypted folder that holds every group as of one restore point of an archive, as a snapshot and
// the log that follows it.
//
// Its list of contents has a hash of each file, and is replaced last, so that it outlives a power cut. After any error
// the Copy must be closed, and can then be opened again.
type Copy struct {
	dir     string
	scratch bool
	lock    io.Closer
	contents
	// held and namedAtSave are Cut and Named as the folder has them.
	held        *Cut
	namedAtSave uint64
	// buffers has the data that is yet to be appended to each file, and sizes has the offset at which it goes.
	buffers       map[string][]byte
	sizes         map[string]int64
	bufferedBytes int
	unsynced      map[string]bool
	// unscrubbed has the groups that this pass of Scrub has yet to read, and scrubCredit is how many are due.
	unscrubbed  []afloat.GroupID
	scrubCredit float64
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
	// Since is the [Group.Since] of the archive's snapshot from which State was computed, or 0 in a folder of version
	// 0.1.0.
	Since uint64 `json:"since,omitempty"`
}

// ForgetIfDamaged reads all of the copy. If a file cannot be read or has changed, it
// returns the cause and sets Cut to nil. It deletes nothing, since the archive may be lost too: the files stay until
// [Copy.Update] has replaced them.
func (c *Copy) ForgetIfDamaged() error { return c.forgetIfDamaged(slices.Collect(maps.Keys(c.Groups))) }

// Scrub is [Copy.ForgetIfDamaged] for the next groups in turn. share is the part of all groups that has become due since
// the last call. A standby calls it while its archive can still replace what has rotted.
func (c *Copy) Scrub(share float64) error {
	c.scrubCredit += min(share, 1) * float64(len(c.Groups))
	var due []afloat.GroupID
	for ; c.scrubCredit >= 1 && len(c.Groups) > 0; c.scrubCredit-- {
		if len(c.unscrubbed) == 0 {
			c.unscrubbed = slices.Collect(maps.Keys(c.Groups))
		}
		due, c.unscrubbed = append(due, c.unscrubbed[0]), c.unscrubbed[1:]
	}
	return c.forgetIfDamaged(due)
}

func (c *Copy) forgetIfDamaged(groups []afloat.GroupID) error {
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range groups {
		f := c.Groups[group]
		if f == nil { // It was dissolved.
			continue
		}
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
// copy is from another archive, or is older than target's snapshots. It refuses a cut of another cluster, and an earlier
// one, even if the copy is damaged. If it fails, the folder keeps its previous cut.
func (c *Copy) Update(ctx context.Context, store Store, opener archive.Opener, target *Cut) error {
	switch held := c.held; {
	case held == nil:
	case held.ClusterID != target.ClusterID:
		return fmt.Errorf("%s is of cluster %q (%s), and %s is the archive of cluster %q (%s); %w",
			c.dir, held.Cluster, held.ClusterID, store, target.Cluster, target.ClusterID, ErrOtherCluster)
	case held.isLaterThan(target):
		return fmt.Errorf("%s has %s, and %s in %s is earlier: %w", c.dir, held, target, store, ErrOlderCut)
	case c.Cut != nil && c.Cut.Hash == target.Hash && c.Cut.ProgramsSince != 0:
		return nil
	}
	if err := Trace(ctx, store, c.Cut, target); err != nil {
		return err
	}
	err := errStaleCopy
	if c.Cut != nil && c.Cut.Number < target.Number && c.Cut.Number >= target.needsAfter() {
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
		c.unsynced[name] = true
	}
	c.buffers, c.sizes, c.bufferedBytes = map[string][]byte{}, map[string]int64{}, 0
	return nil
}

func (c *Copy) beginSnapshot(group afloat.GroupID, since uint64) {
	c.Groups[group] = &Files{State: c.newName(), Log: c.newName(), Since: since}
}

// goesOnWith is false if a program has come or gone since the snapshot from which the copy has computed a group's
// state, and the target has a later one.
func (c *Copy) goesOnWith(target *Cut, g *Group) bool {
	since := c.Groups[g.Group].Since
	return since >= g.Since || since >= target.ProgramsSince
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
