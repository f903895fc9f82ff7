package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// kindsLevel is the protocol level from which the fleet directory can record more than one type of state machine, and
// read-only replicas.
const kindsLevel = 3

// KindRange says that the groups from First to Last, both included, run the type of state machine that Kind names.
type KindRange struct {
	Kind  string         `json:"kind"`
	First afloat.GroupID `json:"first"`
	Last  afloat.GroupID `json:"last"`
}

// KindOf returns the name of a group's state machine.
func (d *Directory) KindOf(group afloat.GroupID) string {
	if group == DirectoryGroup {
		return directoryKind
	}
	for _, r := range d.OtherKinds {
		if r.First <= group && group <= r.Last {
			return r.Kind
		}
	}
	return d.Kind
}

// GroupsOf returns the groups of one state machine type (kind) that are in service, in order. Later calls only ever add
// to the end of that list.
func (d *Directory) GroupsOf(kind string) []Placement { return d.ofKind(kind, d.Groups) }

func (d *Directory) ofKind(kind string, groups []Placement) []Placement {
	return slices.DeleteFunc(slices.Clone(groups), func(p Placement) bool { return d.KindOf(p.Group) != kind })
}

// AddGroupsOf is [Client.AddGroups] for any of the hosts' state machine types ([afloat.Config.Kinds]), and total counts
// only the groups of that kind. A kind other than the fleet's first needs protocol level 3, every running host must
// have it, and no rollout may be open.
func (c *Client) AddGroupsOf(ctx context.Context, kind string, total int, onEvent func(Event)) error {
	return c.addGroups(ctx, kind, total, onEvent, func(dir *Directory) int {
		return len(dir.ofKind(cmp.Or(kind, dir.Kind), slices.Concat(dir.Groups, dir.Pending)))
	})
}

// checkOtherKind returns nil if groups can be added of a state machine type other than the one that the fleet was
// bootstrapped with.
func (s *survey) checkOtherKind(kind string) error {
	lacking := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { _, has := s.reports[id].Supports[kind]; return has })
	switch {
	case kind == directoryKind:
		return fmt.Errorf("%w: a fleet has only one directory", ErrRefused)
	case len(lacking) > 0:
		return fmt.Errorf("%w: the kind %q is not among the Config.Kinds of %s", ErrRefused, kind, listed("host", lacking))
	case s.dir.Rollout != nil:
		return fmt.Errorf("%w: a rollout is open, and its other end may lack the kind %q; run `afloat rollout commit` first", ErrRefused, kind)
	}
	return s.checkKindsLevel("a second kind")
}

// checkKindsLevel refuses the feature what unless the fleet directory's group is at protocol level 3. A replica of the
// directory on version 0.0.6 (4e5f285d) would drop the feature's fields.
func (s *survey) checkKindsLevel(what string) error {
	switch lead := s.leads[DirectoryGroup]; {
	case lead == nil:
		return fmt.Errorf("%s; nothing was changed, so run this again", s.unled(s.dir.Own))
	case lead.Level.Protocol < kindsLevel:
		return fmt.Errorf("%w: %s needs the directory at protocol level %d; run `afloat rollout commit` first, with every host on this build", ErrRefused, what, kindsLevel)
	}
	return nil
}

// noteKind records the state machine type of the newest group. "" stands for the fleet's initial type.
func (d *Directory) noteKind(group afloat.GroupID, kind string) {
	var kinds []KindRange
	added := KindRange{kind, group, group}
	for _, r := range d.OtherKinds {
		switch r.Last = min(r.Last, group-1); { // A restore drops the pending groups, whose numbers are then given out again.
		case r.First > r.Last:
		case r.Kind == kind && r.Last == group-1:
			added.First = r.First
		default:
			kinds = append(kinds, r)
		}
	}
	if d.OtherKinds = kinds; kind != "" {
		d.OtherKinds = append(kinds, added)
	}
}
