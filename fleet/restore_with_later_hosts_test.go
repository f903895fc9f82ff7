package fleet

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// restoreAfterAReplacement has host 4 take the place of host 3, and then starts all hosts from backups. No host knows where host 4 is:
// the hosts' cluster file is that of the founding, and a copy of the directory that a snapshot gives them is from before host 4 joined.
func restoreAfterAReplacement(t *testing.T, snapshot bool, moved ...afloat.HostID) (f *testFleet, count uint64) {
	f = startFleet(t, 3, 1, 3, "v1")
	f.write()()
	count, err := f.count(1)
	f.must(err)
	for id := afloat.HostID(1); snapshot && id <= 3; id++ {
		f.must(f.agent(id).Host().Group(DirectoryGroup).Snapshot(f.ctx))
	}
	f.join(4, "c", "v1")
	f.awaitStatus("host 4 has enrolled", func(st Status) bool { return len(st.Hosts) == 4 })
	f.accept(4)
	f.must(f.ReplaceHost(f.ctx, 3, Host{ID: 4}, nil))

	hosts, backups := []afloat.HostID{1, 2, 4}, [3]bytes.Buffer{}
	for i, id := range hosts {
		f.must(f.Backup(f.ctx, id, &backups[i]))
	}
	f.stop(1, 2, 3, 4)
	for _, id := range moved {
		o := f.options[id]
		o.Self = f.describe(id, o.Self.Zone)
		f.options[id] = o
	}
	for i, id := range hosts {
		f.discard(id)
		c := f.config(id, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		f.must(importIntoItsCluster(c, &backups[i]))
		f.must(f.start(id, "v1"))
	}
	if snapshot {
		f.Client = f.newClient(ClientOptions{})
		f.awaitStatus("the snapshot is restored", func(st Status) bool { return st.Directory.Version > 0 })
	}
	return f, count
}

func TestAFleetIsRestoredThoughAHostOfItsDirectoryJoinedLater(t *testing.T) {
	for name, snapshot := range map[string]bool{"no host has a copy of the directory": false, "the copy is from before it joined": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testenv.Run(t, func(t *testing.T) {
				f, before := restoreAfterAReplacement(t, snapshot)
				f.file.Hosts = append(slices.Clone(f.file.Hosts[:2]), f.options[4].Self) // only the operator's file
				f.Client = f.newClient(ClientOptions{})
				f.accept(1, 2, 4)
				var dead []afloat.HostID
				if snapshot {
					dead = []afloat.HostID{3} // that copy still counts on it
				}
				f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, dead...)))
				f.must(f.Recover(f.ctx, f.planRecovery(1)))
				f.expectPlaced()
				if own := f.awaitHealth().Directory.Own; len(own.Hosts) != 3 || !own.Has(4) {
					t.Errorf("the directory is on %v", own.Hosts)
				}
				if after, err := f.count(1); err != nil || after != before {
					t.Fatalf("the counter was %d, and is %d (%v)", before, after, err)
				}
			})
		})
	}
}

func TestARestoreSaysThatTheClusterFileLacksAHostAndCanDoWithoutIt(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, before := restoreAfterAReplacement(t, false)
		f.Client = f.newClient(ClientOptions{})
		const advice = "add host 4 to the cluster file"
		f.mustFail(f.newClient(ClientOptions{Patience: time.Millisecond}).Accept(f.ctx, []afloat.HostID{4}, nil), nil, advice)
		f.accept(1, 2)
		_, err := f.PlanRecovery(f.ctx, DirectoryGroup, nil)
		f.mustFail(err, ErrRefused, advice)

		f.stop(4)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 4)))
		f.must(f.Recover(f.ctx, f.planRecovery(1, 4)))
		if after, err := f.count(1); err != nil || after != before {
			t.Fatalf("the counter was %d, and is %d (%v)", before, after, err)
		}
	})
}

func TestAHostThatJoinedLaterIsRestoredAtOtherAddresses(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f, before := restoreAfterAReplacement(t, true, 4)
		f.file.Hosts = append(slices.Clone(f.file.Hosts[:2]), f.options[4].Self)
		f.Client = f.newClient(ClientOptions{})
		f.accept(1, 2, 4)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 3)))
		f.must(f.agent(4).Err())
		f.must(f.Recover(f.ctx, f.planRecovery(1)))
		f.expectPlaced()
		f.expectCount(before)
	})
}
