package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Init draws an id for the cluster, and proposes it to every host. The host with the lowest id then makes
// three steps: it takes that id, founds the directory's group, and puts the draft of its cluster file in
// that group's log. Each step is skipped if it has been made, so an Init that was cut off goes on.
//
// An empty host also learns the id of a peer that connects to it. So an id alone may be that of a cluster
// whose volumes are missing, and Init goes on under it only if some host remembers that it was proposed.

// Init founds a cluster on hosts that were started empty, and returns once every group has a
// leader. Nothing else founds one. It reports false, and changes nothing, if the cluster exists.
//
// Every host of the cluster file must answer. Init refuses if one of them has lost a store,
// or holds anything but what an interrupted Init left behind.
func (c *Client) Init(ctx context.Context) (founded bool, err error) {
	id := drawClusterID()
	err = retry(ctx, c.patience, func() error {
		s, err := c.surveyPatiently(ctx)
		if err != nil {
			return err
		}
		if s.dir.Version > 0 {
			founded = founded || !s.dir.founded()
			return c.checkExisting(ctx, s)
		}
		if _, err := s.checkEmpty(); err != nil {
			return err
		}
		hosts := s.dir.hostIDs()
		// It is enough that one host remembers the id, so a host that does not hear of it is no reason to stop.
		fanOut(len(hosts), func(i int) { _ = c.order(ctx, hosts[i], "init/propose", order{ClusterID: id}) })
		founded = true
		return c.orderInit(ctx, s.dir.Own.Hosts)
	})
	if err != nil || !founded {
		return false, err
	}
	return true, c.awaitFounding(ctx)
}

// awaitFounding waits for as long as the groups take, unless one of their founders is down or has lost its store. A founder that
// has lost its store refuses to found again what it held there, so only the operator can end that wait.
func (c *Client) awaitFounding(ctx context.Context) error {
	whole := time.Now()
	return retry(ctx, forever, func() error {
		s, err := c.surveyPatiently(ctx)
		if err != nil || s.led() == nil {
			return err
		}
		trouble := s.missingDisks()
		if down := sortedKeys(s.down); trouble == nil && len(down) > 0 {
			trouble = fmt.Errorf("%w: not every group is founded; start %s, and run this again", ErrRefused, listed("host", down))
		}
		if trouble == nil {
			whole = time.Now()
		} else if time.Since(whole) > c.patience {
			return trouble
		}
		return s.led()
	})
}

// checkExisting returns nil if the cluster that some host holds is at work. One that is not may be an
// earlier cluster's leftover, or this cluster with most of its volumes missing, and only the operator can say which.
func (c *Client) checkExisting(ctx context.Context, s *survey) error {
	if err := s.otherClusters(); err != nil {
		return err
	}
	if _, err := c.headOnce(ctx); err == nil {
		return nil
	}
	if err := s.missingDisks(); err != nil {
		return err
	}
	holders := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Directory == 0 })
	return fmt.Errorf("cluster %s exists on %s, but its directory has no quorum; nothing was founded. Start its other hosts, with their volumes. "+
		"If it is an earlier cluster that is meant to be gone, empty the folders of all hosts", s.dir.ClusterID, listed("host", holders))
}

// orderInit tells each of the directory's founders, of which the first leads. The others
// have something to do only if they have restarted, or lost their disks, during an earlier Init.
func (c *Client) orderInit(ctx context.Context, founders []afloat.HostID) error {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	var outcome error
	fanOut(len(founders), func(i int) {
		if err := c.order(ctx, founders[i], "init", order{}); i == 0 {
			outcome = err
			cancel()
		}
	})
	return outcome
}

