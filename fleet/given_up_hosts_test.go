//go:build known_failures

package fleet

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
)

// Hosts 5 and 6 were named as dead in a recovery, and return with their disks. The group has left its survivor since, so they
// meet no replica of the new history. But they do reach the directory, which could tell them that theirs was given up.
func TestHostsThatARecoveryGaveUpDoNotServeTheOldHistoryAgain(t *testing.T) {
	f := newFleet(t, 6, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
	f.up("v1").awaitHealth()
	f.stop(5, 6)
	f.must(f.Recover(f.ctx, f.planRecovery(1, 5, 6)))
	f.must(f.repair())
	f.must(f.RemoveHost(f.ctx, 4, nil))
	f.stop(4)
	written, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
	f.must(err)

	if f.start(5, "v1") != nil || f.start(6, "v1") != nil {
		return // they are refused
	}
	time.Sleep(12 * time.Second) // more than a long poll of the directory
	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	data, err := f.agent(5).Host().Group(1).Read(ctx, nil)
	if err == nil && binary.BigEndian.Uint64(data) < written {
		st, err := f.Status(f.ctx)
		f.must(err)
		t.Fatalf("write %d was acknowledged, and then a linearizable read on host 5 gives %d. Status: healthy %v, problems %q, notices %q",
			written, binary.BigEndian.Uint64(data), st.Healthy, st.Problems, st.Notices)
	}
}
