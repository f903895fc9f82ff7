package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

// This file makes the groups of the kinds that have [Cuts] pass a backup's cut at one moment. The cut alone keeps only
// the messages between groups consistent. A client that writes to one group, and then to another, could still have only
// its second write in the backup. So every leader holds new writes from before the cut begins until its group has
// passed it: see [afloat.WriteHold].

const (
	// A hold ends by itself after its limit, as when the backup is killed or frozen. The limit begins at leastHoldLimit,
	// and doubles up to mostHoldLimit while attempts fail.
	leastHoldLimit, mostHoldLimit = 500 * time.Millisecond, 2 * time.Second
	// passesAtOnce is how many groups of one host pass a cut at a time.
	passesAtOnce = 1024
)

// momentRequest is the body of the requests that fix a backup's moment, and of their replies.
type momentRequest struct {
	Hold  uint64        `json:"hold,string,omitzero"`
	Limit time.Duration `json:"limit_ns,omitzero"`
	// Kinds has, in a reply, the kinds that have [Cuts]. Groups has the groups that the host holds, or has made pass the
	// cut, with their kinds.
	Kinds  []string                  `json:"kinds,omitzero"`
	Groups map[afloat.GroupID]string `json:"groups,omitzero"`
	// Cuts has the number of each kind's cut. Failure is, in a reply, why some group has not passed it.
	Cuts    map[string]uint64 `json:"cuts,omitzero"`
	Failure string            `json:"failure,omitzero"`
}

// momentPart has a host's latest hold, and the backup's id for it.
type momentPart struct {
	mu   sync.Mutex
	hold *afloat.WriteHold
	id   uint64
}

// holdWrites holds the groups that this host leads, if req.Hold is not 0. It names the kinds in either case.
func (a *Agent) holdWrites(ctx context.Context, req *momentRequest) error {
	if req.Kinds = sortedKeys(a.options.Cuts); req.Hold == 0 {
		return nil
	}
	hold, err := a.host.HoldWrites(ctx, min(req.Limit, mostHoldLimit), req.Kinds...)
	if err != nil {
		return err
	}
	a.moment.mu.Lock()
	defer a.moment.mu.Unlock()
	a.moment.hold, a.moment.id, req.Groups = hold, req.Hold, hold.Kinds
	return nil
}

// passCuts has each held group pass its kind's cut, and ends the hold.
func (a *Agent) passCuts(ctx context.Context, req *momentRequest) error {
	a.moment.mu.Lock()
	hold, id := a.moment.hold, a.moment.id
	a.moment.mu.Unlock()
	if hold == nil || id != req.Hold {
		return errors.New("the host has restarted, or another backup has held its writes since")
	}
	defer hold.End()
	ctx, cancel := context.WithTimeout(ctx, 2*req.Limit)
	defer cancel()
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(passesAtOnce)
	req.Groups = map[afloat.GroupID]string{}
	for group, kind := range hold.Kinds {
		if req.Cuts[kind] == 0 {
			continue
		}
		all.Go(func() error {
			err := a.options.Cuts[kind].Pass(ctx, group, req.Cuts[kind])
			if err == nil {
				err = hold.Release(ctx, group)
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				req.Groups[group] = kind
			}
			return err
		})
	}
	if err := all.Wait(); err != nil { // That group may have another leader, which has held it.
		req.Failure = err.Error()
	}
	return nil
}

// fixMoment begins the cuts of the kinds that have [Cuts], and has all of their groups pass those at one moment. It does
// nothing if one of those groups can be led only by a host of version 0.1.0, which cannot hold writes.
func (b *backupRun) fixMoment(ctx context.Context) error {
	limit := leastHoldLimit
	return b.insist(ctx, b.patience, func() error {
		if err := b.surveyAgain(ctx); err != nil {
			return final(err)
		}
		began := time.Now()
		if err := b.tryMoment(ctx, limit); err != nil {
			if len(b.cuts) > 0 {
				b.abandoned = append(b.abandoned, b.cuts)
			}
			_ = sleep(ctx, max(4*min(time.Since(began), limit), answerWait)) // Failed attempts must not keep writes waiting for most of the time.
			b.cuts, b.passed, limit = map[string]uint64{}, nil, min(2*limit, mostHoldLimit)
			return fmt.Errorf("the groups could not be captured at one moment: %w", err)
		}
		return nil
	})
}

func (b *backupRun) tryMoment(ctx context.Context, limit time.Duration) error {
	// The first call opens the connections, and finds the hosts that would only keep the others waiting.
	ready, err := b.askEach(ctx, sortedKeys(b.survey.reports), answerWait, "hold", momentRequest{})
	besideOld := errors.Is(err, errNoEndpoint)
	if len(ready) == 0 && besideOld {
		return nil
	} else if len(ready) == 0 {
		return err
	}
	var kinds []string
	for _, reply := range ready {
		kinds = append(kinds, reply.Kinds...)
	}
	if len(kinds) == 0 {
		return nil
	}
	wanted, err := b.groupsWithCuts(ctx, kinds)
	if err != nil {
		return err
	}
	if besideOld && !b.takeLeadsFromOld(ctx, wanted, ready) {
		return nil
	}
	req := momentRequest{Hold: rand.Uint64() | 1, Limit: limit}
	holds, holdErr := b.askEach(ctx, sortedKeys(ready), limit/2, "hold", req)
	beginning, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	beginErr := b.beginHeldCuts(beginning, holds, wanted)
	if beginErr == nil { // Without cuts, the next call only ends the holds.
		req.Cuts = b.cuts
	}
	passes, passErr := b.askEach(ctx, sortedKeys(holds), 2*limit+answerWait, "pass", req)
	if beginErr != nil {
		return errors.Join(beginErr, holdErr)
	}
	b.passed = map[afloat.GroupID]string{}
	for id, reply := range passes {
		if maps.Copy(b.passed, reply.Groups); reply.Failure != "" {
			passErr = errors.Join(passErr, fmt.Errorf("host %d: %s", id, reply.Failure))
		}
	}
	// A group that is added after this read has had no data before the moment, and data that moves to it brings the cut along.
	dir, err := b.Directory(ctx)
	if err != nil {
		return err
	}
	for _, p := range dir.Groups {
		if kind := dir.KindOf(p.Group); slices.Contains(kinds, kind) {
			wanted[p.Group] = kind
		}
	}
	for _, group := range sortedKeys(wanted) {
		if b.passed[group] == "" {
			return errors.Join(fmt.Errorf("group %d has had no steady leader that answers", group), passErr)
		}
	}
	return nil
}

