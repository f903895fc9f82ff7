package scenario

import (
	"math"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/backend"
)

// Start must refuse each of these, or else work. Each runs in a process of its own, since the first ends that.
func TestStartRefusesASettingThatCannotWork(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*afloat.Config){
		"ElectionTimeout_without_a_unit":  func(c *afloat.Config) { c.ElectionTimeout = 5 },
		"MaxPendingBytes_without_a_limit": func(c *afloat.Config) { c.MaxPendingBytes, c.Shards = math.MaxInt, 1 },
		"ElectionTimeout_without_a_limit": func(c *afloat.Config) { c.ElectionTimeout = math.MaxInt64 },
		"RequestTimeout_without_a_unit":   func(c *afloat.Config) { c.RequestTimeout = 5 },
		"RequestTimeout_without_a_limit":  func(c *afloat.Config) { c.RequestTimeout = math.MaxInt64 },
		"KeepLogBytes_without_a_limit":    func(c *afloat.Config) { c.KeepLogBytes = math.MaxInt64 },
		"Shards_without_a_limit":          func(c *afloat.Config) { c.Shards = math.MaxInt },
		"Driver_without_Open":             func(c *afloat.Config) { c.Release.Backends = []backend.Driver{{Name: "mine"}} },
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv("AFLOAT_UNUSABLE_SETTING") == "" {
				child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
				child.Env = append(os.Environ(), "AFLOAT_UNUSABLE_SETTING=1", "TMPDIR="+t.TempDir(), "AFLOAT_UNUSABLE_RUNTIME="+afloattest.RuntimeDir(t))
				if out, err := child.CombinedOutput(); err != nil {
					t.Errorf("%v: %.400s", err, out)
				}
				return
			}
			config := afloat.Config{ID: 1, Dir: t.TempDir(), RuntimeDir: os.Getenv("AFLOAT_UNUSABLE_RUNTIME"), Kinds: oldBuild.Kinds}
			change(&config)
			host, err := afloat.Start(config)
			if err != nil {
				return
			}
			defer host.Close()
			check(t, host.Init(within(t, 5*time.Second)))
			g, err := host.Create(within(t, 5*time.Second), 1, "tally", 1)
			check(t, err)
			_, err = g.Propose(within(t, 5*time.Second), nil)
			check(t, err)
		})
	}
}
