package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func rolloutCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:   "rollout",
		Short: "Move the whole fleet to the new release and backend, or back",
		Long: `Works through the fleet in waves of hosts that share no group, so every group
keeps serving. The driver keeps no state: stop it anywhere, and run the same
command again to go on. The way back stays open until you commit.

A rollout begins with forward and a --to-release or --to-backend. The fleet records
where each host started and where it is going, so back, commit and a second run of
forward need no flags. Nor does a first rollout that the cluster file describes.`,
		Example: `  afloat rollout forward --cluster cluster.json --to-release v2 --to-backend pebble --dry-run
  afloat rollout forward --cluster cluster.json --to-release v2 --to-backend pebble --soak 1h
  afloat rollout commit --cluster cluster.json`,
	},
		rolloutStep{plan: (*fleet.Client).PlanForward, run: (*fleet.Client).Forward,
			begins:  true,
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
			Short:   "Switch each store back, then restart its host on the program that it ran",
			Example: "  afloat rollout back --cluster cluster.json",
		}),
		rehearseCommand(),
		rolloutStep{plan: (*fleet.Client).PlanCommit, run: (*fleet.Client).Commit,
			final:   true,
			outcome: "The fleet is committed to %s, and its new features are on.",
		}.command(&cobra.Command{
			Use:     "commit",
			Short:   "Turn the new features on, and close the way back for good",
			Example: "  afloat rollout commit --cluster cluster.json --dry-run",
		}),
		rolloutStep{plan: (*fleet.Client).PlanRestart, run: (*fleet.Client).Restart, inPlace: true}.command(&cobra.Command{
			Use:   "restart",
			Short: "Restart each host on the release that it runs, such as to change a flag",
			Long: `Uses the same waves and checks as a rollout. Each host reads its --config file anew.
If an earlier restart of the same hosts was cut off, this one goes on with it.`,
			Example: "  afloat rollout restart --cluster cluster.json --soak 5m",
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
		}, false))
}

// rolloutStep is one of forward, back, commit and restart.
type rolloutStep struct {
	plan func(*fleet.Client, context.Context, fleet.Rollout) (fleet.Plan, error)
	run  func(*fleet.Client, context.Context, fleet.Rollout) error
	// begins marks the forward step, which takes its goal from flags. The other steps read the goal from the fleet
	// directory.
	begins bool
	// inPlace marks the restart step, which changes neither release nor backend.
	inPlace bool
	// final marks the commit step, which cannot be undone. It is the only step that asks for confirmation.
	final bool
	// outcome is printed at the end, followed by ifOpen if a rollback is still possible.
	outcome, ifOpen string
}

