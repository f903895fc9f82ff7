//go:build !race

// The race detector turns on pointer checks, which the bolt beneath raft-boltdb v1 fails.

package hashicorp_test

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb"

	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

func TestAFolderOfRaftBoltdbV1IsImported(t *testing.T) {
	t.Parallel()
	old, conf := newCluster(t, either.Bolt), raft.DefaultConfig()
	conf.LocalID, conf.LogOutput = "a", &old.log
	snaps, err := raft.NewFileSnapshotStore(old.folder("a"), 1, io.Discard)
	old.must(err)
	store, err := boltdb.NewBoltStore(filepath.Join(old.folder("a"), "raft.db"))
	old.must(err)
	_, transport := raft.NewInmemTransport(named("a").Address)
	node, err := raft.NewRaft(conf, &journal{}, store, store, snaps, transport)
	old.must(err)
	old.must(node.BootstrapCluster(voters("a")).Error())
	old.eventually("a write", func() bool { return node.Apply([]byte("x"), 0).Error() == nil })
	old.must(node.Shutdown().Error())
	old.must(store.Close())

	c := old.successor()
	c.start("a")
	c.write("y")
	c.agreeOn("x", "y")
}
