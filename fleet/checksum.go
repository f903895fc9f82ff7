package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/status"
)

// Checksums compares the states of a group's replicas at one index.
type Checksums struct {
	Group afloat.GroupID `json:"group"`
	Index uint64         `json:"index"`
	// Equal means that every voter and learner gave a checksum, and all the same one.
	Equal    bool              `json:"equal"`
	Replicas []ReplicaChecksum `json:"replicas"`
}

// ReplicaChecksum is one replica's SHA-256 in hexadecimal, or else why there is none.
type ReplicaChecksum struct {
	Host     afloat.HostID `json:"host"`
	Index    uint64        `json:"index"`
	Checksum string        `json:"checksum,omitempty"`
	Error    string        `json:"error,omitempty"`
	// ByKind means that the output of the state machine's own Checksum method was hashed, and not a snapshot. Build is
	// the host's release and build, or "" on version 0.0.6.
	ByKind bool   `json:"by_kind,omitempty"`
	Build  string `json:"build,omitempty"`
	// OnProbation means that the host's build is not admitted, so that it neither leads nor answers. Inherited means
	// that the build is admitted, but this replica has not matched since the build took over the store.
	OnProbation bool `json:"on_probation,omitempty"`
	Inherited   bool `json:"inherited,omitempty"`
	// Disputed means that the replica is in a dispute, in which it is unknown which of the group's states is right.
	Disputed bool `json:"disputed,omitempty"`
	// Returned means that the host was rolled back from another build, and may hold a state which that build
	// computed.
	Returned bool `json:"returned,omitempty"`
	// Original means that the replica is known to have received no snapshot from a peer during the open rollout.
	// Teacher is a peer from which it has received one.
	Original bool          `json:"original,omitempty"`
	Teacher  afloat.HostID `json:"teacher,omitempty"`
	// Waived means that the host was rolled with [Rollout.NoCompare], so that it is compared only with others that were.
	Waived bool `json:"waived,omitempty"`
	// Varies means that equal states of the group's state machine may give different snapshots
	// ([afloat.Kind.SnapshotsVary]), so a difference in the checksum proves nothing.
	Varies bool `json:"varies,omitempty"`
}

// markedChecksum is a host's full reply to a request for a checksum. It adds the hashes of command results, as in
// [status.Checksum].
type markedChecksum struct {
	ReplicaChecksum
	Results []status.ResultMark `json:"results,omitempty"`
	// Replies are sent only if they are asked for: see replies.go.
	Replies []status.Reply `json:"replies,omitempty"`
	// Quick is [status.Checksum.Quick] in hexadecimal, if a plan has asked for it. Checksum may then be empty. HeedsPlans
	// is false up to version 0.1.0.
	Quick      string `json:"quick,omitempty"`
	HeedsPlans bool   `json:"heeds_plans,omitempty"`
}

// Differ reports whether two replicas gave different checksums.
func (c Checksums) Differ() bool {
	given := slices.DeleteFunc(slices.Clone(c.Replicas), func(r ReplicaChecksum) bool { return r.Checksum == "" })
	return slices.ContainsFunc(given, func(r ReplicaChecksum) bool { return r.Checksum != given[0].Checksum })
}

// errMissed means that a replica was busy with a snapshot at the index of a checksum.
var errMissed = errors.New("it missed the checksum")

// Checksum has each voter and learner of a group hash its state at one index, while the group serves. See [afloat.Group.Checksum] for what
// is hashed. It fails only if the group has no leader: a replica that gives no checksum has its reason in the result.
// If the replicas differ, the fleet is not healthy until another call has found them equal.
func (c *Client) Checksum(ctx context.Context, group afloat.GroupID) (Checksums, error) {
	s, p, err := c.surveyGroup(ctx, group)
	if err != nil {
		return Checksums{}, err
	}
	sums, err := c.compare(ctx, s, p, false)
	if errors.Is(err, errMissed) && ctx.Err() == nil {
		return sums, nil
	}
	return sums, err
}