// checkEmpty returns an error unless every host answers, and holds nothing but what an
// interrupted Init left. It returns the cluster id that such an Init drew, or 0.
func (s *survey) checkEmpty() (afloat.ClusterID, error) {
	if err := cmp.Or(s.missingDisks(), s.otherClusters()); err != nil {
		return 0, err
	}
	if down := sortedKeys(s.down); len(down) > 0 {
		return 0, fmt.Errorf("nothing is founded until every host answers; start %s: %w", listed("host", down), s.down[down[0]])
	}
	var begun afloat.ClusterID
	for _, id := range sortedKeys(s.reports) {
		r := s.reports[id]
		if r.Directory > 0 {
			return 0, fmt.Errorf("host %d belongs to cluster %s already", id, r.Cluster)
		}
		// Only a founder of the directory holds a replica before that has been written, and only of the directory.
		other := func(replica Replica) bool { return replica.Group != DirectoryGroup && replica.Kind != "" }
		if n := r.Replicas.Total; n > 1 || (n == 1 && !s.dir.Own.Has(id)) || slices.ContainsFunc(slices.Concat(r.Led, r.Adrift), other) {
			return 0, fmt.Errorf("%w: host %d holds replicas of cluster %s; nothing was founded. "+
				"Start that cluster's other hosts with their volumes, or if it is meant to be gone, empty the folders of all hosts", ErrRefused, id, r.Cluster)
		}
		known := cmp.Or(r.Cluster, r.MetCluster)
		if begun != 0 && known != 0 && known != begun {
			return 0, fmt.Errorf("%w: host %d knows of cluster %s, and another of %s; nothing was founded", ErrRefused, id, known, begun)
		}
		begun = cmp.Or(begun, known)
	}
	if begun != 0 && !s.beingFounded(begun) {
		return 0, fmt.Errorf("%w: the hosts are empty, but have heard of cluster %s from a host that belongs to it; nothing was founded. "+
			"Mount their volumes, or if that cluster is meant to be gone, stop all its hosts and empty their folders", ErrRefused, begun)
	}
	return begun, nil
}

// beingFounded reports whether hosts that checkEmpty has found empty got a cluster's id from an Init.
// A replica of the directory that one of them holds shows that too, or else keeps it from being founded again.
func (s *survey) beingFounded(id afloat.ClusterID) bool {
	for _, r := range s.reports {
		if slices.Contains(r.Proposed, id) || r.Replicas.Total > 0 {
			return true
		}
	}
	return false
}

// proposedIDs are those that runs of Init have drawn for the cluster. A restart forgets them.
type proposedIDs struct {
	mu  sync.Mutex
	ids []afloat.ClusterID
}

func (p *proposedIDs) add(_ context.Context, o order) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.ids, o.ClusterID) {
		p.ids = append(p.ids, o.ClusterID)
	}
	return nil
}

// latest draws an id itself if none has been proposed.
func (p *proposedIDs) latest() afloat.ClusterID {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.ids) == 0 {
		p.ids = append(p.ids, drawClusterID())
	}
	return p.ids[len(p.ids)-1]
}

func drawClusterID() afloat.ClusterID { return afloat.ClusterID(max(rand.Uint64(), 1)) }

func (p *proposedIDs) all() []afloat.ClusterID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.ids)
}

// withoutDisks returns the hosts that can tell that they were started without their volumes.
func (s *survey) withoutDisks() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		r := s.reports[id]
		return r.DiskMissing == "" || (r.Waiting == "" && len(r.Adrift) == 0) // the second lacks nothing that the directory places on it
	})
}

func (s *survey) missingDisks() error {
	hosts := s.withoutDisks()
	if len(hosts) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the volume is missing on %s, so nothing more is founded. Host %d says: %s",
		ErrRefused, listed("host", hosts), hosts[0], s.reports[hosts[0]].DiskMissing)
}

func (s *survey) otherClusters() error {
	for _, id := range sortedKeys(s.down) {
		if errors.Is(s.down[id], errOtherCluster) {
			return fmt.Errorf("%w: %w; nothing was founded", ErrRefused, s.down[id])
		}
	}
	return nil
}

// initialize is this host's part in an Init. It checks the hosts of its own cluster
// file, since the operator's may list only some of them.
func (a *Agent) initialize(ctx context.Context, _ order) error {
	if a.newest().Version > 0 {
		return nil
	}
	draft := a.options.Cluster.draftOrNil()
	if draft == nil {
		var err error
		if draft, err = a.client.newestOf(ctx, a.sources(nil, true)); err != nil {
			return err
		}
	}
	leader, _ := draft.Host(draft.Own.Hosts[0])
	leads := leader.ID == a.self.ID
	s := newSurvey(draft)
	if s.ask(ctx, a.client, []Host{leader}, callTimeout); !leads && cmp.Or(s.reports[leader.ID], &Report{}).Cluster == 0 {
		return fmt.Errorf("by this host's cluster file, it is host %d that founds the cluster", leader.ID)
	}
	s.ask(ctx, a.client, draft.Hosts, callTimeout)
	a.client.Close() // it has no further use for a connection to every host
	begun, err := s.checkEmpty()
	if err != nil {
		return err
	}
	a.meetPeers(draft)
	if leads && begun == 0 {
		begun = a.proposed.latest()
	}
	if err = a.host.Join(begun); err == nil {
		err = a.create(ctx, draft.Own, directoryKind)
	}
	if err != nil || !leads {
		return err
	}
	first := draft.next()
	first.ClusterID, first.Own.Founded = a.host.ClusterID(), true
	_, err = a.propose(ctx, command{Op: opFound, Directory: first})
	return err
}
