package afloat

import (
	"runtime"
	"sync"
	"weak"
)

// handles makes sure that there is only one *Group for each group id. held keeps the handles of the host's replicas
// alive. lent has weak pointers to all other handles, which last only while a caller refers to them.
type handles struct {
	held sync.Map // GroupID to *Group

	// mu guards lent, and every change to held.
	mu   sync.Mutex
	lent map[GroupID]weak.Pointer[Group]
}

// Group returns the handle on a group, whether or not this host holds a replica of it.
func (h *Host) Group(id GroupID) *Group {
	if g, ok := h.handles.held.Load(id); ok {
		return g.(*Group) //nolint:forcetypeassert // only *Group is stored
	}
	return h.handles.find(id, h.loopOf(id))
}

func (t *handles) find(id GroupID, l *loop) *Group {
	t.mu.Lock()
	defer t.mu.Unlock()
	if g, ok := t.held.Load(id); ok {
		return g.(*Group) //nolint:forcetypeassert // only *Group is stored
	}
	g := t.lent[id].Value()
	if g == nil {
		g = &Group{id: id, loop: l}
		t.lend(g)
	}
	return g
}

// lend adds a weak pointer to g, which is deleted once g has been garbage collected. The caller holds t.mu.
func (t *handles) lend(g *Group) {
	t.lent[g.id] = weak.Make(g)
	// The cleanup must not keep the table alive, since the table may come to hold the handle again.
	runtime.AddCleanup(g, func(loan loan) {
		if t := loan.table.Value(); t != nil {
			t.forget(loan.id)
		}
	}, loan{weak.Make(t), g.id})
}

type loan struct {
	table weak.Pointer[handles]
	id    GroupID
}

func (t *handles) forget(id GroupID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lent[id].Value() == nil {
		delete(t.lent, id)
	}
}

// noteLevel records a replica's feature level in its handle. The shard calls it when the replica starts and when the
// level changes, and with the zero level when the replica leaves this host. So it also decides whether the handle is
// kept alive.
func (h *Host) noteLevel(id GroupID, level Level) {
	g, t := h.Group(id), &h.handles
	g.level.Store(&level)
	t.mu.Lock()
	defer t.mu.Unlock()
	if level == (Level{}) {
		t.lend(g)
		t.held.Delete(id)
	} else {
		t.held.Store(id, g)
		delete(t.lent, id)
	}
}
