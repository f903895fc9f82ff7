package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// This file is the automatic repair. The healer runs on the host that leads the directory. It rebuilds a dead host's
// replicas on other hosts, gives an empty host its share of replicas, and spreads groups over the zones again. It is an
// ordinary controller, which holds the fencing lock and makes the usual moves, so wrongly declaring a host dead costs a
// copy, but never a write. It never retires a host, accepts a store or forces a recovery. See
// journal/design/self-healing.md.

// DefaultRepairAfter is the default of [Options.RepairAfter]. A machine reboots well within it.
const DefaultRepairAfter = 5 * time.Minute

// mostRepaired returns how many hosts with replicas may be unreachable before automatic repair stops. If more are down,
// they probably share a cause, such as a network switch, and will be back before their replicas could be copied.
func mostRepaired(hosts int) int { return max(2, hosts/20) }

// Healing is the state of automatic repair, as the fleet directory's leader reports it. It is zero while every host
// with replicas is reachable.
type Healing struct {
	// HeldBack means that too many hosts are unreachable for a repair to be safe. Blocked means that a repair is due,
	// and cannot be completed.
	HeldBack bool `json:"held_back,omitempty"`
	Blocked  bool `json:"blocked,omitempty"`
	// Detail says what the repair is doing, or waiting for.
	Detail string `json:"detail,omitempty"`
}

// healer is one host's state for automatic repair. Only [Agent.heal] uses it.
type healer struct {
	*Agent
	after time.Duration
	// repairAt and shareAt are the earliest times for the next attempt to repair, and to give empty hosts their share
	// of replicas. Attempts are spaced out because each polls every host.
	repairAt, shareAt time.Time
	// widenAt is the earliest time for the next attempt to spread groups over more zones. It is zero while no group
	// needs that, or while a host with replicas is down.
	widenAt time.Time
	// owed lists the hosts that received only part of their fair share of replicas. They no longer ask for a share,
	// since they hold some replicas.
	owed []afloat.HostID
	// former is the state of the fencing lock as an operator's controller last had it, and stirred is when it was last
	// seen to change.
	former  *Claim
	stirred time.Time
}

// heal runs automatic repair until the agent stops. It acts only while this host holds a replica of the fleet
// directory.
func (a *Agent) heal() {
	h := &healer{Agent: a, after: cmp.Or(a.options.RepairAfter, DefaultRepairAfter)}
	for h.after > 0 && sleep(a.ctx, min(max(h.after/10, 10*time.Millisecond), longPoll)) == nil {
		if dir := a.Directory(); dir != nil && dir.Own.Has(a.self.ID) {
			h.look(dir)
		} else {
			h.say(Healing{})
		}
	}
}

// look checks on the hosts that have not been heard from lately, and starts any due work if this host leads the fleet
// directory. The directory's followers check too, so that a new leader need not start the waiting time over.
func (h *healer) look(dir *Directory) {
	holders := sortedKeys(cellsOf(dir.all()))
	quiet := min(h.after/2, 2*time.Duration(len(dir.Own.Hosts))*longPoll)
	asked := h.client.surveyOf(h.ctx, h.rollCall.quietFor(quiet, except(dir.hostIDs(), h.self.ID)))
	h.rollCall.observe(asked)
	down := slices.DeleteFunc(slices.Clone(holders), func(id afloat.HostID) bool { return asked.down[id] == nil })
	tooMany := holdBack(down, len(holders))
	if tooMany != nil {
		h.rollCall.forgive(down) // Start their timers over, so that hosts that are slow to return get the full delay.
	}
	if h.host.Group(DirectoryGroup).Leader() != h.self.ID {
		h.say(Healing{})
		return
	}
	if !h.secure {
		h.client.fetchLatecomers(h.ctx, asked)
	}
	claim := h.watchClaim()
	work := healingWork{dead: h.rollCall.missedFor(h.after, down), unfinished: claim.automatic() && (claim.Held || claim.Halted != "")}
	if len(down) > 0 {
		h.widenAt = time.Time{}
	}
	switch {
	case tooMany != nil:
		h.say(Healing{HeldBack: true, Detail: tooMany.Error()})
	case len(work.dead) > 0 || work.unfinished:
		if !time.Now().Before(h.repairAt) {
			h.repair(work)
		}
	case len(down) > 0:
		h.say(Healing{Detail: fmt.Sprintf("begins once %s has been out of reach for %v", listed("host", down), h.after)})
	default:
		h.say(Healing{})
		if h.widen(dir, claim) {
			return
		}
		h.share(dir, claim, except(h.rollCall.wishingFor(h.after, dir.hostIDs()), sortedKeys(asked.down)...))
	}
}

