package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// A backup reads at most backupsAtOnce groups at a time, and at most backupsPerHost of the groups that one host leads.
// Each host limits its own rate.
const backupsAtOnce, backupsPerHost = 64, 2

// BackupFleet adds a new backup to folder, with one copy of every group and of the directory. The fleet serves
// meanwhile. If it succeeds, the backup has every write that was acknowledged before the call. It needs only a quorum
// of each group. If it fails, it leaves the folder as it was. progress may be nil.
func (c *Client) BackupFleet(ctx context.Context, folder string, progress func(CopyProgress)) (*archive.Backup, error) {
	return c.BackupFleetWith(ctx, folder, BackupOptions{Progress: progress})
}

// BackupOptions are for [Client.BackupFleetWith]. Each may be zero.
type BackupOptions struct {
	// Traffic is how long the commands of the busiest groups are recorded after the backup, for package replay.
	Traffic time.Duration
	// EncryptTo has the public keys. The backup that is returned must then be opened again, with a private key, before it can be read.
	EncryptTo archive.Sealer
	Progress  func(CopyProgress)
	// OnUneven is called if the groups of a kind with [Cuts] are not of one moment, because only a host of version 0.1.0 could lead one.
	OnUneven func()
}

// BackupFleetWith is [Client.BackupFleet] with options.
func (c *Client) BackupFleetWith(ctx context.Context, folder string, o BackupOptions) (*archive.Backup, error) {
	if o.Traffic < 0 || o.Traffic > MaxTraffic {
		return nil, fmt.Errorf("%w: a backup records traffic for up to %v", ErrRefused, MaxTraffic)
	}
	began := time.Now()
	dir, err := c.Directory(ctx)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	if !dir.founded() {
		return nil, fmt.Errorf("%w: nothing was saved, since the fleet is still being founded or restored", ErrRefused)
	}
	draft, err := archive.Begin(folder, dir.ClusterID)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	defer draft.Discard()
	draft.EncryptTo(o.EncryptTo)
	b := c.newBackupRun(func(group afloat.GroupID, fetch fetchGroup) error {
		return draft.WriteGroup(group, func(w io.Writer) error {
			_, err := fetch(w)
			return err
		})
	})
	b.meter.report = o.Progress
	manifest, err := b.saveAll(ctx)
	if b.releaseCuts(ctx); err == nil && o.Traffic > 0 {
		manifest.Traffic, err = b.sampleTraffic(ctx, draft, o.Traffic)
	}
	if err != nil {
		return nil, fmt.Errorf("no backup was made, and earlier ones are untouched: %w", err)
	}
	manifest.Began = began.UTC()
	saved, err := draft.Finish(manifest)
	if err != nil {
		return nil, fmt.Errorf("finish the backup: %w", err)
	}
	if b.passed == nil && o.OnUneven != nil && slices.ContainsFunc(sortedKeys(b.cuts), func(kind string) bool { return b.cuts[kind] != 0 }) {
		o.OnUneven()
	}
	up := sortedKeys(b.survey.reports)
	_ = forHosts(up, func(i int) error { // A host that does not hear of the backup only reports an older one.
		return b.ask(ctx, up[i], "done", &backupRequest{Age: time.Since(began)})
	})
	return saved, nil
}

// fetchGroup fetches one host's backup of a group, and writes it to the writer.
type fetchGroup func(io.Writer) (afloat.GroupBackup, error)

func (c *Client) newBackupRun(keep func(afloat.GroupID, fetchGroup) error) *backupRun {
	return &backupRun{
		Client: c, keep: keep, cuts: map[string]uint64{}, versioned: map[string]bool{},
		saved: map[afloat.GroupID]archive.Group{}, versions: map[afloat.GroupID]uint64{},
	}
}

