package sim

import (
	"errors"
	"log/slog"
	"path/filepath"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store"
)

// host is a simulated machine. It has the disks and all other state that outlives a process.
type host struct {
	world  *world
	id     backend.HostID
	logger *slog.Logger
	// release is the release that the host's next process runs.
	release *release
	running *process // nil while it is down
	// life is incremented whenever a process ends, which cancels any start that was scheduled before.
	life int
	// unpaced lets all its replicas campaign and tick at once, as a build without permits does.
	unpaced bool
	// retired keeps the host down.
	retired bool
	// poweredOff lasts from a power loss to the next start. Meanwhile it answers no packet.
	poweredOff bool
	// proposes has the groups whose first initial member this host is.
	proposes []*group
	// processes has every process that has run under the host's id, on any machine.
	processes []*process

	// The embedded volume is the one that is mounted. It is either the host's own, or the disk beneath the mount point,
	// which is nil until it is needed.
	*volume
	own, beneath *volume
	// held makes the next starts keep the volume that a script has mounted.
	held    bool
	runtime *disk.Sim
	anchor  *disk.Sim
	backups []backup // of its own volume
	// attachedOn is the volume of the last process, if that process ended with its rollback mirror attached, and
	// neither the power nor the disk has failed since.
	attachedOn *volume
	// foundOldAs, unless 0, is the id of a store that a peer has shown to be an old copy, and that has yet to draw a
	// new id.
	foundOldAs uint64
	// greeted is set once the call that bootstraps the cluster has reached the host, or if it never will.
	greeted bool
	// everPinned has the highest floors that any store has had under this id.
	everPinned map[string]backend.Level

	// double is a second machine that runs under this host's id, or nil. On the second machine, original points to the
	// first.
	double, original *host
	// These are set on a second machine. With replaces, it keeps the original down and has its address. With listens,
	// it shares the address.
	replaces, listens bool
	absence
	// ranOnOldCopy means that it has ever started on a disk that was restored, copied, imported or damaged, and had replicas,
	// or on a byte copy of an accepted store on a second machine.
	ranOnOldCopy bool
	trouble
	// heard has the last message that arrived for each peer, group and token, for maybeEcho to replay.
	heard map[topic]echo
}

// trouble has the faults that affect a host at present.
type trouble struct {
	pausedUntil, stalledUntil time.Duration
	// used and waited are how long the host's processes have run, and waited for a processor.
	used, waited time.Duration
	handicap
	// stepsToCrash and stepsToError count the I/O operations until an injected crash or EIO. At 0, none is planned.
	stepsToCrash, stepsToError int
	// callsToMachineError counts the calls of a state machine until one fails. At 0, no failure is planned.
	callsToMachineError int
	// batchesToGarble counts the batches that the new backend is given as a mirror, until it garbles one. At 0, none is
	// garbled.
	batchesToGarble int
	// hearsOnly, unless it is 0, is the one group whose messages arrive.
	hearsOnly backend.GroupID
	// dying means that the process has ended in mid-call: it can do no more I/O.
	dying bool
	// hadError means that the present process was given an I/O error, which excuses a store that stops or does not
	// open.
	hadError bool
	// errorsGiven counts the EIOs that the present process was given, by the file's base name, which a snapshot shares
	// in both backends. Two errors on one file cannot be told from a bad sector.
	errorsGiven map[string]int
	// mirrorHadNoRoom means that a full disk has failed a mirror in the present process.
	mirrorHadNoRoom bool
	// failedReads has the reads of entries that got an EIO in the present process. errorsGiven is not enough, since an
	// entry may move to another file between two reads.
	failedReads []failedRead
	// spared turns the injection of faults off while the observer itself uses the disk.
	spared  bool
	changes int // I/O operations that changed the disk
}

// ending is how a process dies.
type ending string

const (
	killed ending = "kill"
	// The watermark is in the runtime folder, which is normally on tmpfs and is lost with the power. keptMarks stands
	// for a runtime folder on durable storage.
	rebooted  ending = "power loss"
	keptMarks ending = "power loss that keeps the mark"
)

func (w *world) newMachine(id backend.HostID) *host {
	h := &host{world: w, id: id, release: w.newest(), greeted: true, everPinned: firstFloors(), heard: map[topic]echo{}}
	h.logger = slog.New(logHandler{h})
	h.errorsGiven = map[string]int{}
	h.own = h.newVolume()
	h.volume = h.own
	h.loseMark()
	h.makeAnchorDisk()
	return h
}

func (w *world) newHost() *host {
	h := w.newMachine(backend.HostID(len(w.hosts) + 1))
	h.greeted = h.id > 1 && w.chance(w.lateShare)
	w.hosts = append(w.hosts, h)
	return h
}

const (
	diskBytes = 1 << 40
	// reserveBytes is the least size of the store's reserve of space. The reserve grows with the segment size, since
	// flat extends its files ahead of the log by that much.
	reserveBytes = 64 << 10
)

func (h *host) loseMark() {
	h.runtime = disk.NewSim(0)
	h.runtime.SetFault(h.onOp)
}

// onOp ends the process at the I/O operation that was chosen for it.
func (h *host) onOp(op disk.Op) error {
	if h.stepsToCrash > 0 && op.Kind.Changes() {
		h.stepsToCrash--
		if h.dying = h.stepsToCrash == 0; h.dying && h.running != nil {
			h.running.noteWayBack()
		}
	}
	if h.dying {
		return disk.ErrCrashed
	}
	return nil
}

