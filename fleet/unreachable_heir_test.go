//go:build known_failures

package fleet

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// startWithUnreachableSpare returns a fleet whose host 3 is dead. The spare, host 4, answers on its admin port, but
// its peers cannot reach its Raft port, as behind a firewall rule that was forgotten.
func startWithUnreachableSpare(t *testing.T, committed bool) *testFleet {
	t.Helper()
	f := newFleet(t, 3, 1, 3)
	f.file.Backend = "pebble"
	f.up("v2")
	if committed {
		f.must(f.Commit(f.ctx, Rollout{}))
	}
	config := f.config(4, "v2")
	config.Listen = net.JoinHostPort(f.ip, "0")
	spare, err := Start(config, Options{Cluster: Cluster{Name: f.file.Name}, Join: []string{f.file.Hosts[0].Admin}, Self: f.describe(4, "c")})
	f.must(err)
	f.mu.Lock()
	f.agents[4] = spare
	f.mu.Unlock()
	f.awaitStatus("host 4 has enrolled", func(st Status) bool { return len(st.Hosts) == 4 && st.Hosts[3].Up })
	f.accept(4)
	f.stop(3)
	return f
}

func TestARepairOntoAHostThatNeverCatchesUpEnds(t *testing.T) {
	for name, committed := range map[string]bool{"level 1": false, "level 2": true} {
		t.Run(name, func(t *testing.T) {
			f := startWithUnreachableSpare(t, committed)
			c := f.newClient(ClientOptions{Patience: 2 * time.Second})
			const bound = 45 * time.Second // an order's whole time, and several times the patience
			ctx, cancel := context.WithTimeout(f.ctx, bound)
			defer cancel()
			plan, err := c.PlanRepair(ctx, nil)
			if err == nil {
				err = c.Repair(ctx, plan, nil)
			}
			if ctx.Err() != nil {
				t.Fatalf("host 4 has not been sent one byte, and after %v a repair with a patience of 2s still waits for it: %v", bound, err)
			}
		})
	}
}

// The runbook's answer to "another driver is changing the fleet" is `rollout pause`.
func TestAPauseStopsARepairThatGetsNowhere(t *testing.T) {
	f := startWithUnreachableSpare(t, true)
	plan, err := f.PlanRepair(f.ctx, nil)
	if err != nil || len(plan.Placements) == 0 {
		return // it has seen that host 4 is of no use
	}
	ctx, kill := context.WithCancel(f.ctx)
	moving, ended := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(ended)
		_ = f.newClient(ClientOptions{}).Repair(ctx, plan, func(Event) { nudge(moving) })
	}()
	defer func() { kill(); <-ended }()
	select {
	case <-moving:
		time.Sleep(time.Second)
	case <-ended:
	}
	limited, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	if err := f.PauseRollout(limited); errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the repair does not heed the pause, and keeps the claim from every other command: %v", err)
	}
}
