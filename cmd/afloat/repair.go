package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func repairCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair",
		Short: "Give every group its full number of replicas again",
		Long: `Copies the replicas of hosts that are down to others, and adds those that a group
lacks. A replica stays in its zone if it can. It goes to a host that holds nothing,
else to one of its cell, else to one host that the cell borrows from another.

No write is lost, even if a host was only cut off: it returns as a spare. Hosts
that you name with --dead are retired instead, and are refused if they return.`,
		Example: `  afloat repair --cluster cluster.json --dry-run
  afloat repair --cluster cluster.json --dead 3,8`,
	}
	var dead hostList
	f := cmd.Flags()
	f.Var(&dead, "dead", "the `hosts` that are gone for good, such as 3,8")
	dryRun := f.Bool("dry-run", false, "print the plan, and change nothing")
	yes := f.Bool("yes", false, "do not ask before giving a host up")
	return operate(cmd, func(ctx context.Context, op operator) error {
		plan, err := op.PlanRepair(ctx, dead)
		if err != nil {
			return err
		}
		fmt.Fprint(op.out, plan)
		if *dryRun {
			return nil
		}
		if len(plan.Lost) > 0 && len(plan.Placements)+len(plan.Dead) > 0 && !*yes {
			if err := op.confirm(ctx, "Go on without the hosts that do not answer?"); err != nil {
				return err
			}
		}
		return op.conclude(op.Repair(ctx, plan, op.printEvent), "Every group has its replicas.")
	})
}
