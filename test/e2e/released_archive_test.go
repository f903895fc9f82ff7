package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/kv"
)

// firstWithArchives is version 0.1.0.
const firstWithArchives = "23a0a9ec"

// The real programs of that version write an archive, a standby's folder and a backup. Today's read them, and go on from them.
func TestWhatVersion010HasArchivedAndBackedUpIsRestored(t *testing.T) {
	released := shell{t, t.Context()}.buildCommit(firstWithArchives)[1].Path
	s := newShell(t)
	start := func(program string) (file string, cluster fleet.Cluster) {
		dir, cluster := s.handMade(1)
		s.spawnCommand(s.command(program, "host", "--cluster", dir+"/cluster.json", "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t)))
		return dir + "/cluster.json", cluster
	}
	dial := func(cluster fleet.Cluster) *kv.Client {
		client, err := kv.Dial(s.ctx, kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client}})
		s.check(err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	const keys = 20
	expect := func(want, program string, args ...any) {
		t.Helper()
		file, cluster := start(program)
		s.succeeds(program, append(args, "--cluster", file, "--yes")...)
		for key, client := 0, dial(cluster); key < keys; key++ {
			if value, _, err := client.Get(s.ctx, fmt.Sprint(key)); err != nil || string(value) != want {
				t.Fatalf("after %v, key %d is %q (%v), want %q", args, key, value, err, want)
			}
		}
	}
	liveFile, live := start(released)
	s.found("--cluster", liveFile)
	client, archive, folder, backups := dial(live), t.TempDir(), t.TempDir(), t.TempDir()
	awaitCut := func() (cut *timeline.Cut) {
		var first uint64
		s.eventually("there are two more cuts", func() bool {
			if cut, _ = timeline.Newest(s.ctx, timeline.Folder(archive), nil); cut != nil && first == 0 {
				first = cut.Number
			}
			return cut != nil && cut.Number >= first+2
		})
		return cut
	}
	// archiveWith has a program archive new values of all keys.
	archiveWith := func(program, value string) *timeline.Cut {
		archiver := s.spawnCommand(s.command(program, "archive", "--cluster", liveFile, "--to", archive, "--every", "200ms"))
		awaitCut()
		for key := range keys {
			s.check(client.Set(s.ctx, fmt.Sprint(key), []byte(value)))
		}
		awaitCut()
		archiver.kill()
		cut, err := timeline.Newest(s.ctx, timeline.Folder(archive), nil)
		s.check(err)
		return cut
	}

	cut := archiveWith(released, "first")
	s.succeeds(released, "backup", "--cluster", liveFile, "--to", backups)
	standby := s.spawnCommand(s.command(released, "standby", "--from", archive, "--dir", folder))
	s.eventually("the standby has the cut", func() bool {
		contents, _ := os.ReadFile(folder + "/afloat-copy.json")
		return strings.Contains(string(contents), cut.Hash)
	})
	standby.kill()
	expect("first", newProgram, "restore", "--from", backups)
	expect("first", newProgram, "restore", "--from", archive, "--program", released)
	lastCopy := t.TempDir() + "/copy"
	s.succeeds("cp", "-a", folder, lastCopy)
	expect("first", newProgram, "promote", "--from", t.TempDir(), "--dir", lastCopy, "--no-fence", "--program", released, "--any-program")

	archiveWith(newProgram, "second")
	s.succeeds(newProgram, "backup", "--cluster", liveFile, "--to", backups)
	expect("second", released, "restore", "--from", backups)
	expect("second", released, "restore", "--from", archive)
	archiveWith(released, "third")
	s.succeeds(newProgram, "archive", "check", "--from", archive)
	expect("third", newProgram, "promote", "--from", archive, "--dir", folder, "--program", released)
	s.refuses("cannot be fenced", newProgram, "archive", "--cluster", liveFile, "--to", archive)
}
