package sim

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Disks are wiped, restored and damaged within what the protocol assumes: groups
// have three voters or more, and at most one host at a time has an old disk that
// nobody has noticed. So that progress can be demanded, the hosts that have lost
// anything are also always a minority.

// loss is what has happened to a host's disk, and has not healed.
type loss struct {
	lost bool
	// hidden means that the host may not know.
	hidden bool
	// replaced lasts until the next start, and flipped until the disk is replaced.
	replaced, flipped bool
	// stateLost means that its state machines may have less than they had made durable.
	stateLost bool
	// takenUp means that the disk was replaced by nothing but its own mirror. That must never go unnoticed.
	takenUp bool
}

type backup struct {
	disk   *disk.Sim
	images map[backend.GroupID]image
	// alone means that the host was then the only voter of the first group.
	alone              bool
	garbled, stateLost bool
}

// mayLose reports whether a host's disk may be tampered with now.
func (h *host) mayLose(hidden bool) bool {
	w, others := h.world, 0
	for _, other := range w.hosts {
		if other != h && (other.retired || !other.honest()) {
			if others++; hidden && other.hidden {
				return false
			}
		}
	}
	if slices.ContainsFunc(w.groups, func(g *group) bool { return !g.dissolved && !g.grown() }) {
		return false
	}
	return others < w.voters/2 && !(hidden && w.trustDisk)
}

// honest reports whether all that the host ever lost has healed.
func (h *host) honest() bool {
	if !h.lost {
		return true
	}
	if h.replaced || h.flipped {
		return false
	}
	for _, g := range h.world.groups {
		standing := h.stored[g.id].Standing // stale if there is no replica
		if standing == backend.Unproven || (standing == backend.Stale && !g.dissolved && isMember(g.head().members, h.id)) {
			return false
		}
		if h.stateLost && !h.hasRestored(g) {
			return false
		}
	}
	h.loss = loss{}
	h.note("lost disk heals", "")
	return true
}

// hasRestored reports whether the host runs, and has the state that its snapshot of a group stands for.
func (h *host) hasRestored(g *group) bool {
	if h.running == nil {
		return false
	}
	st, err := h.running.shard.Status(g.id)
	return err != nil || st.Applied >= st.Snapshot
}

// loseState empties the disk of a host's state machines, or puts back an old copy, and leaves its store alone.
func (w *world) loseState() {
	h := w.victim()
	if !h.mayLose(false) {
		return
	}
	h.crash(killed)
	h.note("state machines lose their disk", "")
	if h.images = map[backend.GroupID]image{}; len(h.backups) > 0 && w.chance(0.5) {
		h.images = maps.Clone(pick(w, h.backups...).images)
	}
	h.lost, h.stateLost = true, true
}

// judgeLoss notes what a start has made of the disk.
func (h *host) judgeLoss(found replicas, whole bool, best backend.Standing) {
	w := h.world
	switch {
	case len(found) == 0:
	case h.takenUp && !whole && best != backend.Stale && !h.flipped:
		w.fail("host %d has gone back to a mirror that lacks a write, and its replicas count", h.id)
	case h.takenUp && best == backend.Stale:
		w.reach("mirror is taken up stale")
	case h.takenUp:
		w.reach("mirror is taken up as it is")
	case !whole && best == backend.Stale:
		w.reach("old disk is noticed")
	case !whole:
		w.reach("old disk is not noticed")
	case best == backend.Unproven:
		w.reach("start with unproven replicas")
	}
	for id, r := range found {
		// Otherwise any crash could cost a group its quorum.
		if r.Standing == backend.Stale && r.Removed == 0 && h.stored[id].Standing != backend.Stale && !h.lost && len(h.doubtful) == 0 {
			w.fail("host %d took its own sound disk for an old one", h.id)
		}
	}
	h.takenUp = false
	h.replaced, h.hidden = false, h.flipped || (h.hidden && best != backend.Stale)
}

func (h *host) wipe() {
	h.note("disk wiped", "")
	if h.world.founderCount == 1 && h.world.group(1).founders[0] == h.id {
		h.world.reach("sole founder of a grown group loses its disk")
	}
	h.setDisk(disk.NewSim(h.world.random.Uint64()), map[backend.GroupID]image{})
	h.loss = loss{lost: true, replaced: true}
}

func (w *world) wipeHost() {
	if h := w.victim(); h.mayLose(false) {
		h.crash(pick(w, killed, rebooted))
		h.wipe()
	}
}