// errHeldBack marks a repair that is skipped because too many hosts are unreachable.
var errHeldBack = errors.New("holds back")

func holdBack(down []afloat.HostID, holders int) error {
	if most := mostRepaired(holders); len(down) > most {
		return fmt.Errorf("%w, since more than %d hosts are out of reach (%s); find the cause, or run `afloat repair`", errHeldBack, most, listed("host", down))
	}
	return nil
}

// watchClaim returns the state of the fencing lock, from this host's replica of the fleet directory.
func (h *healer) watchClaim() Claim {
	return h.noteClaim(cmp.Or(h.peekClaim(h.ctx), &Claim{}))
}

func (h *healer) noteClaim(claim *Claim) Claim {
	if claim.Epoch != 0 && !claim.automatic() {
		if h.former == nil || h.former.holder() != claim.holder() || h.former.Beat != claim.Beat {
			h.stirred = time.Now()
		}
		h.former = claim
	}
	return *claim
}

func (h *healer) repair(work healingWork) {
	err := h.carryOut(work)
	switch h.repairAt = time.Now().Add(h.after / 5); {
	case err == nil:
		h.say(Healing{})
	case errors.Is(err, ErrPaused):
		h.repairAt = time.Now().Add(h.after)
		h.say(Healing{Detail: fmt.Sprintf("has given way to an operator, for %v", h.after)})
	case errors.Is(err, errHeldBack):
		h.say(Healing{HeldBack: true, Detail: err.Error()})
	default:
		h.say(Healing{Blocked: true, Detail: "is blocked: " + err.Error()})
	}
}

// widen spreads over more zones the groups that use fewer than they could, and reports whether it tried. That is never
// urgent, so it waits while the operator has paused something. It leaves a placement from the cluster file alone, since
// the operator chose it.
func (h *healer) widen(dir *Directory, claim Claim) bool {
	z, placed := newZoning(dir.Hosts), h.options.Cluster.Placement
	switch {
	case len(placed.Groups)+len(placed.Directory) > 0, !slices.ContainsFunc(dir.all(), func(p Placement) bool { return z.isNarrow(p.Hosts) }):
		h.widenAt = time.Time{}
	case h.widenAt.IsZero():
		h.widenAt = time.Now().Add(h.after)
	case !time.Now().Before(h.widenAt) && !(claim.Paused && claim.Halted != ""):
		if err := h.carryOut(healingWork{narrow: true}); err != nil && h.ctx.Err() == nil {
			h.log.Warn("groups have not been spread over more zones yet", "err", err)
		}
		h.widenAt = time.Now().Add(h.after)
		return true
	}
	return false
}

// share moves replicas to the empty hosts that ask for their share. That is never urgent, so it waits while the
// operator has paused something.
func (h *healer) share(dir *Directory, claim Claim, wishing []afloat.HostID) {
	if time.Now().Before(h.shareAt) || claim.Paused && claim.Halted != "" || len(wishing)+len(h.owed) == 0 {
		return
	}
	work := healingWork{wishing: wishing, owed: h.owed}
	if len(dir.shares(slices.Concat(wishing, h.owed))) == 0 {
		h.owed = nil
	} else if err := h.carryOut(work); err != nil && h.ctx.Err() == nil {
		h.log.Warn("empty hosts have not been given their share yet", "err", err)
	}
	h.shareAt = time.Now().Add(h.after)
}

