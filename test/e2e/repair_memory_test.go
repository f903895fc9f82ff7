package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/kv"
)

// Host 4 is the only one that could take the place of host 3. It has room on its disk, but may use no more memory than the group's state alone needs.
func TestARepairDoesNotUseUpAHostsMemory(t *testing.T) {
	const mebibytes = 160
	if _, err := exec.LookPath("prlimit"); err != nil {
		t.Skip("this needs prlimit")
	}
	b := &byHand{shell: newShell(t), runtime: afloattest.RuntimeDir(t)}
	dir, cluster := b.handMade(4)
	cluster.Groups, cluster.Replicas = 1, 3
	cluster.Placement.Directory, cluster.Placement.Groups = []afloat.HostID{1, 2, 4}, [][]afloat.HostID{{1, 2, 3}}
	b.file = filepath.Join(dir, "cluster.json")
	b.check(cluster.Save(b.file))
	b.cluster.Hosts = cluster.Hosts[:3]
	b.startAll(b.runtime)
	var log strings.Builder
	small := b.command("prlimit", fmt.Sprint("--data=", mebibytes<<20), newProgram, "host", "--cluster", b.file, "--id", 4, "--runtime-dir", b.runtime)
	small.Stderr = &log
	b.check(small.Start())
	b.found("--cluster", b.file)
	client, err := kv.Dial(b.ctx, kv.ClientOptions{Addrs: []string{cluster.Hosts[0].Client}})
	b.check(err)
	defer client.Close()
	for i := range mebibytes {
		b.check(client.Set(b.ctx, fmt.Sprint(i), make([]byte, 1<<20)))
	}
	b.eventually("the cluster is healthy", func() bool { return strings.Contains(b.status(), "yes: all 4 hosts are up") })

	b.hosts[2].kill()
	repair := b.command(newProgram, "repair", "--cluster", b.file, "--dead", 3, "--yes")
	repair.Stdout, repair.Stderr = t.Output(), t.Output()
	b.check(repair.Start())
	var ended sync.WaitGroup // either one's end ends the other
	ended.Go(func() { _, _ = small.Wait(), repair.Process.Kill() })
	ended.Go(func() { _, _ = repair.Wait(), small.Process.Kill() })
	if ended.Wait(); strings.Contains(log.String(), "out of memory") || strings.Contains(log.String(), "cannot allocate memory") {
		t.Fatal("host 4 ran out of memory, so the directory has lost a replica too")
	}
}
