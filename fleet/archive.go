package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// The archiver's only state is the archive's last cut (a consistent restore point across all groups), so it can be
// killed at any time, and started on any machine. For each cut it pauses the fleet (archive_cut.go), copies the log
// since the previous cut (archive_log.go), and adds any snapshots that are finished (archive_snapshots.go).

// The defaults of [ArchiveOptions].
const (
	DefaultCutEvery    = 5 * time.Second
	DefaultArchiveKeep = 7 * 24 * time.Hour
)

// ArchiveOptions are for [Client.Archive]. Each may be zero.
type ArchiveOptions struct {
	// Every is the time between two restore points (cuts), and Keep is how far back the archive can be restored.
	Every, Keep time.Duration
	// EncryptTo has the public keys. If they differ from those of the archive's last snapshots, new ones are taken at once.
	EncryptTo archive.Sealer
	// OnCut is called for each restore point (cut) that is stored, and OnTrouble for each failed attempt that will be
	// retried. Calls may overlap.
	OnCut     func(ArchivedCut)
	OnTrouble func(error)
}

// ArchivedCut describes a consistent restore point of all groups (a cut) that has just been stored.
type ArchivedCut struct {
	*timeline.Cut
	// Paused is how long the hosts took to pause, and Took is the time from then until the cut was stored.
	Paused, Took time.Duration
}

// archiver holds the state of one call of [Client.Archive]. Only that call's goroutine changes it, except where a field
// says otherwise.
type archiver struct {
	*Client
	ArchiveOptions
	store patientStore
	keys  []string
	// last is the archive's last restore point as far as the archiver knows, or nil. inDoubt means that the last
	// attempt has failed, so that there may be a later one, such as a fence.
	last    atomic.Pointer[timeline.Cut]
	inDoubt bool
	// restorable is the time of the last restore point that is usable, or else of the archive's start.
	restorable time.Time
	pauseLimit time.Duration
	// someAbsent means that some host did not pause for the last cut.
	someAbsent bool
	// lackingSince is the start of the current run of attempts in which some group had no quorum. It is zero if there
	// is no such run.
	lackingSince time.Time
	// floor is the number of the oldest restore point that pruning has chosen to keep. The pruning goroutine writes it.
	floor atomic.Uint64
	// full means that the store's last answer to a write was that it has no room.
	full atomic.Bool
	// damagedAt, unless it is 0, is the number of a cut that needs an object which is missing or has changed. The
	// auditing goroutine writes it.
	damagedAt atomic.Uint64

	// renewing is the batch of snapshots of all groups, and mending is the batch of snapshots of the groups that have
	// none in the archive yet. Each is nil unless it is in progress.
	renewing, mending *snapshotBatch
	batchEnded        chan struct{}
	working           sync.WaitGroup
}

// Archive continuously copies the fleet's snapshots and committed log to store, until ctx ends. Every few seconds it
// records a consistent cut of all groups, to which the fleet can be restored. It resumes from the store's last cut,
// retries after every fault, and deletes what has expired. It delays writes only for a few milliseconds at each cut.
//
// It fails only if the store cannot be used at the start, holds another cluster's archive, or is fenced
// ([timeline.ErrFenced]). In the last case it first fences the fleet, as [Client.Fence] does.
func (c *Client) Archive(ctx context.Context, store timeline.Store, o ArchiveOptions) error {
	if o.Every, o.Keep = cmp.Or(o.Every, DefaultCutEvery), cmp.Or(o.Keep, DefaultArchiveKeep); o.Every < 0 || o.Every > time.Minute || o.Keep < 0 {
		return fmt.Errorf("%w: cuts must be at most a minute apart, and be kept for some time", ErrRefused)
	}
	if err := timeline.CheckExclusive(ctx, store); err != nil {
		return err
	}
	last, err := timeline.Last(ctx, store)
	if err != nil {
		return err
	}
	for restorable := time.Now(); ; {
		a := &archiver{Client: c, ArchiveOptions: o, restorable: restorable, pauseLimit: leastPauseLimit, batchEnded: make(chan struct{}, 1)}
		a.store = patientStore{store, c.patience, a}
		if err := a.run(ctx, last); !errors.Is(err, timeline.ErrLeftBehind) {
			return err
		}
		if last, err = a.findHead(ctx); err != nil {
			return err
		}
		restorable = a.restorable
	}
}

