package sim

import (
	"fmt"
	"maps"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/statemachine"
)

// files are what a disk-backed state machine has saved.
type files struct {
	image
	stamp statemachine.Stamp
	// level is the highest application level that the machine has been told of.
	level uint16
	// damaged makes the machine report damage, in Open or in a later call.
	damaged bool

	// Only the observer knows these three fields. They say where the stamp is from, unless the stamp has been garbled.
	group       backend.GroupID
	incarnation backend.Incarnation
	stampedAt   uint64
	// tentative means that a forced recovery has applied entries to the files without knowing them to be committed.
	tentative bool
}

// shelf is the disk on which a host's state machines keep their files, by group.
type shelf map[backend.GroupID]files

var errDamagedFiles = fmt.Errorf("%w: %w", errMachine, statemachine.ErrDamaged)

func (f files) isStamped() bool { return f.stamp != statemachine.Stamp{} }

// predateGroup reports whether the files hold application data from before the group's bootstrap, which has no stamp.
func (f files) predateGroup() bool { return !f.isStamped() && f.image != image{} }

// isForeignTo reports whether the files have a stamp of another group or incarnation than the given ones.
func (f files) isForeignTo(group backend.GroupID, incarnation backend.Incarnation) bool {
	return f.isStamped() && (f.group != group || f.incarnation != incarnation)
}

// setAside implements Kind.SetAside, and fails the run if the files are quarantined without cause. Sound files of the
// right history may be quarantined only if they are ahead of the store.
func (p *process) setAside(id backend.GroupID) error {
	w, f, last := p.world, p.files[id], p.opened[id]
	doubted := p.doubted[id]
	delete(p.doubted, id)
	switch {
	case last != nil && !last.closed:
		w.fail("host %d sets the files of group %d aside while they are open", p.id, id)
	case f.damaged:
		w.reach("damaged files are set aside")
	case f.predateGroup():
		w.reach("files without a stamp are set aside")
	case !f.isStamped(): // there are none
	case last != nil && last.foreign:
		w.reach("another history's files are set aside")
	case doubted:
	case f.tentative:
		if st, err := p.shard.Status(id); err == nil && st.ThinSnapshot {
			w.fail("host %d sets aside the files that a recovery of group %d has left, and its snapshot is thin", p.id, id)
		}
		w.reach("files of a recovery that was given up are set aside")
	case last != nil && last.aheadOfStaleStore:
		w.reach("files that are ahead of a stale store are set aside")
	default:
		w.fail("host %d sets the sound files of group %d aside: %+v", p.id, id, f)
	}
	if !p.dying {
		delete(p.files, id)
	}
	return nil
}

// hasDamagedFiles reports whether the group's files on this host are damaged. It ignores files that a fault has planted
// for a group which keeps its state in memory, and so opens none.
func (h *host) hasDamagedFiles(g *group) bool { return g.kind == diskKind && h.files[g.id].damaged }

// useDamagedFiles sends a read to each replica whose files are damaged, since only a request may bring that to light.
func (h *host) useDamagedFiles() {
	for _, g := range h.world.groups {
		if h.hasDamagedFiles(g) && h.holds(g) && h.world.openReads == 0 {
			h.world.read(g, h)
		}
	}
}

// spoilFiles tampers with the disk of a host's state machines, and leaves its store alone.
func (w *world) spoilFiles() {
	h := w.victim()
	if !h.mayLose(false) {
		return
	}
	h.crash(killed)
	id, other := pick(w, w.groups...).id, pick(w, w.hosts...)
	f := h.files[id]
	var how string
	switch choice := w.random.IntN(6); {
	case choice == 0 && len(h.backups) > 0:
		h.files, how = maps.Clone(pick(w, h.backups...).files), "an old copy"
	case choice == 1 && other.own.files[id].isStamped():
		h.files[id], how = other.own.files[id], "another host's"
	case choice == 2 && len(w.groups) > 1:
		h.files[id], how = other.own.files[pick(w, w.groups...).id], "another group's"
	case choice == 3 && f.isStamped():
		f.stamp[w.random.IntN(len(f.stamp))]++
		f.group = 0
		h.files[id], how = f, "those with a garbled stamp"
	case choice == 4 && f.isStamped():
		f.damaged = true
		h.files[id], how = f, "damaged ones"
	default:
		h.files, how = shelf{}, "none"
	}
	h.note("state machines lose their files", "and have %s", how)
	h.lost, h.stateLost = true, true
}
