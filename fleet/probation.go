package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
)

// A replica leads, answers or hands out its state only on two pieces of evidence. Its build must have been admitted on
// its host (admission.go), and its state must have matched a trusted replica's since that build took over the store
// (matching.go). Until then it is on probation ([afloat.Config.Probation]). A replica that is created on an admitted
// host needs no match, since only trusted replicas fill it. The directory's group is exempt, since the controller
// depends on it.
//
// This file keeps that evidence in a note in the store. The note names the start that wrote it, so any other build that
// runs on the store voids it, even one that knows nothing of probation. A lost or void note means no evidence.

// probationNote is the key under which the store keeps its [probationRecord].
const probationNote = "probation"

// bequestTime is how long a rollback's check of a host's states counts. If the controller dies before the restart, the
// new build goes on computing.
const bequestTime = 5 * time.Minute

// Trust is a host's evidence that its replicas may lead and answer.
type Trust struct {
	// Admitted means that the host's build is trusted to run commands. Until then all of its replicas are on probation.
	Admitted bool `json:"admitted,omitempty"`
	// Unmatched lists, in order, the groups whose replicas on an admitted host have yet to match a trusted replica.
	Unmatched []afloat.GroupID `json:"unmatched,omitempty"`
	// Caught means that a replica has differed from a trusted one while the host's build was tried out. Only a controller
	// or an operator can then admit the build, here or on any host that hears of it.
	Caught bool `json:"caught,omitempty"`
	// Suspected means that another host has caught the build, and that this host has found none on which it is admitted.
	Suspected bool `json:"suspected,omitempty"`
	// Waived means that the operator has asked for this build not to be compared in the open rollout.
	Waived bool `json:"waived,omitempty"`
}

// covers reports whether the evidence lets the host's replica of a group lead and answer.
func (t Trust) covers(group afloat.GroupID) bool {
	_, unmatched := slices.BinarySearch(t.Unmatched, group)
	return group == DirectoryGroup || t.Admitted && !unmatched
}

func (t Trust) isComplete() bool { return t.Admitted && len(t.Unmatched) == 0 }

// probationRecord is the stored form of a host's [Trust].
type probationRecord struct {
	Trust
	// Build, Start and Cluster say which build wrote the record, in which start of the store
	// ([afloat.Storage.StartID]), and under which cluster id.
	Build   string           `json:"build"`
	Start   uint64           `json:"start,string,omitempty"`
	Cluster afloat.ClusterID `json:"cluster,omitzero"`
	// Passed repeats that the evidence is complete. Version 0.1.0 reads it to decide whether to check the states that
	// it takes over.
	Passed bool `json:"passed,omitempty"`
	// Stage and From are the open rollout's stage, and the host's starting build, when the host last saw the directory.
	Stage Stage  `json:"stage,omitempty"`
	From  string `json:"from,omitempty"`
	// Returned means that a new build may have been admitted here earlier in the open rollout, so that the states may
	// come from that build, whichever runs now.
	Returned bool `json:"returned,omitempty"`
	// Tainted means that a build has left the store without having been admitted. A comparison does not cover all that
	// it may have stored, such as the replies that are kept for retries, so its replicas are rebuilt from their peers.
	Tainted bool `json:"tainted,omitempty"`
	// Differed names the last few builds that have differed here while they were tried out. Unlike the evidence for a
	// build, it outlasts other builds.
	Differed []string `json:"differed,omitempty"`
	// Reported is the same for the builds that other hosts have caught: see caught.go.
	Reported []string `json:"reported,omitempty"`
	// Joined means that the store was empty when this build first ran on it.
	Joined bool `json:"joined,omitempty"`
	// Heir is the build to which a rollback is about to return the host, and which may keep this evidence if it
	// starts within bequestTime of Bequeathed.
	Heir       string    `json:"heir,omitempty"`
	Bequeathed time.Time `json:"bequeathed,omitzero"`
}

