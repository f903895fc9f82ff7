package fleet

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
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
	// Equal means that every voter and read-only replica gave a checksum, and all the same one.
	Equal    bool              `json:"equal"`
	Replicas []ReplicaChecksum `json:"replicas"`
}

// ReplicaChecksum is one replica's SHA-256 in hexadecimal, or else why there is none.
type ReplicaChecksum struct {
	Host     afloat.HostID `json:"host"`
	Index    uint64        `json:"index"`
	Checksum string        `json:"checksum,omitempty"`
	Error    string        `json:"error,omitempty"`
	// ByKind means that the kind's own Checksum was hashed, and not a snapshot. Build is the host's release and build, or "" on f88932a2.
	ByKind bool   `json:"by_kind,omitempty"`
	Build  string `json:"build,omitempty"`
	// OnProbation is [Report.OnProbation].
	OnProbation bool `json:"on_probation,omitempty"`
	// Returned means that the host has come back from another build, and may have a state which that build has computed.
	Returned bool `json:"returned,omitempty"`
	// Waived means that the host was rolled with [Rollout.NoCompare], so that it is compared only with others that were.
	Waived bool `json:"waived,omitempty"`
	// Results are as in [status.Checksum]. [Client.Checksum] leaves them out.
	Results []status.ResultMark `json:"results,omitempty"`
}

// Differ reports whether two replicas gave different checksums.
func (c Checksums) Differ() bool {
	given := slices.DeleteFunc(slices.Clone(c.Replicas), func(r ReplicaChecksum) bool { return r.Checksum == "" })
	return slices.ContainsFunc(given, func(r ReplicaChecksum) bool { return r.Checksum != given[0].Checksum })
}

// errMissed means that a replica was busy with a snapshot at the index of a checksum.
var errMissed = errors.New("it missed the checksum")

// Checksum has each voter and read-only replica of a group hash its state at one index, while the group serves. See [afloat.Group.Checksum] for what
// is hashed. It fails only if the group has no leader: a replica that gives no checksum has its reason in the result.
func (c *Client) Checksum(ctx context.Context, group afloat.GroupID) (Checksums, error) {
	_, p, err := c.surveyGroup(ctx, group)
	if err != nil {
		return Checksums{}, err
	}
	var sums Checksums
	err = c.insist(ctx, c.patience, func() (err error) {
		sums, err = c.checksumOnce(ctx, p)
		return err
	})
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

func (c *Client) checksumOnce(ctx context.Context, p Placement) (Checksums, error) {
	sums := Checksums{Group: p.Group}
	st, err := c.leaderOf(ctx, p.Group, p.Hosts)
	if err != nil {
		return sums, fmt.Errorf("%s: %w", groupName(p.Group), err)
	}
	var errs []error
	voters := briefly(&st).Voters
	hosts := slices.Concat(slices.Sorted(slices.Values(voters)), except(c.known.Load().ReadOnlyHosts(p.Group), voters...))
	if sums.Replicas, errs, err = c.gatherChecksums(ctx, p.Group, st.Leader, hosts, false); err != nil {
		return sums, err
	}
	err = errors.Join(errs...)
	sums.Index, sums.Equal = sums.Replicas[0].Index, err == nil && !sums.Differ()
	if errors.Is(err, errMissed) && !sums.Differ() {
		return sums, errMissed
	}
	return sums, nil
}

// gatherChecksums has a leader start a checksum, and returns the answer or the error of each of some hosts.
//
// With results, the first host is asked first, although all of them hash at once. The others then send only the marks
// that it can share, and are not waited for much longer than it took.
func (c *Client) gatherChecksums(ctx context.Context, group afloat.GroupID, leader afloat.HostID, hosts []afloat.HostID, results bool,
) ([]ReplicaChecksum, []error, error) {
	path, timeout := "/v1/group/checksum", checksumTimeout+callTimeout
	ask := func(id afloat.HostID, index uint64, timeout time.Duration) (answer ReplicaChecksum, err error) {
		h, err := c.find(ctx, id)
		if err == nil {
			err = c.call(ctx, h, timeout, path, checksumRequest{Group: group, Index: index}, &answer)
		}
		if answer.Host = id; err != nil {
			answer = ReplicaChecksum{Host: id, Index: index, Error: err.Error()}
		}
		return answer, err
	}
	began := time.Now()
	started, err := ask(leader, 0, 2*callTimeout)
	if err != nil {
		return nil, nil, err
	}
	sums, errs, asked := make([]ReplicaChecksum, len(hosts)), make([]error, len(hosts)), 0
	if results { // A host of f88932a2 would refuse another field in the body, but it ignores the query.
		path += "?results_from="
		if sums[0], errs[0] = ask(hosts[0], started.Index, timeout); errs[0] != nil {
			return nil, nil, errs[0]
		}
		from := started.Index + 1
		if len(sums[0].Results) > 0 {
			from = sums[0].Results[0].Index
		}
		path, timeout, asked = path+strconv.FormatUint(from, 10), min(timeout, callTimeout+4*time.Since(began)), 1
	}
	fanOut(len(hosts)-asked, func(i int) { sums[asked+i], errs[asked+i] = ask(hosts[asked+i], started.Index, timeout) })
	return sums, errs, nil
}

// checksumTimeout is how long a replica may take to hash its state. It is below the admin API's writeTimeout.
const checksumTimeout = 100 * time.Second

// checksumRequest asks a replica for its checksum at Index. Without one, it asks the leader to start a checksum, and for its index.
type checksumRequest struct {
	Group afloat.GroupID `json:"group"`
	Index uint64         `json:"index,omitzero"`
}

// readChecksumRequest refuses a host that is no member of the group, since the hash of a result says something about that result.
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
	if req.Index == 0 {
		index, err := g.StartChecksum(ctx)
		return ReplicaChecksum{Host: a.self.ID, Index: index}, err
	}
	sum, err := g.ChecksumWithResults(ctx, req.Index)
	if errors.Is(err, afloat.ErrBusy) {
		err = fmt.Errorf("%w: %w", errMissed, err)
	}
	answer := ReplicaChecksum{Host: a.self.ID, Index: req.Index, Checksum: hex.EncodeToString(sum.State[:]), ByKind: sum.ByKind}
	answer.Build, answer.OnProbation, answer.Waived = a.identity, a.probation.on.Load(), a.isWaived()
	answer.Returned = a.probation.touched.Load()
	if query := r.URL.Query(); query.Has("results_from") {
		from, _ := strconv.ParseUint(query.Get("results_from"), 10, 64) // Without a number it means all.
		answer.Results = slices.DeleteFunc(sum.Results, func(m status.ResultMark) bool { return m.Index < from })
	}
	return answer, err
}
