package fleet

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// readdress gives some hosts other addresses in the cluster file.
func (f *testFleet) readdress(ids ...afloat.HostID) {
	for _, id := range ids {
		f.file.Hosts[id-1] = f.describe(id, f.file.Hosts[id-1].Zone)
	}
}

func TestAFleetIsRestoredAtOtherAddresses(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.countTo(1)
		cluster, backups := f.awaitHealth().ClusterID, f.backUp(1, 2, 3)
		f.stop(1, 2, 3)
		f.readdress(1, 2, 3)
		f.restoreInto(cluster.Fork(), backups, 1, 2, 3)
		f.accept(1, 2, 3)
		for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
			f.must(f.Recover(f.ctx, f.planRecovery(group)))
		}
		f.expectCount(1)
		f.awaitHealth()
	})
}

func TestAHostReturnsAtAnotherAddress(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		f.stop(1, 2, 3)
		f.readdress(3)
		f.must(errors.Join(f.start(1, "v1"), f.start(2, "v1"), f.start(3, "v1")))
		f.Client = f.newClient(ClientOptions{})
		if h, _ := f.awaitHealth().Directory.Host(3); h.Raft != f.file.Hosts[2].Raft {
			t.Fatalf("host 3 is at %s, and every cluster file says %s", h.Raft, f.file.Hosts[2].Raft)
		}
	})
}

// awaitAddresses waits until every running host routes clients by the cluster file's addresses.
func (f *testFleet) awaitAddresses() {
	f.t.Helper()
	for _, id := range sortedKeys(f.agents) {
		f.must(retry(f.ctx, forever, func() error {
			if dir := f.agent(id).Directory(); dir == nil || !slices.EqualFunc(dir.Hosts, f.file.Hosts, func(a, b Host) bool { return a == b.public() }) {
				return Host{ID: id}.wrap(errors.New("it has old addresses"))
			}
			return nil
		}))
	}
}

// The hosts that stay are not restarted, and keep their old cluster file, as does the operator unless all hosts move.
func TestEveryHostHearsOfNewAddresses(t *testing.T) {
	for name, moved := range map[string][]afloat.HostID{"one": {5}, "the directory's": {1, 2, 3}, "all": {7, 6, 5, 4, 3, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f := startApart(t)
				for round := range uint64(2) {
					f.stop(moved...)
					f.file.Hosts = slices.Clone(f.file.Hosts)
					f.readdress(moved...)
					f.startOld(moved...)
					f.awaitAddresses()
					if len(moved) == len(f.file.Hosts) {
						f.Client = f.newClient(ClientOptions{})
					}
					f.awaitHealth()
					f.must(f.AddReplica(f.ctx, 1, 7)) // a new version, from the log that has the old addresses
					f.awaitAddresses()
					f.countTo(round+1, 4, 5, 6, 7)
				}
			})
		})
	}
}

func TestAHostDoesNotTakeThePlaceOfOneThatRuns(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		config := f.config(4, "v1")
		config.ID = 3
		_, err := Start(config, Options{Cluster: f.file, Self: f.describe(4, "c")})
		f.mustFail(err, ErrRefused, "host 3 is running at")
	})
}

func TestAnAddressThatOnlySaysWhereToListenIsNotAnnounced(t *testing.T) {
	const listed = "10.0.0.1:7000"
	for given, want := range map[string]string{
		"": listed, ":7000": listed, "0.0.0.0:7000": listed, "[::]:7000": listed, "127.0.0.1:7000": listed, "localhost:7000": listed,
		"10.0.0.2:7000": "10.0.0.2:7000", "db.example:7000": "db.example:7000",
	} {
		if got := newAddress(listed, given); got != want {
			t.Errorf("a host that is given %q is at %q, want %q", given, got, want)
		}
	}
}

func TestACommandForOneHostFollowsItToItsNewAddress(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.awaitHealth()
		f.stop(3)
		f.options[3] = Options{Cluster: f.file, Self: f.describe(3, "c")}
		f.must(f.start(3, "v1"))
		f.awaitStatus("the move is known", func(st Status) bool {
			return st.Healthy && f.agent(1).Directory().hasMoved(3) && f.agent(2).Directory().hasMoved(3)
		})
		f.must(f.newClient(ClientOptions{}).Undrain(f.ctx, 3))
		f.must(f.newClient(ClientOptions{}).Accept(f.ctx, []afloat.HostID{3}, nil))
		f.must(f.newClient(ClientOptions{}).Backup(f.ctx, 3, io.Discard))
	})
}

func TestARecoveryPutsNoAnnouncedAddressIntoTheLog(t *testing.T) {
	t.Parallel()
	first, moved := Host{ID: 1, Raft: "a:1", Admin: "a:2"}, Host{ID: 1, Raft: "b:1", Admin: "b:2"}
	dir := &Directory{Hosts: []Host{moved}, Announced: map[afloat.HostID]Announcement{1: {Stamp: 1, From: first}}}
	if logged := dir.forTheLog(); logged.Hosts[0] != first || dir.Hosts[0] != moved {
		t.Errorf("the log gets %v, and the copy keeps %v", logged.Hosts, dir.Hosts)
	}
}

func TestAHostMovesToLoopbackOnlyWithItsWholeFleet(t *testing.T) {
	t.Parallel()
	live, local := Host{ID: 1, Raft: "one.invalid:1", Admin: "one.invalid:2"}, Host{ID: 1, Raft: "127.0.0.1:1", Admin: "127.0.0.1:2"}
	for peer, want := range map[string]Host{"127.0.0.1:3": local, "two.invalid:1": live} {
		a := &Agent{self: local, options: Options{Cluster: Cluster{Hosts: []Host{local, {ID: 2, Raft: peer}}}}}
		if got := a.relocated(live); got != want {
			t.Errorf("beside %s it announces %v", peer, got)
		}
	}
}
