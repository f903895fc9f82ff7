package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/afloat-raft/afloat"
)

func reopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reopen --group G | --all",
		Short: "Serve the slots and messages that a forced recovery has closed",
		Long: `A forced recovery can lose rows that had moved to its group, and one end of messages
between groups. Such slots and messages wait. This command names them, and then lets
them go on without what is lost. If that is too much, restore the fleet instead.`,
		Example: "  afloat group reopen --cluster cluster.json --group 7 --dry-run",
	}
	group := cmd.Flags().Uint64("group", 0, "the group's `id`")
	all := cmd.Flags().Bool("all", false, "reopen every group that status names")
	cmd.MarkFlagsOneRequired("group", "all")
	cmd.MarkFlagsMutuallyExclusive("group", "all")
	dryRun := cmd.Flags().Bool("dry-run", false, "print what is closed, and change nothing")
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return operate(cmd, func(ctx context.Context, op operator) (err error) {
		groups := []afloat.GroupID{afloat.GroupID(*group)}
		if *all {
			if groups, err = op.ClosedGroups(ctx); err != nil {
				return err
			}
		}
		closures, err := op.printClosures(ctx, groups)
		switch {
		case err != nil || len(closures) == 0:
			return op.conclude(err, "Nothing is closed.")
		case *dryRun:
			return nil
		case !*yes:
			err = op.confirm(ctx, "Go on without what is lost? That cannot be undone.")
		}
		for _, group := range groups {
			if err == nil && closures[group] != "" {
				err = op.conclude(op.Reopen(ctx, group, closures[group]), "Group %d is open again.", group)
			}
		}
		return err
	})
}

// printClosures prints and returns the slots and messages that a forced recovery has put on hold in each of groups. It
// leaves out the groups in which there are none.
func (op operator) printClosures(ctx context.Context, groups []afloat.GroupID) (map[afloat.GroupID]string, error) {
	closures := map[afloat.GroupID]string{}
	for _, group := range groups {
		closure, err := op.Closure(ctx, group)
		if err != nil {
			return nil, err
		} else if closure != "" {
			closures[group] = closure
			fmt.Fprintf(op.out, "In group %d, %s.\n", group, closure)
		}
	}
	return closures, nil
}