// surveyGroup surveys the fleet, and finds the hosts of a group, whether or not the directory lists it.
func (c *Client) surveyGroup(ctx context.Context, group afloat.GroupID) (*survey, Placement, error) {
	s, err := c.surveyAll(ctx)
	if err != nil {
		return nil, Placement{}, err
	}
	p, ok := s.dir.placement(group)
	if !ok {
		p = Placement{Group: group, Hosts: s.unlistedGroups()[group]}
	}
	if len(p.Hosts) == 0 {
		return nil, p, fmt.Errorf("%w: the fleet has no group %d", ErrRefused, group)
	}
	return s, p, nil
}

// compare collects a group's checksums, and tells its voters the outcome. With needsAll, it is an error if a replica
// gives no checksum, unless the others already differ.
//
// A replica abandons only a few snapshots in a row in favor of checksums, and then misses every checksum until it has
// finished a snapshot. Quick retries would keep some replica of a busy group in that state. So the pause after a miss
// doubles, until it is long enough for all replicas to finish.
func (c *Client) compare(ctx context.Context, s *survey, p Placement, needsAll bool) (Checksums, error) {
	limit := c.checksumPatience(needsAll)
	start := time.Now()
	sums, err := c.checksumFromLeader(ctx, s.leads[p.Group], p, needsAll)
	for pause := 50 * time.Millisecond; errors.Is(err, errMissed) && time.Since(start) < limit; pause *= 2 {
		c.waiting(start, fmt.Errorf("a replica of %s is busy with a snapshot", groupName(p.Group)))
		if err := sleep(ctx, min(pause, limit-time.Since(start))); err != nil {
			return sums, err
		}
		for _, r := range sums.Replicas {
			p = p.with(r.Host)
		}
		sums, err = c.checksumFromLeader(ctx, nil, p, needsAll)
	}
	c.tellVoters(ctx, s, sums)
	return sums, err
}

// checksumPatience is how long to wait for a replica that is busy or still hashing. It is longer with needsAll, since
// committing a rollout needs every checksum.
func (c *Client) checksumPatience(needsAll bool) time.Duration {
	if needsAll {
		return restlessFactor * c.patience
	}
	return c.patience
}

// checksumFromLeader finds the group's leader and collects the checksums. It retries for [ClientOptions.Patience],
// except after errMissed. lead is the last known leader, or nil.
func (c *Client) checksumFromLeader(ctx context.Context, lead *Replica, p Placement, needsAll bool) (sums Checksums, err error) {
	var missed error
	err = c.insist(ctx, c.patience, func() (err error) {
		if lead == nil { // The hosts' whole reports would cost as much as they have groups, for each group.
			st, err := c.leaderWithin(ctx, c.reportTimeout(), p.Group, p.Hosts)
			if err != nil {
				return errors.New(groupName(p.Group) + " has no leader")
			}
			lead = new(briefly(&st))
		}
		for _, id := range lead.Voters {
			p = p.with(id)
		}
		if sums, err = c.checksumOnce(ctx, lead, c.checksumPatience(needsAll), needsAll); errors.Is(err, errMissed) {
			missed = err
			return nil
		}
		lead = nil // the leader may change before the next try
		if i := slices.IndexFunc(sums.Replicas, func(r ReplicaChecksum) bool { return r.Error != "" }); i >= 0 && needsAll && !sums.Differ() {
			return errors.New(sums.Replicas[i].Error)
		}
		return err
	})
	return sums, cmp.Or(err, missed)
}

