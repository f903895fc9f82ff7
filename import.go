package afloat

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/afloat-raft/afloat/internal/store"
)

// ImportStore makes a store for host c.ID from a backup, in the empty folder c.Dir. to names the backend, and ""
// means the release's first. The store belongs to a new cluster of its own, so its host exchanges no message with the
// cluster that the backup came from. To put a host back into that cluster, or to restore several hosts into one, use
// [ImportStoreInto].
//
// The store is not accepted, and its replicas are stale: none votes or answers until it has caught up, or until
// [Group.Recover] is called.
func ImportStore(c Config, to string, r io.Reader) error {
	return c.importStore(to, r, func(source ClusterID) (ClusterID, error) { return source.Fork(), nil })
}

// ImportStoreInto is [ImportStore] for a store that belongs to the given cluster. That must be the cluster that the
// backup came from ([Host.ClusterID]), or a [ClusterID.Fork] of it. Any other is refused with [ErrInvalid].
//
// Never name the live cluster in a restore drill: its replicas stop when they meet a recovered replica of their
// group.
func ImportStoreInto(cluster ClusterID, c Config, to string, r io.Reader) error {
	return c.importStore(to, r, func(source ClusterID) (ClusterID, error) {
		if cluster == 0 || cluster != source && !cluster.IsForkOf(source) {
			return 0, fmt.Errorf("the backup is of cluster %s, and %s is neither that nor a new cluster made from it; nothing was changed: %w", source, cluster, ErrInvalid)
		}
		return cluster, nil
	})
}

func (c *Config) importStore(to string, r io.Reader, choose func(source ClusterID) (ClusterID, error)) error {
	if c.ID == 0 {
		return errors.New("afloat: a backup does not say which host it is for; set Config.ID")
	}
	if err := c.checkOwner(); err != nil {
		return err
	}
	c.Cluster = cmp.Or(c.Cluster, defaultCluster)
	o := c.storeOptions()
	o.ImportAs = func(source uint64) (uint64, error) {
		cluster, err := choose(ClusterID(source))
		return uint64(cluster), err
	}
	return store.Import(o, to, r)
}

// BackupCluster reads the beginning of a backup, and returns the cluster that it came from. That is 0 for an export
// of version 0.0.1, which had no cluster ids.
func BackupCluster(r io.Reader) (ClusterID, error) {
	id, err := store.ReadBackupHeader(r)
	return ClusterID(id), err
}

// StoreCluster returns the cluster that the stopped store in c.Dir belongs to, or 0 if it has joined none. It is as quick as [ReadNote].
func StoreCluster(c Config) (ClusterID, error) {
	id, err := store.ReadClusterID(c.storeOptions())
	return ClusterID(id), err
}

// forkCheckBits is the number of low bits in a forked cluster id that are a checksum of its other bits and of the
// source cluster's id. The checksum lets an import refuse a mistyped id, an invented id that two restores might share,
// and the backup of an unrelated cluster.
const forkCheckBits = 20

// Fork returns a random id for a new cluster, into which [ImportStoreInto] can import this cluster's backups. Call it
// once for each restore of a whole cluster, or each drill, and use the result for every host.
func (id ClusterID) Fork() ClusterID {
	for {
		if fork := id.fork(rand.Uint64()); fork != 0 && fork != id {
			return fork
		}
	}
}

func (id ClusterID) fork(random uint64) ClusterID {
	drawn := random >> forkCheckBits << forkCheckBits
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id)), drawn))
	return ClusterID(drawn | binary.BigEndian.Uint64(sum[:])>>(64-forkCheckBits))
}

// IsForkOf reports whether the id came from source.Fork. About one in a million unrelated ids also passes.
func (id ClusterID) IsForkOf(source ClusterID) bool { return id == source.fork(uint64(id)) }