// servedNewBuild reports whether the record may be that of a new build which was admitted on a host. dir may be nil.
func (r probationRecord) servedNewBuild(dir *Directory, host afloat.HostID) bool {
	return (r.Admitted || r.Passed) && (dir == nil || dir.Version == 0 || dir.Rollout.isNewBuild(host, r.Build))
}

// hostProbation holds the host's evidence while it runs.
type hostProbation struct {
	// The lock is held while the record or the list of disputes changes, and while the replicas are told so.
	longLock
	record atomic.Pointer[probationRecord]
	saved  probationRecord // what the store has
	// kinds names the application's state machine types, without the fleet directory's.
	kinds []string
	// news wakes [Agent.keepEarningTrust], and caught wakes [Agent.keepWarning].
	news, caught chan struct{}
	// unlisted means that a controller has admitted the build without saying which replicas it found to match.
	unlisted atomic.Bool
}

func (p *hostProbation) read() probationRecord { return *p.record.Load() }

// readProbation returns a stopped store's record, which is zero if it has none. current means that no start has
// followed the one that wrote it.
func readProbation(c afloat.Config) (record probationRecord, current bool) {
	data, err := afloat.ReadNote(c, probationNote)
	if err != nil || json.Unmarshal(data, &record) != nil {
		return probationRecord{}, false
	}
	start, err := afloat.LastStartID(c)
	return record, err == nil && start != 0 && start == record.Start
}

// loadProbation reads the host's evidence before the host starts, and has the replicas that it does not cover start on
// probation. dir may be nil.
func (a *Agent) loadProbation(dir *Directory) {
	c, p := &a.config, &a.probation
	a.identity, c.DistrustFiles = c.Release.Identity(), true
	p.news, p.caught = make(chan struct{}, 1), make(chan struct{}, 1)
	for _, kind := range c.Kinds {
		if kind.Name != directoryKind {
			p.kinds = append(p.kinds, kind.Name)
		}
	}
	stored, current := readProbation(*c)
	cluster, _ := afloat.StoreCluster(*c) // An empty folder has none, and the start reports any other fault.
	// If this build wrote the record, and it is void, then a build that keeps no record has run since.
	record := probationRecord{Build: a.identity, Returned: stored.Returned || stored.servedNewBuild(dir, c.ID) || stored.Build == a.identity}
	record.From, record.Reported = stored.From, stored.Reported
	record.Differed, record.Caught, record.Joined = stored.Differed, slices.Contains(stored.Differed, a.identity), cluster == 0
	switch {
	case current && stored.Build == a.identity:
		record, record.Heir = stored, ""
	case current && stored.Heir == a.identity && time.Since(stored.Bequeathed).Abs() < bequestTime && dir.beganOn(a.identity):
		record.Trust = Trust{Admitted: stored.Admitted, Unmatched: stored.Unmatched}
	}
	if stored.Build != "" && stored.Build != a.identity && (current && !stored.Admitted || stored.Start == 0 && !stored.Passed) || stored.Tainted {
		record.Tainted = true
	}
	if dir != nil && dir.Version > 0 {
		record = a.following(record, dir)
		if cluster == 0 { // The store has no replicas yet, so those that it gets need no match.
			record.Admitted = dir.beganOn(a.identity) || !dir.triesOut(a.program(dir)) && a.findsWitness(dir)
		}
	}
	p.record.Store(&record)
	if c.ProbationGroups = slices.Concat(c.ProbationGroups, record.Unmatched); !record.Admitted {
		c.Probation = p.kinds
	}
}

