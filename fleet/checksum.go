package fleet

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/afloat-raft/afloat"
)

// Checksums compares the states of a group's replicas at one index.
type Checksums struct {
	Group afloat.GroupID `json:"group"`
	Index uint64         `json:"index"`
	// Equal means that every voter gave a checksum, and all the same one.
	Equal    bool              `json:"equal"`
	Replicas []ReplicaChecksum `json:"replicas"`
}

// ReplicaChecksum is one replica's SHA-256 in hexadecimal, or else why there is none.
type ReplicaChecksum struct {
	Host     afloat.HostID `json:"host"`
	Index    uint64        `json:"index"`
	Checksum string        `json:"checksum,omitempty"`
	Error    string        `json:"error,omitempty"`
}

// Differ reports whether two replicas gave different checksums.
func (c Checksums) Differ() bool {
	given := slices.DeleteFunc(slices.Clone(c.Replicas), func(r ReplicaChecksum) bool { return r.Checksum == "" })
	return slices.ContainsFunc(given, func(r ReplicaChecksum) bool { return r.Checksum != given[0].Checksum })
}

// errMissed means that a replica was busy with a snapshot at the index of a checksum.
var errMissed = errors.New("it missed the checksum")

// Checksum has each voter of a group hash its state at one index, while the group serves. See [afloat.Group.Checksum] for what
// is hashed. It fails only if the group has no leader: a replica that gives no checksum has its reason in the result.
func (c *Client) Checksum(ctx context.Context, group afloat.GroupID) (Checksums, error) {
	s, err := c.surveyAll(ctx)
	if err != nil {
		return Checksums{}, err
	}
	p, ok := s.dir.placement(group)
	if !ok {
		p = Placement{Group: group, Hosts: s.unlistedGroups()[group]}
	}
	if len(p.Hosts) == 0 {
		return Checksums{}, fmt.Errorf("%w: the fleet has no group %d", ErrRefused, group)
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

func (c *Client) checksumOnce(ctx context.Context, p Placement) (Checksums, error) {
	sums := Checksums{Group: p.Group}
	ask := func(id afloat.HostID, index uint64) (answer ReplicaChecksum, err error) {
		h, err := c.find(ctx, id)
		if err == nil {
			err = c.call(ctx, h, orderTimeout+callTimeout, "/v1/group/checksum", checksumRequest{Group: p.Group, Index: index}, &answer)
		}
		return answer, err
	}
	st, err := c.leaderOf(ctx, p.Group, p.Hosts)
	if err != nil {
		return sums, fmt.Errorf("%s: %w", groupName(p.Group), err)
	}
	started, err := ask(st.Leader, 0)
	if err != nil {
		return sums, err
	}
	voters := slices.Sorted(slices.Values(briefly(&st).Voters))
	sums.Index, sums.Replicas = started.Index, make([]ReplicaChecksum, len(voters))
	errs := make([]error, len(voters))
	fanOut(len(voters), func(i int) {
		if sums.Replicas[i], errs[i] = ask(voters[i], sums.Index); errs[i] != nil {
			sums.Replicas[i] = ReplicaChecksum{Host: voters[i], Index: sums.Index, Error: errs[i].Error()}
		}
	})
	err = errors.Join(errs...)
	sums.Equal = err == nil && !sums.Differ()
	if errors.Is(err, errMissed) && !sums.Differ() {
		return sums, errMissed
	}
	return sums, nil
}

// checksumRequest asks a replica for its checksum at Index. Without one, it asks the leader to start a checksum, and for its index.
type checksumRequest struct {
	Group afloat.GroupID `json:"group"`
	Index uint64         `json:"index,omitzero"`
}

func (a *Agent) serveChecksum(r *http.Request) (any, error) {
	var req checksumRequest
	if err := readBody(r, maxOrderBytes, &req); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), orderTimeout)
	defer cancel()
	g := a.host.Group(req.Group)
	if req.Index == 0 {
		index, err := g.StartChecksum(ctx)
		return ReplicaChecksum{Host: a.self.ID, Index: index}, err
	}
	sum, err := g.Checksum(ctx, req.Index)
	if errors.Is(err, afloat.ErrBusy) {
		err = fmt.Errorf("%w: %w", errMissed, err)
	}
	return ReplicaChecksum{Host: a.self.ID, Index: req.Index, Checksum: hex.EncodeToString(sum)}, err
}
