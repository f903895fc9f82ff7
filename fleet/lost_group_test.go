package fleet

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Group 1 has lost every disk, and has no backup. The keys of host 7, which never held it, and of its own host 4 must still be revocable.
func TestAGroupOfWhichNothingIsLeftKeepsNoHostFromBeingRetired(t *testing.T) {
	f := newFleet(t, 8, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.stop(4, 5, 6, 7)
	for _, id := range []afloat.HostID{4, 5, 6} {
		f.discard(id)
		f.must(f.start(id, "v1"))
	}
	hasty := f.newClient(ClientOptions{Patience: 2 * time.Second})
	f.mustFail(hasty.RemoveHost(f.ctx, 7, nil), nil, "group 1", "no host was retired") // their volumes may only be missing
	f.must(f.Accept(f.ctx, []afloat.HostID{4, 5, 6}, nil))
	f.stop(8)
	f.mustFail(hasty.RemoveHost(f.ctx, 7, nil), nil, "group 1", "no host was retired") // a move may have left a replica on host 8
	f.must(f.start(8, "v1"))

	f.must(errors.Join(f.RemoveHost(f.ctx, 7, nil), f.RemoveHost(f.ctx, 4, nil)))
	st, err := f.Status(f.ctx)
	if f.must(err); len(st.Directory.Retired) != 2 || st.Healthy || st.Groups.Leaderless != 1 {
		t.Fatalf("hosts %v are retired, and the problems are %q", st.Directory.Retired, st.Problems)
	}
}
