package grouptable

import (
	"maps"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// Packed is a [Table] that keeps tombstones outside the map, in a twentieth of the memory. Its Apply, Replica and
// Replicas include the tombstones.
type Packed struct {
	Table
	tombstones tombstones.Set
}

// NewPacked returns an empty table.
func NewPacked() *Packed { return &Packed{Table: Table{}} }

// Pack moves the tombstones out of the map. Call it after filling the map directly.
func (p *Packed) Pack() {
	removed := Table{}
	for group, r := range p.Table {
		if r.Removed != 0 {
			removed[group] = r
			delete(p.Table, group)
		}
	}
	if len(removed) == 0 {
		return
	}
	for _, r := range p.tombstones.Absorb(removed.Replicas()) {
		p.Table[r.Group] = &r
	}
	p.Table = maps.Collect(maps.All(p.Table)) // A Go map never shrinks, so it is copied.
}

// Apply is [Table.Apply].
func (p *Packed) Apply(u *backend.Update) (Effect, error) {
	if t, found := p.tombstones.Take(u.Group); found {
		p.Table[u.Group] = &backend.Replica{State: *t.State()}
	}
	effect, err := p.Table.Apply(u)
	if t, ok := tombstones.Of(u.State); ok && err == nil && p.Table[u.Group].Last == 0 {
		delete(p.Table, u.Group)
		p.tombstones.Put(t)
	}
	return effect, err
}

// Replica is [Table.Replica].
func (p *Packed) Replica(group backend.GroupID) (backend.Replica, error) {
	if t, found := p.tombstones.Get(group); found {
		return backend.Replica{State: *t.State()}, nil
	}
	return p.Table.Replica(group)
}

// Replicas is [Table.Replicas].
func (p *Packed) Replicas() []backend.Replica { return p.tombstones.Among(p.Table.Replicas()) }