// following returns the record as it stands once the host has seen a directory.
func (a *Agent) following(record probationRecord, dir *Directory) probationRecord {
	e, former := dir.Rollout, record.Stage
	if record.Admitted && (e == nil || !dir.Rollout.isNewBuild(a.self.ID, a.identity) || e.Stage == WentForward) { // The fleet has settled on this build.
		record.Differed, record.Reported = withoutBuild(record.Differed, a.identity), withoutBuild(record.Reported, a.identity)
	}
	if e == nil {
		record.Stage, record.From, record.Returned, record.Waived = "", "", false, false
		return record
	}
	if e.Stage == WentBack && former != WentBack && dir.triesOut(a.program(dir)) {
		record.Trust, record.Returned = Trust{}, record.Returned || record.Admitted // The fleet has left this build, perhaps because it is faulty.
	}
	if e.Stage != GoingBack {
		record.Heir = ""
	}
	from := e.start(a.self.ID).build()
	nextRollout := former == WentBack && e.Stage == GoingForward && record.isComplete() || record.From != "" && record.From != from
	record.From = from
	record.Stage, record.Returned, record.Waived = e.Stage, record.Returned && !nextRollout, record.Waived && e.isNewBuild(a.self.ID, a.identity)
	return record
}

// followRollout updates the host's evidence for a new directory.
func (a *Agent) followRollout(dir *Directory) {
	p := &a.probation
	a.lineage.follow(dir)
	p.Lock()
	before := p.read()
	record := a.following(before, dir)
	if a.keepProbation(record); before.Admitted && !record.Admitted {
		_ = a.host.BeginProbation(a.ctx, p.kinds...) // It fails only if the host is stopping.
	}
	p.Unlock()
	if !record.Admitted && dir.beganOn(a.identity) {
		_ = a.admitBuild(a.ctx, false, noGroup) // It fails only if the host is stopping.
	}
	if record.Stage != before.Stage || record.Admitted != before.Admitted || a.edition.Load().dir.Version == 0 {
		nudge(p.news)
	}
}

// keepProbation makes record the host's evidence, and saves it. The caller must hold a.probation's lock. A failure to
// save only means that the next start has to gather the evidence again.
func (a *Agent) keepProbation(record probationRecord) {
	p := &a.probation
	record.Start, record.Cluster, record.Passed = a.host.Storage().StartID(), a.host.ClusterID(), record.isComplete()
	record.Tainted = record.Tainted && !record.Passed
	if p.record.Store(&record); reflect.DeepEqual(record, p.saved) {
		return
	}
	data, err := json.Marshal(record)
	if err == nil {
		err = a.host.Storage().SaveNote(probationNote, data)
	}
	if err == nil {
		p.saved = record
	} else if a.ctx.Err() == nil {
		a.log.Warn("the store could not note which replicas have been compared, so the next start compares them again", "err", err)
	}
}

// renewProbation saves the record for this start of the store, since the last start's no longer counts.
func (a *Agent) renewProbation() {
	a.probation.Lock()
	defer a.probation.Unlock()
	a.keepProbation(a.probation.read())
}

func noGroup(afloat.GroupID) bool    { return false }
func everyGroup(afloat.GroupID) bool { return true }

