package fleet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// A restore bootstraps a new cluster, as Init does, but with a directory that is marked as Restoring. While it has that
// mark, no host bootstraps a group or routes a client, and no controller can change the fleet. The first host of each
// placement is sent the group's backup, and then adds the other voters. Once every group has all of its voters, one
// directory command puts them all into service.
//
// The new cluster's id is derived (forked) from the backup's id. So it never equals the live cluster's id, and a rerun
// can recognize its own work. Neither the new directory nor any membership uses the old hosts' addresses. See
// journal/design/fleet-backups.md.

const (
	// A restore works on at most restoresAtOnce groups at a time, and on at most restoresPerHost of the groups that one
	// host is to lead.
	restoresAtOnce, restoresPerHost = 512, 128
	// Concurrent uploads to one host are limited to uploadUnits. A group takes one unit for each uploadUnitBytes, and
	// at most a quarter of the units. A host may store only four snapshots at a time, so further large uploads would
	// stall.
	uploadUnits, uploadUnitBytes = 64, 64 << 10
)

// RestorePlan describes what [Client.Restore] would do.
type RestorePlan struct {
	// Begun means that an earlier run has bootstrapped the cluster from this backup. Done means that it has also put
	// the groups into service.
	Begun, Done bool
	// Hosts are the reports of the hosts that answer, in the order of their ids. Store says where each folder is.
	Hosts []Report
	// Directory is the fleet directory that the new cluster will have.
	Directory *Directory
	// Restarts are the empty hosts whose programs cannot run the backup. They are first restarted on the program that
	// the backed-up fleet was committed to.
	Restarts []afloat.HostID

	cluster afloat.ClusterID
	survey  *survey
}

// PlanRestore looks at the hosts as [Client.Restore] does, with the same refusals, and changes nothing. It reads only the backup's manifest.
func (c *Client) PlanRestore(ctx context.Context, saved *archive.Backup) (plan RestorePlan, err error) {
	if saved.Locked() {
		return plan, fmt.Errorf("%s: %w", saved.Path, archive.ErrNeedsKey)
	}
	err = c.insist(ctx, c.patience, func() error {
		s, err := c.surveyPatiently(ctx)
		if err == nil {
			plan, err = s.planRestore(saved, c.cluster.Replicas)
		}
		return err
	})
	return plan, err
}

func (s *survey) planRestore(saved *archive.Backup, replicas int) (plan RestorePlan, err error) {
	plan = RestorePlan{Begun: s.dir.Version > 0, Done: s.dir.founded(), Directory: s.dir, cluster: s.dir.ClusterID, survey: s}
	for _, id := range sortedKeys(s.reports) {
		plan.Hosts = append(plan.Hosts, *s.reports[id])
	}
	if !plan.Begun {
		if plan.cluster, err = s.checkEmpty(); err != nil {
			return plan, err
		}
	}
	source := afloat.ClusterID(saved.ID)
	if plan.cluster = cmp.Or(plan.cluster, source.Fork()); !plan.cluster.IsForkOf(source) || plan.cluster == saved.ClusterID {
		return plan, fmt.Errorf("%w: the hosts hold cluster %s, which is no restore of this backup; nothing was changed. "+
			"A restore needs hosts that were started on empty folders, without `afloat init`", ErrRefused, plan.cluster)
	}
	if plan.Done {
		return plan, nil
	}
	if down := sortedKeys(s.down); len(down) > 0 {
		return plan, fmt.Errorf("a restore takes every host; start %s: %w", listed("host", down), s.down[down[0]])
	}
	if !plan.Begun {
		if plan.Directory, err = restoredDirectory(saved, s.dir, replicas); err != nil {
			return plan, final(err)
		}
	}
	for i := range plan.Hosts {
		r, commit := &plan.Hosts[i], plan.Directory.Commit
		switch err := r.canRestore(saved, commit); {
		case err == nil:
		case plan.Begun || commit == nil || !r.BacksUpGroups:
			return plan, fmt.Errorf("%w: host %d %w; start it on the release that the backup is of", ErrRefused, r.ID, err)
		case r.canChangeTo(commit.Goal.name()):
			plan.Restarts = append(plan.Restarts, r.ID)
		default:
			return plan, fmt.Errorf("%w: host %d %w; install a program that can run the backup as %q under its supervisor, or start the host on one",
				ErrRefused, r.ID, err, commit.Goal.name())
		}
	}
	return plan, nil
}

