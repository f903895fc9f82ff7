package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
)

func rolloutCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:   "rollout",
		Short: "Move the whole fleet to the new release and backend, or back",
		Long: `Works through the fleet in waves of hosts that share no group, so every group
keeps serving. The driver keeps no state: stop it anywhere, and run the same
command again to go on. The way back stays open until you commit.`,
		Example: `  afloat rollout forward --cluster cluster.json --dry-run
  afloat rollout forward --cluster cluster.json --soak 1h
  afloat rollout commit --cluster cluster.json`,
	},
		rolloutStep{plan: (*fleet.Client).PlanForward, run: (*fleet.Client).Forward,
			outcome: "Every host runs %s.",
			ifOpen:  " `afloat rollout back` undoes this; `afloat rollout commit` makes it final.",
		}.command(&cobra.Command{
			Use:   "forward",
			Short: "Restart each host on the new release, then mirror, verify and switch its store",
			Example: `  afloat rollout forward --cluster cluster.json --limit 20 --soak 10m
  afloat rollout forward --cluster cluster.json \
      --restart-command 'ssh host{{.ID}} sudo use-afloat {{.Release}}'`,
		}),
		rolloutStep{plan: (*fleet.Client).PlanBack, run: (*fleet.Client).Back,
			outcome: "Every host is back on %s.",
		}.command(&cobra.Command{
			Use:     "back",
			Short:   "Switch each store back, then restart its host on the old release",
			Example: "  afloat rollout back --cluster cluster.json",
		}),
		rolloutStep{plan: (*fleet.Client).PlanCommit, run: (*fleet.Client).Commit,
			final:   true,
			outcome: "The fleet is committed to %s, and its new features are on.",
		}.command(&cobra.Command{
			Use:     "commit",
			Short:   "Turn the new features on, and close the way back for good",
			Example: "  afloat rollout commit --cluster cluster.json --dry-run",
		}),
		operate(&cobra.Command{
			Use:     "pause",
			Short:   "Have the running driver stop, wherever it is run from",
			Example: "  afloat rollout pause --cluster cluster.json",
		}, func(ctx context.Context, op operator) error {
			return op.conclude(op.PauseRollout(ctx), "No driver is at work now. `afloat rollout status` says how to go on.")
		}),
		showStatus(&cobra.Command{
			Use:     "status",
			Short:   "Say how far the rollout is, and what blocks it",
			Example: "  afloat rollout status --cluster cluster.json",
		}))
}

// rolloutStep is one of forward, back and commit.
type rolloutStep struct {
	plan func(*fleet.Client, context.Context, fleet.Rollout) (fleet.Plan, error)
	run  func(*fleet.Client, context.Context, fleet.Rollout) error
	// final marks the step that cannot be undone. Only that one asks first.
	final bool
	// outcome is printed at the end, and ifOpen after it if there is still a way back.
	outcome, ifOpen string
}

func (s rolloutStep) command(cmd *cobra.Command) *cobra.Command {
	var r fleet.Rollout
	f := cmd.Flags()
	dryRun := f.Bool("dry-run", false, "print the plan, and change nothing")
	yes := f.Bool("yes", false, "do not ask; only commit does")
	f.StringVar(&r.From.Release, "from-release", "v1", "the old `release`")
	f.StringVar(&r.From.Backend, "from-backend", "flat", "the old `backend`")
	f.StringVar(&r.To.Release, "to-release", "v2", "the new `release`")
	f.StringVar(&r.To.Backend, "to-backend", "pebble", "the new `backend`")
	f.IntVar(&r.Limit, "limit", 16, "work on at most this many `hosts` at once")
	f.Duration("patience", 30*time.Second, "halt once a host has been down, or a group unwell, for this long")
	f.BoolVar(&r.ForgetCommands, "forget-commands", false, "declare that no restart command of an earlier driver can still act")
	if !s.final {
		f.DurationVar(&r.Soak, "soak", 0, "watch the fleet's health for this long between waves")
		f.DurationVar(&r.StartTimeout, "start-timeout", 2*time.Minute, "how long a restarted host has to come up")
		f.StringVar(&r.RestartCommand, "restart-command", "",
			"restart hosts with this shell `template` on this machine, not through afloat supervise; it may use {{.ID}}, {{.Zone}}, {{.Admin}} and {{.Release}}")
	}
	return operate(cmd, func(ctx context.Context, op operator) error {
		plan, err := s.plan(op.Client, ctx, r)
		if err != nil {
			return err
		}
		fmt.Fprintln(op.out, strings.TrimSpace(plan.String()))
		switch {
		case s.final && len(plan.Blockers) > 0 && !*yes:
			return errors.New("the fleet is not ready, and nothing was changed: " + plan.Blockers[0])
		case *dryRun:
			return nil
		case s.final && !*yes && !plan.Committed: // what is left of a commit needs no second answer
			if err := op.confirm(ctx, "After this, no host can ever run the old release again. Commit?"); err != nil {
				return err
			}
		}
		r.OnEvent = op.printEvent
		outcome := s.outcome
		if !plan.Committed {
			outcome += s.ifOpen
		}
		return op.conclude(s.run(op.Client, ctx, r), outcome, plan.Goal)
	})
}
