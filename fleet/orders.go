package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// orderTimeout is how long a host works on an order before it gives up. Every order is safe to repeat.
const orderTimeout = 30 * time.Second

// order is the body of every admin request that changes a host. Each endpoint uses only a few of the fields.
type order struct {
	holder
	// Boot, unless 0, limits the order to one start of the host ([Report.Boot]). A migration order is the exception:
	// any start accepts it, but only the named start counts it as requested since the host started.
	Boot uint64 `json:"boot,string,omitzero"`
	// Looked, unless 0, is the host's own clock reading ([Report.Clock]) from the report on which the controller judged
	// a restart to be safe. The host uses it to refuse an order that has been delayed.
	Looked time.Duration `json:"looked_ns,omitzero"`

	ClusterID afloat.ClusterID `json:"cluster_id,omitzero"`

	// Old makes an order to accept the host's store succeed even though the store is known to be an old copy.
	Old bool `json:"old,omitzero"`
	// Lasting makes a drain order outlast restarts, so that the host leads no group until an operator says so.
	Lasting bool `json:"lasting,omitzero"`

	Release string         `json:"release,omitzero"`
	Backend string         `json:"backend,omitzero"`
	Dir     string         `json:"dir,omitzero"`
	Group   afloat.GroupID `json:"group,omitzero"`
	To      afloat.HostID  `json:"to,omitzero"`
	// Last ends a range of groups that begins with Group.
	Last afloat.GroupID `json:"last,omitzero"`
	// Groups, unless empty, limits to these groups an order that declares the host's disk current (vouch).
	Groups []afloat.GroupID `json:"groups,omitzero"`
	// Incarnation is the new incarnation that a forced recovery is to create.
	Incarnation afloat.Incarnation `json:"incarnation,string,omitzero"`

	Add     []afloat.HostID `json:"add,omitzero"`
	Promote []afloat.HostID `json:"promote,omitzero"`
	Remove  []afloat.HostID `json:"remove,omitzero"`
	// Dead lists the hosts that the operator has declared dead. It is sent only for a group at protocol level 3: see
	// [afloat.Host.CountAsDead].
	Dead []afloat.HostID `json:"dead,omitzero"`

	// These fields are for quarantining a replica, rebuilding it from a peer, ending a new build's probation, and
	// recording the results of comparisons.
	Reason   string          `json:"reason,omitzero"`
	From     []afloat.HostID `json:"from,omitzero"`
	Waived   bool            `json:"waived,omitzero"`
	Findings Findings        `json:"findings,omitzero"`
	// Matched lists the replicas whose probation a controller ends. It is nil if the controller is of version 0.1.0.
	Matched []afloat.GroupID `json:"matched,omitzero"`
}

type action func(context.Context, order) error

func (a *Agent) mountOrders() {
	mount := func(path string, act action) {
		who := OperatorsOnly
		if slices.Contains(healersOrders, path) {
			who = HostsToo
		}
		a.Mount("POST /v1/"+path, who, answering(func(r *http.Request) (any, error) {
			var o order
			if err := readBody(r, maxOrderBytes, &o); err != nil {
				return nil, err
			}
			if err := a.mayOrder(r, o); err != nil {
				return nil, err
			}
			ctx, cancel := context.WithTimeout(r.Context(), orderTimeout)
			defer cancel()
			err := act(ctx, o)
			if errors.Is(err, afloat.ErrInvalid) || errors.Is(err, afloat.ErrLevel) {
				err = final(err)
			} else if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
				err = fmt.Errorf("%w: %w", errSlow, err)
			}
			return "ok", err
		}))
	}
	for path, act := range a.storageOrders {
		mount("storage/"+path, a.alone(a.fenced(act)))
	}
	for path, act := range map[string]action{
		"drain":   a.obeyDrain,
		"undrain": a.obeyUndrain,
		"vouch":   a.vouch,
		"restart": a.restart,
		"init":    a.initialize,
	} {
		mount(path, a.alone(a.fenced(act)))
	}
	for path, act := range map[string]action{
		"accept":         a.accept,
		"init/propose":   a.proposed.add,
		"init/join":      a.joinNew,
		"group/create":   a.createPending,
		"group/forget":   a.forgetUnlisted,
		"group/unused":   a.refuseUsed,
		"upgrade":        a.upgrade,
		"snapshot":       func(ctx context.Context, _ order) error { return a.host.SnapshotLongLogs(ctx) },
		"group/transfer": func(ctx context.Context, o order) error { return a.host.Group(o.Group).Transfer(ctx, o.To) },
		"group/recover":  a.recoverGroup,
		"group/change":   a.changeGroup,
		"group/differs":  a.noteComparison(true),
		"group/agrees":   a.noteComparison(false),
		"group/recover-empty": func(ctx context.Context, o order) error {
			return a.host.RecoverEmpty(ctx, DirectoryGroup, directoryKind, o.Incarnation)
		},

		"group/set-aside":    a.obeySetAside,
		"group/refill":       func(ctx context.Context, o order) error { return a.host.Group(o.Group).Refill(ctx, o.From...) },
		"group/withhold":     a.obeyWithhold(true),
		"group/trust":        a.obeyWithhold(false),
		"storage/hurry":      a.hurrySwitch,
		"storage/read-early": a.readEarly,
		"probation/end":      a.endProbation,
		"probation/bequeath": a.bequeathTrust,
		"findings":           a.takeFindings,
	} {
		mount(path, a.fenced(act))
	}
}

