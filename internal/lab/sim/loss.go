package sim

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Disks are wiped, restored and damaged within what the protocol assumes: groups
// have three voters or more, and the hosts that have lost anything, whether or not
// they have noticed, are always a minority.

// loss is what has happened to a host's disk, and has not healed.
type loss struct {
	lost bool
	// replaced means that the disk was swapped for another, and lasts until the next start. flipped means that the disk
	// was damaged, and lasts until it is replaced.
	replaced, flipped bool
	// onlyFlipped means that nothing else has happened to the disk, and that every start since has found all that was synced.
	onlyFlipped bool
	// stateLost means that its state machines may have less than they had made durable.
	stateLost bool
	// takenUp means that the only change is an offline rollback to the store's own mirror. If that loses a write, the
	// replicas must be stale.
	takenUp bool
	// former, unless nil, is what the store held before that rollback. undone means that the operator has just undone
	// the rollback, and undoneAtOnce that the host had not run in between.
	former               *holdings
	undone, undoneAtOnce bool
	// keptAnew means that a rollback has kept the former authority since the disk was last restored or wiped. A
	// rollback that finds its mirror complete keeps nothing.
	keptAnew bool
	// keptUnseen means that a rollback may have kept the authority of a restored disk, before any start had shown the
	// observer what that authority held.
	keptUnseen bool
	// shownOld means that a peer has shown the disk to be an old copy since a rollback last kept a backend, so the kept
	// backend is old too. shownOldInCalm means that a peer has shown that after the faults had ended.
	shownOld, shownOldInCalm bool
	// imported means that the store has been made from a backup, and has not run since.
	imported bool
	// copied means that a byte copy of the disk has run on another machine.
	copied bool
}

// mayLose reports whether a host's disk may be tampered with now. hidden means that the host may not notice.
func (h *host) mayLose(hidden bool) bool {
	w := h.world
	switch {
	case h.volume != h.own || h.original != nil || h.double != nil || !h.leavesAMajority():
		return false
	case hidden && w.trustDisk:
		return false
	}
	return !slices.ContainsFunc(w.groups, func(g *group) bool { return !g.dissolved && !g.grown() })
}

// leavesAMajority reports whether most voters of any group are sound without this host.
func (h *host) leavesAMajority() bool {
	w := h.world
	return w.countHosts(func(other *host) bool { return other != h && (!other.honest() || other.retired || other.displaced()) }) < w.voters/2
}

