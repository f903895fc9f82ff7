package fleet

import (
	"errors"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A caller that names the version of the directory which it has is sent only the changes since that version. It applies
// them to its own copy, and checks the result against the sender's digest. After that, the result is treated exactly
// like a copy that was sent whole. See journal/design/wide-fleets.md.

// changes is a delta that turns an earlier copy of the fleet directory into a later one from the same log.
type changes struct {
	// Tag is the later copy's digest. Frame is the later copy without its lists of hosts and groups.
	Tag   string    `json:"tag"`
	Frame Directory `json:"frame"`
	// Enrolled and Placed are the hosts and groups that are new or differ, in order. A host leaves the list only by being retired.
	Enrolled []Host      `json:"enrolled,omitempty"`
	Placed   []Placement `json:"placed,omitempty"`
	// Unfounded is a bitmap, from group 1 on, of the groups that are not yet marked as bootstrapped. It is empty after
	// the bootstrap.
	Unfounded []byte `json:"unfounded,omitempty"`
}

// errChangesMisfit means that a delta did not produce the sender's digest, so the caller needs a whole copy. Two copies
// of one version can differ, for example if one host's build does not know a field.
var errChangesMisfit = errors.New("its changes to the directory do not fit the copy that is held here")

// applyTo returns the later copy, and leaves base as it is. base may be nil.
func (c *changes) applyTo(base *Directory) (*Directory, error) {
	if base == nil {
		return nil, errChangesMisfit
	}
	next := c.Frame
	next.Hosts, next.Groups = slices.Clone(base.Hosts), slices.Clone(base.Groups)
	for _, h := range c.Enrolled {
		if i, found := slices.BinarySearchFunc(next.Hosts, h, byID); found {
			next.Hosts[i] = h
		} else {
			next.Hosts = slices.Insert(next.Hosts, i, h)
		}
	}
	for _, id := range next.Retired {
		if i, found := next.hostIndex(id); found {
			next.Hosts = slices.Delete(next.Hosts, i, i+1)
		}
	}
	for _, p := range c.Placed {
		if p.Group >= 1 && p.Group <= afloat.GroupID(len(next.Groups)) {
			next.Groups[p.Group-1] = p
		} else {
			next.Groups = append(next.Groups, p)
		}
	}
	for i := range next.Groups {
		next.Groups[i].Founded = i/8 >= len(c.Unfounded) || c.Unfounded[i/8]&(1<<(i%8)) == 0
	}
	if next.tag() != c.Tag {
		return nil, errChangesMisfit
	}
	return &next, nil
}

// changeIndex records, for each host and group in the directory, the version at which this host last saw that entry
// change. It is never modified in place.
//
// A host does not see every version. So it may send an entry that the caller already has. It may also miss an entry
// that changed and changed back. A caller that holds the version in between then fails the digest check, and fetches a
// whole copy.
type changeIndex struct {
	oldest        uint64   // the first version that the host saw; it knows of no change before that
	hosts, groups []uint64 // in the order of the directory's lists
}

// following returns the record of when each host's and group's entry last changed, for the directory version next,
// given that x is that record for the version last.
func (x changeIndex) following(last, next *Directory) changeIndex {
	after := changeIndex{oldest: next.Version, hosts: make([]uint64, len(next.Hosts)), groups: make([]uint64, len(next.Groups))}
	if last.Version == 0 || last.Incarnation != next.Incarnation {
		return after
	}
	after.oldest = x.oldest
	for i, h := range next.Hosts {
		after.hosts[i] = next.Version
		if j, found := last.hostIndex(h.ID); found && last.Hosts[j] == h {
			after.hosts[i] = x.hosts[j]
		}
	}
	for i, p := range next.Groups {
		after.groups[i] = next.Version
		if i < len(last.Groups) && last.Groups[i].Replicas == p.Replicas && slices.Equal(last.Groups[i].Hosts, p.Hosts) {
			after.groups[i] = x.groups[i]
		}
	}
	return after
}

// changesSince returns the delta from the revision base to this version of the fleet directory. It returns nil if the
// delta is not known, or if a whole copy would be smaller.
func (e *edition) changesSince(base revision) *changes {
	x, dir := e.index, e.dir
	if base.version == 0 || base.incarnation != dir.Incarnation || base.version < x.oldest || base.version > dir.Version {
		return nil
	}
	c := &changes{Tag: e.tag(), Frame: dir.frame()}
	for i, version := range x.hosts {
		if version > base.version || version == base.version && dir.Announced[dir.Hosts[i].ID].Stamp != 0 { // An announcement makes no new version.
			c.Enrolled = append(c.Enrolled, dir.Hosts[i])
		}
	}
	for i, version := range x.groups {
		if version > base.version {
			c.Placed = append(c.Placed, dir.Groups[i])
		}
	}
	const few, compression = 200, 10 // a whole copy is compressed, and is encoded once for all callers
	if len(c.Placed) > max(few, len(dir.Groups)/compression) {
		return nil
	}
	if dir.beingFounded() {
		c.Unfounded = make([]byte, (len(dir.Groups)+7)/8)
		for i, p := range dir.Groups {
			if !p.Founded {
				c.Unfounded[i/8] |= 1 << (i % 8)
			}
		}
	}
	return c
}
