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

// orderTimeout ends an order that has not finished. All are safe to repeat.
const orderTimeout = 30 * time.Second

// order is the body of every request that changes a host. Each uses a few of its fields.
type order struct {
	holder
	// Boot, unless 0, is the only start of the host that the order is meant for. Any start takes a migration, but only that one counts it as asked for since then.
	Boot uint64 `json:"boot,string,omitzero"`
	// Looked, unless 0, is that start's [Report.Clock] in the look that a restart rests on.
	Looked time.Duration `json:"looked_ns,omitzero"`

	ClusterID afloat.ClusterID `json:"cluster_id,omitzero"`

	// Old has a store accepted though it is an old copy.
	Old bool `json:"old,omitzero"`
	// Lasting has a drain outlast restarts.
	Lasting bool `json:"lasting,omitzero"`

	Release string         `json:"release,omitzero"`
	Backend string         `json:"backend,omitzero"`
	Dir     string         `json:"dir,omitzero"`
	Group   afloat.GroupID `json:"group,omitzero"`
	To      afloat.HostID  `json:"to,omitzero"`
	// Last ends a range of groups that begins with Group.
	Last afloat.GroupID `json:"last,omitzero"`
	// Groups, unless empty, are the only ones that a vouching is for.
	Groups []afloat.GroupID `json:"groups,omitzero"`
	// Incarnation is the one that a recovery is to make.
	Incarnation afloat.Incarnation `json:"incarnation,string,omitzero"`

	Add     []afloat.HostID `json:"add,omitzero"`
	Promote []afloat.HostID `json:"promote,omitzero"`
	Remove  []afloat.HostID `json:"remove,omitzero"`
	// Dead are the hosts that the operator has declared dead. Only a group at protocol level 3 is sent them: see [afloat.Host.CountAsDead].
	Dead []afloat.HostID `json:"dead,omitzero"`

	// These are for setting a replica aside, refilling it, ending a probation, and recording what was compared.
	Reason   string          `json:"reason,omitzero"`
	From     []afloat.HostID `json:"from,omitzero"`
	Waived   bool            `json:"waived,omitzero"`
	Findings Findings        `json:"findings,omitzero"`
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

		"group/set-aside": a.obeySetAside,
		"group/refill":    func(ctx context.Context, o order) error { return a.host.Group(o.Group).Refill(ctx, o.From...) },
		"group/withhold":  a.obeyWithhold(true),
		"group/trust":     a.obeyWithhold(false),
		"probation/end":   a.endProbation,
		"findings":        a.takeFindings,
	} {
		mount(path, a.fenced(act))
	}
}

func (a *Agent) recoverGroup(ctx context.Context, o order) error {
	if o.Group == DirectoryGroup && a.offered.Load() != nil { // otherwise the command has no copy to go by but this replica's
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

// fenced refuses the order of a driver that no longer holds the claim.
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

// head reads the directory linearizably, and lets this host's copy catch up with it. The claim lacks its driver's progress.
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

// alone runs one order at a time, and reports the host as busy from before the
// claim is checked. So an order that passed its check just before a takeover is
// seen by the new driver, as Busy or by its effect, however long the host stalls.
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

// newest returns the newest directory that this host has heard of. It is empty if there is none.
func (a *Agent) newest() *Directory { return cmp.Or(a.offered.Load(), &Directory{}) }

// stillOpen refuses a way back that a commit has closed. A driver's order has
// just read the directory. An operator's tries to, but does not wait for it:
// it is the store's floor that keeps an old release out, not this.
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
