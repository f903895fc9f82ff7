package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store"
)

// A host may run on a store other than its own: on the disk beneath a volume that was not mounted,
// or on another machine. Nothing is lost by that, so it may happen to any number of hosts at once.

// volume is a disk that a host can start on, with what the observer knows of it.
type volume struct {
	disk *disk.Sim
	// files are those of the state machines. They are usually lost or restored together with the disk.
	files shelf
	// lineage changes when the disk is emptied or replaced.
	lineage *lineage
	// folder identifies the store's folder. A copy of the whole disk has the same number, and a copy of only its files
	// gets a new one.
	folder uint64
	// garbled means that a mirror on this disk has stored the wrong thing.
	garbled bool
	// full means that the disk has little or no room. reserved means that a start
	// on this disk had room for the store's reserve, so that no later one needs any.
	full, reserved bool
	record
	loss
}

// lineage identifies one store together with all its byte copies, which differ from it only in their folders.
type lineage struct {
	host backend.HostID
	// accepted means that the operator has accepted the store as the host's real one.
	accepted bool
	// copied means that a byte copy of it has been put to use.
	copied bool
}

// absence is a host's time away from its own volume.
type absence struct {
	// Until brokenUntil, each start fails to mount the volume with the probability missRate, and runs on the disk
	// beneath.
	brokenUntil time.Duration
	missRate    float64
	// away is set when another store runs under the host's id, and stays set until the host's own store has all its
	// seats back.
	away bool
	// quietAt is when the last message from that other store has arrived.
	quietAt time.Duration
}

func (h *host) newVolume() *volume {
	v := &volume{record: newRecord()}
	h.setDisk(v, disk.NewSim(h.world.random.Uint64()), shelf{}, &lineage{host: h.id})
	return v
}

func (h *host) setDisk(v *volume, d *disk.Sim, files shelf, l *lineage) {
	h.world.folders++
	v.disk, v.files, v.lineage, v.folder = d, files, l, h.world.folders
	v.full, v.reserved, v.garbled = false, false, false
	d.SetCapacity(diskBytes)
	d.SetFault(h.onDiskOp)
}

// mount chooses the disk for a start.
func (h *host) mount() {
	w := h.world
	switch {
	case h.held:
	case w.stormy && w.now < h.brokenUntil && w.chance(h.missRate) && h.mayLeave():
		if h.beneath == nil {
			h.beneath = h.newVolume()
		}
		h.volume, h.away = h.beneath, true
		h.note("start without the volume", "")
		if w.countHosts(func(h *host) bool { return h.volume != h.own }) > len(w.hosts)/2 {
			w.reach("most hosts are without their volumes")
		}
	case h.volume != h.own:
		h.volume = h.own
		h.note("volume returns", "")
		h.noteReturn()
	}
}

// noteReturn sets quietAt, once the other store that ran under the host's id has stopped.
func (h *host) noteReturn() {
	w := h.world
	if h.quietAt = w.now + 2*w.latency; w.lateRate+w.repeatRate+w.echoRate > 0 {
		h.quietAt += w.longestDelay()
	}
}

func (w *world) countHosts(such func(*host) bool) (n int) {
	for _, h := range w.hosts {
		n += count(such(h))
	}
	return n
}

// mayLeave reports whether the host may run on another store now. Its own store may then lose its seats, and be of no
// more use than an empty one. So that is allowed only if it leaves a sound majority, or if no host is dead or has lost
// anything.
func (h *host) mayLeave() bool {
	w := h.world
	return h.original == nil && (h.leavesAMajority() || w.countHosts(func(h *host) bool { return h.retired || !h.honest() }) == 0)
}

// displaced reports whether another store has, or may yet be given, one of the host's seats.
func (h *host) displaced() bool {
	h.away = h.away && (h.volume != h.own || h.double != nil || h.world.now < h.quietAt ||
		slices.ContainsFunc(h.world.groups, func(g *group) bool { return !g.dissolved && !g.hasTakenBack(h) }))
	return h.away
}

// breakMount has a host start without its volume for a while, perhaps long enough to be refilled, and across reboots.
func (w *world) breakMount() {
	h := w.victim()
	h.brokenUntil, h.missRate = w.now+w.between(20*ms, 8*time.Second), pick(w, 1, 1, 0.6)
	h.crash(pick(w, killed, rebooted))
	w.inStorm(h.brokenUntil-w.now, func() { h.crash(pick(w, killed, rebooted)) })
}

// breakEveryMount restarts the hosts one at a time without their volumes, and then repairs the mounts and restarts all
// hosts together.
func (w *world) breakEveryMount() {
	gap, how := w.between(w.electionTimeout/10, 2*w.electionTimeout), pick(w, killed, rebooted, rebooted)
	end := gap*time.Duration(len(w.hosts)) + w.outage()
	for i, id := range w.someHosts(len(w.hosts)) {
		h := w.host(id)
		h.brokenUntil, h.missRate = w.now+end, 1
		w.inStorm(gap*time.Duration(i), func() { h.crash(how) })
		w.inStorm(end, func() { h.crash(how) })
	}
}