// canChangeTo reports whether a host's supervisor can start the named program, which must be neither the running one
// nor one that has just failed.
func (r *Report) canChangeTo(program string) bool {
	return r.canStart(program) && r.name() != program && r.Failed != program
}

// canRestore returns the reason why a host's build cannot restore a backup, or nil if it can.
func (r *Report) canRestore(saved *archive.Backup, commit *Commit) error {
	switch {
	case !r.BacksUpGroups:
		return errors.New("runs a build that cannot restore a fleet")
	case saved.Backend != "" && !slices.Contains(r.Backends, saved.Backend):
		return fmt.Errorf("runs %s, which lacks the backend %s", r.Release, saved.Backend)
	case !commit.admits(r.Supports):
		return fmt.Errorf("runs %s, and the fleet was committed to %s", r.Release, commit.Goal)
	}
	for i := range saved.Groups {
		if g := &saved.Groups[i]; !r.Supports[g.Kind].Covers(g.Level) || g.Level.App < r.FoundsAt[g.Kind].App {
			return fmt.Errorf("cannot run kind %q at level %v, as group %d needs", g.Kind, g.Level, g.Group)
		}
	}
	return nil
}

// restoredDirectory returns the backup's directory with its groups placed on the hosts of draft. It keeps every field
// that names no host. replicas is the number from the cluster file. If that is 0, groups get as many replicas as they
// had, limited to one on each host.
func restoredDirectory(saved *archive.Backup, draft *Directory, replicas int) (*Directory, error) {
	d, decoder := new(Directory), json.NewDecoder(bytes.NewReader(saved.Directory))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(d); err != nil {
		return nil, fmt.Errorf("the backup's directory is of a later build, so restore it with that: %w", err)
	}
	for i, p := range d.Groups {
		if i >= len(saved.Groups) || saved.Groups[i].Group != p.Group {
			return nil, fmt.Errorf("the backup's manifest lacks group %d", p.Group)
		}
	}
	placed := *draft
	placed.Replicas = min(cmp.Or(replicas, d.Replicas, draft.Replicas), len(draft.Hosts))
	if len(draft.Groups) != len(d.Groups) || placed.Replicas != draft.Replicas {
		placed.place(InitialPlacement{Policy: draft.Policy}, len(d.Groups))
	}
	d.Version, d.ClusterID, d.Incarnation = 0, 0, 0
	d.Cluster, d.Hosts, d.Own, d.Policy, d.Replicas = placed.Cluster, placed.Hosts, placed.Own, placed.Policy, placed.Replicas
	d.Retired, d.Recoveries, d.Pending, d.ReadOnly, d.Rollout, d.Restart = nil, nil, nil, nil, nil, nil
	d.Announced, d.Ancestries, d.Own.Founded = nil, nil, false
	for i, p := range placed.Groups {
		d.Groups[i].Hosts, d.Groups[i].Replicas, d.Groups[i].Founded = p.Hosts, p.Replicas, true
	}
	return d, d.validate()
}

// Restore bootstraps a new cluster from a backup, on hosts that were started empty, and returns once every group
// serves. The hosts' cluster file gives their number and addresses, and the backup gives the groups, the backend and
// the feature levels. No client is served until every group is complete. progress may be nil.
//
// Restore first verifies the whole backup. It refuses hosts that hold anything but its own earlier work, so it can be
// called again after any failure. It accepts the hosts' stores, so first check the folders that [Client.PlanRestore]
// shows.
func (c *Client) Restore(ctx context.Context, saved *archive.Backup, progress func(CopyProgress)) error {
	plan, err := c.PlanRestore(ctx, saved)
	if err == nil && !plan.Begun {
		err = c.beginRestore(ctx, saved)
	}
	if err != nil {
		return err
	}
	if !plan.Done {
		r := &restoreRun{Client: c, saved: saved, way: newHeadway(), meter: copyMeter{CopyProgress: CopyProgress{TotalGroups: len(saved.Groups)}, report: progress}}
		if err := r.restoreAll(ctx, plan.Hosts); err != nil {
			return fmt.Errorf("the restore is unfinished; run it again, or if a host has lost its store meanwhile, begin anew on empty folders: %w", err)
		}
	}
	return c.awaitFleet(ctx, (*survey).restoreEnded)
}

