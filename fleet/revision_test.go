package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// expectRoutedBy waits until every running host has a directory, and checks that it is the one which the directory's group committed.
// It first makes a change and waits for that, so that each host has been round its sources since the test's fault.
func (f *testFleet) expectRoutedBy(cluster afloat.ClusterID, groups int, hosts ...afloat.HostID) {
	f.t.Helper()
	c := f.newClient(ClientOptions{})
	dir, err := c.Directory(f.ctx)
	f.must(err)
	_, err = c.submit(f.ctx, command{Op: opPrefer, Groups: []afloat.GroupID{1}, Host: Host{ID: dir.Groups[0].Hosts[1]}})
	f.must(err)
	dir, err = c.Directory(f.ctx)
	if f.must(err); dir.ClusterID != cluster || len(dir.Groups) != groups {
		f.t.Fatalf("an operator is given %+v", dir)
	}
	for _, id := range hosts {
		f.must(retry(f.ctx, forever, func() error {
			dir, err := c.Directory(f.ctx) // anew, since a host that enrols changes it too
			switch got := f.agent(id).Directory(); {
			case err != nil:
				return err
			case got != nil && (got.ClusterID != cluster || len(got.Groups) != groups):
				return final(fmt.Errorf("host %d routes by version %d with %d groups, which the directory never committed", id, got.Version, len(got.Groups)))
			case got.revision() != dir.revision():
				return fmt.Errorf("host %d is at %+v, and the directory at %+v", id, got.revision(), dir.revision())
			}
			return nil
		}))
	}
}

func TestOneHostsLeftoverCacheDoesNotReplaceTheDirectory(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 4, 3, "v1")
		ours := f.awaitHealth().Directory
		earlier := *ours // an earlier cluster on these machines, with fewer groups and a longer life
		earlier.Version, earlier.Groups = 100, earlier.Groups[:2]
		earlier.ClusterID++
		data, err := json.Marshal(earlier)
		f.must(err)
		for _, id := range []afloat.HostID{1, 2, 3} { // as if it had come over the network
			f.agent(id).offerOurs(&earlier)
		}
		f.must(f.agent(2).Host().Storage().SaveNote(cacheNote, data))
		f.stop(2)
		f.must(os.WriteFile(f.config(2, "v1").Dir+".directory.json", data, 0o600)) // where the cache once was
		f.must(f.start(2, "v1"))
		f.expectRoutedBy(ours.ClusterID, 4, 1, 2, 3)
	})
}

func TestAnEarlierClustersStoreAmongTheHostsMisleadsNobody(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 5, 2, 5, "v1")
		for i := range 10 { // so that its directory has the higher version
			f.must(f.Transfer(f.ctx, 1, afloat.HostID(1+i%2)))
		}
		f.stop(1, 2, 3, 4, 5)
		leftover := filepath.Join(f.root, "leftover")
		f.must(os.Rename(f.file.Hosts[1].Data, leftover))
		for _, h := range f.file.Hosts {
			f.discard(h.ID)
		}
		f.file.Groups = 4
		ours := f.up("v1").awaitHealth().ClusterID
		verify := f.write()

		f.stop(2)
		f.discard(2)
		f.must(errors.Join(os.Rename(leftover, f.file.Hosts[1].Data), f.start(2, "v1")))
		stray := f.agent(2)
		f.mu.Lock()
		delete(f.agents, 2) // so that the writers keep away from it
		f.mu.Unlock()
		f.expectRoutedBy(ours, 4, 1, 3, 4, 5)

		// A new host that is pointed at both joins the cluster that has a quorum.
		f.options[6] = Options{Cluster: Cluster{Name: f.file.Name}, Join: []string{f.file.Hosts[1].Admin, f.file.Hosts[2].Admin}, Self: f.describe(6, "a")}
		f.must(f.start(6, "v1"))
		f.expectRoutedBy(ours, 4, 6)

		f.Client = f.newClient(ClientOptions{})
		st, err := f.Status(f.ctx)
		if f.must(err); st.ClusterID != ours || st.Hosts[1].Up || !strings.Contains(fmt.Sprint(st.Problems), "another cluster of the same name: host 2") {
			t.Fatalf("cluster %s has the problems %q", st.ClusterID, st.Problems)
		}
		f.mustFail(f.Drain(f.ctx, 2), errOtherCluster)
		_, err = f.found(f.ctx, f.Client)
		f.mustFail(err, ErrRefused, "host 2", "another cluster")

		f.must(stray.Close())
		f.wipe(2)
		f.must(f.start(2, "v1"))
		f.awaitHealth()
		verify()
	})
}

