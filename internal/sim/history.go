package sim

import (
	"bytes"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store"
)

// A group that is founded again, or recovered by force, has more than one history. The observer
// keeps a group value for each, and holds every message and record to that of its incarnation.

// origin is where a history comes from.
type origin struct {
	// incarnation is 0 until a replica has stored a term.
	incarnation backend.Incarnation
	// parent is nil unless the history comes from a recovery, whose own entry is at recoveredAt.
	// Up to sharedUpTo, the survivor's log had been committed in the parent.
	parent                  *group
	sharedUpTo, recoveredAt uint64
	// inherited has the index of each of the parent's writes that was applied here after sharedUpTo.
	inherited map[*attempt]uint64
	// survivor is the host that the operator has told to recover this history, or nil.
	survivor *host
}

// history returns the history that a message or a record belongs to.
func (w *world) history(id backend.GroupID, incarnation backend.Incarnation) *group {
	all := w.histories[id-1]
	if i := slices.IndexFunc(all, func(g *group) bool { return g.incarnation == incarnation }); i >= 0 {
		return all[i]
	}
	for _, g := range slices.Backward(all) {
		if g.incarnation == 0 || incarnation.Replaces(g.incarnation) {
			return g // its founding, or its recovery, is not stored yet
		}
	}
	return all[0]
}

func (g *group) hasSiblings() bool { return len(g.world.histories[g.id-1]) > 1 }

// historyHere returns the history of the process's replica of a group. If there is no replica, it returns last.
func (p *process) historyHere(last *group) *group {
	if last.hasSiblings() {
		if st, err := p.shard.Status(last.id); err == nil {
			return p.world.history(last.id, st.Incarnation)
		}
	}
	return last
}

// checkIncarnation allows a stored replica a new history only if the operator asked for one.
func (h *host) checkIncarnation(r *backend.Replica) {
	if r.Term == 0 {
		return
	}
	h.lastHeld[r.Group] = r.Incarnation
	switch g := h.world.history(r.Group, r.Incarnation); {
	case g.incarnation == r.Incarnation:
	case g.incarnation == 0:
		g.incarnation = r.Incarnation
	case g.survivor == h && r.Incarnation.Replaces(g.incarnation):
		h.world.groups[g.id-1] = g.fork(r)
		h.note("group recovered", "%s", describeReplica(r))
	default:
		h.world.fail("host %d has incarnation %v of group %d, which nobody asked for; the group's is %v", h.id, r.Incarnation, g.id, g.incarnation)
	}
}

// fork starts the history that a recovery makes of the survivor's log.
func (g *group) fork(survivor *backend.Replica) *group {
	next := g.world.newHistory(g.id, g.kind, g.founders)
	next.origin = origin{
		incarnation: survivor.Incarnation, parent: g, inherited: map[*attempt]uint64{},
		recoveredAt: survivor.Changes[len(survivor.Changes)-1].Index,
	}
	var tail []*entry
	e := g.entries[positionIn(survivor, next.recoveredAt-1)]
	for ; e.committedIn == 0 && e.Index > 0; e = e.previous {
		tail = append(tail, e)
	}
	next.sharedUpTo, next.committed = e.Index, slices.Clone(g.committed[:e.Index+1])
	path := slices.Clone(next.committed)
	for _, original := range slices.Backward(tail) { // copied, since each history commits them or not by itself
		own := *original
		own.previous, own.change = e, e.change
		if original.change == original {
			own.change = &own
		}
		e = &own
		path = append(path, e)
	}
	for _, e := range slices.Backward(path) {
		next.entries[backend.Position{Index: e.Index, Term: e.Term}], next.firstOf[e.Term] = e, e
	}
	next.rejoinedAt, next.countedAt = maps.Clone(g.rejoinedAt), maps.Clone(g.countedAt)
	for i := range g.sessions {
		next.sessions[i].seq = g.sessions[i].seq
	}
	if next.sharedUpTo < g.commit() {
		g.world.reach("recovery leaves committed entries behind")
	}
	if len(tail) > 0 {
		g.world.reach("recovery keeps entries that were not committed")
	}
	return next
}

// owner returns the history, g or an ancestor, that committed an index first.
func (g *group) owner(index uint64) *group {
	for g.parent != nil && index <= g.sharedUpTo {
		g = g.parent
	}
	return g
}

// checkInherited is for a write that was sent to another history. Only a survivor's log
// can bring it here, where it runs at most once, whatever became of it there.
func (g *group) checkInherited(a *attempt, index uint64) {
	first, applied := g.inherited[a]
	switch {
	case index >= g.recoveredAt:
		g.world.fail("write %d was sent to incarnation %v of group %d, and is applied in %v", a.value, a.group.incarnation, g.id, g.incarnation)
	case (applied && first != index) || (a.appliedAt != 0 && a.appliedAt <= g.sharedUpTo):
		g.world.fail("write %d is applied twice in the recovered group %d, the second time at %d", a.value, g.id, index)
	}
	g.inherited[a] = index
}

// firstState is the state before any write that was sent to this history.
func (g *group) firstState() image {
	for index := g.recoveredAt; index > 0; index-- {
		if state, applied := g.owner(index).images[index]; applied {
			return state
		}
	}
	return image{}
}

// checkSetAside demands a copy of a replica that a recovery has replaced, such as would outlast a power loss.
func (h *host) checkSetAside(r *backend.Replica) {
	durable := h.disk.Clone()
	durable.PowerLoss()
	for _, file := range filesUnder(durable, "/data/set-aside") {
		if filepath.Ext(file.Name) == ".backup" && h.world.isCopyOf(durable, file, r) {
			h.note("replaced replica is set aside", "%s", describeReplica(r))
			return
		}
	}
	h.world.fail("host %d deleted a replica that it had not set aside: %s", h.id, describeReplica(r))
}

func (w *world) isCopyOf(fs disk.FS, file disk.Info, r *backend.Replica) bool {
	must := func(err error) {
		if err != nil {
			w.fail("read %s: %v", file.Name, err)
		}
	}
	f, err := fs.Open(file.Name)
	must(err)
	content := make([]byte, file.Size)
	_, err = f.ReadAt(content, 0)
	must(err)
	stream := bytes.NewReader(content)
	_, err = store.ReadBackupHeader(stream)
	must(err)
	scratch := disk.NewSim(0)
	scratch.SetCapacity(math.MaxInt64)
	imported, err := w.oldest().Backends[0].Open(backend.Options{Dir: "/copy", Instance: 1, Create: true, FS: scratch, Bulk: scratch})
	must(err)
	must(backend.Import(stream, imported))
	found, err := imported.Replicas()
	must(err)
	return len(found) == 1 && replicas{r.Group: found[0]}.recovers(replicas{r.Group: *r})
}