// backupRun is one call of BackupFleet, or one batch of an archive's snapshots.
type backupRun struct {
	*Client
	// keep stores a group's backup, replacing any earlier attempt.
	keep  func(afloat.GroupID, fetchGroup) error
	meter copyMeter
	// hasty makes a survey wait only briefly for each host.
	hasty bool
	// survey and cuts change only while no group is being saved. cuts has, for each type of state machine, the number
	// of its consistent snapshot across groups, or 0 for a type without [Cuts].
	survey *survey
	cuts   map[string]uint64
	// leadsTaken counts the attempts at one moment that have moved leaderships off hosts of version 0.1.0.
	leadsTaken int
	// abandoned has the cuts of failed attempts at one moment. A group that has skipped one waits for its release too.
	abandoned []map[string]uint64
	// passed has the groups that passed their kinds' cuts at the backup's moment, with those kinds.
	passed map[afloat.GroupID]string
	// differing has the groups whose replicas are known to differ, from survey.diverged.
	differing map[afloat.GroupID][]afloat.HostID
	// versioned has the types of state machine that have a [Version] counter, which reveals data moving between groups.
	// It changes only when the field cuts does.
	versioned map[string]bool

	mu    sync.Mutex
	saved map[afloat.GroupID]archive.Group
	// versions has each group's [Version], as read just before the group was saved.
	versions map[afloat.GroupID]uint64
	// failed lists the hosts that have failed to supply some group. They are asked last, since a frozen host costs a
	// whole timeout.
	failed []afloat.HostID
}

// saveAll saves groups, and rereads the fleet directory, until it reads a directory whose groups are all saved already.
// So no saved state can refer to a group that the backup lacks.
func (b *backupRun) saveAll(ctx context.Context) (archive.Manifest, error) {
	if err := b.fixMoment(ctx); err != nil {
		return archive.Manifest{}, err
	}
	for {
		s := b.survey
		b.differing = s.diverged()
		unsaved := slices.DeleteFunc(s.groupsToSave(), func(p Placement) bool { return b.saved[p.Group].Group != 0 })
		if len(unsaved) == 0 {
			return b.manifest()
		}
		b.meter.TotalGroups += len(unsaved)
		for _, p := range unsaved {
			if err := b.beginCut(ctx, p); err != nil {
				return archive.Manifest{}, err
			}
		}
		if err := byFirstHost(ctx, unsaved, backupsAtOnce, backupsPerHost, b.save); err != nil {
			return archive.Manifest{}, err
		}
		if err := byFirstHost(ctx, s.groupsToSave(), backupsAtOnce, backupsAtOnce, b.forgetIfChanged); err != nil {
			return archive.Manifest{}, err
		}
		if err := b.surveyAgain(ctx); err != nil {
			return archive.Manifest{}, err
		}
	}
}

// surveyAgain reads the current directory, and replaces b.survey. It fails if some host has announced a group of the
// application's own that no host reports, since the backup would lack it.
func (b *backupRun) surveyAgain(ctx context.Context) error {
	if _, err := b.Directory(ctx); err != nil {
		return err
	}
	return b.insist(ctx, b.patience, func() error {
		s, err := b.surveyUnforked(ctx)
		if err != nil {
			return final(err)
		}
		b.survey = s
		return b.checkAnnounced(ctx)
	})
}

// surveyUnforked surveys the fleet, and fails if two separate sets of voters keep running some group. Both sets would
// confirm a read, and one of them lacks acknowledged writes.
func (b *backupRun) surveyUnforked(ctx context.Context) (s *survey, err error) {
	look := b.surveyPatiently
	if b.hasty {
		look = b.surveyAll
	}
	err = b.insist(ctx, b.patience, func() error {
		if s, err = look(ctx); err != nil {
			return final(err)
		}
		return s.checkNotForked()
	})
	return s, err
}

func (b *backupRun) manifest() (m archive.Manifest, err error) {
	dir := b.survey.dir
	m = archive.Manifest{Cluster: dir.Cluster, ClusterID: dir.ClusterID, Backend: dir.backendToRestore(b.survey.common().Backend)}
	for _, group := range sortedKeys(b.saved) {
		m.Groups = append(m.Groups, b.saved[group])
	}
	m.Directory, err = json.Marshal(dir)
	return m, err
}

// backendToRestore returns the backend on which a restore should create the stores. common is the backend that all
// hosts use, or "" if they differ.
func (d *Directory) backendToRestore(common string) string {
	if d.Commit != nil {
		return d.Commit.Goal.Backend
	} else if d.Rollout != nil {
		return d.Rollout.From.Backend
	}
	return common
}