// admitBuild admits the host's build, unless it is admitted already, and ends the probation of the replicas that have
// matched. Every other replica that the host holds at its admission stays on probation.
func (a *Agent) admitBuild(ctx context.Context, waived bool, matched func(afloat.GroupID) bool) error {
	p := &a.probation
	p.Lock()
	defer p.Unlock()
	defer nudge(p.news)
	record := p.read()
	if record.Waived = record.Waived || waived; record.Admitted {
		return a.endProbationOf(ctx, record, matched)
	}
	held, err := a.host.Groups(ctx)
	if err != nil {
		return err
	}
	for i := range held {
		if group := held[i].Group; group != DirectoryGroup && !matched(group) {
			record.Unmatched = append(record.Unmatched, group)
		}
	}
	record.Admitted, record.Caught, record.Suspected = true, false, false
	for i := range held { // An earlier admission in this start may have left some of them on probation.
		if err := a.applyProbation(ctx, record.Trust, a.disputes.read(), held[i].Group); err != nil {
			return err
		}
	}
	if err := a.host.EndProbation(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	a.keepProbation(record)
	return nil
}

// noteMatches ends the probation of the replicas that have matched, if the host's build is admitted.
func (a *Agent) noteMatches(ctx context.Context, matched func(afloat.GroupID) bool) error {
	a.probation.Lock()
	defer a.probation.Unlock()
	return a.endProbationOf(ctx, a.probation.read(), matched)
}

// endProbationOf takes the matched groups off the record's list. The caller must hold a.probation's lock.
func (a *Agent) endProbationOf(ctx context.Context, record probationRecord, matched func(afloat.GroupID) bool) error {
	before := record.Unmatched
	record.Unmatched = slices.DeleteFunc(slices.Clone(before), matched)
	for _, group := range before {
		if !record.covers(group) {
			continue
		}
		if err := a.applyProbation(context.WithoutCancel(ctx), record.Trust, a.disputes.read(), group); err != nil {
			return err
		}
	}
	a.keepProbation(record)
	return nil
}

// applyProbation tells one replica whether it is on probation apart from its build: because it is unmatched, or in
// dispute.
func (a *Agent) applyProbation(ctx context.Context, t Trust, disputed []afloat.GroupID, group afloat.GroupID) error {
	err := a.host.Group(group).SetProbation(ctx, t.Admitted && !t.covers(group) || slices.Contains(disputed, group))
	if errors.Is(err, afloat.ErrNoReplica) {
		return nil
	}
	return err
}

// checkPassed returns [afloat.ErrPartialBackup] if some states in a stopped store were on probation, so that an export
// of the store counts as partial.
func checkPassed(c afloat.Config) error {
	record, current := readProbation(c)
	if record.Build == "" || record.Passed {
		return nil
	}
	if dir := readCache(c).dir; current || dir == nil || dir.Rollout != nil && dir.Rollout.Stage != WentBack { // Version 0.0.6 leaves the record as it finds it.
		return fmt.Errorf("%w: the host was on probation, so its states may be wrong; export a host of the old build", afloat.ErrPartialBackup)
	}
	return nil
}

// EndProbation lets a host lead and answer, although it has passed no comparison. It needs no other host. Use it for
// a group that waits for a state which only this host has. If the host's build is faulty, its wrong states will
// spread, and other hosts on that build are admitted too.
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

// endProbation carries out an order to admit this host's build. An operator's order, and one that waives comparing,
// also ends every replica's probation. A controller's ends that of the replicas that it lists. The order names the start
// of the host whose replicas were compared, and is refused after a restart.
func (a *Agent) endProbation(ctx context.Context, o order) error {
	if err := a.checkBoot(ctx, o); err != nil {
		return err
	}
	if o.Epoch != 0 && !o.Waived {
		slices.Sort(o.Matched)
		a.probation.unlisted.Store(o.Matched == nil)
		tainted := a.probation.read().Tainted
		return a.admitBuild(ctx, false, func(group afloat.GroupID) bool {
			_, matched := slices.BinarySearch(o.Matched, group)
			if !matched || !tainted {
				return matched
			}
			st, err := a.host.Group(group).Status(ctx)
			return err == nil && st.Received.From != 0
		})
	}
	if err := a.withhold(ctx, false, a.disputes.read()...); err != nil {
		return err
	}
	if o.Waived {
		a.findings.replace(Findings{})
	}
	return a.admitBuild(ctx, o.Waived, everyGroup)
}

// bequeathTrust carries out a rollback's order to let the host's starting build keep the evidence. The controller has
// just checked the states as far as that is possible. The starting build must then serve whatever it computes from
// them, or a fleet could not leave a build whose results differ.
func (a *Agent) bequeathTrust(ctx context.Context, o order) error {
	if err := a.checkBoot(ctx, o); err != nil {
		return err
	}
	a.probation.Lock()
	defer a.probation.Unlock()
	if record, e := a.probation.read(), a.newest().Rollout; e != nil {
		record.Heir, record.Bequeathed = e.start(a.self.ID).build(), time.Now()
		a.keepProbation(record)
	}
	return nil
}
