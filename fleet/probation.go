package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/afloat-raft/afloat"
)

// A host that starts on a new build during a forward rollout is on probation ([afloat.Config.Probation]) until the
// controller has compared its replicas with those of other hosts. The host derives this from the directory before it
// starts any replica, so a probation survives a crash or a lost disk. The store records that the probation has ended.
// If that record is lost, replicas whose state machine files remain are rebuilt from their peers. The directory's group
// is exempt, since the controller depends on it.

// probationNote is the key under which the store records whether this build's replicas have been compared with their
// peers, and may therefore lead and answer.
const probationNote = "probation"

// probationRecord says whether a new build on this host has passed its probation, in which it votes, but neither leads
// nor answers until its states have been compared with the old build's.
type probationRecord struct {
	Build  string `json:"build"`
	Passed bool   `json:"passed,omitempty"`
	// Waived means that the operator has asked for this build not to be compared with the old one.
	Waived bool `json:"waived,omitempty"`
	// Withdrawn means that the rollout is being rolled back, so this record does not count in a later rollout. The new
	// build sets it, because the old build would not.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// hostProbation is the agent's in-memory state of its host's probation: the time in which a new build neither leads nor
// answers, since its states are not yet verified.
type hostProbation struct {
	on atomic.Bool
	// inherits means that the previous build on this host left states that were never compared with their peers: see
	// inherited_state.go.
	inherits bool
	// touched means that another build has run on this host during the open rollout. wentBack means that this process
	// has seen that rollout rolled back.
	touched  atomic.Bool
	wentBack bool
	// kinds names the application's state machine types, without the fleet directory's.
	kinds []string
	// startedBlind means that the host started without a directory, as after a restore of the whole fleet. The host
	// routes no clients until it has a directory, so it is safe to begin the probation only then.
	startedBlind bool
	// since is the revision of the fleet directory at which the probation began. An older revision cannot end the
	// probation.
	since revision
	// record is the stored record for this build, or zero if there is none. The lock is held while the record is saved.
	longLock
	record probationRecord
}

// isNewBuild reports whether a host began the open rollout on a build other than identity. It may be called on nil. It
// is false if no build was recorded: a controller of version 0.0.4 records none, and would never end a probation.
func (e *Ends) isNewBuild(id afloat.HostID, identity string) bool {
	return e != nil && e.start(id).build() != "" && e.start(id).build() != identity
}

// beginProbation decides, before the host starts, whether it is on probation, and so must neither lead nor answer until
// its new build's states are verified. dir may be nil. During a rollback an existing probation continues, but no new
// one begins.
func (a *Agent) beginProbation(dir *Directory) {
	c, p := &a.config, &a.probation
	a.identity, c.DistrustFiles = c.Release.Identity(), true
	var stored probationRecord
	if data, err := afloat.ReadNote(*c, probationNote); err == nil && json.Unmarshal(data, &stored) == nil && stored.Build == a.identity {
		p.record = stored
	}
	if dir != nil && dir.Rollout.isNewBuild(c.ID, a.identity) {
		begins := dir.Rollout.Stage == GoingForward && (!p.record.Passed || p.record.Withdrawn)
		goesOn := dir.Rollout.Stage == GoingBack && p.record == probationRecord{Build: a.identity}
		p.since = dir.revision()
		p.on.Store(begins || goesOn)
	}
	p.touched.Store(stored != p.record)
	p.inherits = !p.on.Load() && stored != p.record && !stored.Passed
	for _, kind := range c.Kinds {
		if kind.Name != directoryKind {
			p.kinds = append(p.kinds, kind.Name)
		}
	}
	if p.startedBlind = dir.revision().version == 0; p.on.Load() || p.inherits {
		c.Probation = p.kinds
	}
}

// followRollout updates the stored probation record for a new directory. It ends the probation if no rollout is in
// progress, since no controller would end it then.
func (a *Agent) followRollout(dir *Directory) {
	p := &a.probation
	a.lineage.follow(dir)
	p.Lock()
	defer p.Unlock()
	record := p.record
	switch e := dir.Rollout; {
	case p.since.replaces(dir.revision()):
	case e == nil || e.Stage != GoingForward && e.Stage != GoingBack:
		if p.wentBack = e != nil && e.Stage == WentBack; p.on.Swap(false) {
			_ = a.host.EndProbation(a.ctx) // It fails only if the host is stopping.
			record = probationRecord{}
		}
	case p.startedBlind && e.Stage == GoingForward && e.isNewBuild(a.self.ID, a.identity) && !record.Passed && !p.on.Swap(true):
		_ = a.host.BeginProbation(a.ctx, p.kinds...) // It fails only if the host is stopping.
		fallthrough
	case p.on.Load():
		record = probationRecord{Build: a.identity}
	case e.Stage == GoingForward && p.wentBack && !p.inherits && p.touched.Swap(false): // A new rollout begins.
		record = probationRecord{Build: a.identity, Passed: true, Withdrawn: true}
	case e.Stage == GoingBack && record.Passed:
		record.Withdrawn = true
	}
	if err := a.saveProbation(record); err != nil {
		a.log.Warn("the store could not note how far this build's probation has come", "err", err)
	}
}

// saveProbation writes record to the store if it has changed. The caller must hold a.probation's lock.
func (a *Agent) saveProbation(record probationRecord) error {
	data, err := json.Marshal(record)
	if err == nil && record != a.probation.record {
		err = a.host.Storage().SaveNote(probationNote, data)
	}
	if err == nil {
		a.probation.record = record
	}
	return err
}

// checkPassed returns [afloat.ErrPartialBackup] if the states in a stopped store were computed by a new build that has
// not been verified against the old one, so that an export of the store counts as partial.
func checkPassed(c afloat.Config) error {
	var record probationRecord
	if data, _ := afloat.ReadNote(c, probationNote); json.Unmarshal(data, &record) == nil && record.Build != "" && !record.Passed {
		if dir := readCache(c).dir; dir == nil || dir.Rollout != nil && dir.Rollout.Stage != WentBack { // Version 0.0.6 leaves the record as it finds it.
			return fmt.Errorf("%w: the host was on probation, so its states may be wrong; export a host of the old build", afloat.ErrPartialBackup)
		}
	}
	return nil
}

// isWaived reports whether this build is not to be compared with the old one of the open rollout.
func (a *Agent) isWaived() bool {
	a.probation.Lock()
	defer a.probation.Unlock()
	return a.probation.record.Waived && a.newest().Rollout.isNewBuild(a.self.ID, a.identity)
}

// EndProbation lets a host lead and answer, although it has passed no comparison. It needs no other host. Use it for
// a group that waits for a state which only this host has. If the host's build is faulty, its wrong states will
// spread.
func (c *Client) EndProbation(ctx context.Context, host afloat.HostID) error {
	h, err := c.find(ctx, host)
	if err != nil {
		return err
	}
	r, err := c.reportOf(ctx, h, c.reportTimeout(), "")
	switch {
	case err != nil:
		return fmt.Errorf("host %d does not answer, so nothing was changed: %w", host, err)
	case !r.OnProbation && r.Replicas.OnProbation == 0:
		return nil
	}
	return c.order(ctx, host, "probation/end", order{Boot: r.Boot})
}

// endProbation carries out a controller's order to let this host's new build lead and answer (end its probation). The
// order names the start of the host whose replicas were compared, and is refused after a restart.
func (a *Agent) endProbation(ctx context.Context, o order) error {
	if err := a.checkBoot(ctx, o); err != nil {
		return err
	}
	a.probation.Lock()
	defer a.probation.Unlock()
	if err := a.saveProbation(probationRecord{Build: a.identity, Passed: true, Waived: o.Waived}); err != nil {
		return err
	}
	if err := a.withhold(ctx, false, a.disputes.read()...); err != nil {
		return err
	}
	if o.Waived {
		a.findings.replace(Findings{})
	}
	defer a.probation.on.Store(false)
	return a.host.EndProbation(context.WithoutCancel(ctx))
}
