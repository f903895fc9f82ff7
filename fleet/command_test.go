package fleet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// stallInCommand starts a rollout whose driver freezes while its command for host 1 has done nothing yet.
func (f *testFleet) stallInCommand() (thaw func() error) {
	c := f.newClient(ClientOptions{})
	line := attachCord(c)
	stalled, ended := filepath.Join(f.root, "stalled"), make(chan error, 1)
	ctx, kill := context.WithCancel(f.ctx)
	f.supervised.Go(func() {
		ended <- c.Forward(ctx, Rollout{RestartCommand: strings.ReplaceAll(": >F; while [ -e F ]; do sleep 0.05; done", "F", "'"+stalled+"'")})
	})
	f.must(retry(f.ctx, forever, func() error { _, err := os.Stat(stalled); return err }))
	line.frozen.Lock()
	context.AfterFunc(ctx, line.frozen.Unlock)
	return func() error { kill(); return <-ended }
}

// succeed runs a rollout, as soon as the last driver has been silent for long enough.
func (f *testFleet) succeed(patience time.Duration, r Rollout) error {
	c := f.newClient(ClientOptions{Lease: 100 * time.Millisecond, Patience: patience})
	for {
		if err := c.Forward(f.ctx, r); !errors.Is(err, ErrClaimed) {
			return err
		}
	}
}

func TestNoPeerIsRestartedWhileASupersededDriversCommandMayStillAct(t *testing.T) {
	t.Parallel()
	testenv.NeedsRealClock(t) // it waits for a shell
	f := startFleet(t, 3, 2, 3, "v1")
	thaw := f.stallInCommand()
	f.mustFail(f.succeed(2*time.Second, Rollout{}), nil, "restart command", "host 1")

	f.stop(1) // a crash is not the restart that the command is to make
	f.must(f.start(1, "v1"))
	f.awaitStatus("status names the command", func(st Status) bool {
		return len(st.Problems) == 1 && strings.Contains(st.Problems[0], "restart command")
	})
	f.mustFail(f.SafeToStop(f.ctx, 2), nil, "restart command", "host 1")
	f.mustFail(f.succeed(2*time.Second, Rollout{}), nil, "restart command", "host 1")
	if n := f.restartCount(); n != 0 {
		t.Fatalf("%d restarts, want none", n)
	}

	f.stop(1) // the command acts at last
	f.must(f.start(1, "v2"))
	f.must(f.succeed(0, Rollout{}))
	f.mustFail(thaw(), nil)
	f.expectAll("v2", "pebble", "flat")
}

func TestTheOperatorCanSayThatACommandIsDead(t *testing.T) {
	t.Parallel()
	testenv.NeedsRealClock(t) // it waits for a shell
	f := startFleet(t, 3, 2, 3, "v1")
	f.mustFail(f.stallInCommand()(), context.Canceled) // what the command has started may outlive it
	f.mustFail(f.succeed(2*time.Second, Rollout{}), nil, "host 1", "--forget-commands")
	f.must(f.succeed(0, Rollout{ForgetCommands: true}))
	f.expectAll("v2", "pebble", "flat")
}
