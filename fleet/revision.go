package fleet

import (
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat"
)

// A version orders the directories of one log, and says nothing about those of two. So every
// directory also names its cluster and the incarnation of the directory's group, and a copy
// replaces another only if it is later in the same log, or comes from a later recovery.

// revision says which log a directory came from, and where in that log. The zero value is before all others.
type revision struct {
	cluster     afloat.ClusterID
	incarnation afloat.Incarnation
	version     uint64
}

// revision may be called on a nil directory.
func (d *Directory) revision() revision {
	if d == nil {
		return revision{}
	}
	return revision{d.ClusterID, d.Incarnation, d.Version}
}

func (h head) revision() revision { return revision{h.ClusterID, h.Incarnation, h.Version} }

func (r *Report) revision() revision { return revision{r.Cluster, r.DirectoryIncarnation, r.Directory} }

// replaces reports whether r is to be acted on in place of old.
func (r revision) replaces(old revision) bool {
	switch {
	case old.version == 0:
		return r.version > 0
	case r.cluster != old.cluster:
		return false
	case r.incarnation != old.incarnation:
		return r.incarnation.Replaces(old.incarnation)
	}
	return r.version > old.version
}

// query asks a host for a copy that replaces r: see [Agent.awaitEdition].
func (r revision) query() string {
	return fmt.Sprintf("?after=%d&incarnation=%d", r.version, r.incarnation)
}

// errOtherCluster marks a host whose cluster has our name and another id. Like a host that is down, it halts nothing at once.
var errOtherCluster = errors.New("it belongs to another cluster of the same name")

func otherClusterError(theirs, ours afloat.ClusterID) error {
	return fmt.Errorf("%w (id %s, not %s), so it was started on the wrong folder", errOtherCluster, theirs, ours)
}

// prevailing returns the cluster that most of some hosts belong to, or 0 if none belongs to any.
// It is how a client, which has no store to remember its cluster, keeps one stray host from deciding that.
func prevailing(ids []afloat.ClusterID) (afloat.ClusterID, error) {
	counts := map[afloat.ClusterID]int{}
	for _, id := range ids {
		if id != 0 {
			counts[id]++
		}
	}
	var most, rival afloat.ClusterID
	for _, id := range sortedKeys(counts) {
		if counts[id] > counts[most] {
			most, rival = id, 0
		} else if counts[id] == counts[most] {
			rival = id
		}
	}
	if rival != 0 {
		return 0, fmt.Errorf("as many hosts belong to cluster %s as to cluster %s, which has the same name; "+
			"stop those that were started on the wrong folders", most, rival)
	}
	return most, nil
}
