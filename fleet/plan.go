package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat"
)

// The actions of a rollout.
const (
	actionForward = "forward"
	actionBack    = "back"
	actionCommit  = "commit"
)

// Rollout describes a rollout. Zero means the default.
type Rollout struct {
	// From and To are its two ends. The defaults are v1 on flat, and v2 on pebble.
	From, To Goal
	// Limit is how many hosts are worked on at once. The default is 16.
	Limit int
	// Soak is how long the fleet is watched between waves.
	Soak time.Duration
	// StartTimeout is how long a restarted host has to come up, and then to catch
	// up, before it is returned to its former release. The default is two minutes.
	StartTimeout time.Duration
	// RestartCommand replaces the hosts' supervisors. It is a text/template over
	// .Release and the fields of [Host], and sh runs it on this machine.
	RestartCommand string
	// ForgetCommands is the operator's word that no restart command of an earlier driver can still act.
	// Without it, hosts that share a group with the target of such a command are not restarted.
	ForgetCommands bool
	// OnEvent is told of each step, one call at a time.
	OnEvent func(Event)
}

func (r Rollout) withDefaults() Rollout {
	r.From = Goal{cmp.Or(r.From.Release, "v1"), cmp.Or(r.From.Backend, "flat")}
	r.To = Goal{cmp.Or(r.To.Release, "v2"), cmp.Or(r.To.Backend, "pebble")}
	r.Limit = cmp.Or(max(r.Limit, 0), 16)
	r.StartTimeout = cmp.Or(r.StartTimeout, 2*time.Minute)
	return r
}

func (r Rollout) goal(action string) Goal {
	if action == actionBack {
		return r.From
	}
	return r.To
}

// Plan is what a rollout would do now.
type Plan struct {
	Action string `json:"action"`
	Goal   Goal   `json:"goal"`
	// Waves have the hosts that are not at the goal. If Canary, the first is one host alone.
	Waves  [][]afloat.HostID `json:"waves"`
	Canary bool              `json:"canary"`
	Done   []afloat.HostID   `json:"done"`
	// Committed means that the fleet is committed to the goal already.
	Committed bool `json:"committed,omitempty"`
	// Levels are what a commit would raise the groups to, by kind.
	Levels map[string]afloat.Level `json:"levels,omitempty"`
	// Blockers are what it would wait for, or be refused for.
	Blockers []string `json:"blockers"`
}

func (p Plan) String() string {
	var b strings.Builder
	left := len(slices.Concat(p.Waves...))
	fmt.Fprintf(&b, "%s to %s: %d of %d hosts are there\n", p.Action, p.Goal, len(p.Done), len(p.Done)+left)
	for i, wave := range p.Waves {
		canary := ""
		if i == 0 && p.Canary {
			canary = " (canary)"
		}
		fmt.Fprintf(&b, "  wave %d%s: %s\n", i+1, canary, listed("host", wave))
	}
	for _, kind := range sortedKeys(p.Levels) {
		fmt.Fprintf(&b, "  %s: raised to level %s\n", kind, p.Levels[kind])
	}
	if p.Action == actionCommit {
		b.WriteString("  then the old backend's files are deleted. There is no way back.\n")
	}
	for _, blocker := range p.Blockers {
		fmt.Fprintf(&b, "blocked: %s\n", blocker)
	}
	return b.String()
}

// PlanForward says what [Client.Forward] would do, and changes nothing.
func (c *Client) PlanForward(ctx context.Context, r Rollout) (Plan, error) {
	return c.dryRun(ctx, actionForward, r.withDefaults())
}

// PlanBack says what [Client.Back] would do, and changes nothing.
func (c *Client) PlanBack(ctx context.Context, r Rollout) (Plan, error) {
	return c.dryRun(ctx, actionBack, r.withDefaults())
}

func (c *Client) dryRun(ctx context.Context, action string, r Rollout) (Plan, error) {
	if _, err := parseRestartCommand(r.RestartCommand); err != nil {
		return Plan{}, err
	}
	s, err := c.surveyAll(ctx)
	if err != nil {
		return Plan{}, err
	}
	if err := s.permits(action, r.goal(action)); err != nil {
		return Plan{}, err
	}
	p := s.plan(action, r.goal(action), cmp.Or(s.claim(), &Claim{}).Hosts)
	p.Blockers = s.problems(s.summary())
	if err := s.spareEach(p); err != nil && len(p.Blockers) == 0 { // else it repeats a problem
		p.Blockers = append(p.Blockers, err.Error())
	}
	if err := s.equipped(p.Goal, r); err != nil {
		p.Blockers = append(p.Blockers, err.Error())
	}
	return p, nil
}

// spareEach says why a host that the plan would restart cannot be spared.
func (s *survey) spareEach(p Plan) error {
	groups := s.groups()
	for _, id := range slices.Concat(p.Waves...) {
		if r := s.reports[id]; r != nil && r.Release != p.Goal.Release {
			if err := s.spare(id, groups); err != nil {
				return err
			}
		}
	}
	return nil
}

// at reports whether a host has reached a goal.
func (r *Report) at(goal Goal) bool {
	return r != nil && r.Release == goal.Release && r.Restarting == "" && settledOn(r.Storage, goal.Backend)
}

// plan starts with the wave of the hosts in begun, which an earlier driver left half done.
func (s *survey) plan(action string, goal Goal, begun []afloat.HostID) Plan {
	p := Plan{Action: action, Goal: goal, Committed: s.committedTo(goal)}
	isBegun := func(id afloat.HostID) bool { return slices.Contains(begun, id) }
	for _, wave := range splitWaves(s.dir.Hosts, s.groups()) {
		var first, rest []afloat.HostID
		for _, id := range wave {
			switch {
			case s.reports[id].at(goal):
				p.Done = append(p.Done, id)
			case isBegun(id):
				first = append(first, id)
			default:
				rest = append(rest, id)
			}
		}
		if len(first) > 0 {
			p.Waves = slices.Insert(p.Waves, 0, append(first, rest...))
		} else if len(rest) > 0 {
			p.Waves = append(p.Waves, rest)
		}
	}
	slices.Sort(p.Done)
	if p.Canary = len(p.Done) == 0 && len(p.Waves) > 0; p.Canary && len(p.Waves[0]) > 1 {
		p.Waves = slices.Replace(p.Waves, 0, 1, p.Waves[0][:1], p.Waves[0][1:])
	}
	return p
}

// permits refuses a goal that can no longer be reached.
func (s *survey) permits(action string, goal Goal) error {
	if err := s.dir.Commit.allows(goal); err != nil {
		return err
	}
	if pinned := s.pinned(); action == actionBack && len(pinned) > 0 {
		return fmt.Errorf("%w: a higher level is pinned on %s, so there is no way back; nothing was changed", ErrCommitted, listed("host", pinned))
	}
	return nil
}

// equipped finds, before any host is touched, one that could not reach the goal.
func (s *survey) equipped(goal Goal, r Rollout) error {
	for _, h := range s.dir.Hosts {
		switch report := s.reports[h.ID]; {
		case report == nil:
		case report.Release != goal.Release && r.RestartCommand == "" && !slices.Contains(report.Installed, goal.Release):
			return notInstalled(h.ID, goal.Release)
		case report.Release == goal.Release && !slices.Contains(report.Backends, goal.Backend):
			return final(errors.New("release " + goal.Release + " has no backend " + goal.Backend))
		}
	}
	return nil
}
