package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/afloat-raft/afloat"
)

// DirectoryGroup is the group that holds the fleet directory. The application's are numbered from 1.
const DirectoryGroup afloat.GroupID = 1_000_000

// Directory is the fleet's replicated metadata: its hosts, the placement of its groups, and the state of its rollout.
// A value is never modified once it is published.
type Directory struct {
	// Version grows with every change. It is 0 for the draft that is made from the cluster file before the bootstrap,
	// which has only the hosts' addresses.
	Version uint64 `json:"version"`
	// Cluster is the cluster's name. ClusterID and Incarnation identify the Raft log that this directory came from.
	// Incarnation changes with each forced recovery of the directory's own group.
	Cluster     string             `json:"cluster"`
	ClusterID   afloat.ClusterID   `json:"cluster_id,omitzero"`
	Incarnation afloat.Incarnation `json:"incarnation,string,omitzero"`
	// Kind is the state machine of Groups, except of those that OtherKinds names. See [Directory.KindOf].
	Kind       string      `json:"kind"`
	OtherKinds []KindRange `json:"other_kinds,omitempty"`
	// Hosts are in the order of their ids.
	Hosts []Host `json:"hosts"`
	// Retired hosts are refused by all, and their ids are never used again.
	Retired []afloat.HostID `json:"retired,omitempty"`
	// Recoveries lists the forced recoveries. A host that learns of one stops its replica of the replaced history.
	Recoveries afloat.Recoveries `json:"recoveries,omitempty"`
	// Ancestries record, in order, which earlier recoveries each recovery knew of. They spread between the hosts'
	// copies of the fleet directory, and are not in its log.
	Ancestries []Ancestry `json:"ancestries,omitempty"`
	// Announced has each host's latest gossip about its own zone and groups. It spreads between the hosts' copies of
	// the fleet directory, and is not in its log.
	Announced map[afloat.HostID]Announcement `json:"announced,omitempty"`
	// Policy is how groups are placed, and Replicas is how many a new group gets.
	Policy   Policy `json:"policy,omitzero"`
	Replicas int    `json:"replicas,omitempty"`
	// Own is where the fleet directory itself is held, and Groups[i] is where group i+1 is.
	Own    Placement   `json:"own"`
	Groups []Placement `json:"groups"`
	// Added is the number of groups at the end of Groups that were added after the bootstrap. Pending are groups that
	// are still being added, and are not in service.
	Added   int         `json:"added,omitempty"`
	Pending []Placement `json:"pending,omitempty"`
	// ReadOnly has, for each host with read-only replicas, their groups in order. No [Placement] names them.
	ReadOnly map[afloat.HostID][]afloat.GroupID `json:"read_only,omitempty"`
	// Rollout has the start and the goal of the rollout that is not yet committed, or is nil if there is none.
	Rollout *Ends `json:"rollout,omitempty"`
	// Restart is nil unless a rolling restart is unfinished.
	Restart *RollingRestart `json:"restart,omitempty"`
	// Commit records the last rollout that the operator has made final. It is nil until the first such commit.
	Commit *Commit `json:"commit,omitempty"`
	// Releases has the programs that hosts have run in a rollout or at a commit: each by its name, and again by its name and build, as in [Goal.Release].
	Releases map[string]Abilities `json:"releases,omitempty"`
	// Extensions holds fields that later builds have added, which this build preserves without understanding them.
	Extensions Extensions `json:"extensions,omitempty"`
}

// Host finds a host by its id.
func (d *Directory) Host(id afloat.HostID) (Host, bool) {
	if i, ok := d.hostIndex(id); ok {
		return d.Hosts[i], true
	}
	return Host{}, false
}

func (d *Directory) hostIndex(id afloat.HostID) (int, bool) {
	return sort.Find(len(d.Hosts), func(i int) int { return cmp.Compare(id, d.Hosts[i].ID) })
}

// InitialGroups returns the groups that the fleet was bootstrapped with. An application that divides its keys by the
// number of groups must use only these, since that number never changes.
func (d *Directory) InitialGroups() []Placement { return d.Groups[:len(d.Groups)-d.Added] }

// replicas returns the number of replicas for a new group. A directory that was converted from the format of version 0.0.1
// does not record it, so the existing groups decide.
func (d *Directory) replicas() int { return cmp.Or(d.Replicas, mostWanted(d.Groups)) }

// placement returns the placement of a group, which may be the fleet directory's own group.
func (d *Directory) placement(group afloat.GroupID) (Placement, bool) {
	if p := d.slot(group); p != nil {
		return *p, true
	}
	return Placement{}, false
}

func (d *Directory) slot(group afloat.GroupID) *Placement {
	switch {
	case group == DirectoryGroup:
		return &d.Own
	case group >= 1 && group <= afloat.GroupID(len(d.Groups)):
		return &d.Groups[group-1]
	}
	return nil
}

// founded reports whether the bootstrap is complete: the fleet directory is written, and every group in it has had a
// leader. Clients are routed by the directory only after that.
func (d *Directory) founded() bool {
	return d.Version > 0 && !d.Restoring() && !d.hasNewGroups()
}

