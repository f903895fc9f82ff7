package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/freshness"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// start takes a store into service. After a crash between any two of its steps, the next start trusts the disk neither
// more nor less than this one does.
func (s *Store) start() error {
	s.starting = true
	if err := cmp.Or(s.admit(s.current()), s.admitPlace(s.current().Authority), s.admitAnchorDir()); err != nil {
		return err
	}
	if err := s.openRuntime(true); errors.Is(err, folder.ErrUnfit) {
		s.log.Warn("keeping no mark, so every restart counts as a reboot; "+
			"give the host a runtime folder of its own on a tmpfs that does not hold the store", "err", err)
	} else if err != nil {
		return fmt.Errorf("%w; the runtime folder must be writable", err)
	}
	if err := s.recallFoundings(s.ClusterID()); err != nil {
		return err
	}
	if err := s.recallOrder(); err != nil {
		return err
	}
	evidence, boot, err := s.gatherEvidence()
	if err != nil {
		return err
	}
	s.atStart = freshness.Judge(evidence)
	verdict, found := s.atStart.Disk, evidence.Mark
	// Writes to the second backend resume before the STORE file gets a batch number that this backend may lack, and
	// before replicas are marked as possibly out of date. Otherwise a crash could leave the primary two batches ahead,
	// and after an offline rollback it would be mistaken for a newer disk.
	complete, mirroredUpTo := s.mirror.expected != nil, evidence.Sequence
	if !complete && verdict == freshness.Current && found.Mirrored == s.current().Pair() {
		complete, mirroredUpTo = true, found.Sequence
	}
	if s.witness.stood = s.witnessStands(); !complete && verdict != freshness.Behind && (s.witness.stood || s.current().InStep) {
		complete, mirroredUpTo = true, witnessed
	}
	if err := s.carryOrder(boot); err != nil {
		return err
	}
	if complete {
		if err := s.mirror.resume(mirroredUpTo, boot); err != nil {
			return err
		}
	}
	if err := s.mark.RecallAcceptance(verdict); err != nil {
		return err
	}
	if err := s.lower(evidence); err != nil {
		return err
	}
	for i := range s.opened {
		s.history.NoteStanding(&s.opened[i].State)
	}
	if s.attached != nil && s.current().InStep { // STORE is about to say that the mirror has that batch too
		if err := s.mirror.sync(); err != nil {
			s.mirror.fail(err)
		}
	}
	complete = s.attached != nil || complete && s.mirror.session == nil && s.mirror.trouble == nil && mirroredUpTo == s.sequence
	if complete && s.attached == nil {
		s.carryWitness(boot)
	}
	witnessInRecord := s.attached != nil && s.witness.syncing.Load() == s.attached.mirror && s.witnessFitsRecord(s.current())
	err = s.amend(func(r *record.Record) error {
		s.beginBoot(r, boot, evidence)
		r.Authority.Created, r.InStep = true, r.InStep && complete || witnessInRecord
		return s.anchor.Place(r, s.options.AnchorDir)
	})
	if err != nil {
		return err
	}
	return s.markStart(complete, witnessInRecord, evidence.MemoryRestored)
}

// gatherEvidence opens the primary backend, and collects all that bears on whether the disk is current. It also draws
// the boot, the random number that names this run, and adds that to the history.
func (s *Store) gatherEvidence() (e freshness.Evidence, boot uint64, err error) {
	e, err = s.recover()
	if unreadable(err) && s.authority == nil {
		if err = s.salvage(err); err == nil {
			e, err = s.recover()
		}
	}
	if err != nil {
		return e, 0, err
	}
	restored, err := s.mark.MemoryWasRestored(s.options.VMGeneration)
	if err != nil {
		return e, 0, err
	}
	if err := s.addBackends(&e); err != nil {
		return e, 0, err
	}
	if e.Replaced, err = s.anchor.WasReplaced(s.options.AnchorDir); err != nil {
		return e, 0, err
	}
	boot = s.newID()
	if e.UnrecordedRun, err = s.beginRun(boot); err != nil {
		return e, 0, err
	}
	e.MemoryRestored = e.MemoryRestored || restored
	e.ShownOld, e.TakenUpStale, e.TrustDisk = s.history.AwaitsRenewal(), s.current().JustTakenUp(), s.options.TrustDisk && !s.lostProof.Load()
	for i := range s.opened {
		e.AnyProven = e.AnyProven || s.opened[i].Standing == backend.Proven
		e.AnyUnproven = e.AnyUnproven || s.opened[i].Standing == backend.Unproven
	}
	return e, boot, nil
}

