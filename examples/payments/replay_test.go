package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestAReplayOfTheFleetsBackupCatchesAWrongBuildOrSaysThatItHadTooLittle(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 3, 4, 3)
	tool := c.buildTool()
	for _, h := range c.Hosts {
		c.start(h.ID, 0)
	}
	c.found()
	k := c.hireClerks()
	tool.succeeds("", "backup", "--to", c.dir+"/bare")
	tool.succeeds("", "storage", "backup", "--host", "1", "--out", c.dir+"/host")
	for busy := false; !busy; { // On a busy machine one sample may be too short.
		tool.succeeds("", "backup", "--to", c.dir+"/busy", "--traffic", "1s")
		out, err := tool.run("replay", "--in", c.dir+"/busy", "--old", os.Args[0], "--new", os.Args[0], "--min-commands", "20")
		if busy = err == nil; !busy && !strings.Contains(out, "too little") {
			t.Fatal(out)
		}
	}
	k.dismiss()
	sound, err := filepath.Abs(os.Args[0])
	wrong := c.dir + "/payments-wrong"
	check(t, err)
	check(t, os.Symlink(sound, wrong))
	tool.fails("It ran ", "replay", "--in", c.dir+"/busy", "--old", sound, "--new", wrong)
	tool.fails("too little to replay: 0 commands", "replay", "--in", c.dir+"/bare", "--old", sound, "--new", wrong)
	tool.succeeds("agree on 4 of 4", "replay", "--in", c.dir+"/host", "--old", sound, "--new", sound, "--min-commands", "0")
	one, _ := filepath.Glob(c.dir + "/bare/*/group-2")
	tool.succeeds("agree on 1 of 1", "replay", "--in", one[0], "--old", sound, "--new", sound, "--min-commands", "0")
	check(t, os.Truncate(one[0], 10))
	tool.fails("group 2 is damaged", "replay", "--in", c.dir+"/bare", "--old", sound, "--new", sound)
}

// tool is the operator's program.
type tool struct{ *cluster }

func (c *cluster) buildTool() tool {
	if out, err := exec.CommandContext(c.ctx, "env", "CGO_ENABLED=0", "go", "build", "-o", c.dir+"/afloat", "../../cmd/afloat").CombinedOutput(); err != nil {
		c.t.Fatalf("%v\n%s", err, out)
	}
	return tool{c}
}

func (t tool) run(args ...string) (string, error) {
	cmd := exec.CommandContext(t.ctx, t.dir+"/afloat", args...)
	cmd.Env = append(os.Environ(), asProgram+"=1", "AFLOAT_CLUSTER="+t.dir+"/cluster.json")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (t tool) succeeds(words string, args ...string) {
	t.t.Helper()
	if out, err := t.run(args...); err != nil || !strings.Contains(out, words) {
		t.t.Fatalf("%v ended with %v, and should succeed and say %q:\n%s", args, err, words, out)
	}
}

func (t tool) fails(words string, args ...string) {
	t.t.Helper()
	if out, err := t.run(args...); err == nil || !strings.Contains(out, words) {
		t.t.Fatalf("%v ended with %v, and should fail and say %q:\n%s", args, err, words, out)
	}
}
