package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// The groups begin at protocol level 3, which must not pass for a commit.
func TestTheFirstRolloutCanGoBackAndTheMoneyAddsUp(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 3, 8, 3)
	run := func(program string, args ...string) {
		if out, err := exec.CommandContext(c.ctx, program, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	run("env", "CGO_ENABLED=0", "go", "build", "-o", c.dir+"/afloat", "../../cmd/afloat")
	for _, h := range c.Hosts {
		host := c.command("-id", fmt.Sprint(h.ID))
		supervisor := exec.Command(c.dir+"/afloat", append([]string{
			"supervise", "--tied", "--state", fmt.Sprint(c.dir, "/release-", h.ID), "--release", "v1=" + os.Args[0], "--release", "v2=" + os.Args[0], "--",
		}, host.Args[1:]...)...)
		supervisor.Env, supervisor.Stderr = host.Env, host.Stderr
		tie, err := supervisor.StdinPipe()
		check(t, err)
		check(t, supervisor.Start())
		t.Cleanup(func() { tie.Close(); supervisor.Wait() })
	}
	client, k := c.found(), c.hireClerks()
	for _, step := range [][]string{{"forward", "--to-release", "v2"}, {"back"}, {"forward", "--to-release", "v2"}, {"commit", "--yes"}} {
		run(c.dir+"/afloat", append([]string{"rollout", "--cluster", c.dir + "/cluster.json"}, step...)...)
		k.work()
	}
	if k.dismiss(); !maps.Equal(c.settle(client), k.books) {
		t.Fatal("the balances are not what the clerks were told")
	}
}
