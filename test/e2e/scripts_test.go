package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runScript runs one of the scripts that take a checkout.
// Each says at its top what it holds the fleet to, and exits with 2 if it could not set that up.
func runScript(t *testing.T, name string, args ...string) {
	rootShell(t)
	cmd := inNamespaces(t.Context(), t, filepath.Join("../scripts", name), append([]string{"../.."}, args...)...)
	cmd.Env = append(os.Environ(), "BIN="+filepath.Dir(newProgram))
	if broken, said := verdictOf(t, cmd); broken {
		t.Fatal(said)
	}
}

// inNamespaces returns a command that runs a script in network, mount and process namespaces that end with it.
func inNamespaces(ctx context.Context, t *testing.T, script string, args ...string) *exec.Cmd {
	for _, program := range []string{"unshare", "ip", "tc", "nft", "jq", "curl", "setpriv", "redis-cli"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("this needs ", program)
		}
	}
	if out, err := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "true").CombinedOutput(); err != nil {
		t.Skipf("this needs namespaces: %s", out)
	}
	// The outer shell stays, to reap the processes whose parents have ended.
	const inside = `mkdir -p /run/netns && mount -t tmpfs netns /run/netns && mount -t tmpfs shm /dev/shm && ip link set lo up || exit 2; bash "$@"; exit $?`
	return exec.CommandContext(ctx, "unshare", append([]string{
		"--net", "--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-c", inside, "bash", script,
	}, args...)...)
}

// verdictOf runs a script, and reports whether it found a rule broken. It returns the script's last line, and then all of its output.
// It ends the test if the script came to no verdict.
func verdictOf(t *testing.T, script *exec.Cmd) (broken bool, said string) {
	out, err := script.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	exit := (*exec.ExitError)(nil)
	broken = errors.As(err, &exit) && exit.ExitCode() == 1
	if err != nil && !broken {
		t.Fatalf("could not set up: %v\n%s", err, out)
	}
	return broken, lines[len(lines)-1] + "\n" + string(out)
}

func TestAFleetOfCellsIsOperatedUnderLoad(t *testing.T) { runScript(t, "driver/cells-under-load.sh") }

func TestHostsThatARecoveryGaveUpAnswerNothingFromTheOldHistory(t *testing.T) {
	runScript(t, "repair/given-up-hosts.sh")
}

func TestRolloutsAreSafeUnderLastingPartitions(t *testing.T) {
	runScript(t, "driver/lasting-partitions.sh")
}

func TestGoingBackGetsPastAHostThatIsCutOffFromItsPeers(t *testing.T) {
	runScript(t, "driver/back-with-a-host-cut-off.sh", "peers")
}

func TestGoingBackGetsPastAHostThatIsCutOffFromTheOperator(t *testing.T) {
	runScript(t, "driver/back-with-a-host-cut-off.sh", "operator")
}

func TestGoingBackGetsPastABrokenLink(t *testing.T) {
	runScript(t, "driver/back-with-a-host-cut-off.sh", "link")
}

func TestARepairDoesNotFillAHost(t *testing.T) {
	runScript(t, "repair/repair-fills-a-host.sh")
}

func TestFullDisksDoNotBlockTheCommandThatRelievesThem(t *testing.T) {
	runScript(t, "repair/full-disks-block-every-change.sh")
}

func TestTheRunbookForAMissingVolumeStopsNoGroup(t *testing.T) {
	runScript(t, "driver/step-one-stops-a-group.sh")
}

func TestTheRunbooksOfflineRollbackWorksUnderTheShippedUnit(t *testing.T) {
	runScript(t, "driver/rollback-misses-the-mark.sh")
}

func TestAHostThatCannotSendLargePacketsIsNotMadeLeaderAgainAndAgain(t *testing.T) {
	runScript(t, "links/on-real-links.sh", "large-out")
}