// run extends the chain that ends with last. If the archive turns out to have another, the error matches
// [timeline.ErrLeftBehind], and neither this archiver's snapshots nor its choice of what to prune may be used.
func (a *archiver) run(ctx context.Context, last *timeline.Cut) error {
	if last != nil {
		_ = timeline.Trace(ctx, a.store, nil, last) // Without it, no program counts until the snapshots are renewed.
	}
	a.restorable = a.lastRestorable(ctx, last)
	if a.last.Store(last); a.EncryptTo != nil {
		a.keys = a.EncryptTo.Keys()
	}
	ctx, stop := context.WithCancel(ctx)
	defer a.working.Wait()
	defer stop()
	a.working.Go(func() { a.keepPruning(ctx) })
	a.working.Go(func() { a.keepAuditing(ctx) })
	return a.keepCutting(ctx)
}

// findHead waits until it can read the last cut of the chain that the archive now has.
func (a *archiver) findHead(ctx context.Context) (*timeline.Cut, error) {
	for ; ctx.Err() == nil; _ = sleep(ctx, a.Every) {
		switch last, err := timeline.Last(ctx, a.store); {
		case err != nil:
			a.trouble(fmt.Errorf("no cut was stored: %w", err))
		case last != nil && len(last.Keys) > 0 && len(a.keys) == 0:
			return nil, fmt.Errorf("%s now has an encrypted archive, and this archiver has no key to encrypt to", a.store)
		default:
			return last, nil
		}
	}
	return nil, context.Cause(ctx)
}

func (a *archiver) keepCutting(ctx context.Context) error {
	for failures := 0; ; {
		began := time.Now()
		err := a.cut(ctx)
		wait := a.Every - time.Since(began)
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, timeline.ErrFenced), errors.Is(err, errOtherArchive):
			return err
		case errors.Is(err, timeline.ErrLeftBehind):
			a.trouble(fmt.Errorf("%w, so the archiver goes on from the archive's own last cut", err))
			return err
		case err != nil:
			a.inDoubt = true
			a.trouble(fmt.Errorf("no cut was stored: %w", err))
			wait, failures = min(a.Every, 250*time.Millisecond<<min(failures, 3)), failures+1
		default:
			failures = 0
			a.beginSnapshots(ctx)
		}
		select {
		case <-time.After(max(wait, a.Every/20)):
		case <-a.batchEnded:
		case <-ctx.Done():
		}
	}
}

func (a *archiver) trouble(err error) {
	if a.OnTrouble != nil {
		a.OnTrouble(err)
	}
}

var errOtherArchive = errors.New("choose another place for this cluster's archive")

// catchUp moves a.last to the archive's last restore point, which may be another archiver's, or one that this archiver
// stored without getting the reply.
func (a *archiver) catchUp(ctx context.Context) error {
	if a.inDoubt {
		head, err := timeline.Head(ctx, a.store, a.last.Load())
		if err != nil {
			return err
		}
		if a.last.Swap(head) == nil && head != nil {
			return timeline.ErrLeftBehind
		}
		a.inDoubt = false
	}
	if last := a.last.Load(); last != nil && last.Fence {
		return a.fenceFleet(ctx, last)
	}
	return nil
}

// fenceFleet stops the fleet from serving, since a standby has taken its place. It waits for as long as too few hosts
// answer, since they would otherwise serve when they return.
func (a *archiver) fenceFleet(ctx context.Context, fence *timeline.Cut) error {
	fenced := fmt.Errorf("%s: %w", a.store, timeline.ErrFenced)
	if !fence.StopsFleet {
		return fmt.Errorf("%w. If this fleet was given up, stop it with `afloat fence --cluster-id %s`", fenced, fence.ClusterID)
	}
	err := a.insist(ctx, forever, func() error {
		if err := a.discover(ctx); err != nil {
			return fmt.Errorf("the archive is fenced, and the fleet must be told: %w", err)
		}
		return nil
	})
	if id := a.clusterID(); err == nil && id != 0 && id != fence.ClusterID {
		return fmt.Errorf("%w. It is of cluster %s, and this is cluster %s; %w", fenced, fence.ClusterID, id, errOtherArchive)
	}
	if err := a.orderFence(ctx, a.cluster, forever, promotionOrder(fence.ClusterID, fence.Time)); err != nil {
		return fmt.Errorf("%w. This fleet was not fenced: %w", fenced, err)
	}
	return fmt.Errorf("%w. This fleet is now fenced too, and serves no client; if that was a mistake, run `afloat fence --undo`", fenced)
}

