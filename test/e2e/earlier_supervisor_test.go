package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/fleet"
)

const crashesAsItStops = "AFLOAT_TEST_CRASHES_AS_IT_STOPS"

// With that variable set, this program is a host that is told to go back to v1, and crashes as it stops.
func init() {
	if os.Getenv(crashesAsItStops) != "" {
		supervisor := fleet.Supervised()
		_ = supervisor.Up()
		_ = supervisor.Restart(func() { panic("a bug of the new release") })("v1")
	}
}

// A supervisor is not restarted by a rollout, so the one that runs is the old release's. See journal/bugs/driver/driver-10-back-from-a-crash-loop.md.
func TestAnEarlierSupervisorStartsTheReleaseThatAHostAskedForBeforeItCrashed(t *testing.T) {
	s, dir := newShell(t), t.TempDir()
	self, err := os.Executable()
	s.check(err)
	args := []any{"supervise", "--state", filepath.Join(dir, "state"), "--start", "v2"}
	for name, body := range map[string]string{"v1": "echo up >&3", "v2": fmt.Sprintf("[ $(wc -l <starts) -gt 3 ] || %s=1 exec %q", crashesAsItStops, self)} {
		s.check(os.WriteFile(filepath.Join(dir, name), fmt.Appendf(nil, "#!/bin/sh\ncd %q\necho %s >>starts\n%s\n", dir, name, body), 0o700))
		args = append(args, "--release", name+"="+filepath.Join(dir, name))
	}
	s.succeeds(s.buildBaseline()[0].Path, args...)
	starts, err := os.ReadFile(filepath.Join(dir, "starts"))
	if s.check(err); !strings.Contains(string(starts), "v1") {
		t.Fatalf("the host asked for v1 three times, and its starts were %q", strings.Fields(string(starts)))
	}
}
