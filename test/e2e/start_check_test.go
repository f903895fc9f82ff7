package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// Today's programs read a cluster file with a comment, and the baseline does not.
func TestNoHostIsStoppedForAProgramThatCannotReadItsFiles(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()[0]
	r := newRig(t, local.Options{Releases: []supervise.Release{earlier, releases[1]}, Hosts: 3, Zones: 3, Replicas: 3, Groups: 2})
	r.operate("rollout forward", "--hosts", 1)
	file, broken := filepath.Join(r.Dir, "founding.json"), filepath.Join(t.TempDir(), "host.json")
	sound, err := os.ReadFile(file)
	r.check(err)
	r.check(os.WriteFile(file, append([]byte("// a comment\n"), sound...), 0o600))
	r.eventually("status says so", func() bool { return strings.Contains(r.statusText(), "the old release could not start on host 1") })
	r.refuses("invalid character", newProgram, r.operatorArgs("rollout back")...)

	check := []any{"host", "--check", "--cluster", file, "--id", 1}
	r.succeeds(newProgram, check...)
	r.check(os.WriteFile(broken, []byte(`{"log_level": "warn"}`), 0o600))
	r.refuses("log_level", newProgram, append(check, "--config", broken)...)

	r.check(os.WriteFile(file, sound, 0o600))
	r.eventually("the way back is open", func() bool { return !strings.Contains(r.statusText(), "the old release could not start") })
	r.operate("rollout back")
	r.expectProgram(earlier.Path)
}
