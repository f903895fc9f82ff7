package fleet

import (
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat"
)

// Versions order the directories of one log, but cannot be compared between two logs. So every directory also names its
// cluster and the incarnation of the fleet directory's group. A copy replaces another only if it is later in the same
// log, or comes from a later forced recovery.

// revision says which log a directory came from, and where in that log. The zero value is before all others.
type revision struct {
	cluster     afloat.ClusterID
	incarnation afloat.Incarnation
	version     uint64
}

// revision returns the fleet directory's revision, or the zero revision if d is nil.
func (d *Directory) revision() revision {
	if d == nil {
		return revision{}
	}
	return revision{d.ClusterID, d.Incarnation, d.Version}
}

func (h head) revision() revision { return revision{h.ClusterID, h.Incarnation, h.Version} }

func (r *Report) revision() revision { return revision{r.Cluster, r.DirectoryIncarnation, r.Directory} }

// replaces reports whether a directory at r supersedes one at old.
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

// query returns the URL query that long-polls for a copy newer than r: see [Agent.awaitEdition].
func (r revision) query() string {
	return fmt.Sprintf("?after=%d&incarnation=%d", r.version, r.incarnation)
}

// errOtherCluster marks a host whose cluster has the same name as this one, but another id. It is retryable, so such a
// host is treated like one that is down.
var errOtherCluster = errors.New("it belongs to another cluster of the same name")

func otherClusterError(theirs, ours afloat.ClusterID) error {
	return fmt.Errorf("%w (id %s, not %s), so it was started on the wrong folder", errOtherCluster, theirs, ours)
}

// prevailing returns the most common nonzero cluster id in ids, or 0 if there is none. A tie is an error. A client has
// no store in which to remember its cluster, and uses this so that one stray host cannot decide which cluster it talks
// to.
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
