//go:build known_failures

package fleet

import (
	"io"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestNoHostIsRetiredThoughItsUnlistedGroupWasNeverAnnounced(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		f.stop(4, 5, 6)
		f.mustFail(f.RemoveHost(f.ctx, 5, nil), nil, "not retired")
	})
}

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

func TestABackupNeedsNoUnlistedGroupThatWasDissolvedWhileItsHostLostItsDisk(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		f := withUnlistedOn456(t, 6)
		f.must(f.AddReplica(f.ctx, unlistedGroup, 3))
		f.must(sleep(f.ctx, 3*announceGap))
		f.stop(6)
		f.must(f.RemoveReplica(f.ctx, unlistedGroup, 6))
		f.must(f.agent(4).Host().Group(unlistedGroup).Dissolve(f.ctx))
		f.renew(6)
		f.must(sleep(f.ctx, 3*announceGap))
		f.accept(6)
		f.backUp(6)
	})
}
