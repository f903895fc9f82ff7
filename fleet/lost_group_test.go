package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// Group 1 has lost every disk, and has no backup. The keys of host 7, which never held it, and of its own host 4 must still be revocable.
func TestAGroupOfWhichNothingIsLeftKeepsNoHostFromBeingRetired(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 8, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{4, 5, 6}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		f.stop(4, 5, 6, 7)
		for _, id := range []afloat.HostID{4, 5, 6} {
			f.discard(id)
			f.must(f.start(id, "v1"))
		}
		hasty := f.newClient(ClientOptions{Patience: 2 * time.Second})
		dead := []afloat.HostID{7}
		giveUp := func() error { // as a repair does, once it has waited ten seconds for an election
			return hasty.drive(f.ctx, "repair", Goal{}, nil, func(ctx context.Context, d *driver) error {
				return d.moveToRetire(ctx, d.known.Load().all(), dead)
			})
		}
		f.mustFail(giveUp(), nil, "group 1", "no host was retired") // their volumes may only be missing
		f.must(f.Accept(f.ctx, []afloat.HostID{4, 5, 6}, nil))
		f.stop(8)
		f.mustFail(giveUp(), nil, "group 1", "no host was retired") // a move may have left a replica on host 8
		f.must(f.start(8, "v1"))

		f.mustFail(f.Repair(f.ctx, Relocation{Lost: dead, Dead: dead}, nil), nil, "nothing can be repaired in group 1")
		f.must(f.RemoveHost(f.ctx, 4, nil))
		st, err := f.Status(f.ctx)
		if f.must(err); len(st.Directory.Retired) != 2 || st.Healthy || st.Groups.Leaderless != 1 {
			t.Fatalf("hosts %v are retired, and the problems are %q", st.Directory.Retired, st.Problems)
		}
	})
}

// The replacement of host 4 is cut off while that still votes. It goes down, and the three placed hosts lose their disks.
func TestASilentHostThatMayHaveTheLastCopyOfAGroupIsNotRetired(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 7, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{5, 6, 4}}, []afloat.HostID{1, 2, 3}
		f.up("v1").awaitHealth()
		written, err := f.add(1, afloat.RequestID{Client: 1, Seq: 1, Done: 1})
		f.must(err)
		_, err = f.agent(4).Host().Group(1).Read(f.ctx, nil)
		f.must(err)
		c := f.newClient(ClientOptions{})
		attachCord(c).cutAfter(2, func() {}) // host 7 has been added, and has its vote
		f.mustFail(c.ReplaceHost(f.ctx, 4, Host{ID: 7}, nil), nil, "killed")
		f.stop(4, 5, 6, 7)
		for _, id := range []afloat.HostID{5, 6, 7} {
			f.renew(id)
		}
		f.accept(5, 6, 7)

		hasty := f.newClient(ClientOptions{Patience: 2 * time.Second})
		f.mustFail(hasty.ReplaceHost(f.ctx, 4, Host{ID: 7}, nil), nil, "group 1", "no host was retired", "--dead")
		f.must(f.start(4, "v1"))
		f.must(f.Recover(f.ctx, f.planRecovery(1)))
		if n, err := f.count(1); err != nil || n != written {
			t.Fatalf("it reads %d (%v) after %d writes", n, err, written)
		}
	})
}