// checksumOnce asks every member for a checksum. With quick, those are no SHA-256s unless they differ.
func (c *Client) checksumOnce(ctx context.Context, lead *Replica, patience time.Duration, quick bool) (Checksums, error) {
	sums, members := Checksums{Group: lead.Group}, slices.Sorted(slices.Values(lead.members()))
	query := url.Values{}
	if quick {
		query = c.planFor(members)
	}
	ask := func(id afloat.HostID, index uint64) (answer markedChecksum, err error) {
		h, err := c.find(ctx, id)
		if err != nil {
			return noChecksum(id, index, err), err
		}
		for start := time.Now(); ; { // a large state takes longer to hash than one request may last
			answer, err = c.askChecksum(ctx, h, checksumTimeout+callTimeout, query, checksumRequest{Group: lead.Group, Index: index})
			if !errors.Is(err, errSlow) || time.Since(start) >= patience {
				return answer, err
			}
			c.waiting(start, fmt.Errorf("host %d has no checksum of %s yet", id, groupName(lead.Group)))
		}
	}
	started, err := ask(lead.Leader, 0)
	if err != nil {
		return sums, err
	}
	answers, errs := make([]markedChecksum, len(members)), make([]error, len(members))
	fanOut(len(members), func(i int) { answers[i], errs[i] = ask(members[i], started.Index) })
	comparable := toOneKind(answers)
	for _, answer := range answers {
		sums.Replicas = append(sums.Replicas, answer.ReplicaChecksum)
	}
	if quick && (!comparable || sums.Differ()) {
		return c.checksumOnce(ctx, lead, patience, false)
	}
	err = errors.Join(errs...)
	sums.Index, sums.Equal = sums.Replicas[0].Index, err == nil && !sums.Differ()
	if errors.Is(err, errMissed) && !sums.Differ() {
		return sums, errMissed
	}
	return sums, nil
}

// askChecksum sends a host a request for a checksum. If that fails, the answer has only the error. All that is newer than
// version 0.0.6 goes in the query, which a host ignores if it does not know it, whereas it would refuse another field in
// the body.
func (c *Client) askChecksum(ctx context.Context, h Host, timeout time.Duration, query url.Values, req checksumRequest) (answer markedChecksum, err error) {
	path := url.URL{Path: "/v1/group/checksum", RawQuery: query.Encode()}
	if err := c.call(ctx, h, timeout, path.String(), req, &answer); err != nil {
		return noChecksum(h.ID, req.Index, err), err
	}
	c.heedsPlans.Store(h.ID, answer.HeedsPlans)
	answer.Host = h.ID
	return answer, nil
}

func noChecksum(host afloat.HostID, index uint64, err error) markedChecksum {
	return markedChecksum{ReplicaChecksum: ReplicaChecksum{Host: host, Index: index, Error: err.Error()}}
}

// gatherChecksums has the leader start a checksum, and returns each host's answer or error, with the hashes of command
// results. With quick, only those hosts hash, and the sums may be of two kinds: see [toOneKind].
//
// hosts[0] is asked first, although all hosts hash at the same time. The other hosts send only the hashes for entries
// that hosts[0] also covers, and their timeout is scaled to the time that it took.
func (c *Client) gatherChecksums(ctx context.Context, group afloat.GroupID, leader afloat.HostID, hosts []afloat.HostID, quick, replies bool,
) ([]markedChecksum, []error, error) {
	query, timeout := url.Values{}, checksumTimeout+callTimeout
	if quick {
		query = c.planFor(hosts)
	}
	ask := func(id afloat.HostID, index uint64, timeout time.Duration) (markedChecksum, error) {
		h, err := c.find(ctx, id)
		if err != nil {
			return noChecksum(id, index, err), err
		}
		return c.askChecksum(ctx, h, timeout, query, checksumRequest{Group: group, Index: index})
	}
	began := time.Now()
	started, err := ask(leader, 0, 2*callTimeout)
	if err != nil {
		return nil, nil, err
	}
	sums, errs := make([]markedChecksum, len(hosts)), make([]error, len(hosts))
	if query.Set("results_from", ""); replies {
		query.Set("replies", "")
	}
	if sums[0], errs[0] = ask(hosts[0], started.Index, timeout); errs[0] != nil {
		return nil, nil, errs[0]
	}
	from := started.Index + 1
	if len(sums[0].Results) > 0 {
		from = sums[0].Results[0].Index
	}
	query.Set("results_from", strconv.FormatUint(from, 10))
	timeout = min(timeout, callTimeout+4*time.Since(began))
	fanOut(len(hosts)-1, func(i int) { sums[1+i], errs[1+i] = ask(hosts[1+i], started.Index, timeout) })
	return sums, errs, nil
}