// restoreEnded is like founding, but also waits until each host that answers knows that the restore has ended. Only then can
// it be started on an earlier build.
func (s *survey) restoreEnded() (pending, obstacle error) {
	if pending, obstacle = s.founding(); pending != nil {
		return pending, obstacle
	}
	for _, id := range sortedKeys(s.reports) {
		if s.dir.revision().replaces(s.reports[id].revision()) {
			return fmt.Errorf("host %d has not heard that the restore has ended", id), nil
		}
	}
	return nil, nil
}

// beginRestore verifies the backup, puts the empty hosts on its program and backend, and bootstraps the fleet
// directory's group.
func (c *Client) beginRestore(ctx context.Context, saved *archive.Backup) error {
	if err := saved.Check(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return c.insist(ctx, c.patience, func() error {
		plan, err := c.PlanRestore(ctx, saved)
		if err != nil || plan.Begun {
			return err
		}
		if len(plan.Restarts) > 0 {
			return cmp.Or(c.orderRestarts(ctx, &plan), fmt.Errorf("%s must first restart on %s", listed("host", plan.Restarts), plan.Directory.Commit.Goal.name()))
		}
		if err := c.orderJoin(ctx, plan.survey, plan.cluster); err != nil {
			return err
		}
		if err := forHosts(sortedKeys(plan.survey.reports), func(i int) error { return c.moveEmptyStore(ctx, &plan.Hosts[i], saved.Backend) }); err != nil {
			return err
		}
		first, _ := plan.Directory.Host(plan.Directory.Own.Hosts[0])
		return c.call(ctx, first, orderTimeout, "/v1/restore/directory", restoreOrder{plan.survey.reports[first.ID].Boot, plan.Directory}, nil)
	})
}

// orderRestarts restarts the hosts in plan.Restarts on the committed program. Each order names the process that the
// plan found empty, so it cannot stop a replica.
func (c *Client) orderRestarts(ctx context.Context, plan *RestorePlan) error {
	return forHosts(plan.Restarts, func(i int) error {
		host, _ := plan.Directory.Host(plan.Restarts[i])
		return c.call(ctx, host, orderTimeout, "/v1/restart", order{Release: plan.Directory.Commit.Goal.name(), Boot: plan.survey.reports[host.ID].Boot}, nil)
	})
}

// moveEmptyStore migrates a host's empty store to backend, and deletes its copy on the former backend. It does nothing
// if backend is "".
func (c *Client) moveEmptyStore(ctx context.Context, host *Report, backend string) error {
	if backend == "" || settledOn(host.Storage, backend) && host.Storage.Mirror == "" {
		return nil
	}
	if err := c.Migrate(ctx, host.ID, backend, "", nil); err != nil {
		return err
	}
	return c.DropMirror(ctx, host.ID)
}

// restoreRun holds the state of [Client.Restore] while it uploads the groups and adds their voters.
type restoreRun struct {
	*Client
	saved   *archive.Backup
	meter   copyMeter
	way     *headway
	uploads map[afloat.HostID]*semaphore.Weighted
}

func (r *restoreRun) restoreAll(ctx context.Context, hosts []Report) error {
	dir, err := r.Directory(ctx)
	if err != nil || !dir.Restoring() {
		return err
	}
	// Declare the disks of rebooted hosts current (vouch for them), or a sole voter would wait forever. That is safe
	// because the fleet directory's quorum has just confirmed that no group has served, so no disk can lack a write.
	fanOut(len(hosts), func(i int) {
		if hosts[i].Replicas.Unproven > 0 {
			_ = r.Vouch(ctx, hosts[i].ID) // It fails for replicas that are still being filled. Any other failure shows below.
		}
	})
	r.uploads = map[afloat.HostID]*semaphore.Weighted{}
	for _, h := range dir.Hosts {
		r.uploads[h.ID] = semaphore.NewWeighted(uploadUnits)
	}
	// The fleet directory has its voters already, and lacks only the feature level that the backed-up fleet had
	// committed to.
	if err := r.addVoters(ctx, restoreRequest{afloat.GroupBackup{Group: DirectoryGroup}, dir.Own.Hosts}); err != nil {
		return err
	}
	groups := slices.Concat(dir.Groups, dir.placeUnlisted(r.saved.Groups[len(dir.Groups):]))
	if err := byFirstHost(ctx, groups, restoresAtOnce, restoresPerHost, r.restore); err != nil {
		return err
	}
	_, err = r.submit(ctx, command{Op: opFounded, Groups: []afloat.GroupID{DirectoryGroup}})
	return err
}

// placeUnlisted places the application's own groups, each with as many voters as it had. Every run of a restore comes to the same placements.
func (d *Directory) placeUnlisted(groups []archive.Group) (placed []Placement) {
	byVoters := map[int][]afloat.GroupID{}
	for i := range groups {
		voters := min(groups[i].Voters, len(d.Hosts))
		byVoters[voters] = append(byVoters[voters], groups[i].Group)
	}
	for voters, ids := range byVoters {
		for i, p := range placeGroups(formCells(d.Hosts, d.Policy.CellSize, voters), len(ids), voters) {
			p.Group = ids[i]
			placed = append(placed, p.preferring(p.Hosts[i%voters]))
		}
	}
	return placed
}

func (r *restoreRun) restore(ctx context.Context, p Placement) error {
	i, _ := slices.BinarySearchFunc(r.saved.Groups, p.Group, func(g archive.Group, id afloat.GroupID) int { return cmp.Compare(g.Group, id) })
	req := restoreRequest{r.saved.Groups[i].GroupBackup, p.Hosts}
	units, uploads := min(1+req.Saved.Bytes/uploadUnitBytes, uploadUnits/4), r.uploads[p.Hosts[0]]
	if err := uploads.Acquire(ctx, units); err != nil {
		return err
	}
	err := r.insist(ctx, r.patience, func() error {
		if len(r.views(ctx, p.Group, p.Hosts[:1])) > 0 { // A replica that a restore has created is always complete.
			return nil
		}
		return r.upload(ctx, req)
	})
	if uploads.Release(units); err == nil {
		err = r.addVoters(ctx, req)
	}
	if err != nil {
		return fmt.Errorf("group %d: %w", p.Group, err)
	}
	r.meter.groupDone(req.Saved.Bytes)
	return nil
}

func (r *restoreRun) upload(ctx context.Context, req restoreRequest) error {
	file, err := r.saved.OpenGroup(req.Saved.Group)
	if err != nil {
		return final(err)
	}
	defer file.Close()
	ctx, flow := watchFlow(ctx, r.patience)
	defer flow.stop()
	to, _ := r.known.Load().Host(req.Hosts[0])
	described, _ := json.Marshal(req) //nolint:errchkjson // plain values
	header := http.Header{restoreHeader: {string(described)}, "Content-Type": {"application/octet-stream"}}
	resp, err := r.send(ctx, to, http.MethodPost, "/v1/restore/group", io.TeeReader(file, flow), header)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return errors.Join(err, resp.Body.Close())
}

// addVoters has a restored group's first host add the other voters. It keeps waiting while all of the group's hosts
// answer and any group of the restore makes progress, since groups take turns at being copied.
func (r *restoreRun) addVoters(ctx context.Context, req restoreRequest) error {
	to, _ := r.known.Load().Host(req.Hosts[0])
	for slow := true; slow; {
		err := r.insist(ctx, r.patience, func() error {
			err := r.call(ctx, to, orderTimeout, "/v1/restore/voters", req, nil)
			if slow = errors.Is(err, errSlow); !slow {
				return err
			}
			s := r.surveyOf(ctx, req.Hosts)
			if down := sortedKeys(s.down); len(down) > 0 {
				return fmt.Errorf("start %s: %w", listed("host", down), s.down[down[0]])
			}
			for _, id := range req.Hosts {
				if replica := s.adrift(id, req.Saved.Group); replica != nil {
					r.way.note(replica.PulledBytes, id, req.Saved.Group)
				}
			}
			return r.stalled(r.way, fmt.Errorf("it is not yet on all of %s", listed("host", req.Hosts)))
		})
		if err != nil {
			return err
		}
	}
	r.way.note(0, req.Saved.Group)
	return nil
}