// groupsToSave returns the groups that the fleet directory lists and those that the application created itself, each
// with its leader as the first host.
func (s *survey) groupsToSave() []Placement {
	groups := slices.Clone(s.dir.Groups)
	for group, holders := range s.unlistedGroups() {
		groups = append(groups, Placement{Group: group, Hosts: holders})
	}
	for i, p := range groups {
		if lead := s.leads[p.Group]; lead != nil {
			groups[i] = Placement{Group: p.Group, Hosts: lead.Voters}.preferring(lead.Leader)
		}
	}
	return groups
}

// kindOf returns a group's type of state machine. It asks the group's hosts, unless the leader's report has it already.
func (b *backupRun) kindOf(ctx context.Context, p Placement) (string, error) {
	if lead := b.survey.leads[p.Group]; lead != nil {
		return lead.Kind, nil
	}
	views := b.views(ctx, p.Group, except(p.Hosts, sortedKeys(b.survey.down)...))
	if len(views) == 0 {
		return "", fmt.Errorf("no replica of group %d answers; start %s", p.Group, listed("host", p.Hosts))
	}
	return views[sortedKeys(views)[0]].Kind, nil
}

// beginCut asks one of a group's hosts to begin a consistent snapshot (a cut) across all groups with the same type of
// state machine, unless it has already begun.
func (b *backupRun) beginCut(ctx context.Context, p Placement) error {
	kind, err := b.kindOf(ctx, p)
	if _, begun := b.cuts[kind]; begun || err != nil {
		return err
	}
	return b.fromAny(ctx, p, func(id afloat.HostID) error {
		req := backupRequest{Kind: kind}
		err := b.ask(ctx, id, "cut", &req)
		b.cuts[kind], b.versioned[kind] = req.Cut, req.Versioned
		return err
	})
}

// releaseCuts tells the groups that they can drop the state which they retained for the backup's consistent snapshot.
// It makes one short attempt, even if ctx has ended.
func (b *backupRun) releaseCuts(ctx context.Context) {
	if len(b.cuts)+len(b.abandoned) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*callTimeout)
	defer cancel()
	groups := sortedKeys(b.survey.leads)
	fanOut(len(groups), func(i int) {
		lead := b.survey.leads[groups[i]]
		for _, cuts := range append(slices.Clip(b.abandoned), b.cuts) {
			if cut := cuts[lead.Kind]; cut != 0 {
				_ = b.ask(ctx, cmp.Or(b.saved[lead.Group].Host, lead.Leader), "release", &backupRequest{Group: lead.Group, Kind: lead.Kind, Cut: cut})
			}
		}
	})
}

// ask posts req to a host's endpoint /v1/backup/what, and decodes the answer into req.
func (b *backupRun) ask(ctx context.Context, id afloat.HostID, what string, req *backupRequest) error {
	h, err := b.find(ctx, id)
	if err != nil {
		return err
	}
	return b.call(ctx, h, callTimeout, "/v1/backup/"+what, req, req)
}

// fromAny calls try with each of a group's hosts in turn, until one succeeds or all have kept failing for
// [ClientOptions.Patience].
func (b *backupRun) fromAny(ctx context.Context, p Placement, try func(afloat.HostID) error) error {
	return b.insist(ctx, b.patience, func() error {
		b.mu.Lock()
		sound := except(except(p.Hosts, b.failed...), sortedKeys(b.survey.down)...)
		b.mu.Unlock()
		var errs []error
		for _, id := range slices.Concat(sound, except(p.Hosts, sound...)) {
			if r := b.survey.reports[id]; r != nil && !r.BacksUpGroups {
				errs = append(errs, fmt.Errorf("host %d runs a build that has only `afloat storage backup`", id))
				continue
			}
			err := try(id)
			if _, isOfFile := errors.AsType[*fs.PathError](err); isOfFile {
				return final(err)
			} else if err == nil {
				return nil
			}
			errs = append(errs, err)
			b.mu.Lock()
			b.failed = append(except(b.failed, id), id)
			b.mu.Unlock()
		}
		return fmt.Errorf("no host has given group %d; see `afloat status`:\n%w", p.Group, errors.Join(errs...))
	})
}

