package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startWithoutMajority returns a fleet whose directory is on hosts 1 to 3. Group 1 is on hosts 4 to 6, of which 5 and 6 are down.
func startWithoutMajority(t *testing.T) *testFleet {
	t.Helper()
	f := newFleet(t, 6, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.stop(5, 6)
	return f
}

// A replica of an earlier build applies no op that it does not know, and would be one version behind the others from then on.
// A replica that was rolled back replays the log too, so it is not enough to look at the hosts first.
func TestARecoveryIsRecordedByOpsThatEveryBuildApplies(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutMajority(t)
		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			var cmd command
			if body, err := r.GetBody(); err == nil && json.NewDecoder(body).Decode(&cmd) == nil && !slices.Contains([]string{"", "take", "beat", "place"}, cmd.Op) {
				t.Errorf("the directory is sent the op %q", cmd.Op)
			}
			return send()
		}}
		f.must(c.Recover(f.ctx, f.planRecovery(1, 5, 6)))
		if dir, err := f.Directory(f.ctx); err != nil || len(dir.Recoveries[1]) != 1 {
			t.Fatalf("the directory is %+v (%v)", dir, err)
		}
	})
}

// recoverAndBeKilled has the survivor rebuild its group, and tells the directory nothing.
func (f *testFleet) recoverAndBeKilled(plan Recovery) {
	f.t.Helper()
	c := f.newClient(ClientOptions{})
	c.clock = f.clock
	var rebuilt atomic.Bool
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if rebuilt.Load() {
			return nil, final(errors.New("killed"))
		}
		resp, err := send()
		rebuilt.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "group/recover"))
		return resp, err
	}}
	f.mustFail(c.Recover(f.ctx, plan), nil, "killed")
}

// The operator may well go on with a repair, which must not take the place of the rest of the recovery.
func TestARecoveryThatWasCutOffIsRecordedBeforeItsGroupMoves(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutMajority(t)
		f.recoverAndBeKilled(f.planRecovery(1, 5, 6))
		f.mustFail(f.repair(), nil, "without a leader")
		if st, err := f.Status(f.ctx); err != nil || !strings.Contains(st.Next, "run `afloat group recover` on it again") {
			t.Fatalf("status says %q (%v)", st.Problems, err)
		}
		f.finishRecovery(1, 5, 6)
		f.must(f.repair())
		f.must(f.RemoveHost(f.ctx, 4, nil))
		f.stop(4)
		for _, id := range []afloat.HostID{5, 6} {
			f.must(f.start(id, "v1"))
			f.expectStopped(id)
		}
	})
}

// The recoveries that f88932a2 makes are in no order of their own, and two may even be equal.
func TestTheRecoveryThatWasRecordedLastIsNeverGivenUp(t *testing.T) {
	const founding = afloat.Incarnation(7)
	first := founding.Recovered(1)
	dir := new(Directory)
	for _, made := range []afloat.Incarnation{first, first, first.Recovered(2), first} {
		if dir.noteRecovery(1, made); dir.gaveUp(1, made) || !dir.gaveUp(1, founding) {
			t.Fatalf("after %v the record is %v", made, dir.Recoveries)
		}
	}
}

func TestAHostThatHasMissedTwoRecoveriesIsAddedAgainAsStatusAdvises(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.must(errors.Join(f.start(5, "v1"), f.start(6, "v1"), f.AddReplica(f.ctx, 1, 5)))
		f.stop(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 5)))
		f.must(f.AddReplica(f.ctx, 1, 6))
		f.stop(6)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 6)))

		f.must(f.start(5, "v1"))
		f.expectStopped(5)
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		f.must(f.AddReplica(ctx, 1, 5))
		if aside, _ := filepath.Glob(filepath.Join(f.config(5, "v1").Dir, "set-aside", "*")); len(aside) != 2 {
			t.Fatalf("host 5 was replaced twice, and has set aside %v", aside)
		}
	})
}

// filedCounter stands for a machine with files of its own: it outlives its host, and its snapshots are thin.
type filedCounter struct {
	counter
	stamp afloat.Stamp
}

func (c *filedCounter) Apply(batch []*afloat.Command) error {
	c.stamp = batch[len(batch)-1].Stamp
	return c.counter.Apply(batch)
}

func (c *filedCounter) Restore(at afloat.Point, r io.Reader) error {
	c.stamp = at.Stamp
	return c.counter.Restore(at, r)
}

func (c *filedCounter) amend(kind *afloat.Kind) {
	kind.New = nil
	kind.Open = func(afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) { return c, c.stamp, nil }
	kind.SetAside = func(afloat.GroupID) error { *c = filedCounter{}; return nil }
	kind.Sync = func(_ afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) {
		c.stamp = at.Stamp
		return c.stamp, nil
	}
}

// The survivor is lost too, and host 5 has the last copy, of which no backup can be made. A store that is older than its mark is stale, as an imported one is.
func TestAReplicaThatWasGivenUpAndCannotBeExportedIsRecoveredFromAsTheRunbookSays(t *testing.T) {
	recoverFromGivenUpFiles(t, true)
}

