//go:build known_failures

package fleet

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The command's last step stands for systemctl, which asks nobody: see journal/limits/impossible-stalled-command.md.
func TestTheRestartCommandOfASupersededDriverDoesNotAct(t *testing.T) {
	f := startFleet(t, 3, 2, 3, "v1")
	c := f.newClient(ClientOptions{})
	line := attachCord(c)
	stalled, acted := filepath.Join(f.root, "stalled"), filepath.Join(f.root, "acted")
	exists := func(path string) func() error { return func() error { _, err := os.Stat(path); return err } }
	f.supervised.Go(func() {
		_ = c.Forward(f.ctx, Rollout{RestartCommand: ": >'" + stalled + "'; while [ -e '" + stalled + "' ]; do sleep 0.05; done; : >'" + acted + "'"})
	})
	f.must(retry(f.ctx, forever, exists(stalled)))
	line.frozen.Lock()
	context.AfterFunc(f.ctx, line.frozen.Unlock)
	f.mustFail(f.succeed(2*time.Second, Rollout{}), nil, "restart command", "host 1") // it has taken the claim, and inherited the record

	f.must(os.Remove(stalled))
	if retry(f.ctx, 5*time.Second, exists(acted)) == nil {
		t.Fatal("the command has acted after its driver was superseded")
	}
}
