package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

func TestFilesThatGoBeyondANewOrOldStoreAreRefilledIfTheyAreDistrusted(t *testing.T) {
	for name, restored := range map[string]bool{"a new store": false, "an old store": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, copied := startOwnDisks(t), t.TempDir()
				build := c.build
				build.Configure = func(config *afloat.Config) {
					c.build.Configure(config)
					config.DistrustFiles = true
				}
				c.Stop(3)
				check(t, os.CopyFS(copied, os.DirFS(c.Dir(3))))
				check(t, c.Start(3, build))
				write(t, c.Leader(1), 1)
				c.count++
				wantCount(t, c.Host(3).Group(1), c.count)
				for _, id := range c.IDs() {
					check(t, c.Host(id).Group(1).Snapshot(t.Context()))
				}
				c.Restart(3, build)
				wantCount(t, c.Host(3).Group(1), c.count)

				c.Stop(3)
				c.disks[3].save(99, c.disks[3].stamp)
				if c.Wipe(3); restored {
					check(t, os.CopyFS(c.Dir(3), os.DirFS(copied)))
				}
				check(t, c.Start(3, build))
				if c.wantWhole(t, 3); !slices.Equal(c.disks[3].aside, []uint64{99}) {
					t.Fatalf("the files that were set aside have the counts %v", c.disks[3].aside)
				}
			})
		})
	}
}

// restoreBehindWrongFiles leaves host 3 stopped, on an old copy of its store and with newer files that hold a wrong count.
// On the second build its log can catch up, while those files stay unopened.
func restoreBehindWrongFiles(t *testing.T, reboots bool) (c *ownDisks, build, cannotOpen afloattest.Build) {
	t.Helper()
	c, copied := startOwnDisks(t), t.TempDir()
	build, cannotOpen = c.build, c.build
	build.Configure = func(config *afloat.Config) {
		c.build.Configure(config)
		config.DistrustFiles = true
	}
	cannotOpen.Configure = func(config *afloat.Config) {
		build.Configure(config)
		config.Kinds[0].Open = func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
			return nil, afloat.Stamp{}, errors.New("the volume is not there yet")
		}
	}
	c.Stop(3)
	check(t, os.CopyFS(copied, os.DirFS(c.Dir(3))))
	check(t, c.Start(3, build))
	write(t, c.Leader(1), 1)
	c.count++
	wantCount(t, c.Host(3).Group(1), c.count)
	check(t, c.Host(3).Group(1).Snapshot(t.Context()))

	c.Stop(3)
	c.disks[3].save(99, c.disks[3].stamp)
	check(t, os.RemoveAll(c.Dir(3)))
	check(t, os.CopyFS(c.Dir(3), os.DirFS(copied)))
	if reboots {
		c.Reboot(3)
	}
	return c, build, cannotOpen
}

func TestFilesThatGoBeyondAnOldStoreAreRefilledThoughItHasCaughtUpAndRestarted(t *testing.T) {
	for name, reboots := range map[string]bool{"its mark shows its age": false, "a peer does": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, build, cannotOpen := restoreBehindWrongFiles(t, reboots)
				check(t, c.Start(3, cannotOpen))
				last := statusOf(t, c.Leader(1)).Last
				c.Eventually("the old store has caught up", func() bool {
					st := statusOf(t, c.Host(3).Group(1))
					return st.Last >= last && st.Standing == status.Proven
				})
				for range 2 { // The second start must keep the files that the first has made.
					c.Restart(3, build)
					if c.wantWhole(t, 3); !slices.Equal(c.disks[3].aside, []uint64{99}) {
						t.Fatalf("the files that were set aside have the counts %v", c.disks[3].aside)
					}
					check(t, c.Host(3).Group(1).Snapshot(t.Context()))
					c.Eventually("the store no longer calls the log old", func() bool {
						note, err := c.Host(3).Storage().Note("afloat-old-logs")
						return err == nil && string(note) == "{}"
					})
				}
			})
		})
	}
}

func TestFilesThatGoBeyondAnOldStoreAreRefilledThoughItsNoteCouldNotBeWritten(t *testing.T) {
	for name, reboots := range map[string]bool{"its mark shows its age": false, "a peer does": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c, build, cannotOpen := restoreBehindWrongFiles(t, reboots)
				obstacle := filepath.Join(c.Dir(3), "notes", "afloat-old-logs.tmp")
				check(t, os.MkdirAll(obstacle, 0o700))
				last := statusOf(t, c.Leader(1)).Last
				err := c.Start(3, cannotOpen)
				if err == nil {
					c.Eventually("the host has stopped, or has caught up", func() bool {
						st, _ := c.Host(3).Group(1).Status(t.Context()) // It fails once the host has stopped.
						err = c.Host(3).Err()
						return err != nil || st.Last >= last && st.Standing == status.Proven
					})
					_ = c.Host(3).Close() // It repeats the failure.
				}
				check(t, os.Remove(obstacle))
				check(t, c.Start(3, build))
				if c.wantWhole(t, 3); !slices.Equal(c.disks[3].aside, []uint64{99}) {
					t.Fatalf("the files that were set aside have the counts %v", c.disks[3].aside)
				}
				if err == nil || !strings.Contains(err.Error(), "afloat-old-logs") {
					t.Fatalf("the host did not name the note that it could not write: %v", err)
				}
			})
		})
	}
}
