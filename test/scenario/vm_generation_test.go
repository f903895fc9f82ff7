//go:build unix

package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

// vmClock makes a file with the layout of /dev/vmclock0. Its function changes the generation counter, as a hypervisor does at a restore.
func vmClock(t *testing.T) (path string, restore func()) {
	page := make([]byte, 4096)
	copy(page, "VCLK\x00\x10\x00\x00\x01\x00")
	page[25] = 1
	path = filepath.Join(t.TempDir(), "vmclock0")
	check(t, os.WriteFile(path, page, 0o600))
	return path, func() {
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(t, err)
		page[104]++
		_, err = f.WriteAt(page, 0)
		check(t, err)
		check(t, f.Close())
	}
}

// Host 3 is cut off from before the snapshot, and host 2's process restarts before they meet. So only the hypervisor knows.
func TestAMachineThatIsPutBackMakesNoQuorumThoughNoPeerHasHeardIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		path, restore := vmClock(t)
		var runtimeDir string
		build := with(oldBuild, func(config *afloat.Config) {
			if config.ID == 2 {
				config.VMClock, runtimeDir = path, config.RuntimeDir
			}
		})
		c := startGroup(t, 3, 3, build)
		c.WaitHealthy(1, c.IDs()...)
		check(t, transfer(c, 1))
		c.Isolate(3)
		c.Kill(2)
		disk, marks := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "marks")
		check(t, os.CopyFS(disk, os.DirFS(c.Dir(2))))
		check(t, os.CopyFS(marks, os.DirFS(runtimeDir)))
		check(t, c.Start(2, build))
		write(t, c.Host(1).Group(1), 1)
		c.Kill(1)
		c.Kill(2)

		c.Wipe(2)
		check(t, os.CopyFS(c.Dir(2), os.DirFS(disk)))
		files, err := os.ReadDir(marks)
		check(t, err)
		for _, f := range files {
			content, err := os.ReadFile(filepath.Join(marks, f.Name()))
			check(t, err)
			check(t, os.WriteFile(filepath.Join(runtimeDir, f.Name()), content, 0o600))
		}
		restore()
		c.Heal()
		check(t, c.Start(2, build))
		if _, err := c.Host(3).Group(1).Read(within(t, 4*time.Second), nil); err == nil {
			wantCount(t, c.Host(3).Group(1), 1)
		}
		if standing := statusOf(t, c.Host(2).Group(1)).Standing; standing != status.Unproven {
			t.Fatalf("host 2 is %s", standing)
		}
		check(t, c.Start(1, build))
		c.WaitHealthy(1, c.IDs()...)
		wantCount(t, c.Host(3).Group(1), 1)
	})
}

func TestALeaderThatTheHypervisorHasPutBackAnswersNothing(t *testing.T) {
	t.Parallel()
	for name, voters := range map[string]int{"of three": 3, "alone": 1} {
		t.Run(name, func(t *testing.T) {
			testenv.Run(t, func(t *testing.T) {
				path, restore := vmClock(t)
				c := startGroup(t, voters, voters, with(oldBuild, func(config *afloat.Config) {
					if config.ID == 1 {
						config.VMClock = path
					}
				}))
				c.WaitHealthy(1, c.IDs()...)
				check(t, transfer(c, 1))
				write(t, c.Host(1).Group(1), 1)
				restore()
				if _, err := c.Host(1).Group(1).Read(within(t, 2*time.Second), nil); err == nil {
					t.Fatal("host 1 has answered a read")
				}
				c.Eventually("host 1 stops", func() bool { return c.Host(1).Err() != nil })
				if err := c.Host(1).Err(); !strings.Contains(err.Error(), "the hypervisor says") {
					t.Fatalf("host 1 does not say why it has stopped: %v", err)
				}
			})
		})
	}
}

func TestAStartFailsIfTheVMClockThatItIsGivenIsMissing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		c := startCluster(t, 1, oldBuild)
		c.Kill(1)
		err := c.Start(1, with(oldBuild, func(config *afloat.Config) { config.VMClock = filepath.Join(t.TempDir(), "absent") }))
		if err == nil || !strings.Contains(err.Error(), "does not exist") {
			t.Fatalf("the start ended with %v", err)
		}
	})
}