// beginBoot puts boot, the random id of this start, into r. It also keeps enough of the previous start that the next
// one can still judge the old watermark file, if this start crashes before replacing that.
func (s *Store) beginBoot(r *record.Record, boot uint64, e freshness.Evidence) {
	priorBoot := uint64(0)
	switch s.atStart.Disk {
	case freshness.Current:
		priorBoot = e.Mark.Boot
	case freshness.Unknown:
		r.LeaveMark(e.Sequence)
	case freshness.Behind:
		r.ID = s.newID() // an old copy goes on as another store, and the watermark stays with the newer disk
	}
	r.Boot, r.PriorBoot = boot, priorBoot
}

// markStart ends a start by writing the watermark file, which records how far the disk is synced. complete says that
// the second backend has every acknowledged batch, and witnessInRecord that the flag InStep in the STORE file stays set
// to say so.
func (s *Store) markStart(complete, witnessInRecord, memoryRestored bool) error {
	// Without a valid watermark file, the transport's saved counters may belong to another copy of the store that is
	// running. They are not needed either, since at worst they would show that the replicas may be out of date, and the
	// replicas are already marked so.
	if s.atStart.Disk == freshness.Unknown && !s.options.TrustDisk {
		if err := s.mark.DropTallies(); err != nil {
			return fmt.Errorf("%w; the runtime folder must be writable", err)
		}
	}
	first := record.Mark{Boot: s.current().Boot, Sequence: s.sequence, Generation: s.current().Generation}
	if complete {
		first.Mirrored = s.current().Pair()
	}
	if err := s.mark.KeepCompanions(memoryRestored); err != nil {
		return err
	}
	if err := s.mark.RecallTallies(); err != nil {
		return err
	}
	if err := s.keepMark(first); err != nil {
		return err
	}
	if err := s.authority.Attest(); err != nil { // the first Attest may create a file, and only a start may use a spare inode
		return err
	}
	if s.current().KeepsCopies() { // the copy files are created now for the same reason
		if err := s.authority.copier.open(s.Space().Pressure > scarcePressure); err != nil {
			return err
		}
	}
	s.rememberRuntimeDir()
	s.noteEpochs()
	return s.amend(func(r *record.Record) error { // only now, so that the mirror is never without a witness
		if r.InStep == witnessInRecord && r.AnchorDir == "" { // a new anchor needs a second write, to fill its other file
			return errUnchanged
		}
		r.InStep = r.InStep && witnessInRecord
		return nil
	})
}

// lower durably marks the replicas as possibly or certainly out of date, as far as the evidence about the disk
// requires, in one batch.
func (s *Store) lower(e freshness.Evidence) error {
	v := freshness.Judge(e)
	err := s.amend(func(r *record.Record) error {
		if changed := r.LowerKept(v.KeptLimit); v.Disk != freshness.Behind && !changed {
			return errUnchanged
		}
		if v.Disk == freshness.Behind {
			// Marking the replicas as out of date takes a batch number, which could make the disk appear to have caught
			// up with the watermark file. So the STORE file must first stop naming the start that wrote that watermark.
			// The operator's confirmation of the store stays with the newer disk, which may yet come back.
			r.Boot, r.PriorBoot, r.LeftMarks, r.Accepted = 0, 0, nil, false
		}
		return nil
	})
	if err != nil {
		return err
	}
	if e.TakenUpStale {
		// The offline rollback's batch took no new batch number, and may have lowered the number by one. The STORE file
		// and the watermark must move on to a number that the backend never had without that batch.
		s.sequence += 2
	}
	var updates []backend.Update
	for i := range s.opened {
		if replica := &s.opened[i]; replica.Standing > v.Limit {
			replica.Standing = v.Limit
			state := replica.State
			updates = append(updates, backend.Update{Group: state.Group, State: &state})
		}
	}
	// Even if no replica needs to be marked, the primary backend's batch number must catch up with the one in the STORE
	// file.
	if len(updates) == 0 && s.authority.Sequence() == s.sequence {
		return nil
	}
	if len(updates) > 0 {
		s.log.Warn("lowering the standing of replicas", "to", v.Limit, "replicas", len(updates), "because", v.Why)
	}
	return s.commit(s.authority, updates)
}

// TakenOnTrust reports whether this start has found no record of how far the disk was synced, and has treated replicas
// as up to date only because of [Options.TrustDisk].
func (s *Store) TakenOnTrust() bool { return s.atStart.TakenOnTrust }

// TrustsDisk returns [Options.TrustDisk].
func (s *Store) TrustsDisk() bool { return s.options.TrustDisk }
