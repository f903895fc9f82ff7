package timeline

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive"
)

var errMisfit = errors.New("it does not fit the other objects")

// sink receives the snapshots and entries that a [reading] finds. Each group's snapshot comes before its entries.
type sink interface {
	// beginSnapshot starts a group's snapshot, and discards everything that the sink has of that group.
	// since is the last cut before it.
	beginSnapshot(group afloat.GroupID, since uint64)
	// goesOnWith reports whether the sink's state of a group is as good a start as the target's snapshot of it.
	goesOnWith(target *Cut, g *Group) bool
	addToSnapshot(group afloat.GroupID, data []byte) error
	endSnapshot(afloat.GroupBackup)
	addEntries(group afloat.GroupID, encoded []byte) error
}

// reading is one pass over an archive that brings a sink up to a cut (restore point). It checks that each group gets
// one complete snapshot, followed by exactly the entries from there to the cut.
type reading struct {
	store  Store
	opener archive.Opener
	target *Cut
	to     sink
	groups map[afloat.GroupID]*progress
}

// progress is how far one group has been read.
type progress struct {
	// base, unless 0, is the number of the cut (restore point) that holds the snapshot which the group needs. The
	// group's entries are taken from the cuts after since.
	base, since uint64
	// at is the position of the last entry that the sink has. It is zero until the sink has a snapshot.
	at backend.Position
	// hash and bytes are the hash and length of the part of the snapshot that has been read.
	hash  hash.Hash
	bytes int64
}

// read brings a sink up to the restore point target. from is the restore point that the sink already has, or nil.
func read(ctx context.Context, store Store, opener archive.Opener, from, target *Cut, to sink) error {
	if len(target.Behind) > 0 {
		return fmt.Errorf("%w: in %s, group %d had no quorum and is behind the others; cut %d is the last of one instant", ErrEmpty, target, target.Behind[0], target.LastInStep)
	} else if !target.HasSnapshots() {
		return fmt.Errorf("%w: %s in %s lacks the snapshot of some group", ErrEmpty, target, store)
	}
	r := &reading{store: store, opener: opener, target: target, to: to, groups: map[afloat.GroupID]*progress{}}
	after, bases := target.Number, map[uint64]bool{}
	for i := range target.Groups {
		g := &target.Groups[i]
		p := &progress{base: g.Base, since: g.Since}
		if from != nil {
			if had := from.Find(g.Group); had != nil && had.Began == g.Began && to.goesOnWith(target, g) {
				p = &progress{since: from.Number, at: had.Position()}
			}
		}
		r.groups[g.Group], after, bases[p.base] = p, min(after, p.since), true
	}
	var snapshots, log []part
	last, err := walk(ctx, store, after, "", target.Number, func(c *Cut) error {
		if from != nil && c.Number == from.Number+1 && c.Previous != from.Hash {
			return fmt.Errorf("%w: it is of another archive than %s", errStaleCopy, store)
		}
		if log = append(log, partsOf(c, c.Log)...); bases[c.Number] {
			snapshots = append(snapshots, partsOf(c, c.Snapshots)...)
		}
		return nil
	})
	if err == nil && after < target.Number && last != target.Hash {
		err = damage(store, cutName(target.Number), errors.New("it has changed"))
	}
	if err == nil {
		err = readParts(ctx, store, opener, snapshots, r.takeSnapshot)
	}
	if err == nil {
		err = readParts(ctx, store, opener, log, r.takeEntries)
	}
	if err != nil {
		return err
	}
	return r.checkEnds()
}

func (r *reading) takeSnapshot(cut uint64, rec record) error {
	p := r.groups[rec.group]
	switch {
	case p == nil || p.base != cut:
	case rec.sort == snapshotBegins:
		p.at, p.hash, p.bytes = backend.Position{}, sha256.New(), 0
		r.to.beginSnapshot(rec.group, p.since)
	case rec.sort == snapshotBytes && p.hash != nil:
		p.hash.Write(rec.data)
		p.bytes += int64(len(rec.data))
		return r.to.addToSnapshot(rec.group, rec.data)
	case rec.sort == snapshotEnds && p.hash != nil:
		var saved afloat.GroupBackup
		if json.Unmarshal(rec.data, &saved) != nil || saved.Group != rec.group || saved.Bytes != p.bytes || saved.SHA256 != hex.EncodeToString(p.hash.Sum(nil)) {
			return fmt.Errorf("%w: the snapshot of group %d is not whole", errMisfit, rec.group)
		}
		p.at, p.hash = backend.Position{Index: saved.Index, Term: saved.Term}, nil
		r.to.endSnapshot(saved)
	default:
		return fmt.Errorf("%w: a record of group %d is outside any snapshot", errMisfit, rec.group)
	}
	return nil
}

func (r *reading) takeEntries(cut uint64, rec record) error {
	p := r.groups[rec.group]
	if p == nil || cut <= p.since {
		return nil
	}
	wanted := rec.data
	for rest := rec.data; len(rest) > 0; {
		e, next, err := backend.DecodeEntry(rest)
		at := backend.Position{Index: e.Index, Term: e.Term}
		switch rest = next; {
		case err != nil || rec.sort != entries || p.at.Index == 0:
			return fmt.Errorf("%w: group %d has entries that cannot be read, or that follow no snapshot", errMisfit, rec.group)
		case p.base != 0 && (at.Index < p.at.Index || at == p.at): // The snapshot has it.
			wanted = rest
		case at.Index == p.at.Index+1 && at.Term >= p.at.Term:
			p.at, p.base = at, 0
		default:
			return fmt.Errorf("%w: in group %d, entry %d of term %d follows entry %d of term %d", errMisfit, rec.group, at.Index, at.Term, p.at.Index, p.at.Term)
		}
	}
	return r.to.addEntries(rec.group, wanted)
}

func (r *reading) checkEnds() error {
	for _, group := range slices.Sorted(maps.Keys(r.groups)) {
		if at, wanted := r.groups[group].at, r.target.Find(group).Position(); at != wanted {
			return damage(r.store, cutName(r.target.Number),
				fmt.Errorf("its objects bring group %d to entry %d of term %d, and not to entry %d of term %d", group, at.Index, at.Term, wanted.Index, wanted.Term))
		}
	}
	return nil
}
