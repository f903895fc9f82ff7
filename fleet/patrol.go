package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// The patrol is a background comparison. Even outside rollouts, each host compares the replicas of the groups that it
// leads, one group after another. That finds corruption, and nondeterministic code. A host never trusts another host's
// claim that it has diverged. It can only be asked to compare the group itself, and quarantines only its own replica.

const (
	defaultCompareInterval = 10 * time.Minute
	// The wait after a comparison is this many times as long as the comparison took, and at least a second.
	patrolIdleFactor = 500
)

// patrol keeps comparing the replicas of the groups that this host leads, until the agent stops.
func (a *Agent) patrol() {
	interval := cmp.Or(a.options.CompareInterval, defaultCompareInterval)
	if interval < 0 {
		return
	}
	for pause := min(interval, time.Minute); sleep(a.ctx, pause/2+rand.N(pause)) == nil; {
		groups := a.findings.unsettled(*a.diverged.groups.Load())
		for _, p := range a.newest().HeldBy(a.self.ID) {
			if p.Group != DirectoryGroup && len(p.Hosts) >= 3 && a.host.Group(p.Group).Leader() == a.self.ID {
				groups = append(groups, p.Group)
			}
		}
		rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] }) // A host with many groups may restart before it finishes a pass.
		for _, group := range groups {
			began := time.Now()
			_, err := a.compareOwn(a.ctx, group, onPatrol)
			took := time.Since(began)
			if err != nil {
				a.log.Debug("a group's replicas could not be compared", "group", group, "err", err)
			}
			// The pause is capped at interval. A comparison that only waited for a dead peer used no CPU, and must not
			// delay the next one for hours.
			if sleep(a.ctx, max(interval/time.Duration(len(groups)), min(interval, max(time.Second, patrolIdleFactor*took)))) != nil {
				return
			}
		}
	}
}

// occasion is the reason why a host compares a group without a controller.
type occasion uint8

const (
	onPatrol occasion = iota // The host also asks the other diverged replicas to compare the group.
	forAPeer
	forAPeersRecord // A peer has added the group to its record of differing groups, or removed it.
	forProbation    // The replica has yet to match: see matching.go.
)

// promisesEqualBytes reports whether a type of state machine declares that equal states give equal checksums. Without
// that, a replica's checksum may differ merely because it has restarted.
func (a *Agent) promisesEqualBytes(kind string) bool {
	return slices.ContainsFunc(a.config.Kinds, func(k afloat.Kind) bool { return k.Name == kind && (k.EqualSnapshots || k.Checksum != nil) })
}

func (a *Agent) declaresVaryingSnapshots(kind string) bool {
	return slices.ContainsFunc(a.config.Kinds, func(k afloat.Kind) bool { return k.Name == kind && k.SnapshotsVary })
}

// ownComparer returns a comparer for this host's replicas. It leaves out the other hosts whose builds are not admitted,
// since a controller may have been told not to compare them.
func (a *Agent) ownComparer() *comparer {
	comparer := a.client.comparerFor(a.self.ID)
	comparer.skipsProbation = true
	return comparer
}

// compareOwn compares one of this host's groups, and quarantines its own replica if that has diverged. It returns no
// comparison if the replica is already quarantined, or if the host waits for a controller to compare it.
func (a *Agent) compareOwn(ctx context.Context, group afloat.GroupID, why occasion) (*comparison, error) {
	if a.awaitsController(a.newest()) {
		return nil, nil //nolint:nilnil // as for a quarantined replica
	}
	return a.compareOwnBy(ctx, a.ownComparer(), group, why)
}

func (a *Agent) compareOwnBy(ctx context.Context, comparer *comparer, group afloat.GroupID, why occasion) (*comparison, error) {
	own, orders := a.host.Group(group), a.setAsideOrders.Load()
	st, err := own.Status(ctx)
	if err != nil || st.Diverged != "" {
		return nil, err
	}
	view := briefly(&st)
	c, err := comparer.compare(ctx, Placement{Group: group, Hosts: view.members()}, &view)
	if err != nil {
		return nil, err
	}
	if a.setAsideOrders.Load() != orders {
		return nil, fmt.Errorf("host %d was told to set a replica aside meanwhile, so the state that it has compared may be gone", a.self.ID)
	}
	// A difference in a state that has yet to match is never put down to chance. Rebuilding that replica from a peer
	// costs little, and such a state may itself be why another group's replicas differ.
	if why != forProbation {
		if a.findings.discountChance(c); c.state.agreement > incomparable && !a.promisesEqualBytes(c.kind) {
			c.state = verdict{agreement: incomparable}
		}
	}
	v := c.worst()
	if c.blames(a.self.ID) && !a.probation.read().Admitted {
		a.noteCaught() // A refill, or a state that is right again by chance, must not make the build look sound.
	}
	settled := v.agreement == diverged && (why != forAPeersRecord || len(except(v.dissenters, a.self.ID)) == 0)
	for _, id := range v.dissenters {
		if v.agreement == diverged && id != a.self.ID && why == onPatrol && a.client.askToCompare(ctx, id, group, forAPeer) != nil {
			settled = false
		}
	}
	if a.findings.update(c, settled); v.agreement == diverged && slices.Contains(v.dissenters, a.self.ID) {
		err = own.SetStateAside(ctx, c.String())
	}
	wasRecorded := slices.Contains(*a.diverged.groups.Load(), group)
	err = cmp.Or(err, a.heedDispute(ctx, c, err == nil), a.recordComparison(ctx, c, settled && err == nil)) // even after a failure
	if why == onPatrol && (wasRecorded && v.agreement == agreed || v.agreement >= disputed && !settled) {
		for _, id := range except(sortedKeys(c.builds), a.self.ID) { // Have the peers update their records too, since this host may be down when one is needed.
			_ = retry(ctx, callTimeout, func() error { return a.client.askToCompare(ctx, id, group, forAPeersRecord) })
		}
	}
	return c, err
}

func (c *Client) askToCompare(ctx context.Context, id afloat.HostID, group afloat.GroupID, why occasion) error {
	h, err := c.find(ctx, id)
	if err != nil {
		return err
	}
	path := "/v1/group/compare"
	if why == forAPeersRecord {
		path += "?record"
	}
	return c.call(ctx, h, writeTimeout, path, checksumRequest{Group: group}, nil)
}

func (a *Agent) serveCompare(r *http.Request) (any, error) {
	req, err := a.readChecksumRequest(r)
	if err != nil {
		return nil, err
	}
	if !a.comparing.CompareAndSwap(false, true) {
		return nil, fmt.Errorf("host %d is comparing another group", a.self.ID)
	}
	defer a.comparing.Store(false)
	why := forAPeer
	if r.URL.Query().Has("record") {
		why = forAPeersRecord
	}
	_, err = a.compareOwn(r.Context(), req.Group, why)
	return "ok", err
}
