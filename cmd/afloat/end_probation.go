package main

import (
	"context"

	"github.com/spf13/cobra"
)

func endProbationCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end-probation --host N",
		Short: "Trust a host's new build, although no rollout has compared its replicas",
		Long: `The host then leads, answers and gives its state to peers. If the build is faulty, its
wrong states spread. Use this only if a group waits for a state that no other host can
give, or to refill other replicas from this host's after a dispute.`,
		Example: "  afloat host end-probation --cluster cluster.json --host 3",
	}
	host := hostFlag(cmd)
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) error {
		if !*yes {
			if err := op.confirm(ctx, "Trust all that this host's build has computed?"); err != nil {
				return err
			}
		}
		return op.conclude(op.EndProbation(ctx, *host), "Host %d is not on probation.", *host)
	})
}
