package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv"
	"github.com/afloat-raft/afloat/move"
)

func growCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grow --groups N | --split G",
		Short: "Spread the keys over more groups, while they serve",
		Long: `Founds more groups, and moves slots to them. A slot serves while its keys are copied.
It is then frozen for a few commits, for which a door holds its commands. Request
ids move with it. It works for a service that is built with the kit, and for the
reference service from its application level 5 on.

--groups spreads the slots evenly, and goes on where it was cut off if you run it
again. --split halves one busy group each time that it is run. The hosts finish or
undo a move that has begun, even if this command is stopped.`,
		Example: `  afloat grow --cluster cluster.json --groups 128 --dry-run
  afloat grow --cluster cluster.json --split 7 --yes`,
	}
	groups := cmd.Flags().Int("groups", 0, "spread the slots evenly over this `number` of groups")
	split := cmd.Flags().Uint64("split", 0, "move half of this `group`'s slots to a group that has none")
	cmd.MarkFlagsOneRequired("groups", "split")
	cmd.MarkFlagsMutuallyExclusive("groups", "split")
	dryRun := cmd.Flags().Bool("dry-run", false, "print the plan, and change nothing")
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) error {
		growth, err := newGrowth(ctx, op.Client)
		var plan move.Plan
		if err == nil && cmd.Flags().Changed("split") {
			plan, err = growth.PlanSplit(ctx, afloat.GroupID(*split))
		} else if err == nil {
			plan, err = growth.PlanEven(ctx, *groups)
		}
		if err != nil || len(plan.Moves) == 0 {
			return op.conclude(err, "The slots are spread evenly over %d groups already.", *groups)
		}
		slots := 0
		for _, m := range plan.Moves {
			slots += m.Slots.Len()
			fmt.Fprintln(op.out, "move", m)
		}
		fmt.Fprintf(op.out, "Groups to found: %d. Slots to move: %d of %d.\n", len(plan.Add), slots, kv.Slots)
		if *dryRun {
			return nil
		}
		if !*yes {
			if err := op.confirm(ctx, "Move them? Groups cannot be taken away again."); err != nil {
				return err
			}
		}
		return op.conclude(growth.Run(ctx, plan, op.printMove), "The slots have moved.")
	})
}

func (op operator) printMove(m move.Move, frozen time.Duration) {
	line := fmt.Sprint(time.Now().Format("15:04:05"), " moved ", m)
	if frozen > 0 {
		line += fmt.Sprint("; frozen for ", frozen.Round(100*time.Microsecond))
	}
	fmt.Fprintln(op.out, line)
}
