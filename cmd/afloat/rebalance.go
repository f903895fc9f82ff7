package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat/fleet"
)

func rebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Even out replicas, spread leaders by load, and move groups into cells",
		Long: `Gives the fleet the shape that a new one on the same hosts would have, and keeps
the replicas that it can. Every host that is up gets a share, spares too, and a
placement that was made by hand is not kept. Groups serve throughout.

Within a cell, hosts swap the leadership of busy groups for that of quiet ones, if
that takes a tenth off the busiest host. The load is that of the last five to ten
seconds, so run this under typical traffic. The plan says what it would gain.

The fleet remembers --cell-size, --leaders and --replicas.`,
		Example: `  afloat rebalance --cluster cluster.json --dry-run
  afloat rebalance --cluster cluster.json --cell-size 5`,
	}
	var r fleet.Rebalance
	f := cmd.Flags()
	f.IntVar(&r.CellSize, "cell-size", 0, "`hosts` in a cell; as many as the fleet has scatters the groups (default: as it is)")
	f.StringVar(&r.Leaders, "leaders", "", "spread over a cell's hosts, or concentrated on one (default: as it is)")
	f.IntVar(&r.Replicas, "replicas", 0, "how many every group is to have (default: as it is)")
	suggest(cmd, "leaders", fleet.LeadersSpread, fleet.LeadersConcentrated)
	dryRun := f.Bool("dry-run", false, "print the plan, and change nothing")
	yes := f.Bool("yes", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) error {
		plan, err := op.PlanRebalance(ctx, r)
		if err != nil {
			return err
		}
		fmt.Fprint(op.out, plan)
		if *dryRun || plan.Blocked() != nil {
			return plan.Blocked()
		}
		if len(plan.Placements) > 0 && !*yes {
			if err := op.confirm(ctx, "Make those changes?"); err != nil {
				return err
			}
		}
		r.OnEvent, r.Planned = op.printEvent, &plan
		return op.conclude(op.Rebalance(ctx, r), "The fleet is balanced.")
	})
}
