package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// builtPrograms, if set, is the folder of the programs that a test's parent process has built. See [rerunInOwnNetwork].
var builtPrograms = os.Getenv("AFLOAT_E2E_PROGRAMS")

// rerunInOwnNetwork runs a test again in a process whose network namespace has only a loopback. So the test can use
// given ports without taking any of the machine's, and two runs of it cannot reach each other.
// It also gets its own /dev/shm. Stored fleets have fixed store ids, so a watermark from another run, beside this one or killed
// before it, would show them to be old disks.
func rerunInOwnNetwork(t *testing.T, body func()) {
	if builtPrograms != "" {
		body()
		return
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "--mount",
		"sh", "-c", `ip link set lo up && mount -t tmpfs shm /dev/shm && exec "$@"`, "sh", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), "AFLOAT_E2E_PROGRAMS="+filepath.Dir(newProgram))
	if out, err := cmd.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name()+" (")) {
		t.Fatalf("in a network namespace of its own, which needs unshare and ip: %v\n%s", err, out)
	}
}
