package e2e

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// The operator cannot reach the admin ports of hosts 1 and 2, and takes them for dead. They are only frozen, for
// just as long as it takes host 3 to start with an old log and no leader, and the command to make its plan.
func TestANeedlessRecoveryIsRefusedAndLosesNoWrite(t *testing.T) {
	b := foundByHand(t)
	b.killAll()
	start := func(id int, more ...any) {
		b.hosts[id-1] = b.spawn(append([]any{"--cluster", b.file, "--id", id, "--runtime-dir", b.runtime}, more...)...)
		b.awaitLine([]string{b.hosts[id-1].log}, "msg=serving")
	}
	signal := func(sig syscall.Signal) {
		b.check(b.hosts[0].signal(sig))
		b.check(b.hosts[1].signal(sig))
	}
	start(1, "--listen-admin", b.spareHost().Admin)
	start(2, "--listen-admin", b.spareHost().Admin)
	b.add(2, 102)
	signal(syscall.SIGSTOP)
	start(3, "--election-timeout", "10s") // which is how long it asks its peers, so they have ample time to wake

	var complaint bytes.Buffer
	cmd := b.command(newProgram, "group", "recover", "--cluster", b.file, "--group", 1, "--dead=1,2", "--yes")
	cmd.Stderr = &complaint
	out, err := cmd.StdoutPipe()
	b.check(err)
	b.check(cmd.Start())
	plan, _ := bufio.NewReader(out).ReadString('\n')
	signal(syscall.SIGCONT)
	_, _ = io.Copy(io.Discard, out)
	if err := cmd.Wait(); err == nil || !strings.Contains(plan, "would be rebuilt from host 3") {
		t.Fatalf("the recovery ended with %v, after the plan %q: %s", err, plan, &complaint)
	}
	t.Log(&complaint)

	b.add(1, 103)
	b.killAll()
	b.startAll(b.runtime)
	b.awaitHealthy() // which it is not if any group, or the directory, has lost a voter
	b.add(1, 104)
}

// The directory is on hosts 1 to 3, and the group on hosts 2 to 4. Host 4 returns while the operator reads the two plans, and only the group's is then refused.
func TestARecoveryThatIsRefusedHalfWaySaysThatTheDirectoryWasRecovered(t *testing.T) {
	b := &byHand{shell: newShell(t), runtime: afloattest.RuntimeDir(t)}
	dir, cluster := b.handMade(4)
	cluster.Groups, cluster.Replicas = 1, 3
	cluster.Placement.Directory, cluster.Placement.Groups = []afloat.HostID{1, 2, 3}, [][]afloat.HostID{{2, 3, 4}}
	b.cluster, b.file = cluster, filepath.Join(dir, "cluster.json")
	b.check(cluster.Save(b.file))
	b.startAll(b.runtime)
	b.found("--cluster", b.file)
	b.eventually("the cluster is healthy", func() bool { return strings.Contains(b.status(), "yes: all 4 hosts are up") })
	for _, id := range []int{1, 2, 4} {
		b.hosts[id-1].kill()
	}
	args := []any{"group", "recover", "--cluster", b.file, "--group", 1, "--dead=1,2,4"}
	b.eventually("both can be planned", func() bool {
		plans, _ := b.command(newProgram, append(args, "--dry-run")...).Output()
		return bytes.Count(plans, []byte("would be rebuilt")) == 2
	})

	var complaint bytes.Buffer
	cmd := b.command(newProgram, args...)
	cmd.Stderr = &complaint
	in, err := cmd.StdinPipe()
	b.check(err)
	out, err := cmd.StdoutPipe()
	b.check(err)
	b.check(cmd.Start())
	_, _ = bufio.NewReader(out).ReadString('?')
	b.awaitLine([]string{b.spawn("--cluster", b.file, "--id", 4, "--runtime-dir", b.runtime).log}, "msg=serving")
	_, _ = io.WriteString(in, "yes\n")
	_, _ = io.Copy(io.Discard, out)
	if err := cmd.Wait(); err == nil || !strings.Contains(complaint.String(), "the directory has been recovered") {
		t.Fatalf("the recovery ended with %v: %s", err, &complaint)
	}
	t.Log(&complaint)
}

// A move of the directory to hosts 1, 2 and 4 is recorded, and unfinished. Its voters, hosts 1 to 3, keep their leader when 2 and 4 die.
func TestAGroupIsRecoveredBesideADirectoryThatHasALeaderAndLacksItsPlacedHosts(t *testing.T) {
	b := &byHand{shell: newShell(t), runtime: afloattest.RuntimeDir(t)}
	dir, cluster := b.handMade(4)
	cluster.Groups, cluster.Replicas = 1, 3
	cluster.Placement.Directory, cluster.Placement.Groups = []afloat.HostID{1, 2, 4}, [][]afloat.HostID{{2, 3, 4}}
	b.cluster, b.file = cluster, filepath.Join(dir, "cluster.json")
	b.check(cluster.Save(b.file))
	b.startAll(b.runtime)
	b.found("--cluster", b.file)
	b.eventually("the cluster is healthy", func() bool { return strings.Contains(b.status(), "yes: all 4 hosts are up") })
	for _, change := range []string{`"add":[3],"promote":[3]`, `"remove":[4]`} {
		b.eventually("the directory's voters are changed", func() bool {
			order := strings.NewReader(`{"group":1000000,` + change + "}")
			req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+cluster.Hosts[0].Admin+"/v1/group/change", order)
			b.check(err)
			req.Header.Set("Content-Type", "application/json")
			resp, err := http.DefaultClient.Do(req)
			return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
		})
	}
	b.hosts[1].kill()
	b.hosts[3].kill()
	b.eventually("the group is recovered", func() bool {
		out, err := b.command(newProgram, "group", "recover", "--cluster", b.file, "--group", 1, "--dead=2,4", "--yes").Output()
		return err == nil && bytes.Count(out, []byte("rebuilt from")) == 1
	})
}
