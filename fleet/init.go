package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
)

// Init draws a random cluster id, and proposes it to every host. Each host then adopts the id and accepts its store.
// Finally, the host with the lowest id bootstraps the directory's group, and writes the draft directory from its
// cluster file to that group's log. Steps that are already done are skipped, so an interrupted Init can be rerun.
//
// An empty host also learns the cluster id of any peer that connects to it. So a known id may belong to an existing
// cluster whose volumes are not mounted. Init continues with such an id only if some host remembers that Init proposed
// it, or has accepted its store under it.

// Init bootstraps a cluster on hosts that were started empty, accepts their stores, and returns once every group has
// a leader. Starting hosts never does this. If the cluster already exists, Init reports false, changes nothing, and
// needs no token.
//
// Every host in the cluster file must answer, and must hold nothing but what an interrupted Init left behind. Hosts
// whose volumes all failed to mount look just like new ones. So Init also demands the token that [Client.PlanInit]
// made for exactly these stores.
func (c *Client) Init(ctx context.Context, token ...string) (founded bool, err error) {
	var drawn afloat.ClusterID
	err = c.insist(ctx, c.patience, func() error {
		s, err := c.surveyPatiently(ctx)
		if err != nil {
			return err
		}
		if s.dir.Version > 0 {
			founded = founded || !s.dir.founded()
			return c.checkExisting(ctx, s)
		}
		begun, err := s.checkEmpty()
		if err != nil {
			return err
		}
		if err := s.checkInitToken(token); err != nil {
			return err
		}
		founded, drawn = true, cmp.Or(drawn, afloat.NewClusterID(s.knowsFormats()))
		return c.orderInit(ctx, s, cmp.Or(begun, drawn))
	})
	if err != nil || !founded {
		return false, err
	}
	return true, c.awaitFleet(ctx, (*survey).founding)
}

// orderInit bootstraps the fleet directory's group on hosts that the reports in s show to be empty. A host that has
// restarted since its report refuses its order.
func (c *Client) orderInit(ctx context.Context, s *survey, id afloat.ClusterID) error {
	if err := c.orderJoin(ctx, s, id); err != nil {
		return err
	}
	first := s.dir.Own.Hosts[0]
	return c.order(ctx, first, "init", order{ClusterID: id, Boot: s.reports[first].Boot})
}

// orderJoin orders the surveyed, empty hosts to adopt a new cluster's id, and to accept their stores.
func (c *Client) orderJoin(ctx context.Context, s *survey, id afloat.ClusterID) error {
	tell := func(what string, hosts ...afloat.HostID) error {
		return forHosts(hosts, func(i int) error {
			return c.order(ctx, hosts[i], what, order{ClusterID: id, Boot: s.reports[hosts[i]].Boot})
		})
	}
	hosts, first := s.dir.hostIDs(), s.dir.Own.Hosts[0]
	// Errors are ignored, since it is enough that one host remembers the proposed id.
	_ = tell("init/propose", hosts...)
	// The first host adopts the id before any other, so it picks the winner among concurrent calls of Init.
	if err := tell("init/join", first); err != nil {
		return err
	}
	return tell("init/join", except(hosts, first)...)
}

// founding says why a new fleet does not serve yet, in the form that awaitFleet expects. Bootstrapping a group needs
// all of its hosts, and a majority of them on stores that an operator has confirmed.
func (s *survey) founding() (pending, obstacle error) {
	if pending = s.led(); pending == nil {
		return nil, nil
	}
	if down := sortedKeys(s.down); len(down) > 0 {
		return pending, fmt.Errorf("not every group is founded; start %s, and run this again", listed("host", down))
	}
	_, awaited := s.waiting()
	if groups := s.leaderless(); len(groups) > 0 {
		obstacle = fmt.Errorf("no leader: %s; check that their hosts reach each other's Raft ports, and run this again", listed("group", groups))
		if failure := s.foundingFailure(); failure != nil {
			obstacle = fmt.Errorf("%w; %w", obstacle, failure)
		}
	}
	return pending, cmp.Or(notAccepted(s.toAcceptForFounding(s.dir.Groups)), notAccepted(s.unaccepted(awaited)), obstacle)
}

// checkExisting returns nil if the cluster that some host already belongs to is working. If it is not, it may be the
// remains of an earlier cluster, or this cluster with most of its volumes missing, and only the operator can tell
// which.
func (c *Client) checkExisting(ctx context.Context, s *survey) error {
	if err := s.otherClusters(); err != nil {
		return err
	}
	if s.dir.Restoring() {
		return final(errRestoring)
	}
	if _, err := c.headOnce(ctx); err == nil {
		return nil
	}
	holders := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Directory == 0 })
	return fmt.Errorf("cluster %s exists on %s, but its directory has no quorum; nothing was founded. Start its other hosts, with their volumes. "+
		"If it is an earlier cluster that is meant to be gone, empty the folders of all hosts", s.dir.ClusterID, listed("host", holders))
}