// checksumTimeout is how long a replica may take to hash its state. It is below the admin API's writeTimeout.
const checksumTimeout = 100 * time.Second

// checksumRequest asks a replica for its checksum at Index. If Index is 0, it asks the leader to start a checksum and
// return its index.
type checksumRequest struct {
	Group afloat.GroupID `json:"group"`
	Index uint64         `json:"index,omitzero"`
}

// readChecksumRequest decodes a request for a checksum. Apart from operators, it admits only members of the group,
// since the hash of a result leaks information about that result.
func (a *Agent) readChecksumRequest(r *http.Request) (req checksumRequest, err error) {
	if err := readBody(r, maxOrderBytes, &req); err != nil {
		return req, err
	}
	caller, err := a.caller(r)
	if err != nil || caller.Role == certs.Operator {
		return req, err
	}
	st, err := a.host.Group(req.Group).Status(r.Context())
	if err == nil && !slices.ContainsFunc(st.Members, func(m afloat.MemberStatus) bool { return caller.Role == certs.Host && m.Host == caller.Host }) {
		err = fmt.Errorf("%w: %s holds no replica of %s", ErrDenied, caller, groupName(req.Group))
	}
	return req, err
}

func (a *Agent) serveChecksum(r *http.Request) (any, error) {
	req, err := a.readChecksumRequest(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), checksumTimeout)
	defer cancel()
	g := a.host.Group(req.Group)
	plan, planned, err := readPlan(r.URL.Query())
	if err != nil {
		return nil, err
	}
	if req.Index == 0 {
		started := markedChecksum{ReplicaChecksum: ReplicaChecksum{Host: a.self.ID}, HeedsPlans: true}
		if planned {
			started.Index, err = g.StartPlannedChecksum(ctx, plan)
		} else {
			started.Index, err = g.StartChecksum(ctx)
		}
		return started, err
	}
	sum, err := g.ChecksumWithResults(ctx, req.Index)
	if err == nil && !planned && inHex(sum.State[:]) == "" { // The caller would take the missing SHA-256 for a value.
		err = fmt.Errorf("%w: entry %d has asked this replica for no SHA-256; start another checksum", errMissed, req.Index)
	} else if errors.Is(err, afloat.ErrBusy) {
		err = fmt.Errorf("%w: %w", errMissed, err)
	} else if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w; if its state is large, give a longer patience: %w", errSlow, err)
	}
	answer := markedChecksum{ReplicaChecksum: ReplicaChecksum{Host: a.self.ID, Index: req.Index, Checksum: inHex(sum.State[:]), ByKind: sum.ByKind}}
	answer.Quick, answer.HeedsPlans = inHex(sum.Quick[:]), true
	record := a.probation.read()
	answer.Build, answer.Waived, answer.Returned = a.identity, record.Waived, record.Returned
	answer.OnProbation, answer.Inherited = !record.Admitted && req.Group != DirectoryGroup, record.Admitted && !record.covers(req.Group)
	answer.Disputed = slices.Contains(a.disputes.read(), req.Group)
	if st, err := g.Status(ctx); err == nil {
		answer.Original, answer.Teacher = a.lineage.of(&st)
		answer.Varies = a.declaresVaryingSnapshots(st.Kind)
	}
	if r.URL.Query().Has("replies") {
		answer.Replies = sum.Replies
	}
	if query := r.URL.Query(); query.Has("results_from") {
		from, _ := strconv.ParseUint(query.Get("results_from"), 10, 64) // Without a number it means all.
		answer.Results = slices.DeleteFunc(sum.Results, func(m status.ResultMark) bool { return m.Index < from })
	}
	return answer, err
}