func (a *Agent) recoverGroup(ctx context.Context, o order) error {
	if o.Group == DirectoryGroup && a.offered.Load() != nil { // without a copy of the directory, the command can only use this replica's state
		a.rebuiltDirectory.Store(true)
	}
	if o.Incarnation == 0 {
		return a.host.Group(o.Group).Recover(ctx)
	}
	if err := a.noteOrigin(ctx, o.Group, o.Incarnation); err != nil {
		return err
	}
	return a.host.Group(o.Group).RecoverAs(ctx, o.Incarnation, o.Remove...)
}

func (a *Agent) changeGroup(ctx context.Context, o order) error {
	g := a.host.Group(o.Group)
	if st, err := g.Status(ctx); err == nil {
		if err := a.newest().checkRecorded(&st); err != nil {
			return err
		}
	}
	a.host.CountAsDead(o.Dead...)
	return g.Change(ctx, afloat.Change{Add: o.Add, Promote: o.Promote, Remove: o.Remove})
}

// fenced wraps act so that it refuses orders from a controller that no longer holds the fencing lock.
func (a *Agent) fenced(act action) action {
	return func(ctx context.Context, o order) error {
		if o.Epoch != 0 {
			h, err := a.head(ctx)
			if err == nil {
				err = h.Claim.admits(o.holder)
			} else {
				err = fmt.Errorf("it cannot check the order with the directory, so it may be cut off from its peers: %w", err)
			}
			if err != nil {
				return err
			}
		}
		return act(ctx, o)
	}
}

// head reads the fleet directory's version and fencing lock linearizably, and brings this host's copy of the directory
// up to that version. The returned lock omits the controller's progress.
func (a *Agent) head(ctx context.Context) (head, error) {
	h, err := a.client.askDirectory(ctx, "/v1/directory/head?brief", nil)
	if err == nil {
		var dir *Directory
		if dir, err = a.client.directoryAt(ctx, h.revision()); err == nil {
			a.offerOurs(dir)
		}
	}
	return h, err
}

// alone wraps act so that only one such order runs at a time, and so that the host reports Busy from before the fencing
// lock is checked. If an order passes that check just before a takeover, the new controller therefore sees either Busy
// or the order's effect, however long the host stalls.
func (a *Agent) alone(act action) action {
	return func(ctx context.Context, o order) error {
		a.orders.Lock()
		defer a.orders.Unlock()
		if release := a.restarting.Load(); release != nil {
			return fmt.Errorf("the host is restarting on %s", *release)
		}
		a.busy.Store(true)
		defer a.busy.Store(false)
		return act(ctx, o)
	}
}

// newest returns the newest directory that this host has received, or an empty one if it has none.
func (a *Agent) newest() *Directory { return cmp.Or(a.offered.Load(), &Directory{}) }

// stillOpen refuses an order to return to a release or backend that a committed rollout has ruled out. A controller's
// order has just read the fleet directory, in fenced. For an operator's order, stillOpen tries briefly to read it, and
// continues if that fails. This is safe because the minimum feature level that the store records, not this check, keeps
// an old release from opening the store.
func (a *Agent) stillOpen(ctx context.Context, o order) error {
	if o.Epoch == 0 {
		ctx, cancel := context.WithTimeout(ctx, a.client.timeout)
		defer cancel()
		_, _ = a.head(ctx)
	}
	return a.newest().allows(Goal{Release: o.Release, Backend: o.Backend})
}

// checkBoot refuses an order that was meant for an earlier start of this host.
func (a *Agent) checkBoot(ctx context.Context, o order) error {
	st, err := a.host.Status(ctx)
	if err == nil && o.Boot != 0 && o.Boot != st.Boot {
		return errors.New("the host has restarted since the order was given")
	}
	return err
}

func (a *Agent) restart(ctx context.Context, o order) error {
	if !slices.Contains(a.installed(), o.Release) {
		return notInstalled(a.self.ID, o.Release)
	}
	if err := a.client.certificate().refusal(a.self.ID); err != nil {
		return err
	}
	if err := a.checkBoot(ctx, o); err != nil {
		return err
	}
	if err := a.stillOpen(ctx, o); err != nil {
		return err
	}
	if err := a.checkStart(o.Release); err != nil {
		return errors.Join(err, a.endBriefDrain(ctx))
	}
	if err := a.drain(ctx); err != nil {
		return err
	}
	if err := o.checkFresh(); err != nil {
		return err
	}
	if err := a.options.Restart(o.Release); err != nil {
		return final(errors.Join(err, a.endBriefDrain(ctx)))
	}
	a.restarting.Store(&o.Release)
	return nil
}

func notInstalled(host afloat.HostID, release string) error {
	return fmt.Errorf("%w: host %d cannot restart itself on release %q; install that under its supervisor and see that the supervisor runs, or give a restart command",
		ErrRefused, host, release)
}