// takeLeadsFromOld has each of the groups led by one of the hosts that can hold writes, and reports whether it has. It
// moves none unless every group has such a voter, and gives up after a few attempts, so that the backup is still taken. The
// leaderships return by themselves.
func (b *backupRun) takeLeadsFromOld(ctx context.Context, groups map[afloat.GroupID]string, canHold map[afloat.HostID]*momentRequest) bool {
	const mostAttempts = 3
	var leads []*Replica
	successor := func(lead *Replica) int {
		untried := b.survey.onProbationIn(lead.Group, lead.Voters)
		return slices.IndexFunc(lead.Voters, func(id afloat.HostID) bool { return canHold[id] != nil && !slices.Contains(untried, id) })
	}
	for group := range groups {
		switch lead := b.survey.leads[group]; {
		case lead != nil && canHold[lead.Leader] != nil:
		case lead == nil || successor(lead) < 0:
			return false
		default:
			leads = append(leads, lead)
		}
	}
	if len(leads) == 0 {
		return true
	} else if b.leadsTaken++; b.leadsTaken > mostAttempts {
		return false
	}
	errs := make([]error, len(leads))
	fanOut(len(leads), func(i int) {
		lead := leads[i]
		errs[i] = b.order(ctx, lead.Leader, "group/transfer", order{Group: lead.Group, To: lead.Voters[successor(lead)]})
	})
	return errors.Join(errs...) == nil
}

// groupsWithCuts returns the groups of the given kinds, each with its kind. It first has any that lacks a leader elect
// one, which a sleeping group does only when it is used.
func (b *backupRun) groupsWithCuts(ctx context.Context, kinds []string) (map[afloat.GroupID]string, error) {
	wanted, leaderless := map[afloat.GroupID]string{}, []Placement(nil)
	for _, p := range b.survey.groupsToSave() {
		kind, err := b.kindOf(ctx, p)
		if err != nil {
			return nil, err
		} else if !slices.Contains(kinds, kind) {
			continue
		}
		if wanted[p.Group] = kind; b.survey.leads[p.Group] == nil {
			leaderless = append(leaderless, p)
		}
	}
	return wanted, byFirstHost(ctx, leaderless, backupsAtOnce, backupsAtOnce, func(ctx context.Context, p Placement) error {
		return b.fromAny(ctx, p, func(id afloat.HostID) error { return b.ask(ctx, id, "wake", &backupRequest{Group: p.Group}) })
	})
}

// wakeGroup returns once a group has a leader with a quorum.
func (a *Agent) wakeGroup(ctx context.Context, req *backupRequest) error {
	_, err := a.host.Group(req.Group).NewSession().Prepare(ctx, afloat.Request{})
	return err
}

// beginHeldCuts begins each kind's cut on the host that holds the kind's first group.
func (b *backupRun) beginHeldCuts(ctx context.Context, holds map[afloat.HostID]*momentRequest, wanted map[afloat.GroupID]string) error {
	holders := map[afloat.GroupID]afloat.HostID{}
	for id, reply := range holds {
		for group := range reply.Groups {
			holders[group] = id
		}
	}
	for _, group := range sortedKeys(wanted) {
		if holders[group] == 0 {
			return fmt.Errorf("the leader of group %d does not answer", group)
		}
	}
	for _, group := range sortedKeys(wanted) {
		if req := (backupRequest{Kind: wanted[group]}); b.cuts[req.Kind] == 0 {
			if err := b.ask(ctx, holders[group], "cut", &req); err != nil {
				return err
			}
			b.cuts[req.Kind], b.versioned[req.Kind] = req.Cut, req.Versioned
		}
	}
	return nil
}

// askEach posts req to the endpoint /v1/backup/what of all of the hosts at once. It returns the replies of those that
// answer, and the errors of the others.
func (b *backupRun) askEach(ctx context.Context, hosts []afloat.HostID, wait time.Duration, what string, req momentRequest) (map[afloat.HostID]*momentRequest, error) {
	answers, errs := make([]momentRequest, len(hosts)), make([]error, len(hosts))
	fanOut(len(hosts), func(i int) {
		h, _ := b.survey.dir.Host(hosts[i])
		errs[i] = b.call(ctx, h, wait, "/v1/backup/"+what, req, &answers[i])
	})
	replies := map[afloat.HostID]*momentRequest{}
	for i, id := range hosts {
		if errs[i] == nil {
			replies[id] = &answers[i]
		}
	}
	return replies, errors.Join(errs...)
}