func (h *host) onDiskOp(op disk.Op) error {
	if h.spared {
		return nil
	}
	h.world.mix(uint64(op.Kind)<<32 | uint64(op.Bytes))
	if op.Kind.Changes() {
		h.changes++
	}
	if err := h.onOp(op); err != nil || h.stepsToError == 0 {
		return err
	}
	if h.stepsToError--; h.stepsToError > 0 {
		return nil
	}
	h.hadError = true
	h.errorsGiven[filepath.Base(op.Path)]++
	h.note("EIO", "at %v %s", op.Kind, op.Path)
	return syscall.EIO
}

// copiedBytes is the largest batch that a store of format 2 copies. It is so low that such a store also stamps some
// batches. Two seeds in five create stores in format 2, and in the others a store gets it at protocol level 3.
const copiedBytes = 1 << 10

func (h *host) storeOptions(r *release) store.Options {
	w := h.world
	return store.Options{
		Dir: "/data", RuntimeDir: "/run", FS: h.disk, RuntimeFS: h.runtime, Cluster: "sim", Host: h.id,
		Release: r.Name, Drivers: h.watchedDrivers(r), Supports: func(string) backend.Level { return r.supports() },
		StepBytes: w.storeStepBytes, TrustDisk: w.trustDisk, Logger: h.logger, Now: func() time.Duration { return w.now }, Rand: w.random.Uint64,
		ReserveBytes: max(reserveBytes, 16*w.segmentBytes), ScrubInterval: pick(w, 0, 3*time.Second, 20*time.Second),
		Upgraded: w.seed%5 < 2, CopiedBytes: copiedBytes,
		Compacts: true, AnchorDir: h.anchorDir(), AnchorFS: h.anchor,
	}
}

func (h *host) startAfter(delay time.Duration) {
	life := h.life
	h.world.after(delay, func() {
		if h.life == life && h.running == nil && !h.retired && (h.double == nil || !h.double.replaces) {
			h.start()
		}
	})
}

func (h *host) start() {
	if w := h.world; w.stormy && w.chance(w.ambushRate) {
		h.stepsToCrash = 1 + w.random.IntN(20)
	}
	h.poweredOff = false
	h.mount()
	before := h.changes
	st, err := store.Open(h.storeOptions(h.release))
	switch {
	case h.dying:
		h.world.reach("crash during recovery")
		h.crashInCall()
	case err != nil:
		h.refused(err, h.changes != before)
	default:
		if h.full {
			h.world.reach("start on a full disk")
		}
		h.note("start", "on release %q, backend %s", h.release.Name, st.Status().Authority)
		h.checkRecovery(st)
		h.reserved = h.reserved || !h.full
		h.run(st)
	}
}

// refused does what an operator would about a store that does not open.
func (h *host) refused(err error, changed bool) {
	w := h.world
	h.tracef("does not start: %v", err)
	tooNew, switched := errors.Is(err, store.ErrFloor), errors.Is(err, store.ErrUnknownBackend)
	switch {
	case (tooNew || switched) && (changed || h.release != w.oldest()):
		w.fail("host %d: release %q refused the store, or changed it in refusing: %v", h.id, h.release.Name, err)
	case tooNew && !w.raised:
		w.fail("host %d cannot go back, though no level was raised: %v", h.id, err)
	case tooNew:
		w.reach("old release refuses a pinned store")
		h.release = w.newest()
	case switched:
		w.reach("old release refuses a switched store")
		h.goBackOrForward()
	case errors.Is(err, store.ErrNoAnchor) && h.original != nil:
		h.giveUpAnchor(err)
	case h.hadError, errors.Is(err, syscall.ENOSPC) && !h.reserved:
	case h.flipped:
		w.reach("damaged store refuses to open")
		h.wipe()
	default:
		w.fail("host %d does not start on a sound disk: %v", h.id, err)
	}
	if h.dying {
		h.crashInCall()
	} else {
		h.end(killed)
	}
}

func (h *host) crashInCall() {
	h.world.reach("crash at an I/O step")
	h.crash(pick(h.world, killed, rebooted, keptMarks))
}

// crash ends the process, if there is one. The power can also fail while there is none.
func (h *host) crash(how ending) {
	h.note(string(how), "")
	h.end(how)
}

// end cleans up after a process, and schedules the start of the next one.
func (h *host) end(how ending) {
	w, p := h.world, h.running
	if p != nil {
		p.noteWayBack()
	}
	if how != killed || h.hadError {
		h.attachedOn = nil
	}
	h.running, h.instances = nil, nil
	h.life++
	h.dying, h.hadError, h.pausedUntil = false, false, 0
	clear(h.errorsGiven)
	h.failedReads, h.mirrorHadNoRoom = nil, false
	if p != nil {
		p.abandonCalls()
	}
	h.runtime.Kill()
	h.anchor.Kill()
	switch how {
	case killed:
		h.disk.Kill()
		if p != nil {
			p.hangUpAll()
		}
	case rebooted:
		h.loseMark()
		fallthrough
	case keptMarks:
		h.powerOff()
		h.anchor.PowerLoss()
		h.disk.PowerLoss()
		if h.volume != h.own {
			h.own.disk.PowerLoss()
		}
	}
	if w.stormy {
		h.startAfter(w.between(4*ms, w.longestOutage))
	} else {
		h.startAfter(w.around(50 * ms))
	}
}