func (b *backupRun) save(ctx context.Context, p Placement) error {
	saved := archive.Group{Voters: len(p.Hosts)}
	kind, err := b.kindOf(ctx, p)
	var version uint64
	if err == nil {
		version, err = b.version(ctx, p, kind)
	}
	if err == nil {
		p.Hosts, err = b.agreeingHosts(ctx, p)
	}
	if err != nil {
		return err
	}
	p.Hosts = b.survey.oldBuildFirst(p)
	req := backupRequest{Group: p.Group, Cut: b.cuts[kind]}
	if b.passed[p.Group] == "" { // With the kind, the host first has the group pass the cut.
		req.Kind = kind
	}
	err = b.fromAny(ctx, p, func(id afloat.HostID) error {
		return b.keep(p.Group, func(w io.Writer) (_ afloat.GroupBackup, err error) {
			saved.Host = id
			saved.GroupBackup, err = b.fetch(ctx, id, req, w)
			return saved.GroupBackup, err
		})
	})
	if err != nil {
		return err
	}
	b.meter.groupDone(saved.Bytes)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.saved[p.Group], b.versions[p.Group] = saved, version
	return nil
}

// version returns a group's [Version], or 0 if its kind has none.
func (b *backupRun) version(ctx context.Context, p Placement, kind string) (uint64, error) {
	if !b.versioned[kind] {
		return 0, nil
	}
	req := backupRequest{Group: p.Group, Kind: kind}
	err := b.fromAny(ctx, p, func(id afloat.HostID) error { return b.ask(ctx, id, "version", &req) })
	return req.Version, err
}

// forgetIfChanged marks a group as unsaved if its [Version] has changed since it was saved, which means that it may
// have exchanged data with another group.
func (b *backupRun) forgetIfChanged(ctx context.Context, p Placement) error {
	b.mu.Lock()
	kind := b.saved[p.Group].Kind
	b.mu.Unlock()
	version, err := b.version(ctx, p, kind)
	b.mu.Lock()
	defer b.mu.Unlock()
	if version != b.versions[p.Group] {
		delete(b.saved, p.Group)
	}
	return err
}

// agreeingHosts returns the hosts from which a group may be saved. That is normally all of them, since a quarantined
// replica refuses by itself. But if the group's replicas are known to differ, only the hosts with the state that counts
// as right (the reference) are used, since a majority may be running the faulty build.
func (b *backupRun) agreeingHosts(ctx context.Context, p Placement) ([]afloat.HostID, error) {
	if len(b.differing[p.Group]) == 0 {
		return p.Hosts, nil
	}
	var failure error
	for _, subject := range except(p.Hosts, sortedKeys(b.survey.down)...) {
		comparer := b.comparerFor(subject)
		comparer.giveUpOn(sortedKeys(b.survey.down)...)
		c, err := comparer.compare(ctx, p, nil)
		if failure = err; err != nil {
			continue // This host's replica may have been quarantined.
		}
		v := c.state
		if v.agreement == diverged || v.agreement == agreed && 2*len(except(c.voters, v.reference...)) < len(c.voters) {
			return v.reference, nil
		}
		break
	}
	return nil, errors.Join(fmt.Errorf("group %d: %w, and none is known to be right; see docs/operating/comparing.md, and meanwhile save its hosts with `afloat storage backup`",
		p.Group, ErrDiffers), failure)
}

// fetch copies one host's backup of a group, and checks that all of it has arrived.
func (b *backupRun) fetch(ctx context.Context, id afloat.HostID, req backupRequest, w io.Writer) (afloat.GroupBackup, error) {
	h, err := b.find(ctx, id)
	if err != nil {
		return afloat.GroupBackup{}, err
	}
	ctx, flow := watchFlow(ctx, b.patience)
	defer flow.stop()
	resp, err := b.open(ctx, h, "/v1/backup/group", req)
	if err != nil {
		return afloat.GroupBackup{}, err
	}
	defer resp.Body.Close()
	var outcome groupOutcome
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(w, hash, flow), resp.Body)
	switch {
	case err != nil:
	case json.Unmarshal([]byte(resp.Trailer.Get(groupTrailer)), &outcome) != nil:
		err = errors.New("the end of the group's backup has not arrived")
	case outcome.Error != "":
		err = errors.New(outcome.Error)
	case outcome.SHA256 != hex.EncodeToString(hash.Sum(nil)):
		err = errors.New("the group's backup was damaged on its way")
	}
	return outcome.GroupBackup, h.wrap(err)
}
