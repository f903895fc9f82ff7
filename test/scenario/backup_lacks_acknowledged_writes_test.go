package scenario

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// trailingDisk is one whose syncs wait while a test holds its lock.
type trailingDisk struct {
	disk.FS
	hold *testenv.RWMutex
}

type trailingFile struct {
	disk.File
	hold *testenv.RWMutex
}

func (d trailingDisk) Create(path string) (disk.File, error) { return d.wrap(d.FS.Create(path)) }
func (d trailingDisk) Edit(path string) (disk.File, error)   { return d.wrap(d.FS.Edit(path)) }

func (d trailingDisk) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return trailingFile{f, d.hold}, nil
}

func (f trailingFile) Sync() error {
	f.hold.RLock()
	defer f.hold.RUnlock()
	return f.File.Sync()
}

// A backup that reports no error must hold every write that was acknowledged before it began. It may fail instead.
func TestABackupThatSucceedsHoldsEveryWriteThatWasAcknowledgedBeforeIt(t *testing.T) {
	t.Parallel()
	// Each has ten more writes acknowledged, and returns the host to back up.
	for name, prepare := range map[string]func(*testing.T, *afloattest.Cluster, *testenv.RWMutex) afloat.HostID{
		"on a leader whose disk is a moment behind": func(t *testing.T, c *afloattest.Cluster, hold *testenv.RWMutex) afloat.HostID {
			hold.Lock()
			defer time.AfterFunc(500*time.Millisecond, hold.Unlock)
			write(t, c.Host(1).Group(1), 10)
			return 1
		},
		"on a follower that is cut off": func(t *testing.T, c *afloattest.Cluster, _ *testenv.RWMutex) afloat.HostID {
			c.Isolate(3)
			write(t, c.Host(1).Group(1), 10)
			return 3
		},
		"on a host whose volume is missing": func(t *testing.T, c *afloattest.Cluster, _ *testenv.RWMutex) afloat.HostID {
			write(t, c.Host(1).Group(1), 10)
			c.Kill(3)
			c.Wipe(3)
			c.Isolate(3)
			check(t, c.Start(3, oldBuild))
			return 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				var hold testenv.RWMutex
				c := startGroup(t, 3, 3, with(oldBuild, func(c *afloat.Config) {
					if c.ElectionTimeout, c.RequestTimeout = 4*time.Second, 5*time.Second; c.ID == 1 {
						c.FS = trailingDisk{disk.OS(), &hold}
					}
				}))
				write(t, c.Host(1).Group(1), 5)
				id := prepare(t, c, &hold)
				var backup bytes.Buffer
				if err := c.Host(id).Storage().BackupWith(&backup, []afloat.GroupID{1}); err != nil {
					t.Log("the backup says:", err)
					return
				}

				for _, id := range c.IDs() {
					c.Kill(id)
					c.Wipe(id)
				}
				check(t, afloat.ImportStore(afloat.Config{ID: id, Dir: c.Dir(id), RuntimeDir: afloattest.RuntimeDir(t), Release: oldBuild.Release}, "", &backup))
				check(t, c.Start(id, oldBuild))
				c.Accept(id)
				if err := c.Host(id).Group(1).Recover(c.Context()); err != nil {
					t.Fatalf("the backup succeeded, and the group cannot be restored from it: %v", err)
				}
				got, err := c.Host(id).Group(1).Read(c.Context(), nil)
				if check(t, err); binary.BigEndian.Uint64(got) != 15 {
					t.Errorf("the backup succeeded, and holds %d of the 15 writes that were acknowledged before it", binary.BigEndian.Uint64(got))
				}
			})
		})
	}
}

func TestABackupSaysSoIfTheHostMayLackAWholeGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Kill(3)
		c.Wipe(3)
		c.Isolate(3)
		check(t, c.Start(3, oldBuild))
		storage := c.Host(3).Storage()
		if err := storage.BackupWith(beforeWriting(func() { t.Error("a host of no cluster writes a backup") }), nil); err == nil {
			t.Error("the backup of a host of no cluster succeeds")
		}
		check(t, c.Host(3).Join(c.Host(1).ClusterID()))
		wantErr(t, storage.BackupWith(io.Discard, []afloat.GroupID{1}), afloat.ErrPartialBackup)
		check(t, c.Host(3).Accept(c.Context()))
		wantErr(t, storage.BackupWith(io.Discard, []afloat.GroupID{1}), afloat.ErrPartialBackup)

		c.Heal()
		c.WaitHealthy(1, 3)
		check(t, storage.BackupWith(io.Discard, []afloat.GroupID{1}))
		err := storage.BackupWith(io.Discard, []afloat.GroupID{1, 2})
		if wantErr(t, err, afloat.ErrPartialBackup); strings.Contains(err.Error(), "group 1") || !strings.Contains(err.Error(), "group 2") {
			t.Errorf("the error does not name group 2 alone: %v", err)
		}
	})
}

// Host 3 cannot tell the loss of group 2 from never having been in it. So there must be no way to take a backup without naming the groups.
func TestABackupIsPartialIfAnAcceptedStoreLacksOneOfItsGroups(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 5, 3, oldBuild)
		c.Create(2, "tally", 4, 5, 3)
		write(t, c.Leader(2), 3)
		c.Isolate(4, 5)
		restartEmpty(t, c, 3)
		c.WaitHealthy(1, 1, 2, 3)
		c.Accept(3)
		storage := c.Host(3).Storage()
		wantErr(t, storage.BackupWith(io.Discard, []afloat.GroupID{1, 2}), afloat.ErrPartialBackup)
		if guessing, ok := any(storage).(interface{ Backup(io.Writer) error }); ok && guessing.Backup(io.Discard) == nil {
			t.Error("a backup has succeeded without group 2")
		}
	})
}

// beforeWriting calls a function for each write, and discards the bytes.
type beforeWriting func()

func (f beforeWriting) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

func TestABackupNamesAGroupThatLeavesTheHostBeforeItsTurn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		c.Create(2, "tally")
		_, err := c.Leader(1).Propose(c.Context(), make([]byte, 4<<20)) // too much to be buffered until group 2 has been read
		check(t, err)
		err = c.Host(3).Storage().BackupWith(beforeWriting(sync.OnceFunc(func() {
			check(t, c.Host(1).Group(2).Change(c.Context(), afloat.Change{Remove: ids(3)}))
			c.Eventually("host 3 has deleted its replica", func() bool {
				_, err := c.Host(3).Group(2).Status(c.Context())
				return errors.Is(err, afloat.ErrNoReplica)
			})
			write(t, c.Leader(1), 1)
			check(t, c.Host(3).Storage().BackupWith(io.Discard, nil)) // by which that deletion is stored
		})), nil) // a group that the caller has not named counts too, if the host held it at the start
		if wantErr(t, err, afloat.ErrPartialBackup); !strings.Contains(err.Error(), "group 2") {
			t.Errorf("the error does not name group 2: %v", err)
		}
	})
}
