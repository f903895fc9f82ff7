package fleet

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// startEmpty starts the hosts of a fleet that nobody founds. Their file speaks of one group.
func startEmpty(t *testing.T, hosts, replicas int, release string) *testFleet {
	f := newFleet(t, hosts, 1, replicas)
	for _, h := range f.file.Hosts {
		f.must(f.start(h.ID, release))
	}
	f.Client = f.newClient(ClientOptions{})
	return f
}

// countUp gives each of some groups as many writes as its number, from client 7.
func (f *testFleet) countUp(groups ...afloat.GroupID) {
	for _, group := range groups {
		for seq := range uint64(group) {
			_, err := f.add(group, afloat.RequestID{Client: 7, Seq: seq + 1, After: seq + 2})
			f.must(err)
		}
	}
}

// expectCountedUp checks that each group has the writes of countUp, and remembers their ids.
func (f *testFleet) expectCountedUp(groups ...afloat.GroupID) {
	f.t.Helper()
	for _, group := range groups {
		retried, err := f.add(group, afloat.RequestID{Client: 7, Seq: uint64(group), After: uint64(group) + 1})
		f.must(err)
		if n, err := f.count(group); err != nil || n != uint64(group) || retried != n {
			f.t.Fatalf("group %d has %d (%v), and a retry of its last write gives %d", group, n, err, retried)
		}
	}
}

func (f *testFleet) backUpFleet(folder string) *archive.Backup {
	f.t.Helper()
	_, err := f.BackupFleet(f.ctx, folder, nil)
	f.must(err)
	saved, err := archive.Open(folder)
	f.must(err)
	return saved
}

// The shipped unit starts an empty host on v1, whatever the backup is of.
func TestARestoreRestartsEmptyHostsOnTheCommittedRelease(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 3, 2, 3, "v1")
		live.must(live.Forward(live.ctx, Rollout{Soak: -1}))
		live.must(live.Commit(live.ctx, Rollout{}))
		live.countUp(1, 2)
		saved := live.backUpFleet(t.TempDir())

		serving := startFleet(t, 1, 1, 1, "v1")
		serving.mustFail(serving.Restore(serving.ctx, saved, nil), ErrRefused, "no restore of this backup")
		broken := startEmpty(t, 1, 1, "v1")
		broken.broken.Store(true)
		broken.mustFail(broken.Restore(broken.ctx, saved, nil), ErrRefused, `as "v2" under its supervisor`)
		if serving.restartCount() != 0 || broken.restartCount() != 1 {
			t.Errorf("a host that serves was restarted %d times, and one whose v2 fails %d times", serving.restartCount(), broken.restartCount())
		}

		f := startEmpty(t, 3, 3, "v1")
		if plan, err := f.PlanRestore(f.ctx, saved); err != nil || len(plan.Restarts) != 3 || f.restartCount() != 0 {
			t.Fatalf("the plan would restart %v (%v), and has restarted %d hosts", plan.Restarts, err, f.restartCount())
		}
		f.must(f.Restore(f.ctx, saved, nil))
		f.expectAll("v2", "pebble", "")
		f.expectCountedUp(1, 2)
	})
}

func TestARestoreBringsBackEveryGroupWithItsIdsBackendAndLevel(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		const own = 20
		live := startFleet(t, 3, 6, 3, "v1")
		f := startEmpty(t, 4, 3, "v2")
		live.must(live.Forward(live.ctx, Rollout{Soak: -1}))
		live.must(live.Commit(live.ctx, Rollout{}))
		live.must(live.AddGroups(live.ctx, 8, nil))
		_, err := live.agent(1).Host().Create(live.ctx, own, "counter", 1, 2, 3)
		live.must(err)
		groups := []afloat.GroupID{1, 2, 3, 4, 5, 6, 7, 8, own}
		live.countUp(groups...)
		live.stop(2)
		began := time.Now()
		saved := live.backUpFleet(t.TempDir())
		if noted := live.agent(3).LastBackup(); noted.Before(began) || noted.After(time.Now()) {
			t.Errorf("a backup of %v is noted as of %v", began, noted)
		}

		old := newFleet(t, 1, 1, 1)
		old.programs = map[string]installed{"v1": {release: "v1"}}
		old.must(old.start(1, "v1"))
		old.Client = old.newClient(ClientOptions{})
		old.mustFail(old.Restore(old.ctx, saved, nil), ErrRefused, "lacks the backend pebble", `as "v2" under its supervisor`)
		live.mustFail(live.Restore(live.ctx, saved, nil), ErrRefused, "no restore of this backup")
		f.must(f.Restore(f.ctx, saved, nil))
		st := f.expectAll("v2", "pebble", "")
		if st.ClusterID == saved.ClusterID || st.Reversible || len(st.Directory.InitialGroups()) != 6 {
			t.Fatalf("the restored cluster is %s, reversible %v, with %+v", st.ClusterID, st.Reversible, st.Directory)
		}
		for _, h := range f.file.Hosts {
			r, err := f.Report(f.ctx, h.ID)
			f.must(err)
			for _, g := range r.Led {
				if len(g.Voters) != 3 || g.Group != own && g.Level != r.Supports[g.Kind] {
					t.Errorf("group %d has the voters %v, at level %v", g.Group, g.Voters, g.Level)
				}
			}
			if led := slices.DeleteFunc(r.Led, func(g Replica) bool { return g.Group > 8 }); len(led) != 2 || r.Storage.Floors["counter"].App != 2 {
				t.Errorf("host %d leads %d groups, and has the floors %v", h.ID, len(led), r.Storage.Floors)
			}
		}
		f.stop(1, 2, 3, 4)
		for _, h := range f.file.Hosts {
			f.must(f.start(h.ID, "v2"))
		}
		f.expectCountedUp(groups...)

		_, err = f.add(1, afloat.RequestID{Client: 8, Seq: 1})
		f.must(errors.Join(err, f.Restore(f.ctx, saved, nil)))
		if n, err := f.count(1); n != 2 {
			t.Fatalf("after a later write and another run, group 1 has %d (%v)", n, err)
		}
		live.expectCountedUp(groups...)
		if _, err := f.BackupFleet(f.ctx, filepath.Dir(saved.Path), nil); err == nil || !strings.Contains(err.Error(), "choose another folder") {
			t.Fatalf("a drill's backup among the live cluster's gives %v", err)
		}
	})
}

