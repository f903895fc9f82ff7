package freshness

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Evidence is all that a start knows about the age of its disk. Only Record and Sequence are required.
// The zero value of each other field means that nothing was found.
type Evidence struct {
	// Record is STORE, and Sequence is the sync number of the backend that is judged, as they were when that had been opened.
	Record   *record.Record
	Sequence uint64
	// Mark is the sync watermark or the anchor's value, whichever [Choose] has chosen, or nil if there is neither.
	Mark *record.Mark

	// MirrorSequence is the highest sync number that the mirror backend may have been given.
	MirrorSequence uint64
	// MirrorWasAuthority says that the mirror backend was the authoritative backend until an offline rollback, which
	// found the present authority complete.
	MirrorWasAuthority bool
	// TakenUpStale says that an offline rollback has made an incomplete mirror the authoritative backend, and that the
	// host has not started since.
	TakenUpStale bool

	// Replaced says that the anchor's folder names another store of this host, which an operator has accepted after this one.
	Replaced bool
	// ShownOld says that a peer has shown the store to be an old copy, and that the store has not taken a new id since.
	ShownOld bool
	// MemoryRestored says that the machine was restored together with its memory, so that the mark may be as old as the disk.
	MemoryRestored bool
	// UnrecordedRun says that the history lacks the disk's last run, as it does after a build that keeps no history.
	UnrecordedRun bool

	// AnyProven and AnyUnproven say whether the disk holds a replica with that standing.
	AnyProven, AnyUnproven bool
	// TrustDisk is the operator's promise that the disk is never restored, so that it needs no mark.
	TrustDisk bool
}

// State says how a disk compares with what its store has acknowledged.
type State int

const (
	// Unknown means that no sync watermark shows the disk to be current, and nothing shows it to be old. That is normal
	// after a reboot without an anchor.
	Unknown State = iota
	// Current means that the disk holds all that the sync watermark says was acknowledged.
	Current
	// Behind means that the disk has lost something that was acknowledged.
	Behind
)

func (s State) String() string { return [...]string{"unknown", "current", "behind"}[s] }

// Verdict is what follows from the evidence.
type Verdict struct {
	Disk State
	// Limit is the highest standing that a replica may keep. Unless that is Proven, Why gives the reason, for the log.
	Limit backend.Standing
	Why   string
	// KeptLimit is the highest standing for the replicas in kept former authorities. Unlike Limit, a stale offline
	// rollback does not lower it.
	KeptLimit backend.Standing

	// MirrorIsNewer means that the mirror backend may have acknowledged writes that the authoritative backend lacks,
	// and so must be kept.
	MirrorIsNewer bool
	// TakenOnTrust means that some replica stays proven only because of TrustDisk.
	TakenOnTrust bool
	// CameForward means that a build which keeps no history has just run on this very disk, and has left a replica
	// proven and none unproven. Notes that the peers took before that run then say nothing against the disk: see [History.IsBehind].
	CameForward bool
}

// Judge decides whether a disk is current, and how far its replicas may be trusted. The first rule that applies sets the limit.
func Judge(e Evidence) Verdict {
	v := Verdict{Disk: e.byMark()}
	v.MirrorIsNewer = e.mirrorIsNewer(v.Disk)
	if v.MirrorIsNewer || e.Replaced || e.ShownOld {
		v.Disk = Behind
	}
	switch {
	case e.ShownOld:
		v.Limit, v.Why = backend.Stale, "a peer has seen a later state of this store"
	case v.Disk == Behind:
		v.Limit, v.Why = backend.Stale, "the disk is older than its mark, or the authority older than STORE"
	case e.MemoryRestored:
		v.Limit, v.Why = backend.Unproven, "the machine was put back together with its memory"
	case v.Disk == Current, e.TrustDisk:
		v.Limit = backend.Proven
	default:
		v.Limit, v.Why = backend.Unproven, "no mark vouches for the disk"
	}
	// The rollback has made the replicas stale already, but the backend may since have been restored to before that.
	if v.KeptLimit = v.Limit; e.TakenUpStale {
		v.Limit, v.Why = backend.Stale, "it was taken up from a mirror that may lack saved writes"
	}
	staysProven := e.AnyProven && v.Limit == backend.Proven
	v.TakenOnTrust = staysProven && v.Disk == Unknown
	v.CameForward = staysProven && v.Disk == Current && e.UnrecordedRun && !e.AnyUnproven
	return v
}

// byMark compares the backend with STORE, and both with the mark.
func (e Evidence) byMark() State {
	r, found := e.Record, e.Mark
	covered := func(m record.Mark) bool { return m.Covers(*found) }
	switch {
	case e.Sequence < r.Sequence: // The backend was restored without STORE, or has lost the end of its log.
		return Behind
	case found == nil:
		return Unknown
	case slices.ContainsFunc(r.LastMarks(e.Sequence), covered):
		return Current
	case slices.ContainsFunc(r.LeftMarks, covered): // The disk has since run without this mark, and may be an old copy of that later run.
		return Unknown
	case len(r.LeftMarks) == record.MaxLeftMarks && found.Sequence <= r.LeftMarks[0].Sequence && found.Generation < r.LeftMarks[0].Generation:
		return Unknown // The same, for a mark that is older than any that the record still lists.
	}
	return Behind
}

// mirrorIsNewer reports whether the mirror shows that the authoritative backend has lost acknowledged writes, as it has
// if its volume alone was restored. A mirror is given each batch while the authority syncs it, so it is normally at
// most one batch ahead, and that batch was not acknowledged.
func (e Evidence) mirrorIsNewer(byMark State) bool {
	switch {
	case byMark == Current:
		return false
	case byMark == Behind: // The authority has lost something, so even one more batch may have been acknowledged.
		return e.MirrorSequence > e.Sequence
	case e.MirrorSequence == e.Sequence+2 && e.MirrorWasAuthority:
		// Before the rollback, a start lowered standings in that backend alone, and then crashed. It acknowledged nothing.
		return false
	}
	return e.MirrorSequence > e.Sequence+1
}

// Choose returns the sync watermark by which to judge a disk whose STORE has the given generation, or nil. mark is the
// one in the runtime folder, or nil. anchors has the value of each intact anchor file.
func Choose(mark *record.Mark, anchors []record.Mark, generation uint64) *record.Mark {
	if len(anchors) == 0 {
		return mark
	}
	newest := slices.MaxFunc(anchors, record.Mark.Compare)
	// An anchor (the durable copy of the sync watermark) has two files. If only one is whole, it may be the older, so
	// it can show that a disk is old but never that it is current.
	if len(anchors) == 1 && newest.Generation <= generation {
		return mark
	}
	if mark != nil && mark.Covers(newest) { // The mark is written first, and also says whether the mirror is complete.
		return mark
	}
	return &newest
}
