package fleet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// A move records a group's new hosts in the directory before it takes the vote from the old ones. These tests cut the
// command off between the two, and run it again, as the runbook says.

// startHalfReplaced returns a committed fleet whose group 1 has the voters 4, 5 and 6. The directory is on hosts 1 to 3.
// `host replace --host 6 --with 7` was cut off just after it had recorded the new placement, so host 7 is only a learner.
func startHalfReplaced(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 6, 1, 3)
	f.file.Backend, f.file.Placement.Groups, f.file.Placement.Directory = "pebble", [][]afloat.HostID{{6, 4, 5}}, []afloat.HostID{1, 2, 3}
	f.up("v2")
	f.must(f.Commit(f.ctx, Rollout{}))
	f.join(7, "c", "v2")
	f.awaitStatus("host 7 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 7 })
	f.accept(7)

	c := f.newClient(ClientOptions{})
	var placed atomic.Bool
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if placed.Load() && r.URL.Path != "/v1/directory" {
			return nil, final(errors.New("the command was cut off"))
		}
		if r.Method == http.MethodPost && r.URL.Path == "/v1/directory" {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			if bytes.Contains(body, []byte(`"op":"place"`)) {
				defer placed.Store(true)
			}
		}
		return send()
	}}
	if err := c.ReplaceHost(f.ctx, 6, Host{ID: 7}, nil); err == nil || !placed.Load() {
		t.Fatalf("the replacement was not cut off after it had recorded a placement: %v", err)
	}
	return f
}

// Host 5 is down, so hosts 4 and 6 acknowledge some writes. Then host 4 loses its disk: one disk of three.
// When host 5 is back, it and host 6 are a majority, and have every write.
func TestARepeatedReplacementDoesNotRetireTheLastHolderOfAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startHalfReplaced(t)
		f.stop(5, 7)
		const writes = 10
		for seq := uint64(1); seq <= writes; seq++ {
			_, err := f.add(1, afloat.RequestID{Client: 1, Seq: seq, Done: seq})
			f.must(err)
		}
		f.stop(4)
		f.wipe(4)
		f.awaitStatus("group 1 has no leader", func(st Status) bool { return st.Groups.Leaderless == 1 })
		f.must(f.start(7, "v2"))

		outcome := f.newClient(ClientOptions{Patience: 3 * time.Second}).ReplaceHost(f.ctx, 6, Host{ID: 7}, nil)
		f.must(f.start(5, "v2"))
		ctx, cancel := context.WithTimeout(f.ctx, 15*time.Second)
		defer cancel()
		dir, err := f.Directory(f.ctx)
		f.must(err)
		if retry(ctx, forever, func() error { _, err := f.leaderOf(ctx, 1, []afloat.HostID{5, 6, 7}); return err }) != nil {
			t.Errorf("the replacement returned %v, and retired %v. Group 1 has lost one disk of three, and finds no leader", outcome, dir.Retired)
			f.stop(6)
			f.must(f.Recover(f.ctx, f.planRecovery(1, 4))) // which is all that is left to do
		}
		if n, err := f.count(1); err != nil || n != writes {
			t.Fatalf("%d writes were acknowledged, and the group has %d (%v)", writes, n, err)
		}
	})
}

// Nothing is down. The group's leader is merely slow to give one report, as it would be missed during any handover.
func TestARepeatedReplacementDoesNotSkipAGroupWhoseLeaderOneSurveyMissed(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startHalfReplaced(t)
		var leader Host
		f.must(retry(f.ctx, forever, func() error {
			st, err := f.leaderOf(f.ctx, 1, []afloat.HostID{4, 5, 6})
			leader, _ = f.file.Host(st.Leader)
			return err
		}))
		c := f.newClient(ClientOptions{Patience: 5 * time.Second})
		var missed atomic.Bool
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Host == leader.Admin && r.URL.Path == "/v1/report" && missed.CompareAndSwap(false, true) {
				return nil, context.DeadlineExceeded
			}
			return send()
		}}
		if err := c.ReplaceHost(f.ctx, 6, Host{ID: 7}, nil); err != nil {
			return // to say that it is not done is right too
		}
		var voters []afloat.HostID
		f.must(retry(f.ctx, forever, func() error {
			st, err := f.leaderOf(f.ctx, 1, []afloat.HostID{4, 5, 7})
			voters = briefly(&st).Voters
			return err
		}))
		if slices.Contains(voters, 6) || !slices.Contains(voters, 7) {
			t.Fatalf("the command says that host 7 has taken over and host 6 is retired, but group 1 has the voters %v", voters)
		}
	})
}

// A group without a leader cannot show that it is in place, so a command that retires nobody must not report success either.
func TestARepeatedMoveFailsForAGroupThatShowsNoLeader(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startHalfReplaced(t)
		f.stop(4, 5)
		f.awaitStatus("group 1 has no leader", func(st Status) bool { return st.Groups.Leaderless == 1 })
		f.mustFail(f.newClient(ClientOptions{Patience: 3 * time.Second}).RemoveReplica(f.ctx, 1, 6), nil, "no leader has confirmed", "group 1")
	})
}

func TestARepairDoesNotRetireADeadHostThatALeaderlessGroupStillCountsOn(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startHalfReplaced(t)
		f.stop(5, 6)
		f.awaitStatus("group 1 has no leader", func(st Status) bool { return st.Groups.Leaderless == 1 })
		dead := []afloat.HostID{6}
		err := f.newClient(ClientOptions{Patience: 3 * time.Second}).Repair(f.ctx, Relocation{Lost: dead, Dead: dead}, nil)
		f.mustFail(err, nil, "group 1")
		if dir, err := f.Directory(f.ctx); err != nil || dir.isRetired(6) {
			t.Fatalf("host 6 votes in group 1, and the directory is %+v (%v)", dir, err)
		}
	})
}