func (s rolloutStep) command(cmd *cobra.Command) *cobra.Command {
	var r fleet.Rollout
	f := cmd.Flags()
	dryRun := f.Bool("dry-run", false, "print the plan, change nothing, and fail if it is blocked")
	yes := f.Bool("yes", false, "do not ask; only commit does")
	if s.inPlace {
		// --afresh makes an unfinished rolling restart start over. fleet.Rollout.Afresh says why it is off and when to
		// use it. See journal/design/repair.md.
		f.BoolVar(&r.Afresh, "afresh", false, "also restart the hosts that an unfinished restart has done")
	} else {
		s.declareEnds(f, &r)
	}
	if !s.inPlace && !s.final {
		// --no-compare skips comparing the new build's replicas with the old build's. fleet.Rollout.NoCompare says what
		// that gains, why it is off and when to use it. See journal/design/probation.md.
		f.BoolVar(&r.NoCompare, "no-compare", false, "do not compare the new build with the old one, in what it computes or how well it serves")
	}
	if s.final {
		// --no-rehearsal skips trying a new feature level on copies of live groups. fleet.Rollout.NoRehearsal says what
		// that gains, why it is off and when to use it. See journal/design/rehearsal.md.
		f.BoolVar(&r.NoRehearsal, "no-rehearsal", false, "raise an application's level without trying it on forks first")
	}
	if s.begins {
		// --auto-back rolls a faulty build back without an operator. fleet.Rollout.AutoBack says what that gains, why
		// it is off and when to use it. See journal/design/probation.md.
		f.BoolVar(&r.AutoBack, "auto-back", false, "go back at once if the new build computes something else, or serves much worse")
	}
	if s.begins || s.inPlace {
		f.StringVar(&r.StartedAs, "started-as", "", "the supervisors' `name` for the program that runs now, where hosts do not say (default: its release)")
	}
	f.IntVar(&r.Limit, "limit", 16, "work on at most this many `hosts` at once")
	f.Duration("patience", 30*time.Second, "halt once a host has been down, or a group unwell, for this long")
	// --forget-commands declares that no earlier controller's restart command can still stop a host.
	// fleet.Rollout.ForgetCommands says why it is off and when to use it. See journal/design/rollout.md.
	f.BoolVar(&r.ForgetCommands, "forget-commands", false, "declare that no restart command of an earlier driver can still act")
	if !s.final {
		f.Var((*hostList)(&r.Hosts), "hosts", "work on these `hosts` only, one at a time and in this order")
		f.DurationVar(&r.Soak, "soak", 0, "watch the fleet's health for this long between waves")
		f.DurationVar(&r.StartTimeout, "start-timeout", 2*time.Minute, "how long a restarted host may take to answer, or make no progress in catching up")
	}
	f.StringVar(&r.RestartCommand, "restart-command", "",
		"restart hosts with this shell `template` on this machine, not through afloat supervise; it may use {{.ID}}, {{.Zone}}, {{.Admin}}, {{.Release}} and {{.Build}}")
	return operate(cmd, func(ctx context.Context, op operator) error {
		r.CompareLater = *yes && !*dryRun
		plan, err := s.plan(op.Client, ctx, r)
		if err != nil {
			return err
		}
		fmt.Fprintln(op.out, strings.TrimSpace(plan.String()))
		if s.begins && len(plan.Of4e5f285d) > 0 {
			fmt.Fprintln(op.out, strictDoorsWarning)
		}
		switch {
		case *dryRun, s.final && !*yes && !plan.Committed && plan.Blocked() != nil:
			return plan.Blocked()
		case s.final && !*yes && !plan.Committed: // finishing a recorded commit needs no second confirmation
			if err := op.confirm(ctx, "After this, no host can ever run a release that lacks these levels. Commit?"); err != nil {
				return err
			}
		}
		r.Planned = &plan
		if s.final && !*yes {
			r.Approve = func([]fleet.Move) error {
				name, _ := plan.Goal.Program()
				return op.confirm(ctx, "Those hosts cannot read the committed levels. Restart them on "+name+"?")
			}
		}
		leftOut := len(plan.Vacant) > 0
		r.OnEvent = func(e fleet.Event) {
			leftOut = leftOut || e.Phase == fleet.PhaseMoving || e.Phase == fleet.PhasePassedOver
			op.printEvent(e)
		}
		err = s.run(op.Client, ctx, r)
		conclusion := s.conclusion(plan, r.Hosts)
		if leftOut {
			conclusion += " That leaves out any host that is down and holds no replica. It follows when it returns."
		}
		return op.conclude(err, "%s", conclusion)
	})
}

func (s rolloutStep) declareEnds(f *pflag.FlagSet, r *fleet.Rollout) {
	f.StringVar(&r.From.Release, "from-release", "", "refuse unless the rollout starts from this `release`")
	f.StringVar(&r.From.Backend, "from-backend", "", "refuse unless the rollout starts from this `backend`")
	if s.begins {
		f.StringVar(&r.To.Release, "to-release", "", "the `name` of the new program, as the supervisors list it (default: the open rollout's, or the present one)")
		f.StringVar(&r.ToBuild, "to-build", "", "the `build` that the new program must be, as its --version says; needed if it has the old one's name")
		f.StringVar(&r.To.Backend, "to-backend", "", "the new `backend` (default: the open rollout's, or the present one)")
	} else {
		f.StringVar(&r.To.Release, "to-release", "", "refuse unless the open rollout goes to this `release`")
		f.StringVar(&r.To.Backend, "to-backend", "", "refuse unless the open rollout goes to this `backend`")
	}
}

func (s rolloutStep) conclusion(plan fleet.Plan, only []afloat.HostID) string {
	switch {
	case s.inPlace && len(plan.Done) > 0:
		return fmt.Sprintf("The restart is finished. %d hosts were not restarted now, since they had been after it began; --afresh restarts them too.", len(plan.Done))
	case s.inPlace:
		return "The hosts are restarted."
	case len(only) > 0:
		return "Those hosts are done. Run this without --hosts for the rest."
	case len(plan.Elsewhere) > 0:
		return "Every host is back where it started."
	case plan.Committed:
		return fmt.Sprintf(s.outcome, plan.Goal)
	}
	return fmt.Sprintf(s.outcome, plan.Goal) + s.ifOpen
}