// runElsewhere starts a host's id on a second machine for a while: beside the first, or in its place.
// The second has an empty folder, or an imported backup, or a byte copy of the first's volume.
func (h *host) runElsewhere(onByteCopy bool) {
	w := h.world
	if h.double != nil || h.volume != h.own || h.flipped || !h.mayLeave() {
		return
	}
	mayCopy, original := h.mayLose(true), h.running
	d := h.newDouble()
	d.replaces, d.listens = w.chance(0.5), w.chance(0.5)
	if d.replaces {
		h.crash(pick(w, killed, killed, rebooted))
	}
	switch {
	case onByteCopy && mayCopy:
		// Each of the two is an old disk as soon as the other has gone on.
		d.putBack(h.takeBackup())
		h.lost, h.copied = true, true
		h.note("byte copy runs on another machine", "")
		if original != nil && original.vouched {
			w.reach("byte copy starts after a vouching")
		}
	case !onByteCopy && w.chance(0.5) && d.importFrom(h.disk):
		h.note("imported copy runs on another machine", "")
	default:
		d.listens = true // it knows of nobody to dial
		h.note("empty folder runs on another machine", "")
	}
	d.startAfter(w.between(ms, 100*ms))
	w.inStorm(w.between(100*ms, 8*time.Second), func() {
		if h.dismissDouble(); w.chance(0.5) { // those that know of the second machine go with it
			w.isolate(w.victim())
		}
	})
}

// vouchAndCopy starts a byte copy soon after its original was vouched for, which chance alone seldom does.
func (w *world) vouchAndCopy() {
	h := w.victim()
	h.vouch()
	w.inStorm(w.between(ms, w.electionTimeout), func() { h.runElsewhere(true) })
}

func (h *host) newDouble() *host {
	w := h.world
	d := w.newMachine(h.id)
	d.original, d.release, d.everPinned = h, h.release, h.everPinned
	h.double, h.away, w.doubles = d, true, append(w.doubles, d)
	return d
}

// dismissDouble stops the host's second machine, if it has one, for good.
func (h *host) dismissDouble() {
	w, d := h.world, h.double
	if d == nil {
		return
	}
	d.note("second machine is given up", "")
	d.retired = true
	d.end(pick(w, killed, rebooted))
	h.double, w.doubles = nil, slices.DeleteFunc(w.doubles, func(other *host) bool { return other == d })
	h.noteReturn()
	h.startAfter(w.between(ms, 100*ms))
}

// atItsAddress returns the machine that a dial to the host reaches.
func (h *host) atItsAddress() *host {
	if d := h.double; d != nil && (d.replaces || (d.listens && h.world.chance(0.5))) {
		return d
	}
	return h
}

// anyMachine returns one that runs under the host's id, whether or not its peers can dial it.
func (h *host) anyMachine() *host {
	if h.double != nil && h.world.chance(0.5) {
		return h.double
	}
	return h
}

func (w *world) machines() []*host { return slices.Concat(w.hosts, w.doubles) }

// importFrom fills the host's empty folder with the offline tools, from a copy of a disk. It reports whether that could be exported.
func (h *host) importFrom(source *disk.Sim) bool {
	w := h.world
	o := h.storeOptions(w.newest())
	o.Drivers, o.FS, o.RuntimeFS = w.newest().Backends, source.Clone(), disk.NewSim(0)
	o.AnchorDir, o.AnchorFS = "", disk.NewSim(0) // the copy is exported on another machine, which has neither its mark nor its anchor
	var stream bytes.Buffer
	if err := store.Export(o, &stream); errors.Is(err, store.ErrThin) || errors.Is(err, store.ErrNotStore) {
		return false
	} else if err != nil {
		w.fail("host %d cannot be exported: %v", h.id, err)
	}
	o.FS, h.spared = h.disk, true
	err := store.Import(o, oldBackend, &stream)
	if h.spared = false; err != nil {
		w.fail("host %d cannot import: %v", h.id, err)
	}
	h.loss = loss{lost: true, replaced: true, imported: true}
	return true
}

type backup struct {
	disk    *disk.Sim
	files   shelf
	lineage *lineage
	folder  uint64
	// alone means that the host was the only voter of the first group when the backup was taken.
	alone              bool
	garbled, stateLost bool
}

func (h *host) takeBackup() backup {
	alone := slices.Equal(h.world.group(1).voterHosts(), []*host{h})
	return backup{h.disk.Clone(), maps.Clone(h.files), h.lineage, h.folder, alone, h.garbled, h.stateLost}
}

// putBack replaces the host's disk with a byte copy from a backup.
func (h *host) putBack(b backup) {
	restored := b.disk.Clone()
	b.lineage.copied = true
	if h.world.chance(0.5) { // it was taken below the page cache
		restored.PowerLoss()
	}
	h.setDisk(h.volume, restored, maps.Clone(b.files), b.lineage)
	if w := h.world; !w.stormy || w.now%2 == 0 { // in a storm, half are copies of the files
		h.folder = b.folder
	}
	h.garbled = b.garbled
	h.loss = loss{lost: true, replaced: true, stateLost: b.stateLost}
}