// The hosts that were given up return as a majority, and their directory runs ahead of the recovered one.
func TestTheDirectoryThatARecoveryReplacedIsNeverAdoptedAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		ours := f.awaitHealth().ClusterID
		f.stop(1, 2)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 1, 2)))
		recovered, err := f.Directory(f.ctx)
		f.must(err)

		f.stop(3)
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1")))
		split := f.newClient(ClientOptions{})
		for i := range 10 {
			_, err := split.submit(f.ctx, command{Op: opPrefer, Groups: []afloat.GroupID{1}, Host: Host{ID: afloat.HostID(1 + i%2)}})
			f.must(err)
		}
		replaced, err := split.Directory(f.ctx)
		if f.must(err); replaced.Version <= recovered.Version {
			t.Fatalf("version %d is not ahead of %d, so nothing would be shown", replaced.Version, recovered.Version)
		}

		f.must(f.start(3, "v1"))
		f.agent(3).offerOurs(replaced)
		if got := f.agent(3).newest(); got.Incarnation != recovered.Incarnation || f.learn(replaced) == replaced {
			t.Fatalf("the replaced directory was taken: %+v", got)
		}
		f.expectRoutedBy(ours, 1, 1, 2, 3)
		if got := f.agent(1).Directory(); got.Incarnation != recovered.Incarnation {
			t.Fatalf("host 1 keeps %+v", got)
		}
	})
}

func TestARecoveryPutsBackOnlyACopyOfAHistoryThatItReplaces(t *testing.T) {
	const founding = afloat.Incarnation(7)
	first := Cluster{Hosts: hostsIn(3, 3), Groups: 4}.draft().next()
	first.ClusterID, first.Incarnation = 1, founding
	for name, c := range map[string]struct {
		change func(*Directory)
		want   uint64
	}{
		"its own":             {func(*Directory) {}, 101},
		"another cluster":     {func(d *Directory) { d.ClusterID++ }, 2},
		"another founding":    {func(d *Directory) { d.Incarnation++ }, 2},
		"an earlier recovery": {func(d *Directory) { d.Incarnation = founding.Recovered(1) }, 101},
		"a later recovery":    {func(d *Directory) { d.Incarnation = founding.Recovered(3) }, 2},
	} {
		r, copied := &registry{Directory: first, publish: func(*Directory) {}}, *first
		copied.Version = 100
		c.change(&copied)
		now := founding.Recovered(2)
		mustFail(t, r.apply(command{Op: opPause, Incarnation: now}), nil, "recovery is unfinished")
		err := r.apply(command{Op: opRecover, Incarnation: now, Directory: &copied})
		if got, want := r.Directory.revision(), (revision{1, now, c.want}); err != nil || got != want {
			t.Errorf("%s: got %+v, %v; want %+v", name, got, err, want)
		}
	}
}

func TestAHostThatHasMissedTwoRecoveriesOfTheDirectoryTakesItAgain(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		ours := f.up("v1").awaitHealth().ClusterID
		f.stop(2, 3)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 2, 3)))
		f.expectRoutedBy(ours, 1, 5)
		f.stop(5)
		for range 2 {
			f.must(f.AddReplica(f.ctx, DirectoryGroup, 4))
			f.stop(4)
			f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 4)))
			f.must(f.start(4, "v1"))
		}
		f.must(f.start(5, "v1"))
		f.expectRoutedBy(ours, 1, 4, 5)
	})
}