// carryOut plans the work, and takes the fencing lock only if there is something to do. Its error says what was left
// undone.
func (h *healer) carryOut(work healingWork) error {
	present, err := h.client.head(h.ctx) // The swap succeeds only against this exact claim, so restoring it later loses no newer one.
	if err != nil {
		return err
	}
	claim := h.noteClaim(&present.Claim)
	if claim.Held && !claim.automatic() && time.Since(h.stirred) < h.after { // Do not supersede a controller whose machine has only stalled.
		return fmt.Errorf("%s is running %q", claim.Driver, claim.Action)
	}
	var s *survey
	var plan healingPlan
	replan := func(ctx context.Context) (err error) {
		if s, err = h.client.surveySettled(ctx); err == nil {
			plan, err = s.planHealing(work, h.secure)
		}
		return err
	}
	if err := replan(h.ctx); err != nil {
		return err
	}
	if len(plan.moves) == 0 && !work.unfinished {
		h.owed = except(h.owed, work.owed...)
		return plan.blocked
	}
	err = h.client.driveSince(h.ctx, &claim, actionHeal, Goal{}, nil, func(ctx context.Context, d *driver) error {
		d.displaced = new(*cmp.Or(h.former, &Claim{Driver: d.holder.Driver, Action: actionHeal}))
		if claim.automatic() { // The last healer did not restore the former claim, and may have been paused, so that claim must not look untouched.
			d.displaced.Seen = claim.Seen
		}
		if err := replan(ctx); err != nil {
			return err
		}
		if h.owed = append(except(h.owed, plan.sharing...), plan.sharing...); len(work.dead) > 0 {
			blocked := h.healing.Load() != nil && h.healing.Load().Blocked // Attempts that keep failing must keep their alert.
			h.say(Healing{Blocked: blocked, Detail: "is replacing the replicas of " + listed("host", work.dead)})
		}
		h.log.Info("moving replicas unasked", "groups", len(plan.moves), "dead", work.dead, "empty", plan.sharing)
		if err := d.moveAll(ctx, s, plan.moves); err != nil {
			return err
		}
		h.owed = except(h.owed, plan.sharing...)
		h.log.Info("the replicas have been moved", "groups", len(plan.moves))
		return nil
	})
	return cmp.Or(err, plan.blocked)
}

// say publishes the state in the host's report, and logs it if it has changed.
func (h *healer) say(state Healing) {
	if last := h.healing.Swap(&state); state.Detail != "" && (last == nil || *last != state) && h.ctx.Err() == nil {
		h.log.Warn(actionHeal, "state", state.Detail)
	}
}

// healingNotices returns the state of automatic repair as the fleet directory's leader reports it. It also advises
// retiring dead hosts that hold no replicas, which only an operator may do.
func (s *survey) healingNotices() (notices []string) {
	for _, id := range sortedKeys(s.reports) {
		if detail := s.reports[id].Healing.Detail; detail != "" {
			notices = append(notices, actionHeal+" "+detail)
		}
	}
	holders := cellsOf(s.dir.all())
	if emptied := slices.DeleteFunc(s.lost(), func(id afloat.HostID) bool { return holders[id] != 0 }); len(emptied) > 0 && s.dir.founded() {
		notices = append(notices, fmt.Sprintf("down, with no replicas: %s; if that is for good, run `afloat repair --dead %s`", listed("host", emptied), commaList(emptied)))
	}
	return notices
}

// wantsShare reports whether this host is empty and should be given replicas automatically. It is false for a store
// that no operator has confirmed, which may be the folder beneath a missing volume, and so must not replace a good
// replica. It is also false while the host's build is on probation, since only a rollout may spread a new build to more
// groups.
func (a *Agent) wantsShare() bool {
	e := a.edition.Load()
	placed := len(e.held)+len(e.dir.ReadOnly[a.self.ID]) > 0
	if !e.founded || placed || a.options.Spare || len(a.options.Cluster.Placement.Groups) > 0 || a.awaitsController(e.dir) {
		return false
	}
	st, err := a.host.Status(a.ctx)
	return err == nil && st.Accepted && st.Replicas.Total == 0 && !st.Replicas.Draining
}
