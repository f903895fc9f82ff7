package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func groupCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:     "group",
		Short:   "Change one group's replicas or leader",
		Example: "  afloat group transfer --cluster cluster.json --group 7 --host 3",
	},
		replicaCommand("add-replica", "Give a group a replica on a host, and wait until it votes",
			(*fleet.Client).AddReplica, "Group %d has a voter on host %d."),
		replicaCommand("remove-replica", "Take a group's replica off a host",
			(*fleet.Client).RemoveReplica, "Group %d has no replica on host %d."),
		replicaCommand("transfer", "Hand a group's leadership to a host",
			(*fleet.Client).Transfer, "Group %d is led by host %d."),
		recoverCommand())
}

func replicaCommand(name, short string, call func(*fleet.Client, context.Context, afloat.GroupID, afloat.HostID) error, outcome string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     name + " --group G --host N",
		Short:   short,
		Example: "  afloat group " + name + " --cluster cluster.json --group 7 --host 3",
	}
	group := groupFlag(cmd)
	return operateOnHost(cmd, func(ctx context.Context, op operator, host afloat.HostID) error {
		return op.conclude(call(op.Client, ctx, *group, host), outcome, *group, host)
	})
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --group G",
		Short: "Revive a group whose majority is gone for good; may lose writes",
		Long: `Rebuilds a group from the best replica that is left. Writes that it lacks are
lost, and if the lost hosts return the group may split in two. If they are only
down, start them instead. After a reboot, try ` + "`afloat host vouch`" + ` first.`,
		Example: `  afloat group recover --cluster cluster.json --group 7 --dry-run
  afloat group recover --cluster cluster.json --group 7`,
	}
	group := groupFlag(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "say what may be lost, and change nothing")
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) error {
		plan, err := op.PlanRecovery(ctx, *group)
		if err != nil {
			return err
		}
		fmt.Fprintln(op.out, plan)
		if *dryRun {
			return nil
		}
		if !*yes {
			if err := op.confirm(ctx, "Recover the group, and accept that loss?"); err != nil {
				return err
			}
		}
		return op.conclude(op.Recover(ctx, plan), "Group %d serves again. See `afloat status` for the replicas that it lacks.", *group)
	})
}

func groupFlag(cmd *cobra.Command) *afloat.GroupID {
	id := cmd.Flags().Uint64("group", 0, "the group's `id`")
	require(cmd, "group")
	return (*afloat.GroupID)(id)
}