func TestAReplicaThatWasGivenUpIsRecoveredFromAsItIs(t *testing.T) { recoverFromGivenUpFiles(t, false) }

func recoverFromGivenUpFiles(t *testing.T, byHand bool) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 6, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		var files [7]filedCounter
		start := func(id afloat.HostID) {
			f.amend = files[id].amend
			f.must(f.start(id, "v1"))
		}
		for _, h := range f.file.Hosts {
			start(h.ID)
		}
		f.Client = f.newClient(ClientOptions{})
		_, err := f.found(f.ctx, f.Client)
		f.must(err)
		f.awaitHealth()
		written, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
		f.must(err)
		_, err = f.agent(5).Host().Group(1).Read(f.ctx, nil)
		f.must(errors.Join(err, f.agent(5).Host().Group(1).Snapshot(f.ctx)))
		f.stop(5, 6)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 5, 6)))
		f.stop(4)

		c := f.config(5, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		f.mustFail(afloat.ExportStore(c, io.Discard), nil, "only the running host")
		f.must(os.CopyFS(c.Dir+".copy", os.DirFS(c.Dir)))
		start(5)
		_, err = f.PlanRecovery(f.ctx, 1, []afloat.HostID{6})
		f.mustFail(err, ErrRefused, "no answer from host 4")
		if plan := f.planRecovery(1, 4, 6); !strings.Contains(plan.String(), "Also lost: every write since an earlier recovery") {
			t.Fatalf("the plan is: %v", plan)
		}
		if byHand {
			f.stop(5)
			f.must(errors.Join(os.Rename(c.Dir, c.Dir+".given-up"), os.Rename(c.Dir+".copy", c.Dir)))
			start(5)
			f.accept(5)
		}
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		if n, err := f.count(1); err != nil || n != written {
			t.Fatalf("it reads %d (%v) after %d writes", n, err, written)
		}
	})
}

// reimport starts a stopped host on a backup of its own store.
func (f *testFleet) reimport(id afloat.HostID) {
	f.t.Helper()
	c := f.config(id, "v1")
	c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
	var backup bytes.Buffer
	f.must(afloat.ExportStore(c, &backup))
	f.discard(id)
	f.must(errors.Join(importIntoItsCluster(c, &backup), f.start(id, "v1")))
	f.accept(id)
}

// Neither recovery descends from the other. Only host 5 has the write that followed the second.
func TestARecoveryKeepsTheLatestHistoryThoughAHostWasRestoredFromAnEarlierOne(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.stop(4)
		f.reimport(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		f.must(errors.Join(f.start(6, "v1"), f.AddReplica(f.ctx, 1, 6)))
		written, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
		f.must(err)

		f.stop(6)
		f.reimport(4)
		plan := f.planRecovery(1, 6)
		f.must(f.Recover(f.ctx, plan))
		if n, err := f.count(1); err != nil || n != written {
			t.Fatalf("it reads %d (%v) after %d writes, and the plan was: %v", n, err, written, plan)
		}
	})
}

// The directory places the group on host 4 alone. No move records a rival, so the command must be able to finish its work.
func TestASecondRecoveryThatWasCutOffIsFinishedThoughTheGroupHadOneHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		f.stop(4)
		f.reimport(5)
		f.recoverAndBeKilled(f.planRecovery(1, 4, 6))
		f.awaitStatus("host 5 leads", func(Status) bool { return f.agent(5).Host().Group(1).Leader() == 5 })
		plan, err := f.PlanRecovery(f.ctx, 1, []afloat.HostID{4, 6})
		f.must(err)
		f.must(f.Recover(f.ctx, plan))
		f.must(f.start(4, "v1"))
		f.expectStopped(4)
	})
}

// Host 4 goes on leading the first recovery, as it does on an earlier build, or while it reaches no other host.
func TestASurvivorThatWasGivenUpIsNotTakenForThatOfARunThatWasCutOff(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(*testFleet) {})
		leading, err := f.agent(4).Host().Group(1).Status(f.ctx)
		f.must(err)
		f.stop(4)
		f.reimport(5)
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4, 6)))
		f.must(errors.Join(f.start(6, "v1"), f.AddReplica(f.ctx, 1, 6), f.start(4, "v1")))
		f.stop(6)
		f.planRecovery(1, 6) // once host 5 has stepped down

		c := f.newClient(ClientOptions{})
		c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
			resp, err := send()
			if err != nil || r.URL.Path != "/v1/groups" || r.URL.Host != f.file.Hosts[3].Admin {
				return resp, err
			}
			data, err := json.Marshal([]afloat.GroupStatus{leading})
			err = errors.Join(err, resp.Body.Close())
			resp.Body = io.NopCloser(bytes.NewReader(data))
			return resp, err
		}}
		_, err = c.PlanRecovery(f.ctx, 1, []afloat.HostID{6})
		f.mustFail(err, ErrRefused, "host 4 hears a leader")
	})
}
