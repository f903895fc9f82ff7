package fleet

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// loseUnlisted returns a fleet whose spares 4 and 5 have shared an unlisted group with some hosts, and have both come back on empty disks.
func loseUnlisted(t *testing.T, others ...afloat.HostID) *testFleet {
	t.Helper()
	f := startFleet(t, 3, 1, 3, "v1")
	f.enrol(4, "a")
	f.enrol(5, "b")
	members := append([]afloat.HostID{4, 5}, others...)
	f.awaitStatus("the founders know one another", func(Status) bool {
		return !slices.ContainsFunc(members, func(id afloat.HostID) bool { return len(f.agent(id).edition.Load().dir.Hosts) < 5 })
	})
	_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup, "counter", members...)
	f.must(err)
	for id := range afloat.HostID(3) {
		f.awaitStatus("the members have announced the group", func(Status) bool {
			return !slices.ContainsFunc(members, func(m afloat.HostID) bool { return len(f.agent(id + 1).Directory().Announced[m].Unlisted) == 0 })
		})
	}
	f.stop(5)
	f.renew(4)
	f.renew(5)
	f.awaitStatus("both have the directory", func(Status) bool { return f.agent(4).Directory() != nil && f.agent(5).Directory() != nil })
	return f
}

func TestABackupIsPartialIfItLacksAnUnlistedGroupThatCountsOnItsHost(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := loseUnlisted(t, 1)
		f.accept(4)
		f.mustFail(f.Backup(f.ctx, 4, io.Discard), afloat.ErrPartialBackup, "group 5000")
	})
}

func TestABackupIsPartialUntilTheStoreThatReplacesOneWithUnlistedGroupsIsAccepted(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := loseUnlisted(t)
		f.must(f.agent(4).announce())
		f.mustFail(f.Backup(f.ctx, 4, io.Discard), afloat.ErrPartialBackup, "the application's own groups")
		f.accept(4, 5)
		_, err := f.agent(4).Host().CreateGroup(f.ctx, afloat.NewGroup{ID: unlistedGroup, Kind: "counter", Founders: []afloat.HostID{4, 5}, NeverServed: true})
		f.must(err)
		f.must(f.Backup(f.ctx, 4, io.Discard))
	})
}

func TestABackupIsPartialThoughNoHostRemembersTheUnlistedGroupThatItLacks(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := loseUnlisted(t)
		f.accept(4)
		f.mustFail(f.Backup(f.ctx, 4, io.Discard), afloat.ErrPartialBackup)
	})
}

func TestABackupNeedsNoUnlistedGroupThatAnOperatorHasGivenUp(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 3, 1, 1)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1}}, []afloat.HostID{1}
		f.up("v1")
		for id, group := range map[afloat.HostID]afloat.GroupID{2: unlistedGroup + 1, 3: unlistedGroup} {
			_, err := f.agent(id).Host().Create(f.ctx, group, "counter", id)
			f.must(err)
		}
		f.awaitStatus("both groups are announced", func(Status) bool {
			said := f.agent(1).Directory().Announced
			return len(said[2].Unlisted) == 1 && len(said[3].Unlisted) == 1
		})
		f.renew(3)
		f.awaitStatus("host 3 has the directory", func(Status) bool { return f.agent(3).Directory() != nil })
		f.mustFail(f.RemoveReplica(f.ctx, unlistedGroup, 3), ErrRefused, "host 3, whose stores are not accepted")
		f.accept(3)
		f.mustFail(f.Backup(f.ctx, 3, io.Discard), afloat.ErrPartialBackup, "remove-replica --group 5000 --host 3")
		f.mustFail(f.RemoveReplica(f.ctx, unlistedGroup+2, 3), ErrRefused, "no group 5002")
		f.stop(2)
		f.mustFail(f.RemoveReplica(f.ctx, unlistedGroup, 3), ErrRefused, "no answer from host 2")
		f.must(f.start(2, "v1"))
		f.must(f.RemoveReplica(f.ctx, unlistedGroup, 3))
		f.must(f.Backup(f.ctx, 3, io.Discard))
	})
}

func TestABackupNeedsNoUnlistedGroupThatItsHostHasLeft(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		announces := func(id afloat.HostID, n int) {
			for asked := range afloat.HostID(3) {
				f.awaitStatus("the announcement has spread", func(Status) bool { return len(f.agent(asked + 1).Directory().Announced[id].Unlisted) == n })
			}
		}
		announces(5, 1)
		announces(6, 1)
		f.must(f.AddReplica(f.ctx, unlistedGroup, 3))
		f.stop(6)
		f.must(f.RemoveReplica(f.ctx, unlistedGroup, 6))
		f.renew(6) // so it has no tombstone
		f.awaitStatus("it has the directory", func(Status) bool { return f.agent(6).Directory() != nil })
		f.accept(6)
		announces(6, 0)
		f.must(f.Backup(f.ctx, 6, io.Discard))
		f.must(f.agent(4).Host().Group(unlistedGroup).Dissolve(f.ctx))
		announces(5, 0)
		f.backUp(5, 6)
	})
}

// maxAnnouncedGroups is the most that a host of 4e5f285d announces.
const maxAnnouncedGroups = 64

// The spare, host 4, is refilled with all the groups that it has announced. It held one more, alone.
func TestABackupIsPartialThoughTheLostGroupIsBeyondThoseThatItsHostAnnounces(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		f.up("v1")
		for i := range afloat.GroupID(maxAnnouncedGroups) {
			_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup+i, "counter", 4, 1, 2)
			f.must(err)
		}
		_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup+maxAnnouncedGroups, "counter", 4)
		f.must(err)
		f.must(sleep(f.ctx, 3*announceGap))
		f.renew(4)
		f.awaitStatus("host 4 is refilled", func(st Status) bool {
			return st.Hosts[3].Replicas.Total == maxAnnouncedGroups && st.Hosts[3].Replicas.Stale == 0
		})
		f.accept(4)
		f.mustFail(f.Backup(f.ctx, 4, io.Discard), afloat.ErrPartialBackup)
	})
}

// Host 4 has held the group alone, and its backup is lost.
func TestAFleetThatIsRestoredFromItsHostsBackupsStillMissesAnUnlistedGroup(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 4, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
		f.up("v1")
		_, err := f.agent(4).Host().Create(f.ctx, unlistedGroup, "counter", 4)
		f.must(err)
		awaitOn := func(id afloat.HostID, what string, met func(*Agent) bool) {
			f.awaitStatus(what, func(Status) bool { return met(f.agent(id)) })
		}
		awaitOn(1, "host 1 has noted the group", func(a *Agent) bool {
			note, _ := a.host.Storage().Note(unlistedNote)
			return len(note) > len("null")
		})
		backups, fork := f.backUp(1, 2, 3), f.agent(1).Host().ClusterID().Fork()
		f.stop(1, 2, 3, 4)
		f.restoreInto(fork, backups, 1, 2, 3)
		f.accept(1, 2, 3)
		for _, group := range []afloat.GroupID{DirectoryGroup, 1} {
			f.must(f.Recover(f.ctx, f.planRecovery(group, 4)))
		}
		awaitOn(1, "the group is announced again", func(a *Agent) bool { return len(a.newest().Announced[4].Unlisted) > 0 })
		if _, err := f.BackupFleet(f.ctx, t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), fmt.Sprint("group ", unlistedGroup)) {
			t.Errorf("a backup without the group says %v", err)
		}
	})
}
