package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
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
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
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
		})
	}
}

// The runbook's answer to "another driver is changing the fleet" is `rollout pause`.
func TestAPauseStopsARepairThatGetsNowhere(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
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
	})
}

// startWithSpare returns a fleet of three hosts with one group, and a spare, host 4, in the zone of host 3.
func startWithSpare(t *testing.T) *testFleet {
	t.Helper()
	f := startFleet(t, 3, 1, 3, "v1")
	f.join(4, "c", "v1")
	f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
	f.accept(4)
	return f
}

// amendReplies has a client see what change makes of each reply to a path.
func amendReplies[T any](c *Client, path string, change func(from string, reply *T)) {
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		resp, err := send()
		if err != nil || r.URL.Path != path || resp.StatusCode != http.StatusOK {
			return resp, err
		}
		reply := new(T)
		if err := errors.Join(json.NewDecoder(resp.Body).Decode(reply), resp.Body.Close()); err != nil {
			return nil, err
		}
		change(r.URL.Host, reply)
		data, err := json.Marshal(reply)
		resp.Body = io.NopCloser(bytes.NewReader(data))
		return resp, err
	}}
}

// Host 4 hears its leader. Its snapshot arrives for three times as long as a standstill may last, and then begins again and again.
func TestAMoveWaitsForASnapshotForAsLongAsMoreOfItArrives(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		const patience = 300 * time.Millisecond
		c, until := f.newClient(ClientOptions{Patience: patience}), time.Now().Add(3*restlessFactor*patience)
		var looks atomic.Int64
		amendReplies(c, "/v1/groups/1", func(_ string, st *afloat.GroupStatus) {
			for i, m := range st.Members {
				st.Members[i].Healthy = m.Healthy && m.Host != 4
			}
			if st.PulledBytes = looks.Add(1); time.Now().After(until) {
				st.PulledBytes %= 10
			}
		})
		// The patience is for the wait alone: a busy machine may take longer over any other step, and the command is then run again.
		f.mustFail(retry(f.bounded(), forever, func() error { return c.AddReplica(f.ctx, 1, 4) }), ErrRefused, "host 4 has not caught up", "nothing has moved")
		if early := time.Until(until); early > 0 {
			t.Fatalf("it gave up %v before the snapshot stood still", early)
		}
	})
}

// Each handover succeeds, and leadership is back by the next look, as it may be if the other hosts are drained or full.
func TestAMoveOffAHostThatLeadershipKeepsReturningToEnds(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		f.must(f.AddReplica(f.ctx, 1, 4))
		f.must(f.Transfer(f.ctx, 1, 3))
		for _, id := range []afloat.HostID{1, 2, 4} {
			f.must(f.Drain(f.ctx, id))
		}
		c := f.newClient(ClientOptions{Patience: time.Second})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/group/transfer" {
				return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
			}
			return send()
		}}
		if err := c.RemoveReplica(f.bounded(), 1, 3); errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
	})
}

func TestAnAutomaticRepairThatWasPausedLeavesTheClaimAlone(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithUnreachableSpare(t, false)
		f.awaitStatus("host 3 is missed", func(Status) bool { s, err := f.surveyAll(f.ctx); return err == nil && len(s.lost()) == 1 })
		w := repairWatch{AutoRepair: AutoRepair{After: time.Hour, MaxHosts: 1}}
		s, err := f.surveySettled(f.ctx)
		f.must(err)
		_, _ = w.due(s, time.Now().Add(-2*w.After))
		w.OnEvent = func(e Event) {
			if e.Phase == PhaseMoving {
				_, err := f.submit(f.ctx, command{Op: opPause})
				f.must(err)
			}
		}
		f.mustFail(w.look(f.bounded(), f.Client), ErrPaused)
		f.mustFail(w.look(f.bounded(), f.Client), nil, "not yet for")
	})
}