// cut makes one attempt to take and store the next consistent restore point of all groups.
func (a *archiver) cut(ctx context.Context) error {
	if err := a.catchUp(ctx); err != nil {
		return err
	}
	last, dir := cmp.Or(a.last.Load(), new(timeline.Cut)), a.known.Load()
	var err error
	if dir == nil || !dir.founded() || last.Number > 0 && last.ClusterID != dir.ClusterID {
		if dir, err = a.directoryFor(ctx, last); dir == nil {
			return err
		}
	}
	finished := a.finishedBatch() // Read before the pause, so that its snapshots are older than the cut.
	at := a.pauseFleet(ctx, dir.Hosts, a.pauseLimit)
	dir, unconfirmed := a.directoryFor(ctx, last) // Read after the pause, so that it lists every group that any state can refer to.
	if dir == nil {
		return unconfirmed
	}
	copies, behind, err := at.planCopies(dir, last, a.unseenGroups(ctx, at, dir, last))
	if unconfirmed != nil && len(copies) == 0 { // There is no log to store.
		return unconfirmed
	} else if unconfirmed != nil {
		behind, err = append(behind, DirectoryGroup), cmp.Or(err, unconfirmed)
	}
	if err != nil && at.late {
		a.pauseLimit = min(2*a.pauseLimit, mostPauseLimit)
	} else if at.took < a.pauseLimit/8 {
		a.pauseLimit = max(a.pauseLimit/2, leastPauseLimit)
	}
	if err != nil && !a.goesOnWithout(behind) {
		return err
	}
	for _, l := range copies {
		if g := last.Find(l.Group); g != nil && g.Began <= a.damagedAt.Load() {
			l.beginAnew(at)
		}
	}
	pack := timeline.NewPack(a.store, a.EncryptTo, last.Number)
	if err := a.copyLogs(ctx, at, copies, pack); err != nil {
		return err
	}
	if err := a.stopIfWentBack(ctx, at, last, copies); err != nil {
		return err
	}
	next, err := a.describe(ctx, at, dir, last, copies, pack)
	if err != nil {
		return err
	}
	leaveBehind(next, last, behind)
	finished.addTo(next, last.Number+1)
	next.Backend = dir.backendToRestore(next.Backend)
	if err := timeline.Append(ctx, a.store, a.last.Load(), next); err != nil {
		if a.inDoubt = true; errors.Is(err, fs.ErrExist) {
			return cmp.Or(a.catchUp(ctx), errors.New("another writer has added a cut; run only one archiver"))
		}
		return err
	}
	if a.last.Store(next); len(behind) == 0 {
		a.lackingSince = time.Time{}
	}
	a.someAbsent = len(at.absent) > 0
	a.dropBatch(finished)
	a.announce(ctx, at, dir, next)
	return nil
}

// goesOnWithout reports whether to store a restore point (cut) without the new entries of the groups in behind, which
// have no quorum. It first waits for two cut intervals, since a quorum usually returns soon.
func (a *archiver) goesOnWithout(behind []afloat.GroupID) bool {
	if len(behind) == 0 {
		return false
	}
	if a.lackingSince.IsZero() {
		a.lackingSince = time.Now()
	}
	return time.Since(a.lackingSince) >= 2*max(a.Every, time.Second)
}

// leaveBehind adds the groups in behind, which have no quorum, to the restore point next, at the log positions that
// they had in the previous restore point, last. Their logs are archived from there once they have a quorum again.
func leaveBehind(next, last *timeline.Cut, behind []afloat.GroupID) {
	for _, group := range behind {
		if group != DirectoryGroup {
			next.Groups = append(next.Groups, *last.Find(group))
		}
	}
	slices.SortFunc(next.Groups, func(a, b timeline.Group) int { return cmp.Compare(a.Group, b.Group) })
	next.Behind = behind
}

// directoryFor reads the current directory. It fails if the fleet is still being bootstrapped or restored, or if last
// belongs to another cluster. If the directory's group does not answer, it returns the newest copy that it knows of
// together with the error, provided that is of last's cluster.
func (a *archiver) directoryFor(ctx context.Context, last *timeline.Cut) (*Directory, error) {
	h, err := a.headOnce(ctx)
	if known := a.known.Load(); err != nil && known != nil && known.founded() && known.ClusterID == last.ClusterID {
		return known, err
	} else if err != nil {
		return nil, err
	}
	dir, err := a.directoryAt(ctx, h.revision())
	switch {
	case err != nil:
		return nil, err
	case !dir.founded():
		return nil, errors.New("the fleet is still being founded or restored")
	case last.Number > 0 && last.ClusterID != dir.ClusterID:
		return nil, fmt.Errorf("%s has the archive of cluster %s, and this is cluster %s; %w", a.store, last.ClusterID, dir.ClusterID, errOtherArchive)
	}
	return dir, nil
}