// checkEmpty returns an error unless every host answers, and holds nothing but what an
// interrupted Init left. It returns the cluster id that such an Init drew, or 0.
func (s *survey) checkEmpty() (afloat.ClusterID, error) {
	if err := s.otherClusters(); err != nil {
		return 0, err
	}
	if restored := s.restored(); len(restored) > 0 {
		return 0, fmt.Errorf("%w: the directory has old replicas on %s; nothing was founded. Start the cluster's other hosts, with their volumes. "+
			"If it was restored from backups, run `afloat host accept` for each host, and then `afloat group recover --group %d`",
			ErrRefused, listed("host", restored), DirectoryGroup)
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
		// Before the fleet directory is written, the only legitimate replica is one of the directory's group, on one of
		// its initial members.
		other := func(replica Replica) bool { return replica.Group != DirectoryGroup && replica.Kind != "" }
		if n := r.Replicas.Total; n > 1 || (n == 1 && !s.dir.Own.Has(id)) || slices.ContainsFunc(slices.Concat(r.Led, r.Adrift), other) {
			leaderless := slices.DeleteFunc(slices.Clone(r.Adrift), func(replica Replica) bool { return replica.Leader != 0 })
			if !r.Accepted && r.Replicas.Total > len(leaderless) { // its copy of the directory may come after its replicas
				return 0, fmt.Errorf("host %d is being refilled by cluster %s", id, r.Cluster)
			}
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
		return 0, fmt.Errorf("%w: the hosts are empty, but have heard of cluster %s from a host that belongs to it, or from --cluster-id; nothing was founded. "+
			"Mount their volumes, or if that cluster is meant to be gone, stop all its hosts and empty their folders. Neither `afloat init` nor `afloat restore` takes hosts with that flag", ErrRefused, begun)
	}
	return begun, nil
}

// restored returns the hosts whose replica of the fleet directory is as an import leaves it: marked as out of date,
// with entries, and without a leader.
func (s *survey) restored() []afloat.HostID {
	return slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool {
		r := s.adrift(id, DirectoryGroup)
		return r == nil || r.Standing != standingStale || r.Last.Index <= 1
	})
}

// beingFounded reports whether the empty hosts got the cluster id from a call of Init, and not from a peer.
func (s *survey) beingFounded(id afloat.ClusterID) bool {
	for _, r := range s.reports {
		if slices.Contains(r.Proposed, id) || (r.Cluster == id && r.Accepted) {
			return true
		}
	}
	return false
}

// proposedIDs holds the cluster ids that calls of Init have proposed to this host. It is kept only in memory.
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

func (p *proposedIDs) all() []afloat.ClusterID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.ids)
}

func (s *survey) otherClusters() error {
	for _, id := range sortedKeys(s.down) {
		if errors.Is(s.down[id], errOtherCluster) {
			return fmt.Errorf("%w: %w; nothing was founded", ErrRefused, s.down[id])
		}
	}
	return nil
}

// joinNew makes this host part of the cluster that Init is bootstrapping, and accepts its store. It adopts the id
// first, so that a store which has meanwhile joined another cluster is not accepted.
func (a *Agent) joinNew(ctx context.Context, o order) error {
	if err := a.checkBoot(ctx, o); err != nil {
		return err
	}
	if err := a.host.Join(o.ClusterID); err != nil {
		return err
	}
	if a.newest().Version == 0 { // A cluster has no other build to compare its first one with.
		if err := a.admitBuild(ctx, false, noGroup); err != nil {
			return err
		}
	}
	return a.host.Accept(ctx)
}

func (a *Agent) initialize(ctx context.Context, o order) error { return a.foundDirectory(ctx, o, nil) }

// foundDirectory bootstraps the fleet directory's group. Its first state is restored, which comes from a backup, or is
// made from the cluster file if restored is nil. It checks that all hosts of its own cluster file are empty, since the
// operator's file may list only some of them.
func (a *Agent) foundDirectory(ctx context.Context, o order, restored *Directory) error {
	if a.newest().Version > 0 {
		return nil
	}
	if err := a.checkBoot(ctx, o); err != nil {
		return err
	}
	draft := a.options.Cluster.draft()
	if draft == nil {
		var err error
		if draft, err = a.client.newestOf(ctx, a.sources(nil, true)); err != nil {
			return err
		}
	}
	s := newSurvey(draft)
	s.ask(ctx, a.client, draft.Hosts, callTimeout)
	a.client.Close() // it has no further use for a connection to every host
	if _, err := s.checkEmpty(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout) // so that Init surveys again, and can name a host that has stopped
	defer cancel()
	a.meetPeers(draft)
	if err := a.create(ctx, draft.Own, directoryKind); err != nil {
		return err
	}
	first := cmp.Or(restored, draft).next()
	first.ClusterID, first.Own.Founded = a.host.ClusterID(), restored == nil
	_, err := a.propose(ctx, command{Op: opFound, Directory: first})
	return err
}