// Users' backups have these bytes, so every later build must restore them.
func TestARestoreReadsTheGoldenBackup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startEmpty(t, 3, 3, "v2")
		saved, err := archive.Open("testdata/backup-format-1")
		f.must(err)
		f.must(f.Restore(f.ctx, saved, nil))
		f.expectCountedUp(1, 2)
	})
}

func TestARestoreThatIsCutOffServesNothingAndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 3, 1, "v1")
		live.countUp(1, 2, 3)
		saved, another := live.backUpFleet(t.TempDir()), live.backUpFleet(t.TempDir())
		f := startEmpty(t, 3, 3, "v1")
		for _, last := range []string{"init/join", "restore/directory", "restore/group", "restore/voters"} {
			ctx, kill := context.WithCancel(f.ctx)
			client := f.newClient(ClientOptions{})
			line, seen := attachCord(client), new(atomic.Int32)
			line.after = func(r *http.Request) {
				// The first request for voters is the directory's.
				if r.URL.Path == "/v1/"+last && (seen.Add(1) > 1 || last != "restore/voters") {
					line.cut.Store(true)
					kill()
				}
			}
			if err := client.Restore(ctx, saved, nil); err == nil {
				t.Fatalf("a restore has succeeded that was killed after %s", last)
			}
			f.stop(1, 2, 3)
			for _, h := range f.file.Hosts {
				f.must(f.start(h.ID, "v1"))
			}
			if last == "init/join" {
				continue
			}
			f.awaitStatus("it says that the restore is unfinished", func(st Status) bool {
				return !st.Healthy && slices.Contains(st.Problems, errRestoring.Error())
			})
			_, err := f.Init(f.ctx)
			f.mustFail(err, ErrRefused, "being restored")
			f.mustFail(f.AddGroups(f.ctx, 4, nil), ErrRefused, "being restored")
			f.mustFail(f.Restore(f.ctx, another, nil), ErrRefused, "no restore of this backup")
			for _, h := range f.file.Hosts {
				if f.agent(h.ID).Directory() != nil {
					t.Fatalf("after %s, host %d routes clients", last, h.ID)
				}
			}
		}
		f.must(f.Restore(f.ctx, saved, nil))
		f.expectAll("v1", "flat", "")
		f.expectCountedUp(1, 2, 3)
	})
}

func TestABackupThatFailsLeavesTheFolderAndTheMetricAsTheyWere(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, folder := newFleet(t, 3, 2, 3), t.TempDir()
		var failures atomic.Int32
		f.amend = func(k *afloat.Kind) {
			k.New = func(group afloat.GroupID) afloat.StateMachine {
				return &ownDisk{unreadable: func() bool { return group == 2 && failures.Add(-1) >= 0 }}
			}
		}
		f.up("v1").countUp(1, 2)
		failures.Store(2) // The third replica gives the group.
		good, noted := f.backUpFleet(folder), f.agent(1).LastBackup()

		failures.Store(1 << 30)
		_, err := f.newClient(ClientOptions{Patience: time.Second}).BackupFleet(f.ctx, folder, nil)
		if err == nil || !strings.Contains(err.Error(), "group 2") || !strings.Contains(err.Error(), "the disk does not answer") {
			t.Fatalf("the backup gives %v", err)
		}
		if left, _ := os.ReadDir(folder); len(left) != 1 || !f.agent(1).LastBackup().Equal(noted) {
			t.Fatalf("the folder has %v, and the last backup is noted as of %v", left, f.agent(1).LastBackup())
		}
		f.must(good.Check(f.ctx))

		f.must(os.Truncate(filepath.Join(good.Path, "group-2"), 3))
		empty := startEmpty(t, 1, 1, "v1")
		empty.mustFail(empty.Restore(empty.ctx, good, nil), afloat.ErrInvalid, "nothing was changed", "group 2 is damaged")
		if id := empty.agent(1).Host().ClusterID(); id != 0 {
			t.Fatalf("a damaged backup has founded cluster %s", id)
		}
	})
}