// honest reports whether the host's own volume has lost nothing, or has caught up on all that it lost. In the latter
// case it clears the record of the loss.
func (h *host) honest() bool {
	if !h.own.lost {
		return true
	}
	if h.volume != h.own || h.original != nil || h.replaced || h.flipped || (h.copied && h.displaced()) {
		return false
	}
	for _, g := range h.world.groups {
		standing := h.stored[g.id].Standing // stale if there is no replica
		if standing == backend.Unproven || (!g.dissolved && isMember(g.head().members, h.id) && (standing == backend.Stale || !g.keepsSeat(h))) {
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

// deservesVouching reports whether an operator could truthfully say that the host's own volume is not an old copy. A
// damaged disk is never honest again, but once the faults have ended it is vouched for if it has lost nothing.
func (h *host) deservesVouching() bool {
	return h.honest() || (!h.world.stormy && h.onlyFlipped && !h.stateLost)
}

// hasRestored reports whether the host runs, and has the state that its snapshot of a group stands for.
func (h *host) hasRestored(g *group) bool {
	if h.running == nil {
		return false
	}
	st, err := h.running.shard.Status(g.id)
	return err != nil || (st.Applied >= st.Snapshot && !h.hasDamagedFiles(g))
}

// judgeLoss checks the standings that a start has given the replicas against what has happened to the disk, and counts
// the case.
func (h *host) judgeLoss(found replicas, whole bool, best backend.Standing) {
	w := h.world
	switch {
	case len(found) == 0 || h.undone:
	case h.imported && best != backend.Stale:
		w.fail("host %d has imported a backup, and its replicas count", h.id)
	case h.imported:
		w.reach("imported store is stale")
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
	case h.away && h.volume == h.own && best == backend.Proven:
		w.reach("volume is proven when it returns")
	case best == backend.Unproven:
		w.reach("start with unproven replicas")
	}
	for id, r := range found {
		// A sound disk must never become stale, or any crash could cost a group its quorum.
		if r.Standing == backend.Stale && r.Removed == 0 && h.stored[id].Standing != backend.Stale && !h.lost && len(h.doubtful) == 0 {
			w.fail("host %d took its own sound disk for an old one", h.id)
		}
		if w.Anchored && r.Standing < h.stored[id].Standing && r.Removed == 0 && !h.lost && len(h.doubtful) == 0 {
			w.fail("host %d has an anchor, and a start has lowered a standing on its own sound disk", h.id)
		}
	}
	// Even without a replica, an accepted copy that runs beside its original can make the other initial members give up
	// the original's bootstrap.
	if (len(found) > 0 || (h.original != nil && h.lineage.accepted)) && (h.replaced || h.flipped) {
		w.host(h.id).ranOnOldCopy = true
		for _, g := range w.groups {
			w.hadCopiedFounder[g.id] = w.hadCopiedFounder[g.id] || slices.Contains(g.founders, h.id)
		}
	}
	h.onlyFlipped = h.onlyFlipped && whole && !h.replaced
	h.takenUp, h.imported = false, false
	h.undone, h.undoneAtOnce = false, false
	h.replaced = false
}

func (h *host) wipe() {
	h.note("disk wiped", "")
	if h.world.founderCount == 1 && h.world.group(1).founders[0] == h.id {
		h.world.reach("sole founder of a grown group loses its disk")
	}
	h.setDisk(h.volume, disk.NewSim(h.world.random.Uint64()), shelf{}, &lineage{host: h.id})
	h.loss = loss{lost: true, replaced: true}
}

// wipeHost replaces a disk, and now and then fills the new one from a backup of the old.
func (w *world) wipeHost() {
	h := w.victim()
	if !h.mayLose(false) {
		return
	}
	h.crash(pick(w, killed, rebooted))
	old, files, imports := h.disk, h.files, !h.flipped && !h.garbled && w.chance(0.3)
	if h.wipe(); imports {
		h.importFrom(old)
	}
	if w.chance(0.3) { // they were on another disk
		h.files = files
	}
}

// wipeFounders replaces the disks of all of a group's initial members at once, if the group has grown enough to survive
// that.
func (w *world) wipeFounders() {
	g, wiped := pick(w, w.groups...), 0
	for _, id := range g.founders {
		if h := w.host(id); h.mayLose(false) {
			h.crash(pick(w, killed, rebooted))
			h.wipe()
			wiped++
		}
	}
	if wiped == len(g.founders) && wiped > 1 {
		w.reach("both founders of a grown group lose their disks")
	}
}

func (h *host) backUp() {
	if h.volume == h.own && !h.flipped {
		h.tracef("is backed up as %d", len(h.backups))
		h.backups = append(h.backups, h.takeBackup())
	}
}

// restoreHost restores one of a host's backups, or takes a backup that is restored soon after.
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
	files := h.files
	if h.putBack(h.backups[n]); w.chance(0.2) { // they were on another disk
		h.files, h.stateLost = files, true
	}
}

// flipBit damages a file, with wrong bytes or with a lasting EIO. The host may not notice that (see mayLose), since
// damage to the newest batch can look like a torn write.
func (w *world) flipBit() {
	h := w.victim()
	h.spared = true
	files := filesUnder(h.disk, "/data")
	h.spared = false
	if len(files) == 0 || !h.mayLose(true) {
		return
	}
	h.onlyFlipped = h.onlyFlipped || !h.lost
	h.lost, h.flipped = true, true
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

// maybeGarble changes a command or a vote in the batch that garbleMirror has chosen. For three commands in four, reads
// still return the original, so that the read-back passes and only verification can find the fault.
func (h *host) maybeGarble(batch backend.Batch, remembered map[backend.GroupID]backend.Entry) backend.Batch {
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
		if u.Entries[last].Index%4 != 0 {
			remembered[u.Group] = u.Entries[last]
		}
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
