package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
)

func repairCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair",
		Short: "Give every group its full number of replicas again",
		Long: `Copies the replicas of hosts that are down to others, and adds those that a group
lacks. A replica stays in its zone if it can. It goes to a host that holds nothing,
else to one of its cell, else to one host that the cell borrows from another.

No write is lost, even if a host was only cut off: it returns empty. Hosts
that you name with --dead are retired instead, and are refused if they return.

The hosts do this by themselves once a host has been out of reach for five minutes,
but they retire none, and hold back while many are down. Hosts of 4e5f285d do not.
For those, --watch keeps running, and repairs once a host has been down for --after.`,
		Example: `  afloat repair --cluster cluster.json --dry-run
  afloat repair --cluster cluster.json --dead 3,8
  afloat repair --cluster cluster.json --watch --after 10m`,
	}
	var dead hostList
	f := cmd.Flags()
	f.Var(&dead, "dead", "the `hosts` that are gone for good, such as 3,8")
	dryRun := f.Bool("dry-run", false, "print the plan, and change nothing")
	yes := f.Bool("yes", false, "do not ask before giving a host up")
	var auto fleet.AutoRepair
	// --watch replaces a dead host's replicas with nobody on call; the time saved was not measured. It is off by
	// default because the hosts do that themselves, and because it keeps the operator's key in a running process. Use
	// it for a fleet with hosts of version 0.0.6 (4e5f285d). See journal/design/repair.md.
	watch := f.Bool("watch", false, "keep running, and repair without asking")
	f.DurationVar(&auto.After, "after", 10*time.Minute, "with --watch, how long a host must have been down")
	f.IntVar(&auto.MaxHosts, "max-hosts", 2, "with --watch, do nothing while more `hosts` than this are down")
	cmd.MarkFlagsMutuallyExclusive("watch", "dead")
	cmd.MarkFlagsMutuallyExclusive("watch", "dry-run")
	return operate(cmd, func(ctx context.Context, op operator) error {
		if *watch {
			return op.keepRepaired(ctx, auto)
		}
		if f.Changed("after") || f.Changed("max-hosts") {
			return errors.New("--after and --max-hosts need --watch; nothing was changed")
		}
		plan, err := op.PlanRepair(ctx, dead)
		if err != nil {
			return err
		}
		fmt.Fprint(op.out, plan)
		if *dryRun {
			return plan.Blocked()
		}
		if len(plan.Lost) > 0 && len(plan.Placements)+len(plan.Dead)+len(plan.DeadInUse) > 0 && !*yes {
			if err := op.confirm(ctx, "Go on without the hosts that do not answer?"); err != nil {
				return err
			}
		}
		return op.conclude(op.Repair(ctx, plan, op.printEvent), "Every group has its replicas.")
	})
}

// keepRepaired runs `afloat repair --watch`. A signal, or the end of --timeout, ends it without an error.
func (op operator) keepRepaired(ctx context.Context, auto fleet.AutoRepair) error {
	if auto.After <= 0 || auto.MaxHosts <= 0 {
		return errors.New("--after and --max-hosts must be above 0")
	}
	fmt.Fprintf(op.out, "Watching. A host is repaired once it has been down for %v.\n", auto.After)
	auto.OnEvent = op.printEvent
	if err := op.KeepRepaired(ctx, auto); ctx.Err() == nil {
		return err
	}
	return nil
}
