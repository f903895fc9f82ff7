package fleet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Before the commit no group can swap voters in one step. If the new host had its vote while the rest of the batch is copied,
// a group of three would have four voters, one dead, and need the new host, which is the one under strain.
func TestARepairDoesNotMakeAGroupDependOnItsNewHostWhileOthersAreCopied(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 2, 3, "v1")
		f.join(4, "c", "v1")
		f.awaitStatus("host 4 has enrolled", func(st Status) bool { return st.Healthy && len(st.Hosts) == 4 })
		f.accept(4)
		f.stop(3)

		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/group/change" {
				body, _ := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(`"group":2,`)) { // it is large, and takes long
					<-r.Context().Done()
					return nil, r.Context().Err()
				}
			}
			return send()
		}}
		plan, err := c.PlanRepair(f.ctx, nil)
		f.must(err)
		repairing, kill := context.WithCancel(f.ctx)
		ended := make(chan struct{})
		go func() { defer close(ended); _ = c.Repair(repairing, plan, nil) }()
		defer func() { kill(); <-ended }()

		var voters []afloat.HostID
		look := func() error {
			st, err := f.leaderOf(f.ctx, 1, []afloat.HostID{1, 2, 4})
			if voters = briefly(&st).Voters; err == nil && !slices.Contains(voters, 4) {
				err = errors.New("not yet")
			}
			return err
		}
		_ = retry(f.ctx, 10*time.Second, look) // to keep it a learner until the others are ready is right too
		time.Sleep(3 * time.Second)
		_ = look()
		f.stop(4)

		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		if err := retry(ctx, forever, func() error { _, err := f.agent(1).Host().Group(1).Propose(ctx, []byte("+")); return err }); err != nil {
			t.Fatalf("hosts 1 and 2 served group 1 before the repair, and are both up. It now has the voters %v, and takes no write: %v", voters, err)
		}
	})
}

// Before the commit a swap is two changes. The driver and the new host both die between them. See journal/bugs/fleet/fleet-9-a-vote-too-early.md.
func TestAGroupDoesNotNeedItsNewHostThoughARepairIsKilledBetweenTwoChanges(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		f.stop(3)
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if st, err := f.leaderOf(r.Context(), 1, []afloat.HostID{1, 2}); err == nil && slices.Contains(briefly(&st).Voters, 4) {
				return nil, final(errors.New("killed"))
			}
			return send()
		}}
		plan, err := c.PlanRepair(f.ctx, nil)
		f.must(err)
		_ = c.Repair(f.ctx, plan, nil)
		f.stop(4)
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		f.must(retry(ctx, forever, func() error { _, err := f.agent(1).Host().Group(1).Propose(ctx, []byte("+")); return err }))
	})
}

// The first change adds the learner. The driver is killed after the second, whichever that is, and the new host stops for a while.
func TestARepairThatIsKilledInTheMidstOfASwapLeavesItsGroupsServingAndIsFinished(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 7, 1, 3)
		f.file.Hosts[6].Zone = f.file.Hosts[5].Zone
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		verify := f.write()
		f.stop(6)
		f.awaitStatus("host 6 is missed", func(Status) bool { s, err := f.surveyAll(f.ctx); return err == nil && len(s.lost()) == 1 })
		c := f.newClient(ClientOptions{})
		attachCord(c).cutAfter(2, func() {})
		f.mustFail(c.ReplaceHost(f.ctx, 6, Host{ID: 7}, nil), nil, "killed")
		f.stop(7)
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		f.must(retry(ctx, forever, func() error { _, err := f.agent(4).Host().Group(1).Read(ctx, nil); return err }))

		f.must(errors.Join(f.start(7, "v1"), f.ReplaceHost(f.ctx, 6, Host{ID: 7}, nil)))
		f.awaitHealth()
		verify()
	})
}

// Hosts 4 and 5 of five are dead, and only the first was on an accepted store. Neither of their heirs is on one.
// If host 4 went first, the second heir would be one of six voters of which only three are accepted.
func TestADeadVoterDoesNotGoFirstIfTheMoveNeedsItsAcceptedStore(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 1, 5, "v1")
		f.awaitHealth()
		f.renew(5)
		f.join(6, "f", "v1")
		f.join(7, "g", "v1")
		f.awaitStatus("host 5 has its seat, and two have enrolled", func(Status) bool {
			s, err := f.surveyAll(f.ctx)
			return err == nil && len(s.reports) == 7 && s.whole(s.groups()) == nil && slices.Contains(s.leads[1].Unaccepted, 5)
		})
		f.stop(4, 5)
		f.must(f.repair(4, 5))
	})
}

// Host 3 answers when its replacement begins, and dies before host 4 has its copy. The driver and host 4
// both die as soon as that votes. See journal/bugs/fleet/fleet-9-a-vote-too-early.md.
func TestAGroupDoesNotNeedItsNewHostThoughTheOldOneDiedDuringTheMove(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithSpare(t)
		leader := func() (Replica, error) {
			st, err := f.leaderOf(f.ctx, 1, []afloat.HostID{1, 2})
			return briefly(&st), err
		}
		var dying testenv.Once
		var unmissed error
		die := func() {
			f.stop(3)
			unmissed = retry(f.ctx, forever, func() error {
				if lead, err := leader(); err != nil || !slices.Equal(lead.Unhealthy, []afloat.HostID{3}) {
					return errors.New("host 3 is not missed yet")
				}
				return nil
			})
		}
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/group/change" {
				if dying.Do(die); unmissed != nil {
					return nil, unmissed
				}
			}
			if lead, err := leader(); err == nil && slices.Contains(lead.Voters, 4) {
				return nil, final(errors.New("killed"))
			}
			return send()
		}}
		f.mustFail(c.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil), nil, "killed")
		f.stop(4)
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		if err := retry(ctx, forever, func() error { _, err := f.agent(1).Host().Group(1).Propose(ctx, []byte("+")); return err }); err != nil {
			t.Fatalf("hosts 1 and 2 served group 1 without host 3, and are both up, but it takes no write: %v", err)
		}
	})
}