func (d *Directory) hasNewGroups() bool {
	return slices.ContainsFunc(d.Groups, func(p Placement) bool { return !p.Founded })
}

// Restoring reports whether [Client.Restore] has bootstrapped the cluster, and has not yet put its groups into
// service.
//
// That state is encoded by leaving [Placement.Founded] false for the directory itself, and true for the groups. So a
// host of version 0.0.6, which knows nothing of restores, creates no empty group, and preserves the state in its
// copies and snapshots.
func (d *Directory) Restoring() bool { return d.Version > 0 && !d.Own.Founded && !d.hasNewGroups() }

// beingFounded reports whether the fleet directory is written, but some group in it is not yet bootstrapped. It may be
// called on a nil directory.
func (d *Directory) beingFounded() bool {
	return d != nil && d.Version > 0 && !d.Restoring() && !d.founded()
}

// all returns the placement of every group, with the fleet directory's own group last.
func (d *Directory) all() []Placement { return append(slices.Clip(d.Groups), d.Own) }

// HeldBy returns the groups that are placed on a host, including the fleet directory's own group.
func (d *Directory) HeldBy(host afloat.HostID) []Placement {
	var held []Placement
	for _, p := range d.Groups {
		if p.Has(host) {
			held = append(held, p)
		}
	}
	if d.Own.Has(host) {
		held = append(held, d.Own)
	}
	return held
}

func (d *Directory) hostIDs() []afloat.HostID {
	ids := make([]afloat.HostID, len(d.Hosts))
	for i, h := range d.Hosts {
		ids[i] = h.ID
	}
	return ids
}

func (d *Directory) isRetired(host afloat.HostID) bool { return slices.Contains(d.Retired, host) }

// gaveUp reports whether a forced recovery has replaced the incarnation old of a group. It may be called on a nil
// directory.
func (d *Directory) gaveUp(group afloat.GroupID, old afloat.Incarnation) bool {
	return d != nil && d.Recoveries.GaveUp(group, old)
}

// member returns a host, or an error that says whether its id is retired or unknown.
func (d *Directory) member(id afloat.HostID) (Host, error) {
	h, ok := d.Host(id)
	switch {
	case d.isRetired(id):
		return h, retiredError(id)
	case !ok:
		return h, fmt.Errorf("%w: the fleet has no host %d; `afloat status` lists those that it has", ErrRefused, id)
	}
	return h, nil
}

func retiredError(id afloat.HostID) error {
	return fmt.Errorf("host %d: %w; to use its machine again, give it a new id and an empty folder", id, ErrRetired)
}

// next returns a copy of d with the next version number, for the caller to modify.
func (d *Directory) next() *Directory {
	next := *d
	next.Version++
	next.Hosts, next.Retired, next.Groups = slices.Clone(d.Hosts), slices.Clone(d.Retired), slices.Clone(d.Groups)
	return &next
}

// knowing returns the next version of d, with the supported feature levels and backends of the given releases added to
// Releases.
func (d *Directory) knowing(releases map[string]Abilities) *Directory {
	next := d.next()
	next.Releases = map[string]Abilities{}
	maps.Copy(next.Releases, d.Releases)
	maps.Copy(next.Releases, releases)
	return next
}

// quickly holds JSON options that decode as encoding/json does, in less than half of the time. It is used for documents
// that grow with the fleet.
var quickly = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

func parseDirectory(data []byte, cluster string) (*Directory, error) {
	dir := new(Directory)
	if err := jsonv2.Unmarshal(data, dir, quickly); err != nil {
		return nil, err
	}
	return dir, dir.validateFor(cluster)
}

// validateFor is like validate, but also checks the cluster's name.
func (d *Directory) validateFor(cluster string) error {
	if d.Cluster != cluster {
		return fmt.Errorf("the directory is that of cluster %q, not %q", d.Cluster, cluster)
	}
	return d.validate()
}

// validate checks what the rest of the package relies on. Every directory that
// comes from a disk or from the network goes through it.
func (d *Directory) validate() error {
	known := make(map[afloat.HostID]bool, len(d.Hosts))
	for i, h := range d.Hosts {
		known[h.ID] = true
		if h.ID == 0 || (i > 0 && d.Hosts[i-1].ID >= h.ID) {
			return errors.New("the directory's hosts are out of order")
		}
	}
	if d.Added < 0 || d.Added > len(d.Groups) {
		return errors.New("the directory has more added groups than groups")
	}
	for i, p := range slices.Concat(d.Groups, d.Pending, []Placement{d.Own}) {
		want := afloat.GroupID(i + 1)
		if i == len(d.Groups)+len(d.Pending) {
			want = DirectoryGroup
		}
		if p.Group != want || len(p.Hosts) == 0 {
			return fmt.Errorf("%s is not placed", groupName(want))
		}
		for j, id := range p.Hosts {
			if !known[id] || slices.Contains(p.Hosts[:j], id) {
				return fmt.Errorf("%s is placed on host %d, which is unknown or named twice", groupName(want), id)
			}
		}
	}
	return nil
}

func groupName(group afloat.GroupID) string {
	if group == DirectoryGroup {
		return "the directory"
	}
	return fmt.Sprintf("group %d", group)
}
