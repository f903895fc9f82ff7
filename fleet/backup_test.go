package fleet

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// ownDisk is a counter that claims to keep its state on a disk of its own, which can fail to give it up.
type ownDisk struct {
	counter
	unreadable func() bool
}

func (d *ownDisk) Snapshot(at afloat.Point) func(io.Writer) error {
	if d.unreadable() {
		return func(io.Writer) error { return errors.New("the disk does not answer") }
	}
	return d.counter.Snapshot(at)
}

func TestABackupThatLacksAGroupNamesItAndCanBeImported(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 1, 2, 1)
		var failing atomic.Bool
		f.amend = func(k *afloat.Kind) {
			k.New, k.SetAside = nil, func(afloat.GroupID) error { return nil }
			k.Sync = func(_ afloat.StateMachine, at afloat.Point) (afloat.Stamp, error) { return at.Stamp, nil }
			k.Open = func(group afloat.GroupID) (afloat.StateMachine, afloat.Stamp, error) {
				return &ownDisk{unreadable: func() bool { return group == 2 && failing.Load() }}, afloat.Stamp{}, nil
			}
		}
		f.up("v1").write()()
		f.must(f.agent(1).Host().Group(2).Snapshot(f.ctx)) // after which the store has no copy of its state
		failing.Store(true)

		var backup bytes.Buffer
		f.mustFail(f.Backup(f.ctx, 1, &backup), afloat.ErrPartialBackup, "group 2")
		f.stop(1)
		f.discard(1)
		c := f.config(1, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		f.must(afloat.ImportStore(c, "", &backup))
		store, err := afloat.InspectStore(c)
		f.must(err)
		if !slices.EqualFunc(store.Replicas, []afloat.GroupID{1, DirectoryGroup}, func(r backend.Replica, g afloat.GroupID) bool { return r.Group == g }) {
			t.Fatalf("the backup has %+v", store.Replicas)
		}
	})
}
