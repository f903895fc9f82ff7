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

// AutoRepair says when [Client.KeepRepaired] acts.
type AutoRepair struct {
	// After is how long a host must have been down, or a group short of replicas. The default is ten minutes.
	After time.Duration
	// MaxHosts is how many hosts with replicas may be down at once. If more are down, nothing is repaired: they
	// probably share a cause, such as a network switch, and copying their replicas would overload the rest. The
	// default is 2.
	MaxHosts int
	// OnEvent is called for each step, and for each reason to wait, one call at a time.
	OnEvent func(Event)
}

// KeepRepaired watches the fleet and repairs it, until ctx ends. Run it in a process with the operator's certificate;
// several can run at once. It retires no host, and waits while another controller is at work.
//
// The fleet replaces dead hosts' replicas without it ([Options.RepairAfter]). KeepRepaired also works with hosts of
// version 0.0.6, and repairs groups that lack replicas, or are half moved, for any other reason.
func (c *Client) KeepRepaired(ctx context.Context, o AutoRepair) error {
	o.After, o.MaxHosts = cmp.Or(o.After, 10*time.Minute), cmp.Or(o.MaxHosts, 2)
	if o.After < 0 || o.MaxHosts < 0 {
		return fmt.Errorf("%w: neither the time nor the number of hosts can be negative", ErrRefused)
	}
	w, said := repairWatch{AutoRepair: o}, ""
	for {
		err := w.look(ctx, c)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if why := fmt.Sprint(err); why != said {
			if said = why; err != nil && o.OnEvent != nil {
				o.OnEvent(Event{Time: time.Now(), Phase: PhaseWaiting, Detail: why})
			}
		}
		_ = sleep(ctx, min(o.After/10, 10*time.Second))
	}
}

// repairWatch remembers since when things have been wrong at every look.
type repairWatch struct {
	AutoRepair
	down  absences
	short lapses
}

// look repairs what is overdue. It returns the reason for which something is left as it is, if there is one.
func (w *repairWatch) look(ctx context.Context, c *Client) error {
	s, err := c.surveyPatiently(ctx)
	if err != nil {
		w.down, w.short = nil, nil // it is this process that may be cut off
		return err
	}
	c.fetchLatecomers(ctx, s)
	plan, err := w.due(s, time.Now())
	if len(plan.Placements) > 0 {
		if err = c.Repair(ctx, plan, w.OnEvent); errors.Is(err, ErrPaused) {
			w.down, w.short = nil, nil // whoever paused it wants the claim, and has it for as long as a host may be down
		}
	}
	return err
}

// due returns the repair that is to be made now, or else why none is.
func (w *repairWatch) due(s *survey, now time.Time) (Relocation, error) {
	down := slices.DeleteFunc(s.lost(), func(id afloat.HostID) bool { return len(s.dir.HeldBy(id)) == 0 })
	if len(down) > w.MaxHosts {
		w.down, w.short = nil, nil // those that are slow to return get their full time afterwards
		return Relocation{}, fmt.Errorf("%d hosts are down, which is more than %d, so nothing is repaired; find the cause, or run `afloat repair`",
			len(down), w.MaxHosts)
	}
	if w.down == nil {
		w.down, w.short = absences{}, lapses{}
	}
	overdue := w.down.observe(s.dir.hostIDs(), down, now, w.After)
	lacking := w.short.overdue(now, w.After, s.dir.all(), func(groups []Placement) error {
		if p := groups[0]; len(p.Hosts) < p.wanted() || s.misplaced(p) {
			return fmt.Errorf("%s has too few replicas, or a change of them is unfinished", groupName(p.Group))
		}
		return nil
	})
	if len(overdue) == 0 && lacking == nil {
		if len(down) > 0 {
			return Relocation{}, fmt.Errorf("down, but not yet for %v: %s", w.After, listed("host", down))
		}
		return Relocation{}, s.checkNoneLeftBehind()
	}
	plan := s.planRepair(overdue, nil)
	return plan, plan.Blocked()
}