func TestABackupTakesNothingFromAReplicaThatIsNotTrusted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 3, 3)
		f.skewed = 1
		f.up("v1")
		host := f.agent(1).Host()
		expectNoneFromHost1 := func(why string) {
			for _, g := range f.backUpFleet(t.TempDir()).Groups {
				if g.Host == 1 {
					t.Fatalf("group %d was saved from a replica that %s", g.Group, why)
				}
			}
		}
		f.must(f.agent(2).takeFindings(f.ctx, order{Findings: Findings{Differences: map[afloat.GroupID]string{1: "differs", 2: "differs", 3: "differs"}}}))
		expectNoneFromHost1("differs from the majority")
		f.agent(2).findings.replace(Findings{})
		f.must(f.agent(2).recordDifference(f.ctx, false, 1, 2, 3))

		f.must(host.BeginProbation(f.ctx, "counter"))
		_, err := host.Group(1).Backup(f.ctx, io.Discard, 0)
		f.mustFail(err, afloat.ErrProbation)
		expectNoneFromHost1("is on probation")
		f.must(host.EndProbation(f.ctx))

		for group := range afloat.GroupID(3) {
			f.must(host.Group(group+1).SetStateAside(f.ctx, "it differs"))
		}
		_, err = host.Group(1).Backup(f.ctx, io.Discard, 0)
		f.mustFail(err, afloat.ErrDiverged)
		expectNoneFromHost1("has diverged")

		f.stop(1, 2)
		_, err = f.agent(3).Host().Group(1).Backup(f.ctx, io.Discard, 0)
		f.mustFail(err, afloat.ErrUnavailable)
	})
}

func TestAGroupServesWhileItsBackupStallsAndDamagedBytesFoundNothing(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 1, 1, 1, "v1")
		from, to := io.Pipe()
		var saved afloat.GroupBackup
		go func() {
			var err error
			saved, err = f.agent(1).Host().Group(1).Backup(f.ctx, to, 0)
			to.CloseWithError(err)
		}()
		first := make([]byte, 1)
		_, err := from.Read(first)
		f.must(err)
		f.countUp(1)
		rest, err := io.ReadAll(from)
		f.must(err)

		whole, host := string(first)+string(rest), f.agent(1).Host()
		saved.Group = 2
		for _, wrong := range []string{"", whole[:len(whole)-1], whole[:len(whole)-1] + "x", whole + "x"} {
			_, err := host.RestoreGroup(f.ctx, saved, strings.NewReader(wrong))
			f.mustFail(err, afloat.ErrInvalid, "damaged")
		}
		_, err = host.RestoreGroup(f.ctx, saved, strings.NewReader(whole))
		f.must(err)
		f.countUp(2)
		_, err = host.RestoreGroup(f.ctx, saved, strings.NewReader(whole))
		f.mustFail(err, afloat.ErrExists)
		f.expectCountedUp(1, 2)
	})
}

func TestARestoreCanBeRunAgainAfterAGroupsOnlyVoterHasRebooted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 1, 1, "v1")
		live.countUp(1)
		saved, f := live.backUpFleet(t.TempDir()), startEmpty(t, 3, 3, "v1")
		ctx, kill := context.WithCancel(f.ctx)
		defer kill()
		client := f.newClient(ClientOptions{})
		line := attachCord(client)
		line.after = func(r *http.Request) {
			if r.URL.Path == "/v1/restore/group" {
				line.cut.Store(true)
				kill()
			}
		}
		if client.Restore(ctx, saved, nil) == nil {
			t.Fatal("a restore has succeeded that was killed")
		}
		dir, err := f.Directory(f.ctx)
		f.must(err)
		founder := dir.Groups[0].Hosts[0]
		f.stop(founder)
		f.must(afloat.ForgetMark(f.config(founder, "v1")))
		f.must(f.start(founder, "v1"))
		f.must(f.Restore(f.ctx, saved, nil))
		f.expectCountedUp(1)
	})
}

func TestCopiesAreNotPacedDuringARestoreAndAreAfterIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		saved := startFleet(t, 1, 1, 1, "v2").backUpFleet(t.TempDir())
		f := startEmpty(t, 3, 3, "v2")
		awaitHurried := func(want bool) error {
			return retry(f.ctx, forever, func() error {
				for _, h := range f.file.Hosts {
					if f.agent(h.ID).Host().Storage().Budget().Hurried() != want {
						return fmt.Errorf("host %d: hurried is not %v", h.ID, want)
					}
				}
				return nil
			})
		}
		var opened atomic.Int32
		f.must(f.Restore(f.ctx, archive.Assemble(saved.Manifest, saved.Path, saved.ID, func(group afloat.GroupID) (io.ReadCloser, error) {
			if opened.Add(1) > 1 { // The first time is for the check, before any host knows of the restore.
				if err := awaitHurried(true); err != nil {
					return nil, err
				}
			}
			return saved.OpenGroup(group)
		}), nil))
		f.must(awaitHurried(false))
	})
}
