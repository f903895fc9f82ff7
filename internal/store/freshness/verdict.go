package freshness

import (
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// Evidence is all that a start knows about the age of its disk. Only Record and Sequence are required.
// The zero value of each other field means that nothing was found.
type Evidence struct {
	// Record is the content of the STORE file, and Sequence is the last batch number of the backend that is judged.
	// Both are as of just after that backend was opened.
	Record   *record.Record
	Sequence uint64
	// Mark is how far the disk had been synced, according to the watermark file or the anchor files, whichever [Choose]
	// has chosen. It is nil if there is neither.
	Mark *record.Mark

	// MirrorSequence is the highest batch number that the second backend may have been given.
	MirrorSequence uint64
	// MirrorWasAuthority says that `afloat store rollback` has swapped the roles of the two backends while the host was
	// stopped. It had a durable record that the backend which the host now reads from was complete.
	MirrorWasAuthority bool
	// TakenUpStale says that an offline rollback has switched to a backend that may lack acknowledged writes, and that
	// the host has not started since.
	TakenUpStale bool

	// Replaced says that an operator has confirmed another store of this host after this one, according to the anchor
	// folder, which is never restored.
	Replaced bool
	// ShownOld says that a peer has shown the store to be an old copy, and that the store has not taken a new id since.
	ShownOld bool
	// MemoryRestored says that the machine was restored together with its memory, so that the watermark in memory may
	// be as old as the disk.
	MemoryRestored bool
	// UnrecordedRun says that the store's history of starts lacks the last start on this disk, as it does after a build
	// that keeps no history.
	UnrecordedRun bool

	// AnyProven says that the disk holds a replica that was known to be up to date, and AnyUnproven one that might have
	// been out of date.
	AnyProven, AnyUnproven bool
	// TrustDisk is the operator's promise that the disk is never restored from a backup, so that it counts as current
	// without a watermark.
	TrustDisk bool
}

// State says how a disk compares with what its store has acknowledged.
type State int

const (
	// Unknown means that nothing shows the disk to be current, and nothing shows it to be old. That is normal after a
	// reboot, unless a durable anchor file records how far the disk was synced.
	Unknown State = iota
	// Current means that the disk holds every batch that a record outside it shows to have been acknowledged.
	Current
	// Behind means that the disk has lost something that was acknowledged.
	Behind
)

func (s State) String() string { return [...]string{"unknown", "current", "behind"}[s] }

// Verdict says whether a store's disk is current, and how far its replicas may be trusted.
type Verdict struct {
	Disk State
	// Limit caps how far a replica is still trusted to be up to date. Unless that is Proven, which is full trust, Why
	// gives the reason, for the log.
	Limit backend.Standing
	Why   string
	// KeptLimit is the same cap as Limit, for the replicas in former primary backends that are preserved. Unlike Limit,
	// an offline rollback to an incomplete backend does not lower it.
	KeptLimit backend.Standing

	// MirrorIsNewer means that the second backend may have acknowledged writes that the primary backend lacks, and so
	// must be kept.
	MirrorIsNewer bool
	// TakenOnTrust means that some replica still counts as up to date only because of TrustDisk.
	TakenOnTrust bool
	// CameForward means that an earlier build, which keeps no history of its starts, has just run on this very disk,
	// and has left some replica known to be up to date (proven) and none in doubt (unproven). What the peers recorded
	// of the store before that then says nothing against the disk: see [History.IsBehind].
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
	// The rollback has already marked the replicas as out of date, but the backend may since have been restored to
	// before that.
	if v.KeptLimit = v.Limit; e.TakenUpStale {
		v.Limit, v.Why = backend.Stale, "it was taken up from a mirror that may lack saved writes"
	}
	staysProven := e.AnyProven && v.Limit == backend.Proven
	v.TakenOnTrust = staysProven && v.Disk == Unknown
	v.CameForward = staysProven && v.Disk == Current && e.UnrecordedRun && !e.AnyUnproven
	return v
}

// byMark judges the disk by comparing the backend's last batch number with the one in the STORE file, and both with the
// watermark.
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

// mirrorIsNewer reports whether the mirror shows that the primary backend has lost acknowledged writes, as it has if
// its volume alone was restored. A mirror is given each batch while the primary syncs it, so it is normally at most one
// batch ahead, and that batch was not acknowledged.
func (e Evidence) mirrorIsNewer(byMark State) bool {
	switch {
	case byMark == Current:
		return false
	case byMark == Behind: // The authority has lost something, so even one more batch may have been acknowledged.
		return e.MirrorSequence > e.Sequence
	case e.MirrorSequence == e.Sequence+2 && e.MirrorWasAuthority:
		// Before the rollback, a start marked the replicas as out of date in the former primary backend alone, and then
		// crashed. That extra batch acknowledged nothing.
		return false
	}
	return e.MirrorSequence > e.Sequence+1
}

// Choose picks the record of how far the disk was synced, by which to judge a disk whose STORE file has the given
// generation. It returns nil if there is none. mark is the record in memory, or nil. anchors has the value of each
// intact durable copy of it.
func Choose(mark *record.Mark, anchors []record.Mark, generation uint64) *record.Mark {
	if len(anchors) == 0 {
		return mark
	}
	newest := slices.MaxFunc(anchors, record.Mark.Compare)
	// The anchor is written to two files in turn. If only one is intact, it may be the older, so it can show that a
	// disk is old but never that it is current.
	if len(anchors) == 1 && newest.Generation <= generation {
		return mark
	}
	if mark != nil && mark.Covers(newest) { // The mark is written first, and also says whether the mirror is complete.
		return mark
	}
	return &newest
}
