package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/status"
)

func TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumWithAPeerThatHasHeardItSince(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) { putBackWithItsMemory(t, oldBuild, false) })
}

func TestAHostThatIsPutBackWithItsMemoryIsNotProvenByARestartThoughDisksAreTrusted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		putBackWithItsMemory(t, with(oldBuild, func(config *afloat.Config) { config.TrustDisk = true }), false)
	})
}

func TestAHostThatIsPutBackWithItsMemoryMakesNoQuorumThoughItsProcessRestartsFirst(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) { putBackWithItsMemory(t, oldBuild, true) })
}

func TestAHostOfTheNewReleaseThatIsPutBackWithItsMemoryMakesNoQuorum(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) { putBackWithItsMemory(t, newBuild, true) })
}

// Host 2's machine is put back to the moment of its start: it has the disk, the mark and, unless its process restarts, the boot that it had then. Host 3
// has heard it since, though in no election. It lacks the write that hosts 1 and 2 have saved, and host 1 is dead.
func putBackWithItsMemory(t *testing.T, build afloattest.Build, restarts bool) {
	var runtimeDir string
	c := startGroup(t, 3, 3, with(build, func(config *afloat.Config) {
		if config.ID == 2 {
			runtimeDir = config.RuntimeDir
		}
	}))
	c.WaitHealthy(1, c.IDs()...)
	check(t, transfer(c, 1))
	c.Stop(2)
	sameProcess := with(build, func(config *afloat.Config) { setProcessBoot(config, 77) })
	disk, marks := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "marks")
	check(t, os.CopyFS(disk, os.DirFS(c.Dir(2))))
	check(t, os.CopyFS(marks, os.DirFS(runtimeDir)))

	bytesHeard := func() (n uint64) {
		st, err := c.Host(3).Status(t.Context())
		check(t, err)
		for _, p := range st.Peers {
			if p.Host == 2 {
				n = p.BytesReceived
			}
		}
		return n
	}
	before := bytesHeard()
	check(t, c.Start(2, sameProcess))
	c.WaitHealthy(1, c.IDs()...)
	check(t, transfer(c, 1))
	c.Eventually("host 3 has had signs of life from host 2", func() bool { return bytesHeard() > before+200 })
	c.Isolate(3)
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
	c.Heal()
	if restarts {
		sameProcess = build
	}
	check(t, c.Start(2, sameProcess))
	c.Eventually("host 2 stops, or the two elect a leader", func() bool {
		return c.Host(2).Err() != nil || statusOf(t, c.Host(3).Group(1)).Leader > 1
	})
	if err := c.Host(2).Err(); err == nil {
		wantCount(t, c.Host(3).Group(1), 1)
	} else if !strings.Contains(err.Error(), "put back together with its memory") {
		t.Fatalf("host 2 has stopped, and does not say why: %v", err)
	}

	c.Kill(2)
	check(t, c.Start(2, build))
	if standing := statusOf(t, c.Host(2).Group(1)).Standing; standing != status.Unproven {
		t.Fatalf("after a restart, host 2 is %s", standing)
	}
	check(t, c.Start(1, build))
	c.WaitHealthy(1, c.IDs()...)
	for _, id := range c.IDs() {
		wantCount(t, c.Host(id).Group(1), 1)
	}
}
