package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runScript runs one of the scripts that take a checkout, in network, mount and process namespaces that end with it.
// Each says at its top what it holds the fleet to, and exits with 2 if it could not set that up.
func runScript(t *testing.T, name string, args ...string) {
	rootShell(t)
	for _, program := range []string{"unshare", "ip", "tc", "nft", "jq", "curl", "setpriv", "redis-cli"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("this needs ", program)
		}
	}
	if out, err := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "true").CombinedOutput(); err != nil {
		t.Skipf("this needs namespaces: %s", out)
	}
	const inside = `mkdir -p /run/netns && mount -t tmpfs netns /run/netns && mount -t tmpfs shm /dev/shm && ip link set lo up && bash "$@"`
	cmd := exec.CommandContext(t.Context(), "unshare", append([]string{
		"--net", "--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-c", inside, "bash", filepath.Join("../scripts", name), "../..",
	}, args...)...)
	cmd.Env = append(os.Environ(), "BIN="+filepath.Dir(newProgram))
	out, err := cmd.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	if exit := (*exec.ExitError)(nil); errors.As(err, &exit) && exit.ExitCode() == 1 {
		t.Fatalf("%s\n%s", lines[len(lines)-1], out)
	} else if err != nil {
		t.Fatalf("could not set up: %v\n%s", err, out)
	}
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