// planCopies returns a logCopy for each group in the fleet directory and each group that the application created
// itself, ordered by id. groups has those of the latter that no paused host holds. If the only failure is that some
// groups of the last cut have no quorum, or no replica that serves, it returns them in behind, together with the other groups' copies and the
// error.
func (at *instant) planCopies(dir *Directory, last *timeline.Cut, groups []afloat.GroupID) (copies []*logCopy, behind []afloat.GroupID, lack error) {
	for _, p := range dir.Groups {
		groups = append(groups, p.Group)
	}
	for group := range at.ends {
		if dir.lacks(group) {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	for _, group := range slices.Compact(groups) {
		end, err := at.endOf(group)
		if before := last.Find(group); err == nil && before != nil && before.Position() != end.Last && len(at.sources(end, end.Last.Index)) == 0 {
			err = fmt.Errorf("group %d %w", group, errNoSource)
		}
		switch {
		case err == nil:
			copies = append(copies, at.newLogCopy(end, last.Find(group)))
		case (errors.Is(err, errNoPausedQuorum) || errors.Is(err, errNoSource)) && last.Find(group) != nil:
			behind, lack = append(behind, group), cmp.Or(lack, err)
		default:
			return nil, nil, err
		}
	}
	return copies, behind, lack
}

// cutBacklogBytes is the fixed cost, in bytes of log, that each restore point counts for when the archiver decides
// whether new snapshots are due. A restore could read about that many bytes in the time that it spends on one more
// restore point.
const cutBacklogBytes = 256 << 10

// describe finishes storing the pack of log entries, and returns the record of the restore point that follows last.
func (a *archiver) describe(ctx context.Context, at *instant, dir *Directory, last *timeline.Cut, copies []*logCopy, pack *timeline.Pack) (*timeline.Cut, error) {
	log, bytes, err := pack.Finish(ctx)
	if err != nil {
		return nil, err
	}
	next := &timeline.Cut{
		Time: at.time.UTC(), Oldest: a.floor.Load(), Cluster: dir.Cluster, ClusterID: dir.ClusterID, Backend: last.Backend,
		Programs: at.programs, OnProbation: at.onProbation, Log: log, Keys: a.keys, Renewal: last.Renewal,
	}
	next.Renewal.Backlog += bytes + cutBacklogBytes
	for _, l := range copies {
		g := timeline.Group{Group: l.Group, Incarnation: l.Incarnation, Began: last.Number + 1}
		if !l.broken {
			g = *last.Find(l.Group)
		}
		g.Index, g.Term, g.Voters = l.Last.Index, l.Last.Term, 0
		for _, v := range l.end.Voters {
			if v.Role != backend.Outgoing {
				g.Voters++
			}
		}
		next.Groups = append(next.Groups, g)
	}
	next.Directory, err = json.Marshal(dir)
	return next, err
}

// announce tells the hosts that a restore point is stored, so that they can compact their logs up to it and report the
// archive's lag.
func (a *archiver) announce(ctx context.Context, at *instant, dir *Directory, stored *timeline.Cut) {
	if stored.Restorable() {
		a.restorable = at.time
	}
	took, req := time.Since(at.time), archiveRequest{Pause: at.id, Lag: time.Since(a.restorable)}
	if len(stored.Behind) > 0 {
		req.Behind = stored.Behind[0]
	}
	fanOut(len(dir.Hosts), func(i int) { // A host that does not hear of it keeps more log, and reports a longer lag.
		if h := dir.Hosts[i]; at.absent[h.ID] == nil {
			_ = a.call(ctx, h, answerWait, "/v1/archive/stored", req, nil)
		}
	})
	if a.OnCut != nil {
		a.OnCut(ArchivedCut{stored, at.took, took})
	}
}

// ForgetArchive makes every host stop reporting the archive's lag. Call it once the archiver has been stopped for
// good.
func (c *Client) ForgetArchive(ctx context.Context) error {
	dir, err := c.Directory(ctx)
	if err != nil {
		return err
	}
	return forHosts(dir.hostIDs(), func(i int) error {
		return c.call(ctx, dir.Hosts[i], callTimeout, "/v1/archive/forget", archiveRequest{}, nil)
	})
}

// patientStore retries Create, so that one failed request does not waste the other objects of a pack.
type patientStore struct {
	timeline.Store
	patience time.Duration
	archiver *archiver
}

func (s patientStore) Create(ctx context.Context, name string, data []byte) error {
	var outcome error
	err := retry(ctx, s.patience, func() error {
		outcome = s.Store.Create(ctx, name, data)
		if s.archiver.full.Store(isFull(outcome)); errors.Is(outcome, fs.ErrExist) {
			return nil
		} else if outcome != nil && ctx.Err() == nil {
			s.archiver.trouble(fmt.Errorf("the archive is held up: %w", outcome))
		}
		return outcome
	})
	return cmp.Or(err, outcome)
}
