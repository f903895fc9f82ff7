package scenario

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// wantCountOrNoAnswer fails if a linearizable read answers with anything but the count.
func wantCountOrNoAnswer(t *testing.T, g *afloat.Group, want uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if got, err := g.Read(ctx, nil); err == nil && binary.BigEndian.Uint64(got) != want {
		t.Fatalf("a linearizable read gave %d after %d acknowledged writes", binary.BigEndian.Uint64(got), want)
	}
}

// waitConnected waits until a host has shaken hands with all the others.
func waitConnected(t *testing.T, c *afloattest.Cluster, id afloat.HostID) {
	t.Helper()
	c.Eventually("every peer has met the host", func() bool {
		st, err := c.Host(id).Status(t.Context())
		check(t, err)
		met := 0
		for _, p := range st.Peers {
			if p.Connected {
				met++
			}
		}
		return met == len(c.IDs())-1
	})
}

// Host 5's machine is given up, and the host runs on another under its own id. Every peer meets it there.
// Later the first machine starts the host again. That is one old disk, and nothing has rebooted.
func TestAnOriginalIsNotProvenOnceItsHostHasRunOnAnotherMachine(t *testing.T) {
	for _, how := range []string{"copied", "empty", "imported"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				c := startGroup(t, 5, 5, oldBuild)
				var backup bytes.Buffer
				check(t, c.Host(5).Storage().BackupWith(&backup, []afloat.GroupID{1}))
				c.Stop(5)
				dir, runtime := filepath.Join(t.TempDir(), "store"), afloattest.RuntimeDir(t)
				switch how {
				case "copied":
					check(t, os.CopyFS(dir, os.DirFS(c.Dir(5))))
				case "imported":
					config := afloat.Config{ID: 5, Dir: dir, RuntimeDir: runtime, Release: oldBuild.Release, Kinds: oldBuild.Kinds}
					check(t, importIntoItsCluster(config, "", &backup))
				}
				check(t, c.Start(5, with(oldBuild, func(c *afloat.Config) { c.Dir, c.RuntimeDir = dir, runtime })))
				c.WaitHealthy(1, c.IDs()...)
				waitConnected(t, c, 5)

				c.Stop(3)
				c.Stop(4)
				write(t, c.Leader(1), 5)
				for _, id := range ids(1, 2, 5) {
					c.Kill(id)
				}
				for _, id := range ids(3, 4, 5) {
					check(t, c.Start(id, oldBuild))
				}
				wantCountOrNoAnswer(t, c.Host(3).Group(1), 5)
				check(t, c.Start(1, oldBuild))
				c.WaitHealthy(1, 1, 3, 4, 5)
				wantCount(t, c.Host(5).Group(1), 5)
			})
		})
	}
}

// Yesterday's copies of three volumes are started for a moment, on machines that can reach the cluster.
// The originals have been running all along, and hold every write. The copies never count in a quorum.
func TestCopiesThatOnlyShakeHandsDoNotEndTheGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		var configs [6]afloat.Config
		build := with(oldBuild, func(c *afloat.Config) { configs[c.ID] = *c })
		c := startGroup(t, 5, 5, build)
		copies := t.TempDir()
		copyOf := func(id afloat.HostID) string { return filepath.Join(copies, filepath.Base(c.Dir(id))) }
		for _, id := range ids(3, 4, 5) {
			c.Stop(id)
			check(t, os.CopyFS(copyOf(id), os.DirFS(c.Dir(id))))
			check(t, c.Start(id, build))
			c.WaitHealthy(1, c.IDs()...)
		}
		check(t, transfer(c, 1))
		write(t, c.Leader(1), 5)
		c.WaitHealthy(1, c.IDs()...)

		var running []*afloat.Host
		for _, id := range ids(3, 4, 5) {
			config := configs[id]
			listener, err := testenv.Listen("127.0.0.1:0")
			check(t, err)
			config.Dir, config.RuntimeDir, config.Listener = copyOf(id), afloattest.RuntimeDir(t), listener
			host, err := afloat.Start(config)
			check(t, err)
			running = append(running, host)
		}
		time.Sleep(150 * time.Millisecond) // less than a replica listens before it campaigns
		for _, host := range running {
			st, err := host.Group(1).Status(t.Context())
			t.Logf("the copy of host %d is %s in term %d, %v", host.ID(), st.Standing, st.Term, err)
			_ = host.Close()
		}

		for range 50 { // a supervisor starts a host that has stopped
			for _, id := range c.IDs() {
				if err := c.Host(id).Err(); err != nil {
					t.Logf("host %d has stopped: %v", id, err)
					c.Kill(id)
					check(t, c.Start(id, build))
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
		for _, id := range c.IDs() {
			_ = c.Host(id).Vouch(t.Context())
			st := statusOf(t, c.Host(id).Group(1))
			t.Logf("host %d is %s, and its log ends at %d", id, st.Standing, st.Last)
		}
		wantCount(t, c.Host(1).Group(1), 5)
	})
}
