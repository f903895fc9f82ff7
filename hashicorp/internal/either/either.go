// Package either starts a server on hashicorp/raft or on Afloat, for the scenarios and the benchmark that compare them.
package either

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"
	boltdb "github.com/hashicorp/raft-boltdb/v2"
	wal "github.com/hashicorp/raft-wal"
	"github.com/hashicorp/raft-wal/metadb"

	"github.com/afloat-raft/afloat/hashicorp"
	"github.com/afloat-raft/afloat/hashicorp/oldstore"
)

// Library is Afloat, or hashicorp/raft on one of its log stores.
type Library string

// These are the libraries.
const (
	Afloat Library = "afloat"
	Bolt   Library = "hashicorp-bolt"
	WAL    Library = "hashicorp-wal"
)

// Import reads what a server on hashicorp/raft has left in its folder.
func (l Library) Import(dir string) func() (hashicorp.OldStore, error) {
	if l == WAL {
		return oldstore.WAL(dir, dir)
	}
	return oldstore.Bolt(filepath.Join(dir, "raft.db"), dir)
}

// Server is what either library needs.
type Server struct {
	Dir    string
	Config *raft.Config
	FSM    raft.FSM
	Stream raft.StreamLayer
	// Snapshots, unless nil, returns a snapshot store that takes the place of the stock one.
	Snapshots func(stock raft.SnapshotStore) raft.SnapshotStore
	// Options are for Afloat. Start sets Host.Dir.
	Options hashicorp.Options
	// RPCsInFlight is for hashicorp/raft's transport. 0 means its default.
	RPCsInFlight int
}

// StoreDir returns where Afloat's store is in a server's folder.
func StoreDir(dir string) string { return filepath.Join(dir, "store") }

type logStore interface {
	raft.LogStore
	raft.StableStore
	io.Closer
}

// walStore closes the metadata's database too, which raft-wal leaves open and locked.
type walStore struct {
	*wal.WAL
	meta *metadb.BoltMetaDB
}

func (w walStore) Close() error { return errors.Join(w.WAL.Close(), w.meta.Close()) }

// Start returns a running server, and a function that shuts it down and closes its files.
func (l Library) Start(s Server) (_ hashicorp.Node, stop func() error, err error) {
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return nil, nil, err
	}
	var snaps raft.SnapshotStore
	if snaps, err = raft.NewFileSnapshotStore(s.Dir, 2, io.Discard); err != nil {
		return nil, nil, err
	}
	if s.Snapshots != nil {
		snaps = s.Snapshots(snaps)
	}
	var store logStore
	switch l {
	case Afloat:
		s.Options.Host.Dir = StoreDir(s.Dir)
		node, err := hashicorp.NewRaft(s.Config, s.FSM, snaps, s.Stream, s.Options)
		return node, func() error { return node.Shutdown().Error() }, err
	case Bolt:
		store, err = boltdb.NewBoltStore(filepath.Join(s.Dir, "raft.db"))
	case WAL:
		w := walStore{meta: &metadb.BoltMetaDB{}}
		w.WAL, err = wal.Open(s.Dir, wal.WithMetaStore(w.meta))
		store = w
	default:
		err = fmt.Errorf("%q is none of %s, %s and %s", l, Afloat, Bolt, WAL)
	}
	if err != nil {
		return nil, nil, err
	}
	cache, err := raft.NewLogCache(16384, store)
	if err != nil {
		return nil, nil, err
	}
	transport := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: s.Stream, MaxPool: 3, MaxRPCsInFlight: s.RPCsInFlight, Timeout: 10 * time.Second, Logger: s.Config.Logger,
	})
	node, err := raft.NewRaft(s.Config, s.FSM, cache, store, snaps, transport)
	return node, func() error { return errors.Join(node.Shutdown().Error(), store.Close()) }, err
}