// mislayVolume has a host run without its volume for a while, perhaps long enough to be refilled.
func (w *world) mislayVolume() {
	h := w.victim()
	if h.flipped || !h.mayLose(false) {
		return
	}
	h.crash(killed)
	h.backUp()
	h.wipe()
	n := len(h.backups) - 1
	w.inStorm(w.between(20*ms, 4*time.Second), func() { h.restore(n) })
}

func (h *host) backUp() {
	if !h.flipped {
		h.tracef("is backed up as %d", len(h.backups))
		h.backups = append(h.backups, backup{h.disk.Clone(), maps.Clone(h.images), slices.Equal(h.world.group(1).voterHosts(), []*host{h}), h.garbled, h.stateLost})
	}
}

// restoreHost puts back one of a host's backups, or takes one to be put back soon.
func (w *world) restoreHost() {
	h := w.victim()
	if len(h.backups) > 0 && w.chance(0.4) {
		h.restore(w.random.IntN(len(h.backups)))
		return
	}
	h.backUp()
	if n := len(h.backups); n > 0 {
		w.inStorm(w.between(20*ms, 4*time.Second), func() { h.restore(n - 1) })
	}
}

func (h *host) restore(n int) {
	w := h.world
	if !h.mayLose(true) {
		return
	}
	h.crash(pick(w, killed, rebooted, rebooted))
	h.note("disk restored", "from backup %d", n)
	if h.backups[n].alone {
		w.reach("backup from the time as the only voter is restored")
	}
	restored := h.backups[n].disk.Clone()
	if w.chance(0.5) { // it was taken below the page cache
		restored.PowerLoss()
	}
	h.setDisk(restored, maps.Clone(h.backups[n].images))
	h.garbled = h.backups[n].garbled
	h.loss = loss{lost: true, hidden: true, replaced: true, stateLost: h.backups[n].stateLost}
}

// flipBit damages a file, with wrong bytes or with a lasting EIO. That counts as hidden, since damage to the newest batch can pass for a torn write.
func (w *world) flipBit() {
	h := w.victim()
	h.spared = true
	files := filesUnder(h.disk, "/data")
	h.spared = false
	if len(files) == 0 || !h.mayLose(true) {
		return
	}
	h.lost, h.hidden, h.flipped = true, true, true
	for range pick(w, 1, 1, 4) {
		file := pick(w, files...)
		offset := w.random.Int64N(file.Size)
		what, harm := "bit flipped", h.disk.FlipBit
		if w.chance(0.5) {
			what, harm = "sector broken", h.disk.BreakSector
		}
		h.note(what, "at %d of %s", offset, file.Name)
		if err := harm(file.Name, offset); err != nil {
			w.fail("damage a file: %v", err)
		}
	}
}

// garbleMirror stands for a bug in the new backend, which only verification can find: it stores the wrong thing under a good checksum.
func (w *world) garbleMirror() {
	if p := w.victim().running; p != nil && p.release != w.oldest() && p.store.Status().Authority == oldBackend {
		p.batchesToGarble = 1 + w.random.IntN(pick(w, 2, 10))
		p.migrate()
	}
}

// maybeGarble changes a command or a vote in the batch that was chosen for it.
func (h *host) maybeGarble(batch backend.Batch) backend.Batch {
	if h.batchesToGarble == 0 || len(batch.Updates) == 0 {
		return batch
	}
	if h.batchesToGarble--; h.batchesToGarble > 0 {
		return batch
	}
	batch.Updates = slices.Clone(batch.Updates)
	u := &batch.Updates[len(batch.Updates)-1]
	switch last := len(u.Entries) - 1; {
	case last >= 0 && u.Entries[last].Kind == backend.EntryCommand:
		u.Entries = slices.Clone(u.Entries)
		u.Entries[last].Data = slices.Clone(u.Entries[last].Data)
		u.Entries[last].Data[1]++
	case u.State != nil && u.State.Removed == 0:
		u.State = new(*u.State)
		u.State.Vote++
	default:
		return batch
	}
	h.garbled = true
	h.note("mirror stores the wrong thing", "of group %d", u.Group)
	return batch
}

// filesUnder lists the files that are not empty, by path.
func filesUnder(fs disk.FS, dir string) (files []disk.Info) {
	list, _ := fs.List(dir) // a wiped disk lacks the folder
	for _, info := range list {
		if info.Name = filepath.Join(dir, info.Name); info.IsDir {
			files = append(files, filesUnder(fs, info.Name)...)
		} else if info.Size > 0 {
			files = append(files, info)
		}
	}
	return files
}
