package grouptable

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/tombstones"
)

// Packed is a [Table] that keeps tombstones outside the map, in a twentieth of the memory. Its methods cover those too.
type Packed struct {
	Table
	tombstones tombstones.Set
}

// NewPacked returns an empty table.
func NewPacked() *Packed { return &Packed{Table: Table{}} }

// Pack moves the tombstones out of the map. Call it after filling the map directly.
func (p *Packed) Pack() {
	others := p.tombstones.Absorb(p.Table.Replicas())
	p.Table = make(Table, len(others))
	for _, r := range others {
		p.Table[r.Group] = &r
	}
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
