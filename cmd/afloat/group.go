package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func groupCommand() *cobra.Command {
	return family(&cobra.Command{
		Use:     "group",
		Short:   "List or add groups, or check or change one group's replicas",
		Example: "  afloat group transfer --cluster cluster.json --group 7 --host 3",
	},
		replicaCommand("add-replica", "Give a group a replica on a host, and wait until it votes",
			(*fleet.Client).AddReplica, "Group %d has a voter on host %d."),
		replicaCommand("remove-replica", "Take a group's replica off a host",
			(*fleet.Client).RemoveReplica, "Group %d has no replica on host %d."),
		replicaCommand("transfer", "Hand a group's leadership to a host",
			(*fleet.Client).Transfer, "Group %d is led by host %d."),
		addReadOnlyCommand(), removeReadOnlyCommand(),
		listGroupsCommand(), recoverCommand(), reopenCommand(), checksumCommand(), refillCommand(), addGroupsCommand())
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

func addGroupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --total N [--kind K]",
		Short: "Found more groups, until the fleet has so many",
		Long: `The new groups take the next numbers, and go to the cells that hold least. This is
for applications that can use them. For the reference service, ` + "`afloat grow`" + `
adds groups and also moves slots to them.`,
		Example: "  afloat group add --cluster cluster.json --total 128",
	}
	total := cmd.Flags().Int("total", 0, "how many `groups` the fleet is to have")
	kind := cmd.Flags().String("kind", "", "the `name` of their state machine; --total then counts only groups of that kind")
	require(cmd, "total")
	return operate(cmd, func(ctx context.Context, op operator) error {
		if *kind != "" {
			return op.conclude(op.AddGroupsOf(ctx, *kind, *total, op.printEvent), "The fleet has at least %d groups of the kind %q.", *total, *kind)
		}
		return op.conclude(op.AddGroups(ctx, *total, op.printEvent), "The fleet has at least %d groups.", *total)
	})
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --group G --dead HOSTS",
		Short: "Revive a group whose majority is gone for good; may lose writes",
		Long: `Rebuilds a group from the best replica that is left. Writes that it lacks are
lost, and if the lost hosts return the group may split in two. If they are only
down, start them instead. After a reboot, try ` + "`afloat host vouch`" + ` first.

Name with --dead each host of the group that does not answer, its learners' too.
The command refuses while any replica hears a leader, or the survivor reaches a
majority. The replicas that it replaces are set aside in their stores' folders,
and not deleted. If it is cut off, run it again, or start the lost hosts.

If slots have moved, the group serves once every other group has answered it. Keys
that came to it in a move that the survivor missed are lost, however old they are.

The survivor's store must be accepted. If the directory has lost its majority too,
it is recovered first, in the same way. That takes a host with a cached copy of it.
After a restore of every host there is none, so begin with --group 1000000.`,
		Example: `  afloat group recover --cluster cluster.json --group 7 --dead 3,8,9 --dry-run
  afloat group recover --cluster cluster.json --group 7 --dead 3,8,9`,
	}
	group := groupFlag(cmd)
	var dead hostList
	cmd.Flags().Var(&dead, "dead", "the `hosts` that are gone for good, such as 3,8,9")
	dryRun := cmd.Flags().Bool("dry-run", false, "say what may be lost, and change nothing")
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) error {
		plans, err := planRecoveries(ctx, op, *group, dead)
		if err != nil {
			return err
		}
		for _, plan := range plans {
			fmt.Fprintln(op.out, plan)
		}
		for _, plan := range plans {
			if err := plan.Blocked(); err != nil {
				return fmt.Errorf("nothing was changed: %w", err)
			}
		}
		if *dryRun {
			return nil
		}
		if !*yes {
			if err := op.confirm(ctx, "Recover the group, and accept that loss?"); err != nil {
				return err
			}
		}
		for i, plan := range plans {
			if err := op.Recover(ctx, plan); err != nil && i > 0 {
				return fmt.Errorf("the directory has been recovered, as its plan said, so the hosts that it gave up must stay off. As for group %d: %w", *group, err)
			} else if err != nil {
				return err
			}
		}
		return op.conclude(nil, "Group %d serves again, on those of its hosts that are up. If any are lost, make up for them with `afloat repair --dead`.", *group)
	})
}

// planRecoveries plans the forced recovery of a group. If the fleet directory has lost its majority too, its recovery
// comes first, since no group can be changed without it.
func planRecoveries(ctx context.Context, op operator, group afloat.GroupID, dead []afloat.HostID) ([]fleet.Recovery, error) {
	plan, err := op.PlanRecovery(ctx, group, dead)
	if err != nil || group == fleet.DirectoryGroup {
		return []fleet.Recovery{plan}, err
	}
	st, err := op.Status(ctx)
	if err != nil {
		return nil, err
	}
	own := st.Directory.Own
	up := slices.DeleteFunc(st.Hosts, func(h fleet.HostStatus) bool { return !h.Up || !own.Has(h.ID) })
	directory, err := op.PlanRecovery(ctx, fleet.DirectoryGroup, dead)
	if errors.Is(err, fleet.ErrRefused) && (st.DirectoryLeader != 0 || len(up) > len(own.Hosts)/2) { // during a move, the directory's voters differ from its placed hosts
		return []fleet.Recovery{plan}, nil
	}
	return []fleet.Recovery{directory, plan}, err
}

func groupFlag(cmd *cobra.Command) *afloat.GroupID {
	id := cmd.Flags().Uint64("group", 0, "the group's `id`")
	require(cmd, "group")
	return (*afloat.GroupID)(id)
}
